package home

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/barge-chain/barge/chain"
)

// KeysFolder holds a validator's keys other than [KeyFile], each in a file that is named after its use and its public key.
const KeysFolder = "keys"

// KeyUse is what a key in the [KeysFolder] is for.
type KeyUse string

// The uses of a key.
const (
	Voting KeyUse = "voting"
)

// KeyPath returns the file of a key in the [KeysFolder].
func (d Dir) KeyPath(use KeyUse, public chain.PublicKey) string {
	return filepath.Join(d.Path(KeysFolder), fmt.Sprintf("%s-%.16s.key", use, public))
}

// keyFiles lists the files of the keys that have a use, or any if that is "*".
func (d Dir) keyFiles(use KeyUse) (paths []string) {
	names, _ := fs.Glob(os.DirFS(d.Path(KeysFolder)), string(use)+"-*.key") // The pattern is sound.
	for _, name := range names {
		paths = append(paths, filepath.Join(d.Path(KeysFolder), name))
	}
	return paths
}

// VotingKey finds a voting key. It reads the file each time, since a key may be added while the node runs.
func (h *Home) VotingKey(public chain.PublicKey) (chain.PrivateKey, error) {
	if h.Key.Public() == public { // A genesis may give a validator one key for both uses.
		return h.Key, nil
	}
	path := h.Dir.KeyPath(Voting, public)
	key, err := ReadKey(path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && key.Public() != public {
		err = fmt.Errorf("the voting key %s is not in %s: put that file back and restart, or have a charter replace the key", public, path)
	}
	return key, err
}
