package replica_test

import (
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/replica"
	"github.com/barge-chain/barge/internal/storage/store"
)

// servingHost leaves background work to the test, and notes who gets each sync reply.
type servingHost struct {
	deafHost
	work     []func() func()
	answered []chain.PublicKey
}

func (h *servingHost) Background(work func() func()) { h.work = append(h.work, work) }

func (h *servingHost) Send(m wire.Message, to ...chain.PublicKey) {
	if _, ok := m.(*wire.SyncReply); ok {
		h.answered = append(h.answered, to...)
	}
}

// Each peer keeps so many requests open, and asks again as soon as one is answered.
func TestAGreedyPeerGetsNoMoreRepliesThanAnother(t *testing.T) {
	network, self := chaintest.New(4), chaintest.Key("f000")
	s, err := store.Open(vfs.NewMem(), "store", network.Genesis, store.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	host := &servingHost{deafHost: deafHost{network.Time}}
	r, err := replica.New(replica.Config{
		Charter: network.Charter, Key: self, Self: wire.Contact{Key: self.Public()},
		Store: s, Host: host, Logger: slog.New(slog.DiscardHandler), Rand: rand.New(rand.NewPCG(1, 2)),
	})
	if err != nil {
		t.Fatal(err)
	}
	ask := func(peer chain.PublicKey, requests int) {
		for range requests {
			r.Receive(peer, &wire.SyncRequest{From: 1, Count: 1, HeadersOnly: true})
			if _, err := r.Advance(); err != nil {
				t.Fatal(err)
			}
		}
	}
	greedy, modest := chaintest.Key("f001").Public(), chaintest.Key("f002").Public()
	r.Connected(wire.Contact{Key: greedy})
	r.Connected(wire.Contact{Key: modest})
	if ask(greedy, 100); len(host.work) != 4 {
		t.Errorf("a peer that is alone has %d of the 4 readers", len(host.work))
	}
	ask(modest, 3)
	replies := map[chain.PublicKey]int{}
	for i := range 200 {
		host.work[i]()()
		replies[host.answered[i]]++
		ask(host.answered[i], 1)
	}
	if replies[modest] < 95 {
		t.Errorf("the greedy peer got %d replies, and the other %d", replies[greedy], replies[modest])
	}
}
