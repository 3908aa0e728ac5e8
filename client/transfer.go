package client

import (
	"io"
	"time"
)

// transfer watches the bodies that one attempt sends and receives. [Node.do] finds it in its context.
type transfer struct {
	watch     *watch
	crawledAt time.Time // under the watch's lock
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
		t.crawledAt, t.watch.crawledAt = time.Now(), time.Now()
	}
	return n, err
}

// mayHedge reports whether an attempt may be repeated at a further node. If the client's own link is what is slow, copies would
// only slow each other. So if a transfer has crawled within memory, only one is tried now and then.
// If it wins, the client moves, and the others follow.
func (c *Client) mayHedge(w *wait, memory time.Duration) bool {
	c.watch.mu.Lock()
	defer c.watch.mu.Unlock()
	switch {
	case time.Since(c.watch.crawledAt) >= memory || w.preferred != c.preferred.Load():
		return true
	case time.Since(c.watch.triedAt) < c.hedgeAfter+unservedAfter:
		return false
	}
	c.watch.triedAt = time.Now()
	return true
}
