package chain_test

import (
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
)

// Each two bytes in turn state the largest length. See bug 13205.
func TestABriefWithAFalseLengthAllocatesLittle(t *testing.T) {
	n := chaintest.New(4, func(p *chain.Params) { p.FirstVersion = chain.CurrentVersion })
	sound := n.Header(n.Anchor(), "a").Brief().Append(nil)
	for i := range len(sound) - 1 {
		data := append([]byte(nil), sound...)
		data[i], data[i+1] = 0xff, 0xff
		chaintest.CapAllocation(t, 32<<10, func() { _, _ = chain.DecodeBrief(data) })
	}
}
