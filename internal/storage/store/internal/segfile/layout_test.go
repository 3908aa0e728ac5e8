package segfile

import (
	"bytes"
	"slices"
	"testing"

	"github.com/barge-chain/barge/chain"
)

func TestLocationsAreOrderedBySegmentAndThenOffset(t *testing.T) {
	ordered := []Location{{1, 5}, {1, 6}, {2, 0}}
	for i, a := range ordered {
		for j, b := range ordered {
			if a.Before(b) != (i < j) {
				t.Errorf("%v is before %v: %t", a, b, i >= j)
			}
		}
	}
}

func TestALayoutHasOneEncodingAndNoMoreBlobsThanABlock(t *testing.T) {
	largest := Layout{Floor: 1, End: Location{2, 300}, Runs: slices.Repeat([]Run{{Location{2, 200}, 1, 9}}, chain.MaxBlobsPerBlock)}.Encode()
	if l, err := DecodeLayout(largest); err != nil || len(l.Runs) != chain.MaxBlobsPerBlock {
		t.Errorf("the largest layout has %d runs: %v", len(l.Runs), err)
	}
	for _, data := range [][]byte{
		nil, {1, 2}, {1, 2, 3, 4}, {1, 2, 0x83, 0}, {1, 2, 0x80}, bytes.Repeat([]byte{0xff}, 11),
		withRuns, {0x80, 0, 1, 2, 3}, {0x80, 0, 1, 2, 3, 0x80, 0}, append(largest, 1, 1, 1, 1),
	} {
		if _, err := DecodeLayout(data); err == nil {
			t.Errorf("%x was decoded", data)
		}
	}
}
