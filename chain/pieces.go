package chain

import "encoding/binary"

// RaisedAt returns the height from which all blocks through h have at least its retention, if a manifest in h may have
// a piece from below that. Such a piece expires long before its manifest. It returns zero if there can be none.
func (g *Genesis) RaisedAt(h *Header) uint64 {
	own := g.CharterAt(h.Height)
	first := own
	for first.previous != nil && first.previous.Retention.Duration >= own.Retention.Duration {
		first = first.previous
	}
	if first.previous == nil || first.windowLeftBefore(2*own.LongestRetryWindow(), h.Height, h.Uptime) < 0 {
		return 0
	}
	return first.From
}

// NewNarrowPayload is [NewPayload] for narrow pieces, of which there may be just one. Its mask depends on a salt too,
// so neither a piece nor the manifest repeats an earlier post of the same bytes.
func NewNarrowPayload(salt uint64, pieces [][]byte) Payload {
	p := newPayload(pieces, func(sum Hash) Hash { return Sum(binary.BigEndian.AppendUint64(sum[:], salt)) })
	p.isNarrow = true
	return p
}
