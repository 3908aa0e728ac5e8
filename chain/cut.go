package chain

// Cargo is some blobs that go into rows together, with the post that signs them.
type Cargo struct {
	Refs  []BlobRef
	Blobs []Blob
	Post  *SignedPost // or nil
}

// CutRows puts some cargo into as few rows as it can, in order. Each has at most so many bytes of blobs, or else one blob.
func (ch *Charter) CutRows(bytes int, cargo ...Cargo) (rows []*Row) {
	var next Row
	end := func() {
		if len(next.refs) > 0 {
			rows, next = append(rows, NewRow(next.refs, next.blobs, next.posts)), Row{}
		}
	}
	room := rowRoom{charter: ch, limit: min(bytes, ch.RowBytes())}
	for _, c := range cargo {
		for i, ref := range c.Refs {
			post := c.Post
			if i > 0 {
				post = nil
			}
			if room.startsRow(ref, post) {
				end()
			}
			if next.refs, next.blobs = append(next.refs, ref), append(next.blobs, c.Blobs[i]); post != nil {
				next.posts = append(next.posts, *post)
			}
		}
	}
	end()
	return rows
}

// bareRows describes the rows that [Charter.CutRows] makes of blobs without posts.
func (ch *Charter) bareRows(refs []BlobRef) (rows []RowRef) {
	room, start := rowRoom{charter: ch, limit: ch.RowBytes()}, 0
	for i := range len(refs) + 1 {
		if (i == len(refs) || room.startsRow(refs[i], nil)) && i > start {
			row, _ := describeRow(refs[start:i], nil)
			rows, start = append(rows, row), i
		}
	}
	return rows
}

// rowRoom counts what a row has taken. It errs high about the table.
type rowRoom struct {
	charter      *Charter
	limit        int
	bytes, table int
}

// startsRow takes a blob, and reports whether that has no room beside those before it.
func (r *rowRoom) startsRow(ref BlobRef, post *SignedPost) bool {
	const counts, postSize, signedBlobSize = 4, 256, len(Hash{}) + 4
	table := maxRefSize
	if post != nil {
		table += postSize + len(post.Refs)*signedBlobSize
	}
	if ref.IsOrdered() {
		table += 2 * MaxMarkSize
	}
	if r.bytes, r.table = r.bytes+ref.Size, r.table+table; r.bytes <= r.limit && counts+r.table+r.bytes <= r.charter.MaxRowSize() {
		return false
	}
	r.bytes, r.table = ref.Size, table
	return true
}
