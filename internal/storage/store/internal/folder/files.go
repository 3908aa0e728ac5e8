package folder

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func NumberedPath(fs vfs.FS, dir string, number uint64, suffix string) string {
	return fs.PathJoin(dir, fmt.Sprintf("%010d%s", number, suffix))
}

// IsNumbered reports whether a name is that of a store's file, of any format. A volume may hold others, such as lost+found.
func IsNumbered(name string) bool {
	digits, _, _ := strings.Cut(name, ".")
	_, err := strconv.ParseUint(digits, 10, 63)
	return err == nil
}

// ListNumbered is the inverse of [NumberedPath] for all the files of a folder, in order.
func ListNumbered(fs vfs.FS, dir, suffix string) ([]uint64, error) {
	names, err := fs.List(dir)
	if err != nil {
		return nil, err
	}
	var numbers []uint64
	for _, name := range names {
		digits, ok := strings.CutSuffix(name, suffix)
		if n, err := strconv.ParseUint(digits, 10, 63); ok && err == nil {
			numbers = append(numbers, n)
		}
	}
	slices.Sort(numbers)
	return numbers, nil
}

func ChangeFile(fs vfs.FS, path string, f func(vfs.File) error) error {
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(f(file), file.Close())
}

func RemoveIfExists(fs vfs.FS, path string) error {
	if err := fs.Remove(path); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}

// Blobs lie in segments and on shelves, which share one range of numbers.
const (
	SegmentSuffix, ShelfSuffix = ".seg", ".old"
	FirstShelf                 = 1 << 48
)

// SegmentName returns that of a segment's or a shelf's file.
func SegmentName(n uint64) string {
	if n >= FirstShelf {
		return fmt.Sprintf("%010d%s", n-FirstShelf, ShelfSuffix)
	}
	return fmt.Sprintf("%010d%s", n, SegmentSuffix)
}

// SegmentNumber is the inverse of [SegmentName].
func SegmentNumber(name string) (n uint64, ok bool) {
	digits, isSegment := strings.CutSuffix(name, SegmentSuffix)
	digits, isShelf := strings.CutSuffix(digits, ShelfSuffix)
	n, err := strconv.ParseUint(digits, 10, 48)
	if isShelf {
		n += FirstShelf
	}
	return n, err == nil && isSegment != isShelf
}
