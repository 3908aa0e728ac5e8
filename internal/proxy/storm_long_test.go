//go:build long

package proxy

import (
	"context"
	"fmt"
	"iter"
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/internal/proxy/objects"
	"github.com/barge-chain/barge/test/harness/s3"
)

// The first storm has kills, rollbacks and copies.
func TestAStormAtABucketInSeaweedFS(t *testing.T) {
	server := s3.Start(t)
	t.Setenv("AWS_ACCESS_KEY_ID", s3.KeyID)
	t.Setenv("AWS_SECRET_ACCESS_KEY", s3.Secret)
	idle, stores := make(chan worker, 16), 0
	for range cap(idle) {
		w := worker{make(chan func()), make(chan struct{})}
		idle <- w
		go w.run()
		t.Cleanup(func() { close(w.jobs) })
	}
	t.Run("storm", func(t *testing.T) {
		playStorm(t, *firstStorm, func() objects.Store {
			stores++
			s := &realStore{idle: idle}
			s.do(func(context.Context) {
				s.bucket = must(objects.Open(strings.Replace(server.URL, "?", fmt.Sprint("/", stores, "?"), 1)))
			})
			return s
		})
	})
}

// realStore makes its requests on goroutines with a real clock. Virtual time stands still meanwhile, so a slow host changes nothing.
type realStore struct {
	bucket objects.Store
	idle   chan worker
}

type worker struct {
	jobs chan func()
	done chan struct{}
}

func (w worker) run() {
	for job := range w.jobs {
		job()
		w.done <- struct{}{}
	}
}

func (s *realStore) do(request func(context.Context)) {
	w := <-s.idle
	w.jobs <- func() {
		ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
		defer cancel()
		request(ctx)
	}
	<-w.done
	s.idle <- w
}

func (s *realStore) Get(_ context.Context, key string, from, limit int) (data []byte, err error) {
	s.do(func(ctx context.Context) { data, err = s.bucket.Get(ctx, key, from, limit) })
	return data, err
}

func (s *realStore) Put(_ context.Context, key string, data []byte) (err error) {
	s.do(func(ctx context.Context) { err = s.bucket.Put(ctx, key, data) })
	return err
}

func (s *realStore) List(_ context.Context, folder, after string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		var keys []string
		var errs []error
		s.do(func(ctx context.Context) {
			for key, err := range s.bucket.List(ctx, folder, after) {
				keys, errs = append(keys, key), append(errs, err)
			}
		})
		for i, key := range keys {
			if !yield(key, errs[i]) {
				return
			}
		}
	}
}
