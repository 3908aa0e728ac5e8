package store

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/barge-chain/barge/internal/storage/durable"
)

// A node that has run while the volume of its segments was not mounted may have another index than theirs.
// By that it would free and overwrite their blobs. The catalog shows it, since it lies beside them.
//
// To read all of the catalog takes too long for every start. So each start leaves a random name
// both beside the index and beside the segments, and the next reads it all only if those differ.
const runFile = "run"

func (s *Store) runPaths() [2]string {
	return [2]string{s.fuse.fs.PathJoin(s.fuse.dir, runFile), s.fuse.fs.PathJoin(s.segments.dir, runFile)}
}

// nameRun must come before the first block that a start stores.
func (s *Store) nameRun() error {
	name := []byte(rand.Text())
	for _, path := range s.runPaths() {
		file, err := durable.Replace(s.fuse.fs, path, name)
		if err == nil {
			err = file.Close()
		}
		if err != nil {
			return s.fuse.writeFailed(err)
		}
	}
	return nil
}

// ranTogether reports whether the index and the segments had the same last start. Those of an earlier release have no name.
func (s *Store) ranTogether() (bool, error) {
	var names [2][]byte
	for i, path := range s.runPaths() {
		var err error
		if names[i], err = durable.ReadFile(s.fuse.fs, path); err != nil && !errors.Is(err, os.ErrNotExist) {
			return false, s.fuse.readFailed(err)
		}
	}
	return bytes.Equal(names[0], names[1]), nil
}

// checkVolume fails unless the index is that of the segments.
func (s *Store) checkVolume(st *state) error {
	if err := s.catalog.checkTip(st.Tip.Height); err != nil {
		return err
	}
	top, err := s.catalog.last(0)
	if top == nil {
		return err
	}
	if err := s.compareEntry(st, top); err != nil {
		return err
	}
	if together, err := s.ranTogether(); together || err != nil {
		return err
	}
	s.options.Logger.Info("comparing the index with the whole catalog, since they may have run apart", "blobs", s.segments.dir)
	for e, err := range s.catalog.entries(st.Kept) {
		if err == nil {
			err = s.compareEntry(st, e)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) compareEntry(st *state, e *entry) error {
	if e.isSkipped() {
		return nil
	}
	height, theirs := e.Header.Height, e.layout
	agrees := !st.Staging.before(theirs.End)
	if agrees && height >= st.Kept {
		own, err := get(s.index, key(tagLayout, height), decodeLayout, func() error { return ErrNotFound })
		if err != nil && !errors.Is(err, ErrNotFound) {
			return err
		}
		// A rewind and a rebuild move the tip's end in the index first.
		agrees = err == nil && own.Floor == theirs.Floor && slices.Equal(own.Runs, theirs.Runs) && (own.End == theirs.End || height == st.Tip.Height)
	}
	if !agrees {
		return s.fuse.corrupt(fmt.Errorf("it is not that of the blobs in %s, whose catalog has another place for block %d", s.segments.dir, height))
	}
	return nil
}
