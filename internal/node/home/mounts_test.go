package home

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAStartWithoutTheDiskOfSomeDataIsRefused(t *testing.T) {
	for _, folder := range []string{"data", "data/store", "data/store/blobs", "data/store/index", "state", "linked"} {
		t.Run(folder, func(t *testing.T) {
			must := func(errs ...error) {
				t.Helper()
				if err := errors.Join(errs...); err != nil {
					t.Fatal(err)
				}
			}
			h := &Home{Dir: Dir(Resolve(t.TempDir()))}
			h.Config.Storage.StateDir = "state/node"
			point, mounted := h.Dir.Path(folder), true
			device := func(path string) (uint64, error) {
				_, err := os.Stat(path)
				if mounted && isWithin(path, point) {
					return 2, err
				}
				return 1, err
			}
			if must(os.MkdirAll(point, 0o700)); folder == "linked" {
				must(os.Symlink(point, h.Dir.Data()))
			}
			must(h.checkMounts(device), h.noteMounts(device))
			for _, dir := range h.dataFolders() {
				must(os.MkdirAll(dir, 0o700), os.WriteFile(filepath.Join(dir, "file"), nil, 0o600))
			}

			must(os.Rename(point, point+".away"), os.Mkdir(point, 0o700))
			must(h.checkMounts(device)) // A new disk is welcome.
			mounted = false
			if err := h.checkMounts(device); err == nil || !strings.Contains(err.Error(), point+" is not mounted") {
				t.Fatalf("a start says %v", err)
			}
			must(os.Remove(point), os.Rename(point+".away", point)) // The data has been moved to the disk beneath.
			must(h.checkMounts(device), h.noteMounts(device))
			if noted := h.notedMounts(); len(noted) > 0 {
				t.Errorf("it still expects %v", noted)
			}
		})
	}
}

func TestALinkIntoADiskThatIsAwayIsFollowed(t *testing.T) {
	for _, link := range []string{"data/store", "state"} {
		h, disk := &Home{Dir: Dir(Resolve(t.TempDir()))}, Resolve(t.TempDir())
		h.Config.Storage.StateDir = "state"
		err := errors.Join(os.Mkdir(h.Dir.Data(), 0o700), os.Symlink(disk+"/folder", h.Dir.Path(link)), os.WriteFile(h.Dir.Path(MountsFile), []byte(disk+"\n"), 0o600))
		if err != nil {
			t.Fatal(err)
		}
		if err := h.CheckMounts(); err == nil || !strings.Contains(err.Error(), disk+" is not mounted") {
			t.Errorf("with %s as a link, the check says %v", link, err)
		}
	}
}

func TestALoopOfLinksResolves(t *testing.T) {
	loop := Resolve(t.TempDir()) + "/loop"
	if err := os.Symlink("loop", loop); err != nil || Resolve(loop+"/file") != loop+"/file" {
		t.Errorf("it leads to %s: %v", Resolve(loop+"/file"), err)
	}
}

func TestAFirstStartIsRefusedWithoutADiskThatTheMachineLists(t *testing.T) {
	h, mounted := &Home{Dir: Dir(Resolve(t.TempDir()) + "/my home")}, false
	table, point := t.TempDir()+"/fstab", h.Dir.Data()
	device := func(path string) (uint64, error) {
		if mounted && isWithin(path, point) {
			return 2, nil
		}
		return 1, nil
	}
	check := func(options string) error {
		escaped := strings.ReplaceAll(point, " ", `\040`)
		text := "# a table\n/dev/a / ext4 defaults 0 1\n/dev/b " + filepath.Dir(escaped) + " ext4 defaults\n/dev/c " + escaped + " xfs " + options + " 0 2\n"
		if err := errors.Join(os.MkdirAll(point, 0o700), os.WriteFile(table, []byte(text), 0o600)); err != nil {
			t.Fatal(err)
		}
		return h.checkUnused(table, device)
	}
	if err := check("nofail"); err == nil || !strings.Contains(err.Error(), point+" is not mounted") {
		t.Errorf("a start says %v", err)
	}
	errBound := check("nofail,bind")
	mounted = true
	if err := errors.Join(errBound, check("nofail")); err != nil {
		t.Error(err)
	}
	h.Dir = Dir(t.TempDir()) // The table's second disk is then no longer the home's, and is not mounted.
	if err := h.checkListed(point, table, device); err != nil {
		t.Error(err)
	}
}
