package queue_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
)

// The liar also writes an older time into its copies. The honest offers come first, so nothing else has that signature checked.
func TestAForgedTimeOnACopyHoldsNoOlderPostBack(t *testing.T) {
	const honest, other, liar = 0, 1, 2
	for _, back := range []time.Duration{0, 50 * time.Second} {
		t.Run(fmt.Sprint("dated back by ", back), func(t *testing.T) {
			f := newFixture(t)
			f.register("rollup", 9*chain.BlobPerSecond/2)
			for range 60 {
				f.block()
			}
			oldest := f.offer(honest, "rollup", 1)
			newer := func(posts int) {
				for range posts {
					signed := f.sign(other, f.newPost("rollup", 1))
					f.add(other, wire.Offered{Signed: signed})
					signed.Time -= back
					f.add(liar, wire.Offered{Signed: signed, Waited: time.Hour})
				}
			}
			f.commit(nil)
			f.commit(nil)
			newer(4)
			passed, forgers := 0, 0
			for second := range 45 {
				if newer(4); second%3 == 2 {
					f.commit(nil)
					continue
				}
				forgers += len(f.fetch().Forgers)
				if includes(f.block(), oldest) {
					break
				}
				passed++
			}
			if passed > 3 {
				t.Errorf("%d honest blocks passed over the oldest post; the forger was caught %d times", passed, forgers)
			}
		})
	}
}

// Liars copy a rollup's offers, and pad each copy with junk that they call committed. No post has a single repeat.
func TestPaddedCopiesKeepNoPostOutOfABlock(t *testing.T) {
	for _, c := range []struct {
		maxBlobs, liars int
	}{{60, 0}, {60, 1}, {60, 4}, {60, 13}, {255, 13}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			usual := net
			net = chaintest.New(40, func(p *chain.Params) { p.MaxBlobs = c.maxBlobs })
			t.Cleanup(func() { net = usual })
			f := newFixture(t)
			f.register("rollup", 20*chain.BlobPerSecond)
			junk := f.newPost("rollup", net.MaxBlobs-1)
			var committed chain.Set
			for i := range junk {
				committed.Add(i + 1)
			}
			var posts [][]chain.BlobRef
			for i := range 40 {
				signed := f.sign(0, f.newPost("rollup", 1))
				posts = append(posts, f.add(0, wire.Offered{Signed: signed}))
				if i/4 < c.liars {
					signed.Refs = append(slices.Clone(signed.Refs), junk...)
					f.add(1+i/4, wire.Offered{Signed: signed, Committed: committed})
				}
			}
			var sizes []int
			forgers := 0
			for left := len(posts); left > 0 && len(sizes) < 40; left -= sizes[len(sizes)-1] {
				forgers += len(f.fetch().Forgers)
				sizes = append(sizes, len(f.block()))
			}
			if t.Log("blocks:", sizes, "forgers caught:", forgers); len(sizes) > 4 {
				t.Errorf("40 posts within their share took %d honest blocks of %d slots", len(sizes), net.MaxBlobs)
			}
		})
	}
}

// A liar's copy leaves the repeats out, so that the post seems to need no room for them.
func TestAForgedShortCopyWinsNoRoomForRepeats(t *testing.T) {
	usual := net
	net = chaintest.New(40, func(p *chain.Params) { p.MaxBlobs = 60 })
	t.Cleanup(func() { net = usual })
	f := newFixture(t)
	f.register("rollup", 20*chain.BlobPerSecond)
	old := f.newPost("rollup", net.MaxBlobs-1)
	f.commit(nil, old...)
	var committed chain.Set
	for i := range old {
		committed.Add(i + 1)
	}
	for i := range 10 {
		signed := f.sign(0, append(f.newPost("rollup", 1), old...))
		f.add(1+i, wire.Offered{Signed: signed, Committed: committed})
		signed.Refs = signed.Refs[:1]
		f.add(20+i, wire.Offered{Signed: signed})
	}
	if picks := len(f.fetch().Picks); picks != 2 {
		t.Errorf("it picked %d posts, and a seal has room for the repeats of two", picks)
	}
}
