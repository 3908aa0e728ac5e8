package forks

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/protocol/timing"
	"github.com/barge-chain/barge/internal/storage/store"
)

// stored holds blocks from height 1 on, and has pruned the certificates of the first two.
type stored []chain.Block

func (l stored) Bounds() store.Bounds { return store.Bounds{Tip: l[len(l)-1].Header().Anchor()} }

func (l stored) Header(height uint64) (*chain.Header, error) { return l[height-1].Header(), nil }

func (l stored) Proof(height uint64) (chain.Proof, error) {
	if height <= 2 {
		return chain.Proof{}, store.ErrPruned
	}
	return l[height-1].Proof(), nil
}

func (stored) Ancestor(*chain.Header, uint64) (*chain.Header, error) { return nil, store.ErrNotFound }

// branch returns twelve blocks, by height, which differ from those of the main branch from some height on.
func branch(n *chaintest.Network, from int) []chain.Block {
	blocks, parent := []chain.Block{{}}, n.Anchor()
	for height := 1; height <= 12; height++ {
		var blobs []chain.Blob
		if height == from {
			blobs = append(blobs, chaintest.Blob([]byte("other")))
		}
		blocks = append(blocks, n.Block(parent, "a", blobs...))
		parent = blocks[height].Header().Anchor()
	}
	return blocks
}

// The node has committed five blocks of the main branch, and has been shown some more of it.
func TestWhichCommitsShowAFork(t *testing.T) {
	n := chaintest.New(4)
	main := branch(n, 0)
	for name, c := range map[string]struct {
		shown           []int
		settled, era    chain.Era // of the order, and of the other branch
		parts, height   int       // of the other branch, and of the commit that is checked
		want            uint64    // the height of the fork that is found, or zero
		provenByCommits bool
	}{
		"an old block of its own":                     {height: 3},
		"the next block":                              {shown: []int{6, 7, 12}, height: 6},
		"another tip":                                 {parts: 5, height: 5, want: 5, provenByCommits: true},
		"another block that has expired":              {parts: 1, height: 2, want: 2},
		"a next block with another parent":            {parts: 4, height: 6, want: 5, provenByCommits: true},
		"another decision":                            {shown: []int{6, 9, 10, 11}, parts: 6, height: 6, want: 6, provenByCommits: true},
		"another highest":                             {shown: []int{12, 9}, parts: 8, height: 12, want: 12, provenByCommits: true},
		"another parent of the highest":               {shown: []int{12}, parts: 8, height: 11, want: 11, provenByCommits: true},
		"a run of blocks that changes sides":          {shown: []int{12, 6, 7, 8, 9}, parts: 8, height: 10, want: 9, provenByCommits: true},
		"a fork that is settled":                      {settled: 4, parts: 3, height: 4},
		"an abandoned block above the order's number": {settled: 3, parts: 3, height: 5},
		"a fork since the order":                      {settled: 4, era: 4, parts: 3, height: 5, want: 5, provenByCommits: true},
		"an abandoned next block":                     {settled: 9, parts: 3, height: 6},
		"a chosen block after its own abandoned tip":  {settled: 5, era: 5, parts: 3, height: 6, want: 5, provenByCommits: true},
	} {
		t.Run(name, func(t *testing.T) {
			w := &watch{ledger: stored(main[1:6]), era: c.settled}
			for _, height := range c.shown {
				if err := w.check(main[height].Certified); err != nil {
					t.Fatal(err)
				}
			}
			n.Era = c.era
			block := branch(n, c.parts)[c.height]
			disputes := w.disputes(block.Proof())
			e, found := errors.AsType[*Evidence](w.check(block.Certified))
			if found != (c.want > 0) || disputes != found {
				t.Fatalf("it disputes: %t, and finds %v", disputes, e)
			}
			if !found {
				return
			}
			known, other := e.Hashes()
			if e.Height() != c.want || known != main[c.want].Hash() || other != branch(n, c.parts)[c.want].Hash() {
				t.Errorf("it finds %v", e)
			}
			if Conflict(e.Known.Commit, e.Other.Commit) != c.provenByCommits {
				t.Errorf("the two commits alone should prove it: %t", c.provenByCommits)
			}
		})
	}
}

func TestWhenAStartingValidatorMaySign(t *testing.T) {
	const tip = 5
	start := time.Unix(1000, 0)
	for name, c := range map[string]struct {
		listened time.Duration
		highest  uint64
		want     bool
	}{
		"not at once":                {0, tip, false},
		"nor before it has listened": {timing.ListenForFollowers - 1, tip, false},
		"once it has listened":       {timing.ListenForFollowers, tip, true},
		"never below a certificate":  {time.Hour, tip + 1, false},
	} {
		gate := newGate(start)
		if got, _ := gate.pass(start.Add(c.listened), tip, c.highest); got != c.want {
			t.Errorf("%s: it passes: %t", name, got)
		}
		if again, wake := gate.pass(start, tip, 0); again != c.want || wake.IsZero() != c.want {
			t.Errorf("%s: asked again it passes: %t, and wakes at %s", name, again, wake)
		}
	}
}

func TestOnlyTheNextTwoCommitsTheHighestAndTheLatestAreKept(t *testing.T) {
	main := branch(chaintest.New(4), 0)
	w := &watch{}
	for _, c := range []struct {
		tip         int
		shown, kept []uint64
	}{
		{5, []uint64{12, 6, 7, 7, 8, 9, 5}, []uint64{12, 6, 7, 9}},
		{6, []uint64{10}, []uint64{12, 7, 10}},
	} {
		w.ledger = stored(main[1 : c.tip+1])
		for _, height := range c.shown {
			if err := w.check(main[height].Certified); err != nil {
				t.Fatal(err)
			}
		}
		if !slices.EqualFunc(w.above, c.kept, func(p chain.Proof, height uint64) bool { return p.Header.Height == height }) {
			t.Errorf("after %v it keeps %d commits, which are not %v", c.shown, len(w.above), c.kept)
		}
	}
}

// unreadable has lost its headers, or else its certificates.
type unreadable struct {
	stored
	headers bool
}

func (l unreadable) Header(height uint64) (*chain.Header, error) {
	if l.headers {
		return nil, store.ErrCorrupt
	}
	return l.stored.Header(height)
}

func (unreadable) Proof(uint64) (chain.Proof, error) { return chain.Proof{}, store.ErrCorrupt }

func TestALedgerThatCannotBeReadIsNoEvidence(t *testing.T) {
	n := chaintest.New(4)
	main, other := stored(branch(n, 0)[1:6]), branch(n, 3)
	noHeaders, noCommits := &watch{ledger: unreadable{main, true}}, &watch{ledger: unreadable{main, false}}
	if err := noHeaders.check(other[4].Certified); err != nil {
		t.Errorf("a peer stopped the node by naming a damaged height: %v", err)
	}
	for _, err := range []error{noHeaders.unlinked(other[6].Header(), other[9].Proof()), noCommits.check(other[4].Certified)} {
		if !errors.Is(err, store.ErrCorrupt) {
			t.Error(err)
		}
	}
}
