package migration

import (
	"github.com/barge-chain/barge/internal/storage/store/internal/folder"
	"github.com/barge-chain/barge/internal/storage/store/internal/labelfile"
	"github.com/barge-chain/barge/internal/storage/store/internal/parts"
)

// Relabel migrates the formats 9 and 10. It replaces the label, and the next batch replaces the state. The other records are read as they are.
// It comes before any other write, since the new label is what makes their releases refuse the store.
func Relabel(s *parts.Set, from string, l labelfile.Label) error {
	s.Fuse.Logger.Info("migrating the store", "from", from, "to", folder.Format)
	return finish(s, l)
}

func finish(s *parts.Set, l labelfile.Label) error {
	if err := s.Labels.Replace(folder.Format, l); err != nil {
		return err
	}
	s.Fuse.Logger.Info("migrated the store; earlier releases now refuse it", "format", folder.Format)
	return nil
}
