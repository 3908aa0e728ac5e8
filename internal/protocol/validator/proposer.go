package validator

import (
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/blobs"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/peers"
	"github.com/barge-chain/barge/internal/protocol/pending"
	"github.com/barge-chain/barge/internal/protocol/posts"
	"github.com/barge-chain/barge/internal/protocol/posts/queue"
	"github.com/barge-chain/barge/internal/protocol/signer"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// maxLead is how many heights may be committed in the time that news takes to
// cross the world. A quorum within one region could otherwise make up lost time at
// a height a millisecond, and leave a validator elsewhere too far back to take
// its turn. A quorum that spans an ocean is slower than that anyway.
const maxLead = 3

// proposer signs this validator's stream when it is its turn.
type proposer struct {
	env        *host.Env
	heights    *pending.Heights
	inventory  *blobs.Inventory
	validators *peers.Validators
	signer     *signer.Signer
	voter      *voter
	offerer    *posts.Offerer

	lingeringSince time.Time          // in this round
	liveCommits    [maxLead]time.Time // when the last heights were committed without sync, by height modulo maxLead
}

func (p *proposer) beginRound() { p.lingeringSince = time.Time{} }

func (p *proposer) noteLiveCommit() {
	p.liveCommits[p.heights.Tip().Height%maxLead] = p.heights.CommittedAt()
}

// isProposing reports whether it is our turn, and we have yet to seal.
func (p *proposer) isProposing() bool {
	return p.heights.IsProposer() && p.signer.Allows(p.voter.at(chain.Seal))
}

// hasRoom reports whether we are proposing, and could name another blob.
func (p *proposer) hasRoom() bool {
	return p.isProposing() && len(p.signedRefs()) < p.env.Genesis.MaxBlobs
}

// signedRefs returns the blobs of the last stream that we signed, if it is of this height.
func (p *proposer) signedRefs() (refs []chain.BlobRef) {
	for _, m := range p.signer.Signed(p.heights.Current().Number(), p.signer.Last().Round) {
		if part, ok := m.(*wire.Part); ok {
			refs = append(refs, part.Ref)
		}
	}
	return refs
}

// propose takes our own stream as far as it can go: open, parts, seal. Each
// step asks the signer how far it already went, so a restart changes nothing.
func (p *proposer) propose() {
	if !p.isProposing() {
		return
	}
	at := p.voter.at(chain.Open)
	if p.signer.Allows(at) {
		open, err := p.signer.OpenStream(at.Height, at.Round)
		if !p.env.Check(err) {
			return
		}
		p.voter.publish(open)
	}
	if len(p.voter.signedInRound()) == 0 {
		return // It was opened under a record that has been lost.
	}
	if valid := p.voter.ballot.Valid(); valid != nil && valid.Round < at.Round {
		p.seal(host.Reproposed, p.voter.keepHeader(valid), valid)
		return
	}
	p.addParts()
	if refs := p.signedRefs(); p.env.Err() == nil && p.sealDueOrWake(len(refs)) && p.leadAllowsOrWake() {
		p.seal(host.Sealed, p.draft(refs), nil)
	}
}

// sealDueOrWake reports whether to seal a block of so many blobs. One with room is due
// a little after its tick, unless a post has already waited a whole interval.
// A block that sets block time back is due at once.
func (p *proposer) sealDueOrWake(count int) bool {
	g, tip := p.env.Genesis, p.heights.Tip()
	if g.SetsBack(tip, p.env.Clock()) {
		return true
	}
	if g.Pace == chain.Eager && p.linger(count) {
		return false
	}
	if since, ok := p.offerer.Queue().Since(); ok && count > 0 && p.env.DueOrWake(since.Add(g.BlockInterval.Duration)) {
		return p.env.ClockDueOrWake(g.Earliest(tip, count))
	}
	return p.env.ClockDueOrWake(g.Due(tip, count))
}

// linger keeps an eager block open for a moment while the bytes of an offer are on their
// way, and reports whether it still does. Left out, that post would wait for a whole height.
func (p *proposer) linger(count int) bool {
	g, q := p.env.Genesis, p.offerer.Queue()
	comes := func(e *queue.Entry) bool { return count+len(e.Refs) <= g.MaxBlobs && !q.Held(e) }
	if count == 0 || p.env.ClockDueOrWake(g.Due(p.heights.Tip(), 0)) || !slices.ContainsFunc(q.Front(p.env.Now()), comes) {
		return false
	}
	if p.lingeringSince.IsZero() {
		p.lingeringSince = p.env.Now()
	}
	return !p.env.DueOrWake(p.lingeringSince.Add(timing.Linger))
}

// leadAllowsOrWake reports whether one more height stays within [maxLead] of the far validators.
func (p *proposer) leadAllowsOrWake() bool {
	far := slices.ContainsFunc(p.validators.All(), func(peer *peers.Peer) bool { return !peer.Near() && p.validators.IsLive(peer) })
	// However short the interval, the chain must be able to gain on its schedule.
	wait := min(timing.Crossing, (maxLead-1)*p.env.Genesis.BlockInterval.Duration)
	return !far || p.env.DueOrWake(p.liveCommits[p.heights.Current().Number()%maxLead].Add(wait))
}

// addParts names the foremost posts of the queue whose bytes are here, once those are durable.
func (p *proposer) addParts() {
	taken := p.signedRefs()
	refs := p.offerer.Queue().Pick(taken)
	if len(refs) == 0 {
		return
	}
	var picked []chain.Blob
	for _, ref := range refs {
		blob, _ := p.inventory.Get(ref.Commitment) // The queue picks only what is here.
		picked = append(picked, blob)
	}
	if !p.inventory.MakeDurable(picked) {
		return
	}
	first := p.voter.at(chain.Part)
	first.Index = len(taken)
	parts, err := p.signer.Parts(first, refs)
	if !p.env.Check(err) {
		return
	}
	for _, part := range parts {
		p.voter.publish(part)
		p.heights.Notify(host.PartSigned, part.Ref.Commitment)
	}
}

func (p *proposer) draft(refs []chain.BlobRef) *chain.Header {
	g, tip, round := p.env.Genesis, p.heights.Tip(), p.voter.ballot.Round()
	date := p.env.Clock()
	if !g.SetsBack(tip, date) {
		date = max(date, g.Earliest(tip, len(refs)))
	}
	return g.Extend(tip, chain.Header{
		Time: date, Round: round, Proposer: p.env.Index, Heard: p.heard(), Missed: p.heights.Current().Order().Before(round), Blobs: refs,
	})
}

// heard returns who has signed anything since the last height began. That
// includes the signers of its certificate, so it is at least a quorum.
func (p *proposer) heard() (heard chain.Set) {
	proof := p.heights.TipProof()
	for i := range p.env.Genesis.Validators {
		if proof == nil || i == p.env.Index || proof.Certificate.Signers.Has(i) || p.signer.Witnessed(i).Height >= p.heights.Tip().Height {
			heard.Add(i)
		}
	}
	return heard
}

func (p *proposer) seal(kind host.EventKind, header *chain.Header, polka *chain.Certificate) {
	if found, _ := p.inventory.Gather(header.Blobs); !p.inventory.MakeDurable(found) {
		return
	}
	if seal, err := p.signer.Seal(p.voter.ballot.Round(), header, polka); p.env.Check(err) {
		p.voter.publish(seal)
		p.heights.Notify(kind, seal.Statement.Digest)
	}
}
