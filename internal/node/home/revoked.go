package home

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/durable"
)

// KeepRevocations writes a registry where it outlasts an empty or restored data/.
func (h *Home) KeepRevocations(r *chain.Registry) error {
	if err := durable.MkdirAll(vfs.Default, h.StateDir()); err != nil {
		return err
	}
	return writeWhole(filepath.Join(h.StateDir(), RevokedFile), r.Append(nil))
}

// Revocations returns the registry that was last kept, or nil if there is none.
func (h *Home) Revocations() (*chain.Registry, error) {
	path := h.findStateFile(RevokedFile)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	r, err := chain.DecodeRegistry(data)
	if err == nil {
		err = h.Genesis.VerifyPastRegistry(r)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return r, nil
}
