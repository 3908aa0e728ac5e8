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
		if _, err := durable.Replace(disk, "log", test.contents); err != nil {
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
