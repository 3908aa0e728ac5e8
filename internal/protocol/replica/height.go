package replica

import (
	"errors"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/rota"
	"github.com/barge-chain/barge/internal/protocol/stream"
)

// height is what any node knows of a height that it has not yet committed.
type height struct {
	number   uint64
	order    rota.Order // see Replica.orderAt
	streams  stream.Buffer
	decision *decision
	staged   map[chain.Hash]bool // in the current round
}

// decision is a verified commit, which may still be waiting for its blobs.
type decision struct {
	chain.Certified
	message *wire.Quorum
}

func newHeight(number uint64) *height {
	return &height{number: number, staged: map[chain.Hash]bool{}}
}

func (h *height) decide(c chain.Certified) {
	h.decision = &decision{c, &wire.Quorum{Proof: c.Proof()}}
}

// refs returns the blobs that the height is known, or else expected, to have.
func (h *height) refs() []chain.BlobRef {
	if h.decision != nil {
		return h.decision.Header().Blobs
	}
	return h.streams.Current().Refs()
}

// heightAt returns one of the two heights above the tip, or nil. Whatever is
// sent about any other is postponed or dropped: sync will bring its outcome.
func (r *Replica) heightAt(number uint64) *height {
	switch number {
	case r.now.number:
		return r.now
	case r.next.number:
		return r.next
	}
	return nil
}

// orderAt works out the proposers on first use, which a syncing node never makes.
func (r *Replica) orderAt(h *height) rota.Order {
	if h.order == nil {
		h.order = r.rota.Order(h.number)
	}
	return h.order
}

func (r *Replica) proposerAt(h *height) int { return r.orderAt(h).Proposer(h.streams.Round()) }

// onStream authenticates an open, a part or a seal, whoever passed it on.
func (r *Replica) onStream(p *peer, m wire.Message) error {
	s, err := stream.Statement(r.genesis, m)
	if err != nil {
		return err
	}
	r.hintBy(p, s)
	h := r.heightAt(s.Height)
	if h == nil {
		if seal, ok := m.(*wire.Seal); !ok || seal.Polka == nil {
			r.postpone(p, s.Height, m)
		}
		return nil
	}
	if s.Signer != r.orderAt(h).Proposer(s.Round) {
		return errors.New("a stream message is not from its round's proposer")
	}
	held := h.streams.Stream(s.Round).At(s.Position)
	if held != nil && !r.isNewEvidence(*held, s) {
		return nil
	}
	if err := r.genesis.VerifyStatement(s); err != nil {
		return err
	}
	if held != nil {
		r.accuse(*held, s)
		return nil
	}
	if seal, ok := m.(*wire.Seal); ok && seal.Polka != nil {
		if _, err := r.genesis.Certify(chain.Proof{Header: seal.Header, Certificate: seal.Polka}); err != nil {
			return err
		}
		if p.validator != s.Signer && r.role.distrusts(seal) {
			return nil
		}
	}
	r.role.streamed(p, h, s)
	h.streams.Add(s.Position, m)
	return nil
}

// onCommit takes a certificate that another node gathered. It overrides
// whatever stream is held for its round.
func (r *Replica) onCommit(p *peer, proof chain.Proof) error {
	number := proof.Header.Height
	h := r.heightAt(number)
	if h != nil && h.decision != nil || h == nil && number <= max(r.tip.Height, r.syncer.Progress().Target) {
		return nil
	}
	c, err := r.genesis.CertifyCommit(proof)
	if err == nil {
		r.hint(p, number-1)
		r.learn(c)
	}
	return err
}

// learn takes a verified commit of any height.
func (r *Replica) learn(c chain.Certified) {
	r.syncer.Certified(c)
	if h := r.heightAt(c.Header().Height); h != nil && h.decision == nil {
		h.decide(c)
		r.host.Notify(Event{Kind: Decided, Height: h.number, Round: c.Certificate().Round, Hash: c.Hash()})
	}
}

// isNewEvidence limits a liar to one report a height, and so to one signature check.
func (r *Replica) isNewEvidence(first, second chain.Statement) bool {
	return first.Conflicts(second) && r.caught[first.Signer] != first.Height
}

// accuse reports two verified statements, if they are new evidence.
func (r *Replica) accuse(first, second chain.Statement) {
	if r.isNewEvidence(first, second) {
		r.caught[first.Signer] = first.Height
		r.host.Notify(Event{Kind: Equivocation, Height: first.Height, Round: first.Round, Evidence: []chain.Statement{first, second}})
	}
}
