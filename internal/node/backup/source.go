package backup

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/storage/store"
)

// Source is what a restore takes its parts from. Either may be nil, and that part is then left alone.
type Source struct {
	Home, Store *Backup

	all, earlier []*Backup // with the newest, and without it
	wishes       wishes
}

// Find returns the source for a folder that is one backup, or has several. Of those it takes the newest home and the fullest store.
func Find(fs vfs.FS, dir string) (Source, error) {
	if b, err := read(fs, dir, nil); err == nil && !strings.HasPrefix(fs.PathBase(dir), draftFolder) {
		return sourceOf([]*Backup{b}, wishes{}), nil
	} else if err != nil && !errors.Is(err, os.ErrNotExist) {
		return Source{}, err
	}
	all, err := list(fs, dir)
	switch {
	case err != nil:
		return Source{}, err
	case all.unread != nil: // An earlier one may lack a key, so that is the operator's choice.
		return Source{}, fmt.Errorf("the newest backup cannot be read: %w: name the folder of an earlier one", all.unread)
	case len(all.sound) == 0:
		return Source{}, fmt.Errorf("%s has no finished backup: name the folder that barge backup wrote to", dir)
	}
	return sourceOf(all.sound, wishes{}), nil
}

func sourceOf(all []*Backup, w wishes) Source {
	return Source{Home: lastOf(all), Store: fullestOf(all, w), all: all, earlier: all[:len(all)-1], wishes: w.withOrdersOf(all)}
}

// For chooses the store again, for a home with some settings and an order of its own, which may be zero.
func (s Source) For(c home.Config, order chain.Order) Source {
	chosen := sourceOf(s.all, wishes{order, c.Storage.Archive})
	if s.wishes = chosen.wishes; s.Store != nil {
		s.Store = chosen.Store
	}
	return s
}

// HolderOf returns the newest backup's home that has a sound copy of one of its files. If none has, it returns the newest, and says so.
func (s Source) HolderOf(fs vfs.FS, name string) (_ home.Dir, damage error) {
	files, _ := s.Home.files(fs) // The restore says if the list is damaged.
	i := slices.IndexFunc(files, func(f file) bool { return f.Name == path.Join(homePart, name) })
	if i < 0 {
		return s.Home.HomeDir(), nil
	}
	c := newCopier(context.Background(), fs, nil)
	for _, b := range slices.Backward(holdersOf(files[i].Name, s.all...)) {
		if c.check(b.HomeDir().Path(name), files[i]) == nil {
			return b.HomeDir(), nil
		}
	}
	return s.Home.HomeDir(), fmt.Errorf("%s is damaged or unreadable, and no backup beside it has a sound copy: put one into the home, and repeat", s.Home.HomeDir().Path(name))
}

// holdersOf returns the places that may have a file of the last of some backups, with the best at the end.
func holdersOf(name string, backups ...*Backup) []*Backup {
	if !slices.Contains(sparedFiles, name) {
		return backups
	}
	return append([]*Backup{lastOf(backups).spare()}, backups...)
}

// SurplusOver returns what the backups have beyond a store.
func (s Source) SurplusOver(held store.Holdings) Surplus { return surplusOf(s.all, held, s.wishes) }

// wishes says which blocks a node has a use for.
type wishes struct {
	order     chain.Order // the newest that is known
	isArchive bool
}

func (w wishes) withOrdersOf(backups []*Backup) wishes {
	for _, b := range backups {
		if b.Order.Replaces(w.order) {
			w.order = b.Order
		}
	}
	return w
}

// lacks counts the blocks of another store that one lacks, and that the node has a use for.
func (w wishes) lacks(own, other store.Holdings) uint64 {
	if other.Era < w.order.Era {
		other = other.Through(w.order.Height)
	}
	if w.isArchive {
		own.Kept = 1
	}
	return own.Lacks(other)
}

// fullestOf returns the backup to take a store from, or nil. That is the newest, unless it lacks more of an earlier one's
// blocks than it adds, as when it was made of a new disk. None from before an order goes before one from after it.
func fullestOf(backups []*Backup, w wishes) (best *Backup) {
	w = w.withOrdersOf(backups)
	for _, b := range slices.Backward(backups) {
		switch {
		case b.Store == nil:
		case best == nil, b.Era >= best.Era && w.lacks(*best.Store, *b.Store) > w.lacks(*b.Store, *best.Store):
			best = b
		}
	}
	return best
}

// Surplus is the backup that has the most blocks which some store lacks and should have. It is zero if none has any.
type Surplus struct {
	*Backup
	Blocks uint64
}

func surplusOf(backups []*Backup, held store.Holdings, w wishes) (most Surplus) {
	w = w.withOrdersOf(backups)
	for _, b := range slices.Backward(backups) {
		if b.Store == nil {
			continue
		}
		if blocks := w.lacks(held, *b.Store); blocks > most.Blocks {
			most = Surplus{b, blocks}
		}
	}
	return most
}

// firstKept returns the first height that a store should hold by a home's settings, whatever it has pruned.
func firstKept(s *store.Store, c home.Config) (uint64, error) {
	return s.FirstKeptBy(store.Options{Keep: c.Storage.Keep.Duration, Archive: c.Storage.Archive})
}
