package mesh

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/blobs/shard"
	"github.com/barge-chain/barge/internal/protocol/proposers"
	"github.com/barge-chain/barge/internal/protocol/replica"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// f validators lie, and one loses its disk and is recovered as the runbook says. Every message takes 5 ms, and every
// honest validator that holds the lock answers all that it is asked at once. The liars send a false piece, and never the blob.
func TestLiarsCannotMakeARecoveryReleaseALockThatHonestPeersOffer(t *testing.T) {
	// A pull asks for each piece once. If those are lost, only requests for the whole row are left.
	for _, losesPieces := range []bool{false, true} {
		t.Run(fmt.Sprint("pieces are lost: ", losesPieces), func(t *testing.T) { recoverBesideLiarsThatHoldUpAPull(t, losesPieces) })
	}
}

func recoverBesideLiarsThatHoldUpAPull(t *testing.T, losesPieces bool) {
	const f = 7
	w := newMesh(t, chaintest.New(3*f+1))
	order := proposers.New(w.Charter).Order(1)
	liars, honest := order[:f], order[f:]
	recovered, lockers, unaware := honest[0], honest[:f+1], honest[f+1:]
	all := func(m func(liar int) wire.Message, to ...int) {
		for _, liar := range liars {
			w.send(liar, m(liar), to...)
		}
	}
	vote := func(round int, step chain.Step, digest chain.Hash) func(int) wire.Message {
		return func(liar int) wire.Message {
			return &wire.Votes{Votes: []chain.Statement{w.sign(liar, 1, round, step, digest)}}
		}
	}
	propose := func(round int, to []int, blobs ...chain.Blob) *chain.Header {
		draft := *w.Header(w.Anchor(), "demo", blobs...)
		draft.Time, draft.Round, draft.Proposer, draft.Missed = w.now, round, order[round], order.Before(round)
		h := w.Extend(w.Anchor(), draft)
		w.send(h.Proposer, &wire.Seal{Statement: w.sign(h.Proposer, 1, round, chain.Seal, h.Hash()), Header: h}, to...)
		for _, blob := range blobs {
			w.send(h.Proposer, &wire.Row{Row: chaintest.Row("demo", blob)}, to...)
		}
		return h
	}
	wholes := map[bool]int{} // requests for the whole blob, by whether they went to a liar
	w.tap = func(from, to int, m wire.Message) wire.Message {
		if _, isPiece := m.(*wire.Piece); isPiece && losesPieces && to == recovered {
			return nil
		}
		want, _ := m.(*wire.WantRow)
		if want != nil && from == recovered && want.Pieces == nil {
			wholes[slices.Contains(liars, to)]++
			// The holder that was heard last is asked next, so the liars speak up just before this request times out.
			w.after(timing.Transfer(w.Charter)-6*time.Millisecond, func() { all(func(int) wire.Message { return &wire.Heartbeat{} }, from) })
		}
		switch question, _ := m.(*wire.RecoveryRequest); {
		case !slices.Contains(liars, to):
		case question != nil:
			w.after(20*time.Millisecond, func() { w.send(to, &wire.RecoveryResponse{Nonce: question.Nonce}, from) })
		case want != nil && want.Pieces != nil: // A false piece, a little later than the true ones.
			root, fragments := shard.ForRepair(w.Charter).SplitRow(chaintest.Row("demo", chaintest.Blob(bytes.Repeat([]byte{1}, 1000)))) // It fits a root of their own.
			piece := &wire.Piece{Commitment: want.Row.Hash(), Form: wire.Coded, Root: root, Fragment: fragments[to]}
			w.after(10*time.Millisecond, func() { w.send(to, piece, from) })
		}
		return m
	}
	w.start(honest...)
	w.connect(order...)
	w.send(liars[0], &wire.Open{Statement: w.sign(liars[0], 1, 0, chain.Open, chain.Hash{})}, honest...)
	w.resumesAtOnce = true // Only for the launch.
	w.run(time.Second)
	w.await("every honest validator votes", func() bool {
		return !slices.ContainsFunc(honest, func(id int) bool { return !w.machines[id].Status().Voting })
	})
	w.resumesAtOnce = false

	// Round 0. f+1 honest validators lock. With their own precommits the liars have a commit, which they keep to themselves.
	for _, a := range lockers {
		for _, b := range unaware {
			w.cut(a, b)
		}
	}
	first := propose(0, lockers, chaintest.Blob(make([]byte, 1000)))
	all(vote(0, chain.Prevote, first.Hash()), lockers...)
	w.run(100 * time.Millisecond)
	commit := &chain.Certificate{Position: chain.Position{Height: 1, Step: chain.Precommit}, Digest: first.Hash()}
	for _, signer := range slices.Sorted(slices.Values(slices.Concat(liars, lockers))) {
		s, signed := w.signed[[2]any{signer, commit.Position}]
		if !signed && slices.Contains(liars, signer) {
			s = w.sign(signer, 1, 0, chain.Precommit, first.Hash())
		}
		commit.Signers.Add(signer)
		commit.Signatures = append(commit.Signatures, s.Signature)
	}
	_, err := w.CertifyCommit(chain.Proof{Header: first, Certificate: commit})
	w.must(err)

	// The round ends, the network heals, and one of those that locked loses its disk. The chain stalls, since the liars do not vote.
	all(vote(0, chain.Prevote, chain.Hash{}), unaware...)
	all(vote(0, chain.Precommit, chain.Hash{}), unaware...)
	w.stop(recovered)
	w.run(2 * time.Second)
	w.connect(order...)
	w.send(order[1], &wire.Open{Statement: w.sign(order[1], 1, 1, chain.Open, chain.Hash{})}, honest...)
	w.run(time.Second)
	w.isolate(recovered)
	w.restoreWithMemory(recovered, vfs.NewCrashableMem()) // The wait of a start that is not proved would give it the whole lock.
	w.connect(order...)
	w.run(10 * time.Second)
	t.Logf("before the recovery: %s", w.machines[recovered].Status().Reason)

	w.recover(recovered)
	for after := time.Millisecond; after < 5*time.Second; after += time.Millisecond { // So they are heard last before the first request too.
		w.after(after, func() { all(func(int) wire.Message { return &wire.Heartbeat{} }, recovered) })
	}
	w.await("a recovery, and round 1", func() bool { s := w.machines[recovered].Status(); return s.Voting && s.Round == 1 })
	w.run(20 * time.Millisecond)
	second := propose(1, honest)
	if !w.until(20*time.Second, func() bool {
		return w.machines[recovered].has(replica.LockReleased) || w.machines[recovered].has(replica.Relocked)
	}) {
		t.Fatal("the lock stayed bare")
	}
	t.Logf("it asked %d liars and %d honest validators for the whole blob", wholes[true], wholes[false])
	if w.machines[recovered].has(replica.LockReleased) {
		t.Errorf("it released its lock, although %d honest validators had shown it the polka, and had the blob", f)
	}

	w.run(20 * time.Millisecond)
	all(vote(1, chain.Prevote, second.Hash()), honest...)
	all(vote(1, chain.Precommit, second.Hash()), honest...)
	w.run(200 * time.Millisecond)
	w.send(liars[0], &wire.Quorum{Proof: chain.Proof{Header: first, Certificate: commit}}, honest...)
	w.run(time.Second)
	stopped := slices.DeleteFunc(slices.Clone(honest), func(id int) bool { return w.machines[id].err == nil })
	if len(stopped) > 0 {
		t.Errorf("%d of %d honest validators have stopped: %v", len(stopped), len(honest), w.machines[stopped[0]].err)
	}
}
