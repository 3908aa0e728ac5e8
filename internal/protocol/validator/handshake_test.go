package validator

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/forks"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

func (r *rig) wantReasons(stalled bool, want ...string) {
	r.t.Helper()
	got := r.Status(stalled).Reasons
	for i := range max(len(got), len(want)) {
		if len(got) != len(want) || !strings.Contains(got[i], want[i]) {
			r.t.Fatalf("the reasons are %q, not %q", got, want)
		}
	}
}

func TestThoseWhoHaveNotAnsweredAreAskedAgainAfterAPause(t *testing.T) {
	r := startRig(t, bystander())
	r.confirm(r.others[0])
	clear(r.host.Sent)
	if r.wait(timing.LastRetry - ms); len(sentTo[*wire.RecoveryRequest](r, r.others...)) != 0 {
		t.Error("it asked again too soon")
	}
	if r.wait(ms); len(sentTo[*wire.RecoveryRequest](r, r.others[0])) != 0 || len(sentTo[*wire.RecoveryRequest](r, r.others...)) != 5 {
		t.Error("it did not ask exactly the other five")
	}
	r.wantReasons(false, "until a quorum has confirmed")
	if r.confirm(r.others[1:4]...); !r.Status(false).Voting || r.Operator().Recover(nil, true) {
		t.Error("it does not vote, or has something to recover from")
	}
	r.wantReasons(true)
}

func TestAValidatorThatStaysSilentIsAskedLessAndLessOften(t *testing.T) {
	r := startRig(t, bystander())
	var askedAt []int
	for retry := 1; retry < 32; retry++ {
		clear(r.host.Sent)
		if r.wait(timing.LastRetry); len(sentTo[*wire.RecoveryRequest](r, r.others[0])) > 0 {
			askedAt = append(askedAt, retry)
		}
	}
	if want := []int{1, 3, 7, 15, 23, 31}; !slices.Equal(askedAt, want) {
		t.Errorf("it was asked after %v pauses, and not %v", askedAt, want)
	}
}

func TestACommitInAnAnswerKeepsAValidatorFromVotingAtAnOldHeight(t *testing.T) {
	r := startRig(t, bystander())
	tip := r.proof(network.Header(r.header().Anchor(), ""), 0, chain.Precommit)
	r.hear(r.others[0], &wire.RecoveryResponse{Nonce: r.voter.Handshake().Question(r.others[0]).Nonce, Tip: &tip})
	if r.confirm(r.others...); r.target != 2 || r.Status(false).Voting {
		t.Errorf("it knows of height %d, and votes: %t", r.target, r.Status(false).Voting)
	}
}

func TestAValidatorThatMeetsItsOwnForgottenVoteSetsAFloorUntilItIsRecovered(t *testing.T) {
	self := bystander()
	r := newRig(t, self)
	// Only a commit that a follower might have shown it says how far the chain has come, and that it voted there.
	r.others = append([]int{self}, r.others...)
	slices.Sort(r.others[:5])
	r.heights.Learn(r.certified(r.header()))
	r.others = r.except(self)
	r.wait(0)
	if raised := r.events(host.FloorRaised); len(raised) != 1 || raised[0].Height != 3 || r.Status(false).Floor != 3 || r.Status(false).Voting {
		t.Fatalf("it reported %v, and its status is %+v", raised, r.Status(false))
	}
	r.wantReasons(false, "signs nothing through height 3")
	r.wantReasons(true, "signs nothing through height 3", "make an order: see "+LostRecords)
}

func TestARecoveryAsksAtOnceAndWaitsForAllThatAreNotNamedAsLost(t *testing.T) {
	self := bystander()
	r := startRig(t, self)
	forgotten := []chain.Statement{sign(self, 1, 0, chain.Prevote, chain.Hash{})}
	r.hear(r.others[0], &wire.RecoveryResponse{Nonce: r.voter.Handshake().Question(r.others[0]).Nonce, Own: forgotten})
	r.confirm(r.others...)
	clear(r.host.Sent)
	if !r.Operator().Recover(nil, true) {
		t.Fatal("it sees nothing to recover from")
	}
	if r.wait(0); len(sentTo[*wire.RecoveryRequest](r, r.others...)) != 6 {
		t.Fatal("it did not ask everybody at once")
	}
	r.confirm(r.others[:4]...)
	var lost chain.Set
	lost.Add(r.others[4])
	r.Operator().Recover(lost, true)
	if r.wait(time.Minute); len(r.events(host.Recovered)) != 0 {
		t.Error("it did not wait")
	}
	r.wantReasons(false, "run barge recover --lost "+r.env.Charter.Validators[r.others[5]].Name)
	r.confirm(r.others[5])
	if r.wait(0); len(r.events(host.Recovered)) != 1 || !r.Status(false).Voting {
		t.Error("it has not recovered")
	}
}

func TestOthersStatementsAreSavedAfterAWhileIfNoSignatureHasSavedThem(t *testing.T) {
	r := startRig(t, bystander()) // It signs nothing.
	for round := range 2 {
		size := r.log.Size()
		r.vote(round, chain.Prevote, chain.Hash{}, r.others[0])
		if r.wait(timing.SaveStatementsAfter - ms); r.log.Size() != size {
			t.Fatal("it saved them at once")
		}
		if r.wait(ms); r.log.Size() == size {
			t.Fatal("it has not saved them")
		}
	}
	r.vote(2, chain.Prevote, chain.Hash{}, r.others[0])
	r.must(r.handshake.signer.SaveObserved()) // as a signature does
	r.wait(timing.SaveStatementsAfter / 2)
	r.vote(3, chain.Prevote, chain.Hash{}, r.others[0])
	if r.wait(timing.SaveStatementsAfter - ms); !r.handshake.signer.Observations.Unsaved() {
		t.Error("the wait did not begin again")
	}
}

func TestAStalledValidatorSaysIfItCannotReachAQuorum(t *testing.T) {
	r := newRig(t, bystander())
	r.disconnect(r.others[0])
	r.disconnect(r.others[1])
	r.wantReasons(true)
	r.disconnect(r.others[2])
	r.wantReasons(true, "only 4 of 7 validators")
	r.wantReasons(false)
}

func TestAValidatorThatStartsWithAnOldTipFirstListensForFollowers(t *testing.T) {
	r := startRig(t, bystander())
	r.host.Time = r.host.Time.Add(time.Hour)
	r.guard = forks.NewGuard(r.env, r.table, forks.Order{}) // as if it started now
	r.confirm(r.others[:4]...)
	if r.wait(timing.ListenForFollowers - ms); r.Status(false).Voting {
		t.Error("it votes at once")
	}
	if r.wait(ms); !r.Status(false).Voting {
		t.Error("it does not vote")
	}
	clear(r.host.Sent)
	if r.wait(timing.LastRetry); len(sentTo[*wire.RecoveryRequest](r, r.others...)) > 0 {
		t.Error("it goes on asking")
	}
}
