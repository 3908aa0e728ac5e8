package replica_test

import (
	"testing"

	"github.com/barge-chain/barge/internal/net/wire"
)

// What is staged stays on disk for the whole window, and an upstream can show streams that nobody votes on.
func TestAFollowerWritesNoBlobBeforeItsBlockIsCommitted(t *testing.T) {
	s := newScene(t, asFollower)
	h, blobs, stream := propose(wideNetwork.Anchor(), 3)
	for _, m := range stream {
		s.hear(h.Proposer, m)
	}
	for _, blob := range blobs {
		s.hear(h.Proposer, &wire.Blob{Blob: blob})
		if _, staged := s.store.Staged(blob.Commitment()); staged {
			t.Fatal("it has staged a blob on a proposer's word")
		}
	}
	if s.hear(h.Proposer, commitOf(h)); s.Status().Height != 1 {
		t.Error("it has not kept the blobs for the commit")
	}
}
