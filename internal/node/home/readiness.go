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

// longestReadiness is [chain.Motion.ReadyFor] with the most newcomers. A signer does not know the proposal.
const longestReadiness = chain.CharterDelay + 4*chain.MaxValidators

// erasing is held while keys are erased, so that none goes between its note and its signature.
var erasing sync.Mutex

// NoteReadiness must succeed before a readiness is signed. It writes nothing for keys that no charter has had.
func (h *Home) NoteReadiness(r chain.Readiness) error {
	erasing.Lock()
	defer erasing.Unlock()
	heights, _ := h.readiness() // A damaged file is replaced.
	isNews := false
	for _, key := range []chain.PublicKey{r.Member.Key, r.Member.VotingKey} {
		if h.lastUse(key) != nil && heights[key] < r.Height {
			heights[key], isNews = r.Height, true
		}
	}
	if !isNews {
		return nil
	}
	return errors.Join(durable.MkdirAll(vfs.Default, h.StateDir()), WriteJSON(filepath.Join(h.StateDir(), readinessFile), heights))
}

func (h *Home) readiness() (map[chain.PublicKey]uint64, error) {
	heights := map[chain.PublicKey]uint64{}
	if err := ReadJSON(h.findStateFile(readinessFile), &heights); !errors.Is(err, fs.ErrNotExist) {
		return heights, err
	}
	return heights, nil
}
