package home

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/durable"
)

// The names of a fork's evidence have its height and, once it is settled, the order's era.
const forkFile, settledForkFile = "fork-%d.json", "fork-%d-settled-by-%d.json"

// Fork returns the file in which the node keeps the evidence of a fork at a height.
func (d Dir) Fork(height uint64) string {
	return filepath.Join(d.Data(), fmt.Sprintf(forkFile, height))
}

// Forks returns the paths of all files whose names begin like such a file's. The draft of a write that failed also shows that the node has seen a fork.
func (d Dir) Forks() (paths []string, err error) {
	entries, err := os.ReadDir(d.Data())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		_, isSettled := ForkSettledBy(entry.Name())
		if _, err := fmt.Sscanf(entry.Name(), forkFile, new(uint64)); err == nil || isSettled {
			paths = append(paths, filepath.Join(d.Data(), entry.Name()))
		}
	}
	return paths, err
}

// ForkSettledBy returns the era that [Dir.SettleFork] has put in a file's name, if it has.
func ForkSettledBy(path string) (era chain.Era, isSettled bool) {
	_, err := fmt.Sscanf(filepath.Base(path), settledForkFile, new(uint64), &era)
	return era, err == nil
}

// SettleFork records in a file's name that an order has settled its fork. That outlasts damage to the content,
// and keeps the evidence of a later fork at that height from taking its place. It replaces no file.
func (d Dir) SettleFork(path string, height uint64, era chain.Era) error {
	if _, isSettled := ForkSettledBy(path); isSettled {
		return nil
	}
	settled := filepath.Join(d.Data(), fmt.Sprintf(settledForkFile, height, era))
	if _, err := os.Lstat(settled); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return errors.Join(os.Rename(path, settled), durable.SyncDir(vfs.Default, d.Data()))
}
