package queue

import "github.com/barge-chain/barge/chain"

// Backlogs in blocks' worth of blobs.
const (
	ownBlocks    = 8  // no namespace gets more: it may be served at half the chain's rate, and clients wait 30 s
	sharedBlocks = 16 // beyond this much in all, a namespace gets only its share
	limitBlocks  = 24 // one node never holds more posts than this
)

// Load counts waiting blobs by namespace, and says who may add to them.
type Load struct {
	perBlock int
	total    int
	blobs    map[chain.Namespace]int
}

// NewLoad returns a Load of nothing.
func NewLoad(g *chain.Genesis) Load {
	return Load{perBlock: g.MaxBlobs, blobs: map[chain.Namespace]int{}}
}

// Add counts blobs in, or out if the number is negative.
func (l *Load) Add(ns chain.Namespace, blobs int) {
	l.total += blobs
	if l.blobs[ns] += blobs; l.blobs[ns] == 0 {
		delete(l.blobs, ns)
	}
}

// Total returns the number of blobs.
func (l *Load) Total() int { return l.total }

// Limit returns the most blobs that one node may hold posts for.
func (l *Load) Limit() int { return limitBlocks * l.perBlock }

// Fair reports whether a namespace may add blobs without crowding out others.
// One with nothing waiting always may, so that no flood can shut it out.
func (l *Load) Fair(ns chain.Namespace, blobs int) bool {
	if l.blobs[ns]+blobs > ownBlocks*l.perBlock {
		return false
	}
	return l.total+blobs <= sharedBlocks*l.perBlock || l.blobs[ns] == 0 || l.blobs[ns]+blobs <= l.share()
}

// Crowds reports whether a namespace has more waiting than a full queue would let it.
func (l *Load) Crowds(ns chain.Namespace) bool { return l.blobs[ns] > 0 && l.blobs[ns] > l.share() }

func (l *Load) share() int { return sharedBlocks * l.perBlock / len(l.blobs) }
