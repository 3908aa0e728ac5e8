//go:build !linux

package cold

import "github.com/cockroachdb/pebble/v2/vfs"

func dropCache(vfs.File) {}
