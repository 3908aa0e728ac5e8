package store

import (
	"bytes"
	"errors"
	"fmt"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/store/internal/salvage"
	"github.com/barge-chain/barge/internal/storage/store/internal/segfile"
)

type withoutLinks struct{ vfs.FS }

func (withoutLinks) Link(_, _ string) error { return syscall.EPERM }

func TestARebuildKeepsASegmentThatItCannotReadInFull(t *testing.T) {
	const blocks, recordSize = 6, 1024
	for name, spoil := range map[string]func([]byte){
		"first sector":                  func(data []byte) { clear(data[:512]) },
		"first length":                  func(data []byte) { data[0] ^= 0x40 },
		"later length":                  func(data []byte) { data[2*recordSize+3] ^= 1 },
		"length that swallows a record": func(data []byte) { data[2] ^= recordSize >> 8 },
	} {
		for _, links := range []bool{true, false} {
			t.Run(fmt.Sprint(name, ", links ", links), func(t *testing.T) {
				c, fs := newHistory(1), vfs.NewCrashableMem()
				s := c.open(t, fs, archive)
				for range blocks {
					const size = recordSize - segfile.RecordHeadSize
					ok(t, s.Commit(c.add(0, c.blob(size), c.blob(size), c.blob(size))))
				}
				path := s.segments.Path(placesOf(t, s, 1)[0].Segment)
				ok(t, errors.Join(s.Close(), fs.Remove(s.catalog.Path(0)), DiscardIndex(fs, testDir)))
				sound, spoiled := contents(t, fs, path), contents(t, fs, path)
				spoil(spoiled)
				rewrite(t, fs, path, spoiled)

				var disk vfs.FS = fs
				if !links {
					disk = withoutLinks{fs}
				}
				s, _ = c.rebuilt(t, disk, archive)
				c.jumpTo(t, s, 60)
				c.commitTo(t, s, 62)
				fs = fs.CrashClone(vfs.CrashCloneCfg{})
				var aside []byte
				for _, suffix := range []string{salvage.PackSuffix, ".unread"} {
					for path := range files(t, fs, testDir, suffix) {
						aside = append(aside, contents(t, fs, path)...)
					}
				}
				for i, b := range c.span(1, blocks) {
					for j, blob := range b.Blobs() {
						if i+j > 0 && !bytes.Contains(aside, blob.Bytes()) {
							t.Fatalf("blob %d of block %d was not set aside", j, i+1)
						}
					}
				}
				for path := range files(t, fs, testDir, ".unread") {
					rewrite(t, fs, path, sound) // The sector reads again.
				}
				s = c.open(t, fs, archive)
				adopt(t, s)
				c.servesBlobs(t, s, 1, blocks)
			})
		}
	}
}

func TestADamagedLengthHidesNoLaterBlobFromARebuild(t *testing.T) {
	c, fs := newHistory(1), vfs.NewMem()
	s := c.open(t, fs, archive)
	for range 6 {
		ok(t, s.Commit(c.add(0, c.blob(1000))))
	}
	at := placesOf(t, s, 2)[0]
	ok(t, errors.Join(s.Close(), DiscardIndex(fs, testDir)))
	data := contents(t, fs, s.segments.Path(at.Segment))
	data[at.Offset] ^= 0x40
	rewrite(t, fs, s.segments.Path(at.Segment), data)
	spoilEntries(t, c, fs, 4)

	s, _ = c.rebuilt(t, fs, archive)
	if _, err := s.Blob(4, 0); err != nil {
		t.Errorf("a sound blob is hidden: %v", err)
	}
}

func TestBlobsThatWereSetAsideBehindLastingDamageAreServed(t *testing.T) {
	c, fs := newHistory(1), vfs.NewMem()
	s := c.open(t, fs, archive)
	for range 6 {
		ok(t, s.Commit(c.add(0, c.blob(1000), c.blob(chain.MaxBlobSize))))
	}
	at := placesOf(t, s, 3)[0]
	ok(t, errors.Join(s.Close(), fs.Remove(s.catalog.Path(0)), DiscardIndex(fs, testDir)))
	data := contents(t, fs, s.segments.Path(at.Segment))
	clear(data[at.Offset:][:512])
	rewrite(t, fs, s.segments.Path(at.Segment), data)

	s, _ = c.rebuilt(t, fs, archive)
	c.jumpTo(t, s, 60)
	adopt(t, s)
	c.servesBlobs(t, s, 1, 2)
	c.servesBlobs(t, s, 4, 6)
	fails(t, errorOf(s.Blob(3, 0)), ErrDamaged)
	ok(t, errorOf(s.Blob(3, 1)))
}

// The blob whose head is lost ends with a false head, whose checksum covers the true records after it.
// A later blob has a false table under the root of a true one.
func TestRecordsInsideBlobsHideAndReplaceNoTrueOnes(t *testing.T) {
	c, fs := newHistory(1), vfs.NewMem()
	s, b := c.open(t, fs, archive), c.add(0, c.blob(500), c.blob(600))
	encode := func(records ...segfile.Record) (data []byte) {
		for _, r := range records {
			data = append(append(data, r.Head[:]...), r.Body...)
		}
		return data
	}
	wrap := func(data []byte) segfile.Record {
		blob, err := chain.NewBlob(data)
		ok(t, err)
		return segfile.RecordsOf(blob)[0]
	}
	other := c.add(0, c.blob(1), c.blob(2))
	row := chain.NewRow(b.Header().Blobs, b.Blobs(), nil)
	forged := segfile.NamedTable(row.Ref(), chain.NewRow(other.Header().Blobs, other.Blobs(), nil).Table())
	sound := append(recordsOfRows(row), wrap(encode(forged)))
	reaching := wrap(encode(sound...))
	sound = append(sound, segfile.RecordsOf(c.blob(chain.MaxBlobSize), c.blob(chain.MaxBlobSize), c.blob(9))...)
	data := append(encode(wrap(append(make([]byte, 100), reaching.Head[:]...))), encode(sound...)...)
	data[0] ^= 0x40
	rewrite(t, fs, s.segments.Path(7), data)

	found := map[string]bool{}
	ok(t, s.segments.Comb(s.segments.Path(7), func(at uint64, r segfile.Record) error {
		found[string(r.Body)] = bytes.HasPrefix(data[at:], encode(r))
		return nil
	}))
	for i, r := range sound {
		if !found[string(r.Body)] {
			t.Errorf("record %d is hidden", i)
		}
	}
	if found[string(forged.Body)] {
		t.Error("the false table is taken")
	}
}
