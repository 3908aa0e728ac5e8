package signer_test

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/signer"
	"github.com/barge-chain/barge/internal/storage/durable"
	"github.com/barge-chain/barge/internal/storage/wal"
)

var copies = [2]string{"data/signing.log", "signing-copy.log"}

func openCopies(disk vfs.FS, key int) (*signer.Signer, error) {
	log, frames, err := wal.OpenMirror(wal.MirrorConfig{FS: disk, Paths: copies, Choose: signer.Newer(net.Genesis, net.Validators[key].Name), Serial: true})
	if err != nil {
		return nil, err
	}
	return signer.Open(net.Charter, net.Keys[key], log, frames)
}

func voteAt(s *signer.Signer, height uint64) {
	must(s.Vote(chain.Position{Height: height, Step: chain.Prevote}, chain.Hash{}))
}

func put(disk vfs.FS, path string, data []byte) { must(durable.Replace(disk, path, data)).Close() }

// Whichever copy is then lost, the other has all that was returned, and all that a start has gone on from.
func TestAPowerCutAtAnyWriteAndTheLossOfOneCopyLoseNoSignature(t *testing.T) {
	type cut struct {
		disk     *vfs.MemFS
		returned uint64
	}
	var cuts []cut
	var returned uint64
	disk := vfs.NewCrashableMem()
	s := must(openCopies(errorfs.Wrap(disk, errorfs.InjectorFunc(func(errorfs.Op) error {
		cuts = append(cuts, cut{disk.CrashClone(vfs.CrashCloneCfg{}), returned})
		return nil
	})), 0))
	for height := uint64(1); height <= 3; height++ {
		voteAt(s, height)
		returned = height
	}
	between := 0
	for _, c := range cuts {
		if len(must(wal.Read(c.disk, copies[0]))) != len(must(wal.Read(c.disk, copies[1]))) {
			between++
		}
		for _, lost := range copies {
			for _, startsFirst := range []bool{false, true} {
				disk, want := c.disk.CrashClone(vfs.CrashCloneCfg{}), c.returned
				if startsFirst {
					want = max(want, must(openCopies(disk, 0)).Height())
					disk = disk.CrashClone(vfs.CrashCloneCfg{})
				}
				_ = disk.Remove(lost)
				if s := must(openCopies(disk, 0)); s.Height() < want || s.Damaged() {
					t.Errorf("without %s the record ends at height %d, and had reached %d", lost, s.Height(), want)
				}
			}
		}
	}
	if between == 0 {
		t.Error("no power cut came between the two writes")
	}
}

func TestTheNewerCopyReplacesOneThatIsOldOrDamaged(t *testing.T) {
	for i, spoiled := range copies {
		disk := vfs.NewMem()
		s := must(openCopies(disk, 0))
		for height := uint64(1); height <= 5; height++ {
			voteAt(s, height)
		}
		old := must(durable.ReadFile(disk, spoiled))
		for _, path := range copies { // The old copy is the longer one.
			_ = disk.Remove(path)
		}
		voteAt(must(openCopies(disk, 0)), 9)
		for _, data := range [][]byte{old, []byte("damage")} {
			put(disk, spoiled, data)
			must(openCopies(disk, 0))
			_ = disk.Remove(copies[1-i])
			if s := must(openCopies(disk, 0)); s.Height() != 9 || s.Damaged() {
				t.Errorf("with %d other bytes in %s the record ends at height %d", len(data), spoiled, s.Height())
			}
		}
	}
}

func TestAMissingCopyHidesNoDamageOfTheOther(t *testing.T) {
	for _, damaged := range copies {
		disk := vfs.NewMem()
		_ = disk.MkdirAll("data", 0o700)
		put(disk, damaged, []byte("damage"))
		for start := range 2 {
			if !must(openCopies(disk, 0)).Damaged() {
				t.Errorf("the damage to %s is unknown at start %d", damaged, start)
			}
		}
	}
}

func TestAnotherValidatorsRecordReplacesNoCopy(t *testing.T) {
	ours, theirs := vfs.NewMem(), vfs.NewMem()
	voteAt(must(openCopies(ours, 0)), 1)
	voteAt(must(openCopies(theirs, 1)), 9)
	put(ours, copies[0], must(durable.ReadFile(theirs, copies[0])))
	if _, err := openCopies(ours, 0); err == nil || !strings.HasPrefix(err.Error(), copies[0]) {
		t.Fatalf("it ends with %v", err)
	}
	if _ = ours.Remove(copies[0]); must(openCopies(ours, 0)).Height() != 1 {
		t.Error("its own copy is lost")
	}
}

// BenchmarkASignature compares one copy with two on the disk of the temporary folder. journal/signing-copies.md has the figures.
func BenchmarkASignature(b *testing.B) {
	for _, mode := range []string{"one", "serial", "parallel"} {
		b.Run(mode, func(b *testing.B) {
			dir := b.TempDir()
			paths := [2]string{filepath.Join(dir, copies[0]), filepath.Join(dir, copies[1])}
			var log signer.Log
			var err error
			if mode == "one" {
				log, _, err = wal.Open(vfs.Default, paths[0])
			} else {
				log, _, err = wal.OpenMirror(wal.MirrorConfig{FS: vfs.Default, Paths: paths, Choose: signer.Newer(net.Genesis, net.Validators[0].Name), Serial: mode == "serial"})
			}
			s := must(signer.Open(net.Charter, net.Keys[0], must(log, err), nil))
			for b.Loop() {
				voteAt(s, s.Height()+1)
			}
		})
	}
}
