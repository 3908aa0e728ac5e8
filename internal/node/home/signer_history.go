package home

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/durable"
)

// checkpointFile, in a signer's [Home.StateDir], has the last order that its node has passed on. That comes without what an [OrderFile] needs.
const checkpointFile = "checkpoint"

// OpenSignerHistory has the genesis go by the orders that a signer has verified. It returns the function
// that makes any new charters and orders durable, and that costs nothing if there are none.
func (h *Home) OpenSignerHistory(log *slog.Logger) (keep func() error, _ error) {
	path := filepath.Join(h.StateDir(), checkpointFile)
	if data, err := os.ReadFile(h.findStateFile(checkpointFile)); err == nil {
		checkpoint, err := chain.DecodeCheckpoint(data)
		if err == nil {
			err = h.Genesis.Recall(checkpoint)
		}
		if err != nil { // The record has the era, so nothing is signed until the node has shown that order again.
			log.Warn("the signer's checkpoint is damaged", "error", err)
		}
	} else if !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	charters, err := h.OpenCharters(vfs.Default)
	order, kept := h.Genesis.Obeyed()
	return func() error {
		if last, header := h.Genesis.Obeyed(); last != order || header != kept {
			if err := errors.Join(durable.MkdirAll(vfs.Default, h.StateDir()), writeWhole(path, h.Genesis.Checkpoint().Append(nil))); err != nil {
				return err
			}
			order, kept = last, header
		}
		return charters.Keep(h.Genesis)
	}, err
}
