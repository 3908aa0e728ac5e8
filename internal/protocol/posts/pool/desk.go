package pool

import (
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
)

// desk is the requests of this node's own clients: those that wait, and those that have just ended.
type desk struct {
	clients  map[Client]*Post
	answers  []Answer
	released []Client
	isShed   bool // no request has ended since [Pool.shed] dropped all that it may
}

// watcher is a request that is to be told when its post leaves the pool.
type watcher struct {
	sender string
	client Client
}

// watch keeps one watcher of a post for each sender, so that repeats take no memory. Without a post, the request is released at once.
func (d *desk) watch(post *Post, added watcher) {
	if post == nil {
		d.released = append(d.released, added.client)
	} else if i := slices.IndexFunc(post.watchers, func(w watcher) bool { return w.sender == added.sender }); i >= 0 {
		d.released, post.watchers[i] = append(d.released, post.watchers[i].client), added
	} else {
		post.watchers = append(post.watchers, added)
	}
}

// release is for a post that has left the pool.
func (d *desk) release(post *Post) {
	for _, w := range post.watchers {
		d.released = append(d.released, w.client)
	}
	post.watchers = nil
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
