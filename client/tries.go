package client

import (
	"sync"
	"time"

	"github.com/barge-chain/barge/chain"
)

const (
	// nodesRemember is for how long after an outage a node keeps the age of a post that it has sent away.
	nodesRemember = time.Minute
	// mostTries bounds the posts without a receipt that a client remembers.
	mostTries = 1 << 16
)

// tries remembers when each signed post without a receipt was first made, from one call to the next. The signature says so, and then no validator can make the post older.
//
// A new client may be repeating the posts of an earlier process, whose ages only the nodes know. So it states none until those have forgotten them.
type tries struct {
	mu           sync.Mutex
	began        map[chain.Hash]time.Time // zero if it was before the client could know
	firstReceipt time.Time
}

func nameOf(refs []chain.BlobRef) chain.Hash {
	var b []byte
	for _, ref := range refs {
		b = ref.Append(b)
	}
	return chain.Sum(b)
}

// first returns what the signature of a post is to say of its first try, which may be this one. It is dated by a block that has been known for some time.
func (t *tries) first(g *chain.Genesis, refs []chain.BlobRef, blockKnown time.Duration) chain.FirstTry {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.began == nil || len(t.began) >= mostTries { // It is then as ignorant as a new client.
		t.began, t.firstReceipt = map[chain.Hash]time.Time{}, time.Time{}
	}
	name := nameOf(refs)
	began, known := t.began[name]
	if !known && !t.firstReceipt.IsZero() && time.Since(t.firstReceipt) >= nodesRemember {
		began = time.Now()
	}
	if t.began[name] = began; began.IsZero() {
		return chain.FirstTry{}
	}
	return g.FirstTry(time.Since(began), blockKnown)
}

// saved forgets a post that has its receipts.
func (t *tries) saved(refs []chain.BlobRef) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if delete(t.began, nameOf(refs)); t.firstReceipt.IsZero() {
		t.firstReceipt = time.Now()
	}
}
