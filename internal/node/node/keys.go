package node

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/protocol/replica"
)

// eraseEvery is how often a node looks for keys that have been retired for a window.
const eraseEvery = 10 * time.Second

// adoptKey has all but the replica go by the network key that a charter knows the node by.
func (n *node) adoptKey(ch *chain.Charter) (chain.PrivateKey, error) {
	key := n.home.NetworkKeyUnder(ch)
	if key.Public() == n.key() {
		return key, nil
	}
	n.log.Info("going by a new network key", "key", key.Public())
	if err := n.network.SetKey(key, n.forwards(key)); err != nil {
		return key, err
	}
	n.roster.SetKey(key.Public())
	n.locator.setKey(key)
	return key, nil
}

// key returns the network key that the node goes by.
func (n *node) key() chain.PublicKey {
	if n.network == nil {
		return n.home.Key.Public()
	}
	return n.network.Self().Key
}

// keyFault says why a node may not be admitted, or why one with a validator's name only follows. Otherwise it is empty.
func (n *node) keyFault() string {
	if n.role() == home.Validator {
		return ""
	}
	if err := n.checkAdmission(); err != nil && !n.view.status().State.IsAtTip() {
		return "waiting for a peer with a charter that admits this node; by those that it has, " + err.Error()
	}
	if err := n.home.CheckNetworkKey(n.charter()); err != nil {
		return "not voting: " + err.Error()
	}
	return ""
}

// admission is whether the home is admitted while some charter is its newest.
type admission struct {
	charter *chain.Charter
	err     error
}

// checkAdmission verifies the node's ticket once for each charter. Every read asks for the status, and a signature costs more than a small blob.
func (n *node) checkAdmission() error {
	known := n.admission.Load()
	if charter := n.home.Charter(); known == nil || known.charter != charter {
		known = &admission{charter, n.home.CheckAdmission()}
		n.admission.Store(known)
	}
	return known.err
}

// forwards returns what leads from the node's earlier network keys to one.
func (n *node) forwards(key chain.PrivateKey) []chain.Forward {
	forwards, err := n.home.Forwards(key.Public())
	if err != nil {
		n.log.Warn("nodes that know only an earlier key of this one may not find it", "error", err.Error())
	}
	return forwards
}

func (n *node) eraseKeys(ctx context.Context) error {
	warn := sync.OnceFunc(func() {
		n.log.Warn("this node's only key has voted, and is erased a window after its last block; to follow the chain after a later restart, "+home.HowToFollow, "key", n.key())
	})
	remote := n.remoteAttester(ctx, n.home.Handovers(vfs.Default))
	for eraser := (keyEraser{home: n.home, log: n.log}); sleep(ctx, eraseEvery); {
		if tip, proves := n.provingTip(); proves {
			eraser.erase(tip)
		}
		if n.home.HasRetired(n.key(), n.store.Bounds().Tip.Height) {
			warn()
		}
		if n.signer == nil || n.role() == home.Validator {
			continue
		}
		if last := n.lastCommit(); last != nil {
			_, _ = remote.Sign(*last, chain.Member{}, nil) // A leaver's signer refuses, but sees how far the chain is, and erases its own keys.
		}
	}
	return nil
}

// provingTip returns the tip, if it can show a key to be retired. One that an order may have given up cannot.
// Nor can that of a node which is behind, since a later charter may have the key again.
func (n *node) provingTip() (_ *chain.Brief, proves bool) {
	if s := n.view.status(); !s.OnChosenBranch || s.State == replica.Syncing {
		return nil, false
	}
	tip, err := n.store.Brief(n.store.Bounds().Tip.Height)
	return tip, err == nil
}

// keyEraser keeps retired keys off the disk and out of the contact file, and logs what it erases. A failure stops nothing, and is logged once.
type keyEraser struct {
	home      *home.Home
	log       *slog.Logger
	hasWarned bool
	isStale   bool // The contact file could not be renewed.
}

func (e *keyEraser) erase(tip *chain.Brief) {
	if err := e.home.RenewContact(); err != nil && !e.isStale {
		e.isStale = true
		e.log.Warn("cannot put this validator's present keys in its "+home.ContactFile, "error", err.Error())
	}
	erased, err := e.home.EraseRetiredKeys(tip)
	for _, key := range erased {
		e.log.Info("erased a retired key; delete it from the backups too", "key", key)
	}
	if err != nil && !e.hasWarned {
		e.hasWarned = true
		e.log.Warn("cannot erase a retired key: make its folder writable for a while", "error", err.Error())
	}
}
