package catchup

import "github.com/barge-chain/barge/internal/storage/store"

// rebuild is what a Syncer knows of a store that is rebuilding its index. The
// store has its blocks, so none is fetched meanwhile. It lacks only headers, and
// those come by the same descent as before a rebase.
type rebuild struct {
	store.Rebuild
	stepping bool // the store has been asked for a step, and has not yet reported
}

// Rebuilding reports whether the store was rebuilding its index at the last [Syncer.NoteRebuild].
func (s *Syncer) Rebuilding() bool { return s.rebuild.Stage != "" }

// NoteRebuild reports how far the store's rebuild has come: at the start, and
// after each [Actions.StepRebuild]. The zero value means that the index is whole.
func (s *Syncer) NoteRebuild(progress store.Rebuild) {
	s.rebuild, s.descent, s.chunks, s.changed = rebuild{Rebuild: progress}, nil, nil, true
	if progress.Stage == store.FetchingHeaders {
		s.descent = &descent{progress.Missing.Height, progress.Missing.Hash}
	}
}

// assistRebuild fetches the headers that the store waits for, or else has it take a step.
func (s *Syncer) assistRebuild() {
	if s.descent != nil {
		if s.linkHeaders(); s.descent.next > s.tip {
			s.requestHeaders()
			return
		}
	}
	if !s.rebuild.stepping {
		s.rebuild.stepping, s.out.StepRebuild = true, true
	}
}
