package client

import (
	"io"
	"math/bits"
	"time"
)

// transfer watches the bodies that one attempt sends and receives. [Node.do] finds it in its context.
type transfer struct {
	watch     *watch
	node      int
	crawledAt time.Time // under the watch's lock
	ended     bool      // likewise
	load      load      // likewise
}

// load is what an attempt puts on the client's uplink. That one of a lighter load gets through says nothing of a heavier.
// It is 0 without a body, 1 for one of up to smallBytes, and one more for each doubling of that.
type load int

const (
	loads      = bits.UintSize
	smallBytes = 16 << 10
)

// copies is how the attempts of one load have fared at further nodes.
type copies struct {
	triedAt time.Time // when one was last repeated while transfers crawled
	winner  winner
}

// winner is the attempt that last got a good answer.
type winner struct {
	node         int
	began, ended time.Time
}

type transferKey struct{}

func (t *transfer) meter(body io.ReadCloser) io.ReadCloser {
	return &meteredBody{ReadCloser: body, transfer: t}
}

// send is meter for a request's body of so many bytes.
func (t *transfer) send(body io.ReadCloser, size int) io.ReadCloser {
	t.watch.mu.Lock()
	defer t.watch.mu.Unlock()
	t.load = load(1 + bits.Len(uint((size-1)/smallBytes)))
	return t.meter(body)
}

func (t *transfer) isCrawling() bool {
	t.watch.mu.Lock()
	defer t.watch.mu.Unlock()
	return time.Since(t.crawledAt) < crawlMemory
}

// end notes that the attempt is over. A transport may read its body even later.
func (t *transfer) end() {
	t.watch.mu.Lock()
	defer t.watch.mu.Unlock()
	if t.ended = true; !t.crawledAt.IsZero() {
		t.watch.crawlers[t.node]--
	}
}

type meteredBody struct {
	io.ReadCloser
	transfer *transfer
	began    time.Time // when its first bytes moved
}

func (b *meteredBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	switch t := b.transfer; {
	case n == 0:
	case b.began.IsZero():
		b.began = time.Now()
	case time.Since(b.began) >= crawlsAfter:
		t.watch.mu.Lock()
		defer t.watch.mu.Unlock()
		if t.crawledAt.IsZero() && !t.ended {
			t.watch.crawlers[t.node]++
		}
		t.crawledAt, t.watch.crawledAt = time.Now(), time.Now()
	}
	return n, err
}

// mayHedge reports whether an attempt may be repeated at a further node. If the client's own link is what is slow, copies would
// only slow each other. So only one is tried now and then, if a transfer has crawled since memory before the attempt began,
// or if one that crawled is still unanswered: a body that has been read may drain from its socket unseen for a long time.
//
// If the copy wins, the client moves, and the others of its load follow once they have waited twice as long as it took.
// On a full link any transfer may be the first by chance, but not by so much.
func (c *Client) mayHedge(w *wait, memory time.Duration) bool {
	c.watch.mu.Lock()
	defer c.watch.mu.Unlock()
	slowNodes, every := 0, c.hedgeAfter+unservedAfter
	for _, attempts := range c.watch.crawlers {
		slowNodes += min(attempts, 1)
	}
	if slowNodes > 1 {
		every = max(every, ownLinkEvery)
	}
	alike := &c.watch.copies[w.transfer.load]
	switch won := alike.winner; {
	case slowNodes == 0 && w.began.Sub(c.watch.crawledAt) >= memory:
		return true
	case won.hasOutrun(w):
		return true
	case time.Since(alike.triedAt) < every:
		return false
	}
	alike.triedAt = time.Now()
	return true
}

// prefer moves the client to the node of an attempt that has got a good answer. A late one from a node that it has left does not bring it back.
func (c *Client) prefer(w *wait) {
	c.watch.mu.Lock()
	defer c.watch.mu.Unlock()
	c.watch.copies[w.transfer.load].winner = winner{w.node, w.began, time.Now()}
	c.preferred.CompareAndSwap(int32(w.preferred), int32(w.node))
}
