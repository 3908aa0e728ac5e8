package replica_test

import (
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/proposers"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

func TestOnlySixBlobsArePulledAtATimeWhileBlobsKeepArriving(t *testing.T) {
	h, blobs, stream := propose(wideNetwork.Anchor(), 20)
	polka := &wire.Quorum{Proof: chain.Proof{Header: h, Certificate: wideNetwork.Certificate(h, 0, chain.Prevote)}}
	var offers []wire.Message
	for i := range h.Blobs {
		offers = append(offers, &wire.Offer{Signed: wideNetwork.Post(0, h.Blobs[i]).Signed()})
	}
	for _, c := range []struct {
		namedBy  string
		self     int
		messages []wire.Message
	}{
		{"a stream", bystander(1), stream},
		{"a polka", bystander(1), []wire.Message{polka}},
		{"a commit", bystander(1), []wire.Message{commitOf(h)}},
		{"offers to the proposer", h.Proposer, offers},
	} {
		t.Run(c.namedBy, func(t *testing.T) {
			s := newScene(t, c.self)
			arrive := func(blob chain.Blob) { s.hear(s.others[0], &wire.Blob{Blob: blob}) }
			expect := func(want int, when string) {
				t.Helper()
				if len(s.wanted) != want {
					t.Fatalf("%s, %d blobs have been pulled, not %d", when, len(s.wanted), want)
				}
			}
			arrive(chaintest.Blob([]byte("another")))
			for _, m := range c.messages {
				s.hear(s.others[0], m)
			}
			for i := range 6 { // for longer than any grace, and through some retries
				s.wait(100 * time.Millisecond)
				arrive(chaintest.Blob([]byte{byte(i)}))
			}
			expect(6, "while other blobs arrive")
			arrive(blobs[0])
			expect(7, "after one answer")
			s.wait(149 * time.Millisecond)
			expect(7, "after 149 ms of silence")
			s.wait(time.Millisecond)
			expect(20, "after 150 ms of silence")
		})
	}
}

// Forty far validators have prevoted, and none answers. Any of them may be the only one that has the blob.
func TestEveryHolderIsAskedWithinThreeTries(t *testing.T) {
	g := chaintest.New(120)
	proposer := proposers.New(g.Genesis).Order(1).Proposer(0)
	s := newSceneOf(t, g, (proposer+1)%120, 1)
	draft := *g.Header(g.Anchor(), "demo", chaintest.Blob([]byte("withheld")))
	draft.Proposer = proposer
	h := g.Extend(g.Anchor(), draft)
	for _, other := range s.others {
		s.Connected(wire.Contact{Key: g.Validators[other].Key, Region: "far"})
	}
	holders := s.others[:40]
	for _, holder := range holders {
		prevote := g.SignStatement(g.Keys[holder], chain.Position{Height: 1, Step: chain.Prevote}, h.Hash())
		s.hear(holder, &wire.Votes{Votes: []chain.Statement{prevote}})
	}
	part := g.SignStatement(g.Keys[proposer], chain.Position{Height: 1, Step: chain.Part}, h.Blobs[0].Hash())
	s.hear(proposer, &wire.Part{Statement: part, Ref: h.Blobs[0]})
	s.wait(timing.PartGrace + timing.FirstRetry + 2*timing.FarRetry)
	for _, holder := range holders {
		if !slices.ContainsFunc(s.sent[g.Validators[holder].Key], func(m wire.Message) bool { _, ok := m.(*wire.Want); return ok }) {
			t.Fatalf("validator %d was not asked", holder)
		}
	}
}
