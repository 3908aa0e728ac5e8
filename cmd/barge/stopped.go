package main

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/storage/store"
)

// onStoppedNode makes a command's RunE from work that needs a home to itself. dir is read once the flags are parsed.
func onStoppedNode(dir *home.Dir, work func(*cobra.Command, *home.Home) error) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, _ []string) error {
		h, err := home.Load(*dir)
		if err != nil {
			return err
		}
		return whileLocked(h, func() error { return work(cmd, h) })
	}
}

// withStore lets work read the store of a stopped node.
func withStore(h *home.Home, work func(*store.Store) error) error {
	return withStoreFrom(store.OpenToRead, h, work)
}

func withStoreFrom(open func(vfs.FS, string, *chain.Genesis, store.Options) (*store.Store, error), h *home.Home, work func(*store.Store) error) error {
	return whileLocked(h, func() error {
		s, err := open(vfs.Default, h.Dir.Store(), h.Genesis, storeOptions(h))
		if errors.Is(err, store.ErrRebuilding) {
			return errRebuilding
		} else if err != nil {
			return err
		}
		return errors.Join(work(s), s.Close())
	})
}

// whileLocked fails if the node is running, and keeps it from starting.
func whileLocked(h *home.Home, work func() error) error {
	unlock, err := h.Dir.Lock()
	if err != nil {
		return err
	}
	defer unlock()
	if err := h.CheckMounts(); err != nil {
		return err
	}
	return work()
}

func storeOptions(h *home.Home) store.Options {
	return h.StoreOptions(vfs.Default, nil)
}
