package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/flow"
)

// Blob returns the bytes that have a commitment, which the block at a height names, itself or in a manifest.
// Without a height it finds only a loose blob, or one of the last seconds.
func (a *Archive) Blob(ctx context.Context, height uint64, commitment chain.Hash) ([]byte, error) {
	if height > everyHeight.To { // A node has made it up.
		return nil, ErrLacks
	}
	wasStored := height <= a.snapshot().Through
	l := &lookup{Archive: a, sought: commitment[:], began: time.Now()}
	listedAt := l.find(ctx, height)
	if l.isFound {
		return l.data, nil
	} else if height > 0 {
		a.doubt(Range{height, height}) // Its header may still be on its way to the store.
	}
	if needsRepair(l.err()) && wasStored && listedAt > 0 {
		a.noteDamage(Range{listedAt, listedAt}, l.culprit(listedAt))
	}
	return nil, l.err()
}

// Precedes reports whether a piece of the manifest at a height is known to lie before the archive's first block.
func (a *Archive) Precedes(ctx context.Context, height uint64, piece chain.Hash) (bool, error) {
	if p := a.snapshot(); p.Start <= 1 || height < p.Start || !p.Held.hasAll(Range{p.Start, height}) {
		return false, errors.New("the archive has all blocks before it, or a gap that may have it")
	}
	l := &lookup{Archive: a, sought: piece[:], began: time.Now()}
	if listedAt := l.find(ctx, height); errors.Is(l.err(), ErrLacks) && listedAt < a.snapshot().Start {
		return true, nil
	}
	return false, l.err()
}

// needsRepair takes an error of a [lookup]. A blob's hash fixes its bytes, so another copy of an unreadable one loses nothing.
func needsRepair(err error) bool { return errors.Is(err, ErrLacks) || errors.Is(err, errUnreadable) }

// lookup tries the places where one blob may be, until one has it or the store fails.
type lookup struct {
	*Archive
	sought
	began time.Time
	tried []place

	isFound             bool
	data                []byte
	failure, unreadable error
}

func (l *lookup) isOver() bool { return l.isFound || l.failure != nil }

// err gives [ErrLacks] only if every place has answered. Readers may take that for absent.
func (l *lookup) err() error {
	if l.isFound {
		return nil
	}
	return cmp.Or(l.failure, l.unreadable, ErrLacks)
}

// culprit names what should have had the blob.
func (l *lookup) culprit(height uint64) string {
	if len(l.tried) > 0 {
		return l.tried[0].key
	}
	return fmt.Sprintf("the blob %x, in %s", []byte(l.sought), packFolder(l.root, height))
}

// note takes the outcome of a request, and reports whether that has succeeded.
func (l *lookup) note(err error) bool {
	if errors.Is(err, errUnreadable) {
		l.unreadable = err
	} else if err != nil {
		l.failure = err
	}
	return err == nil
}

func (l *lookup) read(ctx context.Context, key string, from, size int) {
	if data, err := l.getFrom(ctx, key, from, size); l.note(err) && l.is(chain.Sum(data)) {
		l.isFound, l.data = true, data
	}
}

// isNew reports whether a place is still worth a request, and counts it as tried.
func (l *lookup) isNew(p place) bool {
	if l.isOver() || slices.ContainsFunc(l.tried, func(t place) bool { return t.key == p.key && t.from == p.from && t.size == p.size }) {
		return false
	}
	l.tried = append(l.tried, p)
	return true
}

func (l *lookup) in(ctx context.Context, places []place) {
	for _, p := range places {
		if l.isNew(p) {
			l.read(ctx, p.key, p.from, p.size)
		}
	}
}

func (s *shelf) looseKey(commitment chain.Hash) string {
	return path.Join(s.root, "blobs", commitment.String()[:3], commitment.String())
}

// loose tries the object of its own that a blob may have.
func (l *lookup) loose(ctx context.Context) {
	var least chain.Hash
	copy(least[:], l.sought)
	key := l.looseKey(least)
	if !l.isOver() && len(l.sought) < len(least) {
		var err error
		key, err = l.first(ctx, path.Dir(key), key)
		if !l.note(err) || !strings.HasPrefix(path.Base(key), fmt.Sprintf("%x", []byte(l.sought))) {
			return
		}
	}
	if !l.isOver() {
		l.read(ctx, key, 0, chain.MaxBlobSize+1)
	}
}

// listed tries a segment's packs by their own tables: as they were last listed, and then as they are now.
func (l *lookup) listed(ctx context.Context, height uint64) {
	packs := l.listings.of(height)
	for _, after := range []time.Time{{}, l.began} {
		if l.isOver() {
			return
		}
		found, isFresh, err := packs.get(ctx, after, func(old listing) (listing, error) { return l.listPacks(ctx, height, old) })
		if l.note(err) {
			l.in(ctx, found.of(l.sought))
		}
		if isFresh {
			l.note(found.unreadable)
			return
		}
	}
}

// find returns the last height through one whose block lists the blob, or zero if it has seen none.
// As a rule the blob takes one request, since the reader has just loaded its block.
func (l *lookup) find(ctx context.Context, height uint64) (listedAt uint64) {
	if l.in(ctx, l.packer.justStored(chain.Hash(l.sought))); l.isOver() || height == 0 {
		l.loose(ctx)
		return 0
	}
	own := l.through(ctx, height)
	l.in(ctx, own.of(l.sought))
	if own.listedAt == 0 && len(own.catalog) > 0 && height >= segmentHeights && !l.isOver() { // Most other pieces are there.
		l.in(ctx, l.through(ctx, segmentOf(height).From-1).of(l.sought))
	}
	l.loose(ctx)
	l.listed(ctx, height)
	if own.listedAt == 0 && len(own.newest) > 0 && own.newest[0].Header().Height == height {
		return l.findPiece(ctx, height, own)
	} else if own.listedAt == 0 && height >= segmentHeights { // A read inside a gap is not worth a long search.
		l.listed(ctx, segmentOf(height).From-1)
	}
	return own.listedAt
}

// findPiece goes back from a manifest's segment for a retry window, which is how long before it a payload's piece may be.
// At a distant store that can outlast a read, so it begins with the last step that an earlier search for the piece has taken.
func (l *lookup) findPiece(ctx context.Context, height uint64, own headers) (listedAt uint64) {
	name := piece{height, chain.Hash(l.sought)}
	step, isResumed := l.walks.get(name)
	if !isResumed {
		step = walkStep{height: height, newest: own.newest[0].Header(), oldest: -1}
	}
	for !l.isOver() && listedAt == 0 && step.height >= segmentHeights {
		isFirst := step.height == height
		if !isFirst {
			l.walks.set(name, step)
		}
		step.height = segmentOf(step.height).From - 1
		if h := step.newest; h != nil {
			if step.oldest = max(step.oldest, h.Elapsed-l.client.Genesis().CharterAt(h.Height).LongestRetryWindow()); h.Elapsed < step.oldest {
				break
			}
		} else if step.height = l.snapshot().Held.within(heights{{1, step.height}}).top(); step.height == 0 { // A gap is skipped.
			break
		}
		at := l.through(ctx, step.height)
		if l.in(ctx, at.of(l.sought)); isFirst || at.listedAt > 0 || !at.isWhole {
			l.listed(ctx, step.height)
		}
		if listedAt, step.newest = at.listedAt, nil; len(at.newest) > 0 {
			step.newest = at.newest[0].Header()
		}
	}
	if !l.isOver() { // A repair may put it into any of those segments.
		l.walks.forget(name)
	}
	return listedAt
}

// headers is what a segment's parts say of a blob, up to some height.
type headers struct {
	catalog
	newest   []Block
	listedAt uint64
	isWhole  bool // No height is missing.
}

// segmentWith returns one that has a height if it can, which may be one that was saved in a stall.
func (l *lookup) segmentWith(ctx context.Context, height uint64) (s segment) {
	both := []parts{l.partsOf(height), l.unvouchedOf(height)}
	for _, p := range both {
		if s := p.cachedSegment(); len(s.at(height)) > 0 {
			return s
		}
	}
	for _, p := range both {
		if len(s.at(height)) == 0 && !l.isOver() {
			if loaded, err := p.loadShared(ctx, height); (l.note(err) || errors.Is(err, errUnreadable)) && (len(s) == 0 || len(loaded.at(height)) > 0) {
				s = loaded
			}
		}
	}
	return s
}

func (l *lookup) through(ctx context.Context, height uint64) (h headers) {
	s, ref := l.segmentWith(ctx, height), chain.BlobRef{Namespace: l.namespace, Commitment: chain.Hash(l.sought)}
	manifest := ref
	manifest.Manifest, h.isWhole = true, true
	for i := max(1, segmentOf(height).From); i <= height; i++ {
		blocks := s.at(i)
		if h.isWhole = h.isWhole && len(blocks) > 0; len(blocks) > 0 {
			h.newest, h.catalog = blocks, blocks[0].catalog
		}
		if slices.ContainsFunc(blocks, func(b Block) bool { return b.names(ref) || b.names(manifest) }) {
			h.listedAt = i
		}
	}
	return h
}

// loadByTrace returns the blob of a block whose commitment begins as a trace does.
func (a *Archive) loadByTrace(ctx context.Context, b Block, trace chain.Trace) ([]byte, error) {
	l := &lookup{Archive: a, sought: trace[:chain.TraceKeySize], began: time.Now()}
	l.in(ctx, b.catalog.of(l.sought))
	l.loose(ctx)
	l.listed(ctx, b.Header().Height)
	return l.data, l.err()
}

// listing is a segment's packs, by their own tables.
type listing struct {
	catalog
	tables     map[string]table // by key, those that are sound
	unreadable error            // of a table that is left out
}

// listPacks does not read a table again that an older listing has.
func (a *Archive) listPacks(ctx context.Context, height uint64, old listing) (listing, error) {
	keys, err := a.list(ctx, packFolder(a.root, height))
	if err != nil {
		return listing{}, err
	}
	rows, unreadable := make([][]byte, len(keys)), make([]error, len(keys))
	reads := flow.NewWindow(filling).Group(ctx)
	for i, key := range keys {
		if t := old.tables[key]; t != nil {
			rows[i] = t.rows()
		} else if rowsIn(key) > 0 {
			reads.Go(rowsIn(key)*tableRow, func(ctx context.Context) (err error) {
				if rows[i], err = a.getFrom(ctx, key, tableHead, rowsIn(key)*tableRow); errors.Is(err, errUnreadable) {
					unreadable[i], err = err, nil
				}
				return err
			})
		}
	}
	if err := reads.Wait(); err != nil {
		return listing{}, err
	}
	l := listing{catalog{}, map[string]table{}, cmp.Or(unreadable...)}
	head, _ := encodePack(segmentOf(height).From, nil)
	for i, key := range keys {
		l.add(key, rows[i])
		if t := slices.Concat(head, rows[i]); t.key(a.root) == key {
			l.tables[key] = t
		}
	}
	return l, nil
}

// listings are those that readers have lately needed.
type listings struct {
	mu     sync.Mutex
	latest []segmentListing // the newest last
}

type segmentListing struct {
	heights Range
	*shared[listing]
}

func (c *listings) of(height uint64) *shared[listing] {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, l := range c.latest {
		if l.heights == segmentOf(height) {
			return l.shared
		}
	}
	l := segmentListing{segmentOf(height), newShared[listing]()}
	c.latest = append(c.latest[max(0, len(c.latest)+1-cachedSegments):], l)
	return l.shared
}
