package chain_test

import (
	"bytes"
	"errors"
	"io"
	"testing"
	"testing/iotest"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
)

func TestAPayloadIsCutIntoFullBlobsOrNotAtAll(t *testing.T) {
	zeros := func(n int) io.Reader { return bytes.NewReader(make([]byte, n)) }
	for name, c := range map[string]struct {
		from         io.Reader
		pieces, last int
		err          error
	}{
		"nothing":          {from: zeros(0), err: chain.ErrEmptyPayload},
		"a byte":           {from: zeros(1), pieces: 1, last: 1},
		"a blob":           {from: zeros(chain.MaxBlobSize), pieces: 1, last: chain.MaxBlobSize},
		"a byte more":      {from: iotest.HalfReader(zeros(chain.MaxBlobSize + 1)), pieces: 2, last: 1},
		"the most":         {from: zeros(chain.MaxPayloadSize), pieces: 64, last: chain.MaxBlobSize},
		"a byte too many":  {from: zeros(chain.MaxPayloadSize + 1), pieces: 64, last: chain.MaxBlobSize, err: chain.ErrPayloadTooLarge},
		"a body cut short": {from: io.MultiReader(zeros(10), iotest.ErrReader(io.ErrUnexpectedEOF)), err: io.ErrUnexpectedEOF},
	} {
		var pieces, last int
		var failure error
		for piece, err := range chain.CutPayload(c.from) {
			if failure = err; err == nil {
				pieces, last = pieces+1, piece.Size()
			}
		}
		if pieces != c.pieces || last != c.last || !errors.Is(failure, c.err) {
			t.Errorf("%s: %d pieces, the last of %d bytes, and %v", name, pieces, last, failure)
		}
	}
}

func FuzzDecodeManifest(f *testing.F) {
	f.Add(chain.Manifest{Namespace: "a", Size: chain.MaxBlobSize + 1, Pieces: make([]chain.Piece, 2)}.Blob().Bytes())
	f.Add(chain.Manifest{Namespace: "a", Size: 1<<32 - 1}.Blob().Bytes())
	f.Add(chain.Manifest{Namespace: "a"}.Blob().Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		chaintest.CapAllocation(t, 64<<10, func() {
			if m, err := chain.DecodeManifest(data); err == nil && (len(m.Pieces) == 0 || !bytes.Equal(m.Blob().Bytes(), data)) {
				t.Errorf("%x is taken for %+v", data, m)
			}
		})
	})
}
