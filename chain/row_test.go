package chain_test

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
)

func numbered(count, size int) (blobs []chain.Blob) {
	for i := range count {
		blobs = append(blobs, chaintest.Blob(fmt.Appendf(nil, "%0*d", size, i)))
	}
	return blobs
}

func wide(maxBlobs, blockBytes int) *chaintest.Network {
	return chaintest.New(4, func(p *chain.Params) { p.MaxBlobs, p.BlockBytes, p.Pace = maxBlobs, blockBytes, chain.Eager })
}

// withRows returns a first header with rows of some lengths, and the references of all of them.
func withRows(n *chaintest.Network, lengths []int, skipped ...int) (*chain.Header, []chain.BlobRef) {
	var rows []*chain.Row
	var listed []chain.BlobRef
	var skips chain.Set
	for i, length := range lengths {
		rows = append(rows, chaintest.Row(chain.Namespace(fmt.Sprint("row-", i)), numbered(length, 5)...))
		listed = append(listed, rows[i].Refs()...)
	}
	for _, position := range skipped {
		skips.Add(position)
	}
	draft := *n.Header(n.Anchor(), "a")
	draft.SetRows(rows, skips)
	return n.Extend(n.Anchor(), draft), listed
}

func TestNoByteOfARowCanChange(t *testing.T) {
	n, bare := wide(6, 0), chaintest.Row("a", numbered(3, 5)...)
	row := chain.NewRow(bare.Refs(), bare.Blobs(), []chain.SignedPost{n.Post(0, bare.Refs()...).Signed()})
	data := row.Append(nil)
	if got, err := chain.DecodeRow(slices.Clone(data)); err != nil || !reflect.DeepEqual(got, row) || len(data) != row.Ref().Size {
		t.Fatalf("it came back as %+v, %v", got, err)
	}
	for i := range data {
		changed := slices.Clone(data)
		changed[i] ^= 1
		for _, other := range [][]byte{changed, data[:i], append(slices.Clone(data), data[i])} {
			if got, err := chain.DecodeRow(other); err == nil && got.Ref() == row.Ref() {
				t.Fatalf("a change at byte %d goes unnoticed", i)
			}
		}
	}
}

func FuzzDecodeRow(f *testing.F) {
	f.Add(chaintest.Row("a", numbered(3, 5)...).Append(nil))
	f.Add(chaintest.Row("a", marked()...).Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		chaintest.CapAllocation(t, 8<<10+64*len(data), func() {
			if row, err := chain.DecodeRow(data); err == nil && !bytes.Equal(row.Append(nil), data) {
				t.Error("a row has two encodings")
			}
		})
	})
}

func TestEveryCommittedBlobHasOnePathAndASkippedOneHasNone(t *testing.T) {
	n, lengths, skipped := wide(64, 0), []int{1, 2, 3, 7, 8, 13}, []int{0, 4, 8, 9, 33}
	h, listed := withRows(n, lengths, skipped...)
	whole, _ := withRows(n, lengths)
	brief, err := chain.DecodeBrief(h.Brief().Append(nil))
	if err != nil || brief.Hash() != h.Hash() || brief.Count() != len(h.Blobs) || n.ValidateHeader(n.Anchor(), h) != nil {
		t.Fatalf("the brief is %+v, %v", brief, err)
	}
	for position, ref := range listed {
		path := whole.Paths().Of(position)
		index, err := brief.VerifyPath(ref, path)
		if slices.Contains(skipped, position) {
			if !errors.Is(err, chain.ErrSkipped) || slices.Contains(h.Blobs, ref) {
				t.Errorf("skipped blob %d: %v", position, err)
			}
			continue
		}
		if err != nil || h.Blobs[index] != ref || !reflect.DeepEqual(h.Paths().Of(index), path) {
			t.Fatalf("blob %d has the index %d: %v", position, index, err)
		}
		marked, resized, overflown := ref, ref, ref
		marked.Manifest, resized.Size, overflown.Size = true, ref.Size+1, ref.Size+1<<32
		for _, other := range []chain.BlobRef{marked, resized, overflown, listed[(position+1)%len(listed)]} {
			if _, err := brief.VerifyPath(other, path); err == nil {
				t.Errorf("the path of blob %d proves %+v", position, other)
			}
		}
		for other := -1; other <= len(listed); other++ {
			if _, err := brief.VerifyPath(ref, chain.Path{Position: other, Hashes: path.Hashes}); (err == nil) != (other == position) {
				t.Errorf("the path of blob %d at position %d: %v", position, other, err)
			}
		}
		if _, err := brief.VerifyPath(ref, chain.Path{Position: position, Hashes: append(path.Hashes, chain.Hash{})}); err == nil {
			t.Errorf("a longer path proves blob %d", position)
		}
	}
}

func TestABriefIsCompletedOnlyByItsOwnBlobsAndNeverCommitted(t *testing.T) {
	n := wide(64, 0)
	h, listed := withRows(n, []int{3, 2}, 1)
	if got, err := h.Brief().Complete(listed); err != nil || !reflect.DeepEqual(got, h) {
		t.Fatalf("it came back as %+v, %v", got, err)
	}
	for name, other := range map[string][]chain.BlobRef{
		"none": nil, "only the committed ones": h.Blobs, "one more": append(listed, listed[0]), "another order": append(slices.Clone(listed[1:]), listed[0]),
	} {
		if _, err := h.Brief().Complete(other); err == nil {
			t.Errorf("%s: it was taken", name)
		}
	}
	c, err := n.CertifyCommit(chain.Proof{Header: h.Brief().Header(), Certificate: n.Certificate(h, 0, chain.Precommit)})
	if err != nil {
		t.Fatal(err)
	}
	if _, err := c.Fill(nil); err == nil || n.ValidateHeader(n.Anchor(), c.Header()) == nil {
		t.Error("a brief passed for an empty block")
	}
}

func TestAHeaderCommitsToTheTracesOfJustItsCommittedBlobs(t *testing.T) {
	n := wide(64, 0)
	h, listed := withRows(n, []int{3, 2}, 1)
	old, _ := withRows(n, []int{3, 2})
	for _, h := range []*chain.Header{h, chaintest.InVersion(0, old)} {
		traces, marked := h.BlobTraces(), h.Blobs[0]
		marked.Manifest = true
		if err := h.Brief().CheckTraces(traces); err != nil {
			t.Error(err)
		}
		for _, other := range [][]chain.Trace{traces[1:], append(traces, chain.TraceOf(listed[1])), append([]chain.Trace{chain.TraceOf(marked)}, traces[1:]...)} {
			if h.Brief().CheckTraces(other) == nil {
				t.Errorf("version %d: it takes %x", h.Version, other)
			}
		}
	}
}

func TestBlockBytesChangesAGenesisOnlyIfItIsNotTheDefault(t *testing.T) {
	usual := wide(6, 0)
	if wide(6, 6*chain.MaxBlobSize).Hash() != usual.Hash() || wide(6, 6*chain.MaxBlobSize-1).Hash() == usual.Hash() {
		t.Error("the hashes are wrong")
	}
	if n := wide(chain.MaxBlobsPerBlock, 0); n.BlockBytes != chain.MaxBytesPerBlock || n.MaxRows() != chain.MaxRowsPerBlock {
		t.Errorf("the largest block has %d bytes in %d rows", n.BlockBytes, n.MaxRows())
	}
	for _, blockBytes := range []int{-1, chain.MaxBlobSize - 1, 6*chain.MaxBlobSize + 1} {
		p := usual.Params
		p.BlockBytes = blockBytes
		if _, err := chain.NewGenesis(p); err == nil {
			t.Errorf("it takes %d bytes", blockBytes)
		}
	}
}

func TestThePaceCountsWeightAndSkippedBlobsCountOnlyTowardTheLimits(t *testing.T) {
	n := wide(64, 1<<20)
	if n.Weight(1) != 16<<10 || n.Weight(20000) != 20000 || n.Rate() != 8*chain.BlobPerSecond {
		t.Errorf("a byte weighs %d, and the rate is %v", n.Weight(1), n.Rate())
	}
	for _, c := range []struct {
		small, full, skipped int
		cost                 time.Duration // or zero for a block that is too large
	}{
		{16, 0, 0, 250 * time.Millisecond}, {0, 2, 0, 250 * time.Millisecond}, {32, 0, 16, 250 * time.Millisecond},
		{64, 0, 0, time.Second}, {0, 8, 0, time.Second}, {57, 7, 0, time.Second}, {65, 0, 1, 0}, {1, 8, 1, 0},
	} {
		draft := *n.Header(n.Anchor(), "a")
		var skips chain.Set
		for i := range c.skipped {
			skips.Add(i)
		}
		all := chaintest.Row("a", append(numbered(c.small, 5), numbered(c.full, chain.MaxBlobSize)...)...)
		draft.SetRows(n.CutRows(n.RowBytes(), chain.Cargo{Refs: all.Refs(), Blobs: all.Blobs()}), skips)
		h := n.Extend(n.Anchor(), draft)
		if err := n.ValidateHeader(n.Anchor(), h); (err == nil) != (c.cost > 0) {
			t.Errorf("%+v: %v", c, err)
		}
		if cost := n.Earliest(n.Anchor(), n.WeightOf(h.Blobs)).Sub(n.Time); c.cost > 0 && cost != c.cost {
			t.Errorf("%+v: it costs %v", c, cost)
		}
	}
}

// Each block is as many posts as it can hold, or one batch, with the longest names.
func TestAFullBlockIsCutIntoRowsThatItMayHave(t *testing.T) {
	const longest = "a-name-of-thirty-two-characters-"
	for _, c := range []struct{ blobs, size int }{{1, chain.MaxBlobSize}, {6, chain.MaxBlobSize}, {200, 100_000}, {2048, 2048}, {chain.MaxBlobsPerBlock, 8}} {
		n, blobs := wide(c.blobs, max(chain.MaxBlobSize, c.blobs*c.size)), numbered(c.blobs, c.size)
		refs := chaintest.Row(longest, blobs...).Refs()
		post := n.SignTry(chaintest.Key(longest), n.Ticket(longest), refs, 0, chain.TriedAgo(time.Hour))
		singles := make([]chain.Cargo, c.blobs)
		for i := range singles {
			single := post
			single.Refs = refs[i : i+1]
			singles[i] = chain.Cargo{Refs: single.Refs, Blobs: blobs[i : i+1], Post: &single}
		}
		for _, cargo := range [][]chain.Cargo{singles, {{Refs: refs, Blobs: blobs, Post: &post}}} {
			rows, draft := n.CutRows(n.RowBytes(), cargo...), *n.Header(n.Anchor(), "a")
			draft.SetRows(rows, nil)
			h, err := chain.DecodeHeader(n.Extend(n.Anchor(), draft).Append(nil))
			if err != nil || n.ValidateHeader(n.Anchor(), h) != nil || !slices.Equal(h.Blobs, refs) || chain.SignedBlobs(rows) != c.blobs {
				t.Fatalf("%+v in %d posts and %d rows: %v, %v", c, len(cargo), len(rows), err, n.ValidateHeader(n.Anchor(), h))
			}
			row, err := chain.DecodeRow(rows[0].Append(nil))
			if err != nil || len(cargo) == 1 && !reflect.DeepEqual(row.Posts()[0], post) || n.LeastWeight(h.Rows) > n.WeightOf(refs) {
				t.Errorf("%+v in %d posts: %v", c, len(cargo), err)
			}
		}
	}
}

func TestEveryPartOfTheLargestBlockHasAStatementOfItsOwn(t *testing.T) {
	n, seen := wide(6, 0), map[chain.Signature]bool{}
	for _, index := range []int{0, 255, 256, chain.MaxRowsPerBlock - 1} {
		s := n.SignInEra(n.Keys[0], chain.Position{Height: 1, Step: chain.Part, Index: index}, chain.Era(index%2), chain.Hash{})
		if got, err := chain.DecodeStatement(s.Append(nil)); err != nil || got != s || seen[s.Signature] {
			t.Errorf("part %d came back as %+v, %v", index, got, err)
		}
		seen[s.Signature] = true
	}
}
