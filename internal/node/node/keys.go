package node

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/protocol/replica"
)

// eraseEvery is how often a node looks for keys that have been retired for a window.
const eraseEvery = 10 * time.Second

// errNewNetworkKey has the node start afresh within its process, since every session names it by that key.
var errNewNetworkKey = errors.New("a charter has replaced this node's network key")

// followKey ends the node's run if a charter that has begun knows it by another key.
func (n *node) followKey(ch *chain.Charter) {
	if key := n.home.NetworkKeyUnder(ch).Public(); key != n.home.Key.Public() {
		n.log.Info("starting again under a new network key", "key", key)
		n.stop(errNewNetworkKey)
	}
}

// onSuccessor has a new replica dial a contact by the key that it has named. A node that is live learns of that from the chain.
func (n *node) onSuccessor() {
	if n.calls == nil { // It only shows its peers a fork.
		return
	}
	n.call(func() {
		if n.replica.Status().State != replica.Live {
			n.replica.Rebuild()
		}
	})
}

func (n *node) eraseKeys(ctx context.Context) error {
	for eraser := (keyEraser{home: n.home, log: n.log}); sleep(ctx, eraseEvery); {
		tip := n.store.Bounds().Tip
		eraser.erase(tip.Height, tip.Uptime)
	}
	return nil
}

// keyEraser logs what it erases. A failure stops nothing, and is logged once.
type keyEraser struct {
	home      *home.Home
	log       *slog.Logger
	hasWarned bool
}

func (e *keyEraser) erase(height uint64, uptime time.Duration) {
	erased, err := e.home.EraseRetiredKeys(height, uptime)
	for _, key := range erased {
		e.log.Info("erased a retired key; delete it from the backups too", "key", key)
	}
	if err != nil && !e.hasWarned {
		e.hasWarned = true
		e.log.Warn("cannot erase a retired key: make the home writable for a while", "error", err.Error())
	}
}
