package handover

import (
	"fmt"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
	"github.com/barge-chain/barge/internal/protocol/replica"
)

// waiting is the clients that have had no answer yet. Each new replica is given them again.
type waiting struct {
	r                 *Replica
	posts             []*post // oldest first, with some that have ended
	ended             int
	readIndexRequests []*readIndexRequest
}

// post has ended once done and released are both nil.
type post struct {
	pool.Request // without its Released; zero once the client no longer waits
	done         func([]chain.Receipt, error)
	released     func()
	forget       func() // of the present replica; nil between two
	since        time.Time
	isOld        bool // An earlier replica has had it.
}

func (p *post) hasEnded() bool { return p.done == nil && p.released == nil }

type readIndexRequest struct {
	nonce chain.Hash
	until time.Time
	done  func(chain.Testimony) // nil once it has ended
}

// Submit is [replica.Replica.Submit] for all replicas to come.
func (r *Replica) Submit(request pool.Request, done func([]chain.Receipt, error)) (forget func()) {
	w := r.waiting
	if 2*w.ended > len(w.posts) {
		w.posts, w.ended = slices.DeleteFunc(w.posts, (*post).hasEnded), 0
	}
	if done == nil {
		done = func([]chain.Receipt, error) {}
	}
	p := &post{Request: request, done: done, released: request.Released, since: r.config.Host.Now().Add(-request.Waited)}
	p.Released = nil
	if w.posts = append(w.posts, p); r.next == nil {
		w.submit(p, request.Waited)
	}
	return func() {
		if forget := p.forget; w.finish(p) != nil && forget != nil {
			forget()
		}
	}
}

// Post is [replica.Replica.Post] for all replicas to come.
func (r *Replica) Post(ns chain.Namespace, batch []chain.Blob, done func([]chain.Receipt, error)) (forget func()) {
	return r.Submit(pool.Request{Namespace: ns, Blobs: batch}, done)
}

// Confirm is [replica.Replica.Confirm] for all replicas to come.
func (r *Replica) Confirm(nonce chain.Hash, patience time.Duration, done func(chain.Testimony)) {
	w, now := r.waiting, r.config.Host.Now()
	for len(w.readIndexRequests) > 0 && (w.readIndexRequests[0].done == nil || now.After(w.readIndexRequests[0].until)) {
		w.readIndexRequests = w.readIndexRequests[1:]
	}
	q := &readIndexRequest{nonce, now.Add(patience), done}
	if w.readIndexRequests = append(w.readIndexRequests, q); r.next == nil {
		w.askReadIndex(q)
	}
}

func (w *waiting) askReadIndex(q *readIndexRequest) {
	if left := q.until.Sub(w.r.config.Host.Now()); q.done != nil && left >= 0 {
		w.r.Replica.Confirm(q.nonce, left, func(t chain.Testimony) {
			done := q.done
			q.done = nil
			done(t)
		})
	}
}

// finish returns whom to tell, unless the client no longer waits.
func (w *waiting) finish(p *post) (done func([]chain.Receipt, error)) {
	if done = p.done; done != nil {
		if *p = (post{released: p.released}); p.hasEnded() {
			w.ended++
		}
	}
	return done
}

func (w *waiting) release(p *post) {
	if released := p.released; released != nil {
		if p.released = nil; p.hasEnded() {
			w.ended++
		}
		released()
	}
}

func (w *waiting) submit(p *post, waited time.Duration) {
	request, isAtOnce := p.Request, true
	answer := func(receipts []chain.Receipt, err error) {
		if err != nil && p.isOld && isAtOnce { // The last replica's signature may still be committed, so no refusal is final.
			err = fmt.Errorf("%w, at a change of the charter: %v", replica.ErrTurnedAway, err)
		}
		if done := w.finish(p); done != nil {
			done(receipts, err)
		}
	}
	if request.Waited = waited; p.released != nil {
		request.Released = func() { w.release(p) }
	}
	if !request.Signed.IsZero() {
		// Whoever has verified it may have gone by another charter's limits and tickets, and peers ban a node that passes on too much.
		var err error
		if request.Signed, err = w.r.charter.Reverify(request.Signed); err != nil { // The next try is verified under this charter, and is told what is wrong.
			request.Release()
			answer(nil, fmt.Errorf("%w, at a change of the charter: %v", replica.ErrUnavailable, err))
			return
		}
	}
	forget := w.r.Replica.Submit(request, answer)
	if isAtOnce = false; p.done != nil {
		p.forget = forget
	}
}

func (w *waiting) suspend() {
	for _, p := range w.posts {
		p.forget, p.isOld = nil, true
	}
}

func (w *waiting) resume() {
	for _, p := range slices.Clone(w.posts) {
		if p.done == nil {
			w.release(p) // It has gone with the last replica's pool.
		} else {
			w.submit(p, w.r.config.Host.Now().Sub(p.since))
		}
	}
	for _, q := range w.readIndexRequests {
		w.askReadIndex(q)
	}
}
