package chain_test

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strings"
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
		"the most":         {from: zeros(chain.MaxPayloadSize), pieces: 128, last: chain.MaxBlobSize},
		"a byte too many":  {from: zeros(chain.MaxPayloadSize + 1), pieces: 128, last: chain.MaxBlobSize, err: chain.ErrPayloadTooLarge},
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

func TestAMaskedPayloadIsReadBackFromItsManifest(t *testing.T) {
	n := chaintest.New(1)
	for _, size := range []int{1, 31, 32, 33, chain.MaxBlobSize, chain.MaxBlobSize + 1, chain.MaxBlobSize + 32} {
		data := bytes.Repeat([]byte("payload"), size)[:size]
		var pieces []chain.Blob
		for piece := range chain.CutPayload(bytes.NewReader(data)) {
			pieces = append(pieces, piece)
		}
		p := chain.MaskPayload(pieces)
		header, receipts := n.Header(n.Anchor(), "demo", p.Pieces...), []chain.Receipt(nil)
		for i := range p.Pieces {
			receipts = append(receipts, n.Receipt(header, i))
		}
		m, err := chain.DecodeManifest(p.Manifest(receipts).Blob().Bytes())
		if err == nil {
			_, err = n.LocatePieces(m, "demo", 2, func(uint64) (*chain.Header, error) { return header, nil })
		}
		if err != nil || m.Mask != chain.Sum(data) {
			t.Fatalf("%d bytes: %+v, %v", size, m, err)
		}
		var got []byte
		for i, piece := range p.Pieces {
			head, rest := m.Unmask(i, piece.Bytes())
			if got = slices.Concat(got, head, rest); piece.Size() < 32 || chain.Sum(piece.Bytes()) != piece.Commitment() {
				t.Errorf("%d bytes: piece %d is too short, or has been changed", size, i)
			}
		}
		if !bytes.Equal(got, data) {
			t.Errorf("%d bytes came back as %d others", size, len(got))
		}
	}
}

func TestAManifestHasOneEncodingInOneFormat(t *testing.T) {
	front, piece := "\x00\x01a\x00\x00\x00\x01"+strings.Repeat("b", 32), strings.Repeat("p", 40)
	for encoded, valid := range map[string]bool{
		"barge/1/manifest" + front + piece:                              true,
		"barge/2/manifest" + front + strings.Repeat("m", 32) + piece:    true,
		"barge/2/manifest" + front + strings.Repeat("\x00", 32) + piece: false,
		"barge/2/manifest" + front + piece:                              false,
		"barge/1/manifest" + front + strings.Repeat("m", 32) + piece:    false,
		"barge/3/manifest" + front + strings.Repeat("p", 40):            true,
		"barge/3/manifest" + front + strings.Repeat("m", 32) + piece:    false,
	} {
		if m, err := chain.DecodeManifest([]byte(encoded)); (err == nil) != valid || valid && string(m.Blob().Bytes()) != encoded {
			t.Errorf("%q gives %+v, %v", encoded, m, err)
		}
	}
}

func FuzzDecodeManifest(f *testing.F) {
	f.Add(chain.Manifest{Namespace: "a", Size: chain.MaxBlobSize + 1, Pieces: make([]chain.Piece, 2)}.Blob().Bytes())
	f.Add(chain.Manifest{Namespace: "a", Size: 1<<32 - 1}.Blob().Bytes())
	f.Add(chain.Manifest{Namespace: "a", Size: 1, Mask: chain.Hash{1}, Pieces: make([]chain.Piece, 1)}.Blob().Bytes())
	f.Add(chain.Manifest{Namespace: "a"}.Blob().Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		chaintest.CapAllocation(t, 64<<10, func() {
			if m, err := chain.DecodeManifest(data); err == nil && (len(m.Pieces) == 0 || !bytes.Equal(m.Blob().Bytes(), data)) {
				t.Errorf("%x is taken for %+v", data, m)
			}
		})
	})
}
