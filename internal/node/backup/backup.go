// Package backup copies a node's home and store into a folder of backups, and puts them back.
//
// Each backup is a folder of its own, which never changes once it has its name:
//
//	000007-20270110T064508Z/
//	  backup.json   whose it is, which blocks it holds, and each file's size and checksum
//	  spare/        second copies of that, the genesis and the settings, without which nothing could be restored
//	  home/         the home, without the store and the signing record
//	  state/        storage.state_dir, if that is another folder
//	  store/        see [store.Copy]
//	unfinished/     the next one, until it is whole
//
// A file that has not changed since the last backup is a hard link to that one's. So any backup can be removed, and costs only what is new.
// All files go through a [vfs.FS], so that tests can cut the power at any write.
package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/storage/attestdir"
	"github.com/barge-chain/barge/internal/storage/durable"
	"github.com/barge-chain/barge/internal/storage/filetree"
	"github.com/barge-chain/barge/internal/storage/store"
)

// Options say how a backup is made.
type Options struct {
	NoStore bool
	// Needed is [home.Home.NeededFiles]. A backup names those that it lacks.
	Needed map[string]bool
	// IsUnmounted says that a disk with some of the node's data is away. The backup then counts data/ and the state folder as missing.
	IsUnmounted bool
	// CheckBytes, if not zero, replaces [usualCheckBytes].
	CheckBytes int64
	// Now is the clock that dates the files of the node.
	Now func() time.Time
	// Progress, if not nil, is told of the bytes that are copied.
	Progress func(bytes int64)
}

// Result describes a new backup.
type Result struct {
	*Backup
	Copied, Shared int64 // bytes that were written, and that the backup before has too
	// Fuller is an earlier backup that a restore would take the store from, or nil.
	Fuller *Backup
	// Surplus is what earlier backups have beyond this one.
	Surplus Surplus
	// Wholeness is that of the copy of the store.
	Wholeness store.Wholeness
	// LeftOut has the paths of the unknown folders in data/, and of the files outside the home that the settings name.
	LeftOut []string
	// Rotten has the paths of files in earlier backups that have failed their checksums. This one has its own copies.
	Rotten []string
}

// Make adds a backup of a node, running or not, to a folder. It changes neither the node's files nor any earlier backup.
// After a failure or a power cut, the next call goes on with the files that are done.
func Make(ctx context.Context, fs vfs.FS, h *home.Home, to string, o Options) (Result, error) {
	places := placesOf(fs, h.Dir, h.Config, to)
	if err := places.checkApart(to); err != nil {
		return Result{}, err
	}
	if err := durable.MkdirAll(fs, to); err != nil {
		return Result{}, err
	}
	lock, err := fs.Lock(fs.PathJoin(to, "lock"))
	if err != nil {
		return Result{}, fmt.Errorf("cannot lock %s, which another backup may be using: %w", to, err)
	}
	defer lock.Close()

	earlier, err := list(fs, to)
	if err != nil {
		return Result{}, err
	}
	order, _ := h.Genesis.Obeyed()
	m := manifest{Format: format, Node: h.Config.Name, IsSigner: h.Config.Signer.Listen != "", Genesis: h.Genesis.Hash(), Era: order.Era, Order: order, Time: o.Now().UTC()}
	for _, b := range earlier.sound {
		if b.Genesis != m.Genesis || b.Node != m.Node || b.IsSigner != m.IsSigner {
			return Result{}, fmt.Errorf("%s is a backup of another node, signer or chain: give each its own folder", b.Dir)
		}
	}
	if o.NoStore = o.NoStore || m.IsSigner; !o.NoStore {
		if err := checkStore(fs, h.Dir, earlier.sound); err != nil {
			return Result{}, err
		}
	}
	d, err := openDraft(ctx, fs, to, earlier.sound, o)
	if err != nil {
		return Result{}, err
	}
	defer d.close()
	var r Result
	var gone goneAttestations
	var copied audited
	if !o.NoStore {
		gone = d.findGoneAttestations(h.Dir.Attestations(), earlier.sound)
		_, err := store.Copy(fs, h.Dir.Store(), h.Genesis, part{d, storePart})
		if err = errors.Join(err, checkStore(fs, h.Dir, earlier.sound)); err != nil {
			return Result{}, err
		}
		if copied, err = d.audit(h); err != nil {
			return Result{}, err
		}
		m.Store, r.Wholeness, m.Era = copied.held, copied.wholeness, max(m.Era, copied.held.Era)
	}
	// The home comes second, so that it has the keys, charters and attestations for all of the store's blocks.
	rest := &homeCopy{draft: d, home: h, places: places, options: o, last: lastOf(earlier.sound)}
	if err := rest.copyAll(); err != nil {
		return Result{}, err
	}
	if err := cmp.Or(d.auditAttestations(h.Genesis, gone, m.Store, copied.oldest), d.auditCharters(h), d.copySpares()); err != nil {
		return Result{}, err
	}
	if m.HasTokens, err = exists(fs, string(h.Dir.Tokens())); err != nil {
		return Result{}, err
	}
	m.HasTokens, m.Links, m.Missing = m.HasTokens || d.missing[tokens], rest.links, slices.Sorted(maps.Keys(d.missing))
	if r.Backup, err = d.seal(m, fs.PathJoin(to, nameOf(earlier.last+1, m.Time))); err != nil {
		return Result{}, err
	}
	r.Copied, r.Shared, r.LeftOut, r.Rotten = d.copied, d.shared, rest.leftOut, d.rotten
	if !o.NoStore {
		all := append(earlier.sound, r.Backup)
		if r.Surplus = surplusOf(all, *m.Store, wishes{}); fullestOf(all, wishes{}) != r.Backup {
			r.Fuller = fullestOf(all, wishes{})
		}
		owed := attestdir.NewSlots(fs, fs.PathJoin(r.Dir, attestations)).OwedFrom()
		r.Wholeness.Uncopied = owed > 0 && attestdir.HaveRetiredSigners(h.Genesis, max(owed, m.Store.Kept), m.Store.Tip)
	}
	return r, nil
}

// checkStore refuses a store that is half restored, and one that has vanished, as with a disk that is not mounted.
func checkStore(fs vfs.FS, dir home.Dir, earlier []*Backup) error {
	if restoring, err := exists(fs, fs.PathJoin(dir.Store(), home.RestoringFile)); err != nil {
		return err
	} else if restoring {
		return fmt.Errorf("the copy of a store into %s is unfinished: finish the restore first", dir.Store())
	}
	if leadsNowhere(fs, dir.Store()) {
		return fmt.Errorf("%s is a link that leads nowhere: mount its disk, or back up only the home with --no-store", dir.Store())
	}
	index, err := filetree.List(fs, fs.PathJoin(dir.Store(), "index"), nil)
	if last := fullestOf(earlier, wishes{}); err == nil && len(index) == 0 && last != nil && last.Store.Tip > 0 {
		return fmt.Errorf("%s has no index, though it had %d blocks: mount its disk, start the node, or back up only the home with --no-store", dir.Store(), last.Store.Tip)
	}
	return err
}

func exists(fs vfs.FS, path string) (bool, error) {
	_, err := fs.Stat(path)
	if errors.Is(err, os.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

func leadsNowhere(fs vfs.FS, path string) bool {
	_, errLink := os.Readlink(path)
	found, _ := exists(fs, path)
	return errLink == nil && !found
}
