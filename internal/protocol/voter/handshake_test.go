package voter_test

import (
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/consensus"
	"github.com/barge-chain/barge/internal/protocol/signer"
	"github.com/barge-chain/barge/internal/protocol/voter"
)

// node is validator 3 of four, with a disk that keeps nothing and every blob at hand.
type node struct {
	*voter.Voter
	t *testing.T
	g *chaintest.Network
}

const self = 3

func (node) Proposer(round int) int          { return round % 4 }
func (node) Holds(*chain.Header) bool        { return true }
func (node) Spans(uint64) int                { return 1 }
func (node) Spent() int                      { return 0 }
func (node) IsTipNew() bool                  { return true }
func (node) MayTrustPeers(bool) bool         { return true }
func (node) IsCurrent() bool                 { return true }
func (node) MakeDurable(*chain.Header) error { return nil }
func (node) Append([]byte) error             { return nil }
func (node) Rewrite([]byte) error            { return nil }
func (node) Size() int64                     { return 0 }
func (node) Damaged() bool                   { return false }

func (n node) check(err error) {
	if n.t.Helper(); err != nil {
		n.t.Fatal(err)
	}
}

func (n node) run() {
	for {
		effect, err := n.Next(n)
		if n.check(err); effect == nil {
			return
		}
	}
}

func (n node) sign(signer, round int, step chain.Step, digest chain.Hash) chain.Statement {
	return n.g.SignStatement(n.g.Keys[signer], chain.Position{Height: 1, Round: round, Step: step}, digest)
}

// open has some validators enter round 1.
func (n node) open(peers ...int) {
	for _, peer := range peers {
		verified, err := n.g.Authenticate(n.sign(peer, 1, chain.Open, chain.Hash{}))
		n.check(err)
		n.Add(verified)
	}
	n.run()
}

func (n node) answer(with wire.RecoveryResponse, peers ...int) {
	for _, peer := range peers {
		with.Nonce = n.Handshake().Question(peer).Nonce
		_, err := n.Handshake().TakeResponse(peer, &with)
		n.check(err)
	}
	n.run()
}

// relocking returns a validator that has recovered a bare lock from round 0, and is asking
// for its polka in round 1. Validators 1 and 2 have answered without one. Validator 0 is still in round 0.
func relocking(t *testing.T) (node, *chain.Header) {
	n := node{t: t, g: chaintest.New(4)}
	record, err := signer.Open(n.g.Charter, n.g.Keys[self], n, nil)
	n.check(err)
	n.Voter = voter.New(n.g.Charter, record, 1, voter.Start{Nonce: 7, Proved: true})
	block := n.g.Header(n.g.Anchor(), "demo")
	precommit := wire.RecoveryResponse{Own: []chain.Statement{n.sign(self, 0, chain.Precommit, block.Hash())}}
	n.answer(precommit, 0, 1, 2)
	n.Handshake().Recover(n, nil)
	n.answer(precommit, 0, 1, 2)
	n.open(1, 2)
	n.Current().Expire(consensus.Reports)
	n.run()
	n.answer(wire.RecoveryResponse{}, 1, 2)
	return n, block
}

// Validator 0 could answer that it has no lock, and then precommit the block. With ours and a liar's, that decides it.
func TestAnAnswerFromTheLocksOwnRoundDoesNotReleaseIt(t *testing.T) {
	n, _ := relocking(t)
	if n.answer(wire.RecoveryResponse{}, 0); !n.Current().Lock().IsBare() {
		t.Fatal("the lock was released while another validator could still lock in its round")
	}
	n.open(0)
	if n.answer(wire.RecoveryResponse{}, 0); n.Current().Lock().Round != chain.NoRound {
		t.Fatal("the lock was kept, although everybody has left its round without its polka")
	}
}

func TestAnAnswerFromTheLocksOwnRoundCanSupplyItsPolka(t *testing.T) {
	n, block := relocking(t)
	n.answer(wire.RecoveryResponse{Polka: &chain.Proof{Header: block, Certificate: n.g.Certificate(block, 0, chain.Prevote)}}, 0)
	if n.LockProof() == nil {
		t.Fatal("the polka was ignored")
	}
}

// A write can take effect although the process dies in it. The operator must know of a release all the same.
func TestAReleaseIsAnnouncedBeforeItIsMade(t *testing.T) {
	n, _ := relocking(t)
	n.open(0)
	_, err := n.Handshake().TakeResponse(0, &wire.RecoveryResponse{Nonce: n.Handshake().Question(0).Nonce})
	n.check(err)
	effect, err := n.Next(n)
	if n.check(err); effect != (voter.Relocked{Released: true}) || !n.Current().Lock().IsBare() {
		t.Fatalf("the first effect is %+v, and by then the lock is %+v", effect, n.Current().Lock())
	}
	if n.run(); n.Current().Lock().Round != chain.NoRound {
		t.Fatal("the lock was kept")
	}
}
