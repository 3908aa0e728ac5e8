package archive

import (
	"cmp"
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/proxy/objects"
)

func branch(n *chaintest.Network, parent chain.Anchor, word string, length int) (blocks []Block) {
	for range length {
		block := n.Block(parent, "a", chaintest.Blob([]byte(word)))
		blocks, parent = append(blocks, Block{Section: client.Section{Certified: block.Certified, Proof: chain.NewSections(block.Header().Blobs).Of("a")}}), block.Header().Anchor()
	}
	return blocks
}

// forked has three blocks, two more that were given up, and one of a later era.
func forked() (_ *chaintest.Network, _ segment, joined []byte) {
	n, s := chaintest.New(4), segment{}
	old := branch(n, n.Anchor(), "old", 5)
	n.Era = 5
	s.add(old)
	later := branch(n, old[2].Header().Anchor(), "new", 1)
	s.add(later)
	return n, s, append(encodePart(old, nil), encodePart(later, nil)...)
}

func TestASegmentKeepsBothBranches(t *testing.T) {
	n, s, data := forked()
	read := decodeSegment(n.CertifyCommit, "a", data)
	for height, eras := range map[uint64][]chain.Era{1: {5}, 3: {5}, 4: {5, 0}, 5: {0}, 6: nil} {
		blocks := read.at(height)
		if len(blocks) != len(eras) {
			t.Fatalf("height %d has %d blocks", height, len(blocks))
		}
		for i, b := range blocks {
			if s[b.Hash()].IsZero() || b.Certificate().Era != eras[i] {
				t.Errorf("block %d at height %d is of era %d", i, height, b.Certificate().Era)
			}
		}
	}
}

func TestNoChangedByteMakesASegmentProveAnotherBlock(t *testing.T) {
	n, s, data := forked()
	for i := range data {
		data[i] ^= 1 << (i % 8)
		read := decodeSegment(n.CertifyCommit, "a", data)
		for _, block := range read {
			if s[block.Header().Hash()].IsZero() {
				t.Fatalf("with byte %d changed it proves %+v", i, block.Header())
			}
		}
		if len(read) == len(s) {
			t.Errorf("a change of byte %d goes unnoticed", i)
		}
		data[i] ^= 1 << (i % 8)
	}
	if other := chaintest.New(4, func(p *chain.Params) { p.ChainID = "other" }); len(decodeSegment(other.CertifyCommit, "a", data)) > 0 {
		t.Error("it proves blocks of another chain")
	}
}

func TestASegmentThatIsJoinedToOneCutShortIsWhole(t *testing.T) {
	n, s, data := forked()
	for cut := 0; cut < len(data); cut += 7 {
		if read := decodeSegment(n.Genesis.CertifyCommit, "a", append(data[:cut:cut], data...)); len(read) != len(s) {
			t.Fatalf("after %d bytes, it has %d blocks of %d", cut, len(read), len(s))
		}
	}
}

func TestARewriteKeepsTheRecordsThatItCannotProve(t *testing.T) {
	n, other := chaintest.New(4), chaintest.New(5)
	c, err := client.New(client.Config{Genesis: n.Genesis, Nodes: []string{"http://node.test"}})
	store, notOpened := objects.OpenFolder(vfs.NewMem(), "archive")
	if err := cmp.Or(err, notOpened); err != nil {
		t.Fatal(err)
	}
	a, unproved := New(c, nil, "a", store, slog.Default()), encodePart(branch(other, other.Anchor(), "old", 3), nil)
	if err := cmp.Or(a.put(t.Context(), a.segmentKey(1), unproved), a.saveBlocks(t.Context(), branch(n, n.Anchor(), "new", 2), source{})); err != nil {
		t.Fatal(err)
	}
	s, err := a.partsOf(1).load(t.Context())
	data, _ := a.get(t.Context(), a.segmentKey(1), maxSegment)
	if kept := decodeSegment(other.Genesis.CertifyCommit, "a", data); len(s) != 2 || len(kept) != 3 {
		t.Errorf("it has %d new blocks and %d old ones: %v", len(s), len(kept), err)
	}
}

func TestHeightsAreASet(t *testing.T) {
	const last = 40
	var s heights
	var model [last + 1]bool
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		from, adds := 1+random.Uint64N(last), random.IntN(2) == 0
		r := Range{from, min(from+random.Uint64N(6), last)}
		if adds {
			s = s.with(r)
		} else {
			s = s.without(r)
		}
		for h := r.From; h <= r.To; h++ {
			model[h] = adds
		}
		for h := uint64(1); h <= last; h++ {
			if s.has(h) != model[h] || s.gaps(last).has(h) == model[h] {
				t.Fatalf("%v is wrong about %d", s, h)
			}
		}
		for i := 1; i < len(s); i++ {
			if s[i].From <= s[i-1].To+1 {
				t.Fatalf("the ranges of %v touch", s)
			}
		}
	}
}
