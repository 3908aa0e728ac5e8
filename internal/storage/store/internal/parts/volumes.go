package parts

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/barge-chain/barge/internal/storage/durable"
	"github.com/barge-chain/barge/internal/storage/store/internal/catfile"
	"github.com/barge-chain/barge/internal/storage/store/internal/folder"
	"github.com/barge-chain/barge/internal/storage/store/internal/indexdb"
	"github.com/barge-chain/barge/internal/storage/store/internal/segfile"
)

// A node that has run while the volume of its segments was not mounted may have another index than theirs.
// By that it would free and overwrite their blobs. The catalog shows it, since it lies beside them.
//
// To read all of the catalog takes too long for every start. So each start leaves a random name
// both beside the index and beside the segments, and the next reads it all only if those differ.
const RunFile = "run"

func (s *Set) runPaths() [2]string {
	return [2]string{s.Fuse.FS.PathJoin(s.Fuse.Dir, RunFile), s.Fuse.FS.PathJoin(s.Segments.Dir, RunFile)}
}

// NameRun must come before the first block that a start stores.
func (s *Set) NameRun() error {
	name := []byte(rand.Text())
	for _, path := range s.runPaths() {
		file, err := durable.Replace(s.Fuse.FS, path, name)
		if err == nil {
			err = file.Close()
		}
		if err != nil {
			return s.Fuse.WriteFailed(err)
		}
	}
	return nil
}

// ranTogether reports whether the index and the segments had the same last start. Those of an earlier release have no name.
func (s *Set) ranTogether() (bool, error) {
	var names [2][]byte
	for i, path := range s.runPaths() {
		var err error
		if names[i], err = durable.ReadFile(s.Fuse.FS, path); err != nil && !errors.Is(err, os.ErrNotExist) {
			return false, s.Fuse.ReadFailed(err)
		}
	}
	return bytes.Equal(names[0], names[1]), nil
}

// checkVolume fails unless the index is that of the segments.
func (s *Set) checkVolume(st *indexdb.State) error {
	if err := s.Catalog.CheckTip(st.Tip.Height); err != nil {
		return err
	}
	top, err := s.Catalog.Last(0)
	if top == nil {
		return err
	}
	if err := s.compareEntry(st, top); err != nil {
		return err
	}
	if together, err := s.ranTogether(); together || err != nil {
		return err
	}
	s.Fuse.Logger.Info("comparing the index with the whole catalog, since they may have run apart", "blobs", s.Segments.Dir)
	for e, err := range s.Catalog.Entries(st.Kept) {
		if err == nil {
			err = s.compareEntry(st, e)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *Set) compareEntry(st *indexdb.State, e *catfile.Entry) error {
	if e.IsSkipped() {
		return nil
	}
	height, theirs := e.Header.Height, e.Layout
	agrees := !st.Staging.Before(theirs.End)
	if agrees && height >= st.Kept {
		own, err := indexdb.Get(s.Index, indexdb.Key(indexdb.TagLayout, height), segfile.DecodeLayout, func() error { return folder.ErrNotFound })
		if err != nil && !errors.Is(err, folder.ErrNotFound) {
			return err
		}
		// A rewind and a rebuild move the tip's end in the index first.
		agrees = err == nil && own.Floor == theirs.Floor && slices.Equal(own.Runs, theirs.Runs) && (own.End == theirs.End || height == st.Tip.Height)
	}
	if !agrees {
		return s.Fuse.Corrupt(fmt.Errorf("it is not that of the blobs in %s, whose catalog has another place for block %d", s.Segments.Dir, height))
	}
	return nil
}
