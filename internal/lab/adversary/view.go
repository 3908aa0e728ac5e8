package adversary

import (
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/proposers"
)

// height is what the liars have seen of one height.
type height struct {
	number  uint64
	parent  chain.Anchor
	order   proposers.Order
	next    int // who proposes first at the next height
	began   time.Duration
	rounds  []*round
	headers map[chain.Hash]*chain.Header
	polkas  []*chain.Certificate // that the liars can assemble, oldest first
	commit  *chain.Certificate   // likewise, the latest
	locks   map[int]chain.Hash   // by honest validator, the last block that it precommitted

	lockRound int                      // the latest in which one did
	shown     map[chain.Hash]chain.Set // who has been sent each header

	last      sketch // of the round that ended last
	decided   bool   // by some honest validator
	committed int    // how many honest validators have
}

// round is what the liars have seen and made of one round.
type round struct {
	*height
	index    int
	begun    bool // by an honest validator, while the height was undecided
	timely   bool // the network was, when it began
	happened map[Trigger]chain.Set
	proposal

	cast     [2]tally   // the honest prevotes and precommits
	received [2][]inbox // by validator
	present  []inbox    // by validator, who it knows to have come this far
	informed chain.Set  // who has been sent a polka of this round, whole or as votes
}

// proposal is what has been proposed in a round, or made ready.
type proposal struct {
	sealed      *chain.Header // the first that was
	honestSeal  *wire.Seal    // if the proposer is honest
	reproposed  bool
	sealShown   chain.Set     // who has been sent a seal, and so ignores any other
	sealShownAt time.Duration // to the last of them
	fresh       map[Block]*chain.Header
	junk        []chain.Blob
	lures       map[lureKey][]chain.SignedPost
	coded       map[string][][]wire.Message // a lying proposer's shards, by their blobs and then by batch
	dealt       map[int][]wire.Message      // an honest proposer's, by the liar that owns them
}

// tally is the honest votes of one step, by digest in the order of first appearance.
type tally struct {
	voters  chain.Set
	digests []chain.Hash
	votes   map[chain.Hash][]chain.Statement
}

// inbox is the votes of one step that one validator has been sent.
type inbox struct {
	voters chain.Set
	count  int
	votes  map[chain.Hash]int
}

func (h *height) round(index int) *round {
	for len(h.rounds) <= index {
		n := len(h.order)
		h.rounds = append(h.rounds, &round{
			height: h, index: len(h.rounds), happened: map[Trigger]chain.Set{},
			proposal: proposal{
				fresh: map[Block]*chain.Header{}, lures: map[lureKey][]chain.SignedPost{}, coded: map[string][][]wire.Message{}, dealt: map[int][]wire.Message{},
			},
			received: [2][]inbox{make([]inbox, n), make([]inbox, n)}, present: make([]inbox, n),
		})
	}
	return h.rounds[index]
}

func (h *height) show(digest chain.Hash, validator int) {
	shown := h.shown[digest]
	shown.Add(validator)
	h.shown[digest] = shown
}

func (r *round) proposer() int { return r.order.Proposer(r.index) }

func (r *round) at(step chain.Step) chain.Position {
	return chain.Position{Height: r.number, Round: r.index, Step: step}
}

// add returns how many honest validators have now cast the same vote, or zero if this one is a repeat.
func (t *tally) add(vote chain.Statement) int {
	if t.voters.Has(vote.Signer) {
		return 0
	}
	if t.voters.Add(vote.Signer); t.votes == nil {
		t.votes = map[chain.Hash][]chain.Statement{}
	}
	if t.votes[vote.Digest] == nil {
		t.digests = append(t.digests, vote.Digest)
	}
	t.votes[vote.Digest] = append(t.votes[vote.Digest], vote)
	return len(t.votes[vote.Digest])
}

// leader returns the block with the most votes, and how many it has.
func (t *tally) leader() (digest chain.Hash, votes int) {
	for _, d := range t.digests {
		if !d.IsZero() && len(t.votes[d]) > votes {
			digest, votes = d, len(t.votes[d])
		}
	}
	return digest, votes
}

func (t *tally) votedBlock(validator int) bool {
	isOwn := func(vote chain.Statement) bool { return vote.Signer == validator }
	return t.voters.Has(validator) && !slices.ContainsFunc(t.votes[chain.Hash{}], isOwn)
}

// add counts each signer's first vote, as a validator does, and reports whether this was it.
func (b *inbox) add(vote chain.Statement) bool {
	if b.voters.Has(vote.Signer) {
		return false
	}
	if b.voters.Add(vote.Signer); b.votes == nil {
		b.votes = map[chain.Hash]int{}
	}
	b.count++
	b.votes[vote.Digest]++
	return true
}
