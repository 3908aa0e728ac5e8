package wal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/barge-chain/barge/internal/storage/diskerr"
	"github.com/barge-chain/barge/internal/storage/durable"
)

// A damaged log is rewritten, and its validator sits out heights. One that may be sound must be left alone.
func TestALogThatCannotBeReadIsNotDamaged(t *testing.T) {
	sound := encodeLog([][]byte{[]byte("a vote")})
	newer := bytes.Replace(sound, []byte(magic), []byte("bargewl9"), 1)
	binary.BigEndian.PutUint32(newer[preambleSize-4:], check(newer[:preambleSize-4], 0))
	for want, test := range map[error]struct {
		contents []byte
		refusal  error
	}{
		diskerr.ErrFormat:  {newer, nil},
		diskerr.ErrDevice:  {sound, syscall.EIO},
		diskerr.ErrNoFiles: {sound, syscall.ENFILE},
	} {
		disk := vfs.NewMem()
		if _, err := durable.Replace(disk, "log", bytes.Clone(test.contents)); err != nil {
			t.Fatal(err)
		}
		fs := errorfs.Wrap(disk, errorfs.InjectorFunc(func(errorfs.Op) error { return test.refusal }))
		_, _, errOpen := Open(fs, "log")
		if errVerify := Verify(fs, "log"); !errors.Is(errOpen, want) || !errors.Is(errVerify, want) {
			t.Errorf("Open says %v and Verify %v, want %v", errOpen, errVerify, want)
		}
		if left, _ := durable.ReadFile(disk, "log"); !bytes.Equal(left, test.contents) {
			t.Errorf("%v: the log has changed", want)
		}
	}
}

func TestVerifyTellsDamageFromATornTail(t *testing.T) {
	file, _, ends := sample(t)
	flipped := bytes.Clone(file)
	flipped[ends[0]]++
	if err := Verify(holding(t, file[:len(file)-1]), path); err != nil {
		t.Errorf("a torn tail gave %v", err)
	}
	fs := holding(t, flipped)
	if l, _ := open(t, fs); !errors.Is(Verify(fs, path), ErrDamaged) || l.Size() != int64(len(file)) {
		t.Errorf("a log of %d bytes with a flipped one gave %v", l.Size(), Verify(fs, path))
	}
}

func TestALogThatCannotBeWrittenAnewDoesNotOpen(t *testing.T) {
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpRename {
			return syscall.ENOSPC
		}
		return nil
	}))
	if _, _, err := Open(fs, path); !errors.Is(err, syscall.ENOSPC) {
		t.Error(err)
	}
}

func TestAClosedLogIsNotWrittenAgain(t *testing.T) {
	l, _ := open(t, vfs.NewMem())
	if ok(t, l.Close()); l.Rewrite(nil) == nil {
		t.Error("it was rewritten")
	}
}
