// Package charterdir keeps a chain's charters for good, and the notes that prepare the next one:
//
//	1.link, 2.link…  each charter's [chain.Link]
//	HASH.given-up    the link of one that an order has voided, by its header's hash
//	ERA.order        each signed order that the node has gone by
//	expiry           a commit that shows which have expired: [chain.Genesis.LastExpiry]
//	beginning        a commit of the last of them, once it has one: [chain.Genesis.Beginning]
//	notes            for each note: length u32 | [chain.Change]
//
// A node has two such folders. One is with its blocks, which cannot be checked without it. The other outlasts
// them, so that a node which has lost its data does not go back to validators that have retired. Either is enough.
// A link proves itself and a note is checked before use, so a damaged file is only a missing one.
package charterdir

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/durable"
	"github.com/barge-chain/barge/internal/storage/sectors"
)

const notesFile, linkName = "notes", "%d.link"

// Dir is all the folders of one node. The zero Dir keeps everything in memory. It is not safe for concurrent use.
type Dir struct {
	fs      vfs.FS
	folders []string
	kept    []*chain.Charter // those after the first that all folders have
	last    uint64           // the highest number whose file may have a genuine link
	found   uint64           // how many charters some folder had at the start
	orders  []chain.Order    // that all folders have
	notes   []*chain.Change

	commits [len(commitFiles)]*chain.Certificate // that all folders have; nil if none has the file, and empty if they are to be written anew
}

// Open has g learn the charters in some folders, which need not exist. It writes nothing.
func Open(fs vfs.FS, g *chain.Genesis, folders ...string) (*Dir, error) {
	d := &Dir{fs: fs, folders: folders}
	if err := d.recall(g); err != nil {
		return nil, err
	}
	copies, err := d.read(notesFile)
	for _, data := range copies {
		d.notes = append(d.notes, decodeNotes(data)...)
	}
	return d, err
}

// commitFile is the file of a commit that shows something of the charters.
type commitFile struct {
	name   string
	wanted func(*chain.Genesis) chain.Certified
}

var commitFiles = [...]commitFile{{"expiry", (*chain.Genesis).LastExpiry}, {"beginning", (*chain.Genesis).Beginning}}

func encodeCommit(c chain.Certified) []byte {
	if c.IsZero() {
		return nil
	}
	return c.Proof().AppendBrief(nil)
}

// keepCommits must follow the links, since the next link takes the place of a beginning as the proof.
func (d *Dir) keepCommits(commits []chain.Certified) (err error) {
	for i, c := range commits {
		switch {
		case c.Certificate() == d.commits[i]:
		case c.IsZero():
			err = d.remove(commitFiles[i].name)
		default:
			err = d.write(commitFiles[i].name, encodeCommit(c))
		}
		if err != nil {
			return err
		}
		d.commits[i] = c.Certificate()
	}
	return nil
}

func linkFile(number uint64) string { return fmt.Sprintf(linkName, number) }

// read returns a file's content in each folder, or nil where it is missing.
func (d *Dir) read(name string) (copies [][]byte, _ error) {
	for _, folder := range d.folders {
		data, _, err := sectors.ReadFile(d.fs, d.fs.PathJoin(folder, name))
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			return nil, fmt.Errorf("cannot read the charters: %w", err)
		}
		copies = append(copies, data)
	}
	return copies, nil
}

func decodeNotes(data []byte) (notes []*chain.Change) {
	for len(data) >= 4 {
		end := min(4+int(binary.BigEndian.Uint32(data)), len(data))
		if note, err := chain.DecodeChange(data[4:end]); err == nil {
			notes = append(notes, note)
		}
		data = data[end:]
	}
	return notes
}

// Keep makes the folders hold g's history, durably. It costs nothing if they do.
func (d *Dir) Keep(g *chain.Genesis) error {
	var commits [len(commitFiles)]chain.Certified // These are read first, so that their links are among those below.
	for i, file := range commitFiles {
		commits[i] = file.wanted(g)
	}
	for n := len(d.kept); n > 0 && !counts(g, d.kept[n-1]); n-- {
		d.kept = d.kept[:n-1]
	}
	for ; d.last > g.NewestCharter().Number; d.last-- { // An order has voided it.
		if err := d.setAside(g, d.last); err != nil {
			return err
		}
		if err := d.remove(linkFile(d.last)); err != nil {
			return err
		}
	}
	for ch := g.CharterNumbered(uint64(len(d.kept)) + 1); ch != nil; ch = ch.Successor() {
		if err := d.setAside(g, ch.Number); err != nil {
			return err
		}
		d.last = max(d.last, ch.Number)
		if err := d.write(linkFile(ch.Number), ch.Link().Append(nil)); err != nil {
			return err
		}
		d.kept = append(d.kept, ch)
	}
	return cmp.Or(d.keepCommits(commits[:]), d.keepOrders(g))
}

// KeepIfLacking is [Dir.Keep] if g has a charter that [Open] found in no folder. Otherwise it needs no room.
func (d *Dir) KeepIfLacking(g *chain.Genesis) error {
	if d.found >= g.NewestCharter().Number {
		return nil
	}
	return d.Keep(g)
}

// counts also compares the first height, since two branches can announce one charter.
func counts(g *chain.Genesis, ch *chain.Charter) bool {
	now := g.CharterNumbered(ch.Number)
	return now != nil && now.ID == ch.ID && now.From == ch.From
}

func areAlike(copies [][]byte) bool {
	return !slices.ContainsFunc(copies, func(data []byte) bool { return data == nil || !slices.Equal(data, copies[0]) })
}

// Notes returns those that were kept last. After a start it returns each folder's.
func (d *Dir) Notes() []*chain.Change { return d.notes }

// KeepNotes durably replaces them.
func (d *Dir) KeepNotes(notes []*chain.Change) error {
	d.notes = notes
	return d.write(notesFile, encodeNotes(notes))
}

func encodeNotes(notes []*chain.Change) (data []byte) {
	for _, note := range notes {
		encoded := note.Append(nil)
		data = append(binary.BigEndian.AppendUint32(data, uint32(len(encoded))), encoded...)
	}
	return data
}

// writing lets one file be written at a time. A store's rebuild has a Dir of its own beside the replica's, and both use the same temporary names.
var writing sync.Mutex

func (d *Dir) write(name string, data []byte) error {
	writing.Lock()
	defer writing.Unlock()
	for _, folder := range d.folders {
		var file vfs.File
		err := durable.MkdirAll(d.fs, folder)
		if err == nil {
			file, err = durable.Replace(d.fs, d.fs.PathJoin(folder, name), data)
		}
		if err == nil {
			err = file.Close()
		}
		if err != nil {
			return fmt.Errorf("cannot keep the charters: %w", err)
		}
	}
	return nil
}

func (d *Dir) remove(name string) error {
	for _, folder := range d.folders {
		if err := cmp.Or(d.fs.Remove(d.fs.PathJoin(folder, name)), durable.SyncDir(d.fs, folder)); err != nil && !errors.Is(err, os.ErrNotExist) {
			return fmt.Errorf("cannot drop a charter that was given up: %w", err)
		}
	}
	return nil
}
