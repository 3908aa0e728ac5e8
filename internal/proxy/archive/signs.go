package archive

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"time"
)

// stampEvery is how often the stamp is rewritten, at most.
const stampEvery = 10 * time.Second

var errOtherStore = errors.New("it has none of the objects that this proxy put there, so it is not the store that was opened; bring that back, or restart the proxy")

// signs are the objects by which a running archive knows that its store has not been swapped. Each is read before it is put.
// A swap between the two hides from that sign, since the put covers the difference. So there are two, which are never rewritten at once.
type signs struct{ progress, stamp sign }

// sign is what an object can be, if the store is the same and only this process writes to it.
type sign struct {
	key         string
	isKnown     bool   // It has been read in this run.
	stored      []byte // as last read or put
	attempted   []byte // by the last put, which may have landed although it failed
	putAt       time.Time
	seenAt      time.Time
	wasReplaced bool // by anything else, since the store was last usable
}

// rewrite makes sure of the store by a sign, and then gives that new contents.
func (a *Archive) rewrite(ctx context.Context, s *sign, data []byte) error {
	if err := a.recognize(ctx, s); err != nil {
		return err
	}
	return a.replace(ctx, s, data)
}

// restamp is [Archive.rewrite] for the stamp, to which it ties the bookmark.
func (a *Archive) restamp(ctx context.Context, s *sign) error {
	if err := a.recognize(ctx, s); err != nil {
		return err
	}
	next := []byte(rand.Text())
	a.saveBookmark(s.stored, next)
	a.saveSeal(s.key)
	if err := a.replace(ctx, s, next); err != nil {
		return err
	}
	a.saveSeal(s.key)
	return nil
}

func (a *Archive) replace(ctx context.Context, s *sign, data []byte) error {
	s.attempted = data
	if err := a.put(ctx, s.key, data); err != nil {
		return err
	}
	s.stored, s.putAt = data, time.Now()
	return nil
}

// recognize compares a sign in the store with what was last written. If they differ, an older copy may have been
// put in the store's place, so all of it is doubted. A store that has no segment either is another one, and is not used.
func (a *Archive) recognize(ctx context.Context, s *sign) error {
	found, err := a.get(ctx, s.key, maxProgress)
	if err != nil {
		return err
	}
	isOwn := bytes.Equal(found, s.stored) || s.attempted != nil && bytes.Equal(found, s.attempted)
	if s.isKnown && !isOwn {
		s.wasReplaced = true
		if err := a.requireSegments(ctx); err != nil {
			return err
		}
	}
	if s.wasReplaced {
		a.log.Error("an object of the archive was not what this proxy wrote, so all of it is checked again", "object", s.key)
		a.links.written.Clear()
		a.links.loaded.Store(false)
		a.doubt(everyHeight)
		a.dropBookmark()
	}
	s.stored, s.isKnown, s.wasReplaced, s.seenAt = found, true, false, time.Now()
	return nil
}

// requireSegments fails if the store has none, although it had.
func (a *Archive) requireSegments(ctx context.Context) error {
	if a.snapshot().Through == 0 {
		return nil
	}
	return a.request(ctx, func(ctx context.Context) error {
		for _, err := range a.store.List(ctx, a.root+"/headers", "") {
			return err
		}
		return errOtherStore
	})
}
