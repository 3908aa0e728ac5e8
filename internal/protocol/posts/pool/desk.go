package pool

import (
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
)

// desk is the requests of this node's own clients: those that wait, and those that have just ended.
type desk struct {
	clients map[Client]*Post
	answers []Answer
	isShed  bool // no request has ended since [Pool.shed] dropped all that it may
}

// deliver gives receipts to the requests that arrived before a deadline, and answers the waiters that then have all.
func (d *desk) deliver(post *Post, receipts []chain.Receipt, deadline time.Time) {
	if post.arrived.Before(deadline) {
		post.collect(receipts)
	}
	d.answer(post, nil, func(w waiter) bool { return w.arrived.Before(deadline) && w.collect(receipts) })
}

// answer ends the requests of some of a post's waiters, with their receipts or an error.
func (d *desk) answer(post *Post, err error, ends func(waiter) bool) {
	post.waiters = slices.DeleteFunc(post.waiters, func(w waiter) bool {
		if !ends(w) {
			return false
		}
		delete(d.clients, w.client)
		d.isShed = false
		if d.answers = append(d.answers, Answer{Client: w.client, Err: err}); err == nil {
			d.answers[len(d.answers)-1].Receipts = w.receipts
		}
		return true
	})
}
