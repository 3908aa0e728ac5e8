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
