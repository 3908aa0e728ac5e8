package sim

import (
	"testing"

	"github.com/barge-chain/barge/internal/known"
)

func TestRepeatedQuestionsStayWithinTheBoundOnWork(t *testing.T) {
	if known.Sometimes(t, 1062, "the bound on work") {
		return
	}
	runSeeds(t, 2, func(i uint64) uint64 { return []uint64{5000231, 5002748}[i] })
}

func TestFetchingInLostRoundsStaysWithinTheBoundOnWork(t *testing.T) {
	if known.Sometimes(t, 1064, "the bound on work") {
		return
	}
	runSeeds(t, 1, func(uint64) uint64 { return 5011570 })
}

func TestStripesForFailedRoundsStayWithinTheBoundOnWork(t *testing.T) {
	if known.Sometimes(t, 1065, "the bound on work") {
		return
	}
	runSeeds(t, 1, func(uint64) uint64 { return 5004447 })
}
