package main

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestAnOutputKeepsItsLinkAndItsOwner(t *testing.T) {
	t.Chdir(t.TempDir())
	owner := os.Getuid()
	if owner == 0 {
		owner = 1234
	}
	if err := errors.Join(os.Symlink("file", "link"), writeOutput("link", []byte("first")), os.Chown("file", owner, -1), writeOutput("link", []byte("second"))); err != nil {
		t.Fatal(err)
	}
	data, _ := os.ReadFile("file")
	if info, err := os.Stat("file"); err != nil || string(data) != "second" || int(info.Sys().(*syscall.Stat_t).Uid) != owner {
		t.Errorf("the file has %q, or another owner: %v", data, err)
	}
}

func TestAnOutputFollowsALinkUpFromALinkedFolder(t *testing.T) {
	t.Chdir(t.TempDir())
	err := errors.Join(os.MkdirAll("far/inner", 0o755), os.Mkdir("far/other", 0o755), os.Symlink("far/inner", "near"), os.Symlink("../other/file", "near/link"))
	if err := errors.Join(err, writeOutput("near/link", []byte("x"))); err != nil {
		t.Fatal(err)
	}
	if data, err := os.ReadFile("far/other/file"); string(data) != "x" {
		t.Errorf("the file has %q: %v", data, err)
	}
}

func TestAnOutputIsOnDiskWhenItsCommandEnds(t *testing.T) {
	path, synced := filepath.Join(t.TempDir(), "order.json"), ""
	disk := vfs.WithLogging(vfs.Default, func(format string, _ ...any) {
		if data, _ := os.ReadFile(path); strings.HasPrefix(format, "sync") {
			synced = string(data)
		}
	})
	if err := writeOutputOn(disk, path, []byte("corrected")); err != nil || synced != "corrected" {
		t.Errorf("its folder was last synced with %q: %v", synced, err)
	}
}
