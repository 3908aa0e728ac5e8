package backup

import (
	"slices"

	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/storage/filetree"
	"github.com/barge-chain/barge/internal/storage/restorenote"
)

// leaveNote writes the note of a restore, unless something has survived that shows how far the node had come. It goes before
// every file of the backup, so that no node can start on restored files without it.
func (r *restorer) leaveNote(b *Backup) error {
	if survived, err := r.hasSurvived(); survived || err != nil {
		return err
	}
	h := home.Home{Dir: r.Dir, Config: r.Config}
	copies := h.RestoreNote()
	copies.FS = r.fs
	return copies.Write(restorenote.Note{Since: max(home.PresentEra(), b.Era+1)})
}

// hasSurvived reports whether the node still has a store, a copy of its signing record, or the settings that name its signer.
// That signer has a note of its own if it is restored.
func (r *restorer) hasSurvived() (bool, error) {
	h := home.Home{Dir: r.Dir, Config: r.Config}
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
	names, err := filetree.List(r.fs, r.Dir.Store(), nil)
	return len(names) > 0 && !slices.Contains(names, home.RestoringFile), err
}
