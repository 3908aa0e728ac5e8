package chain

import (
	"encoding/binary"
	"errors"
	"slices"
)

// RowRef is what a header or a part says about one row. It fixes every byte of the row.
type RowRef struct {
	Root  Hash `json:"root"`  // of the Merkle tree whose leaves are the encoded references of its blobs, each without its [Mark]
	Posts Hash `json:"posts"` // the SHA-256 of its encoded posts, or if any blob has a [Mark] of "barge/1/table" 0x00 and its whole table
	Blobs int  `json:"blobs"`
	Size  int  `json:"size"` // of its encoding
}

// Hash is the digest that a proposer signs to make r a part of its stream.
func (r RowRef) Hash() Hash { return Sum(r.Append(append(make([]byte, 0, 96), "barge/1/row\x00"...))) }

// Append adds r's encoding to b:
//
//	root 32 | posts 32 | blobs u16 | size u32
func (r RowRef) Append(b []byte) []byte {
	b = append(append(b, r.Root[:]...), r.Posts[:]...)
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(b, uint16(r.Blobs)), uint32(r.Size))
}

// DecodeRowRef is the inverse of [RowRef.Append].
func DecodeRowRef(data []byte) (RowRef, error) { return decode(data, "row reference", readRowRef) }

func readRowRef(r *reader) RowRef {
	ref := RowRef{Root: r.hash(), Posts: r.hash(), Blobs: int(r.uint16()), Size: int(r.uint32())}
	r.require(ref.Blobs >= 1 && ref.Blobs <= MaxBlobsPerBlock && ref.Size > ref.Blobs && ref.Size <= MaxRowSize)
	return ref
}

// SizeOfRows returns how many bytes the encodings of some rows have together, and how many blobs they hold.
func SizeOfRows(rows []RowRef) (size, blobs int) {
	for _, row := range rows {
		size, blobs = size+row.Size, blobs+row.Blobs
	}
	return size, blobs
}

// Row is some blobs with their references and signed posts. It is the unit in which a block is signed, coded and
// made durable. Only hashing makes one, so it always matches its [RowRef]. Its posts are not verified. It is never changed.
//
// It is encoded as a table and then the bytes of each blob. The table is:
//
//	count u16 | blob references | count u16 | signed posts
type Row struct {
	ref   RowRef
	table []byte
	refs  []BlobRef
	blobs []Blob
	posts []SignedPost
}

// NewRow joins at least one blob, the reference of each, and at most as many posts. It takes ownership of the lists.
func NewRow(refs []BlobRef, blobs []Blob, posts []SignedPost) *Row {
	if len(refs) == 0 || len(posts) > len(refs) || !slices.EqualFunc(refs, blobs, BlobRef.Matches) {
		panic("chain: a row does not match its references")
	}
	row := &Row{refs: refs, blobs: blobs, posts: posts}
	row.ref, row.table = describeRow(refs, posts)
	return row
}

func describeRow(refs []BlobRef, posts []SignedPost) (ref RowRef, table []byte) {
	table = binary.BigEndian.AppendUint16(make([]byte, 0, 4+48*len(refs)+192*len(posts)), uint16(len(refs)))
	for _, ref := range refs {
		table = ref.Append(table)
	}
	start := len(table)
	table = binary.BigEndian.AppendUint16(table, uint16(len(posts)))
	for _, post := range posts {
		table = post.Append(table)
	}
	posted := table[start:]
	if slices.ContainsFunc(refs, BlobRef.IsMarked) { // The leaves lack the marks.
		posted = append([]byte("barge/1/table\x00"), table...)
	}
	return RowRef{Root: treeOf(refs).root(), Posts: Sum(posted), Blobs: len(refs), Size: len(table) + SizeOf(refs)}, table
}

func treeOf(refs []BlobRef) merkleTree {
	leaves := make([]Hash, len(refs))
	for i, ref := range refs {
		leaves[i] = ref.leaf()
	}
	return newMerkleTree(leaves)
}

func (r BlobRef) leaf() Hash {
	return Sum(r.Unmarked().Append(append(make([]byte, 0, 1+maxRefSize), leafPrefix)))
}

// Ref returns the row's name.
func (r *Row) Ref() RowRef { return r.ref }

// Refs returns the references of its blobs. A header may skip any of them.
func (r *Row) Refs() []BlobRef { return r.refs }

// Blobs returns its blobs, in the order of [Row.Refs].
func (r *Row) Blobs() []Blob { return r.blobs }

// Posts returns the signed posts that travel in it. A batch travels with its first blob, and may go on in later rows.
func (r *Row) Posts() []SignedPost { return r.posts }

// Table returns the start of its encoding, which is all but the blobs' bytes. It must not be changed.
func (r *Row) Table() []byte { return r.table }

// Append adds r's encoding to b.
func (r *Row) Append(b []byte) []byte {
	b = append(slices.Grow(b, r.ref.Size), r.table...)
	for _, blob := range r.blobs {
		b = append(b, blob.data...)
	}
	return b
}

// DecodeRow is the inverse of [Row.Append]. It hashes every blob. The Row takes ownership of data.
func DecodeRow(data []byte) (*Row, error) {
	return decode(data, "row", func(r *reader) *Row {
		r.require(len(data) <= MaxRowSize)
		refs, posts := readTable(r)
		r.require(SizeOf(refs) == len(r.rest))
		contents := make([][]byte, len(refs))
		for i := 0; i < len(refs) && !r.failed; i++ {
			contents[i] = slices.Clip(r.bytes(refs[i].Size))
		}
		blobs := hashBlobs(contents)
		if r.require(slices.EqualFunc(refs, blobs, BlobRef.Matches)); r.failed {
			return nil
		}
		return NewRow(refs, blobs, posts)
	})
}

// ErrMissingBlob means that a row cannot be joined, since one of its blobs was not found.
var ErrMissingBlob = errors.New("a blob of the row is missing")

// JoinRow returns the row that has a [Row.Table], with the blobs that find returns.
func JoinRow(table []byte, find func(BlobRef) (Blob, bool)) (*Row, error) {
	row, err := decode(table, "row", func(r *reader) (row Row) {
		row.refs, row.posts = readTable(r)
		return row
	})
	if err != nil {
		return nil, err
	}
	for _, ref := range row.refs {
		blob, ok := find(ref)
		if !ok || !ref.Matches(blob) {
			return nil, ErrMissingBlob
		}
		row.blobs = append(row.blobs, blob)
	}
	return NewRow(row.refs, row.blobs, row.posts), nil
}

func readTable(r *reader) (refs []BlobRef, posts []SignedPost) {
	refs = readList(r, int(r.uint16()), readBlobRef)
	posts = readList(r, int(r.uint16()), readSignedPost)
	r.require(len(refs) >= 1 && len(refs) <= MaxBlobsPerBlock && len(posts) <= len(refs))
	return refs, posts
}

// RowsWithoutPosts returns the rows of a header that carry no posts, as far as find returns their blobs.
// Such are the rows of version 0, which were never stored or sent as rows.
func (h *Header) RowsWithoutPosts(find func(BlobRef) (Blob, bool)) (rows []*Row) {
	listed := h.Listed()
	for _, named := range h.Rows {
		if ref, table := describeRow(listed[:named.Blobs], nil); ref == named {
			if row, err := JoinRow(table, find); err == nil {
				rows = append(rows, row)
			}
		}
		listed = listed[named.Blobs:]
	}
	return rows
}

// SignedBlobs returns how many blobs the posts of some rows have signed.
func SignedBlobs(rows []*Row) (count int) {
	for _, row := range rows {
		for _, post := range row.posts {
			count += len(post.Refs)
		}
	}
	return count
}
