package catfile

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/barge-chain/barge/internal/storage/store/internal/folder"
	"github.com/barge-chain/barge/internal/storage/store/internal/ledger"
	"github.com/barge-chain/barge/internal/storage/store/internal/segfile"
)

// CopyEntry writes the entry of a block from what the index holds of it. A block
// that has been pruned or skipped, or whose certificate is lost, gets none.
func (c *Catalog) CopyEntry(height uint64) error {
	e, err := c.EntryOf(height)
	if e == nil {
		return err
	}
	return c.InsertEntry(e)
}

// InsertEntry writes an entry below the tip. Before the first in a file, it writes the others that the file has lost.
// The survey goes by the length of a file and by its last entry, so this one could hide from it that they are missing.
func (c *Catalog) InsertEntry(e *Entry) error {
	number, st := e.Header.Height/EntriesPerFile, c.ledger.State()
	if c.isOpen(number) {
		return c.Write(e)
	}
	present, err := c.Present(number, false)
	if err != nil {
		return err
	}
	for height := max(number*EntriesPerFile, st.Kept); height < (number+1)*EntriesPerFile && height <= max(st.Cataloged, e.Header.Height); height++ {
		if present[height%EntriesPerFile] || height == e.Header.Height {
			continue
		}
		lost, err := c.EntryOf(height)
		if lost != nil {
			err = c.Add(lost)
		}
		if err != nil {
			return err
		}
	}
	return c.Write(e)
}

// EntryOf makes the entry of a block from the index. It returns nil if that is not held with its certificate.
func (c *Catalog) EntryOf(height uint64) (*Entry, error) {
	proof, err := c.ledger.Proof(height)
	if folder.IsAbsent(err) || errors.Is(err, folder.ErrDamaged) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	l, err := c.ledger.Layout(height)
	if err != nil {
		return nil, err
	}
	return NewEntry(proof, l, c.ledger.Bounds()), nil
}

// CheckEntry fails with [folder.ErrDamaged] if a block lacks an entry that was once durable.
func (c *Catalog) CheckEntry(height uint64) error {
	if height > c.ledger.State().Cataloged {
		return nil
	}
	if e, err := c.Read(height); e != nil || err != nil {
		return err
	}
	return cmp.Or(c.ledger.Pruned(height), fmt.Errorf("the entry of block %d in %s: %w", height, c.Path(height/EntriesPerFile), folder.ErrDamaged))
}

// RepairEntry writes a block's entry again if it is damaged or missing.
func (c *Catalog) RepairEntry(height uint64) error {
	e, unread := c.Read(height)
	if e != nil && !e.IsSkipped() || unread != nil && !folder.Repairable(unread) {
		return unread
	}
	// The file that is open may no longer be the one under its name.
	if err := c.CloseFile(); err != nil {
		return err
	}
	if unread == nil {
		return c.CopyEntry(height)
	}
	// An entry that the disk cannot read is written again too, which may repair its sector.
	e, err := c.EntryOf(height)
	if e == nil {
		return err
	}
	return c.Add(e)
}

// DisownEntries durably marks as skipped the entries that the catalog still has of the pruned blocks in [from, kept).
// A rebuild would take those blocks for held, and their repairs would go to segments below the floor, which a start deletes.
// The entries stay, since they may have the only copies of their headers outside the index.
func (c *Catalog) DisownEntries(from, kept uint64) error {
	later, err := c.ledger.FirstLayout(kept)
	if err != nil {
		return err
	}
	var shelf ledger.Shelver
	for from < kept {
		e, err := c.Read(from)
		if e == nil && err == nil {
			e, err = c.First(from)
		}
		if err != nil {
			return err
		} else if e == nil || e.Header.Height >= kept {
			break
		}
		e.Layout, from = segfile.Layout{Floor: later.Floor}, e.Header.Height+1
		places, err := shelf.Places(c.index, e.Header)
		if err != nil {
			return err
		}
		e.Layout.Runs = segfile.RunsOf(e.Header, places)
		if err := c.Write(e); err != nil {
			return err
		}
	}
	return c.Sync()
}
