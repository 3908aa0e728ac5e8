package validator

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

func TestAValidatorThatHasVotedLacksVotesEvenWithoutASeal(t *testing.T) {
	r := newRig(t, bystander())
	r.openQuorum(0)
	if r.wait(timing.OpenTimeout(0)); r.repair.asking.lack != lacksPrecommits {
		t.Errorf("it lacks %d", r.repair.asking.lack)
	}
}

func TestAValidatorIsCutOffFromAProposerThatIsSilentWhileOthersVote(t *testing.T) {
	silence := timing.LiveFor(time.Second) + ms
	for name, c := range map[string]struct {
		self    int
		silence time.Duration
		voters  int
		want    bool
	}{
		"it is live": {bystander(), 0, 1, false}, "it is silent": {bystander(), silence, 1, true},
		"nobody votes": {bystander(), silence, 0, false}, "it is the proposer": {proposerOf(1, 0), 0, 1, false},
	} {
		r := newRig(t, c.self)
		r.vote(0, chain.Prevote, chain.Hash{1}, r.except(proposerOf(1, 0))[:c.voters]...)
		r.host.Time = r.host.Time.Add(c.silence)
		if r.repair.isCutOff(lacksOpen) != c.want || r.repair.isCutOff(lacksSeal) != c.want {
			t.Errorf("%s: wrong", name)
		}
	}
}

func TestAValidatorWithoutTheProposerAsksOnceAPeerSaysThatItHasTheSeal(t *testing.T) {
	r := newRig(t, bystander())
	r.disconnect(proposerOf(1, 0))
	peers := r.except(proposerOf(1, 0))
	for _, sealed := range []bool{false, true} {
		r.hear(peers[0], &wire.Progress{Height: 1, Opened: true, Sealed: sealed, LockRound: chain.NoRound})
		if asks := len(sentTo[*wire.Progress](r, peers...)) > 0; asks != sealed {
			t.Errorf("a peer has the seal: %t, and it asks: %t", sealed, asks)
		}
	}
}

func TestOnlyLiveValidatorsAreWaitedForBeforeVotesAreAskedFor(t *testing.T) {
	r := newRig(t, bystander())
	r.vote(0, chain.Prevote, chain.Hash{1}, r.others[:2]...)
	r.host.Time = r.host.Time.Add(time.Minute)
	for live, cutOff := range []bool{true, false} {
		if r.peer(r.others[2+live]).Heard(r.env.Now()); r.repair.isCutOff(lacksPrevotes) != cutOff {
			t.Errorf("with %d live validators yet to vote, it is cut off: %t", live+1, !cutOff)
		}
	}
}

func TestAValidatorThatHasAskedWakesToAskAgain(t *testing.T) {
	r := newRig(t, bystander())
	r.open()
	r.wait(1250*ms + timing.Crossing)
	if asked := sentTo[*wire.Progress](r, r.others...); len(asked) != 2 || r.env.NextWake().Sub(r.env.Now()) != timing.FirstRetry {
		t.Errorf("it asked %d validators, and wakes after %s", len(asked), r.env.NextWake().Sub(r.env.Now()))
	}
}

func TestEachValidatorThatOpensTheNextHeightIsAskedOnceWhileTheCommitIsMissing(t *testing.T) {
	r := newRig(t, bystander())
	ahead := r.except(proposerOf(2, 0), proposerOf(3, 0))
	asked := func(validator int) int {
		r.hear(validator, &wire.Votes{Votes: []chain.Statement{sign(validator, r.heights.Next().Number(), len(r.host.Events), chain.Open, chain.Hash{})}})
		return len(sentTo[*wire.Progress](r, validator))
	}
	if first, again := asked(ahead[0]), asked(ahead[0]); first != 1 || again != 0 {
		t.Errorf("it asked %d times, and then %d", first, again)
	}
	if r.heights.Learn(r.certified(r.header())); asked(ahead[1]) != 0 {
		t.Error("it asked for a commit that it has")
	}
	if r.commit(r.header()); asked(ahead[0]) != 1 {
		t.Error("it did not ask at the next height")
	}
}

func TestWhatAValidatorIsSentForItsProgress(t *testing.T) {
	r := newRig(t, bystander())
	r.commit(r.header())
	r.commit(r.header())
	r.open()
	asker := r.others[0]
	expect := func(theirs wire.Progress, want string) {
		t.Helper()
		r.host.Events, theirs.LockRound = nil, chain.NoRound
		clear(r.host.Sent)
		r.must(r.Receive(r.peer(asker), &theirs))
		var kinds []string
		for _, m := range r.host.Take(keyOf(asker)) {
			kinds = append(kinds, strings.TrimPrefix(fmt.Sprintf("%T", m), "*wire."))
		}
		if got := strings.Join(kinds, " "); got != want || (len(r.events(host.Helped)) == 1) != (want != "") || r.hints[keyOf(asker)] != theirs.Height-1 {
			t.Errorf("for %+v it sent %q, not %q, or misreported it", theirs, got, want)
		}
	}
	expect(wire.Progress{Height: 1}, "Heartbeat")
	expect(wire.Progress{Height: 2}, "Quorum Heartbeat")
	expect(wire.Progress{Height: 3}, "Open Votes")
	expect(wire.Progress{Height: 3, Opened: true, Present: chain.Set{0xff}}, "")
	expect(wire.Progress{Height: 4}, "")
	r.heights.Learn(r.certified(r.header()))
	expect(wire.Progress{Height: 3}, "Quorum")
}

func TestAPeerThatKeepsAskingIsSentASealEverLessOftenUntilItHasANewSession(t *testing.T) {
	r := newRig(t, bystander())
	r.seal(r.header(), nil)
	asker := r.except(proposerOf(1, 0))[0]
	ask := func() {
		r.wait(100 * ms)
		r.hear(asker, &wire.Progress{Height: 1, LockRound: chain.NoRound})
	}
	seals := 0
	for range 20 {
		ask()
		seals += len(sentTo[*wire.Seal](r, asker))
	}
	r.disconnect(asker)
	r.connect(asker)
	if ask(); seals != 3 || len(sentTo[*wire.Seal](r, asker)) != 1 {
		t.Errorf("it was sent %d seals in two seconds, or none in its new session", seals)
	}
}

func TestAValidatorThatCommitsWithoutItsPrecommitSaysSoAndIsAskedAtOnce(t *testing.T) {
	for _, precommits := range []bool{true, false} {
		r := newRig(t, bystander())
		h := r.header()
		if r.seal(h, nil); precommits {
			r.vote(0, chain.Prevote, h.Hash(), r.others[:4]...)
		}
		if r.commit(h); len(sentTo[*wire.Heartbeat](r, r.others...)) != map[bool]int{false: len(r.others)}[precommits] {
			t.Errorf("with its precommit (%t), it has told the wrong number of validators", precommits)
		}
	}
	r := newRig(t, bystander())
	ahead := r.except(proposerOf(2, 0))[0]
	for i, height := range []uint64{0, 1, 1} {
		if r.hear(ahead, &wire.Heartbeat{Height: height}); len(sentTo[*wire.Progress](r, ahead)) != i%2 {
			t.Errorf("after heartbeat %d it has asked the wrong number of times", i+1)
		}
	}
}

func TestAValidatorThatHasJustHelpedIsAskedEachTime(t *testing.T) {
	r := newRig(t, bystander())
	helper := r.others[0]
	r.hear(helper, &wire.Votes{Votes: []chain.Statement{sign(r.others[1], 1, 0, chain.Prevote, chain.Hash{})}})
	r.commit(r.header())
	r.open()
	for range 10 {
		if r.wait(2 * time.Second); len(sentTo[*wire.Progress](r, helper)) != 1 {
			t.Fatal("it was not asked once")
		}
	}
}

func TestQuestionsThatArriveTogetherGetTheSameVotesOrCommitOnce(t *testing.T) {
	r := newRig(t, bystander())
	r.commit(r.header())
	r.vote(0, chain.Prevote, chain.Hash{}, r.others[1])
	asker := r.others[0]
	ask := func() (votes, commits int) {
		clear(r.host.Sent)
		for range 3 {
			r.hear(asker, &wire.Progress{Height: 1, LockRound: chain.NoRound})
		}
		commits = len(sentTo[*wire.Quorum](r, asker))
		for range 3 {
			r.hear(asker, &wire.Progress{Height: 2, LockRound: chain.NoRound})
		}
		return len(sentTo[*wire.Votes](r, asker)), commits
	}
	if votes, commits := ask(); votes != 1 || commits != 1 {
		t.Errorf("it was sent the votes %d times, and the commit %d times", votes, commits)
	}
	r.vote(0, chain.Prevote, chain.Hash{}, r.others[2])
	if votes, commits := ask(); votes != 1 || commits != 0 {
		t.Errorf("after a new vote it was sent the votes %d times, and the commit %d times", votes, commits)
	}
	r.wait(timing.FirstRetry)
	if votes, commits := ask(); votes != 1 || commits != 1 {
		t.Errorf("after a pause it was sent the votes %d times, and the commit %d times", votes, commits)
	}
}
