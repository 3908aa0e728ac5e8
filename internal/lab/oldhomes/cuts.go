package oldhomes

import (
	"errors"
	"iter"
	"math/rand/v2"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// Load copies a folder of this machine to a path on a disk that can lose power.
func Load(dir, path string) (*vfs.MemFS, error) {
	disk := vfs.NewCrashableMem()
	if _, err := vfs.Clone(vfs.Default, disk, dir, path); err != nil {
		return nil, err
	}
	return disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))}), nil
}

// PowerCuts runs work on a disk, and shows check what a power cut at every so many of its writes may leave: none, some and all of what was not synced.
func PowerCuts(disk *vfs.MemFS, stride int, work func(vfs.FS) error, check func(*vfs.MemFS)) (cuts int, err error) {
	random := rand.New(rand.NewPCG(1, 2))
	for cut := range Paced(func(emit func(*vfs.MemFS)) {
		err = atWrites(disk, work, func(int) {
			for _, percent := range []int{0, 1 + random.IntN(99), 100} {
				if cuts++; (cuts-1)%stride == 0 {
					emit(disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}))
				}
			}
		})
	}) {
		check(cut)
	}
	return cuts, err
}

// Paced yields what work emits, from any goroutine, and holds that up meanwhile. Thousands of disks would not fit in memory together.
func Paced[T any](work func(emit func(T))) iter.Seq[T] {
	return func(yield func(T) bool) {
		values := make(chan T)
		go func() {
			defer close(values)
			work(func(value T) { values <- value })
		}()
		defer func() {
			for range values {
			}
		}()
		for value := range values {
			if !yield(value) {
				return
			}
		}
	}
}

// AnyPowerCut returns one such disk, at random.
func AnyPowerCut(disk *vfs.MemFS, random *rand.Rand, work func(vfs.FS) error) (cut *vfs.MemFS, err error) {
	err = atWrites(disk, work, func(count int) {
		if random.IntN(count) == 0 {
			cut = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random})
		}
	})
	return cut, err
}

// atWrites calls visit before each write, with a count from 1. Of a long run of writes to the catalog's slots it takes every hundredth.
func atWrites(disk *vfs.MemFS, work func(vfs.FS) error, visit func(count int)) error {
	var mu sync.Mutex
	var count, slots int
	err := work(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		if op.Kind.ReadOrWrite() != errorfs.OpIsWrite || op.Kind == errorfs.OpFileClose {
			return nil
		}
		if slots++; op.Kind != errorfs.OpFileWriteAt || !strings.HasSuffix(op.Path, ".cat") {
			slots = 0
		}
		if slots%100 <= 1 {
			count++
			visit(count)
		}
		return nil
	})))
	if err == nil && count == 0 {
		return errors.New("nothing was written")
	}
	return err
}
