package signer

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
)

// showing returns a request that only shows a commit.
func showing(commit *chain.Proof) *Request {
	return &Request{Header: commit.Header.Brief().Append(nil), Certificate: commit.Certificate.Append(nil)}
}

// obey passes on the order that keeps every block through a commit, and asks for the record under the first charter.
func (b *booth) obey(kept *chain.Proof) {
	order := b.SignOrder(b.OperatorKey, chain.Order{Era: 1, Height: kept.Header.Height, Hash: kept.Header.Hash()})
	b.ObeyKeeping(order, kept.Header)
	if err := NewRemote(b, func() *chain.Proof { return kept }).inform(b.Genesis, order); err != nil {
		b.Fatal(err)
	}
	b.ask(&Request{Open: &OpenRequest{ID: b.ID}})
}

func (b *booth) mustSign(vote entry) chain.Statement {
	reply := b.ask(frameOf(vote))
	if len(reply.Signatures) != 1 {
		b.Fatal(reply.Refusal)
	}
	signed := *statementIn(vote.message)
	signed.Signature = reply.Signatures[0]
	return signed
}

func (b *booth) signsHead(era chain.Era, height uint64) bool {
	request := headAt(height)
	request.Head.Era = era
	return b.ask(request).Signatures != nil
}

func TestANodeThatLacksItsSignersOrderGoesOnMute(t *testing.T) {
	b := newBooth(t)
	restored := b.Copy().CharterAt(1)
	b.obey(b.CommitAt(32))
	s, _, err := NewRemote(b, func() *chain.Proof { return nil }).Open(restored, 0, chain.Order{})
	if err != nil {
		t.Error(err)
	} else if s.Mute() == nil {
		t.Error("it may sign without the order")
	}
}

func TestASignerSignsNothingAgainstTheBlocksThatAnOrderKeeps(t *testing.T) {
	b := newBooth(t)
	b.mustSign(unsigned(2, 0, chain.Precommit, 1))
	b.obey(b.CommitAt(32))
	if b.signsHead(1, 0) {
		t.Error("it signs that the chain is empty")
	}
	rival := unsigned(2, 0, chain.Precommit, 2)
	statementIn(rival.message).Era = 1
	if b.ask(frameOf(rival)).Signatures != nil {
		t.Error("it signs a rival of a block that is kept")
	}
}

func TestAnOrderBringsNoRetiredKeyBackIntoUse(t *testing.T) {
	b := newBooth(t)
	motion := b.Propose(0)
	motion.Validators[0].Key, motion.Validators[0].VotingKey = b.Keys[0].Public(), nextKey.Public()
	_, next := b.Announce(b.Anchor(), b.Approved(motion, b.Anchor()), nextKey)
	kept := next.CommitAt(next.From + 40)
	s, _, _ := NewRemote(b, func() *chain.Proof { return kept }).Open(next.Charter, 0, chain.Order{})
	if _, err := s.Vote(chain.Position{Height: next.From + 41, Step: chain.Prevote}, chain.Hash{}); err != nil {
		t.Fatal(err)
	}
	b.obey(kept)
	if b.signsHead(1, next.From+40) {
		t.Error("the retired key signs a head")
	}
}

func TestNoNodeMakesARestoredSignerForgetItsMark(t *testing.T) {
	b := newBooth(t)
	b.ask(&Request{Prove: 1})
	backup, commit := b.disk.CrashClone(vfs.CrashCloneCfg{}), showing(b.CommitAt(9))
	b.ask(commit)
	b.mustSign(unsigned(10, 0, chain.Precommit, 1))
	b.disk = backup
	b.restart()
	b.ask(commit)
	b.ask(&Request{Prove: 1})
	if b.ask(frameOf(unsigned(10, 0, chain.Precommit, 2))).Signatures != nil {
		t.Error("it signs twice in one round")
	}
}

func TestASignerSignsNoHeadBelowACommitThatItHasVerified(t *testing.T) {
	b := newBooth(t)
	if reply := b.ask(showing(b.CommitAt(53))); reply.Certified != 53 {
		t.Fatal(reply.Refusal)
	}
	if b.signsHead(0, 3) {
		t.Error("it signs that the chain ends at height 3")
	}
}

func TestASignerSignsNoHeadInAnEraThatNobodyHasOrdered(t *testing.T) {
	if newBooth(t).signsHead(7, 1) {
		t.Error("it signs a head of era 7")
	}
}

func TestARepeatedStatementDoesNotGrowASignersRecord(t *testing.T) {
	b := newBooth(t)
	repeat := frameOf(bare(b.mustSign(unsigned(1, 0, chain.Prevote, 1))))
	size := func() int { return len(b.ask(&Request{Open: &OpenRequest{ID: b.ID}}).Record) }
	before := size()
	for range 100 {
		b.ask(repeat)
	}
	if after := size(); after > 2*before {
		t.Errorf("the record has grown from %d to %d bytes", before, after)
	}
}

func TestNoNodeRaisesItsSignersFloorFarBeyondTheChain(t *testing.T) {
	b := newBooth(t)
	b.ask(frameOf(entry{floor: new(uint64(1 << 60))}))
	if _, s := b.node(nil); s.Floor() > 1000 {
		t.Errorf("it signs nothing through height %d", s.Floor())
	}
}

func TestOnlyItsOwnOperatorLowersASignersFloor(t *testing.T) {
	b := newBooth(t)
	b.ask(frameOf(entry{floor: new(uint64(2))}))
	for _, b.recovers = range []bool{false, true} {
		want := b.recovers
		_, s := b.node(nil)
		if _, err := s.Recovery().Adopt(&Memory{}, chain.Polka{}, 0); (err == nil) != want {
			t.Errorf("with the operator's word %v, a recovery gets %v", want, err)
		}
	}
}

func TestANodeThatIsFarBehindSetsItsFloorOnceItHasCaughtUp(t *testing.T) {
	b, tip := newBooth(t), (*chain.Proof)(nil)
	s, _, _ := NewRemote(b, func() *chain.Proof { return tip }).Open(b.Charter, 0, chain.Order{})
	if err := s.Recovery().RaiseFloor(5000); err != nil || s.Floor() != 5000 || b.ask(frameOf(unsigned(1, 0, chain.Prevote, 1))).Signatures != nil {
		t.Fatalf("its signer signs below the floor, or else: %v", err)
	}
	tip = b.CommitAt(5000)
	if _, err := s.Vote(chain.Position{Height: 5001, Step: chain.Prevote}, chain.Hash{}); err != nil {
		t.Fatal(err)
	}
	b.restart()
	if _, s := b.node(nil); s.Floor() != 5000 || s.Loss().Unbounded {
		t.Errorf("the floor is at %d, with %+v", s.Floor(), s.Loss())
	}
}

func TestTheNextNodeIsHandedNoForgery(t *testing.T) {
	b := newBooth(t)
	h := b.CommitAt(1).Header
	polka := chain.Proof{Header: h, Certificate: b.Certificate(h, 0, chain.Prevote)}
	genuine, forged := polka.Certificate.Votes()[1], polka.Certificate.Votes()[1]
	forged.Height = 1 << 40
	polka.Certificate.Signatures[2][0]++
	if reply := b.ask(frameOf(entry{observed: &genuine}, entry{observed: &forged}, entry{lock: lockOn(polka)})); reply.Refusal != "" {
		t.Fatal(reply.Refusal)
	}
	_, s := b.node(nil)
	if latest := s.Observations.Of(1).Latest(); latest != genuine {
		t.Errorf("it remembers that another has signed %s", latest.Position)
	}
	if lock := s.Lock(1); lock == nil || lock.Polka != nil {
		t.Errorf("its lock is %+v", lock)
	}
}

func TestASignersMarkShowsItsNodesLastCommit(t *testing.T) {
	b, commit := newBooth(t), chain.Position{Height: 1, Round: 3, Step: chain.Precommit}
	if _, s := b.node(nil); s.NoteCommit(commit) != nil || s.Mute() != nil {
		t.Fatal(s.Mute())
	}
	b.disk = vfs.NewCrashableMem()
	b.restart()
	if start := b.ask(&Request{Open: &OpenRequest{ID: b.ID}}).Start; start.Committed != commit {
		t.Errorf("it starts with %+v", start)
	}
}

func TestCatchingUpTakesNoRoundTrips(t *testing.T) {
	b := newBooth(t)
	_, s := b.node(b.CommitAt(5000))
	if _, err := s.Vote(chain.Position{Height: 5001, Step: chain.Prevote}, chain.Hash{}); err != nil {
		t.Fatal(err)
	}
	b.isAway = true
	for _, height := range []uint64{7, 9000} {
		if err := s.NoteCommit(chain.Position{Height: height, Step: chain.Precommit}); err != nil || s.Mute() != nil {
			t.Errorf("block %d needs the signer: %v, %v", height, err, s.Mute())
		}
	}
}
