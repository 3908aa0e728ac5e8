package archive

import (
	"context"
	"errors"
	"strings"
	"sync"
	"time"

	"github.com/barge-chain/barge/chain"
)

// audit tells which blobs of one segment the store has. It reads many in one request, and uses nothing that was read before it began.
type audit struct {
	packs     *shared[listing]
	stretches sync.Map // by [*stretch], the hashes of its places by their offsets
}

// checkBlob returns [ErrLacks] for a blob that needs repair, also if that is unreadable, and names the object at fault.
func (a *Archive) checkBlob(ctx context.Context, among *run, commitment chain.Hash) (culprit string, _ error) {
	l := &lookup{Archive: a, sought: commitment[:]}
	if a.packer.loose[commitment] {
		l.loose(ctx)
	} else {
		among.audit.find(ctx, l, among)
	}
	if needsRepair(l.err()) {
		return l.culprit(among.height), errors.Join(ErrLacks, l.err())
	}
	return "", l.err()
}

func (u *audit) find(ctx context.Context, l *lookup, among *run) {
	a := l.Archive
	if u.in(ctx, l, among.catalog); !l.isOver() {
		// Only an archive with loose blobs pays a request for each blob that it lacks.
		hasLoose, _, err := a.hasLoose.get(ctx, time.Now().Add(-recentFor), func(bool) (bool, error) {
			key, err := a.first(ctx, a.root+"/blobs", "")
			return key != "" && !strings.HasPrefix(key, a.root+"/blobs/packs/"), err
		})
		if l.note(err) && hasLoose {
			l.loose(ctx)
		}
	}
	if !l.isOver() {
		found, _, err := u.packs.get(ctx, time.Time{}, func(listing) (listing, error) { return a.listPacks(ctx, among.height, listing{}) })
		if l.note(err) {
			l.note(found.unreadable)
			if u.in(ctx, l, found.catalog); l.isFound {
				among.noteStored(found.tables[l.tried[len(l.tried)-1].key])
			}
		}
	}
}

func (u *audit) in(ctx context.Context, l *lookup, c catalog) {
	for _, p := range c.of(l.sought) {
		if !l.isNew(p) {
			continue
		}
		entry, _ := u.stretches.LoadOrStore(p.stretch, newShared[map[int]chain.Hash]())
		sums, _, err := entry.(*shared[map[int]chain.Hash]).get(ctx, time.Time{}, func(map[int]chain.Hash) (map[int]chain.Hash, error) {
			return l.sumsOf(ctx, p.stretch)
		})
		if l.note(err) && sums == nil { // A bad sector costs only the blobs that lie on it.
			l.read(ctx, p.key, p.from, p.size)
		} else if err == nil {
			l.isFound = l.is(sums[p.from])
		}
	}
}

// sumsOf returns nil for a stretch that cannot be read.
func (a *Archive) sumsOf(ctx context.Context, s *stretch) (map[int]chain.Hash, error) {
	data, err := a.getFrom(ctx, s.key, s.start, s.end-s.start)
	if errors.Is(err, errUnreadable) {
		return nil, nil
	}
	sums := map[int]chain.Hash{}
	for _, p := range s.places {
		if from := p.from - s.start; from+p.size <= len(data) {
			sums[p.from] = chain.Sum(data[from : from+p.size])
		}
	}
	return sums, err
}
