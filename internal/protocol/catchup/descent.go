package catchup

import (
	"slices"
	"sort"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/store"
)

// descent links headers from a commit down to a floor. It goes downward because
// only then is each header vouched for, by its child, before it is stored.
type descent struct {
	top    chain.Proof
	next   uint64     // the height to link next
	hash   chain.Hash // what its header must hash to
	chunks chunks
	traced bool // Until it ends, nothing tells which branch a block is of.
	aside  bool // It is a bridge's, and the next block is still asked for.
	whole  bool // The store has a use for the references of some of these blocks.

	toBase   bool // Its top is to be a base, so it may end above the tip,
	suffices bool // which it now does.
}

func newDescent(top chain.Proof) *descent {
	return &descent{top: top, next: top.Header.Height - 1, hash: top.Header.Parent}
}

// descendFrom drops all that is under way above the tip, since it may not lead to a commit, and descends from that.
func (s *Syncer) descendFrom(commit chain.Proof) {
	s.descent, s.fastForward.edge, s.fastForward.bridge = newDescent(commit), chain.Proof{}, bridge{syncer: s, tip: s.tip}
	s.descent.traced, s.clock.changed = true, true
	s.dropAhead(s.tip + 1)
}

// leftToBase guesses how many more headers a base needs, by the chain's mean pace. It is at least one.
func (d *descent) leftToBase(charter *chain.Charter) uint64 {
	top := d.top.Header
	needed := uint64(min(1, charter.LongestRetryWindow().Seconds()/max(1, top.Elapsed.Seconds())) * float64(top.Height))
	return max(needed, top.Height-d.next) - (top.Height - d.next) + 1
}

// dropHeadersOf forgets a peer's headers that are not linked yet, since they rest on its word.
func (s *Syncer) dropHeadersOf(p *peer) {
	for _, d := range []*descent{s.descent, s.backlog.debt.descent} {
		if d != nil {
			d.chunks.drop(func(c chunk) bool { return c.peer == p })
		}
	}
}

// link returns the headers above a floor that the hash chain now reaches, lowest first. It ends with the reply that brings them to some bytes.
func (d *descent) link(s *Syncer, floor uint64, most int) (linked []chain.Outline) {
	for bytes := 0; d.next > floor && !d.suffices; {
		if bytes >= most {
			s.clock.wakeAt(s.clock.now)
			break
		}
		c, found := d.chunks.find(d.next)
		if !found {
			break
		}
		headers := c.headers[max(c.first, floor+1)-c.first : d.next-c.first+1]
		if headers[len(headers)-1].Hash() != d.hash {
			s.refuseHeaders(c.peer, d.next)
			continue
		}
		if d.toBase { // The rest can wait until the node is of use.
			spare := sort.Search(len(headers), func(i int) bool {
				return !store.Suffices(s.charter.Genesis, headers[i].Anchor(), d.top.Header.Anchor())
			})
			headers, d.suffices = headers[max(spare, 1)-1:], spare > 0
		}
		linked = slices.Concat(headers, linked)
		d.next, d.hash, bytes = headers[0].Height-1, headers[0].Parent, bytes+c.bytes
	}
	d.chunks.drop(func(c chunk) bool { return c.first > d.next })
	return linked
}

// need returns the headers above a floor, which are asked for from the highest down. A peer that claims nothing is kept for the one that is needed next.
// It may be rebuilding its index, and have that one and none below. Were it asked for lower ones, it could be resting whenever its turn for that one came.
func (d *descent) need(s *Syncer, floor uint64) need {
	n := need{heights: s.pipeline.unasked(d.chunks.absent(span{floor + 1, d.next}), asHeaders), terms: terms{form: asHeaders, partial: d.whole, below: d.next <= s.tip}, urgent: d.next}
	n.room = func() bool { return s.pipeline.hasRoom(asHeaders, d.chunks.bytes()) }
	n.pick = func(p *peer, h heights) uint64 {
		if last := h[len(h)-1].last; (p.claims(last) || last == d.next && last <= s.Target()) && s.clock.due(p.strayUntil) {
			return last
		}
		return 0
	}
	return n
}
