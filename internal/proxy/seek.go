package proxy

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/reply"
	"github.com/barge-chain/barge/internal/proxy/archive"
)

// finding is what is known of whether a namespace has a blob.
type finding struct {
	isFound       atomic.Bool
	absentThrough atomic.Uint64 // a height
}

// Seek believes a yes that is proved, and a no from most nodes. That takes a second to get, so it asks them beside the post.
// If too few answer, the archive can still rule the blob out, provided that it has every height since their last no.
func (b backend) Seek(ctx context.Context, ns chain.Namespace, commitment chain.Hash) (bool, func() (bool, error)) {
	entry, _ := b.sought.LoadOrStore(chain.BlobRef{Namespace: ns, Commitment: commitment}, new(finding))
	f := entry.(*finding)
	if f.isFound.Load() {
		return true, func() (bool, error) { return true, nil }
	}
	tip, _ := b.watch.last()
	search, end := context.WithCancel(ctx)
	answer := make(chan error, 1)
	go func() {
		defer end()
		answer <- b.client.CheckCommitted(search, ns, commitment)
	}()
	return false, func() (bool, error) {
		posted := b.watch.lastPosted()
		defer time.AfterFunc(readTimeout, end).Stop()
		atNodes := <-answer
		isCovered := b.archive.Holds(archive.Range{From: f.absentThrough.Load() + 1, To: posted})
		switch stored := b.lookInArchive(ctx, commitment); {
		case atNodes == nil || stored == nil:
			f.isFound.Store(true)
		case errors.Is(atNodes, client.ErrNotFound):
			f.absentThrough.Store(tip)
		case !isCovered || !errors.Is(stored, archive.ErrLacks):
			return false, reply.Refuse(client.ErrUnavailable, "Too few nodes have told this proxy whether %s has the blob %s, on which its answer depends. Send the same bytes again.", ns, commitment)
		}
		return f.isFound.Load(), nil
	}
}

// lookInArchive does not wait for a slow one.
func (b backend) lookInArchive(ctx context.Context, commitment chain.Hash) error {
	looked := make(chan error, 1)
	go func() {
		_, err := b.archive.Blob(ctx, 0, commitment)
		looked <- err
	}()
	select {
	case err := <-looked:
		return err
	case <-time.After(otherAfter):
		return context.DeadlineExceeded
	}
}
