package archive

import (
	"context"
	"encoding/json"
	"os"
	"sync/atomic"

	"github.com/barge-chain/barge/chain"
)

// The checkpoint may know of a charter that has retired the keys of all stored blocks, and the store alone could have forged those.
// So a file beside the checkpoint, which is trusted as that is, names the last block that this proxy has seen on the chain and stored.

// tip is that file.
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

// save is not durable, and may fail. Without the file the nodes are asked.
func (t *tip) save(root string, block Block) {
	v := &vouched{root, block.Certificate().Era, chain.Ancestor{Height: block.Header().Height, Hash: block.Hash()}}
	t.block.Store(v)
	if data, err := json.Marshal(v); t.path != "" && err == nil && os.WriteFile(t.path+".new", data, 0o644) == nil {
		_ = os.Rename(t.path+".new", t.path)
	}
}

// leadsTo reports whether stored headers lead from the tip to a block, and no order is known to have come since.
func (t *tip) leadsTo(ctx context.Context, block Block, era chain.Era, stored func(chain.Ancestor) *chain.Header) bool {
	v := t.block.Load()
	if v == nil || v.Era < era {
		return false
	}
	at, height := v.Ancestor, block.Header().Height
	for at.Height > height && ctx.Err() == nil {
		h := stored(at)
		if h == nil {
			return false
		}
		at = (*chain.Brief)(h).Toward(height)
	}
	return at.Hash == block.Hash()
}
