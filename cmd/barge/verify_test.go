package main

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/storage/attestdir"
	"github.com/barge-chain/barge/internal/storage/diskerr"
	"github.com/barge-chain/barge/internal/storage/store"
	"github.com/barge-chain/barge/internal/storage/wal"
)

func TestVerifyCallsNoSigningLogSoundThatTheNodeWouldRefuse(t *testing.T) {
	n := chaintest.New(1)
	h := &home.Home{Dir: home.Dir(t.TempDir()), Genesis: n.Genesis, Key: n.Keys[0]}
	log, _, err := wal.Open(vfs.Default, h.Dir.SigningLog())
	if err != nil {
		t.Fatal(err)
	}
	const unknownKind = 99
	if err := errors.Join(log.Append([]byte{unknownKind}), log.Close()); err != nil {
		t.Fatal(err)
	}
	if err := verifyDisk(io.Discard, h, false); !errors.Is(err, diskerr.ErrFormat) {
		t.Errorf("it ends with %v", err)
	}
}

func TestVerifyFindsDamagedAttestations(t *testing.T) {
	n := chaintest.New(1)
	h := &home.Home{Dir: home.Dir(t.TempDir()), Genesis: n.Genesis, Key: n.Keys[0]}
	slots := attestdir.NewSlots(vfs.Default, h.Dir.Attestations())
	entry := attestdir.Entry{Attestation: chain.Attestation{Height: 3, Signers: chain.Set{1}}}
	if err := errors.Join(slots.Put(entry), slots.Flush(), verifyDisk(io.Discard, h, false)); err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(h.Dir.Attestations(), "000000000000.att")
	data, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	data[len(data)-1]++
	if err := errors.Join(os.WriteFile(path, data, 0o600), verifyDisk(io.Discard, h, false)); err == nil || !strings.Contains(err.Error(), "attestations are damaged") {
		t.Errorf("it ends with %v", err)
	}
}

func TestVerifyFindsADamagedCopyOfALinkOrAHandoverUntilItIsMended(t *testing.T) {
	for _, name := range []string{"1.link", "1.handover", "expiry", "beginning", "notes"} {
		n := chaintest.New(2, chaintest.WithBLSKeys)
		h := &home.Home{Dir: home.Dir(t.TempDir()), Genesis: n.Genesis, Key: n.Keys[0]}
		if err := store.Shorten(vfs.Default, h.Dir.Store(), h.Genesis, store.Options{}); err != nil { // It makes an empty one.
			t.Fatal(err)
		}
		_, next := n.Amend(n.Anchor(), func(m *chain.Motion) { m.Validators = m.Validators[:1] })
		charters, err := h.OpenCharters(vfs.Default)
		handovers := h.Handovers(vfs.Default)
		if err := errors.Join(err, charters.Keep(h.Genesis), handovers.Keep(next.Charter, n.Attest(next.Link().Header.Header()).Attestation()), verifyDisk(io.Discard, h, false)); err != nil {
			t.Fatal(err)
		}
		err = os.WriteFile(filepath.Join(h.Dir.Store(), home.ChartersDir, name), make([]byte, 300), 0o600)
		if err := errors.Join(err, verifyDisk(io.Discard, h, false)); err == nil || !strings.Contains(err.Error(), name) {
			t.Errorf("with %s damaged it ends with %v", name, err)
		}
		charters, err = h.OpenCharters(vfs.Default)
		if err := errors.Join(err, charters.Complete(h.Genesis), handovers.Mend(h.Genesis), verifyDisk(io.Discard, h, false)); err != nil {
			t.Errorf("after a start: %v", err)
		}
	}
}

func TestVerifyFindsDamagedRevocations(t *testing.T) {
	n := chaintest.New(1)
	h := &home.Home{Dir: home.Dir(t.TempDir()), Genesis: n.Genesis, Key: n.Keys[0]}
	if err := errors.Join(os.MkdirAll(h.StateDir(), 0o700), os.WriteFile(filepath.Join(h.StateDir(), home.RevokedFile), []byte("rot"), 0o600)); err != nil {
		t.Fatal(err)
	}
	if verifyDisk(io.Discard, h, false) == nil {
		t.Error("it passes a file that the node cannot read")
	}
}

func wantExit5(t *testing.T, h *home.Home, words string) {
	t.Helper()
	if exit, _ := errors.AsType[exitError](verifyDisk(io.Discard, h, false)); exit.code != exitTryAgain || !strings.Contains(exit.Error(), words) {
		t.Errorf("it ends with %#v", exit)
	}
}

func TestAnOldFileThatIsCutInHalfIsFound(t *testing.T) {
	n := chaintest.New(1, chaintest.WithBLSKeys)
	h := &home.Home{Dir: home.Dir(t.TempDir()), Genesis: n.Genesis, Key: n.Keys[0]}
	s, err := store.Open(vfs.Default, h.Dir.Store(), n.Genesis, store.Options{})
	if err != nil {
		t.Fatal(err)
	}
	blocks := []chain.Block{n.Block(n.Anchor(), "a")}
	for len(blocks) < 600 {
		blocks = append(blocks, n.Block(blocks[len(blocks)-1].Header().Anchor(), "a"))
	}
	if err := errors.Join(s.Commit(blocks...), s.Close()); err != nil {
		t.Fatal(err)
	}
	slots := attestdir.NewSlots(vfs.Default, h.Dir.Attestations())
	for height := uint64(1); height <= 500; height++ { // The last hundred have none yet.
		_ = slots.Put(attestdir.Entry{Attestation: chain.Attestation{Height: height, Signers: chain.Set{1}}})
	}
	path := filepath.Join(h.Dir.Attestations(), "000000000000.att")
	errFlush := slots.Flush()
	info, err := os.Stat(path)
	if err := errors.Join(errFlush, err, verifyDisk(io.Discard, h, false)); err != nil {
		t.Fatal(err)
	}
	if err := os.Truncate(path, info.Size()/2+77); err != nil {
		t.Fatal(err)
	}
	wantExit5(t, h, "128 blocks lack their attestation")
	if err := os.Remove(path); err != nil {
		t.Fatal(err)
	}
	wantExit5(t, h, "255 blocks lack their attestation")
}

func TestVerifyCountsWhatAStoreWithABaseHolds(t *testing.T) {
	belowBase := store.Span{Low: 20, High: 89}
	for name, c := range map[string]struct {
		bounds          store.Bounds
		headers, blocks uint64
		filling         bool
	}{
		"no base":               {store.Bounds{Earliest: 20, Kept: 11}, 100, 90, false},
		"an archive with a gap": {store.Bounds{Earliest: 90, Kept: 1, Older: belowBase}, 100, 11, false},
		"full":                  {store.Bounds{Earliest: 20, Kept: 20, Older: belowBase}, 100, 81, false},
		"filling":               {store.Bounds{Earliest: 20, Kept: 20, Older: belowBase, Debt: store.Debt{Lacks: 70, Unlinked: store.Span{Low: 1, High: 10}}}, 90, 30, true},
	} {
		var r diskReport
		c.bounds.Tip = chain.Anchor{Height: 100}
		if r.count(c.bounds); r.Headers != c.headers || r.Blocks != c.blocks || r.Filling != c.filling {
			t.Errorf("%s: %+v", name, r)
		}
	}
}
