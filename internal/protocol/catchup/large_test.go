package catchup

import (
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
)

func TestALargeBlockIsNotAskedForWhileLiveTrafficBringsIt(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		name          string
		blobs         int
		fedFor        time.Duration
		first, second time.Duration // when a peer is asked for the header
	}{
		{"a small block gets no more time", 6, time.Hour, 150 * ms, 450 * ms},
		{"a silent upstream gets none", 60, 0, 150 * ms, 450 * ms},
		{"one that stops loses it", 60, 200 * ms, 350 * ms, 650 * ms},
		{"one that dribbles gets only so much", 60, time.Hour, 680 * ms, 980 * ms},
	} {
		n := chaintest.New(1, func(p *chain.Params) { p.MaxBlobs = c.blobs })
		var blobs []chain.Blob
		for i := range c.blobs {
			blobs = append(blobs, chaintest.Blob(slices.Repeat([]byte{byte(i)}, chain.MaxBlobSize)))
		}
		s, began := New(n.Charter, false, 0, 0), time.Unix(1, 0)
		s.Certified(n.Block(n.Anchor(), "test", blobs...).Certified)
		for _, key := range []chain.PublicKey{{1}, {2}} {
			s.AddPeer(key, 0)
			s.Hint(key, 1, began)
		}
		var asked []time.Duration
		for at := time.Duration(0); len(asked) < 2 && at < time.Minute; at += tick {
			if at <= c.fedFor {
				s.Fed(began.Add(at))
			}
			for range s.Step(began.Add(at), n.Anchor()).Requests {
				asked = append(asked, at)
			}
		}
		if want := []time.Duration{c.first, c.second}; !slices.Equal(asked, want) {
			t.Errorf("%s: peers were asked after %v, want %v", c.name, asked, want)
		}
	}
}
