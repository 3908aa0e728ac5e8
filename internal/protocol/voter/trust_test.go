package voter_test

import (
	"slices"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/consensus"
	"github.com/barge-chain/barge/internal/protocol/signer"
	"github.com/barge-chain/barge/internal/protocol/voter"
)

// These tests cover what the model checker leaves out: a wait that needs everybody, the operator, the mark, and the next height.

// examiner is a rig that can judge rows, and keep them with its record.
type examiner struct{ *rig }

func (examiner) BearsOut(*chain.Header) bool        { return true }
func (examiner) KeepWithRecord(*chain.Header) error { return nil }

func (e examiner) run() {
	for effect := must(e.Next(e)); effect != nil; effect = must(e.Next(e)) {
		e.effects = append(e.effects, effect)
	}
}

func polkaOnTrust(height uint64) *chain.Proof {
	h := net.Header(net.AnchorAt(height-1), "demo", chaintest.Blob([]byte("on trust")))
	h.ShardRoots = []chain.Hash{{1}}
	return proofOf(h, 0, chain.Prevote)
}

// rebooted returns a validator without rows, whose start is not proved. Its record has the prevote that is in a polka.
func rebooted(t *testing.T, polka *chain.Proof, start voter.Start) examiner {
	r := &rig{t: t, lacks: true}
	r.record = must(signer.Open(net.Charter, net.Keys[self], r, nil))
	must(r.record.Vote(polka.Certificate.Position, polka.Certificate.Digest))
	start.Nonce = 7
	r.Voter = voter.New(net.Charter, r.record, 1, start)
	return examiner{r}
}

// hearsAll has everybody answer twice as one that is not proved either. Only validator 0 may show a lock.
func (e examiner) hearsAll(run uint64, lock *chain.Proof) {
	for range 3 {
		e.run()
		for peer := range self {
			if question := e.Handshake().Question(peer); question != nil {
				answer := &wire.RecoveryResponse{Nonce: question.Nonce, Sweep: question.Sweep}
				if peer == 0 {
					answer.Run, answer.Polka = run, lock
				}
				must(e.Handshake().TakeResponse(peer, answer))
			}
		}
	}
	e.run()
}

func TestAfterABlackoutAPolkaOnTrustCountsAsSilenceUntilItsRowsCome(t *testing.T) {
	polka := polkaOnTrust(1)
	for name, c := range map[string]struct {
		then  func(examiner)
		locks bool
	}{
		"the rows come": {func(e examiner) { e.lacks = false }, true},
		"its holder is excused": {func(e examiner) {
			e.Handshake().Resume(chain.Resume{Starts: []chain.Start{{Validator: self, Nonce: 7}}, Without: e.Handshake().Waiting().Missing})
		}, false},
		"its holder is put back": {func(e examiner) { e.hearsAll(2, nil) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			e := rebooted(t, polka, voter.Start{})
			e.hearsAll(1, polka)
			waiting := e.Handshake().Waiting()
			if waiting == nil || !slices.Equal(slices.Collect(waiting.Missing.All()), []int{0}) || e.Handshake().Examined().Hash() != polka.Certificate.Digest {
				t.Fatalf("it does not wait for validator 0 and its rows: %+v", waiting)
			}
			c.then(e)
			if e.run(); !e.Handshake().IsProved() || (e.LockProof() != nil) != c.locks {
				t.Fatalf("proved: %t, lock: %v", e.Handshake().IsProved(), e.LockProof())
			}
		})
	}
}

func TestAPolkaOnTrustOfTheNextHeightIsNotAdopted(t *testing.T) {
	e := rebooted(t, polkaOnTrust(2), voter.Start{})
	e.lacks = false // They cannot be judged before the parent is committed.
	if e.hearsAll(1, polkaOnTrust(2)); e.Handshake().IsProved() || e.record.Lock(2) != nil {
		t.Fatal("the wait has ended")
	}
}

func TestAPolkaOnTrustStandsInForAMarkedLockOnlyWithItsRows(t *testing.T) {
	polka := polkaOnTrust(1)
	e := rebooted(t, polka, voter.Start{Locked: chain.Position{Height: 1, Step: chain.Precommit}})
	if err := e.Report(0, *polka); err != nil {
		t.Fatal(err)
	}
	if e.hearsAll(1, nil); e.Handshake().IsProved() {
		t.Fatal("the marked lock is given up")
	}
	e.lacks = false
	if e.run(); !e.Handshake().IsProved() || e.LockProof() == nil {
		t.Fatal("it has not taken the lock")
	}
}

func TestRoundZeroPrevotesOnTheHeaderAndOnlyAnExaminerPrecommits(t *testing.T) {
	polka, r := polkaOnTrust(1), newRig(t).confirm()
	seal := sign(0, 1, 0, chain.Seal, chain.SealDigest(polka.Header, nil))
	r.lacks, r.blobError = true, errDisk
	r.Current().Propose(must(net.VerifyProposal(0, seal, polka.Header, nil)), consensus.Valid)
	if r.run(); r.record.Last(1).Step != chain.Prevote || !r.record.Explains(sign(self, 1, 0, chain.Prevote, polka.Certificate.Digest)) {
		t.Fatal("the header has got no prevote")
	}
	r.lacks, r.blobError = false, nil
	if err := r.Report(0, *polka); err != nil || r.run().LockProof() != nil {
		t.Fatalf("it has locked on rows that it cannot judge: %v", err)
	}
	if (examiner{r}).run(); r.LockProof() == nil {
		t.Fatal("it has not locked")
	}
}
