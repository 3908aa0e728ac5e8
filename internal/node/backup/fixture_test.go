package backup

import (
	"bytes"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/storage/durable"
	"github.com/barge-chain/barge/internal/storage/filetree"
	"github.com/barge-chain/barge/internal/storage/restorenote"
	"github.com/barge-chain/barge/internal/storage/store"
)

const (
	nodeDir  = "/barge-test/node"
	stateDir = "/barge-test/state"
	backups  = "/barge-test/backups"
)

// Each of these files has its path as its contents.
var (
	restoredFiles = []string{
		nodeDir + "/config.toml", nodeDir + "/genesis.json", nodeDir + "/node.key", nodeDir + "/keys/voting-1.key", nodeDir + "/data/followers.json",
		nodeDir + "/data/attestations/1", stateDir + "/revoked.bin",
	}
	keptFiles    = []string{nodeDir + "/tokens/acme.json", nodeDir + "/data/fork-3.json", nodeDir + "/data/evidence.jsonl", nodeDir + "/data/abandoned/1"}
	omittedFiles = []string{
		nodeDir + "/data/signing.log", nodeDir + "/data/signing.log.new", nodeDir + "/signing-copy.log", stateDir + "/signing-copy.log",
		nodeDir + "/signer/data/signing.log", nodeDir + "/data/recover", nodeDir + "/data/store.aside/label",
	}
)

// node is an archive on a disk that can lose power, with the blocks that its chain has had.
type node struct {
	*chaintest.Network
	t      *testing.T
	disk   *vfs.MemFS
	home   *home.Home
	blocks []chain.Block

	segmentBytes int64
}

func newNode(t *testing.T, adjust ...func(*chain.Params)) *node {
	n := &node{Network: chaintest.New(1, adjust...), t: t, disk: vfs.NewCrashableMem(), segmentBytes: 100 << 10}
	n.home = &home.Home{Dir: nodeDir, Config: home.DefaultConfig(), Genesis: n.Genesis}
	n.home.Config.Name, n.home.Config.Storage.StateDir = "v000", stateDir
	for _, path := range slices.Concat(restoredFiles, keptFiles, omittedFiles) {
		n.write(path, path)
	}
	return n
}

func (n *node) must(errs ...error) {
	n.t.Helper()
	if err := errors.Join(errs...); err != nil {
		n.t.Fatal(err)
	}
}

func (n *node) write(path, text string) {
	n.must(durable.MkdirAll(n.disk, n.disk.PathDir(path)))
	file, err := durable.Replace(n.disk, path, []byte(text))
	n.must(err)
	n.must(file.Close())
}

// remove is durable.
func (n *node) remove(paths ...string) {
	for _, path := range paths {
		n.must(n.disk.RemoveAll(path), durable.SyncDir(n.disk, n.disk.PathDir(path)))
	}
}

func (n *node) openStore(disk vfs.FS) *store.Store {
	n.t.Helper()
	s, err := store.Open(disk, n.home.Dir.Store(), n.Genesis, store.Options{Archive: true, SegmentBytes: n.segmentBytes})
	n.must(err)
	return s
}

// runTo starts the node, and stops it at a height. Each block has a blob of 50 kB.
func (n *node) runTo(height uint64) {
	s := n.openStore(n.disk)
	for next := s.Bounds().Tip.Height; next < height; next++ {
		if next == uint64(len(n.blocks)) {
			blob := chaintest.Blob(bytes.Repeat([]byte{byte(next)}, 50_000))
			n.blocks = append(n.blocks, n.Commit(n.Header(s.Bounds().Tip, "a", blob), blob))
		}
		n.must(s.Commit(n.blocks[next]))
	}
	n.must(s.Close())
	n.remove(n.home.Dir.Store()+"/spare", n.home.Dir.Store()+"/tally") // A megabyte of noise and 384 empty files would only slow the tests.
}

// later is a clock by which every file has settled.
func later() time.Time { return time.Now().Add(time.Hour) }

func (n *node) tryBackup(disk vfs.FS, noStore bool) (Result, error) {
	return Make(n.t.Context(), disk, n.home, backups, Options{NoStore: noStore, Now: later})
}

func (n *node) backUp() Result {
	n.t.Helper()
	r, err := n.tryBackup(n.disk, false)
	n.must(err)
	return r
}

func (n *node) tryRestore(disk vfs.FS, from string, tokens ...string) (Outcome, error) {
	source, err := Find(disk, from)
	if err != nil {
		return Outcome{}, err
	}
	return Restore(n.t.Context(), disk, source, Target{Dir: n.home.Dir, Config: n.home.Config, Genesis: n.Genesis, Tokens: tokens, HotBytes: 1})
}

// afterPowerCut keeps only what is durable.
func afterPowerCut(disk *vfs.MemFS) *vfs.MemFS {
	return disk.CrashClone(vfs.CrashCloneCfg{RNG: rand.New(rand.NewPCG(0, 0))})
}

// contents returns all files below some folders, by their paths.
func (n *node) contents(disk vfs.FS, folders ...string) map[string]string {
	all := map[string]string{}
	for _, folder := range folders {
		names, err := filetree.List(disk, folder, nil)
		n.must(err)
		for _, name := range names {
			data, err := durable.ReadFile(disk, folder+"/"+name)
			n.must(err)
			all[folder+"/"+name] = string(data)
		}
	}
	return all
}

func (n *node) expectUnchanged(disk vfs.FS, before map[string]string) {
	n.t.Helper()
	for path, text := range before {
		if data, err := durable.ReadFile(disk, path); err != nil || string(data) != text {
			n.t.Fatalf("%s has changed: %v", path, err)
		}
	}
}

// expectRestored wants just the files that a restore brings back, and a sound store. It returns that store's height.
func (n *node) expectRestored(disk vfs.FS) (height uint64) {
	n.t.Helper()
	found := n.contents(disk, nodeDir, stateDir)
	maps.DeleteFunc(found, func(path, _ string) bool { return isIn(n.home.Dir.Store(), path) && path != n.mark() })
	for _, folder := range []string{n.home.Dir.Data(), stateDir} {
		if note, err := (restorenote.Copies{FS: disk, Folders: []string{folder}}).Read(0); err != nil || note.Since == 0 || note.StoreOnly {
			n.t.Fatalf("%s has no note of the restore: %+v, %v", folder, note, err)
		}
		delete(found, folder+"/"+restorenote.Name)
	}
	want := map[string]string{n.home.Dir.Attestations() + "/uncopied": "1"} // Peers may have attestations that the backup lacks.
	for _, path := range restoredFiles {
		want[path] = path
	}
	if !maps.Equal(found, want) {
		n.t.Fatalf("the home has %q", found)
	}
	if closed, _ := exists(disk, string(n.home.Dir.Tokens())); !closed {
		n.t.Fatal("the node needs no token")
	}
	n.must(store.Verify(disk, n.home.Dir.Store(), n.Genesis, func(at uint64, _ store.Bounds, damage error) {
		n.must(damage)
		height = at
	}))
	return height
}

func (n *node) mark() string { return n.home.Dir.Store() + "/" + home.RestoringFile }

// heightOfRestore loses the node on a copy of a disk, and restores it there.
func (n *node) heightOfRestore(disk *vfs.MemFS, from string) uint64 {
	n.t.Helper()
	disk = afterPowerCut(disk)
	n.must(disk.RemoveAll(nodeDir), disk.RemoveAll(stateDir))
	done, err := n.tryRestore(disk, from)
	if n.must(err); len(done.Damaged) > 0 {
		n.t.Fatalf("the backup's %v are damaged", done.Damaged)
	}
	return n.expectRestored(disk)
}
