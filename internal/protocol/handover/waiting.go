package handover

import (
	"fmt"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/replica"
)

// waiting is the clients that have had no answer yet. Each new replica is given them again.
type waiting struct {
	r                 *Replica
	posts             []*post // oldest first, with some that have ended
	ended             int
	readIndexRequests []*readIndexRequest
}

type post struct {
	submit func(done func([]chain.Receipt, error)) (forget func())
	done   func([]chain.Receipt, error) // nil once it has ended
	forget func()                       // of the present replica; nil between two
	since  time.Time
	pieces bool
	isOld  bool // An earlier replica has had it.
}

type readIndexRequest struct {
	nonce chain.Hash
	until time.Time
	done  func(chain.Testimony) // nil once it has ended
}

// Post is [replica.Replica.Post] for all replicas to come.
func (r *Replica) Post(ns chain.Namespace, batch []chain.Blob, done func([]chain.Receipt, error)) (forget func()) {
	return r.waiting.add(done, func(done func([]chain.Receipt, error)) func() { return r.Replica.Post(ns, batch, done) })
}

// PostSigned is [replica.Replica.PostSigned] for all replicas to come.
func (r *Replica) PostSigned(signed chain.VerifiedPost, batch []chain.Blob, done func([]chain.Receipt, error)) (forget func()) {
	return r.waiting.add(done, func(done func([]chain.Receipt, error)) func() {
		// Whoever has verified it may have gone by another charter's limits and tickets, and peers ban a node that passes on too much.
		verified, err := r.charter.Reverify(signed)
		if err != nil { // The next try is verified under this charter, and is told what is wrong.
			done(nil, fmt.Errorf("%w, at a change of the charter: %v", replica.ErrUnavailable, err))
			return func() {}
		}
		return r.Replica.PostSigned(verified, batch, done)
	})
}

// Annotate is [replica.Replica.Annotate] for all replicas to come.
func (r *Replica) Annotate(waited time.Duration, pieces bool) {
	if n := len(r.waiting.posts); n > 0 && r.waiting.posts[n-1].done != nil {
		r.waiting.posts[n-1].since, r.waiting.posts[n-1].pieces = r.config.Host.Now().Add(-waited), pieces
		if r.next == nil {
			r.Replica.Annotate(waited, pieces)
		}
	}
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

func (w *waiting) add(done func([]chain.Receipt, error), submit func(func([]chain.Receipt, error)) func()) (forget func()) {
	if 2*w.ended > len(w.posts) {
		w.posts, w.ended = slices.DeleteFunc(w.posts, func(p *post) bool { return p.done == nil }), 0
	}
	if done == nil {
		done = func([]chain.Receipt, error) {}
	}
	p := &post{submit: submit, done: done, since: w.r.config.Host.Now()}
	if w.posts = append(w.posts, p); w.r.next == nil {
		w.submit(p)
	}
	return func() {
		if forget := p.forget; w.finish(p) != nil && forget != nil {
			forget()
		}
	}
}

// finish returns whom to tell, unless the post has ended already.
func (w *waiting) finish(p *post) (done func([]chain.Receipt, error)) {
	if done = p.done; done != nil {
		*p = post{}
		w.ended++
	}
	return done
}

func (w *waiting) submit(p *post) {
	isAtOnce := true
	forget := p.submit(func(receipts []chain.Receipt, err error) {
		if err != nil && p.isOld && isAtOnce { // The last replica's signature may still be committed, so no refusal is final.
			err = fmt.Errorf("%w, at a change of the charter: %v", replica.ErrTurnedAway, err)
		}
		if done := w.finish(p); done != nil {
			done(receipts, err)
		}
	})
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
			continue
		}
		if w.submit(p); p.done != nil {
			w.r.Replica.Annotate(w.r.config.Host.Now().Sub(p.since), p.pieces)
		}
	}
	for _, q := range w.readIndexRequests {
		w.askReadIndex(q)
	}
}
