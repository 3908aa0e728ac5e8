package home

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/barge-chain/barge/internal/protocol/signer"
)

// SignerLocksFile is in data/. It names the blocks on which the node last knew its remote signer to be locked, so that an order can name them.
const SignerLocksFile = "signer-locks.json"

func (d Dir) signerLocks() string { return filepath.Join(d.Data(), SignerLocksFile) }

// NoteSignerLocks overwrites that file, and does not sync it. After a power cut the signer tells the node again.
func (d Dir) NoteSignerLocks(locks []signer.LockedBlock) error {
	data, err := json.Marshal(locks)
	if err != nil {
		return err
	}
	file, err := os.OpenFile(d.signerLocks(), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(data) // A kill then leaves only a tail, which a reader ignores.
	return errors.Join(err, file.Truncate(int64(len(data))), file.Close())
}

// SignerLocks returns what was noted last. A power cut may have left nothing, or an earlier note.
func (d Dir) SignerLocks() (locks []signer.LockedBlock, _ error) {
	file, err := os.Open(d.signerLocks())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	if json.NewDecoder(file).Decode(&locks) != nil {
		return nil, nil
	}
	return locks, nil
}
