package home

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/internal/storage/durable"
)

// LinkKeyFile is the secret by which a node and its signer know each other. Both homes have it.
const LinkKeyFile = "signer.key"

// SplitOffSigner moves a stopped node's voting keys and signing record into a new home for a signer, and has the node dial that at an address.
//
// The signer's home does not run until its settings are written, which is after the node's. So no interruption leaves two that sign.
func (h *Home) SplitOffSigner(dir Dir, address string) error {
	node, signer := h.Config, h.Config
	node.Signer.Address, signer.Signer.Listen, signer.Storage.StateDir = address, ListenAddress(address), ""
	if signer.Signer.Address = ""; h.Config.Signer.Address == address && address != "" && h.isHalfSplitInto(dir) {
		if err := signer.Write(dir); err != nil {
			return err
		}
		return h.dropSignersFiles()
	}
	if h.Config.Signer != (Signer{}) {
		return fmt.Errorf("%s is already a signer's home, or has a signer", h.Dir)
	}
	if err := node.Validate(); err != nil {
		return err
	}
	if entries, _ := os.ReadDir(string(dir)); len(entries) > 0 {
		return fmt.Errorf("%s is not empty: choose another folder", dir)
	}
	if err := h.addKeysForSigner(); err != nil {
		return err
	}
	if err := h.copyForSigner(dir); err != nil {
		return err
	}
	if err := node.Write(h.Dir); err != nil {
		return err
	}
	if err := signer.Write(dir); err != nil {
		return errors.Join(err, h.Config.Write(h.Dir))
	}
	return h.dropSignersFiles()
}

// isHalfSplitInto reports whether a folder has this node's link key, which is copied last, and no settings.
func (h *Home) isHalfSplitInto(dir Dir) bool {
	_, err := os.Stat(dir.Path(ConfigFile))
	own, ownErr := ReadKey(h.Dir.Path(LinkKeyFile))
	copied, copyErr := ReadKey(dir.Path(LinkKeyFile))
	return errors.Is(err, fs.ErrNotExist) && ownErr == nil && copyErr == nil && own.Public() == copied.Public()
}

// dropSignersFiles removes from a node's home what its signer now has.
func (h *Home) dropSignersFiles() (err error) {
	logs, keys := h.SigningLogs(), h.Dir.keyFiles(Voting)
	for _, path := range keys {
		err = errors.Join(err, eraseTarget(path))
	}
	return errors.Join(err, removeAll(append(keys, logs[0], logs[1])), h.VoidNodeMarks())
}

// addKeysForSigner makes those that both homes need. If the network key votes too, the first rotation will replace it.
func (h *Home) addKeysForSigner() error {
	if _, err := os.Stat(h.Dir.Path(LinkKeyFile)); errors.Is(err, fs.ErrNotExist) {
		if err := WriteKey(h.Dir.Path(LinkKeyFile), NewKey()); err != nil {
			return err
		}
	}
	if _, hasSpare := h.SpareNetworkKey(); !hasSpare && h.Charter().IndexOfVoter(h.Key.Public()) >= 0 {
		if _, err := h.Dir.AddKey(Network); err != nil {
			return err
		}
	}
	return h.Dir.giveToOwner(h.Dir.Path(LinkKeyFile))
}

func (h *Home) copyForSigner(dir Dir) error {
	logs := h.SigningLogs()
	sources := map[string]string{dir.SigningLog(): logs[0], dir.Path(SigningCopyFile): logs[1]}
	for _, file := range []string{GenesisFile, TicketFile, OrderFile, h.Config.Fork.ChosenBlock} {
		if file != "" && !filepath.IsAbs(file) {
			sources[dir.Path(file)] = h.Dir.Path(file)
		}
	}
	sources[filepath.Join(dir.Data(), OrderFile)] = h.findStateFile(OrderFile) // A peer may have passed on a later one.
	if err := errors.Join(os.MkdirAll(string(dir), 0o700), durable.MkdirAll(vfs.Default, dir.Data())); err != nil {
		return err
	}
	if err := KeepCheckpoint(dir.Path(GenesisFile), h.Genesis); err != nil {
		return err
	}
	for to, from := range sources {
		data, err := os.ReadFile(from)
		if err == nil {
			err = writeWhole(to, data)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	for _, from := range append(h.Dir.keyFiles(anyUse), h.Dir.Path(KeyFile), h.Dir.Path(LinkKeyFile)) {
		name, _ := filepath.Rel(string(h.Dir), from)
		key, err := ReadKey(from)
		if name == KeyFile {
			key, err = h.readOwnKey()
		}
		if err == nil {
			err = durable.MkdirAll(vfs.Default, filepath.Dir(dir.Path(name)))
		}
		if err == nil {
			err = WriteKey(dir.Path(name), key)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// removeAll durably removes those files that exist.
func removeAll(paths []string) error {
	for _, path := range paths {
		err := os.Remove(path)
		if err == nil {
			err = durable.SyncDir(vfs.Default, filepath.Dir(path))
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
