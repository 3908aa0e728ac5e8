package contracts

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
)

// deployReleased starts, at a genesis, the verifier of b8d36700 as [compiled] built it.
func deployReleased(t *testing.T, g *chain.Genesis) *contract {
	var made artifact
	must(0, json.Unmarshal(must(os.ReadFile("testdata/verifier-b8d36700.json")), &made))
	u64 := func(n uint64) []byte { return binary.BigEndian.AppendUint64(nil, n) }
	hash := g.Hash()
	start := slices.Concat(hash[:], u64(0), u64(1), g.CharterAt(1).Roll(), u64(0), make([]byte, 32), u64(uint64(g.Retention.Seconds())))
	return deployArtifact(t, newEVM(), "the released verifier", made, start)
}

func TestAVerifierFromBeforeVersion3AcceptsItsBlobs(t *testing.T) {
	t.Parallel()
	for version := chain.Version3; version <= chain.CurrentVersion; version++ {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) { testAReleasedVerifierAccepts(t, version) })
	}
}

func testAReleasedVerifierAccepts(t *testing.T, version chain.Version) {
	first := chaintest.New(4, chaintest.WithBLSKeys, func(p *chain.Params) { p.MaxBlobs = 64 })
	v := deployReleased(t, first.Genesis)
	blocks, n := first.Amend(first.Anchor(), func(m *chain.Motion) { m.Version, m.Release = version, "v2.0.0" })
	v.expect("the charter of that version", nil, "handOver", handover(first, n.Charter))

	blobs, skips := numbered(11), chain.Set{0b100}
	h, paths := n.Rows(blocks[len(blocks)-1].Header().Anchor(), "a", blobs, 4, skips)
	if h.Outlived = 5; h.Version != version {
		t.Fatalf("the header has version %d", h.Version)
	}
	for i, blob := range blobs {
		proof := chain.BlobProof{Attested: n.Attest(h), Path: h.Brief().BlobPath(paths[i])}
		v.expect(fmt.Sprint("position ", i), !skips.Has(i), "verifyData", "a", h.Height, blob.Bytes(), proof.Append(nil))
		v.expectVerdict("another blob", invalid, blobs[(i+1)%len(blobs)].Ref("a"), proof)
	}

	// After a fork it reads the parent out of each header.
	child := n.Header(h.Anchor(), "a")
	order := n.SignOrder(n.OperatorKey, chain.Order{Era: 1, Height: child.Height, Hash: child.Hash()})
	v.expect("an order", nil, "obey", order.Append(nil))
	line := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, 1), child.Height)
	for _, header := range []*chain.Header{child, h} {
		encoded := header.Brief().Append(nil)
		line = append(binary.BigEndian.AppendUint32(line, uint32(len(encoded))), encoded...)
	}
	v.expect("headers of that version", nil, "trace", line)
}

// It knows nothing of epochs and numbers, and takes each record for the blob that it is.
func TestAVerifierFromBeforeVersion3AcceptsRecords(t *testing.T) {
	t.Parallel()
	first := chaintest.New(4, chaintest.WithBLSKeys)
	v := deployReleased(t, first.Genesis)
	blocks, n := first.Amend(first.Anchor(), func(m *chain.Motion) { m.Version, m.Release = chain.Version4, "v2.0.0" })
	v.expect("the charter of version 4", nil, "handOver", handover(first, n.Charter))

	same, payload := numbered(1)[0], chain.NewPayload([][]byte{[]byte("a payload")})
	blobs := []chain.Blob{
		chain.NewOpening(0, 0, chain.Hash{1}), same.AsRecord(1, 1), same.AsRecord(1, 2), payload.Pieces[0].AsPiece(), payload.ManifestIn("log").Blob().AsRecord(1, 3),
	}
	h, _ := n.Appending(blocks[len(blocks)-1].Header().Anchor(), chain.Positions{}, "log", blobs...)
	for i, ref := range h.Blobs {
		proof := n.BlobProof(h, i)
		if v.expectVerdict(fmt.Sprintf("%+v", ref.Mark), valid, ref.Unmarked(), proof); !ref.Manifest {
			v.expect(fmt.Sprintf("the bytes of %+v", ref.Mark), true, "verifyData", "log", h.Height, blobs[i].Bytes(), proof.Append(nil))
		}
	}
}
