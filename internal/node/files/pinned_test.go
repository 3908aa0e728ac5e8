package files

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestNothingChangesInAFolderThatHasTakenAnothersPlace(t *testing.T) {
	root := t.TempDir()
	data, path := filepath.Join(root, "data"), filepath.Join(root, "data", "file")
	fs := Pin(data)
	defer fs.Release()
	// The node may make its own folder, make it again, and put a copy in its place.
	if err := errors.Join(fs.MkdirAll(data, 0o700), os.Remove(data), fs.MkdirAll(data, 0o700),
		fs.MkdirAll(data+".copy", 0o700), fs.Rename(data, data+".old"), fs.Rename(data+".copy", data), fs.Replaced()); err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(os.Rename(data, data+".hidden"), os.Mkdir(data, 0o700), os.WriteFile(path, []byte("only"), 0o600)); err != nil {
		t.Fatal(err)
	}
	opens := func(_ vfs.File, err error) error { return err }
	for i, err := range []error{
		fs.Replaced(), opens(fs.Create(path, "")), opens(fs.OpenReadWrite(path, "")), opens(fs.ReuseForWrite(path, path+"2", "")),
		fs.Rename(path, path+"2"), fs.Remove(path), fs.RemoveAll(data), fs.MkdirAll(data, 0o700),
	} {
		if !errors.Is(err, ErrReplaced) {
			t.Errorf("call %d: %v", i, err)
		}
	}
	if text, err := os.ReadFile(path); string(text) != "only" {
		t.Errorf("the file has %q: %v", text, err)
	}
	if err := fs.Remove(data + ".hidden"); err != nil {
		t.Errorf("outside the folder: %v", err)
	}
}
