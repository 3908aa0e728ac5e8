package home

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
)

// charterFolders returns those that hold the charters. The first is in the store, so that a copy of a store can be read with the genesis alone.
// The one in data/ is a signer's, which has no store. A node has it only if an earlier release made it.
func (h *Home) charterFolders() []string {
	inStore, inData, inState := filepath.Join(h.Dir.Store(), ChartersDir), filepath.Join(h.Dir.Data(), ChartersDir), filepath.Join(h.StateDir(), ChartersDir)
	if h.Config.Signer.Listen != "" {
		return slices.Compact([]string{inData, inState})
	}
	if _, err := os.Stat(inData); errors.Is(err, fs.ErrNotExist) {
		return []string{inStore, inState}
	}
	return slices.Compact([]string{inStore, inData, inState})
}
