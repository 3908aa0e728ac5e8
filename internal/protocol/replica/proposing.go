package replica

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/consensus"
	"github.com/barge-chain/barge/internal/protocol/queue"
)

func (v *validator) at(step chain.Step) chain.Position {
	return chain.Position{Height: v.now.number, Round: v.ballot.Round(), Step: step}
}

func (v *validator) isProposer() bool { return v.proposerAt(v.now) == v.index }

// propose takes our own stream as far as it can go: open, parts, seal. Each
// step asks the signer how far it already went, so a restart changes nothing.
func (v *validator) propose() {
	if !v.isProposer() || !v.signer.Allows(v.at(chain.Seal)) {
		return
	}
	if v.signer.Allows(v.at(chain.Open)) {
		open, err := v.signer.OpenStream(v.now.number, v.ballot.Round())
		if !v.ok(err) {
			return
		}
		v.publish(open)
	}
	if len(v.signer.Signed(v.now.number, v.ballot.Round())) == 0 {
		return // It was opened under a record that has been lost.
	}
	if valid := v.ballot.Valid(); valid != nil && valid.Round < v.ballot.Round() {
		v.seal(Reproposed, v.headerOf(valid), valid)
		return
	}
	v.addParts()
	if refs := v.ownRefs(); v.err == nil && v.isDue(len(refs)) && !v.wouldOutrun() {
		v.seal(Sealed, v.draft(refs), nil)
	}
}

// isDue reports whether to seal a block of so many blobs. One with room is due
// a little after its tick, unless a post has already waited a whole interval.
func (v *validator) isDue(blobs int) bool {
	if v.genesis.Pace == chain.Eager && v.lingers(blobs) {
		return false
	}
	if since, ok := v.queue.Since(); ok && blobs > 0 && v.reached(since.Add(v.genesis.BlockInterval.Duration)) {
		return v.clockReached(v.genesis.Earliest(v.tip, blobs))
	}
	return v.clockReached(v.genesis.Due(v.tip, blobs))
}

// lingerTime is about how long a burst's bytes take to cross the world.
const lingerTime = 200 * time.Millisecond

// lingers keeps an eager block open for a moment while the bytes of an offer
// are on their way. Left out, that post would wait for a whole height.
func (v *validator) lingers(blobs int) bool {
	comes := func(e *queue.Entry) bool { return blobs+len(e.Refs) <= v.genesis.MaxBlobs && !v.queue.Held(e) }
	if blobs == 0 || v.clockReached(v.genesis.Due(v.tip, 0)) || !slices.ContainsFunc(v.queue.Front(v.host.Now()), comes) {
		return false
	}
	if v.round.lingered.IsZero() {
		v.round.lingered = v.host.Now()
	}
	return !v.reached(v.round.lingered.Add(lingerTime))
}

// A quorum within one region could make up lost time at a height a millisecond,
// and leave a validator elsewhere too far back to take its turn. So at most
// maxLead heights are committed in the time that news takes to cross the world.
// A quorum that spans an ocean is slower than that anyway.
const (
	maxLead  = 3
	crossing = 170 * time.Millisecond
)

// wouldOutrun reports whether one more height would be too many for a far fellow.
func (v *validator) wouldOutrun() bool {
	far := slices.ContainsFunc(v.fellows, func(p *peer) bool { return !p.near && v.isLive(p) })
	// However short the interval, the chain must be able to gain on its schedule.
	return far && !v.reached(v.commits[v.now.number%maxLead].Add(min(crossing, (maxLead-1)*v.genesis.BlockInterval.Duration)))
}

func (v *validator) addParts() {
	taken := v.ownRefs()
	refs := v.queue.Pick(taken)
	if len(refs) == 0 {
		return
	}
	var blobs []chain.Blob
	for _, ref := range refs {
		blob, _ := v.blob(ref.Commitment) // The queue picks only what is held.
		blobs = append(blobs, blob)
	}
	if !v.makeDurable(blobs) {
		return
	}
	first := v.at(chain.Part)
	first.Index = len(taken)
	parts, err := v.signer.Parts(first, refs)
	if !v.ok(err) {
		return
	}
	for _, part := range parts {
		v.publish(part)
		v.notify(PartSigned, part.Ref.Commitment)
	}
}

func (v *validator) draft(refs []chain.BlobRef) *chain.Header {
	round := v.ballot.Round()
	return v.genesis.Extend(v.tip, chain.Header{
		Time:  max(v.host.Clock(), v.genesis.Earliest(v.tip, len(refs))),
		Round: round, Proposer: v.index, Heard: v.heard(), Missed: v.orderAt(v.now).Before(round), Blobs: refs,
	})
}

// heard returns who has signed anything since the last height began. That
// includes the signers of its certificate, so it is at least a quorum.
func (v *validator) heard() (heard chain.Set) {
	for i := range v.genesis.Validators {
		if v.tipProof == nil || i == v.index || v.tipProof.Certificate.Signers.Has(i) || v.signer.Witnessed(i).Height >= v.tip.Height {
			heard.Add(i)
		}
	}
	return heard
}

func (v *validator) seal(kind EventKind, header *chain.Header, polka *chain.Certificate) {
	if !v.makeDurable(v.gatherSome(header.Blobs)) {
		return
	}
	if seal, err := v.signer.Seal(v.ballot.Round(), header, polka); v.ok(err) {
		v.publish(seal)
		v.notify(kind, seal.Statement.Digest)
	}
}

// judge gives the machine its verdict on the current seal, as soon as there is one to give.
func (v *validator) judge() {
	seal := v.now.streams.Current().Seal
	if seal == nil || v.round.judged {
		return
	}
	proposal := consensus.Proposal{Digest: seal.Statement.Digest, PolkaRound: consensus.NoRound}
	if seal.Polka != nil {
		proposal.PolkaRound = seal.Polka.Round
	}
	if v.round.sealSeen.IsZero() {
		v.round.sealSeen, v.round.fault = v.host.Now(), v.validate(seal)
		v.notify(SealSeen, proposal.Digest)
		if seal.Polka != nil {
			v.addPolka(chain.Proof{Header: seal.Header, Certificate: seal.Polka})
		}
	}
	if v.round.fault != nil {
		v.logger.Warn("rejecting a proposal", "height", v.now.number, "round", v.ballot.Round(),
			"proposer", v.genesis.Validators[seal.Statement.Signer].Name, "reason", v.round.fault)
	} else if _, proposal.Acceptable = v.gather(seal.Header.Blobs); !proposal.Acceptable || v.isEarly(seal) {
		return
	}
	v.round.judged = true
	v.ballot.Propose(proposal)
}

// isEarly holds back the prevote for a header from the future, instead of
// refusing it. The wait allowed grows with the round, but the bound does not:
// a reader's 404 relies on no block being certified much before its time.
func (v *validator) isEarly(seal *wire.Seal) bool {
	return seal.Polka == nil && !v.clockReached(seal.Header.Time.Add(-v.genesis.ClockBound.Duration))
}

// validate applies the rules that need the chain's history or the clock.
func (v *validator) validate(seal *wire.Seal) error {
	h, order := seal.Header, v.orderAt(v.now)
	if err := v.genesis.ValidateHeader(v.tip, h); err != nil {
		return err
	}
	if h.Proposer != order.Proposer(h.Round) || !bytes.Equal(h.Missed, order.Before(h.Round)) {
		return errors.New("the header misstates whose turn it was")
	}
	for _, ref := range h.Blobs {
		if place, ok := v.repeats(ref, h.Time); ok {
			return fmt.Errorf("blob %s was already committed at height %d", ref.Commitment, place.Height)
		}
	}
	if age := v.host.Clock().Sub(h.Time); seal.Polka == nil && age > v.genesis.ClockBound.Duration+consensus.MaxLateness(h.Round) {
		return fmt.Errorf("the header is %s old by this machine's clock", age)
	}
	return nil
}
