package node

import (
	"fmt"
	"log/slog"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/protocol/forks"
	"github.com/barge-chain/barge/internal/storage/durable"
)

// LastOrder returns the order that a home goes by, and has its genesis obey that.
func LastOrder(h *home.Home) (forks.Order, error) { return h.ObeyLastOrder() }

// keepOrder stores an order that a peer has passed on. It lies where it outlasts an empty or restored data/.
func keepOrder(h *home.Home, o forks.Order, log *slog.Logger) error {
	log.Warn("a peer has passed on an order of the operator", "era", o.Era, "last_kept_height", o.Height)
	data, err := home.EncodeOrder(h.Genesis, o)
	if err != nil {
		return err
	}
	if err := durable.MkdirAll(vfs.Default, h.StateDir()); err != nil {
		return err
	}
	file, err := durable.Replace(vfs.Default, filepath.Join(h.StateDir(), home.OrderFile), data)
	if err != nil {
		return fmt.Errorf("cannot store the operator's order %d: %w", o.Era, err)
	}
	return file.Close()
}
