package durable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
)

func TestACreatedFileHasItsNameOnlyOnceItIsWhole(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, "key")
	err := errors.Join(os.WriteFile(path+".draft-OLD", nil, 0o600), Create(path, func(file *os.File) error {
		if _, err := os.Lstat(path); err == nil {
			t.Error("a kill would leave it empty")
		}
		_, err := file.WriteString("whole")
		return err
	}))
	data, _ := os.ReadFile(path)
	if entries, _ := os.ReadDir(dir); err != nil || string(data) != "whole" || len(entries) != 1 {
		t.Errorf("it has %q among %v: %v", data, entries, err)
	}
}

func TestACreatedFileReplacesNoneThatCameMeanwhile(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, "key")
	err := Create(path, func(*os.File) error { return os.WriteFile(path, []byte("first"), 0o600) })
	data, _ := os.ReadFile(path)
	if entries, _ := os.ReadDir(dir); !errors.Is(err, fs.ErrExist) || string(data) != "first" || len(entries) != 1 {
		t.Errorf("it has %q among %v: %v", data, entries, err)
	}
}
