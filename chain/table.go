package chain

// BlobsIn returns the references of a row's blobs, if a [Row.Table] is that row's. So each blob can be checked before the others have come.
func (r RowRef) BlobsIn(table []byte) ([]BlobRef, error) {
	return decode(table, "row table", func(in *reader) []BlobRef {
		refs, posts := readTable(in)
		if !in.failed {
			described, _ := describeRow(refs, posts)
			in.require(described == r)
		}
		return refs
	})
}
