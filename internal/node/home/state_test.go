package home_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/node/home"
)

func TestRevocationsAreKeptInTheStateFolder(t *testing.T) {
	n := chaintest.New(1)
	h := &home.Home{Dir: home.Dir(t.TempDir()), Genesis: n.Genesis, Key: n.Keys[0]}
	keepAfter := func(sequence uint64) {
		t.Helper()
		if err := h.KeepRevocations(n.SignRegistry(n.OperatorKey, chain.Registry{Sequence: sequence})); err != nil {
			t.Fatal(err)
		}
	}
	want := func(sequence uint64) {
		t.Helper()
		if kept, err := h.Revocations(); err != nil || kept == nil || kept[0].Sequence != sequence {
			t.Fatalf("got %+v and %v, want registry %d", kept, err, sequence)
		}
	}
	keepAfter(0)
	h.Config.Storage.StateDir = filepath.Join(t.TempDir(), "new")
	want(1)
	keepAfter(1)
	want(2)
	if _, err := os.Stat(filepath.Join(h.Config.Storage.StateDir, home.RevokedFile)); err != nil {
		t.Error(err)
	}
}
