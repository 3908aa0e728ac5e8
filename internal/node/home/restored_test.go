package home

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
)

func TestAStartCopiesTheOldFoldersIntoTheStore(t *testing.T) {
	for _, old := range []string{".", "data"} {
		n := chaintest.New(2)
		h := firstHome(t, n, "")
		rotateOn(t, n, h)
		folders, err := h.OpenCharters(vfs.Default)
		succeed(t, err, folders.Keep(h.Genesis), folders.KeepNotes([]*chain.Change{{Era: 7}}), os.RemoveAll(h.Dir.Store()))
		succeed(t, os.WriteFile(h.Dir.Path("charters/1.handover"), []byte("x"), 0o600), os.Rename(h.Dir.Path(ChartersDir), h.Dir.Path("moved")))
		old = filepath.Join(h.Dir.Path(old), ChartersDir)
		succeed(t, os.Rename(h.Dir.Path("moved"), old))

		for range 2 {
			h, err = Load(h.Dir)
			succeed(t, err)
			folders, err = h.OpenCharters(vfs.Default)
			succeed(t, err, folders.Complete(h.Genesis), os.RemoveAll(old), os.RemoveAll(h.Dir.Path(ChartersDir)))
			if _, err := os.Stat(filepath.Join(h.Dir.Store(), "charters/1.handover")); err != nil || h.Charter().Number != 1 || len(folders.Notes()) != 1 {
				t.Errorf("from %s it has charter %d and %d notes: %v", old, h.Charter().Number, len(folders.Notes()), err)
			}
		}
	}
}

// A later operator has renewed one's ticket. The other has become a validator, and replaced its key.
func TestAFollowerThatOnlyALaterCharterAdmitsLoads(t *testing.T) {
	for _, hasRotated := range []bool{false, true} {
		n := chaintest.New(2)
		h := &Home{Dir: Dir(t.TempDir()), Config: firstHome(t, n, "").Config, Genesis: n.Genesis, Key: NewKey()}
		h.Config.Name, h.Ticket = "edge", new(n.IssueTicket(n.OperatorKey, "edge", h.Key.Public()))
		if succeed(t, h.Create()); hasRotated {
			succeed(t, replaceKey(h.Dir.Path(KeyFile), NewKey()))
		} else {
			succeed(t, WriteJSON(h.Dir.Path(TicketFile), n.IssueTicket(NewKey(), "edge", h.Key.Public())))
		}
		loaded, err := Load(h.Dir)
		if succeed(t, err); !loaded.KeyIsAhead() || loaded.MayValidate() {
			t.Error("it does not wait for its peers to admit it")
		}
	}
}

// The home was read-only when they were written, or had no state folder yet.
func TestForwardsOutlastAChangeOfTheStateFolder(t *testing.T) {
	for _, earlier := range []string{"data", "."} {
		n := chaintest.New(2)
		h := firstHome(t, n, earlier)
		present := rotateOn(t, n, h)
		_, err := h.Forwards(present)
		succeed(t, err)
		passWindow(t, h)
		h.Config.Storage.StateDir = t.TempDir()
		if forwards, err := h.Forwards(present); err != nil || len(forwards) != 1 {
			t.Errorf("of those in %s it has %v: %v", earlier, forwards, err)
		}
	}
}

func TestARetiredKeyIsErasedBehindALinkAndBesideADamagedOne(t *testing.T) {
	h, _ := rotatedHome(t)
	target, damaged := filepath.Join(t.TempDir(), KeyFile), h.Dir.KeyPath(Voting, chain.PublicKey{})
	succeed(t, os.Rename(h.Dir.Path(KeyFile), target), os.Symlink(target, h.Dir.Path(KeyFile)), os.WriteFile(damaged, nil, 0o600))
	if erased, err := h.EraseRetiredKeys(tipAt(h.Genesis, 1<<30)); len(erased) != 1 || err == nil || !strings.Contains(err.Error(), damaged) {
		t.Errorf("it erases %v: %v", erased, err)
	}
	if _, err := os.Stat(target); err == nil {
		t.Error("the key stays")
	}
}
