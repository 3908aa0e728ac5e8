package archive

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"os"
	"sync/atomic"

	"github.com/barge-chain/barge/chain"
)

// The checkpoint may know of a charter that has retired the keys of all stored blocks, and the store alone could have forged those.
// So a file beside the checkpoint, which is trusted as that is, names the last block that this proxy has seen on the chain and stored.
// A second file names earlier ones, for a store that has since lost its last blocks or been restored from a backup.
// A third names every block of the last weeks, since a backup can end with any.

const (
	// trailStride is how many heights share a place in the second file. It has the last of them that was stored.
	trailStride = 64
	// trailBytes is the size of a place, which thus lies within one sector: era u64 | height u64 | hash 32 | zeros
	trailBytes = 64
	// The third file is a ring with a [tagOf] for each of so many heights.
	ringHeights, tagBytes = 1 << 21, 16
)

// tip is those files.
type tip struct {
	path  string // empty if there is no checkpoint
	block atomic.Pointer[vouched]
}

type vouched struct {
	Root string
	Era  chain.Era
	chain.Ancestor
}

// KeepTipIn names the file, and reads it. It must come before any other call.
func (a *Archive) KeepTipIn(path string) {
	var v vouched
	if data, err := os.ReadFile(path); err == nil && json.Unmarshal(data, &v) == nil && v.Root == a.root {
		a.tip.block.Store(&v)
	}
	a.tip.path = path
}

func (t *tip) trailPath() string { return t.path + "s" }

func (t *tip) ringPath() string { return t.path + "-recent" }

// tagOf covers the era too, since the same block may have been given up in an earlier one.
func tagOf(block Block) [tagBytes]byte {
	hash := block.Hash()
	sum := chain.Sum(binary.BigEndian.AppendUint64(hash[:], uint64(block.Certificate().Era)))
	return [tagBytes]byte(sum[:])
}

func placeInRing(block Block) int64 { return int64(block.Header().Height % ringHeights * tagBytes) }

func (t *tip) saveRing(blocks []Block) {
	ring, err := os.OpenFile(t.ringPath(), os.O_WRONLY|os.O_CREATE, 0o644)
	if err != nil {
		return
	}
	defer ring.Close()
	for _, block := range blocks {
		tag := tagOf(block)
		_, _ = ring.WriteAt(tag[:], placeInRing(block))
	}
}

func (t *tip) isInRing(block Block) bool {
	if t.path == "" {
		return false
	}
	ring, err := os.Open(t.ringPath())
	if err != nil {
		return false
	}
	defer ring.Close()
	var tag [tagBytes]byte
	_, err = ring.ReadAt(tag[:], placeInRing(block))
	return err == nil && tag == tagOf(block)
}

func vouchedFor(root string, block Block) *vouched {
	return &vouched{root, block.Certificate().Era, chain.Ancestor{Height: block.Header().Height, Hash: block.Hash()}}
}

// save takes blocks in order. It is not durable, and may fail. Without the files the nodes are asked.
func (t *tip) save(root string, blocks []Block) {
	v := vouchedFor(root, blocks[len(blocks)-1])
	if t.block.Store(v); t.path == "" {
		return
	}
	if data, err := json.Marshal(v); err == nil && os.WriteFile(t.path+".new", data, 0o644) == nil {
		_ = os.Rename(t.path+".new", t.path)
	}
	t.saveRing(blocks)
	trail, err := os.OpenFile(t.trailPath(), os.O_WRONLY|os.O_CREATE, 0o644)
	if err != nil {
		return
	}
	defer trail.Close()
	for i, block := range blocks {
		if v := vouchedFor(root, block); i == len(blocks)-1 || (v.Height+1)%trailStride == 0 {
			var place [trailBytes]byte
			binary.BigEndian.PutUint64(place[:], uint64(v.Era))
			binary.BigEndian.PutUint64(place[8:], v.Height)
			copy(place[16:], v.Hash[:])
			_, _ = trail.WriteAt(place[:], int64(v.Height/trailStride*trailBytes))
		}
	}
}

// trailAt returns the block in a height's place, or nil.
func (t *tip) trailAt(height uint64) *vouched {
	if t.path == "" {
		return nil
	}
	trail, err := os.Open(t.trailPath())
	if err != nil {
		return nil
	}
	defer trail.Close()
	var place [trailBytes]byte
	if _, err := trail.ReadAt(place[:], int64(height/trailStride*trailBytes)); err != nil {
		return nil
	}
	return &vouched{Era: chain.Era(binary.BigEndian.Uint64(place[:])), Ancestor: chain.Ancestor{Height: binary.BigEndian.Uint64(place[8:]), Hash: chain.Hash(place[16:])}}
}

// leadsTo reports whether stored headers lead to a block from one that the files name, and no order is known to have come since.
// The store ends at some height. The place just below that serves the blocks which were stored late, to fill a gap.
func (t *tip) leadsTo(ctx context.Context, block Block, era chain.Era, end uint64, stored func(chain.Ancestor) *chain.Header) bool {
	height, last := block.Header().Height, t.block.Load()
	if last != nil { // The client may not know of an unsigned order.
		era = max(era, last.Era)
	}
	leads := func(v *vouched) bool {
		if v == nil || v.Era < era {
			return false
		}
		at := v.Ancestor
		for at.Height > height && ctx.Err() == nil {
			h := stored(at)
			if h == nil {
				return false
			}
			at = (*chain.Brief)(h).Toward(height)
		}
		return at.Hash == block.Hash()
	}
	return block.Certificate().Era >= era && t.isInRing(block) || leads(last) || leads(t.trailAt(height)) || leads(t.trailAt(end-min(end, trailStride)))
}
