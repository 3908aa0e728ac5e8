package attestdir

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/durable"
)

// Endorsements is a folder with a file for each quorum's [chain.Endorsement], which is followed by its SHA-256.
// They are kept for good, since nobody signs one again after the next order, or once the keys are erased.
type Endorsements struct {
	FS     vfs.FS
	Folder string
}

// All returns those that are intact, by rising era. The others can be copied from peers again.
func (d Endorsements) All() (all []chain.Endorsement, failure error) {
	names, err := d.FS.List(d.Folder)
	if !errors.Is(err, os.ErrNotExist) {
		failure = err
	}
	for _, name := range slices.Sorted(slices.Values(names)) {
		data, err := durable.ReadFile(d.FS, d.FS.PathJoin(d.Folder, name))
		failure = errors.Join(failure, err)
		if end := len(data) - len(chain.Hash{}); end > 0 && chain.Sum(data[:end]) == chain.Hash(data[end:]) {
			if e, err := chain.DecodeEndorsement(data[:end]); err == nil && name == endorsementFile(e) {
				all = append(all, e)
			}
		}
	}
	return all, failure
}

func endorsementFile(e chain.Endorsement) string {
	return fmt.Sprintf("%020d-%.16s-%d-%.16s", e.Era, e.Order, e.Charter, e.CharterID)
}

// Keep durably stores one that has been verified.
func (d Endorsements) Keep(e chain.Endorsement) error {
	if err := durable.MkdirAll(d.FS, d.Folder); err != nil {
		return err
	}
	data := e.Append(nil)
	sum := chain.Sum(data)
	file, err := durable.Replace(d.FS, d.FS.PathJoin(d.Folder, endorsementFile(e)), append(data, sum[:]...))
	if err != nil {
		return err
	}
	return file.Close()
}
