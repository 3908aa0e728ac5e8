package backup

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"maps"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/durable"
	"github.com/barge-chain/barge/internal/storage/store"
)

const (
	manifestFile = "backup.json"
	format       = 1
)

// manifest is the first line of a [manifestFile]. Each later line is a [file], so that many backups can be compared without reading those.
// Each line ends with the checksum of the rest, and one that fails it is taken from the second copy.
type manifest struct {
	Format   int        `json:"format"`
	Node     string     `json:"node"`
	IsSigner bool       `json:"signer,omitempty"`
	Genesis  chain.Hash `json:"genesis"`
	Time     time.Time  `json:"time"`
	// Era is that of the last order that the node knew.
	Era chain.Era `json:"era"`
	// HasTokens says that posts needed a token, even if all had been revoked.
	HasTokens bool            `json:"tokens"`
	Store     *store.Holdings `json:"store,omitempty"` // nil if only the home was copied
	// Order is the last that the home had. It tells which blocks of the earlier backups are given up.
	Order chain.Order `json:"order,omitzero"`
	// Missing names the files and folders that the node should have, and could not give whole.
	Missing []string `json:"missing,omitempty"`
	// Links has the targets of the home's symbolic links, by their names. The backup has what they led to.
	Links map[string]string `json:"links,omitempty"`
	Files int               `json:"files"`
}

// file describes one of a backup's.
type file struct {
	Name     string `json:"name"`
	Size     int64  `json:"size"`
	Checksum uint32 `json:"crc32c"`
	// Changed is the original's time of modification in nanoseconds, or zero if that does not show whether it has changed since.
	Changed int64 `json:"changed,omitempty"`
	// Read is the time, in seconds, of the backup that has written it or has last read it again.
	Read int64 `json:"read,omitempty"`
	// IsProved says that its contents have been checked against the chain.
	IsProved bool `json:"proved,omitempty"`
}

func (f file) isCopyOf(original vfs.FileInfo) bool {
	return f.Changed != 0 && f.Changed == original.ModTime().UnixNano() && f.Size == original.Size()
}

const sumField = `,"sum":"%08x"}` + "\n"

// appendLine takes a struct that has only plain values.
func appendLine(to []byte, value any) []byte {
	line, _ := json.Marshal(value)
	line = line[:len(line)-1]
	return fmt.Appendf(append(to, line...), sumField, crc32.Checksum(line, castagnoli))
}

func parseLine(line []byte, value any) bool {
	end := len(line) - len(fmt.Sprintf(sumField, 0))
	return end > 0 && string(line[end:]) == fmt.Sprintf(sumField, crc32.Checksum(line[:end], castagnoli)) && json.Unmarshal(line, value) == nil
}

// Backup is a finished one.
type Backup struct {
	Dir string
	manifest
}

// spare returns its second copies, as if they were a backup.
func (b *Backup) spare() *Backup { return &Backup{Dir: path.Join(b.Dir, spareFolder)} }

// read returns the backup in a folder. With visit it also reads the list of files.
func read(disk vfs.FS, dir string, visit func(file)) (*Backup, error) {
	b, files := &Backup{Dir: dir}, map[string]file{}
	isWhole := func() bool { return b.Format != 0 && (visit == nil || len(files) == b.Files) }
	own := disk.PathJoin(dir, manifestFile)
	var failure error
	for _, path := range []string{own, disk.PathJoin(b.spare().Dir, manifestFile)} {
		if isWhole() {
			break
		}
		err := eachLine(disk, path, func(line []byte, isFirst bool) (goOn bool) {
			var f file
			if isFirst && b.Format == 0 {
				parseLine(line, &b.manifest)
			} else if !isFirst && parseLine(line, &f) && f.hasSoundName() {
				files[f.Name] = f
			}
			return visit != nil
		})
		if path == own {
			failure = err
		}
	}
	switch {
	case b.Format != 0 && b.Format != format:
		return nil, fmt.Errorf("%s has the format %d, which this release does not know", own, b.Format)
	case !isWhole():
		return nil, cmp.Or(failure, fmt.Errorf("%s is damaged, and so is its second copy", own))
	}
	for _, name := range slices.Sorted(maps.Keys(files)) {
		if visit != nil {
			visit(files[name])
		}
	}
	return b, nil
}

func eachLine(disk vfs.FS, path string, visit func(line []byte, isFirst bool) (goOn bool)) error {
	in, err := disk.Open(path)
	if err != nil {
		return err
	}
	defer in.Close()
	lines := bufio.NewReader(in)
	for isFirst := true; ; isFirst = false {
		line, err := lines.ReadBytes('\n')
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil || !visit(line, isFirst) {
			return err
		}
	}
}

// hasSoundName keeps a restore from writing outside the node's folders.
func (f file) hasSoundName() bool {
	part, _, isInPart := strings.Cut(f.Name, "/")
	return fs.ValidPath(f.Name) && isInPart && (part == homePart || part == statePart || part == storePart)
}

func (b *Backup) files(disk vfs.FS) (files []file, err error) {
	_, err = read(disk, b.Dir, func(f file) { files = append(files, f) })
	return files, err
}

func (m manifest) write(disk vfs.FS, dir string, files []file) error {
	m.Files = len(files)
	data := appendLine(nil, m)
	for _, f := range files {
		data = appendLine(data, f)
	}
	for _, folder := range []string{disk.PathJoin(dir, spareFolder), dir} {
		if err := durable.MkdirAll(disk, folder); err != nil {
			return err
		}
		out, err := durable.Replace(disk, disk.PathJoin(folder, manifestFile), data)
		if err == nil {
			err = out.Close()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// series is the backups in one folder.
type series struct {
	sound  []*Backup // the oldest first
	last   int       // the highest number that is taken
	unread error     // why the backup of that number is not among the sound ones
}

func list(disk vfs.FS, dir string) (s series, _ error) {
	names, err := disk.List(dir)
	if err != nil {
		return s, err
	}
	names = slices.DeleteFunc(names, func(name string) bool { return numberOf(name) == 0 })
	slices.SortFunc(names, func(a, b string) int { return cmp.Compare(numberOf(a), numberOf(b)) })
	for _, name := range names {
		b, err := read(disk, disk.PathJoin(dir, name), nil)
		if errors.Is(err, os.ErrPermission) {
			return s, err
		} else if s.last, s.unread = numberOf(name), err; err == nil {
			s.sound = append(s.sound, b)
		}
	}
	return s, nil
}

const timeInName = "20060102T150405Z"

func nameOf(number int, made time.Time) string {
	return fmt.Sprintf("%06d-%s", number, made.Format(timeInName))
}

// numberOf returns zero for any name that is not a backup's.
func numberOf(name string) int {
	digits, made, _ := strings.Cut(name, "-")
	number, err := strconv.ParseUint(digits, 10, 31)
	if _, errTime := time.Parse(timeInName, made); err != nil || errTime != nil {
		return 0
	}
	return int(number)
}
