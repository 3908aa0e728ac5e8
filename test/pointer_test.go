//go:build long

package test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"testing"

	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/test/harness"
)

func putFrame(n *harness.Network, p *devnet.Process, frame []byte) (pointer []byte) {
	n.Eventually("the frame is saved", func() error {
		answer, err := http.Post(p.API+"/altda/a/put", "application/octet-stream", bytes.NewReader(frame))
		if err != nil {
			return err
		}
		defer answer.Body.Close()
		if pointer, err = io.ReadAll(answer.Body); answer.StatusCode != http.StatusOK {
			return fmt.Errorf("%s: %s", answer.Status, pointer)
		}
		return err
	})
	return pointer
}

// This follows "After blocks were given up" in docs/rollups.md. The follower never gets the order, and hears no validator afterwards.
func TestARollupComesBackAfterBlocksWereGivenUp(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, harness.Size(4, 1))
	n.ExpectEvidence()
	stale, entry, reader := n.Followers[0], n.Validators[0], n.Validators[1]
	get := func(p *devnet.Process, pointer []byte, want int) []byte {
		t.Helper()
		status, body, err := harness.Get(fmt.Sprintf("%s/altda/a/get/%#x", p.API, pointer))
		if err != nil || status != want {
			t.Fatalf("%s answers %x with %d %.200q and %v, not %d", p.Name, pointer, status, body, err, want)
		}
		return []byte(body)
	}
	n.WaitBlocks(1, n.All...)
	n.Kill(n.Validators...)
	backups := backUp(t, n, n.Validators)
	n.Start(n.Validators...)
	n.WaitReady(n.All...)
	frames := [][]byte{harness.RandomBytes(999), harness.RandomBytes(786_432)}
	lost := [][]byte{putFrame(n, stale, frames[0]), putFrame(n, stale, frames[1])}
	n.WaitBlocks(20, stale)
	top := n.Status(stale).Height
	n.Kill(n.All...)
	for p, backup := range backups {
		n.Must(p.Restore(backup))
	}
	giveOrder(t, n, n.Validators, n.Validators)
	n.Start(n.Validators...)
	recoverAt(t, n, top, n.Validators)
	fresh := putFrame(n, entry, []byte("after the order"))
	for i, pointer := range lost {
		get(reader, pointer, http.StatusServiceUnavailable)
		putFrame(n, entry, frames[i])
		restored, err := http.Post(fmt.Sprintf("%s/altda/a/restore/%#x", entry.API, pointer), "", nil)
		n.Must(err)
		n.Must(restored.Body.Close())
		n.WaitBlocks(2, reader)
		if !bytes.Equal(get(reader, pointer, http.StatusOK), frames[i]) {
			t.Errorf("other bytes came back for frame %d", i)
		}
	}

	n.Kill(n.Validators...)
	n.Start(stale)
	get(stale, fresh, http.StatusServiceUnavailable)
	if !bytes.Equal(get(stale, lost[1], http.StatusOK), frames[1]) { // This is where a rollup can find its lost frames.
		t.Error("the node that lacks the order gives other bytes")
	}
}
