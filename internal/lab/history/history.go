// Package history makes up a test network's past: as many valid, committed
// blocks as a test wants, written straight to the nodes' disks.
package history

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/protocol/signer"
	"github.com/barge-chain/barge/internal/storage/store"
)

// Options describe a history.
type Options struct {
	Blocks          uint64
	Blobs, BlobSize int      // in each block
	Behind          []string // the names of the nodes that get no blocks
	// Progress, if set, is told how many more blocks have been written.
	Progress func(blocks int)
}

// Start returns the genesis time from which the history ends at the present.
func (o Options) Start(interval time.Duration) (time.Time, error) {
	now := time.Now()
	if interval > 0 && o.Blocks >= uint64(now.Sub(time.Unix(1, 0))/interval) {
		return now, fmt.Errorf("%d blocks of %s would begin before 1970: ask for fewer", o.Blocks, interval)
	}
	return now.Add(-time.Duration(o.Blocks) * interval), nil
}

// Validate checks that the history suits a network.
func (o Options) Validate(homes []*home.Home) error {
	for _, name := range o.Behind {
		if !slices.ContainsFunc(homes, func(h *home.Home) bool { return h.Config.Name == name }) {
			return fmt.Errorf("no node is called %q, so it cannot be behind: use names such as v003 or f000", name)
		}
	}
	switch limit := homes[0].Genesis.MaxBlobs; {
	case o.Blocks == 0 && len(o.Behind) > 0:
		return errors.New("a node can only be behind a history: add --history")
	case o.Blocks == 0:
		return nil
	case !slices.ContainsFunc(homes, o.current):
		return errors.New("every node is behind, so nobody would hold the history: leave one out")
	case o.Blobs < 0 || o.Blobs > limit:
		return fmt.Errorf("a block of the history holds 0 to %d blobs, not %d", limit, o.Blobs)
	case o.BlobSize < 1 || o.BlobSize > chain.MaxBlobSize:
		return fmt.Errorf("a blob of the history has 1 to %d bytes, not %d", chain.MaxBlobSize, o.BlobSize)
	}
	return nil
}

func (o Options) current(h *home.Home) bool { return !slices.Contains(o.Behind, h.Config.Name) }

// Write fills the empty homes of a whole network, validators first.
func Write(homes []*home.Home, o Options) error {
	if o.Blocks == 0 {
		return nil
	}
	m := newMint(homes, o)
	alike := map[keeping][]string{} // nodes that keep the same blocks
	for _, h := range homes {
		if o.current(h) {
			kind := keeping{h.Config.Storage.Keep, h.Config.Storage.Archive}
			alike[kind] = append(alike[kind], h.Dir.Store())
		}
	}
	if err := fill(m, alike); err != nil {
		return err
	}
	for _, dirs := range alike {
		if err := clone(dirs[0], dirs[1:]); err != nil {
			return err
		}
	}
	votes := m.precommits(m.tip, m.heard)
	if m.parent.Height > 0 { // A record covers two heights.
		votes = append(m.precommits(m.parent, m.heard), votes...)
	}
	var last []chain.Verified
	for _, vote := range votes {
		verified, err := homes[0].Charter().Authenticate(vote)
		if err != nil {
			return err
		}
		last = append(last, verified)
	}
	for validator := range m.heard.All() {
		if err := writeRecord(homes[validator], last); err != nil {
			return err
		}
	}
	return nil
}

// keeping is the settings that say which blocks a node keeps.
type keeping struct {
	Keep    chain.Duration
	Archive bool
}

// fill commits the history to the first store of each kind.
func fill(m *mint, alike map[keeping][]string) (err error) {
	var stores []*store.Store
	for kind, dirs := range alike {
		s, openErr := store.Open(vfs.Default, dirs[0], m.g, store.Options{Keep: kind.Keep.Duration, Archive: kind.Archive})
		if openErr != nil {
			return openErr
		}
		defer func() { err = errors.Join(err, s.Close()) }()
		stores = append(stores, s)
	}
	for batch := m.next(); len(batch) > 0; {
		following := make(chan []chain.Block, 1)
		go func() { following <- m.next() }() // The processors work while the disk does.
		for _, s := range stores {
			if err := errors.Join(s.Commit(batch...), s.Prune()); err != nil {
				return err
			}
		}
		if m.Progress != nil {
			m.Progress(len(batch))
		}
		batch = <-following
	}
	return nil
}

// writeRecord leaves a validator remembering the last precommits, its own among them.
func writeRecord(h *home.Home, precommits []chain.Verified) (err error) {
	mark, _ := h.Mark() // Without one, the first start waits for every validator.
	log, frames, err := h.OpenSigningLog(vfs.Default, mark)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, log.Close()) }()
	s, err := signer.Open(h.Charter(), h.Key, log, frames)
	if err != nil {
		return err
	}
	for _, verified := range precommits {
		if vote := verified.Statement(); vote.Signer != s.Self() {
			s.Observations.Add(verified)
		} else if _, err := s.Vote(vote.Position, vote.Digest); err != nil {
			return err
		}
	}
	return errors.Join(s.SaveObserved(), log.Prove())
}
