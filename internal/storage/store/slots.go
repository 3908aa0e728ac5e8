package store

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/durable"
)

// Each file of the catalog has its own size of slot, so that headers and certificates can grow without a migration.
// A file starts with the usual size. When an entry does not fit, that one file is written again with wider slots.
// Its name then has their size, NUMBER-SIZE.cat, which no damage to its bytes can hide.

// slotSize is the usual size, and part of the format. It allows for sets of 1,024 validators and for places of 20 bytes, so real entries have room to spare.
func slotSize(g *chain.Genesis) int {
	first := g.CharterAt(1)
	return 739 + len(g.ChainID) + 64*len(first.Validators) + 89*first.MaxBlobs
}

func (c *catalog) slotOf(number uint64) int {
	c.naming.RLock()
	defer c.naming.RUnlock()
	return cmp.Or(c.widened[number], c.slotSize)
}

func (c *catalog) path(number uint64) string { return c.pathWith(number, c.slotOf(number)) }

func (c *catalog) pathWith(number uint64, slot int) string {
	if slot == c.slotSize {
		return numberedPath(c.fs, c.dir, number, catalogSuffix)
	}
	return numberedPath(c.fs, c.dir, number, fmt.Sprint("-", slot, catalogSuffix))
}

func (c *catalog) offset(height uint64) int64 {
	return int64(height%entriesPerFile) * int64(c.slotOf(height/entriesPerFile))
}

// parseName is the inverse of [catalog.pathWith].
func (c *catalog) parseName(name string) (number uint64, slot int, ok bool) {
	const widest = 1 << 24 // A stray file must not cost more memory than this.
	stem, ok := strings.CutSuffix(name, catalogSuffix)
	digits, size, _ := strings.Cut(stem, "-")
	number, errNumber := strconv.ParseUint(digits, 10, 63)
	slot, errSlot := strconv.Atoi(cmp.Or(size, strconv.Itoa(c.slotSize)))
	return number, slot, ok && errNumber == nil && errSlot == nil && slot >= c.slotSize && slot <= widest
}

// list returns the numbers of the files, in order, and notes their sizes of slot. Every start calls it before it reads an entry.
func (c *catalog) list() (numbers []uint64, err error) {
	names, err := c.fs.List(c.dir)
	c.naming.Lock()
	defer c.naming.Unlock()
	for _, name := range names {
		if number, slot, ok := c.parseName(name); ok {
			if numbers = append(numbers, number); slot > max(c.slotSize, c.widened[number]) {
				c.widened[number] = slot
			}
		}
	}
	slices.Sort(numbers)
	return slices.Compact(numbers), err
}

// widen durably replaces a file with one whose slots hold at least so many bytes. It copies damaged slots as they are.
func (c *catalog) widen(number uint64, need int) error {
	c.syncing.Lock()
	defer c.syncing.Unlock()
	if err := c.closeFile(); err != nil {
		return err
	}
	old, err := durable.ReadFile(c.fs, c.path(number))
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	var data []byte
	slot := need + need/2
	for i, entry := range slices.Collect(slices.Chunk(old, c.slotOf(number))) {
		data = append(append(data, make([]byte, i*slot-len(data))...), entry...)
	}
	file, err := durable.Replace(c.fs, c.pathWith(number, slot), data)
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), c.removeReplaced())
}

// removeReplaced durably removes each file that has a wider copy.
func (c *catalog) removeReplaced() error {
	if _, err := c.list(); err != nil {
		return c.fuse.readFailed(err)
	} else if len(c.widened) == 0 { // Only the writer makes a wider file.
		return nil
	}
	names, err := c.fs.List(c.dir)
	for _, name := range names {
		if number, slot, ok := c.parseName(name); ok && slot < c.slotOf(number) {
			err = errors.Join(err, c.fs.Remove(c.fs.PathJoin(c.dir, name)))
		}
	}
	return c.fuse.writeFailed(errors.Join(err, durable.SyncDir(c.fs, c.dir)))
}
