package home

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/barge-chain/barge/internal/node/ages"
	"github.com/barge-chain/barge/internal/protocol/signer"
	"github.com/barge-chain/barge/internal/storage/durable"
	"github.com/barge-chain/barge/internal/storage/restorenote"
	"github.com/barge-chain/barge/internal/storage/wal"
)

// StateDir returns the folder of what must outlast an empty or restored data/: [SigningCopyFile] and [RevokedFile].
// Without a setting that is the home, or data/ after all if the home is read-only.
func (h *Home) StateDir() string {
	if h.Config.Storage.StateDir == "" && unix.Access(string(h.Dir), unix.W_OK) != nil {
		return h.Dir.Data()
	}
	return h.Dir.Path(cmp.Or(h.Config.Storage.StateDir, "."))
}

// stateFiles returns where a file of [Home.StateDir] may be, that folder's first. It may have been written before
// the setting was made, or while the home was read-only.
func (h *Home) stateFiles(name string) []string {
	return []string{filepath.Join(h.StateDir(), name), h.Dir.Path(name), filepath.Join(h.Dir.Data(), name)}
}

// findStateFile returns the first of those that is not known to be missing, or else the first.
func (h *Home) findStateFile(name string) string {
	paths := h.stateFiles(name)
	for _, path := range paths {
		if _, err := os.Stat(path); !errors.Is(err, os.ErrNotExist) {
			return path
		}
	}
	return paths[0]
}

// SigningLogs returns the paths of the two copies of a validator's signing record.
func (h *Home) SigningLogs() [2]string {
	return [2]string{h.Dir.SigningLog(), filepath.Join(h.StateDir(), SigningCopyFile)}
}

// RestoreNote returns the copies of the note of a restore, which lie beside those of the signing record.
func (h *Home) RestoreNote() restorenote.Copies {
	return restorenote.Copies{FS: vfs.Default, Folders: slices.Compact([]string{h.Dir.Data(), filepath.Clean(h.StateDir())})}
}

// ThisMoment returns the time by which the note of a restore outlasts a step of the clock.
func ThisMoment() restorenote.Moment {
	if r := ages.Now(); r.Boot != "" {
		return restorenote.Moment{Boot: r.Boot, Seconds: uint64(r.SinceBoot / time.Second)}
	}
	return restorenote.Moment{}
}

// MayHaveForgotten reports whether a validator's home has the note of a restore, whatever order has been made since, or lacks its signing record.
func (h *Home) MayHaveForgotten() bool {
	note, _ := h.RestoreNote().Read(PresentEra()) // One that cannot be read counts.
	if note.Since > 0 && !note.StoreOnly {
		return true
	}
	logs := h.SigningLogs()
	return h.Config.Signer.Address == "" && !slices.ContainsFunc(logs[:], func(path string) bool {
		if note.Since > 0 && !note.Found { // barge restore has found a record, which one start on a new machine may have made.
			frames, _ := wal.Read(vfs.Default, path)
			return len(signer.Locks(frames)) > 0
		}
		_, err := os.Stat(path)
		return err == nil
	})
}

// OpenSigningLog opens a validator's signing record, and returns the frames of its newer copy.
func (h *Home) OpenSigningLog(disk vfs.FS, mark wal.Mark) (*wal.Mirror, [][]byte, error) {
	return wal.OpenMirror(wal.MirrorConfig{
		FS: disk, Paths: h.SigningLogs(), Choose: signer.Newer(h.Genesis, h.Config.Name),
		Mark: mark, Others: h.otherMarks(), IsFurther: signer.IsFurther,
	})
}

// AgesPath returns the file in which the node notes when it had which block.
func (h *Home) AgesPath() string { return filepath.Join(h.StateDir(), AgesFile) }

// KeepAges durably replaces that file.
func (h *Home) KeepAges(data []byte) error {
	if err := durable.MkdirAll(vfs.Default, h.StateDir()); err != nil {
		return err
	}
	return writeWhole(h.AgesPath(), data)
}
