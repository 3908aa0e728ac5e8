package node

import (
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/protocol/signer"
	"github.com/barge-chain/barge/internal/storage/wal"
)

// checkRecordFormat refuses a validator's signing record that another release has written, and changes nothing.
func checkRecordFormat(h *home.Home, disk vfs.FS) error {
	if h.Role() != home.Validator {
		return nil
	}
	for _, path := range h.SigningLogs() {
		frames, err := wal.Read(disk, path)
		if err != nil {
			return err
		}
		if err := signer.CheckFormat(frames); err != nil {
			return err
		}
	}
	return nil
}

// openRecord opens a validator's signing record, and warns of what weakens it.
func openRecord(h *home.Home, disk vfs.FS, log *slog.Logger) (*wal.Mirror, [][]byte, error) {
	if h.StateDir() == h.Dir.Data() {
		log.Warn("both copies of the signing record are in data/, and would be lost with it: set storage.state_dir to a writable folder on another disk")
	}
	return h.OpenSigningLog(disk)
}
