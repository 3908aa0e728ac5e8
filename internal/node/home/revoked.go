package home

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/durable"
)

// earlierRevocations names the files of registries that have revocations which [RevokedFile] lacks, since an order gave their blocks up.
const earlierRevocations = "revoked-%s.bin"

// KeepRevocations writes a registry where it outlasts an empty or restored data/. It loses no revocation that has been kept.
func (h *Home) KeepRevocations(r *chain.Registry) error {
	if err := durable.MkdirAll(vfs.Default, h.StateDir()); err != nil {
		return err
	}
	path := filepath.Join(h.StateDir(), RevokedFile)
	data, err := os.ReadFile(path)
	if old, damage := chain.DecodeRegistry(data); damage == nil && len(slices.DeleteFunc(old.Revoked, r.IsRevoked)) > 0 {
		err = writeWhole(filepath.Join(h.StateDir(), fmt.Sprintf(earlierRevocations, chain.Sum(data))), data)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return writeWhole(path, r.Append(nil))
}

// Revocations returns the registries that have been kept, also if some others cannot be read.
func (h *Home) Revocations() (kept []*chain.Registry, failures error) {
	for _, last := range slices.Compact(h.stateFiles(RevokedFile)) {
		folder := filepath.Dir(last)
		earlier, _ := fs.Glob(os.DirFS(folder), fmt.Sprintf(earlierRevocations, "*")) // It fails only for a bad pattern.
		for _, name := range append(earlier, RevokedFile) {
			if r, err := h.readRevocations(filepath.Join(folder, name)); err == nil {
				kept = append(kept, r)
			} else if !errors.Is(err, fs.ErrNotExist) {
				failures = errors.Join(failures, fmt.Errorf("%s: %w", filepath.Join(folder, name), err))
			}
		}
	}
	return kept, failures
}

func (h *Home) readRevocations(path string) (*chain.Registry, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	r, err := chain.DecodeRegistry(data)
	if err != nil {
		return nil, err
	}
	return r, h.Genesis.VerifyRevocations(r)
}
