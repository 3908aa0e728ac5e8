package chain_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
)

func beginningAt(v chain.Version) *chaintest.Network {
	return chaintest.New(4, func(p *chain.Params) { p.FirstVersion = v })
}

func TestAGenesisCommitsToItsVersion(t *testing.T) {
	if unstated := beginningAt(0); unstated.Version != 1 || unstated.Genesis.Hash() != beginningAt(1).Genesis.Hash() {
		t.Error("a genesis without a version is not that of version 1")
	}
	hashes := map[chain.Hash]bool{}
	for v := chain.Version(1); v <= chain.CurrentVersion; v++ {
		data, _ := json.Marshal(beginningAt(v).Genesis)
		g, err := chain.ParseGenesis(data)
		if err != nil || g.CharterAt(1).Version != v || hashes[g.Hash()] {
			t.Fatalf("version %d: %v", v, err)
		}
		hashes[g.Hash()] = true
	}
	p := beginningAt(0).Params
	p.FirstVersion = chain.CurrentVersion + 1
	if _, err := chain.NewGenesis(p); !errors.Is(err, chain.ErrNewerVersion) {
		t.Errorf("a later version gets: %v", err)
	}
}

func TestVersion3OnlyAddsToTheEndOfAHeader(t *testing.T) {
	n := beginningAt(3)
	h := n.Header(n.Anchor(), "a", chaintest.Blob([]byte("x")))
	if now, before := h.Brief().Append(nil), chaintest.InVersion(2, h).Brief().Append(nil); !bytes.HasPrefix(now[2:], before[2:]) || len(now)-len(before) != 74 {
		t.Errorf("version 3 has %x, and version 2 %x", now, before)
	}
}

func TestWhatAHeaderOfVersion3MayState(t *testing.T) { testWhatAHeaderMayState(t, beginningAt(3)) }

func TestWhatAHeaderOfVersion4MayState(t *testing.T) { testWhatAHeaderMayState(t, beginningAt(4)) }

func testWhatAHeaderMayState(t *testing.T, n *chaintest.Network) {
	parent := n.AnchorAt(9)
	for name, c := range map[string]struct {
		edit  func(*chain.Header)
		valid bool
	}{
		"any height up to its parent's": {func(h *chain.Header) { h.Outlived = 9 }, true},
		"its own height":                {func(h *chain.Header) { h.Outlived = 10 }, false},
		"other tails":                   {func(h *chain.Header) { h.Tails[0]++ }, false},
		"positions":                     {func(h *chain.Header) { h.Positions[0]++ }, n.Version >= chain.Version4},
		"shard roots":                   {func(h *chain.Header) { h.ShardRoots = []chain.Hash{{1}} }, false},
		"version 0":                     {func(h *chain.Header) { *h = *chaintest.InVersion(0, h) }, false},
	} {
		h := n.Header(parent, "a", chaintest.Blob([]byte("x")))
		before := h.Hash()
		c.edit(h)
		if err := n.ValidateHeader(parent, h); (err == nil) != c.valid || h.Hash() == before {
			t.Errorf("%s: %v", name, err)
		}
		if b, err := chain.DecodeBrief(h.Brief().Append(nil)); err != nil || b.Hash() != h.Hash() {
			t.Errorf("%s does not survive its encoding: %v", name, err)
		}
	}
}

func TestAnExpiredOutlineOfVersion3HasWholeCommitments(t *testing.T) {
	n := beginningAt(3)
	h := n.Header(n.Anchor(), "a", chaintest.Blob([]byte("x")), chaintest.Blob([]byte("y")))
	data := h.Outline().Expired().Append(nil)
	o, err := chain.DecodeOutline(data)
	if err != nil || o.BlobTails()[1] != chain.TailOf(h.Blobs[1].Commitment) {
		t.Fatal(err)
	}
	data[len(data)-1]++
	if _, err := chain.DecodeOutline(data); err == nil {
		t.Error("a false tail is taken")
	}
	if _, err := h.Brief().Outline(h.BlobTraces()); err == nil {
		t.Error("traces are taken without tails")
	}
}
