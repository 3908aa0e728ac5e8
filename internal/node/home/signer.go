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
// A repeat copies everything afresh until the node has its new settings, since it may have signed meanwhile. After that it copies nothing.
func (h *Home) SplitOffSigner(dir Dir, address string) error {
	node, signer := h.Config, h.Config
	node.Signer.Address, signer.Signer.Listen, signer.Storage.StateDir = address, ListenAddress(address), ""
	signer.Storage.Cold = nil
	if signer.Signer.Address = ""; h.Config.Signer.Address == address && address != "" && h.sharesLinkKeyWith(dir) {
		return h.finishSplit(dir, signer)
	}
	if h.Config.Signer != (Signer{}) {
		return fmt.Errorf("%s is already a signer's home, or has a signer", h.Dir)
	}
	if err := node.Validate(); err != nil {
		return err
	}
	if err := h.claimForSigner(dir); err != nil {
		return err
	}
	if err := h.addSpareForSigner(); err != nil {
		return err
	}
	if err := h.copyForSigner(dir); err != nil {
		return err
	}
	if err := node.Write(h.Dir); err != nil {
		return err
	}
	if err := h.finishSplit(dir, signer); err != nil {
		return fmt.Errorf("%w: put that right, and run the same command again", err)
	}
	return nil
}

// claimPath returns the empty file that marks a folder as this node's unfinished copy, on which no signer has ever run.
func (h *Home) claimPath(dir Dir) (string, error) {
	link, err := ReadKey(h.Dir.Path(LinkKeyFile))
	if err != nil {
		return "", err
	}
	return dir.Path(fmt.Sprintf("unfinished-%.16s", link.Public())), nil
}

// claimForSigner takes an empty folder, or the one that it took last. Each gets a new link key, so an abandoned copy can never be finished.
func (h *Home) claimForSigner(dir Dir) error {
	if entries, _ := os.ReadDir(string(dir)); len(entries) > 0 {
		claim, err := h.claimPath(dir)
		_, claimErr := os.Stat(claim)
		if _, configErr := os.Stat(dir.Path(ConfigFile)); err != nil || claimErr != nil || !errors.Is(configErr, fs.ErrNotExist) {
			return fmt.Errorf("%s is not empty: choose another folder", dir)
		}
		keys := append(dir.keyFiles(anyUse), dir.Path(KeyFile), dir.Path(LinkKeyFile))
		return errors.Join(removeAll(keys), os.RemoveAll(dir.Path(ChartersDir)))
	}
	link := h.Dir.Path(LinkKeyFile)
	if err := os.MkdirAll(string(dir), 0o700); err != nil {
		return err
	}
	if err := errors.Join(removeAll([]string{link}), WriteKey(link, NewKey()), h.Dir.giveToOwner(link)); err != nil {
		return err
	}
	claim, err := h.claimPath(dir)
	if err != nil {
		return err
	}
	return errors.Join(os.WriteFile(claim, nil, 0o600), durable.SyncDir(vfs.Default, string(dir)))
}

// sharesLinkKeyWith reports whether a folder has this node's link key, which is copied last.
func (h *Home) sharesLinkKeyWith(dir Dir) bool {
	own, ownErr := ReadKey(h.Dir.Path(LinkKeyFile))
	copied, copyErr := ReadKey(dir.Path(LinkKeyFile))
	return ownErr == nil && copyErr == nil && own.Public() == copied.Public()
}

// finishSplit does whatever is left once the node has its new settings.
func (h *Home) finishSplit(dir Dir, signer Config) error {
	claim, err := h.claimPath(dir)
	if err == nil {
		err = removeAll([]string{claim})
	}
	if err != nil {
		return err
	}
	written, err := ReadConfig(dir)
	if errors.Is(err, fs.ErrNotExist) {
		written, err = signer, signer.Write(dir)
	}
	if err != nil {
		return err
	}
	if written.Signer.Listen == "" {
		return fmt.Errorf("%s is a node's home: name the signer's folder", dir)
	}
	for _, path := range h.Dir.keyFiles(Voting) {
		key, err := ReadKey(path)
		if errors.Is(err, fs.ErrNotExist) { // It is a link whose target has been erased.
			continue
		} else if err != nil {
			return err
		}
		if _, err := dir.findKey(Voting, key.Public()); err != nil {
			return fmt.Errorf("%s has no readable copy of %s, so no key was taken off the node", dir, path)
		}
	}
	return h.dropSignersFiles()
}

// dropSignersFiles removes from a node's home what its signer now has.
func (h *Home) dropSignersFiles() (err error) {
	logs, keys := h.SigningLogs(), h.Dir.keyFiles(Voting)
	for _, path := range keys {
		if failure := eraseTarget(path); !errors.Is(failure, fs.ErrNotExist) {
			err = errors.Join(err, failure)
		}
	}
	return errors.Join(err, removeAll(append(keys, logs[0], logs[1])), h.VoidNodeMarks())
}

// addSpareForSigner makes a network key for both homes if the present one votes too, since the first rotation will replace that.
func (h *Home) addSpareForSigner() (err error) {
	if _, hasSpare := h.SpareNetworkKey(); !hasSpare && h.Charter().IndexOfVoter(h.Key.Public()) >= 0 {
		_, err = h.Dir.AddKey(Network)
	}
	return err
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
	if err := durable.MkdirAll(vfs.Default, dir.Data()); err != nil {
		return err
	}
	if err := KeepCheckpoint(dir.Path(GenesisFile), h.Genesis); err != nil {
		return err
	}
	for to, from := range sources {
		data, err := os.ReadFile(from)
		if err == nil {
			err = writeWhole(to, data)
		} else if errors.Is(err, fs.ErrNotExist) {
			err = removeAll([]string{to}) // An earlier try may have copied it.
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
