// Package charterdir keeps a chain's charters for good, and the notes that prepare the next one:
//
//	1.link, 2.link…  each charter's [chain.Link]
//	expiry           length u32 | [chain.Brief] | [chain.Certificate] of [chain.Genesis.LastExpiry]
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

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/durable"
)

const notesFile, beginningFile, expiryFile = "notes", "beginning", "expiry"

// Dir is all the folders of one node. The zero Dir keeps everything in memory. It is not safe for concurrent use.
type Dir struct {
	fs      vfs.FS
	folders []string
	kept    []chain.Hash // the IDs of the charters after the first that all folders have
	expiry  chain.Proof  // that all folders have
	notes   []*chain.Change

	beginning *chain.Certificate // that all folders have; nil if none has the file, and empty if they are to be written anew
}

// Open has g learn the charters in some folders, which need not exist. It writes nothing.
func Open(fs vfs.FS, g *chain.Genesis, folders ...string) (*Dir, error) {
	d := &Dir{fs: fs, folders: folders}
	for number := uint64(1); ; number++ {
		copies, err := d.read(linkFile(number))
		if err != nil {
			return nil, err
		}
		ch := learnOneOf(g, copies)
		if ch == nil || ch.Number != number {
			break
		}
		if areAlike(copies) && uint64(len(d.kept)) == number-1 {
			d.kept = append(d.kept, ch.ID)
		}
	}
	if err := cmp.Or(d.learnBeginning(g), d.recallExpiry(g)); err != nil {
		return nil, err
	}
	copies, err := d.read(notesFile)
	for _, data := range copies {
		d.notes = append(d.notes, decodeNotes(data)...)
	}
	return d, err
}

func (d *Dir) learnBeginning(g *chain.Genesis) error {
	copies, err := d.read(beginningFile)
	for _, data := range copies {
		if proof, err := chain.DecodeBriefProof(data); err == nil {
			_, _ = g.CertifyCommit(proof) // If it fails, the file counts as missing.
		}
	}
	want := encodeBeginning(g.Beginning())
	if d.beginning = g.Beginning().Certificate(); slices.ContainsFunc(copies, func(data []byte) bool { return !slices.Equal(data, want) }) {
		d.beginning = new(chain.Certificate)
	}
	return err
}

func encodeBeginning(c chain.Certified) []byte {
	if c.IsZero() {
		return nil
	}
	return c.Proof().AppendBrief(nil)
}

// keepBeginning must follow the links, since the next link takes its place as the proof.
func (d *Dir) keepBeginning(c chain.Certified) (err error) {
	switch {
	case c.Certificate() == d.beginning:
	case c.IsZero():
		err = d.remove(beginningFile)
	default:
		err = d.write(beginningFile, encodeBeginning(c))
	}
	if err == nil {
		d.beginning = c.Certificate()
	}
	return err
}

func linkFile(number uint64) string { return fmt.Sprint(number, ".link") }

// read returns a file's content in each folder, or nil where it is missing.
func (d *Dir) read(name string) (copies [][]byte, _ error) {
	for _, folder := range d.folders {
		data, err := durable.ReadFile(d.fs, d.fs.PathJoin(folder, name))
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			return nil, fmt.Errorf("cannot read the charters: %w", err)
		}
		copies = append(copies, data)
	}
	return copies, nil
}

// learnOneOf prefers the later era, since one folder may still have a charter that an order has voided.
func learnOneOf(g *chain.Genesis, copies [][]byte) *chain.Charter {
	var links []chain.Link
	for _, data := range copies {
		if link, err := chain.DecodeLink(data); err == nil {
			links = append(links, link)
		}
	}
	slices.SortStableFunc(links, func(a, b chain.Link) int { return cmp.Compare(b.Certificate.Era, a.Certificate.Era) })
	for _, link := range links {
		if ch, err := g.Learn(link); err == nil {
			return ch
		}
	}
	return nil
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
	beginning := g.Beginning()
	for n := len(d.kept); n > 0; n-- {
		if ch := g.CharterNumbered(uint64(n)); ch != nil && ch.ID == d.kept[n-1] {
			break
		}
		if err := d.remove(linkFile(uint64(n))); err != nil { // An order has voided it.
			return err
		}
		d.kept = d.kept[:n-1]
	}
	for ch := g.CharterNumbered(uint64(len(d.kept)) + 1); ch != nil; ch = ch.Successor() {
		if err := d.write(linkFile(ch.Number), ch.Link().Append(nil)); err != nil {
			return err
		}
		d.kept = append(d.kept, ch.ID)
	}
	return cmp.Or(d.keepBeginning(beginning), d.keepExpiry(g.LastExpiry()))
}

func (d *Dir) keepExpiry(commit chain.Proof) error {
	if commit == d.expiry {
		return nil
	}
	if err := d.write(expiryFile, encodeCommit(commit)); err != nil {
		return err
	}
	d.expiry = commit
	return nil
}

func encodeCommit(commit chain.Proof) []byte {
	header := commit.Header.Brief().Append(nil)
	return commit.Certificate.Append(append(binary.BigEndian.AppendUint32(nil, uint32(len(header))), header...))
}

func (d *Dir) recallExpiry(g *chain.Genesis) error {
	copies, err := d.read(expiryFile)
	for _, data := range copies {
		if len(data) < 4 {
			continue
		}
		end := min(4+int(binary.BigEndian.Uint32(data)), len(data))
		header, errHeader := chain.DecodeBrief(data[4:end])
		if certificate, err := chain.DecodeCertificate(data[end:]); err == nil && errHeader == nil {
			_, _ = g.CertifyCommit(chain.Proof{Header: header.Header(), Certificate: certificate}) // The next commit shows it again.
		}
	}
	if known := g.LastExpiry(); known.Header != nil && len(copies) > 0 && areAlike(copies) && slices.Equal(copies[0], encodeCommit(known)) {
		d.expiry = known
	}
	return err
}

func areAlike(copies [][]byte) bool {
	return !slices.ContainsFunc(copies, func(data []byte) bool { return data == nil || !slices.Equal(data, copies[0]) })
}

// Notes returns those that were kept last. After a start it returns each folder's.
func (d *Dir) Notes() []*chain.Change { return d.notes }

// KeepNotes durably replaces them.
func (d *Dir) KeepNotes(notes []*chain.Change) error {
	var data []byte
	for _, note := range notes {
		encoded := note.Append(nil)
		data = append(binary.BigEndian.AppendUint32(data, uint32(len(encoded))), encoded...)
	}
	d.notes = notes
	return d.write(notesFile, data)
}

func (d *Dir) write(name string, data []byte) error {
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
