package replica

import (
	"errors"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/forks"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/peers"
	"github.com/barge-chain/barge/internal/protocol/pending"
	"github.com/barge-chain/barge/internal/protocol/readindex"
	"github.com/barge-chain/barge/internal/protocol/signer"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// newcomer is the part of a follower that a charter is about to add. Validators that may have
// been restored ask it too, since it may be the only node that knows that charter to have begun.
type newcomer struct {
	env   *host.Env
	guard *forks.Guard
	vault signer.Vault
	order chain.Order

	heights    *pending.Heights
	requester  *readindex.Requester
	nonce      func() chain.Hash // nil if no replica will follow this one
	isEnrolled bool
	unenrolled error // why the last try has failed

	run       uint64 // tells this replica's answers from another's; zero until the first question
	hasSigned bool   // under the pending charter, or under a charter or an order that it lacks
	unread    error  // why it cannot read its record, and so gives no answer
}

// enrol has the signing record proved while the node signs nothing, and reports whether that has been seen to.
// Without a mark, its first start as a validator would count as a reboot.
func (n *newcomer) enrol() bool {
	name, wasMember := n.env.Charter.NameOf(n.env.Self.Key)
	if n.isEnrolled || n.nonce == nil || wasMember && n.env.Charter.IndexOfName(name) >= 0 { // The last validates under a later key.
		return true
	}
	n.requester.Confirm(n.nonce(), timing.TestimonyPatience, func(chain.Testimony) {
		if n.isEnrolled || !n.heights.IsGoverned() {
			return
		}
		head, err := n.heights.Ahead.Store.BriefProof(n.heights.Ahead.Head().Height)
		if err == nil {
			if err = n.vault.Enrol(n.env.Charter.Genesis, n.order, head); !errors.Is(err, signer.ErrMute) {
				n.env.Check(err)
			}
		}
		n.isEnrolled, n.unenrolled = err == nil, err
	})
	return false
}

// onQuestion ignores one that it has no part in. The asker may know a charter that this node has yet to fetch.
func (n *newcomer) onQuestion(p *peers.Peer, m *wire.RecoveryRequest) {
	next := n.env.Charter.Successor()
	if next == nil || next.IndexOf(n.env.Self.Key) < 0 || !p.TakeAnswer(n.env.Now()) || n.run == 0 && !n.readRecord(next) {
		return
	}
	answer := &wire.RecoveryResponse{Nonce: m.Nonce, Run: n.run, Sweep: m.Sweep}
	if n.hasSigned {
		answer.Sweep = wire.KnowsOfMore
	}
	if m.Lacks == nil || n.guard.Height() >= m.Lacks.Height {
		answer.Tip = n.guard.Highest()
	}
	n.env.Send(answer, p.Key)
}

// readRecord is needed once: a follower signs nothing, and a signer that comes back brings a new replica.
func (n *newcomer) readRecord(next *chain.Charter) bool {
	record, start, err := n.vault.Open(next, next.IndexOf(n.env.Self.Key), n.order)
	if !errors.Is(err, signer.ErrLacksOrder) && !n.env.Check(err) {
		return false
	}
	if n.unread = nil; err == nil && record.IsOutOfReach() {
		n.unread = record.Mute()
		return false
	}
	n.run = max(n.env.Rand.Uint64(), 1)
	n.hasSigned = err != nil || record.Mute() != nil || record.Height() >= next.From || start.Reaches(next.From)
	return true
}
