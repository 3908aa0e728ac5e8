package chain

import "cmp"

// Limits on any chain, which bound what a decoder will accept.
const (
	MaxValidators    = 1024
	MaxBlobsPerBlock = 1 << 14
	MaxBytesPerBlock = 512 << 20
	MaxRowsPerBlock  = 2 * MaxBytesPerBlock / maxRowBytes
	MaxRowSize       = maxRowBytes + maxTableSize
	MaxRound         = 1 << 30
	maxPower         = 1 << 40
)

const (
	// MinRowBytes keeps a small block in one row, since each row costs every validator a message to every other.
	MinRowBytes = 6 * MaxBlobSize
	// maxRowBytes bounds how long a relay waits for its fragment, and a worker is busy with one row.
	maxRowBytes = 2 << 20
	// tableAllowance is the room that each of a block's blobs has for its reference and its post. Both take 400 bytes
	// at most. The rest is for batches, which are signed whole even if most of their blobs were committed before.
	tableAllowance = 1 << 10
	// maxTableSize has room for the post of the largest batch, and the references of a row.
	maxTableSize = 1 << 20
	maxRefSize   = 1 + MaxNamespaceLength + len(Hash{}) + 4 // without a mark
)

// blockBytes returns block_bytes, or its default.
func (p Params) blockBytes() int { return cmp.Or(p.BlockBytes, defaultBlockBytes(p.MaxBlobs)) }

func defaultBlockBytes(maxBlobs int) int { return min(maxBlobs*MaxBlobSize, MaxBytesPerBlock) }

// MaxBlockBytes is the most blob data that one block can carry.
func (ch *Charter) MaxBlockBytes() int { return ch.BlockBytes }

// Fits reports whether one block may hold some blobs.
func (ch *Charter) Fits(refs []BlobRef) bool {
	return len(refs) <= ch.MaxBlobs && SizeOf(refs) <= ch.BlockBytes
}

// Weight returns for how many bytes a blob counts, for the pace and for shares: its size, and at least
// block_bytes / max_blobs. By default every blob weighs as much as a full one.
func (ch *Charter) Weight(size int) int { return max(size, (ch.BlockBytes+ch.MaxBlobs-1)/ch.MaxBlobs) }

// WeightOf returns the weight of some blobs. Those that weigh no more than block_bytes fit in a block.
func (ch *Charter) WeightOf(refs []BlobRef) (weight int) {
	for _, ref := range refs {
		weight += ch.Weight(ref.Size)
	}
	return weight
}

// IsFull reports whether a block of some weight has no room for a full blob.
func (ch *Charter) IsFull(weight int) bool { return weight+MaxBlobSize > ch.BlockBytes }

// RowBytes returns the most blob data that a proposer puts in one row: a sixteenth of a block, within bounds.
func (ch *Charter) RowBytes() int {
	return min(max(ch.BlockBytes/16, MinRowBytes), maxRowBytes, ch.BlockBytes)
}

// MaxRowSize returns the size of the largest encoded row.
func (ch *Charter) MaxRowSize() int {
	return ch.RowBytes() + min(ch.MaxBlobs*tableAllowance, maxTableSize)
}

// MaxRows returns how many rows a block may have. That leaves room for rows that are dealt before they are full.
func (ch *Charter) MaxRows() int {
	return min(ch.MaxBlobs, max(64, 2*ch.BlockBytes/ch.RowBytes()))
}

// MaxTurnSize returns the most bytes that the encoded rows of one block may have together.
func (ch *Charter) MaxTurnSize() int { return ch.BlockBytes + ch.MaxBlobs*tableAllowance }

// AllowsRows reports whether one block may have some rows, as far as their references tell.
func (ch *Charter) AllowsRows(rows ...RowRef) bool {
	for _, row := range rows {
		if row.Size > ch.MaxRowSize() {
			return false
		}
	}
	size, blobs := SizeOfRows(rows)
	return len(rows) <= ch.MaxRows() && blobs <= ch.MaxBlobs && size <= ch.MaxTurnSize()
}

// LeastWeight returns a lower bound on the weight of the blobs in an honest proposer's rows.
func (ch *Charter) LeastWeight(rows []RowRef) (weight int) {
	for _, row := range rows {
		weight += max(row.Blobs*ch.Weight(1), row.Size-row.Blobs*tableAllowance)
	}
	return weight
}

// MaxSignedBlobs returns how many blobs the posts of one block may have signed. Beyond the block's own they are repeats, each
// of which costs every validator a lookup. Blocks of up to seven blobs can have no more than this anyway.
func (ch *Charter) MaxSignedBlobs() int { return 3*ch.MaxBlobs + 30 }
