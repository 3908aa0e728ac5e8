// Package objects stores named byte strings in a folder or in an S3-compatible bucket.
package objects

import (
	"context"
	"errors"
	"io"
	"iter"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrMissing says that the store works, and has no such object.
var ErrMissing = errors.New("no such object")

// ProgressName is that of the object which each archive has, in the folder CHAIN/NAMESPACE.
const ProgressName = "progress.json"

// Store is safe for concurrent use. Keys are paths with slashes.
type Store interface {
	// Get returns an object's bytes from an offset on, and at most limit of them.
	Get(ctx context.Context, key string, from, limit int) ([]byte, error)
	// Put replaces an object atomically, and returns once that is durable. One that has failed may take effect at any later time.
	Put(ctx context.Context, key string, data []byte) error
	// List yields in order the keys in a folder and below it that sort after a key of that folder, which need not exist, or after "".
	// It is for folders whose names have the same length at each depth.
	List(ctx context.Context, folder, after string) iter.Seq2[string, error]
}

// Local is a [Store] whose objects are files.
type Local interface {
	// Path returns where an object is, or would be.
	Path(key string) string
}

// Remote is a [Store] at a server.
type Remote interface {
	// Address differs between a store and any copy of it.
	Address() string
}

// Open returns the store at a folder's path, or at an s3:// URL. It does not contact a bucket.
func Open(location string) (Store, error) {
	if strings.Contains(location, "://") || strings.HasPrefix(strings.ToLower(location), "s3:") {
		return openBucket(location)
	}
	return OpenFolder(vfs.Default, location)
}

// readUpTo takes a negative size for an unknown one.
func readUpTo(r io.Reader, size int64, limit int) ([]byte, error) {
	if size < 0 {
		return io.ReadAll(io.LimitReader(r, int64(limit)))
	}
	data := make([]byte, min(size, int64(limit)))
	_, err := io.ReadFull(r, data)
	return data, err
}
