package sim

import (
	"errors"
	"path"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/internal/lab/audit"
	"github.com/barge-chain/barge/internal/storage/durable"
)

// loseIndex restarts a node whose index has been removed or damaged.
//
// If that is all, the node must come back with every height and every locked
// blob, as after any restart. With a power cut or a damaged catalog too, it may
// lose its last heights. A validator that needs its peers' headers counts among the f.
func (w *world) loseIndex(p *process) {
	n := p.node
	alone := !n.rotted && !n.forgot && w.fate.chance(0.5)
	selfSufficient := alone && !p.rebuilding() && p.store.Bounds().Kept == 1 && !p.store.Bounds().IsFilling()
	if !selfSufficient {
		if !w.tolerates(n) {
			return
		}
		n.suspectBelow = max(n.suspectBelow, w.witness.height+4)
	}
	switch {
	case alone:
		w.note("index lost alone", "%s", n)
		p.kill(w.downtime())
		writeBack(n.disk, catalogFiles(n.disk))
	case w.fate.chance(0.5):
		w.note("index lost in a power cut", "%s", n)
		p.cutPower(w.downtime())
		n.found, n.forgot = audit.DamagedDisk, true
	default:
		w.note("index lost with part of the catalog", "%s", n)
		p.cutPower(w.downtime())
		for range 1 + w.fate.IntN(8) {
			flipBit(w.fate, n.disk, catalogFiles(n.disk))
		}
		n.found, n.forgot = audit.DamagedDisk, true
	}
	n.indexHarmed = true
	w.after(0, func() { harmIndex(w.fate, n.disk) }) // Once the process has let go of its files.
}

func (p *process) rebuilding() bool {
	_, rebuilding := p.store.Rebuilding()
	return rebuilding
}

// harmIndex removes the index, with its witness or without, or ruins its manifest. Which bytes
// Pebble has in which file is not a function of the seed, so subtler damage would not replay.
func harmIndex(d dice, disk *vfs.MemFS) {
	switch d.IntN(3) {
	case 0:
		check(disk.RemoveAll(path.Join(storeDir, "witness")))
		fallthrough
	case 1:
		check(disk.RemoveAll(indexDir))
	case 2:
		names, _ := disk.List(indexDir) // It is gone if the node had just discarded it.
		for _, name := range names {
			if strings.HasPrefix(name, "MANIFEST-") {
				writeFile(disk, path.Join(indexDir, name), []byte(strings.Repeat("rot", 100)))
			}
		}
	}
	check(durable.SyncDir(disk, storeDir))
}

func catalogFiles(disk *vfs.MemFS) (catalog []string) {
	walk(disk, segmentDir, func(_ string, files []string) {
		for _, name := range files {
			if path.Ext(name) == ".cat" {
				catalog = append(catalog, name)
			}
		}
	})
	return catalog
}

// writeBack makes files durable, as the kernel does in its own time.
func writeBack(disk *vfs.MemFS, files []string) {
	for _, name := range files {
		f := must(disk.OpenReadWrite(name, vfs.WriteCategoryUnspecified))
		check(errors.Join(f.Sync(), f.Close(), durable.SyncDir(disk, path.Dir(name))))
	}
}
