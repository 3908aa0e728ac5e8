package store

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/durable"
	"github.com/barge-chain/barge/internal/storage/store/internal/folder"
)

// The positions of the ordered namespaces follow from the blocks, but outlive them. So the store keeps them in a
// file now and then, and replays the headers since. Every header names its positions by their hash, so nothing
// here is believed unchecked, and a file of blocks that were given up does no harm.
//
// A commit sees to it that some block of the chain's window has its positions in a file, and that few have come since.
const positionsDir = "positions"

const (
	// A commit writes a file once a start would have to replay so many heights, or so many blobs' references.
	replayedHeights, replayedBlobs = 1024, 1 << 16
	// searchedHeights is how far down a file is looked for. It allows for a few that are damaged.
	searchedHeights = 4 * replayedHeights
	// recentPositions are kept in memory, also for peers that are a little behind.
	recentPositions = 64
)

// ErrNoPositions means that the store cannot work out the positions at a height, as after a fast-forward. [Store.KeepPositions] is the cure.
var ErrNoPositions = errors.New("the positions of the ordered namespaces are not known")

// knownPositions is those that the store has in memory and in files.
type knownPositions struct {
	mu     sync.Mutex
	recent []chain.Positions     // the newest last
	files  map[chain.Hash]uint64 // the height in each file's name; nil until the folder has been read
	lacked bool                  // those of the tip could not be worked out, so no later ones can be

	// These need [Store.writing].
	filed      chain.Positions // of the last block that is known to need no replay
	filedAt    uint64          // that block, or zero if none is known
	blobsSince int
}

// Positions returns those of the ordered namespaces after a block, or at height 0. They are known at the tip unless it fails with
// [ErrNoPositions], and usually throughout the window.
func (s *Store) Positions(height uint64) (chain.Positions, error) {
	return read(s, func() (chain.Positions, error) { return s.positionsAt(height) })
}

// RecentPositions returns the positions that have a hash, if they are in memory.
func (s *Store) RecentPositions(hash chain.Hash) (chain.Positions, bool) {
	k := &s.positions
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, p := range slices.Backward(k.recent) {
		if p.Hash() == hash {
			return p, true
		}
	}
	return chain.Positions{}, false
}

// KeepPositions durably stores the positions that the tip names, or a block just below it, or the block that is to become the tip.
func (s *Store) KeepPositions(p chain.Positions) error {
	return s.write(&s.writing, func() error {
		s.positions.filedAt = 0
		return s.filePositions(s.Bounds().Tip.Height, p)
	})
}

func (s *Store) positionsHash(height uint64) (chain.Hash, error) {
	if height == 0 {
		return chain.Hash{}, nil
	}
	b, err := s.ledger.Brief(height)
	if err != nil {
		return chain.Hash{}, err
	}
	return b.Positions, nil
}

// positionsAt searches no further than for a file if the positions are known to be lacking.
func (s *Store) positionsAt(height uint64) (chain.Positions, error) {
	k := &s.positions
	lacked, depth := k.areLacking(), uint64(searchedHeights)
	if lacked {
		depth = 0
	}
	p, found, err := s.replayPositions(height, depth)
	if err != nil {
		return chain.Positions{}, err
	}
	isTip := height == s.Bounds().Tip.Height
	k.mu.Lock()
	defer k.mu.Unlock()
	if !found {
		k.lacked = k.lacked || isTip && !lacked
		return chain.Positions{}, errors.Join(fmt.Errorf("block %d: %w", height, ErrNoPositions), s.fuse.Err())
	}
	k.lacked = k.lacked && !isTip
	return p, nil
}

// replayPositions goes down, by some heights at most, to the nearest whose positions are at hand, and replays the blocks that have changed them since.
// It remembers the result.
func (s *Store) replayPositions(height, depth uint64) (p chain.Positions, found bool, _ error) {
	hash, err := s.positionsHash(height)
	if err != nil {
		return p, false, err
	}
	p, found = s.positionsNamed(hash)
	var changes []uint64
	for at := height; !found && err == nil && height-at < depth; at-- {
		above := hash
		if hash, err = s.positionsHash(at - 1); err == nil && hash != above {
			changes = append(changes, at)
			p, found = s.positionsNamed(hash)
		}
	}
	for i := len(changes) - 1; found && i >= 0; i-- {
		var h *chain.Header
		if h, err = s.ledger.Header(changes[i]); err == nil {
			p = p.After(h.Blobs)
		}
		found = err == nil && p.Hash() == h.Positions
	}
	if k := &s.positions; found {
		k.mu.Lock()
		defer k.mu.Unlock()
		k.remember(p)
	}
	return p, found, nil
}

// recoverPositions searches all the blocks that are held, since every peer may have lost its files too. It gives up once a peer's have come.
func (s *Store) recoverPositions() error {
	var p chain.Positions
	replay := func(height uint64) bool {
		found, _ := read(s, func() (found bool, err error) {
			p, found, err = s.replayPositions(height, searchedHeights)
			return found, err
		})
		return found
	}
	at := s.Bounds().Tip.Height
	for found := false; !found; found = replay(at) {
		if at < s.Bounds().Kept || !s.positions.areLacking() {
			return nil
		}
		at -= min(at, searchedHeights)
	}
	for at < s.Bounds().Tip.Height {
		if at = min(at+searchedHeights, s.Bounds().Tip.Height); !replay(at) {
			return nil
		}
	}
	return s.KeepPositions(p)
}

func (k *knownPositions) areLacking() bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.lacked
}

// remember needs the lock.
func (k *knownPositions) remember(p chain.Positions) {
	if !p.Hash().IsZero() {
		k.recent = append(slices.DeleteFunc(k.recent, func(old chain.Positions) bool { return old.Hash() == p.Hash() }), p)
		k.recent = slices.Delete(k.recent, 0, max(0, len(k.recent)-recentPositions))
	}
}

// positionsNamed looks in memory, and then for a file.
func (s *Store) positionsNamed(hash chain.Hash) (chain.Positions, bool) {
	if p, found := s.RecentPositions(hash); found || hash.IsZero() {
		return p, true
	}
	return s.readPositions(hash)
}

// readPositions reports false for a file that is missing, unreadable or damaged.
func (s *Store) readPositions(hash chain.Hash) (chain.Positions, bool) {
	height, isFiled := s.positionsFile(hash)
	if !isFiled {
		return chain.Positions{}, false
	}
	data, _ := durable.ReadFile(s.fuse.FS, s.positionsPath(height, hash))
	p, _ := chain.DecodePositions(data)
	return p, p.Hash() == hash
}

func (s *Store) positionsPath(height uint64, hash chain.Hash) string {
	return s.fuse.FS.PathJoin(s.fuse.Dir, positionsDir, fmt.Sprintf("%d-%s", height, hash))
}

// positionsFile returns the height in the name of the file that has a hash.
func (s *Store) positionsFile(hash chain.Hash) (height uint64, isFiled bool) {
	k := &s.positions
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.files == nil {
		names, err := s.fuse.FS.List(s.fuse.FS.PathJoin(s.fuse.Dir, positionsDir))
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			return 0, false // The next call tries again.
		}
		k.files = map[chain.Hash]uint64{}
		for _, name := range names {
			number, hex, _ := strings.Cut(name, "-")
			var named chain.Hash
			if height, err := strconv.ParseUint(number, 10, 64); err == nil && named.UnmarshalText([]byte(hex)) == nil {
				k.files[named] = height
			}
		}
	}
	height, isFiled = k.files[hash]
	return height, isFiled
}

// filePositions writes a file, or writes it again.
func (s *Store) filePositions(height uint64, p chain.Positions) error {
	if p.Hash().IsZero() {
		return nil
	}
	if earlier, isFiled := s.positionsFile(p.Hash()); isFiled {
		height = earlier
	}
	fs, k := s.fuse.FS, &s.positions
	if err := durable.MkdirAll(fs, fs.PathJoin(s.fuse.Dir, positionsDir)); err != nil {
		return s.fuse.WriteFailed(err)
	}
	file, err := durable.Replace(fs, s.positionsPath(height, p.Hash()), p.Blob().Bytes())
	if err == nil {
		err = file.Close()
	}
	if err != nil {
		return s.fuse.WriteFailed(err)
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.lacked = false; k.files != nil {
		k.files[p.Hash()] = height
	}
	k.remember(p)
	return nil
}

// keepPositionsOf must come before the commit of some blocks, which may give up the last ones that a replay would need.
func (s *Store) keepPositionsOf(blocks []chain.Block, next Bounds) error {
	k, tip := &s.positions, s.Bounds().Tip.Height
	p, err := s.positionsAt(tip)
	if err != nil || blocks[0].Header().Height != tip+1 {
		k.filedAt = 0
		return nil // The node asks its peers for them.
	}
	for _, b := range blocks {
		if p = p.After(b.Header().Blobs); p.Hash() != b.Header().Positions {
			return nil // No honest quorum commits this. The blocks stand all the same.
		}
		k.blobsSince += len(b.Header().Blobs)
		k.mu.Lock()
		k.remember(p)
		k.mu.Unlock()
	}
	isFiled := p.Hash().IsZero() || k.filedAt > 0 && p.Hash() == k.filed.Hash()
	if !isFiled && k.filedAt == 0 {
		_, isFiled = s.readPositions(p.Hash())
	}
	if !isFiled {
		if s.isRetained(k.filedAt, blocks, next) && next.Tip.Height-k.filedAt < replayedHeights && k.blobsSince < replayedBlobs {
			return nil
		}
		if err := errors.Join(s.prunePositions(), s.filePositions(next.Tip.Height, p)); err != nil {
			return err
		}
	}
	k.filed, k.filedAt, k.blobsSince = p, next.Tip.Height, 0
	return nil
}

// isRetained reports whether a block will be inside the chain's own window after a commit. A node's longer one may be cut to that at any start.
func (s *Store) isRetained(height uint64, blocks []chain.Block, next Bounds) bool {
	if height < next.Earliest || !s.keepsMore() {
		return height >= next.Earliest
	}
	child, err := s.headersWith(blocks)(height + 1)
	return err == nil && !s.genesis.Expired(child.Anchor(), next.Tip)
}

// prunePositions removes the files from before the blocks that are held, except the one that the tip needs.
func (s *Store) prunePositions() error {
	k := &s.positions
	var expired []string
	k.mu.Lock()
	for hash, height := range k.files {
		if k.filedAt > 0 && height < s.Bounds().Kept && hash != k.filed.Hash() {
			expired = append(expired, s.positionsPath(height, hash))
			delete(k.files, hash)
		}
	}
	k.mu.Unlock()
	slices.Sort(expired)
	for _, path := range expired {
		if err := folder.RemoveIfExists(s.fuse.FS, path); err != nil {
			return s.fuse.WriteFailed(err)
		}
	}
	return nil
}

// keepPositionsBelow must come before a rewind to a height. If no file leads up to that, it undoes the blocks above it.
func (s *Store) keepPositionsBelow(height uint64) error {
	s.positions.filedAt = 0
	p, err := s.positionsAt(height)
	if tip := s.Bounds().Tip.Height; err != nil {
		p, err = s.positionsAt(tip)
		for at := tip; at > height && err == nil; at-- {
			var h *chain.Header
			if h, err = s.ledger.Header(at); err == nil {
				p = p.Before(h.Blobs)
			}
		}
	}
	if hash, _ := s.positionsHash(height); err != nil || p.Hash() != hash {
		s.positions.mu.Lock()
		defer s.positions.mu.Unlock()
		s.positions.lacked = false // An earlier file may lead up to the new tip. Otherwise the node asks its peers.
		return nil
	}
	return s.filePositions(height, p)
}

// checkPositions fails if a damaged file keeps the store from knowing the tip's positions. Without any, the node may have jumped and not have fetched them yet.
func (s *Store) checkPositions(tip uint64) error {
	if _, err := s.positionsAt(tip); !errors.Is(err, ErrNoPositions) {
		return err
	}
	s.positions.mu.Lock()
	files := maps.Clone(s.positions.files)
	s.positions.mu.Unlock()
	for hash := range files {
		if _, isSound := s.readPositions(hash); !isSound {
			return fmt.Errorf("a file in %s is %w, and the node must fetch the positions from a peer", s.fuse.FS.PathJoin(s.fuse.Dir, positionsDir), ErrDamaged)
		}
	}
	return nil
}

// repairPositions writes the file again that a start would need, if it has been lost or damaged.
func (s *Store) repairPositions() error {
	return s.write(&s.writing, func() error {
		k := &s.positions
		if _, isSound := s.readPositions(k.filed.Hash()); isSound || k.filedAt == 0 {
			return nil
		}
		return s.filePositions(k.filedAt, k.filed)
	})
}
