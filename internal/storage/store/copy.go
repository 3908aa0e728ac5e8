package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/durable"
	"github.com/barge-chain/barge/internal/storage/filetree"
	"github.com/barge-chain/barge/internal/storage/sectors"
	"github.com/barge-chain/barge/internal/storage/store/internal/catfile"
	"github.com/barge-chain/barge/internal/storage/store/internal/hdrfile"
	"github.com/barge-chain/barge/internal/storage/store/internal/indexdb"
	"github.com/barge-chain/barge/internal/storage/store/internal/parts"
	"github.com/barge-chain/barge/internal/storage/store/internal/segfile"
)

// A store is copied from outside, while its node goes on committing and pruning. The copy is what a power cut could have left:
//
//  1. Copy every file. This may take days, and catches what the node prunes afterwards.
//  2. Take a snapshot of the index. Its tip is the copy's.
//  3. Copy again what is new or has changed, since a block's blobs are durable before the index has it.
//     Leave out what describes later blocks, for a store refuses an index that ends before its catalog.
//  4. Open the copy, and see that it has each block's files.
//
// A file that this package does not know is copied in both passes, so it is no older than the index.

// Mirror is the folder that a store is copied to. Names are relative to that.
type Mirror interface {
	// Folder says where the files can be read.
	Folder() (vfs.FS, string)
	// Copy gives a name the contents of an open file, unless it has them already.
	Copy(name string, from vfs.File) error
	// Write gives a name new contents.
	Write(name string, from io.Reader) error
	// Drop removes the files for whose names a condition holds.
	Drop(func(name string) bool) error
}

const (
	indexFolder = "index"
	// copyTries bounds how often a copy begins again, because the node has restarted or has pruned faster than it was copied.
	copyTries = 10
)

// Copy makes a mirror a consistent copy of the store in dir, which another process may have open. It changes nothing there.
// What is damaged in the store is so in the copy, and counted in the result.
func Copy(fs vfs.FS, dir string, g *chain.Genesis, to Mirror) (Holdings, error) {
	c := &copier{fs: fs, dir: dir, genesis: g, to: to}
	var before Holdings
	for try := 1; ; try++ {
		held, err := c.try()
		// A file that the node has pruned too soon for one try is no part of the next. So damage that stays is the store's own.
		if err == nil && (held.Damaged == 0 || before.Damaged > 0 && held.FirstDamaged <= before.LastDamaged) {
			return held, nil
		} else if err == nil {
			before, err = held, errOutrun
		}
		if try == copyTries || !errors.Is(err, errOutrun) && !errors.Is(err, ErrCorrupt) {
			return Holdings{}, err
		}
	}
}

var errOutrun = errors.New("the node restarts or prunes faster than its store is copied: stop it, and repeat")

type copier struct {
	fs      vfs.FS
	dir     string
	genesis *chain.Genesis
	to      Mirror
	cold    coldFiles // as last listed
}

func (c *copier) try() (Holdings, error) {
	run := c.run()
	held, err := c.takeSteps()
	if c.run() != run { // A start may rebuild, rewind or migrate, so files from before and after it need not fit.
		return held, errors.Join(errOutrun, err)
	}
	return held, err
}

// run returns the name of the store's last start, or nothing.
func (c *copier) run() string {
	name, _ := durable.ReadFile(c.fs, c.fs.PathJoin(c.dir, parts.RunFile)) // If it cannot be read, nor can it be copied.
	return string(name)
}

func (c *copier) takeSteps() (held Holdings, _ error) {
	if err := c.copyAll(); err != nil {
		return held, err
	}
	if err := c.copyIndex(); err != nil {
		return held, err
	}
	if err := c.withCopy(c.copyUpToTip); err != nil {
		return held, err
	}
	err := c.withCopy(func(s *Store) (err error) {
		held, err = s.Holdings()
		return err
	})
	return held, err
}

func (c *copier) withCopy(work func(*Store) error) error {
	fs, dir := c.to.Folder()
	s, err := OpenToRead(fs, dir, c.genesis, Options{})
	if errors.Is(err, ErrCorrupt) {
		return fmt.Errorf("the store in %s cannot be copied until its node has started and rebuilt the index: %w", c.dir, err)
	} else if err != nil {
		return err
	}
	return errors.Join(work(s), s.Close())
}

// copyAll takes the index's tables last, so that few are left for the snapshot.
func (c *copier) copyAll() error {
	names, err := c.list(func(name string) bool { return !isInIndex(name) })
	if err == nil {
		err = c.to.Drop(absentFrom(names, func(name string) bool { return !isInIndex(name) }))
	}
	if err == nil {
		err = c.copyEach(names)
	}
	if err == nil {
		names, err = c.list(func(name string) bool { return isInIndex(name) && indexdb.IsTable(name) })
	}
	if err == nil {
		err = c.copyEach(names)
	}
	return err
}

func (c *copier) copyIndex() error {
	snapshot, err := indexdb.TakeSnapshot(c.fs, c.fs.PathJoin(c.dir, indexFolder))
	if err != nil {
		return err
	}
	defer snapshot.Close()
	var names []string
	for _, name := range slices.Sorted(maps.Keys(snapshot.Tables)) {
		names = append(names, path.Join(indexFolder, name))
		if err := c.to.Copy(path.Join(indexFolder, name), snapshot.Tables[name]); err != nil {
			return err
		}
	}
	for _, name := range slices.Sorted(maps.Keys(snapshot.Others)) {
		names = append(names, path.Join(indexFolder, name))
		if err := c.to.Write(path.Join(indexFolder, name), bytes.NewReader(snapshot.Others[name])); err != nil {
			return err
		}
	}
	return c.to.Drop(absentFrom(names, isInIndex))
}

// copyUpToTip is the second pass, for the index of a copy.
func (c *copier) copyUpToTip(copied *Store) error {
	st := copied.ledger.State()
	source := parts.New(c.fs, c.dir, c.genesis, nil)
	if _, err := source.Catalog.List(); err != nil && !errors.Is(err, os.ErrNotExist) { // It notes each file's format.
		return err
	}
	last := path.Join(blobsFolder, c.fs.PathBase(source.Catalog.Path(st.Tip.Height/catfile.EntriesPerFile)))
	names, err := c.list(func(name string) bool { return !isInIndex(name) && !isLater(name, st) })
	if err == nil {
		err = c.copyEach(names)
	}
	if err != nil {
		return err
	}
	return c.withFile(last, func(file vfs.File) error {
		cut, err := source.Catalog.UpTo(file, st.Tip.Height)
		if err != nil {
			return err
		}
		return c.to.Write(last, cut)
	})
}

// isLater reports whether a file may describe a block after the tip of an index.
func isLater(name string, st *indexdb.State) bool {
	base := path.Base(name)
	number, err := strconv.ParseUint(base[:len(base)-len(strings.TrimLeft(base, "0123456789"))], 10, 63)
	if err != nil || strings.Count(name, "/") != 1 {
		return name == indexdb.WitnessFile
	}
	switch path.Ext(name) {
	case segfile.SegmentSuffix:
		return number > st.Staging.Segment
	case catfile.CatalogSuffix:
		return number >= st.Tip.Height/catfile.EntriesPerFile
	case hdrfile.HeadersSuffix, hdrfile.RefsSuffix:
		return number >= (st.Tip.Height+1)/catfile.EntriesPerFile
	}
	return false
}

func isInIndex(name string) bool { return path.Dir(name) == indexFolder }

// absentFrom returns the condition that a name is of some kind, and not among some names.
func absentFrom(names []string, isOfKind func(string) bool) func(string) bool {
	names = slices.Sorted(slices.Values(names))
	return func(name string) bool {
		_, found := slices.BinarySearch(names, name)
		return !found && isOfKind(name)
	}
}

// list takes the fast disk first, since files move only from there to cold folders.
func (c *copier) list(wanted func(name string) bool) ([]string, error) {
	names, err := filetree.List(c.fs, c.dir, func(name string, isFolder bool) bool { return name == coldRecords || !isFolder && !wanted(name) })
	if err == nil {
		c.cold, err = listCold(c.fs, c.dir)
	}
	for name := range c.cold.paths {
		if wanted(name) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names), err
}

func (c *copier) copyEach(names []string) error {
	for _, name := range names {
		if err := c.withFile(name, func(file vfs.File) error { return c.to.Copy(name, file) }); err != nil {
			return err
		}
	}
	return nil
}

// withFile does nothing if the file has been pruned. A bad sector reads as zeros, and so costs the copy no more than it costs the node.
func (c *copier) withFile(name string, work func(vfs.File) error) error {
	for _, path := range append([]string{c.fs.PathJoin(c.dir, name)}, c.cold.placesOf(c.fs, name)...) {
		if file, err := sectors.Open(c.fs, path); err == nil {
			return errors.Join(work(file), file.Close())
		} else if !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	return nil
}
