// Package restorenote keeps the note that a node's disk is known to have gone back, so that the node is no witness of where the chain ends.
//
// There is a copy beside each copy of the signing record. docs/signing.md says what the note holds back.
package restorenote

import (
	"encoding/json"
	"errors"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/durable"
)

// Name is that of each copy.
const Name = "restored.json"

// foundName is that of an empty file beside a copy, which stands for [Note.Found]. So no damaged byte can change what the note holds back.
const foundName = Name + ".found"

// Note says since when a node has been no witness. The zero value is no note.
type Note struct {
	// Since is the lowest era that an order can have if it was made after the loss. Eras are dates, in seconds.
	Since chain.Era `json:"since"`
	// StoreOnly says that the node has only lost its store. A validator's signing record makes up for that.
	StoreOnly bool `json:"store_only,omitempty"`
	// Found says that the node has noticed the loss by itself. Otherwise barge restore has written the note.
	Found bool `json:"-"`
	// Written is when Since was read from the clock, by another clock that is never set.
	Written Moment `json:"written,omitzero"`
	// IsRaised says that an order from the future has moved Since: see [Kept.Redate].
	IsRaised bool `json:"raised,omitempty"`
}

// HoldsIn reports whether the note counts under the order of an era. An order that was made after the loss has given up all that the node may have had.
func (n Note) HoldsIn(era chain.Era) bool { return era < n.Since }

// Copies is the note in some folders.
type Copies struct {
	FS      vfs.FS
	Folders []string
}

// Read returns the strictest of the copies. One that cannot be read counts as a note of the present era, and the error says why.
func (c Copies) Read(present chain.Era) (note Note, err error) {
	for _, folder := range c.Folders {
		var found Note
		data, failure := durable.ReadFile(c.FS, c.FS.PathJoin(folder, Name))
		if errors.Is(failure, os.ErrNotExist) {
			continue
		} else if failure == nil {
			failure = json.Unmarshal(data, &found)
		}
		if failure != nil || found.Since == 0 {
			found, err = Note{Since: present}, errors.Join(err, errors.New(c.FS.PathJoin(folder, Name)+" cannot be read"), failure)
		}
		_, unmarked := c.FS.Stat(c.FS.PathJoin(folder, foundName))
		isFirst := note.Since == 0
		isStoreOnly, isFound := found.StoreOnly && (note.StoreOnly || isFirst), unmarked == nil && (note.Found || isFirst)
		if found.Since > note.Since {
			note = found
		}
		note.StoreOnly, note.Found = isStoreOnly, isFound
	}
	return note, err
}

// Write durably replaces every copy, or removes them if the note is zero.
func (c Copies) Write(note Note) (err error) {
	for _, folder := range c.Folders {
		if note == (Note{}) {
			err = errors.Join(err, c.remove(folder, Name))
			if err == nil {
				err = c.remove(folder, foundName)
			}
		} else {
			err = errors.Join(err, c.replace(folder, note))
		}
	}
	return err
}

func (c Copies) replace(folder string, note Note) error {
	data, err := json.Marshal(note)
	if err = errors.Join(err, durable.MkdirAll(c.FS, folder)); err != nil {
		return err
	}
	if note.Found {
		err = c.put(folder, foundName, nil)
	} else {
		err = c.remove(folder, foundName)
	}
	if err != nil {
		return err
	}
	return c.put(folder, Name, append(data, '\n'))
}

func (c Copies) put(folder, name string, data []byte) error {
	file, err := durable.Replace(c.FS, c.FS.PathJoin(folder, name), data)
	if err != nil {
		return err
	}
	return file.Close()
}

func (c Copies) remove(folder, name string) error {
	if err := c.FS.Remove(c.FS.PathJoin(folder, name)); errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return durable.SyncDir(c.FS, folder)
}

// Kept is a running node's note. It lasts as long as the process.
type Kept struct {
	Note
	// Copies has no folders if the note is lost with the process.
	Copies Copies
	// Present, unless it is nil, returns the era that an order would have if it were made now.
	Present func() chain.Era
	// Now may be nil too.
	Now func() Moment
}

// Take durably notes a loss that has been found under the order of an era.
func (k *Kept) Take(era chain.Era, storeOnly bool) error {
	return k.date(Note{Since: era + 1, StoreOnly: storeOnly, Found: true})
}

// TakeAsRestored is Take for a validator that has no signing record, and so must hold back as after barge restore.
func (k *Kept) TakeAsRestored(era chain.Era) error { return k.date(Note{Since: era + 1}) }

func (k *Kept) date(note Note) error {
	if k.Note = note; k.Present != nil {
		k.Since = max(k.Since, k.Present())
	}
	if k.Now != nil {
		k.Written = k.Now()
	}
	return k.Copies.Write(k.Note)
}

// Adopt durably takes over the note of a validator's signer, whose date may be zero, unless its own says as much.
func (k *Kept) Adopt(since chain.Era) error {
	if since == 0 || since <= k.Since && !k.StoreOnly && !k.Found {
		return nil
	}
	k.Note = Note{Since: since}
	return k.Copies.Write(k.Note)
}

// End removes the note, since the node has rejoined a live chain.
func (k *Kept) End() error {
	k.Note = Note{}
	return k.Copies.Write(k.Note)
}
