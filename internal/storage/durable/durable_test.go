package durable

import (
	"errors"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestOnlyAParentThatIsNotOursMayRefuseASync(t *testing.T) {
	for refusal, want := range map[error]error{syscall.EACCES: nil, syscall.EINVAL: nil, syscall.EROFS: nil, syscall.EIO: syscall.EIO} {
		fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpOpenDir && op.Path == "/mount" {
				return refusal
			}
			return nil
		}))
		if err := MkdirAll(fs, "/mount/data/store"); !errors.Is(err, want) {
			t.Errorf("%v gave %v", refusal, err)
		}
	}
}
