package store

import (
	"bytes"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/storage/store/internal/segfile"
)

const (
	testDir = "data/store"
	// With a block a second, the window holds about 20 blocks and the grace 10 more.
	testRetention = 20 * time.Second
)

// history is a chain that grows on demand, and the model of what a store must answer.
type history struct {
	*chaintest.Network
	blocks []chain.Block // by height, from 1
	rand   *rand.Rand
}

func newHistory(seed uint64) *history {
	network := chaintest.New(1, func(p *chain.Params) { p.Retention.Duration = testRetention })
	return &history{network, make([]chain.Block, 1), rand.New(rand.NewPCG(seed, 0))}
}

func (c *history) blob(size int) chain.Blob {
	data := make([]byte, size)
	for i := range data {
		data[i] = byte(c.rand.Uint32())
	}
	return chaintest.Blob(data)
}

func (c *history) anchor(height uint64) chain.Anchor {
	if height == 0 {
		return c.Anchor()
	}
	return c.blocks[height].Header().Anchor()
}

// add appends a block that is sealed late by some delay. Its blobs are in the
// namespaces a and b by turns, so one may come twice.
func (c *history) add(late time.Duration, blobs ...chain.Blob) chain.Block {
	parent := c.anchor(uint64(len(c.blocks) - 1))
	draft := *c.Header(parent, "a", blobs...)
	draft.Time = draft.Time.Add(late)
	for i := 1; i < len(blobs); i += 2 {
		draft.Blobs[i].Namespace = "b"
	}
	c.blocks = append(c.blocks, c.Commit(c.Extend(parent, draft), blobs...))
	return c.blocks[len(c.blocks)-1]
}

// grow makes sure that the chain reaches a height. New blocks may be empty, hold
// the same bytes twice, or hold those of an earlier block.
func (c *history) grow(height uint64) {
	for uint64(len(c.blocks)) <= height {
		var blobs []chain.Blob
		for range c.rand.IntN(4) {
			blobs = append(blobs, c.blob(8+c.rand.IntN(3000)))
		}
		if len(blobs) > 1 && c.rand.IntN(4) == 0 {
			blobs[1] = blobs[0]
		} else if old := c.blocks[c.rand.IntN(len(c.blocks))].Blobs(); len(old) > 0 && c.rand.IntN(4) == 0 {
			blobs = append(blobs, old[0])
		}
		c.add(0, blobs...)
	}
}

// span returns the blocks from one height to another, inclusive.
func (c *history) span(from, to uint64) []chain.Block {
	c.grow(to)
	return c.blocks[from : to+1]
}

func (c *history) headers(from, to uint64) (headers []*chain.Header) {
	for _, b := range c.span(from, to) {
		headers = append(headers, b.Header())
	}
	return headers
}

// expired returns what is kept of those headers for good.
func (c *history) expired(from, to uint64) (outlines []chain.Outline) {
	for _, h := range c.headers(from, to) {
		outlines = append(outlines, h.Outline().Expired())
	}
	return outlines
}

// placesOf returns where the blobs of a block are.
func placesOf(t testing.TB, s *Store, height uint64) []segfile.Location {
	t.Helper()
	h, err := s.ledger.Header(height)
	ok(t, err)
	places, err := s.ledger.Places(height, 0, h.Blobs)
	ok(t, err)
	return places
}

func (c *history) open(t testing.TB, fs vfs.FS, options Options) *Store {
	t.Helper()
	s, err := Open(fs, testDir, c.Genesis, options)
	ok(t, err)
	closeAtEnd(t, s)
	return s
}

// unclosed has the stores that tests have opened, each for as long as it may be open. A cleanup that held one would hold its whole disk.
var unclosed = struct {
	sync.Mutex
	stores map[*Store]testing.TB
}{stores: map[*Store]testing.TB{}}

func closeAtEnd(t testing.TB, s *Store) {
	unclosed.Lock()
	defer unclosed.Unlock()
	maps.DeleteFunc(unclosed.stores, func(s *Store, _ testing.TB) bool {
		if !s.open.TryRLock() {
			return false
		}
		defer s.open.RUnlock()
		return s.closed
	})
	unclosed.stores[s] = t
	t.Cleanup(func() {
		unclosed.Lock()
		stores := maps.Clone(unclosed.stores)
		maps.DeleteFunc(unclosed.stores, func(_ *Store, owner testing.TB) bool { return owner == t })
		unclosed.Unlock()
		for s, owner := range stores {
			if owner == t {
				_ = s.Close()
			}
		}
	})
}

// commitTo commits block by block.
func (c *history) commitTo(t testing.TB, s *Store, height uint64) {
	t.Helper()
	for _, b := range c.span(s.Bounds().Tip.Height+1, height) {
		ok(t, s.Commit(b))
	}
}

// placements returns the matching blobs up to a height, in chain order.
func (c *history) placements(tip uint64, matches func(chain.BlobRef) bool) (all []Placement) {
	for _, h := range c.headers(1, tip) {
		for i, ref := range h.Blobs {
			if matches(ref) {
				all = append(all, Placement{h.Height, i, h.Time, h.Elapsed, 0})
			}
		}
	}
	return all
}

// agrees asks s everything about every block, also those it has not committed.
// Each answer must be exact, or fail with one of the tolerated errors.
func (c *history) agrees(t testing.TB, s *Store, tolerated ...error) {
	t.Helper()
	bounds := s.Bounds()
	if bounds.Tip != c.anchor(bounds.Tip.Height) || bounds.Kept > bounds.Earliest || bounds.Earliest > max(1, bounds.Tip.Height) {
		t.Fatalf("bounds are %+v", bounds)
	}
	expect := func(what string, height uint64, err, want error, exact func() bool) {
		for _, e := range tolerated {
			if errors.Is(err, e) {
				return
			}
		}
		if !errors.Is(err, want) || (err == nil && !exact()) {
			t.Fatalf("%s at height %d: wrong answer with error %v, want error %v; bounds are %+v", what, height, err, want, bounds)
		}
	}
	newest := map[chain.BlobRef]Placement{} // With no namespace, in any.
	for _, h := range c.headers(1, bounds.Tip.Height) {
		for i, ref := range h.Blobs {
			newest[ref] = Placement{h.Height, i, h.Time, h.Elapsed, 0}
			newest[chain.BlobRef{Commitment: ref.Commitment}] = newest[ref]
		}
	}
	lookup := func(height uint64, got Placement, found bool, err error, ref chain.BlobRef) {
		want, committed := newest[ref]
		expect("lookup", height, err, nil, func() bool { return found == committed && got == want })
	}
	for _, b := range c.blocks[1:] {
		height := b.Header().Height
		var noHeader, noBlock error
		if height > bounds.Tip.Height {
			noHeader, noBlock = ErrNotFound, ErrNotFound
		} else if height < bounds.Kept {
			noBlock = ErrPruned
		}
		brief, err := s.Brief(height)
		expect("brief", height, err, noHeader, func() bool { return brief.Hash() == b.Hash() })
		o, err := s.Outline(height, false)
		expect("outline", height, err, noHeader, func() bool { return bytes.Equal(o.Append(nil), b.Header().Outline().Expired().Append(nil)) })
		h, err := s.Header(height)
		expect("header", height, err, noBlock, func() bool { return bytes.Equal(h.Append(nil), b.Header().Append(nil)) })
		p, err := s.Proof(height)
		expect("proof", height, err, noBlock, func() bool { return bytes.Equal(p.Certificate.Append(nil), b.Certificate().Append(nil)) })
		for i, ref := range b.Header().Blobs {
			blob, err := s.Blob(height, i)
			expect("blob", height, err, noBlock, func() bool { return bytes.Equal(blob.Bytes(), b.Blobs()[i].Bytes()) })
			got, found, err := s.Newest(ref.Commitment)
			lookup(height, got, found, err, chain.BlobRef{Commitment: ref.Commitment})
			got, found, err = s.NewestIn(ref.Namespace, ref.Commitment)
			lookup(height, got, found, err, ref)
			if len(b.Blobs()) <= 6 && (int(height)+i)%4 != 0 { // The rest reads the same records again, and most tests come here thousands of times.
				continue
			}
			receipt, err := s.Receipt(height, i)
			expect("receipt", height, err, noBlock, func() bool { return receipt == c.Receipt(b.Header(), i) })
			path, err := s.Path(height, i)
			expect("path", height, err, noBlock, func() bool {
				index, err := b.Header().Brief().VerifyPath(ref, path)
				return err == nil && index == i
			})
			got, found, err = s.Repeat(ref, bounds.Tip.Elapsed)
			expect("repeat", height, err, nil, func() bool {
				want, committed := newest[ref]
				return found == (committed && c.IsRepeat(bounds.Tip.Elapsed, want.Elapsed)) && (!found || got == want)
			})
		}
	}
	list, err := s.List("a", 0, 0, 1<<62, 1<<30)
	expect("list", 0, err, nil, func() bool {
		return slices.Equal(list, c.placements(bounds.Tip.Height, func(r chain.BlobRef) bool { return r.Namespace == "a" }))
	})
}

// files returns the size of each file under dir whose name has a suffix.
func files(t testing.TB, fs vfs.FS, dir, suffix string) map[string]int64 {
	t.Helper()
	sizes := map[string]int64{}
	names, err := fs.List(dir)
	ok(t, err)
	for _, name := range names {
		path := fs.PathJoin(dir, name)
		switch info, err := fs.Stat(path); {
		case err != nil: // Pebble has just removed it.
		case info.IsDir():
			maps.Copy(sizes, files(t, fs, path, suffix))
		case strings.HasSuffix(name, suffix):
			sizes[path] = info.Size()
		}
	}
	return sizes
}

func bytesIn(t testing.TB, fs vfs.FS, dir, suffix string) (total int64) {
	t.Helper()
	for _, size := range files(t, fs, dir, suffix) {
		total += size
	}
	return total
}

func ok(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func fails(t testing.TB, err, want error) {
	t.Helper()
	if err == nil || (want != nil && !errors.Is(err, want)) {
		t.Fatalf("got error %v, want %v", err, want)
	}
}
