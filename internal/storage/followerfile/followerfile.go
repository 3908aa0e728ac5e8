// Package followerfile keeps the list of the followers that a validator has lately heard from.
//
// The list is needed after a restore, and backups take different parts of a home. So there is a
// copy in each of several folders, and a start goes by all that any of them names.
package followerfile

import (
	"encoding/json"
	"errors"
	"os"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/durable"
)

// Name is that of each copy.
const Name = "followers.json"

// Follower is one entry of the list.
type Follower struct {
	Key  chain.PublicKey `json:"key,omitzero"`
	Name string          `json:"name"`
	Seen time.Duration   `json:"seen"` // the chain's [chain.Header.Uptime] when it was heard
}

// Lost stands for those whom a list named, if no copy of it can be read. Nobody has its key, so it is never heard.
const Lost = "lost-record"

// Copies is the list in some folders.
type Copies struct {
	FS      vfs.FS
	Folders []string
}

// Read returns each follower that any copy names. If there are copies and none can be read, it returns
// the one follower [Lost], seen at an uptime, and why. Without any copy the list is empty.
func (c Copies) Read(uptime time.Duration) (all []Follower, err error) {
	var isRead bool
	for _, folder := range c.Folders {
		var list []Follower
		data, failure := durable.ReadFile(c.FS, c.FS.PathJoin(folder, Name))
		if failure == nil {
			failure = json.Unmarshal(data, &list)
		}
		if failure != nil {
			if !errors.Is(failure, os.ErrNotExist) {
				err = errors.Join(err, failure)
			}
			continue
		}
		isRead = true
		for _, f := range list {
			if i := slices.IndexFunc(all, func(known Follower) bool { return known.Key == f.Key }); i >= 0 {
				all[i].Seen = max(all[i].Seen, f.Seen)
			} else {
				all = append(all, f)
			}
		}
	}
	if err != nil && !isRead {
		return []Follower{{Name: Lost, Seen: uptime}}, err
	}
	return all, nil
}

// Write durably replaces every copy that it can. It creates no folder.
func (c Copies) Write(list []Follower) error {
	data, err := json.Marshal(append([]Follower{}, list...))
	if err != nil {
		return err
	}
	for _, folder := range c.Folders {
		file, failure := durable.Replace(c.FS, c.FS.PathJoin(folder, Name), append(data, '\n'))
		if failure == nil {
			failure = file.Close()
		}
		err = errors.Join(err, failure)
	}
	return err
}
