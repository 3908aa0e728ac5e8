package flow

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

var limits = Limits{Least: 8, Most: 512, Slow: time.Second}

// server takes a time for each request that depends on how many are under way.
type server struct {
	mu        sync.Mutex
	now, most int
}

// run makes requests of one size, and returns the most that were under way in the second half of them.
func (s *server) run(w *Window, count, size int, takes func(underWay int) time.Duration) int {
	g := w.Group(context.Background())
	for i := range count {
		g.Go(size, func(context.Context) error {
			s.mu.Lock()
			if s.now++; i == count/2 {
				s.most = 0
			}
			s.most = max(s.most, s.now)
			d := takes(s.now)
			s.mu.Unlock()
			time.Sleep(d)
			s.mu.Lock()
			defer s.mu.Unlock()
			s.now--
			return nil
		})
	}
	_ = g.Wait()
	return s.most
}

func always(d time.Duration) func(int) time.Duration { return func(int) time.Duration { return d } }

func TestAWindowFollowsItsServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, s := NewWindow(limits), new(server)
		for _, step := range []struct {
			name              string
			size, least, most int
			takes             func(int) time.Duration
		}{
			{"a distant server", 2000, 512, 512, always(100 * time.Millisecond)},
			{"large objects", 128 << 10, 200, 256, always(100 * time.Millisecond)},
			{"a process that is short of CPU", 2000, 8, 8, always(5 * time.Second)},
			{"a server that is back, and further away", 2000, 512, 512, always(600 * time.Millisecond)},
			{"a full link", 2000, 8, 60, func(underWay int) time.Duration { return time.Duration(underWay) * 25 * time.Millisecond }},
		} {
			if got := s.run(w, 6000, step.size, step.takes); got < step.least || got > step.most {
				t.Errorf("%s: %d at once, want %d to %d", step.name, got, step.least, step.most)
			}
		}
	})
}

func TestSmallObjectsDoNotOpenAWindowForLargeOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, s := NewWindow(limits), new(server)
		s.run(w, 6000, 100, always(100*time.Millisecond))
		if got := s.run(w, 100, 128<<10, always(5*time.Second)); got > limits.Least {
			t.Errorf("%d at once", got)
		}
	})
}

func TestAFailureEndsItsGroupAndFreesTheWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, failure := NewWindow(Limits{Least: 2, Most: 2}), errors.New("failed")
		g := w.Group(t.Context())
		g.Go(1, func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() })
		g.Go(1, func(context.Context) error { time.Sleep(time.Second); return failure })
		g.Go(1, func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() })
		if err := g.Wait(); err != failure {
			t.Error(err)
		}
		if got := new(server).run(w, 10, 1, always(time.Second)); got != 2 {
			t.Errorf("%d at once", got)
		}
	})
}

func TestAheadKeepsTheOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began, next := time.Now(), 0
		for got := range Ahead(100, 32, func(i int) (int, error) { time.Sleep(time.Second - time.Duration(i)); return i, nil }) {
			if got != next {
				t.Fatalf("got %d, want %d", got, next)
			}
			next++
		}
		if took := time.Since(began); next != 100 || took > 8*time.Second {
			t.Errorf("%d results in %v", next, took)
		}
	})
}
