package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/internal/storage/durable"
	"github.com/barge-chain/barge/internal/storage/filetree"
	"github.com/barge-chain/barge/internal/storage/sectors"
	"github.com/barge-chain/barge/internal/storage/store"
)

const draftFolder = "unfinished"

// That folder has these files beside its parts.
const (
	nextFile     = "next"     // the one being written
	progressFile = "progress" // a line for each [file] that was copied, and that a repeat need not copy again
)

// settling is for how long a file must have been left alone, so that its next change is sure to give it another time. Some file systems count in two seconds.
const settling = 2 * time.Second

// rereads is how often a small file is read again if it has changed meanwhile. One that is written in place could be torn.
const rereads, smallFile = 3, 4 << 20

// draft is a backup that is being made. It never writes into a file that has its name, since an earlier backup may share that.
type draft struct {
	copier
	dir      string
	now      func() time.Time
	files    map[string]file
	progress vfs.File

	earlier map[string]link // the files of the last backup that has each part
	due     map[string]bool // those of them that are read again before they are shared
	rotten  []string        // the paths of those that have failed that check
	missing map[string]bool // as in a [manifest]

	copied, shared int64
}

type link struct {
	file
	dir string
}

func openDraft(ctx context.Context, fs vfs.FS, to string, earlier []*Backup, o Options) (*draft, error) {
	d := &draft{copier: newCopier(ctx, fs, o.Progress), dir: fs.PathJoin(to, draftFolder), now: o.Now, files: map[string]file{}, earlier: map[string]link{}, missing: map[string]bool{}}
	if o.NoStore { // It must not undo days of work on a store.
		d.dir += "-home"
	}
	for _, b := range slices.Compact([]*Backup{fullestOf(earlier, wishes{}), lastWithStore(earlier), lastOf(earlier)}) {
		if b != nil {
			files, _ := b.files(fs) // What cannot be shared is copied.
			for _, f := range files {
				d.earlier[f.Name] = link{f, b.Dir}
			}
		}
	}
	d.due = dueForCheck(d.earlier, cmp.Or(o.CheckBytes, usualCheckBytes))
	if err := durable.MkdirAll(fs, d.dir); err != nil {
		return nil, err
	}
	return d, d.resume()
}

func lastOf(backups []*Backup) *Backup {
	if len(backups) == 0 {
		return nil
	}
	return backups[len(backups)-1]
}

func lastWithStore(backups []*Backup) *Backup {
	return lastOf(slices.DeleteFunc(slices.Clone(backups), func(b *Backup) bool { return b.Store == nil }))
}

// resume keeps the files that the last try has noted, and removes all others.
func (d *draft) resume() error {
	notes, err := durable.ReadFile(d.fs, d.path(progressFile))
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	noted := map[string]file{}
	for line := range bytes.Lines(notes) {
		var f file
		if parseLine(line, &f) && f.hasSoundName() { // A power cut may have torn it.
			noted[f.Name] = f
		}
	}
	names, err := filetree.List(d.fs, d.dir, nil)
	if err != nil {
		return err
	}
	notes = nil
	for _, name := range names {
		if f, found := noted[name]; found && d.hasSize(d.path(name), f.Size) {
			d.files[name], notes = f, appendLine(notes, f)
		} else if name != progressFile {
			if err := d.fs.Remove(d.path(name)); err != nil {
				return err
			}
		}
	}
	d.progress, err = durable.Replace(d.fs, d.path(progressFile), notes)
	return err
}

func (d *draft) path(name string) string { return d.fs.PathJoin(d.dir, name) }

func (d *draft) hasSize(path string, size int64) bool {
	info, err := d.fs.Stat(path)
	return err == nil && info.Size() == size
}

func (d *draft) close() {
	if d.progress != nil {
		_ = d.progress.Close() // Its loss costs only time.
		d.progress = nil
	}
}

// copy gives a name the contents of a node's file, by a link if an earlier backup has them.
func (d *draft) copy(name string, from vfs.File) error {
	for try := 0; ; try++ {
		began := d.now()
		info, err := from.Stat()
		if err = cmp.Or(err, d.ctx.Err()); err != nil {
			return err
		}
		size, changed := info.Size(), info.ModTime()
		if d.files[name].isCopyOf(info) || d.earlier[name].isCopyOf(info) && d.share(d.earlier[name]) == nil {
			return nil
		}
		in := &patchy{file: from, size: size}
		if err := d.write(name, in); err != nil {
			return err
		}
		if in.hasZeros() { // It is not noted, so the next backup tries again.
			return d.noteBadSector(name)
		}
		if info, err = from.Stat(); err != nil {
			return err
		}
		switch isStill := info.Size() == size && info.ModTime().Equal(changed); {
		case isStill && began.Sub(changed) >= settling:
			return d.note(name, changed)
		case isStill || size > smallFile || try == rereads:
			return nil
		}
	}
}

// noteBadSector keeps what could be read of a file that a node can repair. Of blobs, the audit tells which blocks that costs.
func (d *draft) noteBadSector(name string) error {
	if within, isOfStore := strings.CutPrefix(name, storePart+"/"); !isOfStore || !store.HasBlobs(within) {
		d.missing[name] = true
	}
	if goesWithStore(name) {
		return nil
	}
	return d.remove(name)
}

// share fails if the earlier backup's file is lost or rotten, or the file system has no hard links.
func (d *draft) share(l link) error {
	from := d.fs.PathJoin(l.dir, l.Name)
	if !d.hasSize(from, l.Size) {
		return os.ErrNotExist
	}
	if d.due[l.Name] {
		if err := d.check(from, l.file); err != nil {
			delete(d.earlier, l.Name)
			d.rotten = append(d.rotten, from)
			return err
		}
		l.Read = d.now().Unix()
	}
	if err := cmp.Or(d.remove(l.Name), d.makeParent(d.path(l.Name))); err != nil {
		return err
	}
	if err := d.fs.Link(from, d.path(l.Name)); err != nil {
		return err
	}
	d.files[l.Name], d.shared = l.file, d.shared+l.Size
	return nil
}

func (d *draft) write(name string, from io.Reader) error {
	if !utf8.ValidString(name) {
		return fmt.Errorf("the name %q is not UTF-8: rename that file", name)
	}
	f, err := d.fill(d.path(nextFile), from)
	if err == nil {
		err = cmp.Or(d.makeParent(d.path(name)), d.fs.Rename(d.path(nextFile), d.path(name)))
	}
	if err != nil {
		return fmt.Errorf("cannot copy %s: %w", name, err)
	}
	f.Name, f.Read = name, d.now().Unix()
	d.files[name], d.copied = f, d.copied+f.Size
	return nil
}

// note records which original a file is the copy of. Its name must be durable first, or an earlier copy could pass for it.
func (d *draft) note(name string, changed time.Time) error {
	f := d.files[name]
	f.Changed = changed.UnixNano()
	if d.files[name] = f; f.Size == 0 { // A store has hundreds of those, and a note would save nothing.
		return nil
	}
	if err := durable.SyncDir(d.fs, d.fs.PathDir(d.path(name))); err != nil {
		return err
	}
	if _, err := d.progress.Write(appendLine(nil, f)); err != nil {
		return err
	}
	return d.progress.SyncData()
}

func (d *draft) remove(name string) error {
	if _, found := d.files[name]; !found {
		return nil
	}
	delete(d.files, name)
	return d.fs.Remove(d.path(name))
}

// copySpares gives the files that a restore cannot do without second copies, which no other backup shares.
func (d *draft) copySpares() error {
	for _, name := range sparedFiles {
		if _, found := d.files[name]; !found {
			continue
		}
		to := d.path(path.Join(spareFolder, name))
		data, err := durable.ReadFile(d.fs, d.path(name))
		if err = cmp.Or(err, d.makeParent(to)); err == nil {
			_, err = d.fill(to, bytes.NewReader(data))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// seal makes the draft durable, and then gives it the name of a backup.
func (d *draft) seal(m manifest, dir string) (*Backup, error) {
	files := slices.SortedFunc(maps.Values(d.files), func(a, b file) int { return strings.Compare(a.Name, b.Name) })
	for _, f := range files { // Those of an earlier try need their folders synced too.
		if err := d.makeParent(d.path(f.Name)); err != nil {
			return nil, err
		}
	}
	if err := d.syncFolders(); err != nil {
		return nil, err
	}
	if err := m.write(d.fs, d.dir, files); err != nil {
		return nil, err
	}
	d.close()
	if err := d.fs.Rename(d.dir, dir); err != nil {
		return nil, err
	}
	if err := durable.SyncDir(d.fs, d.fs.PathDir(dir)); err != nil {
		return nil, err
	}
	m.Files = len(files)
	return &Backup{dir, m}, d.fs.Remove(d.fs.PathJoin(dir, progressFile))
}

// part is one folder of a draft. It is a [store.Mirror].
type part struct {
	draft *draft
	name  string
}

func (p part) Folder() (vfs.FS, string) { return p.draft.fs, p.draft.path(p.name) }

func (p part) Copy(name string, from vfs.File) error {
	return p.draft.copy(path.Join(p.name, name), from)
}

func (p part) Write(name string, from io.Reader) error {
	return p.draft.write(path.Join(p.name, name), from)
}

func (p part) Drop(isGone func(name string) bool) error {
	for _, name := range slices.Sorted(maps.Keys(p.draft.files)) {
		if within, found := strings.CutPrefix(name, p.name+"/"); found && isGone(within) {
			if err := p.draft.remove(name); err != nil {
				return err
			}
		}
	}
	return nil
}

// mirror leaves the part with just some files of a folder.
func (p part) mirror(dir string, names []string) error {
	copied := map[string]bool{}
	for _, name := range names {
		from, err := sectors.Open(p.draft.fs, p.draft.fs.PathJoin(dir, name))
		if errors.Is(err, os.ErrNotExist) { // It was a draft of the node's.
			continue
		} else if errors.Is(err, os.ErrPermission) {
			p.draft.missing[path.Join(p.name, name)] = true
			continue
		} else if err != nil {
			return err
		}
		if err := errors.Join(p.Copy(name, from), from.Close()); err != nil {
			return err
		}
		copied[name] = true
	}
	return p.Drop(func(name string) bool { return !copied[name] })
}
