package home

import (
	"errors"
	"io/fs"
	"path/filepath"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/durable"
)

// A proposal may bring a retired key back. Once that key has signed its readiness, the charter can be announced without it,
// so it must not be erased for as long as that signature counts.

// readinessFile, in [Home.StateDir], has the last height at which each such key has signed.
const readinessFile = "readiness.json"

// everyKey stands there for the notes that were lost.
var everyKey chain.PublicKey

// longestReadiness is [chain.Motion.ReadyFor] with the most newcomers. A signer does not know the proposal.
const longestReadiness = chain.CharterDelay + 4*chain.MaxValidators

// erasing is held while keys are erased, so that none goes between its note and its signature.
var erasing sync.Mutex

// NoteReadiness must succeed before a readiness is signed. It writes nothing for keys that no charter has had.
func (h *Home) NoteReadiness(r chain.Readiness) error {
	erasing.Lock()
	defer erasing.Unlock()
	heights, err := h.readiness(r.Height)
	if err != nil {
		return err
	}
	isNews := false
	for _, key := range []chain.PublicKey{r.Member.Key, r.Member.VotingKey} {
		if h.lastUse(key) != nil && heights[key] < r.Height {
			heights[key], isNews = r.Height, true
		}
	}
	if !isNews {
		return nil
	}
	return h.writeReadiness(heights)
}

// readiness returns the notes. If they cannot be read, any key may have signed until now, and it notes that in their place.
func (h *Home) readiness(now uint64) (heights map[chain.PublicKey]uint64, _ error) {
	switch err := ReadJSON(h.findStateFile(readinessFile), &heights); {
	case errors.Is(err, fs.ErrNotExist):
		return map[chain.PublicKey]uint64{}, nil
	case err == nil && heights != nil:
		return heights, nil
	}
	heights = map[chain.PublicKey]uint64{everyKey: now}
	return heights, h.writeReadiness(heights)
}

func (h *Home) writeReadiness(heights map[chain.PublicKey]uint64) error {
	return errors.Join(durable.MkdirAll(vfs.Default, h.StateDir()), WriteJSON(filepath.Join(h.StateDir(), readinessFile), heights))
}
