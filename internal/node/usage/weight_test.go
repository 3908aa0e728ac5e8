package usage

import (
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
)

func TestSmallBlobsUseAShareByTheirWeight(t *testing.T) {
	g := chaintest.New(1, func(p *chain.Params) { p.BlockInterval.Duration, p.MaxBlobs, p.BlockBytes = time.Second, 4096, 64<<20 }).Genesis
	r := g.FirstRegistry.With(chain.Registration{Name: "acme", Share: chain.BlobPerSecond})
	m := New(g, func() *chain.Registry { return &r })
	halfABlob := slices.Repeat([]chain.BlobRef{{Namespace: "acme", Size: chain.MaxBlobSize / 8}}, 4)
	for second := range time.Duration(100) {
		m.Committed(&chain.Header{Elapsed: (second + 1) * time.Second, Blobs: halfABlob})
	}
	if used := *m.Of("acme").ShareUsed; used != 0.5 {
		t.Errorf("half of the share is said to be %.0f%%", 100*used)
	}
}
