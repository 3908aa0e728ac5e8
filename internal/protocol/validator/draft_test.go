package validator

import (
	"fmt"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
)

// The chain has credit from an outage. The proposer is as a quick restart leaves it: its signing record has a full
// block of parts, and their posts have ended. It must not date the header as a full block.
func TestAHeaderIsDatedForThePartsThatItKeeps(t *testing.T) {
	for _, after := range []time.Duration{300 * ms, 1100 * ms} {
		t.Run(fmt.Sprint(after, " after the parent"), func(t *testing.T) {
			r := newRig(t, proposerOf(3, 0))
			r.commit(r.header())
			late := *r.header()
			late.Time = late.Time.Add(time.Minute)
			r.commit(network.Extend(r.heights.Tip(), late))
			var parts []chain.RowRef
			for i := range network.MaxBlobs {
				blob := chaintest.Blob(fmt.Append(nil, i))
				refs := []chain.BlobRef{blob.Ref("a")}
				row := chain.NewRow(refs, []chain.Blob{blob}, []chain.SignedPost{network.Post(0, refs...).Signed()})
				r.must(r.env.Store.StageRows(3, row))
				parts = append(parts, row.Ref())
			}
			r.must(r.voter.AddParts(parts))
			r.proposer.resume()
			var seals []*wire.Seal
			for r.wait(after); seals == nil && r.env.Clock().Sub(late.Time) < 3*time.Second; r.wait(10 * ms) {
				seals = sentTo[*wire.Seal](r, r.others[0])
			}
			if seals == nil {
				t.Fatal("there is no seal")
			}
			if h := seals[0].Header; len(h.Skipped) != network.MaxBlobs {
				t.Errorf("it skips %d blobs", len(h.Skipped))
			}
			if err := network.ValidateHeader(r.heights.Tip(), seals[0].Header); err != nil {
				t.Errorf("it has sealed an invalid header of %d blobs: %v", len(seals[0].Header.Blobs), err)
			}
		})
	}
}
