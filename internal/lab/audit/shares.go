package audit

import (
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
)

// Timely says that from At to Until every honest node was up and in step with the
// others, and that no fault remained but lies and floods.
type Timely struct{ At, Until time.Time }

func (o Timely) addTo(c *Checker) { c.timely = append(c.timely, c.span(o.At, o.Until)) }

// The promise of shares, as test/blackbox/promises.md states it.
const (
	burstBlocks = 2
	// A post has travelTime to reach the proposers. After that at most mostPasses of their blocks may pass it over.
	travelTime = 2 * time.Second
	mostPasses = 3
)

// shares checks that on a timely network a post within its namespace's share is neither refused nor passed over for long.
// An honest block passes a post over if it has room for it, or would have without the blobs that are beyond their shares.
func (j *judge) shares() {
	if len(j.timely) == 0 {
		return
	}
	unclaimed, firstPosted := j.unclaimedSlots(), map[chain.BlobRef]int64{}
	for _, p := range j.posts {
		for _, ref := range p.what.Blobs {
			if at, seen := firstPosted[ref]; !seen || p.began.nanos < at {
				firstPosted[ref] = p.began.nanos
			}
		}
	}
	for _, p := range j.posts {
		timely := func(s span) bool { return s.began.before(p.began) && p.began.before(s.ended) }
		i := slices.IndexFunc(j.timely, timely)
		if i < 0 || j.nodes[p.what.Node].byzantine || len(p.what.Blobs) == 0 || !j.withinShare(p) {
			continue
		}
		ref, passes := p.what.Blobs[0], 0
		for _, e := range j.ledger.ordered[j.ledger.seenBy(p.began):] {
			if e.header == nil || slices.Contains(e.header.Blobs, ref) || p.ended.before(e.committed) || j.timely[i].ended.before(e.committed) {
				break
			}
			proposer := j.nodes[j.genesis.CharterAt(e.height).Validators[e.header.Proposer].Name]
			// After an outage a namespace's own backlog is committed faster than its share, and is rightly ahead of its later posts.
			slots := slices.DeleteFunc(slices.Clone(unclaimed[e.height]), func(other chain.BlobRef) bool {
				at, seen := firstPosted[other]
				return other.Namespace == ref.Namespace && seen && at <= p.began.nanos
			})
			if (proposer == nil || !proposer.byzantine) && e.sealed > p.began.clock().Add(travelTime) && len(slots) >= len(p.what.Blobs) {
				passes++
			}
		}
		if !j.holds(Shares, passes <= mostPasses && p.what.Answer != Refused) {
			j.breach(Shares, "at %s, %s was posted blob %s within the share of %s; %d honest blocks passed it over, and the answer was %q",
				p.began, p.what.Node, ref.Commitment, ref.Namespace, passes, p.what.Answer)
		}
	}
}

// withinShare reports whether, in every period that ends as a post begins, its
// namespace was posted no more different blobs than its burst and its share allow.
func (j *judge) withinShare(p timed[Post]) bool {
	registry, known := j.registryAt(j.ledger.heightBy(p.began))
	if !known {
		return false
	}
	ns := p.what.Blobs[0].Namespace
	registration, _ := registry.Lookup(ns)
	if registration.Share == 0 {
		return false
	}
	var earlier []timed[Post]
	for _, other := range j.posts {
		if len(other.what.Blobs) > 0 && other.what.Blobs[0].Namespace == ns && other.began.nanos <= p.began.nanos {
			earlier = append(earlier, other)
		}
	}
	slices.SortFunc(earlier, func(a, b timed[Post]) int { return b.began.compare(a.began) })
	blobs := map[chain.BlobRef]bool{}
	for _, other := range earlier {
		for _, ref := range other.what.Blobs {
			blobs[ref] = true
		}
		period := time.Duration(p.began.nanos - other.began.nanos)
		if len(blobs) > burstBlocks*j.genesis.MaxBlobs+int(period/registration.Share.Period()) {
			return false
		}
	}
	return true
}

// unclaimedSlots returns for each height the blobs beyond their shares, and a zero one for each empty slot.
func (j *judge) unclaimedSlots() map[uint64][]chain.BlobRef {
	unclaimed := map[uint64][]chain.BlobRef{}
	fullAt := map[chain.Namespace]time.Duration{} // when each bucket is full again; the commons has the empty name
	for _, e := range j.ledger.ordered {
		registry, known := j.registryAt(e.height)
		if !known {
			continue
		}
		unclaimed[e.height] = make([]chain.BlobRef, max(0, j.genesis.CharterAt(e.height).MaxBlobs-len(e.header.Blobs)))
		for _, ref := range e.header.Blobs {
			registration, registered := registry.Lookup(ref.Namespace)
			if !registered {
				registration.Share = j.genesis.CharterAt(e.height).CommonsShare(registry)
			}
			if ref.IsDocument() {
				continue
			}
			if registration.Share > 0 {
				period := registration.Share.Period()
				// A batch may overdraw its bucket, by less than a block.
				if next := max(fullAt[registration.Name], e.header.Elapsed) + period; next-e.header.Elapsed < period*time.Duration((burstBlocks+1)*j.genesis.MaxBlobs) {
					fullAt[registration.Name] = next
					continue
				}
			}
			unclaimed[e.height] = append(unclaimed[e.height], ref)
		}
	}
	return unclaimed
}
