package wal

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/storage/durable"
)

const path = "data/signer/log"

func ok(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func same(a, b [][]byte) bool { return slices.EqualFunc(a, b, bytes.Equal) }

func open(t testing.TB, fs vfs.FS) (*Log, [][]byte) {
	t.Helper()
	l, frames, err := Open(fs, path)
	ok(t, err)
	return l, frames
}

func holding(t testing.TB, contents []byte) vfs.FS {
	fs := vfs.NewMem()
	ok(t, durable.MkdirAll(fs, fs.PathDir(path)))
	_, err := durable.Replace(fs, path, bytes.Clone(contents)) // Under -race, a MemFS scrambles what it is given.
	ok(t, err)
	return fs
}

// sample returns a file of one rewritten frame and some appended ones, and where each ends.
func sample(t testing.TB) (file []byte, frames [][]byte, ends []int) {
	frames = [][]byte{[]byte("snapshot"), []byte("a vote"), {}, make([]byte, 40), []byte("the last frame")}
	fs := vfs.NewMem()
	l, _ := open(t, fs)
	write := l.Rewrite
	for _, frame := range frames {
		ok(t, write(frame))
		write, ends = l.Append, append(ends, int(l.Size()))
	}
	file, err := durable.ReadFile(fs, path)
	ok(t, err)
	return file, frames, ends
}

// expect opens a file, and checks that the log carries on from the frames it should have.
func expect(t *testing.T, what string, file []byte, want [][]byte, damaged bool) {
	t.Helper()
	fs := holding(t, file)
	open(t, fs) // Opening must not cover up damage.
	l, got := open(t, fs)
	if l.Damaged() != damaged || !same(got, want) {
		t.Fatalf("%s: damaged is %t with %d frames, want %t with %d", what, l.Damaged(), len(got), damaged, len(want))
	}
	next := []byte("next")
	if damaged {
		if err := l.Append(next); !errors.Is(err, ErrDamaged) {
			t.Fatalf("%s: appending gave %v", what, err)
		}
		want = [][]byte{[]byte("afresh")}
		ok(t, l.Rewrite(want[0]))
	}
	ok(t, l.Append(next))
	if l, got = open(t, fs); l.Damaged() || !same(got, append(slices.Clone(want), next)) {
		t.Fatalf("%s: the log did not carry on: %q", what, got)
	}
}

func TestTruncationAtEveryByte(t *testing.T) {
	file, frames, ends := sample(t)
	for size := range len(file) + 1 {
		whole, _ := slices.BinarySearch(ends, size+1)
		expect(t, fmt.Sprint("cut at ", size), file[:size], frames[:whole], whole == 0)
	}
}

func TestAFlipOfEveryBit(t *testing.T) {
	file, frames, ends := sample(t)
	for bit := range 8 * len(file) {
		flipped := bytes.Clone(file)
		flipped[bit/8] ^= 1 << (bit % 8)
		whole, _ := slices.BinarySearch(ends, bit/8+1)
		expect(t, fmt.Sprint("flip in byte ", bit/8), flipped, frames[:whole], whole < len(frames)-1)
	}
}

func TestAFrameThatWasReadOnceCannotPassForTorn(t *testing.T) {
	file, frames, _ := sample(t)
	fs := holding(t, file)
	open(t, fs)
	file, err := durable.ReadFile(fs, path)
	ok(t, err)
	expect(t, "cut", file[:len(file)-1], frames[:len(frames)-1], true)
}

func TestAFrameIsValidInOnePlaceOnly(t *testing.T) {
	file, frames, ends := sample(t)
	expect(t, "an old frame again", append(file, file[ends[0]:ends[1]]...), frames, false)
}

// work appends and rewrites until something fails. Before each step it calls
// begin with the frames that the log holds, and those that it will hold.
func work(fs vfs.FS, begin func(before, after [][]byte)) (*Log, error) {
	begin(nil, nil)
	l, held, err := Open(fs, path)
	for i := 0; i < 12 && err == nil; i++ {
		frame := bytes.Repeat([]byte{byte(i)}, i*1000)
		next, write := append(slices.Clone(held), frame), l.Append
		if i%5 == 4 {
			next, write = [][]byte{frame}, l.Rewrite
		}
		begin(held, next)
		held, err = next, write(frame)
	}
	return l, err
}

func TestAPowerCutAtEveryWrite(t *testing.T) {
	disk, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 0))
	var before, after [][]byte
	cut := errorfs.InjectorFunc(func(op errorfs.Op) error {
		for _, percent := range []int{0, 30, 50, 50, 70, 100} {
			l, got := open(t, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}))
			if l.Damaged() || !same(got, before) && !same(got, after) {
				t.Fatalf("cut before %+v: damaged is %t with %d frames", op, l.Damaged(), len(got))
			}
		}
		return nil
	})
	_, err := work(errorfs.Wrap(disk, cut), func(b, a [][]byte) { before, after = b, a })
	ok(t, err)
}

func TestAFailureOfEveryWrite(t *testing.T) {
	for failing := 1; ; failing++ {
		disk, writes := vfs.NewMem(), 0
		full := errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && op.Kind != errorfs.OpFileClose {
				if writes++; writes == failing {
					return syscall.ENOSPC
				}
			}
			return nil
		})
		var before, after [][]byte
		l, err := work(errorfs.Wrap(disk, full), func(b, a [][]byte) { before, after = b, a })
		if writes < failing {
			return
		}
		if !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("write %d failed, and the log said %v", failing, err)
		}
		if l != nil && (l.Append(nil) == nil || l.Rewrite(nil) == nil) {
			t.Fatalf("write %d failed, and the log went on", failing)
		}
		if l, got := open(t, disk); l.Damaged() || !same(got, before) && !same(got, after) {
			t.Fatalf("after write %d failed: damaged is %t with %d frames", failing, l.Damaged(), len(got))
		}
	}
}

func FuzzDecodeLog(f *testing.F) {
	file, _, _ := sample(f)
	f.Add(file)
	f.Fuzz(func(t *testing.T, data []byte) {
		chaintest.CapAllocation(t, 4<<10+32*len(data), func() { decodeLog(data) })
		frames, _ := decodeLog(data)
		again := encodeLog(frames)
		if len(frames) > 0 && !bytes.HasPrefix(data[preambleSize:], again[preambleSize:]) {
			t.Fatal("the frames are not those in the file")
		}
	})
}
