package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"sync"
	"sync/atomic"
	"time"

	"github.com/barge-chain/barge/internal/proxy/objects"
)

// storeTimeout bounds one request to the store.
const storeTimeout = 10 * time.Second

// lastingAfter is for how long a server must fail at an object before that counts as damage.
const lastingAfter = 30 * time.Second

// errUnreadable says that the store works, and fails to give one object.
var errUnreadable = errors.New("an object of the archive cannot be read")

var errUntried = errors.New("nothing has been written to it yet")

// ErrUnusable says that the store has failed.
var ErrUnusable = errors.New("the archive cannot be used")

// shelf is one namespace's part of the store. It bounds each request, and remembers a failure.
type shelf struct {
	store   objects.Store
	root    string
	failure atomic.Pointer[error] // since the last update that succeeded
	latency atomic.Int64          // the duration of the last request of [hedged] that succeeded
	failing sync.Map              // by key, since when every read has ended with [objects.ErrInternal]
}

func (s *shelf) get(ctx context.Context, key string, limit int) ([]byte, error) {
	return s.getFrom(ctx, key, 0, limit)
}

// getFrom returns no bytes for an object that is missing.
//
// A failure is the object's own if the store then gives the progress, and fails at the object again.
// Any other is the store's, and so is a timeout, which a slow link explains. A server's errors come in bursts, so they must also last.
func (s *shelf) getFrom(ctx context.Context, key string, from, limit int) (data []byte, err error) {
	var unreadable error
	err = s.request(ctx, func(ctx context.Context) error {
		read := func() (err error) {
			if data, err = s.store.Get(ctx, key, from, limit); errors.Is(err, objects.ErrMissing) {
				return nil
			}
			return err
		}
		isRefusal := func(err error) bool {
			return err != nil && ctx.Err() == nil && !errors.Is(err, context.DeadlineExceeded) && !errors.Is(err, objects.ErrBusy)
		}
		err := read()
		if isRefusal(err) && s.givesProgress(ctx) {
			if err = read(); isRefusal(err) {
				unreadable, err = s.judge(key, err), nil
			}
		}
		return err
	})
	if err = cmp.Or(err, unreadable); err != nil {
		return nil, err
	}
	s.failing.Delete(key)
	return data, nil
}

// judge takes a failure at one object. It adds [errUnreadable] unless that may still pass.
func (s *shelf) judge(key string, failure error) error {
	if errors.Is(failure, objects.ErrInternal) {
		if since, _ := s.failing.LoadOrStore(key, time.Now()); time.Since(since.(time.Time)) < lastingAfter {
			return failure
		}
	}
	return fmt.Errorf("%w: %w", errUnreadable, failure)
}

func (s *shelf) givesProgress(ctx context.Context) bool {
	_, err := s.store.Get(ctx, s.root+progressName, 0, maxProgress)
	return err == nil
}

// put is for an object that may as well get the bytes of an earlier put.
func (s *shelf) put(ctx context.Context, key string, data []byte) error {
	return s.twice(ctx, func(ctx context.Context) error { return s.store.Put(ctx, key, data) })
}

// list returns the keys in a small folder.
func (s *shelf) list(ctx context.Context, folder string) (keys []string, err error) {
	err = s.request(ctx, func(ctx context.Context) error {
		for key, err := range s.store.List(ctx, folder, "") {
			if err != nil {
				return err
			}
			keys = append(keys, key)
		}
		return nil
	})
	return keys, err
}

// keysAfter is [objects.Store.List] for a folder of any size. It bounds the wait for each key.
func (s *shelf) keysAfter(ctx context.Context, folder, after string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		silence := time.AfterFunc(storeTimeout, cancel)
		defer silence.Stop()
		for key, err := range s.store.List(ctx, folder, after) {
			if silence.Stop(); !yield(key, err) {
				return
			}
			silence.Reset(storeTimeout)
		}
	}
}

// first returns the first key of a folder after some key, or "".
func (s *shelf) first(ctx context.Context, folder, after string) (key string, err error) {
	err = s.request(ctx, func(ctx context.Context) (err error) {
		for key, err = range s.store.List(ctx, folder, after) {
			break
		}
		return err
	})
	return key, err
}

// twice is [shelf.request] with a second try.
func (s *shelf) twice(ctx context.Context, do func(context.Context) error) error {
	return s.request(ctx, func(ctx context.Context) error {
		if err := do(ctx); err == nil || ctx.Err() != nil {
			return err
		}
		return do(ctx)
	})
}

// request bounds a request to the store, and notes a failure unless the caller has given up first.
func (s *shelf) request(ctx context.Context, do func(context.Context) error) error {
	bounded, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	defer time.AfterFunc(storeTimeout, func() { s.setFailure(context.DeadlineExceeded) }).Stop() // A disk that hangs heeds no context.
	err := do(bounded)
	if err == nil {
		return nil
	}
	if ctx.Err() == nil {
		s.setFailure(err)
	}
	return fmt.Errorf("%w: %w", ErrUnusable, err)
}

func (s *shelf) setFailure(err error) { s.failure.Store(&err) }

// failed returns why the store cannot be used, or nil.
func (s *shelf) failed() error { return *s.failure.Load() }
