package wal

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func openMarked(t *testing.T, disk, memory vfs.FS, choice int) *Mirror {
	t.Helper()
	m, _, err := OpenMirror(MirrorConfig{
		FS: disk, Paths: [2]string{"a", "b"}, Mark: Mark{FS: memory, Path: "run/mark"}, Serial: true,
		Choose: func([2]Copy) (int, error) { return choice, nil },
	})
	if err != nil {
		t.Fatal(err)
	}
	return m
}

func TestALogIsProvedAfterAKillAtAnyMoment(t *testing.T) {
	for choice := range 2 {
		for finished, survives := false, 0; !finished; survives++ {
			disk, memory, left := vfs.NewMem(), vfs.NewMem(), survives
			if err := openMarked(t, disk, memory, choice).Prove(); err != nil {
				t.Fatal(err)
			}
			armed := false
			kill := errorfs.InjectorFunc(func(errorfs.Op) error {
				if armed {
					if left--; left < 0 {
						return errorfs.ErrInjected
					}
				}
				return nil
			})
			m := openMarked(t, errorfs.Wrap(disk, kill), errorfs.Wrap(memory, kill), choice)
			armed = true
			for _, write := range []func([]byte) error{m.Append, m.Rewrite, m.Append} {
				if finished = write([]byte{byte(left)}) == nil; !finished {
					break
				}
			}
			if !openMarked(t, disk, memory, choice).Proved() {
				t.Errorf("copy %d is not proved after %d operations", choice, survives)
			}
		}
	}
}

func TestNoOlderLogIsProved(t *testing.T) {
	disk, memory := vfs.NewCrashableMem(), vfs.NewMem()
	m := openMarked(t, disk, memory, 0)
	if err := m.Append([]byte("first")); err != nil || openMarked(t, disk, memory, 0).Proved() {
		t.Fatal("a log is proved before anybody has said so:", err)
	}
	m = openMarked(t, disk, memory, 0)
	backup := disk.CrashClone(vfs.CrashCloneCfg{})
	if err := errors.Join(m.Prove(), m.Append([]byte("second"))); err != nil {
		t.Fatal(err)
	}
	if !openMarked(t, disk, memory, 0).Proved() || openMarked(t, disk, vfs.NewMem(), 0).Proved() || openMarked(t, disk, nil, 0).Proved() {
		t.Fatal("the log is not proved by its mark, or is without it")
	}
	if openMarked(t, backup, memory, 0).Proved() {
		t.Error("a backup that lacks one frame is proved")
	}
	if m := openMarked(t, disk, memory, 0); m.Proved() || !m.WasPutBack() {
		t.Error("the log is proved after its backup has run, or the mark is gone")
	}
}

func TestALogOutlastsTheFolderOfItsMark(t *testing.T) {
	disk, memory := vfs.NewMem(), vfs.NewMem()
	m := openMarked(t, disk, memory, 0)
	if err := errors.Join(m.Prove(), memory.RemoveAll("run"), m.Append([]byte("frame"))); err != nil || !openMarked(t, disk, memory, 0).Proved() {
		t.Error("the log has failed, or is no longer proved:", err)
	}
}
