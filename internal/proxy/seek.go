package proxy

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/reply"
	"github.com/barge-chain/barge/internal/proxy/archive"
)

// searchTimeout bounds one search of the archive's blocks. The next goes on where it ended.
const searchTimeout = time.Second

// finding is what is known of whether a namespace has a blob.
type finding struct {
	commitment chain.Hash
	isFound    atomic.Bool

	mu     sync.Mutex
	absent archive.Absence // by the last no of most nodes, and the archive's blocks since
}

// note takes an absence if it is the later one, and reports that.
func (f *finding) note(a archive.Absence) (isNew bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if isNew = a.Era > f.absent.Era || a.Era == f.absent.Era && a.Through > f.absent.Through; isNew {
		f.absent = a
	}
	return isNew
}

func (f *finding) absence() archive.Absence {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.absent
}

// Seek believes a yes that is proved, and a no from most nodes. That takes a second to get, so it asks them beside the post,
// and does not wait for them if the archive rules the blob out since their last no.
func (b backend) Seek(ctx context.Context, ns chain.Namespace, commitment chain.Hash) (bool, func() (bool, error)) {
	entry, _ := b.sought.LoadOrStore(chain.BlobRef{Namespace: ns, Commitment: commitment}, &finding{commitment: commitment})
	f := entry.(*finding)
	if f.isFound.Load() {
		return true, func() (bool, error) { return true, nil }
	}
	search, end := context.WithCancel(context.WithoutCancel(ctx))
	outlive := context.AfterFunc(ctx, end)
	isAnswered := begin(func() bool {
		isAnswered := b.askNodes(search, ns, f)
		if isAnswered {
			end()
		}
		return isAnswered
	})
	// The post's height does not tell how far the chain is, since a repeated post gets its first receipt.
	testified := begin(func() chain.Certified {
		if last, err := b.client.Testified(search); err == nil {
			return last
		}
		return chain.Certified{}
	})
	return false, func() (bool, error) {
		outlive() // A late answer serves the next store.
		began := time.Now()
		defer time.AfterFunc(postTimeout, end).Stop() // On a slow chain a testimony takes as long as a post.
		last := testified()
		time.AfterFunc(max(readTimeout-time.Since(began), otherAfter), end)
		isArchived := func() bool { return b.settleByArchive(ctx, f, !last.IsZero() && b.covers(ctx, ns, f, last)) }
		if !isArchived() && !isAnswered() {
			if b.recall(ctx, f); !isArchived() {
				return false, reply.Refuse(client.ErrUnavailable, "Too few nodes have told this proxy whether %s has the blob %s, on which its answer depends. Send the same bytes again.", ns, commitment)
			}
		}
		return f.isFound.Load(), nil
	}
}

// begin runs a function in the background, and returns one that waits for its result.
func begin[T any](run func() T) func() T {
	var result T
	done := make(chan struct{})
	go func() {
		defer close(done)
		result = run()
	}()
	return func() T { <-done; return result }
}

// askNodes notes their answer, and reports whether they gave one.
func (b backend) askNodes(ctx context.Context, ns chain.Namespace, f *finding) bool {
	var absent archive.Absence
	absent.Through, absent.Era = b.watch.last()
	switch err := b.client.CheckCommitted(ctx, ns, f.commitment); {
	case err == nil:
		f.isFound.Store(true)
	case !errors.Is(err, client.ErrNotFound):
		return false
	default:
		b.remember(ctx, f, absent)
	}
	return true
}

func (b backend) remember(ctx context.Context, f *finding, absent archive.Absence) {
	if f.note(absent) {
		go func() { _ = b.archive.SaveAbsence(context.WithoutCancel(ctx), f.commitment, absent) }() // An older one is true too.
	}
}

// recall takes the no that an earlier run has stored. The store could make one up, so the nodes must have been heard first.
func (b backend) recall(ctx context.Context, f *finding) {
	if absent, err := b.archive.LoadAbsence(ctx, f.commitment); err == nil {
		f.note(absent)
	}
}

// covers reports whether the archive's blocks rule the blob out at every height since the nodes' last no, through a block and the last post.
func (b backend) covers(ctx context.Context, ns chain.Namespace, f *finding, last chain.Certified) bool {
	wait, cancel := context.WithTimeout(ctx, otherAfter)
	defer cancel()
	through := max(last.Header().Height, b.watch.lastPosted())
	b.archive.Await(wait, through)
	known := f.absence()
	if b.client.IsOverruled(last) || !b.archive.HoldsSince(known, eraOf(last), through) {
		return false
	}
	search, end := context.WithTimeout(ctx, searchTimeout)
	defer end()
	known, isFound := b.archive.Search(search, chain.BlobRef{Namespace: ns, Commitment: f.commitment}, known, eraOf(last), through)
	if isFound {
		f.isFound.Store(true)
		return false
	}
	b.remember(ctx, f, known)
	return known.Through >= through
}

// settleByArchive reports whether the blob is found, or is ruled out by an archive that covers all heights in question.
func (b backend) settleByArchive(ctx context.Context, f *finding, isCovered bool) bool {
	err := b.lookInArchive(ctx, f.commitment)
	if err == nil {
		f.isFound.Store(true)
	}
	return f.isFound.Load() || isCovered && errors.Is(err, archive.ErrLacks)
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
