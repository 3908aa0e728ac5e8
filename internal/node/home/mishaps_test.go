package home

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
)

// A pipe in place of the .gitignore holds the write up, at a point where a kill could come.
func TestAKillLeavesNoEmptyKey(t *testing.T) {
	dir := t.TempDir()
	path, list, done := filepath.Join(dir, "spare.key"), filepath.Join(dir, ".gitignore"), make(chan error)
	succeed(t, syscall.Mkfifo(list, 0o600))
	go func() { done <- WriteKey(path, NewKey()) }()
	pipe, err := os.OpenFile(list, os.O_WRONLY, 0)
	succeed(t, err)
	if _, err := ReadKey(path); err != nil && !errors.Is(err, os.ErrNotExist) {
		t.Errorf("a kill would leave this: %v", err)
	}
	_, err = pipe.WriteString("*.key\n")
	succeed(t, errors.Join(err, pipe.Close(), <-done))
	_, err = ReadKey(path)
	succeed(t, err)
}

func TestAnEmptySpareKeyCostsNoForward(t *testing.T) {
	n := chaintest.New(2)
	h := firstHome(t, n, "")
	rotateOn(t, n, h)
	succeed(t, os.WriteFile(h.Dir.KeyPath(Network, chain.PublicKey{}), nil, 0o600))
	if forwards, err := h.Forwards(h.NetworkKeyUnder(h.Charter()).Public()); len(forwards) != 1 || err == nil {
		t.Errorf("it has %d forwards, and says %v", len(forwards), err)
	}
}

func TestDamagedNotesOfReadinessPutErasureOffAndNoMore(t *testing.T) {
	const height = 1 << 29
	for _, damage := range []string{"", "{\"ab", "null"} {
		for _, signsFirst := range []bool{false, true} {
			n := chaintest.New(2)
			h := firstHome(t, n, "")
			n.Amend(n.Anchor(), func(m *chain.Motion) { m.Validators = m.Validators[1:] })
			succeed(t, errors.Join(os.MkdirAll(h.StateDir(), 0o700), os.WriteFile(filepath.Join(h.StateDir(), readinessFile), []byte(damage), 0o600)))
			if other := (chain.Member{Key: h.Charter().Validators[0].Key}); signsFirst {
				succeed(t, h.NoteReadiness(chain.Readiness{Member: other, Height: height}))
			}
			for _, after := range []uint64{0, longestReadiness, longestReadiness + 1} {
				if erased, err := h.EraseRetiredKeys(tipAt(h.Genesis, height+after)); (len(erased) > 0) != (after > longestReadiness) || err != nil {
					t.Errorf("%d blocks after it has found %q, it erases %v: %v", after, damage, erased, err)
				}
			}
		}
	}
}
