package sim

import (
	"testing"
	"time"

	"github.com/barge-chain/barge/internal/known"
)

func TestRepeatedQuestionsStayWithinTheBoundOnWork(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	seeds := []uint64{5000231, 5002748, 7001459, 7001756, 7003834, 7005143}
	runSeeds(t, uint64(len(seeds)), func(i uint64) uint64 { return seeds[i] })
}

func TestFetchingInLostRoundsStaysWithinTheBoundOnWork(t *testing.T) {
	if err := Run(5011570, nil).Err; err != nil {
		t.Error(err)
	}
}

func TestStripesForFailedRoundsStayWithinTheBoundOnWork(t *testing.T) {
	bug := known.Sometimes(t, 1065, "the bound on work")
	bug.Check(Run(5004447, nil).Err)
	bug.Check(Run(7007220, nil).Err)
}

func TestFetchingWhatIsBeingSpreadStaysWithinTheBoundOnWork(t *testing.T) {
	if err := Run(8009037, nil).Err; err != nil {
		t.Error(err)
	}
}

// A proposer holds three turns of posts whose signatures are about to end, and more are offered.
func TestNoBlobIsFetchedOnlyToBeDropped(t *testing.T) {
	if err := Run(currentSeeds+474, nil).Err; err != nil {
		t.Error(err)
	}
}

func TestLongerStormsWithAShortWindowLeaveNoPostWaiting(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	bug := known.Sometimes(t, 1163, "past its limit")
	bug.Check(play(lengthen(draw(7000797)), nil, func(w *world) {
		w.calmGrace = 10 * time.Second // Payloads that are posted again take some slots. A backlog that does not drain still fails.
		if w.stormAndCalm(); w.now > w.calmDue && !w.isOver() {
			bug.Errorf("the calm has ended %v past its limit", w.now-w.calmDue)
		}
	}).Err)
}

func TestAValidatorThatKeepsLosingItsDiskStaysWithinTheBoundOnWork(t *testing.T) {
	known.Sometimes(t, 9352, "the bound on work").Check(Run(402654247, nil).Err)
}

func TestALateLossNoticeCostsNoRoundBeyondTheBound(t *testing.T) {
	bug := known.Sometimes(t, 7762, "of honest proposers on a timely network")
	bug.Check(Run(12005751, nil).Err)
	bug.Check(Run(12004953, nil).Err)
}

func TestTheSimulatorReadsAPayloadsNewestCopy(t *testing.T) {
	if err := Run(12006272, nil).Err; err != nil {
		t.Error(err)
	}
}
