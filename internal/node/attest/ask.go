package attest

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
)

const (
	// collectorsPerStep is how many validators stand in at once. With a third faulty, all four are once in 81 times.
	collectorsPerStep = 4
	// usualSteps are those whose messages a peer's budget allows for each block.
	usualSteps = 3
	// longestPause is the most steps between two questions for a copy.
	longestPause = 16

	// Further questions are rationed, or a client could get this node's votes read late by asking for old blocks.
	questionCost, collectionCost, rationCapacity = time.Second / 32, time.Second / 4, time.Second
)

// ask takes one step of a want.
func (a *Attester) ask(w *want, step int) {
	switch {
	case w.cause == forCollector:
	case a.isValidator():
		a.askAsValidator(w, step)
	case w.cause == forChain && step == 0:
		a.askCopy(w, wire.NeedCopy, a.upstream())
	case w.cause == forPeer: // It goes only upstream, so it dies out if nobody can meet it.
		if step == 0 {
			a.askAgain(w, wire.NeedChecked, a.upstream())
		}
	case len(w.clients) == 0:
		a.backOff(w, step)
	case step == 0:
		a.askAgain(w, wire.NeedCopy, a.upstream())
	case step == 1:
		a.askAgain(w, wire.NeedChecked, a.upstream())
	default:
		a.askAgain(w, wire.NeedChecked, a.anyPeer(w.height, step))
	}
}

func (a *Attester) askAsValidator(w *want, step int) {
	switch {
	case w.cause == forChain:
		if a.backOff(w, step); a.hasTurn(w.height, step) && (step < usualSteps || a.afford(collectionCost)) {
			a.collect(w)
		}
	case step%2 == 0:
		a.askAgain(w, wire.NeedCopy, a.anyPeer(w.height, step/2))
	case a.afford(collectionCost):
		a.collect(w)
	}
}

// backOff asks one peer after another, at the steps 2, 4, 8, 16, 32, 48 and so on.
func (a *Attester) backOff(w *want, step int) {
	if step > 1 && (bits.OnesCount(uint(step)) == 1 || step%longestPause == 0) {
		a.askAgain(w, wire.NeedCopy, a.anyPeer(w.height, bits.Len(uint(min(step, longestPause-1)))+step/longestPause))
	}
}

// askAgain is [Attester.askCopy] for a question that is rationed.
func (a *Attester) askAgain(w *want, need wire.Need, p *peer) {
	if a.afford(questionCost) {
		a.askCopy(w, need, p)
	}
}

func (a *Attester) afford(cost time.Duration) bool { return a.asking.Take(a.now, cost, rationCapacity) }

// hasTurn reports whether this node is one of a block's collectors at a step.
func (a *Attester) hasTurn(height uint64, step int) bool {
	ch := a.inForce()
	self := a.indexIn(ch, a.Key)
	if self < 0 {
		return false
	}
	header, err := a.header(height)
	if err != nil || step == 0 {
		return err == nil && header.Proposer == a.indexIn(a.Genesis.CharterAt(height), a.Key)
	}
	lots := draw(header.Hash(), uint64(step))
	for i := range collectorsPerStep {
		if binary.BigEndian.Uint64(lots[8*i:])%uint64(len(ch.Validators)) == uint64(self) {
			return true
		}
	}
	return false
}

func draw(seed chain.Hash, number uint64) chain.Hash {
	return chain.Sum(binary.BigEndian.AppendUint64(seed[:], number))
}

// anyPeer returns the next for each turn at a height, or nil if there is none.
func (a *Attester) anyPeer(height uint64, turn int) *peer {
	if len(a.peers) == 0 {
		return nil
	}
	lot := draw(chain.Hash(a.Key), height)
	return a.peers[(int(binary.BigEndian.Uint16(lot[:]))+turn)%len(a.peers)]
}

// upstream returns a follower's, or else any peer.
func (a *Attester) upstream() *peer {
	if i := slices.IndexFunc(a.peers, func(p *peer) bool { return p.name == a.standing.Upstream && !p.hasLied }); i >= 0 {
		return a.peers[i]
	}
	return a.anyPeer(a.tip, 0)
}

func (a *Attester) askCopy(w *want, need wire.Need, p *peer) {
	if p != nil {
		w.asked = including(w.asked, p)
		a.send(&wire.AttestationQuery{Need: need, Height: w.height}, p)
	}
}

// collect asks the members of a block's charter for the signatures that this node lacks.
func (a *Attester) collect(w *want) {
	s := a.sumOf(w)
	if s == nil {
		return
	}
	s.isOwn = true
	a.send(&wire.AttestationQuery{Need: wire.NeedSignature, Height: w.height}, slices.DeleteFunc(slices.Clone(a.peers), func(p *peer) bool {
		signer := a.indexIn(s.charter, p.key)
		gathers := a.isOverdue(w.height) && a.inForce().IndexOf(p.key) >= 0
		return p.hasLied || !gathers && (s.charter.AttestingKey(signer) == nil || s.signers().Has(signer))
	})...)
	a.sign(s)
	a.advance(w)
}
