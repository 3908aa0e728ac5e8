package cold

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/internal/storage/durable"
	"github.com/barge-chain/barge/internal/storage/store/internal/folder"
)

// presence is what the last look at a folder's path has shown.
type presence int

const (
	unseen  presence = iota // There has been none, or it has had no answer.
	present                 // Only then is the folder listed or changed.
	away                    // It may turn up at another path.
)

var errVacant = errors.New("its folder has moved to another path: remove this one from storage.cold, or mount a new disk and run 'barge cold lost --replaced' on it")

// attach finds the folders that the disk has now, and gives it its first. It fails if one of its own cannot be used.
func (d *disk) attach(k Keeper) error {
	f := d.all
	if !d.configured && len(d.areas()) == 0 {
		return nil
	}
	var listed, names []string
	err := d.do(func(fs vfs.FS) (err error) {
		if err = checkApart(fs, f.blobs, d.path); err == nil {
			listed, err = fs.List(d.path)
		}
		return err
	})
	var awaited error
	if err == nil {
		names = slices.DeleteFunc(listed, func(name string) bool { return !strings.HasPrefix(name, idPrefix) })
		if awaited, err = d.receive(names, k); err != nil {
			return err
		}
	}

	var trouble error
	own := d.live()
	for _, a := range own {
		failure := err
		if err == nil && slices.Contains(names, a.id) {
			failure = d.vet(a, k)
		} else if err == nil || errors.Is(err, os.ErrNotExist) {
			failure = errUnmounted
		}
		f.see(a, failure)
		trouble = cmp.Or(trouble, failure)
	}
	if err == nil {
		d.noteUnused(names)
	}
	switch tombstones := d.areas(); {
	case trouble != nil:
		return d.fail(trouble)
	case len(own) > 0:
		return d.dropVacancies()
	case len(tombstones) > 0 && tombstones[0].vacant:
		d.note(Unmounted, errVacant)
	case len(tombstones) > 0:
		d.note(Lost, errDeclared)
	case err != nil:
		return d.fail(err)
	case d.configured:
		return d.begin(cmp.Or(awaited, f.awaited()))
	}
	return nil
}

// live returns the disk's folders that are not lost.
func (d *disk) live() (areas []*area) {
	for a, its := range d.all.places() {
		if its == d {
			areas = append(areas, a)
		}
	}
	return areas
}

// see records the result of a look at a folder.
func (f *Folders) see(a *area, failure error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	switch {
	case failure == nil && a.presence != present: // It may have changed meanwhile.
		a.presence, a.measured = present, false
		a.disk.doubted.Store(true)
	case failure == nil:
	case errors.Is(failure, errHung), errors.Is(failure, errStopped):
		a.presence = unseen
	default:
		a.presence = away
	}
}

// standing returns a folder as it is now.
func (f *Folders) standing(a *area) standing {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return a.standing
}

// vet reads a folder's stamp at this disk's path, and fails unless the store may use the folder there.
// One that comes from another path, or has no stamp, must also have every file.
func (d *disk) vet(a *area, k Keeper) error {
	d.changing.Lock()
	defer d.changing.Unlock()
	f := d.all
	s, err := d.stampOf(a)
	if err != nil {
		return err
	}
	isArriving := f.standing(a).disk != d
	if s == nil || isArriving {
		edges, _ := k.Edges() // Without them nothing counts as expired.
		var wanted []string
		for _, n := range f.filesOf(a, func(n uint64, h home) bool { return !h.unmade && !h.missing && !edges.Expired.Covers(n) }) {
			wanted = append(wanted, folder.SegmentName(n))
		}
		if err := d.do(func(fs vfs.FS) error { return checkFiles(fs, d.dir(a), wanted) }); err != nil || isArriving {
			return err
		}
	}
	d.heedSwap(a)
	if s != nil && s.owner == f.self {
		f.mu.Lock()
		a.claimed = true
		f.mu.Unlock()
	}
	if s != nil && *s == f.ownStamp(a, s.serial) || f.standing(a).ahead > 0 { // If it is ahead, the listing comes first.
		return nil
	}
	err = d.renew(a)
	if state := stateOf(err); state == Full || state == ReadOnly { // It can still be read, and gets no file without a new stamp.
		return nil
	}
	return err
}

// ownStamp returns the stamp that this store would give a folder.
func (f *Folders) ownStamp(a *area, serial uint64) stamp {
	return stamp{serial, f.self, f.windows.Stamped, f.standing(a).former}
}

// stampOf returns a folder's stamp, or nil if it has none. It fails if that shows an old copy, another owner or a longer window. It needs d.changing.
func (d *disk) stampOf(a *area) (*stamp, error) {
	f, now := d.all, d.all.standing(a)
	var s *stamp
	err := d.probe(func(fs vfs.FS) (err error) {
		if s, err = readStamp(fs, d.dir(a)); isDeviceError(err) && now.files == 0 { // Nothing else there can tell a bad sector from a dead disk. A new stamp will.
			return nil
		}
		return cmp.Or(err, s.checkOwner(fs, f.blobs, a.id), s.checkAge(now.serial))
	})
	if err != nil {
		return nil, err
	}
	var former time.Duration
	if s != nil {
		if now.claimed && s.owner != f.self { // That store cannot be seen from here, as in another container.
			return nil, fmt.Errorf("%w: a copy of this home has begun to use it: stop that, and restart this node", ErrRefused)
		}
		former = max(now.former, s.othersWindow(f.self, now.serial))
	}
	if err := checkWindow(f.windows.Own, former, d.dir(a)); err != nil {
		return nil, err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if a.former = former; s != nil && s.serial > now.serial && now.disk == d {
		a.ahead = s.serial
		d.doubted.Store(true)
	}
	return s, nil
}

// renew durably gives a folder its next stamp, and then the record. It needs d.changing.
func (d *disk) renew(a *area) error {
	f := d.all
	if _, err := d.stampOf(a); err != nil {
		return err
	}
	now := f.standing(a)
	if now.ahead > 0 {
		return errAhead
	}
	next := f.ownStamp(a, now.serial+1)
	if err := d.do(func(fs vfs.FS) error { return writeStamp(fs, d.dir(a), next) }); err != nil {
		return err
	}
	identity := d.stampIdentity(a)
	f.mu.Lock()
	a.claimed, a.renewed, a.identity = true, true, identity
	f.mu.Unlock()
	d.noteMeasured(a)
	return f.setSerial(a, now.serial+1)
}

var errAhead = errors.New("it has changed since this store last wrote to it, and must be listed first")

// setSerial renames an empty file, which takes no room.
func (f *Folders) setSerial(a *area, serial uint64) error {
	record := f.record(a)
	err := f.fs.Rename(f.fs.PathJoin(record, serialName(f.standing(a).serial)), f.fs.PathJoin(record, serialName(serial)))
	if errors.Is(err, os.ErrNotExist) {
		err = mark(f.fs, record, serialName(serial))
	} else if err == nil {
		err = durable.SyncDir(f.fs, record)
	}
	if err != nil {
		return f.fuse.WriteFailed(err)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	a.serial, a.ahead = serial, 0
	return nil
}

// receive takes over those of some folders at the disk's path that are on record elsewhere, and have come here.
// It also returns why one that may have come has to wait.
func (d *disk) receive(names []string, k Keeper) (awaited, err error) {
	for a, from := range d.all.places() {
		if from != d && slices.Contains(names, a.id) {
			refusal, err := d.receiveOne(a, from, k)
			if err != nil {
				return nil, err
			}
			awaited = cmp.Or(awaited, refusal)
		}
	}
	if text := fmt.Sprint(awaited); errors.Is(awaited, ErrRefused) && text != d.refusal {
		d.refusal = text
		d.all.fuse.Logger.Warn("a cold folder that is missing has a copy at another path", "path", d.path, "error", awaited)
	}
	return awaited, nil
}

func (d *disk) receiveOne(a *area, from *disk, k Keeper) (refusal, err error) {
	f := d.all
	switch f.standing(a).presence {
	case unseen:
		return errUnseen, nil
	case present: // This is only a copy, unless the settings have a new name for the same folder.
		var isAlias bool
		if from.configured || !d.configured {
			return nil, nil
		} else if err := d.do(func(fs vfs.FS) error { isAlias = isSame(fs, d.dir(a), from.dir(a)); return nil }); err != nil || !isAlias {
			return err, nil
		}
		from.tending.Lock()
		defer from.tending.Unlock()
	}
	if refusal := d.vet(a, k); refusal != nil {
		return refusal, nil
	}
	f.arriving.Lock()
	defer f.arriving.Unlock()
	if f.standing(a).disk != from {
		return nil, nil
	}
	if from.configured { // Its path may be an empty mount point now, and must not pass for a new one.
		if err := f.vacate(from); err != nil {
			return nil, err
		}
	}
	if err := writePath(f.fs, f.record(a), d.path); err != nil {
		return nil, f.fuse.WriteFailed(err)
	}
	f.fuse.Logger.Info("a cold folder is at another path now", "id", a.id, "path", d.path)
	d.doubted.Store(true)
	f.mu.Lock()
	defer f.mu.Unlock()
	a.disk, a.presence, a.renewed, a.measured = d, unseen, false, false
	return nil, nil
}

// vacate gives a path a record without a folder.
func (f *Folders) vacate(d *disk) error {
	a := &area{id: idPrefix + f.options.NewID(), vacant: true, standing: standing{disk: d, lost: true}}
	err := durable.MkdirAll(f.fs, f.record(a))
	if err == nil {
		err = mark(f.fs, f.record(a), vacantFile)
	}
	if err != nil {
		return f.fuse.WriteFailed(err)
	}
	return f.add(a)
}

// dropVacancies forgets that the path has been left, if it has a folder again.
func (d *disk) dropVacancies() error {
	d.all.arriving.Lock()
	defer d.all.arriving.Unlock()
	for _, a := range d.areas() {
		if a.vacant && len(d.live()) > 0 {
			if err := d.all.drop(a); err != nil {
				return err
			}
		}
	}
	return nil
}

var errUnseen = errors.New("another cold path must be looked at first")

// awaited fails while a folder with blobs is missing whose path has left the settings. A new path may be its mount point.
func (f *Folders) awaited() error {
	for a, d := range f.places() {
		switch now := f.standing(a); {
		case d.configured || now.files == 0 || now.presence == present:
		case now.presence == unseen:
			return errUnseen
		default:
			return fmt.Errorf("%w yet, since the missing folder %s may belong there: mount its disk, or declare that lost", ErrRefused, a.id)
		}
	}
	return nil
}

// begin makes the disk's first folder, unless it must wait for one that exists.
func (d *disk) begin(awaited error) error {
	f := d.all
	if errors.Is(awaited, errUnseen) {
		return nil
	} else if awaited != nil {
		return d.fail(awaited)
	}
	if check := f.options.CheckDisk; check != nil {
		if err := d.do(func(vfs.FS) error { return check(d.path) }); stateOf(err) == Failing {
			d.note(Unmounted, err)
			return d.offline(err)
		} else if err != nil {
			return d.fail(err)
		}
	}
	a := &area{id: idPrefix + f.options.NewID(), standing: standing{disk: d, presence: present}}
	if err := d.do(func(fs vfs.FS) error { return makeFolder(fs, d.path, a.id) }); err != nil {
		return d.fail(err)
	}
	d.doubted.Store(true)
	if err := f.add(a); err != nil {
		return err
	}
	d.changing.Lock()
	defer d.changing.Unlock()
	return d.fail(d.renew(a))
}

// add puts a folder on record.
func (f *Folders) add(a *area) error {
	if err := writePath(f.fs, f.record(a), a.disk.path); err != nil {
		return f.fuse.WriteFailed(err)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.areas = append(f.areas, a)
	return nil
}
