package home

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/barge-chain/barge/chain"
)

// KeepRevocations writes a registry beside the node's key, where it outlasts an empty or restored data/.
func (h *Home) KeepRevocations(r *chain.Registry) error {
	return writeWhole(h.Dir.Path(RevokedFile), r.Append(nil))
}

// Revocations returns the registry that was last kept, or nil if there is none.
func (h *Home) Revocations() (*chain.Registry, error) {
	path := h.Dir.Path(RevokedFile)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	r, err := chain.DecodeRegistry(data)
	if err == nil {
		err = h.Genesis.VerifyRegistry(r)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return r, nil
}
