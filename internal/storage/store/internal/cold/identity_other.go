//go:build !linux

package cold

import "github.com/cockroachdb/pebble/v2/vfs"

func identityOf(vfs.FileInfo) string { return "" }
