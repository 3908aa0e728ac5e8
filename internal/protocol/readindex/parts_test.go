package readindex

import (
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// newLine returns validators in a row, of which the third signs nothing. So none reaches a quorum.
func newLine(t *testing.T) mesh {
	m := newMesh(t)
	m.link([2]int{0, 1}, [2]int{1, 2}, [2]int{2, 3})
	m[2].votes = false
	return m
}

func TestPartsMakeATestimonyOnlyOnceAllTheirHeadsAreReached(t *testing.T) {
	for _, asker := range []int{0, 4, 6} {
		m, nonce := newLine(t), chain.Sum([]byte("nonce"))
		m[3].head = 10
		var got *chain.Testimony
		m[asker].Confirm(nonce, timing.TestimonyPatience, func(testimony chain.Testimony) { got = &testimony })
		if m.run(t, 9*time.Second); got != nil {
			t.Fatalf("node %d is current without block 10", asker)
		}
		m[asker].tip = 10
		if m.run(t, 10*time.Millisecond); got == nil || !network.AreQuorum(got.AllHeads()) || network.VerifyHeads(nonce, *got) != nil {
			t.Errorf("with that block node %d gives %+v", asker, got)
		}
	}
}

// Release 1.0.0 would ban its sender.
func TestNoPartGoesToAPeerThatHasNotAskedForParts(t *testing.T) {
	m, digest := newLine(t), chain.Hash{1}
	if err := m[0].receive(m[4], &wire.ReadIndexRequest{Digest: digest, Waits: timing.TestimonyPatience}); err != nil {
		t.Fatal(err)
	}
	m[1].testified()
	m.run(t, 10*time.Second)
	if slices.ContainsFunc(m[0].sent, func(sent wire.Message) bool {
		answer, ok := sent.(*wire.Testimony)
		return ok && answer.Digest == digest
	}) {
		t.Error("it has sent one")
	}
}

func TestAForgedOrRepeatedPartMakesNoQuorum(t *testing.T) {
	m := newLine(t)
	done := m[0].testified()
	m[0].Tend()
	digest := m[0].open[0].digest
	part := func(signer int, path, signed byte) error {
		return m[0].receive(m[1], &wire.Testimony{Digest: digest, Path: []chain.Hash{{path}}, Heads: m[signer].sign(9, chain.Join(digest, chain.Hash{signed}))})
	}
	if part(1, 1, 1) != nil || part(1, 2, 2) != nil || part(0, 3, 3) != nil {
		t.Error("true parts are called forged")
	}
	if part(3, 4, 5) == nil {
		t.Error("a head for another digest passes")
	}
	m[0].Time = m[0].Time.Add(2 * time.Second)
	if m[0].Tend(); *done {
		t.Error("two signers make a quorum")
	}
}
