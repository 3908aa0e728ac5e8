package node

import (
	"errors"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/protocol/signer"
	"github.com/barge-chain/barge/internal/storage/restorenote"
	"github.com/barge-chain/barge/internal/storage/wal"
)

// checkRecordFormat refuses a validator's signing record that another release has written, and changes nothing.
func checkRecordFormat(h *home.Home, disk vfs.FS) error {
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

// localVault has the voting keys and the signing record of a home. It opens the record when the node first is a validator.
type localVault struct {
	*signer.Keeper
	record *wal.Mirror // nil until then
}

func newLocalVault(h *home.Home, disk vfs.FS, log *slog.Logger) *localVault {
	v := &localVault{}
	v.Keeper = signer.NewKeeper(h.VotingKey, func() (_ signer.MarkedLog, frames [][]byte, err error) {
		v.record, frames, err = openRecord(h, disk, log)
		return v.record, frames, err
	})
	v.NoteReadiness = h.NoteReadiness
	return v
}

func (v *localVault) Close() error {
	if v.record == nil {
		return nil
	}
	return v.record.Close()
}

// openRestoreNote returns the note of a restore, for a start under the order of an era. One that cannot be read is written again, so that a later order can end it.
func openRestoreNote(h *home.Home, era chain.Era, log *slog.Logger) *restorenote.Kept {
	kept := &restorenote.Kept{Copies: h.RestoreNote(), Present: home.PresentEra, Now: home.ThisMoment}
	var err error
	if kept.Note, err = kept.Copies.Read(home.PresentEra()); err != nil {
		log.Warn("this home counts as restored until it has rejoined the chain", "error", errors.Join(err, kept.Copies.Write(kept.Note)).Error())
	}
	if isRedated, err := kept.Redate(era); isRedated {
		log.Warn("a clock was wrong at this home's restore or at the last order, so only an order from this era on counts as made since", "era", kept.Since, "error", err)
	}
	return kept
}

// openRecord opens a validator's signing record, and warns of what weakens it.
func openRecord(h *home.Home, disk vfs.FS, log *slog.Logger) (*wal.Mirror, [][]byte, error) {
	if h.StateDir() == h.Dir.Data() {
		log.Warn("both copies of the signing record are in data/, and would be lost with it: set storage.state_dir to a writable folder on another disk")
	}
	mark, err := h.Mark()
	if err != nil {
		log.Warn("no start of this validator can be proved, so each counts as a reboot: set RUNTIME_DIRECTORY to a folder of its own on a tmpfs", "error", err)
	} else {
		mark.FS = disk
	}
	record, frames, err := h.OpenSigningLog(disk, mark)
	if err == nil && !record.Proved() && !record.Created() {
		log.Info("nothing proves the signing record current, as after a reboot: this validator first hears a third of the others that can prove theirs, or else all")
	}
	return record, frames, err
}
