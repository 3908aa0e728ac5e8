package chain

import (
	"encoding/binary"
	"errors"
	"maps"
	"slices"
)

// A block's sections are its blobs, grouped by namespace. A header commits to them, so that a reader
// of one namespace can be shown all of its blobs in a block, or that there are none, without any other namespace's.
//
// The sections are the leaves of a [Tree], in the order of their names, after one with the empty name and no blobs.
// Each also names the next, so one leaf proves that there is nothing between the two.

// Entry is a blob at its place in a block.
type Entry struct {
	Index int `json:"index"`
	BlobRef
}

// ReceiptsOf returns the receipts of some blobs of a committed header, which may be a [Brief]. It does not check that they are there.
func (g *Genesis) ReceiptsOf(h *Header, entries ...Entry) []Receipt {
	shared := Receipt{
		Height: h.Height, BlockHash: h.Hash(),
		ExpiresAt: h.ReceiptDate().Add(g.CharterAt(h.Height).Retention.Duration), Doubted: int64(h.Time - h.ReceiptDate()),
	}
	receipts := make([]Receipt, len(entries))
	for i, e := range entries {
		receipts[i] = shared
		receipts[i].Index, receipts[i].BlobRef = e.Index, e.BlobRef
	}
	return receipts
}

// Sections is the tree of one block.
type Sections struct {
	names   []Namespace
	entries map[Namespace][]Entry
	tree    Tree
}

// NewSections takes [Header.Blobs].
func NewSections(refs []BlobRef) Sections {
	s := Sections{entries: map[Namespace][]Entry{"": nil}}
	for i, ref := range refs {
		s.entries[ref.Namespace] = append(s.entries[ref.Namespace], Entry{i, ref})
	}
	s.names = slices.Sorted(maps.Keys(s.entries))
	leaves := make([]Hash, len(s.names))
	for i, ns := range s.names {
		leaves[i] = sectionLeaf(ns, s.after(i), hashEntries(s.entries[ns]))
	}
	s.tree = NewTree(leaves)
	return s
}

// SectionsRoot returns what a header says of its sections. It is zero for an empty block.
func SectionsRoot(refs []BlobRef) Hash {
	if s := NewSections(refs); len(s.names) > 1 {
		return s.tree.Root()
	}
	return Hash{}
}

func (s Sections) after(leaf int) Namespace {
	if leaf+1 == len(s.names) {
		return ""
	}
	return s.names[leaf+1]
}

// Section is the proof of which blobs one namespace has in a block.
type Section struct {
	Blobs  []Entry   `json:"blobs,omitempty" doc:"All of the namespace's blobs in the block"`
	Before Namespace `json:"before,omitempty" doc:"If it has none, the last earlier namespace that has some"`
	Digest Hash      `json:"digest,omitzero" doc:"If it has none, the hash of that namespace's blobs"`
	Next   Namespace `json:"next,omitempty" doc:"The first later namespace that has some"`
	Path   []Hash    `json:"path,omitempty" doc:"From the leaf to the header's sections"`
}

// Of returns a namespace's section.
func (s Sections) Of(ns Namespace) Section {
	leaf, found := slices.BinarySearch(s.names, ns)
	if found {
		return Section{Blobs: s.entries[ns], Next: s.after(leaf), Path: s.tree.Path(leaf)}
	}
	before := s.names[leaf-1]
	return Section{Before: before, Digest: hashEntries(s.entries[before]), Next: s.after(leaf - 1), Path: s.tree.Path(leaf - 1)}
}

var errFalseSection = errors.New("the header does not bear out the namespace's list of blobs")

// Verify checks that s has all the blobs of a namespace in the block whose header has a root, and no others.
func (s Section) Verify(root Hash, ns Namespace) error {
	isForeign := func(e Entry) bool {
		return e.Namespace != ns || e.Index != int(uint16(e.Index)) || e.Size < 1 || e.Size > MaxBlobSize || !e.hasValidMark()
	}
	var node Hash
	switch {
	case max(len(s.Before), len(s.Next)) > MaxNamespaceLength || slices.ContainsFunc(s.Blobs, isForeign):
		return errFalseSection
	case len(s.Blobs) > 0:
		node = sectionLeaf(ns, s.Next, hashEntries(s.Blobs))
	case root.IsZero():
		return nil
	case s.Before < ns && (ns < s.Next || s.Next == ""):
		node = sectionLeaf(s.Before, s.Next, s.Digest)
	default:
		return errFalseSection
	}
	for _, sibling := range s.Path {
		node = Join(node, sibling)
	}
	if node != root {
		return errFalseSection
	}
	return nil
}

// hashEntries returns the SHA-256 of (index u16 | a [BlobRef] without its namespace)... after a tag, or zero for none.
func hashEntries(entries []Entry) Hash {
	if len(entries) == 0 {
		return Hash{}
	}
	return Sum(appendEntries([]byte("barge/1/entries\x00"), entries))
}

func appendEntries(b []byte, entries []Entry) []byte {
	for _, e := range entries {
		b = e.appendBlob(binary.BigEndian.AppendUint16(b, uint16(e.Index)))
	}
	return b
}

// sectionLeaf hashes more than 64 bytes, so it cannot be taken for an inner node.
func sectionLeaf(ns, next Namespace, entries Hash) Hash {
	const tag = "barge/1/section-of-a-namespace\x00"
	return Sum(append(appendName(appendName([]byte(tag), string(ns)), string(next)), entries[:]...))
}

// Append adds s's encoding to b, which does not name its own namespace:
//
//	count u16 | (index u16 | a reference without its namespace)... | if the count is 0: length u8, before, digest 32 |
//	length u8 | next | count u8 | hash 32...
func (s Section) Append(b []byte) []byte {
	if b = appendEntries(binary.BigEndian.AppendUint16(b, uint16(len(s.Blobs))), s.Blobs); len(s.Blobs) == 0 {
		b = append(appendName(b, string(s.Before)), s.Digest[:]...)
	}
	b = append(appendName(b, string(s.Next)), byte(len(s.Path)))
	for _, sibling := range s.Path {
		b = append(b, sibling[:]...)
	}
	return b
}

// DecodeSection is the inverse of [Section.Append]. The result does not refer to data.
func DecodeSection(ns Namespace, data []byte) (Section, error) {
	return decode(data, "section", func(r *reader) (s Section) {
		name := func() Namespace { return Namespace(r.bytes(int(r.uint8()))) }
		s.Blobs = readList(r, int(r.uint16()), func(r *reader) Entry { return Entry{int(r.uint16()), readBlobIn(r, ns)} })
		if len(s.Blobs) == 0 {
			s.Before, s.Digest = name(), r.hash()
		}
		s.Next = name()
		s.Path = readList(r, int(r.uint8()), (*reader).hash)
		return s
	})
}
