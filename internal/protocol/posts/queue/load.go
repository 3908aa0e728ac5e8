package queue

import "github.com/barge-chain/barge/chain"

// Backlogs in blocks' worth of blobs.
const (
	ownBlocks    = 8  // no namespace gets more: it may be served at half the chain's rate, and clients wait 30 s
	sharedBlocks = 16 // beyond this much in all, a namespace gets only its share
	limitBlocks  = 24 // one node never holds more posts than this
	slackBlocks  = 2  // how far a post that comes from a follower may go over the first two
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
func (l *Load) Fair(ns chain.Namespace, blobs int) bool { return l.fits(ns, blobs, 0) }

// FairForwarded is [Load.Fair] for blobs that a follower has already taken on. It judged by a report
// that was up to a second old, so they may go a little over the limits, though not over a share.
func (l *Load) FairForwarded(ns chain.Namespace, blobs int) bool {
	return l.fits(ns, blobs, slackBlocks)
}

// fairAsReported is [Load.Fair] for a follower. Every follower counts on the last of the shared
// room at once, so none gives that to a namespace which is already over its share.
func (l *Load) fairAsReported(ns chain.Namespace, blobs int) bool {
	nearlyFull := l.total+blobs > (sharedBlocks-slackBlocks)*l.perBlock
	return l.Fair(ns, blobs) && !(nearlyFull && l.Crowds(ns))
}

func (l *Load) fits(ns chain.Namespace, blobs, slack int) bool {
	if l.blobs[ns]+blobs > (ownBlocks+slack)*l.perBlock {
		return false
	}
	return l.total+blobs <= (sharedBlocks+slack)*l.perBlock || l.blobs[ns] == 0 || l.blobs[ns]+blobs <= l.share()
}

// Crowds reports whether a namespace has more waiting than a full queue would let it.
func (l *Load) Crowds(ns chain.Namespace) bool { return l.blobs[ns] > 0 && l.blobs[ns] > l.share() }

func (l *Load) share() int { return sharedBlocks * l.perBlock / len(l.blobs) }
