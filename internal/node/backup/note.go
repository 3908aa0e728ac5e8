package backup

import (
	"slices"

	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/storage/filetree"
	"github.com/barge-chain/barge/internal/storage/restorenote"
)

// leaveNote writes the note of a restore, unless the store has survived. It goes before every file of the backup,
// so that no node can start on restored files without it.
//
// A signing record that has survived shows how far a validator had come. It says nothing of a follower that once was one, so the note is then about the store.
func (r *restorer) leaveNote(b *Backup) error {
	names, err := filetree.List(r.fs, r.Dir.Store(), nil)
	if err != nil || len(names) > 0 && !slices.Contains(names, home.RestoringFile) {
		return err
	}
	h := home.Home{Dir: r.Dir, Config: r.Config}
	hasRecord, err := r.hasRecord(&h)
	if err != nil {
		return err
	}
	copies, note := h.RestoreNote(), restorenote.Note{Since: max(home.PresentEra(), b.Era+1), StoreOnly: hasRecord, Written: home.ThisMoment()}
	copies.FS = r.fs
	if earlier, _ := copies.Read(note.Since); hasRecord && earlier.Since > 0 && !earlier.StoreOnly { // The record is itself a lost one.
		note = restorenote.Note{Since: earlier.Since, Written: earlier.Written}
	}
	return copies.Write(note)
}

// hasRecord reports whether the node still has a copy of its signing record, or the settings that name its signer.
// That signer has a note of its own if it is restored.
func (r *restorer) hasRecord(h *home.Home) (bool, error) {
	logs := h.SigningLogs()
	traces := logs[:]
	if r.Config.Signer.Address != "" {
		traces = []string{r.Dir.Path(home.ConfigFile)}
	}
	for _, path := range traces {
		if found, err := exists(r.fs, path); found || err != nil {
			return found, err
		}
	}
	return false, nil
}
