package p2p

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
)

// realChain has the budgets of a full-sized network.
var realChain = chaintest.New(120)

func onRealChain(t *testing.T, index int) *node {
	return start(t, Config{Genesis: realChain.Genesis, Key: realChain.Keys[index]})
}

func (n *node) drain() {
	for _, more := n.Next(); more; _, more = n.Next() {
	}
}

func TestAFloodIsNotReadAndANewSessionDoesNotHelpIt(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		volley []byte
		most   uint64 // bytes in the first three seconds
	}{
		"blobs":      {chunk(bulk, wire.Encode(&wire.Blob{Blob: chaintest.Blob(make([]byte, 11_000))})), 3_500_000},
		"small":      {bytes.Repeat(chunk(urgent, wire.Encode(&wire.Recall{})), 100), 10_000},
		"keepalives": {bytes.Repeat(keepalive, 100), 40_000},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n, liar, honest := onRealChain(t, 0), onRealChain(t, 1), onRealChain(t, 2)
			connect(honest, n)
			began := time.Now()
			for range 3 {
				l := liar.impersonate(n)
				l.SetWriteDeadline(time.Now().Add(time.Second))
				for err := error(nil); err == nil; n.drain() {
					_, err = l.Write(c.volley)
				}
				n.Hangup(liar.key)
				liar.mu.Lock()
				liar.end(liar.sessions[n.key], errHangup)
				liar.mu.Unlock()
				eventually(t, "the session ends", func() bool { return n.session(liar.key) == nil })
				n.drain()
				talk(honest, n)
			}
			if read := n.Counters().BytesReceived; float64(read) > float64(c.most)*time.Since(began).Seconds()/3 {
				t.Errorf("%d bytes were read in %v", read, time.Since(began))
			}
			n.expectLog("over its budget")
		})
	}
}

func TestWhatWasAskedForIsReadAtOnce(t *testing.T) {
	t.Parallel()
	n, peer := onRealChain(t, 0), onRealChain(t, 1)
	connect(n, peer)
	for range 100 {
		n.Send(&wire.Want{Commitment: chain.Hash{1}}, peer.key)
		peer.expect(Message, n)
		peer.Send(&wire.Blob{Blob: fullBlob}, n.key)
		n.expect(Message, peer)
	}
	if logs := n.logs.String(); strings.Contains(logs, "over its budget") {
		t.Error(logs)
	}
}
