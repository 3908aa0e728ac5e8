package node

import (
	"context"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/node/attest"
	"github.com/barge-chain/barge/internal/protocol/catchup"
	"github.com/barge-chain/barge/internal/protocol/replica"
	"github.com/barge-chain/barge/internal/storage/ahead"
	"github.com/barge-chain/barge/internal/storage/attestdir"
	"github.com/barge-chain/barge/internal/storage/diskerr"
	"github.com/barge-chain/barge/internal/storage/store"
)

// newAttester needs the store, the vault and the network.
func (n *node) newAttester(ctx context.Context, disk vfs.FS) (*attest.Service, error) {
	slots := attestdir.NewSlots(disk, n.home.Dir.Attestations())
	if _, rebuilding := n.store.Rebuilding(); !rebuilding && n.store.Bounds().Tip.Height == 0 {
		if err := slots.Owe(1); err != nil {
			return nil, fmt.Errorf("cannot write to %s: %w", n.home.Dir.Attestations(), diskerr.Explain(err))
		}
	}
	blocks := ahead.Over(n.store, n.home.Genesis, n.early.Run)
	h := n.home
	config := attest.Config{
		Genesis: h.Genesis, Orders: h.Genesis.Orders(), Key: h.Key.Public(), Secret: drawNonce(), Blocks: blocks, Head: blocks.Head, Signer: attest.Keys(h.VotingKey), IsKeeper: n.isKeeper(),
		Slots: slots, Handovers: h.Handovers(disk), Send: n.network.Send, Logger: n.log,
		Undone: n.order.Undone, Endorsements: h.Endorsements(disk),
		Endorser: attest.LocalEndorser{Genesis: h.Genesis, Keys: h.VotingKey, Leave: func(chain.Order) error { return keepEndorsedOrder(h, n.order) }},
		Standing: func() attest.Standing {
			s := n.view.status()
			return attest.Standing{Unsure: !s.OnChosenBranch || s.Rebuilding, Syncing: s.State == replica.Syncing && s.Sync.Target > s.Height, IsAtTip: s.State.IsAtTip(), Upstream: s.Upstream, Slowness: s.Slowness}
		},
	}
	for _, c := range h.Contacts() {
		if config.IsKeeper && c.Name != h.Config.Name && catchup.MayBeTwin(h.Genesis.NewestCharter(), c.Key, h.Twins()) {
			config.Twins = append(config.Twins, c)
		}
	}
	if n.signer != nil {
		remote := n.remoteAttester(ctx, config.Handovers)
		config.Signer, config.Endorser = remote, remote
	}
	return attest.NewService(config), nil
}

// wholeness is the store's, with the attestations.
func (n *node) wholeness() store.Wholeness {
	w := n.store.Wholeness()
	w.Uncopied = n.attester != nil && n.attester.OwesIrreplaceable()
	return w
}

func (n *node) isKeeper() bool {
	return n.home.Config.Storage.Archive || n.home.Config.Storage.Keep.Duration > 0
}

// copying says which attestations a keeper or a new node may still lack.
func (n *node) copying() string {
	if n.attester == nil || !n.isKeeper() && !n.attester.Owes() {
		return ""
	}
	return n.attester.Progress()
}

func (n *node) remoteAttester(ctx context.Context, handovers attestdir.Handovers) *attest.Remote {
	return &attest.Remote{Genesis: n.home.Genesis, Handovers: handovers, Call: func(r *attest.Request) (*attest.Reply, error) { return n.signer.Attest(ctx, r) }}
}
