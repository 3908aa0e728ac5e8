package sim

import (
	"errors"
	"fmt"
	"math"
	"os"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/barge-chain/barge/internal/storage/durable"
	"github.com/barge-chain/barge/internal/storage/store"
)

const (
	// coldSeeds are two bits. In the seeds that have both, the honest nodes have cold folders.
	coldSeeds = currentSeeds | 1<<25
	// coldDice is the stream of their faults.
	coldDice = 6603

	coldDir = "cold"
)

var coldPaths = []string{coldDir + "/a", coldDir + "/b"}

func isCold(name string) bool { return strings.HasPrefix(name, coldDir+"/") }

// coldDisks are a machine's. They share the store's file system, and so its power cuts.
type coldDisks struct {
	troubles map[string]string // by path: slow, full, failing or unmounted
	troubled bool              // One has had trouble, so the store may put a read off.
	made     int               // folders
	turns    int               // of the chore
	asked    bool              // A client is reading.
}

// drawColdFolders has nearly every block end a segment, and move within a few more.
func (s *scenario) drawColdFolders() {
	if s.seed&coldSeeds == coldSeeds {
		s.hot, s.segmentBytes = oneOf(newDice(s.seed, coldDice), 1, s.interval, 3*s.interval), min(s.segmentBytes, 512)
	}
}

func (n *node) hasColdFolders() bool { return n.world.hot > 0 && n.liar == nil }

// mayBeOffline also holds after a flipped bit, which may have hit the path that is on record. The chore then finds the folder by its ID.
func (n *node) mayBeOffline() bool { return n.cold.troubled || n.rotted }

func (n *node) addColdFolders(options *store.Options) {
	if !n.hasColdFolders() {
		return
	}
	for _, path := range coldPaths {
		check(durable.MkdirAll(n.disk, path))
	}
	options.Hot, options.Cold = n.world.hot, store.ColdOptions{Paths: coldPaths, Patience: -1, NewID: func() string {
		n.cold.made++
		return fmt.Sprint(n.cold.made)
	}}
}

// withColdDisks returns the store's view of the disks. It fails the run if the replica itself touches a cold one, since that may hang.
func (p *process) withColdDisks() vfs.FS {
	if !p.hasColdFolders() {
		return p.fs
	}
	return errorfs.Wrap(p.fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if !isCold(op.Path) || op.Kind == errorfs.OpFileClose {
			return nil
		}
		if p.aside == nil && p.replica != nil && !p.cold.asked && !p.dead {
			p.world.fail("%s touches %s where its votes must wait for that", p.node, op.Path)
		}
		var failure error
		switch trouble := p.cold.troubles[op.Path[:len(coldPaths[0])]]; {
		case trouble == "slow" && p.aside != nil:
			*p.aside += 20 * time.Millisecond
		case trouble == "full" && (op.Kind == errorfs.OpCreate || op.Kind == errorfs.OpFileWriteAt):
			failure = syscall.ENOSPC
		case trouble == "failing":
			failure = syscall.EIO
		case trouble == "unmounted":
			failure = syscall.ENOENT
		}
		if failure != nil {
			return &os.PathError{Op: "use", Path: op.Path, Err: failure}
		}
		return nil
	}))
}

// asClient reads as the API does, on a goroutine of its own.
func asClient[T any](p *process, read func() (T, error)) (T, error) {
	p.cold.asked = true
	defer func() { p.cold.asked = false }()
	return read()
}

// tendCold is the node's chore. In the storm, a crash now and then strikes at one of its writes.
func (p *process) tendCold() {
	if !p.hasColdFolders() {
		return
	}
	w, d := p.world, p.world.diceFor(coldDice+1+uint64(p.id)+uint64(p.world.now))
	w.every(d, w.interval/2, func() bool {
		p.do(func() {
			var own *fuse
			if w.stormy && p.fuse == nil && d.chance(0.04) {
				own = &fuse{writes: d.IntN(12), late: d.chance(0.5), effect: oneOf(d, killAt, cutAt, cutAt, failAt)}
				p.fuse = own
			}
			p.offLoop(func() {
				for _, path := range p.store.ColdPaths() {
					p.tendOne(path)
				}
			})
			if p.cold.turns++; p.fuse == own {
				p.fuse = nil
			} else if own != nil {
				p.cold.troubled = true
				w.coverage["cold: a fault in the chore"]++
			}
			if p.store.ColdLosses() > 0 {
				w.coverage["cold: a loss was recorded"]++
			}
		})
		return !p.dead
	})
}

func (p *process) tendOne(path string) {
	for moved := true; moved && !p.dead; {
		var err error
		if moved, err = p.store.TendCold(path); err != nil && !errors.Is(err, store.ErrOffline) {
			p.exit(err)
		} else if moved {
			p.world.coverage["cold: moved"]++
		}
	}
}

// troubleColdDisks strikes until the storm ends. Trouble that loses no bytes may hit any number of nodes, since it must delay no vote.
func (w *world) troubleColdDisks() {
	d := w.diceFor(coldDice + uint64(w.now))
	w.every(d, w.interval, func() bool {
		running := w.running()
		if !w.stormy || len(running) == 0 {
			return w.stormy
		}
		n, path := oneOf(d, running...), oneOf(d, coldPaths...)
		switch trouble := oneOf(d, "", "slow", "full", "failing", "unmounted", "unmounted", "lost", "lost", "rotten"); trouble {
		case "lost", "rotten":
			w.harmColdFolder(d, n, path, trouble)
		default:
			if n.cold.troubles == nil {
				n.cold.troubles = map[string]string{}
			}
			n.cold.troubles[path], n.cold.troubled = trouble, true
			w.note("cold: "+trouble, "%s of %s", path, n)
		}
		return true
	})
}

// harmColdFolder flips a bit in one, or replaces its disk and tells the node. It counts among the f as [world.damageBlob] does.
func (w *world) harmColdFolder(d dice, n *node, path, harm string) {
	var files []string
	if walk(n.disk, path, func(_ string, some []string) { files = append(files, some...) }); len(files) == 0 || !w.tolerates(n) {
		return
	}
	w.note("cold: "+harm, "%s of %s", path, n)
	n.rotted, n.cold.troubled, n.suspectBelow = true, true, math.MaxUint64
	if harm == "rotten" {
		n.isSpoilt = flipBit(d, n.disk, files) || n.isSpoilt
		return
	}
	check(errors.Join(n.disk.RemoveAll(path), durable.MkdirAll(n.disk, path)))
	n.declareReplaced()
}

// declareReplaced gives up the folders that are on none of the node's disks.
func (n *node) declareReplaced() {
	for _, folder := range must(store.ColdFolders(n.disk, storeDir)) {
		if !hasFolder(n.disk, folder.ID) {
			check(store.DeclareLost(n.disk, storeDir, folder.ID, true))
		}
	}
}

// hasFolder goes by the ID, since a flipped bit may have changed the path that is on record.
func hasFolder(disk vfs.FS, id string) bool {
	for _, path := range coldPaths {
		if _, err := disk.Stat(path + "/" + id); err == nil {
			return true
		}
	}
	return false
}
