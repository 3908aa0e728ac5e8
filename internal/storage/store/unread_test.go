package store

import (
	"bytes"
	"errors"
	"fmt"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/internal/known"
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
					const size = recordSize - recordHeadSize
					ok(t, s.Commit(c.add(0, c.blob(size), c.blob(size), c.blob(size))))
				}
				path := s.segments.path(placesOf(t, s, 1)[0].Segment)
				ok(t, errors.Join(s.Close(), fs.Remove(s.catalog.path(0)), DiscardIndex(fs, testDir)))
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
				for _, suffix := range []string{packSuffix, ".unread"} {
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
	bug := known.Open(t, 6791, "is hidden")
	c, fs := newHistory(1), vfs.NewMem()
	s := c.open(t, fs, archive)
	for range 6 {
		ok(t, s.Commit(c.add(0, c.blob(1000))))
	}
	at := placesOf(t, s, 2)[0]
	ok(t, errors.Join(s.Close(), DiscardIndex(fs, testDir)))
	data := contents(t, fs, s.segments.path(at.Segment))
	data[at.Offset] ^= 0x40
	rewrite(t, fs, s.segments.path(at.Segment), data)
	spoilEntries(t, c, fs, 4)

	s, _ = c.rebuilt(t, fs, archive)
	if _, err := s.Blob(4, 0); err != nil {
		bug.Errorf("a sound blob is hidden: %v", err)
	}
}
