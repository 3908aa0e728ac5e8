package oldhomes

import (
	"errors"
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

// PowerCuts runs work on a disk, and returns what a power cut at each of its writes may leave: none, some and all of what was not synced.
func PowerCuts(disk *vfs.MemFS, work func(vfs.FS) error) (cuts []*vfs.MemFS, err error) {
	random := rand.New(rand.NewPCG(1, 2))
	err = atWrites(disk, work, func(int) {
		for _, percent := range []int{0, 1 + random.IntN(99), 100} {
			cuts = append(cuts, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}))
		}
	})
	return cuts, err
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
