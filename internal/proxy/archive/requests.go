package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/barge-chain/barge/internal/proxy/objects"
)

// storeTimeout bounds one request to the store.
const storeTimeout = 10 * time.Second

// errUnreadable says that the store works, and fails to give one object.
var errUnreadable = errors.New("an object of the archive cannot be read")

// get returns no bytes for an object that is missing.
//
// A failure is the object's own if the store then gives the progress, and fails at the object again.
// Any other is the store's, and so is a timeout, which a slow link explains.
func (a *Archive) get(ctx context.Context, key string, limit int) (data []byte, err error) {
	var unreadable error
	err = a.request(ctx, func(ctx context.Context) error {
		read := func() (err error) {
			if data, err = a.store.Get(ctx, key, limit); errors.Is(err, objects.ErrMissing) {
				return nil
			}
			return err
		}
		isRefusal := func(err error) bool {
			return err != nil && ctx.Err() == nil && !errors.Is(err, context.DeadlineExceeded)
		}
		err := read()
		if isRefusal(err) && a.givesProgress(ctx) {
			if err = read(); isRefusal(err) {
				unreadable, err = fmt.Errorf("%w: %w", errUnreadable, err), nil
			}
		}
		return err
	})
	if err = cmp.Or(err, unreadable); err != nil {
		return nil, err
	}
	return data, nil
}

func (a *Archive) givesProgress(ctx context.Context) bool {
	_, err := a.store.Get(ctx, a.root+progressName, maxProgress)
	return err == nil
}

func (a *Archive) put(ctx context.Context, key string, data []byte) error {
	return a.request(ctx, func(ctx context.Context) error { return a.store.Put(ctx, key, data) })
}

// request bounds a request to the store, and notes a failure unless the caller has cancelled it.
func (a *Archive) request(ctx context.Context, do func(context.Context) error) error {
	bounded, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	err := do(bounded)
	if err == nil {
		return nil
	}
	if !errors.Is(ctx.Err(), context.Canceled) {
		a.setFailure(err)
	}
	return fmt.Errorf("the archive cannot be used: %w", err)
}

func (a *Archive) setFailure(err error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.failure = err
}
