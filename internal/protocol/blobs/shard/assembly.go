package shard

import (
	"errors"
	"slices"

	"github.com/transparency-dev/merkle/proof"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
)

// ErrForged is returned for a fragment that does not have the place that it claims.
var ErrForged = errors.New("a fragment does not belong to its root")

// Coding is some bytes as they are said to have been coded. It is a plain value, which any goroutine may use.
type Coding struct {
	Code
	Root chain.Hash
	Size int // of the bytes
}

// Fits reports whether a fragment has the size of one, and a place in the code. It reads none of its bytes.
func (c Coding) Fits(f wire.Fragment) bool {
	return f.Index >= 0 && f.Index < c.Total && len(f.Data) == c.FragmentSize(c.Size)
}

// Check hashes a fragment, and returns [ErrForged] unless it has its place under the root.
func (c Coding) Check(f wire.Fragment) error {
	path := make([][]byte, len(f.Path))
	for i := range f.Path {
		path[i] = f.Path[i][:]
	}
	if !c.Fits(f) || proof.VerifyInclusion(hasher, uint64(f.Index), uint64(c.Total), hasher.HashLeaf(f.Data), path, c.Root[:]) != nil {
		return ErrForged
	}
	return nil
}

// leopardWidth is how much of each fragment the Leopard code is given at once. It passes over its 256 points many times, and these then stay in a core's cache.
const leopardWidth = 4 << 10

// Rebuild returns the bytes that enough different fragments, which fit, stand for.
// The library writes the missing fragments straight into their places.
func (c Coding) Rebuild(fragments []wire.Fragment) []byte {
	size := c.FragmentSize(c.Size)
	all, pieces, width := make([]byte, c.Needed*size), make([][]byte, c.Total), size
	if c.isLeopard() {
		width = leopardWidth
	}
	for from := 0; from < size; from += width {
		to := min(from+width, size)
		for i := range c.Needed {
			pieces[i] = all[i*size+from : i*size+from : i*size+to]
		}
		for _, f := range fragments {
			if f.Index < c.Needed {
				pieces[f.Index] = append(pieces[f.Index], f.Data[from:to]...)
			} else {
				pieces[f.Index] = f.Data[from:to]
			}
		}
		must(c.coder().ReconstructData(pieces))
	}
	return all[:c.Size:c.Size]
}

// Assembly collects the fragments under one root.
type Assembly struct {
	Coding
	kept   []wire.Fragment
	places chain.Set // of those
	closed bool
}

// Assemble starts collecting the fragments of so many bytes.
func (c Code) Assemble(root chain.Hash, size int) *Assembly {
	return &Assembly{Coding: Coding{c, root, size}}
}

// Lacks reports whether it is open, and has no fragment in a place.
func (a *Assembly) Lacks(index int) bool { return !a.closed && index < a.Total && !a.places.Has(index) }

// Lacking returns the places that it lacks.
func (a *Assembly) Lacking() (places chain.Set) {
	for index := range a.Total {
		if a.Lacks(index) {
			places.Add(index)
		}
	}
	return places
}

// Short returns how many more fragments it needs, which is none once it is closed.
func (a *Assembly) Short() int {
	if a.closed {
		return 0
	}
	return max(0, a.Needed-len(a.kept))
}

// Bytes returns the size of the fragments that it keeps.
func (a *Assembly) Bytes() int { return len(a.kept) * a.FragmentSize(a.Size) }

// Keep takes a fragment that fits, without checking it, and reports whether it was lacking.
func (a *Assembly) Keep(f wire.Fragment) bool {
	if !a.Lacks(f.Index) {
		return false
	}
	a.places.Add(f.Index)
	a.kept = append(a.kept, f)
	return true
}

// Fragments returns a list of those that it keeps.
func (a *Assembly) Fragments() []wire.Fragment { return slices.Clone(a.kept) }

// Discard drops a fragment that was forged. Its place takes no other.
func (a *Assembly) Discard(index int) {
	a.kept = slices.DeleteFunc(a.kept, func(f wire.Fragment) bool { return f.Index == index })
}

// Close drops all fragments, and takes no more.
func (a *Assembly) Close() { a.kept, a.closed = nil, true }

// Add checks a fragment and keeps it. If that was the last one needed, it closes
// the assembly and returns a function that rebuilds the bytes, on any goroutine.
func (a *Assembly) Add(f wire.Fragment) (rebuild func() []byte, err error) {
	if err := a.Check(f); err != nil || !a.Keep(f) || a.Short() > 0 {
		return nil, err
	}
	fragments := a.kept
	a.Close()
	return func() []byte { return a.Rebuild(fragments) }, nil
}
