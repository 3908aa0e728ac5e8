package validator

import (
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/blobs/cache"
	"github.com/barge-chain/barge/internal/protocol/consensus"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/timing"
	"github.com/barge-chain/barge/internal/protocol/voter"
)

func TestEachStepOfAHeightIsReportedOnceWithItsHeader(t *testing.T) {
	r := newRig(t, proposerOf(1, 0))
	r.wait(1250 * ms)
	hash := sentTo[*wire.Seal](r, r.others[0])[0].Header.Hash()
	r.vote(0, chain.Prevote, hash, r.others...)
	r.vote(0, chain.Precommit, hash, r.others...)
	for _, kind := range []host.EventKind{host.Sealed, host.SealSeen, host.Prevoted, host.Precommitted, host.Decided} {
		if got := r.events(kind); len(got) != 1 || got[0].Hash != hash {
			t.Errorf("%s was reported as %v", kind, got)
		}
	}
}

func TestASealIsReportedAsResumedProposedAgainOrFresh(t *testing.T) {
	for want, e := range map[host.EventKind]voter.Publish{
		host.Resumed:    {Message: &wire.Seal{}, Again: true},
		host.Reproposed: {Message: &wire.Seal{Polka: &chain.Certificate{}}},
		host.Sealed:     {Message: &wire.Seal{}},
	} {
		if got := eventOf(e, chain.Seal); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

func TestOnlyLeavingSeveralRoundsAtOnceIsASkip(t *testing.T) {
	r := newRig(t, bystander())
	for _, c := range []struct{ round, skips int }{{1, 0}, {3, 1}} {
		if r.vote(c.round, chain.Open, chain.Hash{}, r.others[:3]...); r.heights.Current().Round() != c.round || len(r.events(host.RoundSkipped)) != c.skips {
			t.Errorf("%+v: it is in round %d, after %d skips", c, r.heights.Current().Round(), len(r.events(host.RoundSkipped)))
		}
	}
}

func TestAHeaderThatIsKnownOnlyFromAReportCanBeDecided(t *testing.T) {
	r := newRig(t, bystander())
	h := r.header()
	if r.vote(0, chain.Precommit, h.Hash(), r.others...); r.heights.Current().Decision() != nil {
		t.Fatal("it decided without the header")
	}
	if r.hear(r.others[0], &wire.Quorum{Proof: r.proof(h, 0, chain.Prevote)}); r.heights.Current().Decision() == nil {
		t.Error("it has not decided")
	}
}

func TestAValidatorSignsNothingMoreOnceItIsShownTheCommit(t *testing.T) {
	r := newRig(t, bystander())
	h := r.header()
	r.heights.Learn(r.certified(h))
	if r.seal(h, nil); len(sentTo[*wire.Votes](r, r.others...)) > 0 || len(r.events(host.Decided)) != 1 {
		t.Error("it voted, or decided twice")
	}
}

func TestAValidatorWhoseDiskHasFailedSignsNothing(t *testing.T) {
	r := newRig(t, proposerOf(1, 0))
	r.env.Check(errors.New("the disk has failed"))
	r.host.Time = r.host.Time.Add(1250 * ms)
	size := r.log.Size()
	if r.Decide(); r.log.Size() != size || len(r.host.Sent) > 0 {
		t.Errorf("it sent %v", r.host.Sent)
	}
}

func TestAProposerWaitsLongerForReportsWhileItLacksTheBlobsOfOne(t *testing.T) {
	for lacks, sealed := range map[int]bool{0: true, 1: false} {
		r := newRig(t, proposerOf(1, 1))
		locked := r.header([]chain.BlobRef{chaintest.Blob([]byte("missing")).Ref("demo")}[:lacks]...)
		r.openQuorum(1)
		r.hear(r.others[0], &wire.Quorum{Proof: r.proof(locked, 0, chain.Prevote)})
		if r.wait(timing.ReportsTimeout(1)); r.voter.Current().HasAllReports() != sealed || (len(r.events(host.Reproposed)) == 1) != sealed {
			t.Errorf("lacking %d blobs, it has proposed the block again: %t", lacks, !sealed)
		}
		if r.commit(network.Header(network.Anchor(), "")); len(r.needs.keep)+len(r.needs.fetch) > 0 {
			t.Error("it still wants the blobs of the last height")
		}
	}
}

func TestTheBlobsOfALockAreKeptAfterItsRound(t *testing.T) {
	r := newRig(t, bystander())
	h := r.header()
	r.seal(h, nil)
	r.vote(0, chain.Prevote, h.Hash(), r.others...)
	r.openQuorum(1)
	if kept := r.needs.kept(); len(kept) != 1 || kept[0].Header.Hash() != h.Hash() {
		t.Errorf("it keeps the blobs of %v", kept)
	}
	r.wantReasons(true)
}

func TestTheUplinkIsLeftToVotesFromTheSealToTheCommit(t *testing.T) {
	r := newRig(t, bystander())
	before := r.BusyUntil()
	r.seal(r.header(), nil)
	during := r.BusyUntil().Sub(r.env.Now())
	if r.commit(r.header()); !before.IsZero() || during != timing.UsualCommit || !r.BusyUntil().IsZero() || r.judge.verdict != consensus.Early {
		t.Errorf("it is busy until %v, then for %s, and then until %v", before, during, r.BusyUntil())
	}
}

func TestAValidatorVotesOnTimeIfItSignedAtTheTipOrTheTipIsVeryNew(t *testing.T) {
	r := newRig(t, bystander())
	signer, late := r.others[0], r.others[5] // The last is in no certificate.
	r.heights.NoteCommit()
	if !r.votesOnTime(late) {
		t.Error("a validator is late before the first block")
	}
	r.vote(0, chain.Prevote, chain.Hash{}, late)
	r.commit(r.header())
	r.commit(r.header())
	if r.wait(timing.VotesGrace - ms); !r.votesOnTime(late) {
		t.Error("its vote is given no time")
	}
	if r.wait(ms); r.votesOnTime(late) || !r.votesOnTime(signer) {
		t.Error("the late one is on time, or the one in the certificate is late")
	}
}

func TestAVoteShowsHowFarItsSenderHasComeAndOnlyANewOneIsVerified(t *testing.T) {
	r := newRig(t, bystander())
	sender := r.others[0]
	send := func(s chain.Statement) error {
		return r.Receive(r.peer(sender), &wire.Votes{Votes: []chain.Statement{s}})
	}
	vote := sign(sender, 9, 0, chain.Prevote, chain.Hash{1})
	r.must(send(vote))
	if vote.Signature[0]++; send(vote) != nil || r.hints[keyOf(sender)] != 8 {
		t.Errorf("it verified a repeat, or takes the sender to be at %d", r.hints[keyOf(sender)])
	}
	if r.must(send(sign(sender, 9, 0, chain.Prevote, chain.Hash{2}))); len(r.events(host.Equivocation)) != 1 {
		t.Error("two votes at a height that is not open were not reported")
	}
}

func TestOnlyConnectedValidatorsAreSentStatements(t *testing.T) {
	r := newRig(t, bystander())
	follower := r.table.Add(wire.Contact{Key: chain.PublicKey{1}})
	r.Connected(follower)
	r.disconnect(r.others[0])
	r.wait(r.endOf(consensus.Overdue, false) + ms)
	sent := slices.Collect(maps.Keys(r.host.Sent))
	if len(sent) != 5 || slices.Contains(sent, follower.Key) || slices.Contains(sent, keyOf(r.others[0])) {
		t.Errorf("it sent its open to %d peers", len(sent))
	}
}

func TestTheBlobsOfAPrecommitAreOnTheDiskAndStayPinnedAfterItsRound(t *testing.T) {
	r, blob := newRig(t, bystander()), chaintest.Blob([]byte("locked"))
	h := r.header(blob.Ref("demo"))
	r.inventory.ReceiveRow(chaintest.Row("demo", blob))
	r.seal(h, nil)
	r.vote(0, chain.Prevote, h.Hash(), r.others...)
	if _, staged := r.env.Store.Staged(blob.Commitment()); !staged || len(r.events(host.Precommitted)) != 1 {
		t.Errorf("it precommitted %d times, with the blob on its disk: %t", len(r.events(host.Precommitted)), staged)
	}
	r.openQuorum(1)
	pins := cache.Pins{}
	if r.needs.pin(pins); len(pins) != 1 {
		t.Errorf("it pins %d blobs", len(pins))
	}
}

func TestANewSessionIsSentAllThatWasSignedInTheRound(t *testing.T) {
	r := newRig(t, bystander())
	r.seal(r.header(), nil)
	r.disconnect(r.others[0])
	clear(r.host.Sent)
	if r.connect(r.others[0]); len(sentTo[*wire.Votes](r, r.others[0])) == 0 {
		t.Error("the prevote was not sent again")
	}
}

func TestAValidatorThatIsBehindAsksForNoRepairAndAProposerAsksEvenWithTheCommit(t *testing.T) {
	r := newRig(t, bystander())
	r.target = 5
	if r.wait(time.Minute); len(sentTo[*wire.Progress](r, r.others...)) > 0 {
		t.Error("it asked about a height that sync will bring")
	}
	r = newRig(t, proposerOf(2, 0))
	r.heights.Learn(r.certified(r.header()))
	r.hear(r.others[0], &wire.Votes{Votes: []chain.Statement{sign(r.others[0], 2, 0, chain.Open, chain.Hash{})}})
	if len(sentTo[*wire.Progress](r, r.others[0])) != 1 {
		t.Error("the next proposer gave no sign of life")
	}
}
