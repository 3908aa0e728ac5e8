package sim

import (
	"bytes"
	"errors"
	"os"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/lab/audit"
	"github.com/barge-chain/barge/internal/storage/durable"
	"github.com/barge-chain/barge/internal/storage/store"
)

// action is something that the [custodian] does to a node, or lets happen to it.
type action struct {
	name      string
	needsCold bool
	do        func(*custodian, *node)
}

// harmlessActions may hit the last whole copy.
var harmlessActions = append([]action{
	{"post", false, (*custodian).post},
	{"long stop", false, func(c *custodian, n *node) { c.stop(n, c.between(time.Second, 30*time.Second)) }},
	{"snapshot", false, func(c *custodian, n *node) { c.copies[n.id].snapshot = synced(n.disk) }},
	{"dead cold disk", true, (*custodian).killColdDisk},
	{"late cold disk", true, func(c *custodian, n *node) { c.mountLate(n, nil) }},
	{"moved cold folder", true, (*custodian).moveColdFolder},
	{"copied home", true, (*custodian).runCopy},
}, interruptions...)

// interruptions are those that most often hit a node while it fetches what it has lost.
var interruptions = []action{
	{"silent links", false, (*custodian).silence},
	{"power cut", false, (*custodian).cutSoon},
	{"lost index", false, (*custodian).loseIndexAlone},
}

// destructiveActions each cost a node some or all of its blobs.
var destructiveActions = []action{
	{"new fast disk", false, (*custodian).replaceFastDisk},
	{"new machine", false, (*custodian).replaceMachine},
	{"old fast disk", false, (*custodian).restoreFastDisk},
	{"new disk beside a stale peer", false, (*custodian).joinAtAnOldBase},
	{"new cold disk", true, (*custodian).replaceColdDisk},
	{"old copy of a cold disk", true, func(c *custodian, n *node) { c.mountLate(n, c.copies[n.id].snapshot) }}, // It may be up to date, and get files.
	{"cold disks given up", true, (*custodian).giveUpColdDisks},
	{"lost file", false, (*custodian).loseFile},
	{"flipped bit", false, func(c *custodian, n *node) { c.flip(n, uint64(oneOf(c.dice, c.largeBlocks[0], c.history-c.IntN(100)))) }},
	{"lost index in a power cut", false, (*custodian).loseIndexInACut},
}

// awayDir has the cold disks that are not mounted, and copyDir a second home.
const awayDir, copyDir = "away", "copy"

// post saves a small or a large block, if the node can.
func (c *custodian) post(n *node) {
	if !n.up() {
		return
	}
	var blobs []chain.Blob
	for range oneOf(c.dice, 2, blobsOfALargeBlock) {
		blobs = append(blobs, chaintest.Blob(c.bytes(chain.MaxBlobSize)))
	}
	c.posts++
	p := &post{namespace: "alpha", blobs: blobs, then: func(_ *process, r chain.Receipt) {
		c.posts, c.quietFrom = c.posts-1, max(c.quietFrom, c.witness.height+3)
	}}
	c.clients.send(p)
}

// silence stops all that some peers send a node, for longer than any trial. The sessions may stay.
func (c *custodian) silence(n *node) {
	if n.up() && n.process.store.Bounds().Lacks > 0 {
		c.coverage["silence amid a debt"]++
	}
	spared := oneOf(c.dice, n, n, oneOf(c.dice, c.nodes...))
	blocks, length := func(from, to *node) bool { return to == n && from != spared }, c.between(11*time.Second, 25*time.Second)
	if c.chance(0.3) {
		c.block(length, blocks)
	} else {
		c.barriers = append(c.barriers, &barrier{blocks: blocks, until: c.now + length, holds: c.chance(0.5)})
	}
}

// stop returns once a node has let go of its files. The node starts again after a while, or sooner if it was about to.
func (c *custodian) stop(n *node, down time.Duration) {
	if n.up() {
		n.process.kill(down)
	}
	c.watch(time.Second, func() bool { return n.process == nil })
}

func (c *custodian) cutSoon(n *node) {
	if n.up() {
		n.process.fuse = &fuse{writes: c.IntN(60), late: c.chance(0.5), effect: oneOf(c.dice, cutAt, cutAt, killAt)}
	}
}

func (c *custodian) loseIndexAlone(n *node) {
	if n.up() && len(n.process.store.Damage().Runs) > 0 {
		c.coverage["index lost amid a repair"]++
	}
	c.stop(n, c.downtime())
	if _, err := n.disk.Stat(segmentDir); err == nil {
		writeBack(n.disk, catalogFiles(n.disk))
		harmIndex(c.dice, n.disk)
		n.found = audit.DamagedDisk
	}
}

func (c *custodian) loseIndexInACut(n *node) {
	if n.up() {
		n.process.cutPower(c.downtime())
	}
	c.loseIndexAlone(n)
}

// gone notes that a cold disk has gone from under a node, which only its next probe can show.
func (c *custodian) gone(n *node) {
	h := c.copies[n.id]
	h.checked, h.unprobed, h.turns = nil, n.process, n.cold.turns
}

func (c *custodian) killColdDisk(n *node) {
	at := oneOf(c.dice, coldPaths...)
	n.cold.troubles = map[string]string{at: "failing"}
	c.gone(n)
	c.after(c.between(time.Second, 20*time.Second), func() { delete(n.cold.troubles, at) })
}

func (c *custodian) hasDiskAway(n *node) bool { return exists(n.disk, awayDir) }

// mountLate leaves an empty mount point for a while, or one with an old copy of the disk, under a running node or at a start.
func (c *custodian) mountLate(n *node, old *vfs.MemFS) {
	at := oneOf(c.dice, coldPaths...)
	if c.hasDiskAway(n) || !exists(n.disk, at) {
		return
	}
	if c.chance(0.5) {
		c.stop(n, c.downtime())
	}
	move(n.disk, at, awayDir)
	// The mount point is empty for two seconds around each disk, since these files have no inodes by which a node could tell a quicker swap.
	mount := func(fill func()) {
		remove(n.disk, at)
		fill()
		h := c.copies[n.id]
		h.unread = slices.Clone(h.flipped)
		c.gone(n)
	}
	empty := func() { mount(func() { check(durable.MkdirAll(n.disk, at)) }) }
	empty()
	back := c.between(time.Second, 20*time.Second)
	if old != nil && exists(old, at) {
		c.copies[n.id].hadOldCopy, back = true, back+4*time.Second
		c.after(2*time.Second, func() { mount(func() { clone(old, at, n.disk, at) }) })
		c.after(back-2*time.Second, empty)
	}
	c.after(back, func() { mount(func() { move(n.disk, awayDir, at) }) })
}

// settleDisks waits until the node's cold disks are back, as an operator does before other work on them.
func (c *custodian) settleDisks(n *node) {
	c.watch(time.Minute, func() bool { return !c.hasDiskAway(n) })
}

// moveColdFolder follows the runbook.
func (c *custodian) moveColdFolder(n *node) {
	c.settleDisks(n)
	c.stop(n, c.downtime())
	paths := shuffled(c.dice, coldPaths)
	c.copies[n.id].hasMoved = true
	names, _ := n.disk.List(paths[0]) // A new machine has none until it starts.
	for _, name := range slices.Sorted(slices.Values(names)) {
		move(n.disk, path.Join(paths[0], name), path.Join(paths[1], name))
	}
}

// runCopy lets a copy of the store, from now or from an earlier day, prune and move blobs with the same cold paths.
// It runs beside the original, or where it cannot see that.
func (c *custodian) runCopy(n *node) {
	from, dir := synced(n.disk), copyDir
	if old := c.copies[n.id].snapshot; old != nil && c.chance(0.5) {
		from = old
	}
	if !exists(from, storeDir) || !exists(n.disk, storeDir) {
		return
	}
	if c.chance(0.5) {
		c.stop(n, c.downtime())
		move(n.disk, storeDir, copyDir)
		dir, c.copies[n.id].hasLostFiles = storeDir, true // It may set some aside.
		defer move(n.disk, copyDir, storeDir)
	}
	clone(from, storeDir, n.disk, dir)
	defer remove(n.disk, dir)
	options := store.Options{Shorten: true, SegmentBytes: c.segmentBytes}
	n.addColdFolders(&options)
	options.Hot = 1
	s, err := store.Open(&mount{FS: n.disk, hook: func(_ string, do func() error) error { return do() }}, dir, c.chain.Genesis, options)
	if err != nil {
		return // Its index was harmed.
	}
	for range 4 {
		for _, at := range s.ColdPaths() {
			_, _ = s.TendCold(at) // It may well be refused.
		}
	}
	check(s.Close())
}

// putStore gives a node the store of another disk, or none.
func (c *custodian) putStore(n *node, from *vfs.MemFS) {
	c.stop(n, c.downtime())
	remove(n.disk, storeDir)
	h := c.copies[n.id]
	h.bases, n.found = 0, audit.EmptyDisk
	if from != nil && exists(from, storeDir) {
		clone(from, storeDir, n.disk, storeDir)
		n.found, h.unread = audit.OldDisk, slices.Clone(h.flipped)
	}
}

func (c *custodian) replaceFastDisk(n *node) { c.putStore(n, nil) }

func (c *custodian) replaceMachine(n *node) {
	c.putStore(n, nil)
	for _, at := range coldPaths {
		remove(n.disk, at)
	}
}

func (c *custodian) restoreFastDisk(n *node) { c.putStore(n, c.copies[n.id].snapshot) }

// joinAtAnOldBase has a new node first meet only a follower that is far behind, and the others while it fills from that.
func (c *custodian) joinAtAnOldBase(n *node) {
	stale := c.nodes[len(c.powers)]
	if n == stale || !slices.ContainsFunc(c.nodes, func(other *node) bool { return other != n && other != stale && c.isTrusted(other) }) {
		return
	}
	apart := &barrier{until: c.now + 20*time.Second, blocks: func(from, to *node) bool { return (from == n || from == stale) != (to == n || to == stale) }}
	c.barriers = append(c.barriers, apart)
	c.putStore(stale, c.early)
	c.putStore(n, nil)
	c.watch(20*time.Second, func() bool { return c.copies[n.id].bases > 0 })
	apart.until = c.now + c.between(0, oneOf(c.dice, 100*time.Millisecond, 3*time.Second))
}

// diskWith returns one whose store has some blocks.
func (w *world) diskWith(blocks []chain.Block) *vfs.MemFS {
	disk := vfs.NewCrashableMem()
	s := must(store.Open(disk, storeDir, w.chain.Genesis, store.Options{}))
	check(errors.Join(s.Commit(blocks...), s.Close()))
	return disk
}

// replaceColdDisk tells the node as barge cold lost --replaced does, whether it runs or not.
func (c *custodian) replaceColdDisk(n *node) {
	at := oneOf(c.dice, coldPaths...)
	if c.hasDiskAway(n) {
		return
	}
	if c.chance(0.5) {
		c.stop(n, c.downtime())
	}
	remove(n.disk, at)
	check(durable.MkdirAll(n.disk, at))
	n.declareReplaced()
	if c.copies[n.id].checked = nil; n.up() {
		n.process.store.HeedColdLosses() // So does the API, before it answers.
	}
}

// giveUpColdDisks has a node go on without any.
func (c *custodian) giveUpColdDisks(n *node) {
	if c.hasDiskAway(n) {
		return
	}
	c.stop(n, c.downtime())
	for _, at := range coldPaths {
		remove(n.disk, at)
	}
	for _, folder := range must(store.ColdFolders(n.disk, storeDir)) {
		check(store.DeclareLost(n.disk, storeDir, folder.ID, false))
	}
}

// filesOfBlobs returns a node's segments and shelves, hot and cold.
func filesOfBlobs(n *node) (all []string) {
	for _, dir := range []string{segmentDir, coldDir, awayDir} {
		walk(n.disk, dir, func(dir string, files []string) {
			for _, name := range files {
				if ext := path.Ext(name); (ext == ".seg" || ext == ".old") && !strings.HasPrefix(dir, segmentDir+"/cold") {
					all = append(all, name)
				}
			}
		})
	}
	return all
}

// loseFile removes a few while the node is stopped, or cuts them short.
func (c *custodian) loseFile(n *node) {
	c.stop(n, c.downtime())
	files := shuffled(c.dice, filesOfBlobs(n))
	c.copies[n.id].hasLostFiles = true
	for _, name := range files[:min(len(files), oneOf(c.dice, 1, 3, 100))] {
		data := readFile(n.disk, name)
		if remove(n.disk, name); c.chance(0.5) {
			writeFile(n.disk, name, data[:c.IntN(len(data)+1)])
			check(durable.SyncDir(n.disk, path.Dir(name)))
		}
	}
}

// flipped is the blob of a block that [custodian.flip] damages.
func flipped(h *chain.Header) int { return len(h.Blobs) - 1 }

// flip damages a blob of the past wherever a node has it.
func (c *custodian) flip(n *node, height uint64) {
	b := c.past[height-1]
	data := b.Blobs()[flipped(b.Header())].Bytes()
	for _, name := range filesOfBlobs(n) {
		file := readFile(n.disk, name)
		if at := bytes.Index(file, data); at >= 0 {
			file[at] ^= 1
			writeFile(n.disk, name, file)
		}
	}
	h := c.copies[n.id]
	h.unread, h.flipped = append(h.unread, height), append(h.flipped, height)
}

func exists(disk *vfs.MemFS, name string) bool {
	_, err := disk.Stat(name)
	return !errors.Is(err, os.ErrNotExist)
}

// move, remove and clone are durable at once.

func move(disk *vfs.MemFS, from, to string) {
	check(errors.Join(disk.Rename(from, to), durable.SyncDir(disk, disk.PathDir(from)), durable.SyncDir(disk, disk.PathDir(to))))
}

func remove(disk *vfs.MemFS, name string) {
	if exists(disk, name) {
		check(errors.Join(disk.RemoveAll(name), durable.SyncDir(disk, disk.PathDir(name))))
	}
}

func clone(from *vfs.MemFS, dir string, to *vfs.MemFS, at string) {
	check(durable.MkdirAll(to, at))
	must(vfs.Clone(from, to, dir, at, vfs.CloneSync))
}
