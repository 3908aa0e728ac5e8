package objects

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/internal/storage/durable"
)

const markPrefix = ".barge-archive-"

// mark is an empty file with a random name, by which a folder is known again.
// The numbers of its device and inode would not do, since they can change when the same disk is mounted again.
type mark struct {
	path   string
	making sync.Mutex
	isMade atomic.Bool
}

// findMark takes the folder's mark, or else chooses one. That is made by the first put, so a folder that cannot be written still opens.
func (f *folder) findMark() error {
	names, err := f.fs.List(f.root)
	name := markPrefix + rand.Text()
	if i := slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, markPrefix) }); i >= 0 {
		name = names[i]
		f.mark.isMade.Store(true)
	}
	f.mark.path = f.fs.PathJoin(f.root, name)
	return err
}

func (f *folder) makeMark() error {
	f.mark.making.Lock()
	defer f.mark.making.Unlock()
	if f.mark.isMade.Load() {
		return nil
	}
	file, err := f.fs.Create(f.mark.path, vfs.WriteCategoryUnspecified)
	if err == nil {
		err = errors.Join(file.Sync(), file.Close(), durable.SyncDir(f.fs, f.root))
	}
	f.mark.isMade.Store(err == nil)
	return err
}

// requireSame fails unless the path still leads to the folder that was opened.
func (f *folder) requireSame() error {
	sign := f.root
	if f.mark.isMade.Load() {
		sign = f.mark.path
	}
	_, err := f.fs.Stat(sign)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s is gone, so this is not the folder that was opened; mount its disk again, or restart the proxy", sign)
	}
	return err
}
