package home

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/attestdir"
	"github.com/barge-chain/barge/internal/storage/charterdir"
	"github.com/barge-chain/barge/internal/storage/store"
)

// ChartersDir has the charters that follow from a genesis. One such folder is in the store and one in [Home.StateDir].
// Any genesis file may have one beside it, as a checkpoint.
const ChartersDir = "charters"

// OpenCharters has the home's genesis learn the charters that the node has kept, and returns where it keeps them.
func (h *Home) OpenCharters(fs vfs.FS) (*charterdir.Dir, error) {
	return charterdir.Open(fs, h.Genesis, h.charterFolders()...)
}

// StoreOptions returns those of the home's store, which keeps in the home any charter that it recalls. The logger may be nil.
func (h *Home) StoreOptions(fs vfs.FS, log *slog.Logger) store.Options {
	storage := h.Config.Storage
	return store.Options{Keep: storage.Keep.Duration, Archive: storage.Archive, Cold: store.ColdOptions{Paths: storage.ColdPaths(), CheckDisk: h.CheckListedDisk}, Hot: storage.Hot.Duration, Logger: log, KeepCharters: func() error {
		dir, err := h.OpenCharters(fs)
		if err != nil {
			return err
		}
		return dir.KeepIfLacking(h.Genesis)
	}}
}

// loadCharters has the genesis go by the charters that count under the home's last order. The folders may have those of a branch that it gives up.
func (h *Home) loadCharters() error {
	if _, err := h.OpenCharters(vfs.Default); err != nil {
		return err
	}
	order, err := h.ObeyLastOrder()
	if err == nil && order.Era > 0 {
		_, err = h.OpenCharters(vfs.Default) // The earlier orders, and the commits of the kept branch, can be checked only now.
	}
	return err
}

// OpenCheckpoint is [Home.OpenCharters] for the folder beside a genesis file.
func OpenCheckpoint(genesisFile string, g *chain.Genesis) (*charterdir.Dir, error) {
	return charterdir.Open(vfs.Default, g, filepath.Join(filepath.Dir(genesisFile), ChartersDir))
}

// KeepCheckpoint writes the charters that a genesis knows into that folder, which whoever can read the genesis can then read too.
func KeepCheckpoint(genesisFile string, g *chain.Genesis) error {
	dir, err := OpenCheckpoint(genesisFile, g)
	if err != nil {
		return err
	}
	return errors.Join(dir.Keep(g), openLike(filepath.Join(filepath.Dir(genesisFile), ChartersDir), genesisFile))
}

// openLike lets the readers of a file into a folder, if that exists and is the caller's own.
func openLike(folder, file string) error {
	model, errModel := os.Stat(file)
	info, err := os.Stat(folder)
	if err = errors.Join(errModel, err); err == nil {
		if readers := model.Mode() & 0o044; info.Mode()&readers != readers {
			err = os.Chmod(folder, info.Mode()|readers|readers>>2)
		}
	}
	if errors.Is(err, os.ErrNotExist) || errors.Is(err, os.ErrPermission) {
		return nil
	}
	return err
}

// RoleUnder returns that of the node with a key.
func RoleUnder(ch *chain.Charter, key chain.PublicKey) Role {
	if ch.IndexOf(key) >= 0 {
		return Validator
	}
	return Follower
}

// DamagedCharters returns the files of links, orders and hand-overs that are.
func (h *Home) DamagedCharters() ([]string, error) {
	return h.DamagedChartersIn(vfs.Default, h.charterFolders()...)
}

// DamagedChartersIn is the same for copies of the home's folders.
func (h *Home) DamagedChartersIn(disk vfs.FS, folders ...string) ([]string, error) {
	paths, err := charterdir.Damaged(disk, h.Genesis, folders...)
	for ch := h.Genesis.CharterNumbered(1); ch != nil; ch = ch.Successor() {
		paths = append(paths, attestdir.Handovers{FS: disk, Folders: folders}.Damaged(ch)...)
	}
	return paths, err
}
