package fair

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestAFullPoolTakesFromWhoeverHasTheMost(t *testing.T) {
	pool, evicted := NewPool(4), ""
	take := func(who, name string) *Claim { return pool.Take(Client{who}, 1, func() { evicted += name }) }
	for _, name := range []string{"1", "2", "3", "4"} {
		take("hog", name)
	}
	if take("hog", "5") != nil || take("other", "a") == nil || take("other", "b") == nil || take("other", "c") != nil || evicted != "12" {
		t.Errorf("each of two should have ended with half, and the evicted are %q", evicted)
	}
	if pool.Displace(Client{"hog"}, 1, nil) == nil || evicted != "123" {
		t.Errorf("the hog should have displaced its own oldest, and the evicted are %q", evicted)
	}
}

// One of three groups stays within its third, while the others do anything with any number of members.
func TestAGroupWithinItsShareNeverLoses(t *testing.T) {
	const size = 30
	random, pool := rand.New(rand.NewPCG(1, 2)), NewPool(size)
	held := map[*Claim]int{}
	var modest, wild []*Claim
	for range 20_000 {
		if random.IntN(4) == 0 {
			if len(modest) == size/3 {
				modest[0].Release()
				modest = modest[1:]
			}
			claim := pool.Take(Client{"modest"}, 1, func() { t.Fatal("evicted within its share") })
			if modest = append(modest, claim); claim == nil {
				t.Fatal("refused within its share")
			}
		}
		who, amount := Client{fmt.Sprint(random.IntN(2)), fmt.Sprint(random.IntN(50))}, 1+random.IntN(3)
		var claim *Claim
		take := []func(Client, int, func()) *Claim{pool.Take, pool.Displace}[random.IntN(2)]
		if claim = take(who, amount, func() { delete(held, claim) }); claim != nil {
			held[claim], wild = amount, append(wild, claim)
		}
		total := len(modest)
		for _, amount := range held {
			total += amount
		}
		if total > size {
			t.Fatalf("%d are held of %d", total, size)
		}
	}
	for _, claim := range append(modest, wild...) {
		claim.Release()
	}
	if pool.free != size || len(pool.ledger.entries)+len(pool.ledger.accounts[0]) > 0 {
		t.Errorf("after every release, %d are free and the ledger is %v", pool.free, pool.ledger)
	}
}

// workers keep turns of a given length coming until a time, and add up how long they had.
type workers struct {
	sync.WaitGroup
	turns *Turns
	until time.Time
	mu    sync.Mutex
	had   map[string]time.Duration
}

func (w *workers) start(t *testing.T, who Client, count int, length time.Duration) {
	for range count {
		w.Go(func() {
			for time.Now().Before(w.until) {
				if turn := w.turns.Take(t.Context(), who, w.until); turn != nil {
					time.Sleep(length)
					turn.End()
					w.mu.Lock()
					w.had[who[0]] += length
					w.mu.Unlock()
				}
			}
		})
	}
}

func tenSeconds(turns *Turns) *workers {
	return &workers{turns: turns, until: time.Now().Add(10 * time.Second), had: map[string]time.Duration{}}
}

func TestTimeIsDividedEvenlyHoweverItIsAskedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := tenSeconds(NewTurns(1, 0))
		w.start(t, Client{"short turns"}, 2, time.Millisecond)
		w.start(t, Client{"long turns"}, 2, 20*time.Millisecond)
		w.start(t, Client{"many requests"}, 100, 5*time.Millisecond)
		for i := range 100 {
			w.start(t, Client{"many members", fmt.Sprint(i)}, 1, 5*time.Millisecond)
		}
		for range 50 {
			time.Sleep(150 * time.Millisecond)
			w.turns.Take(t.Context(), Client{"modest"}, time.Now().Add(21*time.Millisecond)).End() // It is nil if it had to wait for two.
		}
		w.Wait()
		for who, had := range w.had {
			if (had - 2500*time.Millisecond).Abs() > 100*time.Millisecond {
				t.Errorf("%s had %v of 10 s", who, had)
			}
		}
		time.Sleep(time.Minute)
		w.turns.mu.Lock()
		defer w.turns.mu.Unlock()
		if w.turns.free != 1 || w.turns.ticking || len(w.turns.waiting) > 0 {
			t.Errorf("a minute later, something is left: %+v", w.turns)
		}
	})
}

func TestALongTurnCountsAsSeveral(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := tenSeconds(NewTurns(1, 200))
		w.start(t, Client{"lists"}, 64, 20*time.Millisecond)
		if w.Wait(); (w.had["lists"] - 10*200*standardTurn).Abs() > 100*time.Millisecond {
			t.Errorf("an allowance of 1 s bought %v", w.had["lists"])
		}
	})
}

func TestALineOfTurnsLetsOtherGoroutinesRun(t *testing.T) {
	const line = 500
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) {
		turns, deadline := NewTurns(1, 0), time.Now().Add(time.Hour)
		first := turns.Take(t.Context(), Client{"crowd"}, deadline)
		var served atomic.Int64
		for range line {
			go func() {
				turns.Take(t.Context(), Client{"crowd"}, deadline).End()
				served.Add(1)
			}()
		}
		synctest.Wait()
		ran := 0
		for first.End(); served.Load() < line; runtime.Gosched() {
			ran++
		}
		if ran < line/4 {
			t.Errorf("during %d turns another goroutine ran %d times", line, ran)
		}
	})
}
