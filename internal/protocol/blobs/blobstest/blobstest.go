// Package blobstest gives the parts that move posts and blobs a validator to run in, without its voting, for tests.
package blobstest

import (
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/forks"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/host/hosttest"
	"github.com/barge-chain/barge/internal/protocol/peers"
	"github.com/barge-chain/barge/internal/protocol/pending"
	"github.com/barge-chain/barge/internal/protocol/pending/stream"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// Node is a validator at the genesis, with a session with each of the others.
type Node struct {
	T          testing.TB
	Net        *chaintest.Network
	Env        *host.Env
	Host       *hosttest.Host
	Heights    *pending.Heights
	Table      *peers.Table
	Validators *peers.Validators
	// Highest is the height that the node knows to be committed.
	Highest uint64
}

// New returns one of the validators. region says where each of them is.
func New(t testing.TB, net *chaintest.Network, self int, region func(validator int) string) *Node {
	n := &Node{T: t, Net: net}
	n.Env, n.Host = hosttest.New(t, net, net.Validators[self].Key)
	n.Env.Self.Region, n.Table = region(self), peers.NewTable(n.Env)
	for i, v := range net.Validators {
		if i != self {
			n.Table.Add(wire.Contact{Key: v.Key, Region: region(i)})
		}
	}
	n.Heights = pending.New(n.Env, n, forks.NewGuard(n.Env, n.Table, forks.Order{}))
	n.Heights.Restore()
	n.Validators = peers.NewValidators(n.Env, n.Table, func(int) bool { return true })
	n.Validators.Refresh()
	n.Env.ResetWake()
	return n
}

// Hint does nothing.
func (*Node) Hint(chain.PublicKey, uint64, time.Time) {}

// Certified does nothing.
func (*Node) Certified(chain.Certified) {}

// Target returns Highest.
func (n *Node) Target() uint64 { return n.Highest }

// Must fails the test for an error.
func (n *Node) Must(err error) {
	if n.T.Helper(); err != nil {
		n.T.Fatal(err)
	}
}

// Wait moves the clock, and forgets when the node wanted to be woken.
func (n *Node) Wait(d time.Duration) {
	n.Host.Time = n.Host.Time.Add(d)
	n.Env.ResetWake()
}

// ExpectWake checks how soon the node wants to be woken.
func (n *Node) ExpectWake(want time.Duration) {
	if n.T.Helper(); n.Env.NextWake().Sub(n.Env.Now()) != want {
		n.T.Fatalf("it wakes in %v, want %v", n.Env.NextWake().Sub(n.Env.Now()), want)
	}
}

// Disconnect ends the session with a validator.
func (n *Node) Disconnect(validator int) {
	n.Table.Remove(n.Validators.Get(validator))
	n.Validators.Refresh()
}

// Name has the proposer of a height's current round add some rows to its stream.
func (n *Node) Name(h *pending.Height, rows ...*chain.Row) {
	for _, row := range rows {
		n.SignParts(h, row)
		h.Stream().Unfold(row)
	}
}

// SignParts is [Node.Name] for rows that have yet to arrive.
func (n *Node) SignParts(h *pending.Height, rows ...*chain.Row) {
	for _, row := range rows {
		ref := row.Ref()
		at := chain.Position{Height: h.Number(), Round: h.Round(), Step: chain.Part, Index: len(h.Stream().Parts)}
		part, err := stream.Verify(n.Net.Charter, h.Order(), &wire.Part{Statement: n.Net.SignStatement(n.Net.Keys[h.Proposer()], at, ref.Hash()), Row: ref})
		n.Must(err)
		h.Streams().Add(part)
	}
}

// Commit moves the tip over a block that is dated now, or as early as the pace allows.
func (n *Node) Commit(ns chain.Namespace, blobs ...chain.Blob) *chain.Header {
	draft := n.Net.Header(n.Heights.Tip(), ns, blobs...)
	draft.Time = max(n.Host.Time, n.Net.Earliest(n.Heights.Tip(), n.Net.WeightOf(draft.Blobs)))
	block := n.Net.Commit(n.Net.Extend(n.Heights.Tip(), *draft), blobs...)
	n.Must(n.Env.Store.Commit(block))
	n.Heights.Extend([]chain.Block{block})
	n.Heights.NoteCommit()
	return block.Header()
}

// Events returns how many events of a kind there have been.
func (n *Node) Events(kind host.EventKind) int {
	return len(slices.DeleteFunc(slices.Clone(n.Host.Events), func(e host.Event) bool { return e.Kind != kind }))
}

// Take returns the messages of one kind that have been sent, each with the validator that it went to, and forgets them.
func Take[M wire.Message](n *Node) (messages []M, to []int) {
	for i, v := range n.Net.Validators {
		n.Host.Sent[v.Key] = slices.DeleteFunc(n.Host.Sent[v.Key], func(sent wire.Message) bool {
			m, ok := sent.(M)
			if ok {
				messages, to = append(messages, m), append(to, i)
			}
			return ok
		})
	}
	return messages, to
}

// ExpectSent is [Take] for messages that must have gone to just some validators, in the order of their indexes.
func ExpectSent[M wire.Message](n *Node, want ...int) []M {
	messages, to := Take[M](n)
	if n.T.Helper(); !slices.Equal(to, want) {
		n.T.Fatalf("it sent a %T to %v, want %v", *new(M), to, want)
	}
	return messages
}

// Outlast lets a whole height go by, in which all validators but some are heard.
func (n *Node) Outlast(silent ...int) {
	for range 2 {
		n.Wait(timing.VotesGrace)
		n.HearAllBut(silent...)
		n.Validators.NoteCommit()
	}
}

// HearAllBut notes a message from each of the other validators.
func (n *Node) HearAllBut(silent ...int) {
	for _, p := range n.Validators.All() {
		if !slices.Contains(silent, p.Index()) {
			p.Heard(n.Env.Now())
		}
	}
}
