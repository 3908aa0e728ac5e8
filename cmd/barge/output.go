package main

import (
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
)

// writeOutput leaves the file that the user has named whole, or as it was. A device or a pipe cannot be replaced, and is written to.
func writeOutput(path string, data []byte) error {
	if info, err := os.Stat(path); err == nil && (!info.Mode().IsRegular() || filepath.Dir(path) == "/dev" || filepath.Dir(path) == "/dev/fd") {
		return os.WriteFile(path, data, 0o644)
	}
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	}
	return renameio.WriteFile(path, data, 0o644, renameio.WithTempDir(filepath.Dir(path)))
}
