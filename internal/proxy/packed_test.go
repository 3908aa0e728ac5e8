package proxy

import (
	"encoding/binary"

	"github.com/barge-chain/barge/chain"
)

// spot is where a pack has a blob.
type spot struct {
	key             string
	row, from, size int
}

const firstRow, rowSize = 16, 40

// rowsOf reads a pack's table, apart from the product's code. It leaves out each blob whose bytes are not there.
func rowsOf(pack []byte) map[chain.Hash]spot {
	spots := map[chain.Hash]spot{}
	for row, end := firstRow, len(pack); row+rowSize <= end; row += rowSize {
		commitment := chain.Hash(pack[row:])
		from, size := int(binary.BigEndian.Uint32(pack[row+32:])), int(binary.BigEndian.Uint32(pack[row+36:]))
		if end = min(end, from); from+size <= len(pack) && chain.Sum(pack[from:from+size]) == commitment {
			spots[commitment] = spot{row: row, from: from, size: size}
		}
	}
	return spots
}

// packed returns the sound blobs of the namespace a.
func (w *world) packed() map[chain.Hash]spot {
	all := map[chain.Hash]spot{}
	for _, key := range w.objects("/a/blobs/packs/") {
		data, _ := w.store.Store.Get(w.t.Context(), key, 0, 1<<24) // It may be a temporary file, and gone.
		for commitment, at := range rowsOf(data) {
			at.key = key
			all[commitment] = at
		}
	}
	return all
}

func (w *world) spotOf(commitment chain.Hash) spot {
	w.t.Helper()
	at, ok := w.packed()[commitment]
	if !ok {
		w.t.Fatalf("no pack has the blob %s", commitment)
	}
	return at
}

func (w *world) keyOf(f frame) string { return w.spotOf(chain.Sum(f.data)).key }

// blobDamages each take one blob of a pack, and leave the others.
var blobDamages = map[string]func(commitment, blob []byte){
	"a flipped bit": func(_, blob []byte) { blob[len(blob)-1] ^= 1 },
	"cut short":     func(_, blob []byte) { clear(blob[20:]) },
	"removed":       func(commitment, blob []byte) { clear(commitment); clear(blob) },
}

func (w *world) damageBlob(commitment chain.Hash, damage func(commitment, blob []byte)) {
	w.t.Helper()
	at := w.spotOf(commitment)
	data := w.load(at.key)
	damage(data[at.row:][:len(commitment)], data[at.from:][:at.size])
	w.overwrite(at.key, data)
}

func (w *world) flip(blob []byte) { w.damageBlob(chain.Sum(blob), blobDamages["a flipped bit"]) }
