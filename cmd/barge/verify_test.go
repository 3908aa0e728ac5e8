package main

import (
	"errors"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/node/home"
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
