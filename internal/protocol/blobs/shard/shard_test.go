package shard_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/blobs/shard"
)

func randomBlob(size int) chain.Blob {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(data)
	return chaintest.Blob(data)
}

// withPowers returns a genesis with so many validators, and a power for each.
func withPowers(validators int, power func(i int) uint64) *chain.Charter {
	return chaintest.New(validators, func(p *chain.Params) {
		for i := range p.Validators {
			p.Validators[i].Power = power(i)
		}
	}).Charter
}

func equal(int) uint64 { return 1 }

func checkRebuilds(t *testing.T, code shard.Code, sizes ...int) {
	t.Helper()
	var blobs []chain.Blob
	var refs []chain.BlobRef
	for _, size := range sizes {
		blobs, refs = append(blobs, randomBlob(size)), append(refs, randomBlob(size).Ref("a"))
	}
	want := blobs[0].Bytes()
	root, fragments := code.Split(blobs[0])
	if row := chain.NewRow(refs, blobs, nil); len(sizes) > 1 {
		want = row.Append(nil)
		root, fragments = code.SplitRow(row)
	}
	a := code.Assemble(root, len(want))
	for n, i := range rand.New(rand.NewPCG(1, uint64(sizes[0]))).Perm(code.Total) {
		lacked := a.Lacks(i)
		got, err := a.Add(fragments[i])
		again, _ := a.Add(fragments[i])
		if err != nil || again != nil || lacked != (n < code.Needed) || (got != nil) != (n+1 == code.Needed) {
			t.Fatalf("%+v: wrong about having enough after %d: %v", code, n+1, err)
		}
		if got != nil && !bytes.Equal(got(), want) {
			t.Fatalf("%+v: other blobs of the sizes %v were rebuilt", code, sizes)
		}
	}
}

func TestEnoughFragmentsInAnyOrderRebuildTheBlobs(t *testing.T) {
	for _, validators := range []int{2, 4, 7, 16, 120} {
		for _, sizes := range [][]int{{1}, {19}, {4097}, {chain.MaxBlobSize}, {1, chain.MaxBlobSize, 64}, slices.Repeat([]int{chain.MaxBlobSize}, 5)} {
			checkRebuilds(t, shard.ForProposer(withPowers(validators, equal), 1).Code, sizes...)
		}
	}
	for _, size := range []int{1, shard.StripeSize, shard.StripeSize + 1, chain.MaxBlobSize} {
		checkRebuilds(t, shard.ForStripes(size), size)
	}
}

// The library changes its code at 256 fragments, and at fewer if the parity is just over a power of two.
func TestEveryNumberOfValidatorsHasACode(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for _, validators := range []int{2, 3, 5, 143, 144, 145, 146, 192, 193, 194, 195, 233, 234, 235, 256, 257, 258, 290, chain.MaxValidators} {
		for _, power := range []func(int) uint64{equal, func(i int) uint64 { return 1000 + uint64(min(i, 1)) }} {
			g := withPowers(validators, power)
			checkRebuilds(t, shard.ForProposer(g, 1).Code, 5000)
			checkRebuilds(t, shard.ForRepair(g).Code, 5000)
		}
	}
}

func TestAStripeFitsTheFirstPacketsOfAnIdleLink(t *testing.T) {
	for size := 1; size <= chain.MaxBlobSize; size++ {
		if code := shard.ForStripes(size); code.FragmentSize(size) > shard.StripeSize || code.Total > shard.MostStripes || 3*code.Total < 5*code.Needed {
			t.Fatalf("%d bytes have the code %+v", size, code)
		}
	}
}

func TestEqualValidatorsHaveOneFragmentEach(t *testing.T) {
	for validators, want := range map[int][2]shard.Code{
		1:   {{}, {Needed: 1, Total: 1}},
		4:   {{Needed: 2, Total: 3}, {Needed: 2, Total: 4}},
		120: {{Needed: 66, Total: 119}, {Needed: 41, Total: 120}},
	} {
		g := withPowers(validators, equal)
		if spread, repair := shard.ForProposer(g, 0).Code, shard.ForRepair(g).Code; spread != want[0] || repair != want[1] {
			t.Errorf("%d validators have the codes %+v and %+v", validators, spread, repair)
		}
	}
}

func TestOnlyARowOfSeveralBlobsInALargeBlocksFirstRoundIsCodedThinly(t *testing.T) {
	for _, c := range []struct{ maxBlobs, round, size, needed int }{
		{6, 0, 6 * chain.MaxBlobSize, 66}, {48, 0, 6 * chain.MaxBlobSize, 80}, {48, 0, chain.MaxBlobSize, 66},
		{512, 0, 2 << 20, 80}, {512, 0, 300 << 10, 80}, {512, 0, 200 << 10, 66}, {512, 1, 2 << 20, 66},
	} {
		g := chaintest.New(120, func(p *chain.Params) { p.MaxBlobs = c.maxBlobs }).Charter
		if got := shard.ForProposer(g, 0).ForRow(g, c.round, chain.RowRef{Size: c.size}).Code; got != (shard.Code{Needed: c.needed, Total: 119}) {
			t.Errorf("%+v has the code %+v", c, got)
		}
	}
}

func fragmentsOf(l shard.Layout, owners chain.Set) (count int) {
	for owner := range owners.All() {
		first, end := l.Owned(owner)
		count += end - first
	}
	return count
}

// checkLayouts has the liars stay silent, and with them, in a repair, as many honest validators as a quorum can do without.
func checkLayouts(t *testing.T, g *chain.Charter, order []int) {
	t.Helper()
	proposer, all := order[len(order)-1], chain.Set{}
	for i := range g.Validators {
		all.Add(i)
	}
	var liars, honest, quorum, honestHolders chain.Set
	for _, i := range order {
		if power := g.Power(liars) + g.Validators[i].Power; i != proposer && !g.IncludesHonest(power) {
			liars.Add(i)
		} else {
			honest.Add(i)
		}
	}
	quorum.Join(liars)
	for _, i := range order {
		if honest.Has(i) && !g.IsQuorum(g.Power(quorum)) {
			quorum.Add(i)
			honestHolders.Add(i)
		}
	}
	spread, repair := shard.ForProposer(g, proposer), shard.ForRepair(g)
	large := *g
	large.BlockBytes = 64 << 20
	if thin := spread.ForRow(&large, 0, chain.RowRef{Size: large.RowBytes()}); thin.Needed > max(spread.Needed, fragmentsOf(spread, honest)) {
		t.Fatalf("the liars %v stop %+v among %v", slices.Collect(liars.All()), thin.Code, g.Validators)
	}
	if g.PowerShare(proposer) <= 0.5 && fragmentsOf(spread, honest) < spread.Needed || fragmentsOf(repair, honestHolders) < repair.Needed {
		t.Fatalf("the liars %v stop %+v or %+v among %v", slices.Collect(liars.All()), spread.Code, repair.Code, g.Validators)
	}
	if !repair.Suffice(g, all) || repair.Suffice(g, liars) {
		t.Fatalf("%+v is wrong about who suffices among %v", repair.Code, g.Validators)
	}
	for _, l := range []shard.Layout{spread, repair} {
		if l.Total != fragmentsOf(l, all) || l.Total > 2*len(g.Validators) || l.Needed > l.Total || l.Total > 6*l.Needed || l.Owner(l.Total) != len(g.Validators) {
			t.Fatalf("the code is %+v among %v", l.Code, g.Validators)
		}
		for index := range l.Total {
			if first, end := l.Owned(l.Owner(index)); index < first || index >= end {
				t.Fatalf("fragment %d is not its owner's", index)
			}
		}
	}
}

func TestTheHonestValidatorsFragmentsAlwaysSuffice(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	random := rand.New(rand.NewPCG(1, 2))
	for _, validators := range []int{2, 3, 4, 5, 6, 7, 8, 9, 10, 31, 119, 120, 121, chain.MaxValidators} {
		for _, power := range []func(int) uint64{
			equal,
			func(int) uint64 { return 1 + random.Uint64N(3) },
			func(int) uint64 { return 1<<40 - random.Uint64N(2) },
			func(int) uint64 { return 1 << random.IntN(41) },
			func(i int) uint64 { return uint64(1 + validators/(i+1)) },
		} {
			g := withPowers(validators, power)
			for range 20 {
				checkLayouts(t, g, random.Perm(validators))
			}
		}
	}
}

func TestForgeriesAreRefused(t *testing.T) {
	code := shard.Code{Needed: 8, Total: 15}
	root, fragments := code.Split(randomBlob(5000))
	moved, outside, changed := fragments[3], fragments[3], fragments[3]
	moved.Index, outside.Index, changed.Data = 4, 99, fragments[4].Data
	for _, f := range []wire.Fragment{moved, outside, changed} {
		if _, err := code.Assemble(root, 5000).Add(f); err == nil {
			t.Error("a fragment was accepted in another's place")
		}
	}
	if _, err := code.Assemble(chain.Hash{1}, 5000).Add(fragments[3]); err == nil {
		t.Error("a fragment was accepted under another root")
	}
	if _, err := code.Assemble(root, 10000).Add(fragments[3]); err == nil {
		t.Error("a fragment was accepted for more bytes than it can stand for")
	}
}

// Whoever made the root is a liar, so any size may come with it.
func FuzzAssembly(f *testing.F) {
	code, blob := shard.Code{Needed: 2, Total: 3}, randomBlob(19)
	root, honest := code.Split(blob)
	f.Add(19, 2, honest[2].Data)
	f.Add(128, 2, honest[2].Data)
	f.Add(19, -1, honest[2].Data)
	f.Fuzz(func(t *testing.T, size, index int, data []byte) {
		if size < 1 || size > chain.MaxBlobSize {
			return // No such size is decoded.
		}
		chaintest.CapAllocation(t, 64<<10+8*len(data), func() {
			a := code.Assemble(root, size)
			_, _ = a.Add(honest[0])
			got, err := a.Add(wire.Fragment{Index: index, Data: data, Path: honest[2].Path})
			if err == nil && (index != 2 || !bytes.Equal(data, honest[2].Data)) {
				t.Fatal("a forged fragment was accepted")
			}
			if got != nil && bytes.Equal(got(), blob.Bytes()) != (size == blob.Size()) {
				t.Fatal("another blob was rebuilt")
			}
		})
	})
}
