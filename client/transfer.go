package client

import (
	"io"
	"time"
)

// transfer watches the bodies that one attempt sends and receives. [Node.do] finds it in its context.
type transfer struct {
	watch     *watch
	node      int
	crawledAt time.Time // under the watch's lock
	ended     bool      // likewise
}

type transferKey struct{}

func (t *transfer) meter(body io.ReadCloser) io.ReadCloser {
	return &meteredBody{ReadCloser: body, transfer: t}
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
// If the copy wins, the client moves, and the others follow once they have waited twice as long as the winner took.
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
	switch {
	case slowNodes == 0 && w.began.Sub(c.watch.crawledAt) >= memory:
		return true
	case w.preferred != c.preferred.Load() && time.Since(w.began) >= 2*c.watch.winnerTook:
		return true
	case time.Since(c.watch.triedAt) < every:
		return false
	}
	c.watch.triedAt = time.Now()
	return true
}

// prefer moves the client to the node of an attempt that has got a good answer.
func (c *Client) prefer(w *wait) {
	c.watch.mu.Lock()
	defer c.watch.mu.Unlock()
	c.watch.winnerTook = time.Since(w.began)
	c.preferred.Store(int32(w.node))
}
