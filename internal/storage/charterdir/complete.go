package charterdir

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
)

// Complete makes each folder suffice by itself, as after one was lost or restored. It also copies the files that other packages keep there.
// It writes nothing if the folders agree.
func (d *Dir) Complete(g *chain.Genesis) error {
	if err := d.Keep(g); err != nil {
		return err
	}
	for _, folder := range d.folders {
		names, err := d.fs.List(folder)
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			return fmt.Errorf("cannot read the charters: %w", err)
		}
		slices.Sort(names)
		for _, name := range names {
			if err := d.completeFile(name); err != nil {
				return err
			}
		}
	}
	return nil
}

func (d *Dir) completeFile(name string) error {
	if strings.HasSuffix(name, ".new") { // A write was interrupted.
		return nil
	}
	copies, err := d.read(name)
	if err != nil {
		return err
	} else if name == notesFile && !(areAlike(copies) && areWholeNotes(copies[0])) {
		return d.KeepNotes(distinct(d.notes))
	} else if areAlike(copies) {
		return nil
	}
	// Only its owner can tell which of two different copies is right.
	if held := slices.DeleteFunc(copies, func(data []byte) bool { return data == nil }); len(held) > 0 && areAlike(held) {
		return d.write(name, held[0])
	}
	return nil
}

func areWholeNotes(data []byte) bool { return bytes.Equal(data, encodeNotes(decodeNotes(data))) }

func distinct(notes []*chain.Change) (each []*chain.Change) {
	for _, note := range notes {
		if !slices.ContainsFunc(each, func(other *chain.Change) bool { return bytes.Equal(other.Append(nil), note.Append(nil)) }) {
			each = append(each, note)
		}
	}
	return each
}

// Damaged returns the copies of links, orders, commits and notes in some folders that are there, and prove nothing. [Dir.Complete] writes them again.
func Damaged(fs vfs.FS, g *chain.Genesis, folders ...string) (paths []string, _ error) {
	check := func(name string, isSound func([]byte) bool) error {
		copies, err := (&Dir{fs: fs, folders: folders}).read(name)
		for i, data := range copies {
			if data != nil && !isSound(data) {
				paths = append(paths, fs.PathJoin(folders[i], name))
			}
		}
		return err
	}
	var err error
	var earlier []chain.Link
	for ch := g.CharterNumbered(0); ch != nil && err == nil; ch = ch.Successor() { // The newest may have a link whose every copy is damaged.
		if ch.Number > 0 {
			earlier = append(earlier, ch.Link())
		}
		err = check(linkFile(ch.Number+1), func(data []byte) bool {
			l, err := chain.DecodeLink(data)
			if next := ch.Successor(); err == nil && (next == nil || !bytes.Equal(data, next.Link().Append(nil))) {
				err = g.Copy().Remember(append(earlier, l)...)
			}
			return err == nil || errors.Is(err, chain.ErrNewerVersion) || errors.Is(err, chain.ErrUnknownCharter)
		})
	}
	for _, o := range g.Orders() {
		if o.IsSigned() && err == nil {
			err = check(orderFile(o), func(data []byte) bool { return bytes.Equal(data, o.Append(nil)) })
		}
	}
	for _, file := range commitFiles {
		err = cmp.Or(err, check(file.name, func(data []byte) bool {
			proof, err := chain.DecodeBriefProof(data)
			if err == nil {
				_, err = g.Copy().CertifyOnItsBranch(proof)
			}
			return err == nil || errors.Is(err, chain.ErrUnknownCharter)
		}))
	}
	err = cmp.Or(err, check(notesFile, areWholeNotes))
	return paths, err
}
