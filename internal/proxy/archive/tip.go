package archive

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"sync/atomic"

	"github.com/barge-chain/barge/chain"
)

// The checkpoint may know of a charter that has retired the keys of all stored blocks, and the store alone could have forged those.
// So a file beside the checkpoint, which is trusted as that is, names the last block that this proxy has seen on the chain and stored.
// A second file names earlier ones, for a store that has since lost its last blocks or been restored from a backup.
// A backup can end with any block. So a third file has a secret key, with which the proxy tags each block that it stores.

const (
	// trailStride is how many heights share a place in the second file. It has the last of them that was stored.
	trailStride = 64
	// trailBytes is the size of a place, which thus lies within one sector: era u64 | height u64 | hash 32 | zeros
	trailBytes = 64
	// The third file has a key of at least so many bytes.
	leastKeyBytes, tagBytes = 26, 16
)

// tip is those files.
type tip struct {
	path  string // empty if there is no checkpoint
	key   []byte // likewise nil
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
	a.tip.loadKey(path + "-key")
}

func (t *tip) trailPath() string { return t.path + "s" }

// loadKey draws one unless the file has it. If that cannot be written, the tags of this run prove nothing to the next.
func (t *tip) loadKey(path string) {
	key, err := os.ReadFile(path)
	if t.key = key; len(key) >= leastKeyBytes {
		return
	}
	if t.key = []byte(rand.Text()); err == nil || errors.Is(err, fs.ErrNotExist) { // A file that cannot be read is not known to be damaged.
		if file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600); err == nil {
			_, _ = file.Write(t.key)
			_, _ = file.Sync(), file.Close()
		}
	}
}

// tagOf covers the era too, since the same block may have been given up in an earlier one.
func (t *tip) tagOf(block Block) []byte {
	hash, mac := block.Hash(), hmac.New(sha256.New, t.key)
	mac.Write(binary.BigEndian.AppendUint64(hash[:], uint64(block.Certificate().Era)))
	return mac.Sum(nil)[:tagBytes]
}

// appendTags adds a record for each block to a part.
func (t *tip) appendTags(part []byte, blocks []Block) []byte {
	for i := 0; t.key != nil && i < len(blocks); i++ {
		part = appendRecord(part, tagRecord, t.tagOf(blocks[i]))
	}
	return part
}

// isTaggedIn reports whether a segment's parts show that this proxy has seen a block on the chain.
func (t *tip) isTaggedIn(parts []byte, block Block) bool {
	return t.key != nil && bytes.Contains(parts, t.tagOf(block))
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
	return block.Certificate().Era >= era && block.isTagged || leads(last) || leads(t.trailAt(height)) || leads(t.trailAt(end-min(end, trailStride)))
}
