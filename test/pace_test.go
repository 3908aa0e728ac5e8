//go:build long

package test

import "testing"

// The other tests have the steady pace. These also meet the one that a new chain gets: crashes, lost disks, orders, charters, signers and the proxy.
func TestAtTheDefaultPace(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]func(*testing.T){
		"any node is killed":     TestKillingAnyNodeLosesNothing,
		"all nodes are killed":   TestKillingAllNodesAtOnceLosesNothing,
		"a rolling restart":      TestARollingRestartUnderLoadIsClean,
		"a quorum loses data":    TestAQuorumThatLosesItsDataWaitsForTheBlocksAndNeedsNoOperator,
		"blocks are given up":    TestTheOperatorCanGiveUpBlocksThatNoNodeCanSupply,
		"a follower is promoted": TestAFollowerOfADevnetBecomesAValidator,
		"a signer":               TestAValidatorVotesThroughItsSignerAndReadsWithoutIt,
		"a proxy":                TestAProxyOutlivesItsNodesAndTheWindow,
	} {
		t.Run(name, test)
	}
}
