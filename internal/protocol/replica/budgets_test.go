package replica_test

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/host/hosttest"
	"github.com/barge-chain/barge/internal/protocol/replica"
	"github.com/barge-chain/barge/internal/protocol/signer"
	"github.com/barge-chain/barge/internal/storage/store"
	"github.com/barge-chain/barge/internal/storage/wal"
)

// askedHost counts what followers get out of a validator while its clock stands still.
type askedHost struct {
	servingHost
	accepted, refused, recoveryResponses int
}

func (h *askedHost) Send(m wire.Message, to ...chain.PublicKey) {
	h.servingHost.Send(m, to...)
	if _, ok := m.(*wire.RecoveryResponse); ok {
		h.recoveryResponses++
	}
	if reply, ok := m.(*wire.FollowReply); ok && reply.Accepted {
		h.accepted++
	} else if ok {
		h.refused++
	}
}

func askedValidator(t *testing.T) (*replica.Replica, *askedHost, *chain.Charter) {
	network, fs := chaintest.New(4), vfs.NewMem()
	s, err := store.Open(fs, "store", network.Genesis, store.Options{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { s.Close() })
	log, _, err := wal.Open(fs, "log")
	if err != nil {
		t.Fatal(err)
	}
	host := &askedHost{servingHost: servingHost{deafHost: deafHost{network.Time}}}
	r, err := replica.New(replica.Config{
		Charter: network.Charter, Key: network.Keys[0], Self: wire.Contact{Key: network.Keys[0].Public()},
		Store: s, Vault: signer.Keep(hosttest.ProvedLog{Log: log}, nil, network.Keys[0]), Host: host, Logger: slog.New(slog.DiscardHandler), Rand: rand.New(rand.NewPCG(1, 2)),
	})
	if err != nil {
		t.Fatal(err)
	}
	return r, host, network.Charter
}

func followerKey(i int) chain.PublicKey { return chaintest.Key(fmt.Sprint("f", i)).Public() }

func TestANewSessionRefillsNoBudget(t *testing.T) {
	r, host, g := askedValidator(t)
	for i := range 100 {
		r.Connected(wire.Contact{Key: g.Validators[1].Key})
		r.Receive(g.Validators[1].Key, &wire.RecoveryRequest{Nonce: uint64(i)})
		r.Connected(wire.Contact{Key: followerKey(0)})
		r.Receive(followerKey(0), &wire.Follow{Feed: true})
	}
	if answers := host.accepted + host.refused; answers != 2 {
		t.Errorf("a follower got %d answers at one instant, where its budget is 2", answers)
	}
	if host.recoveryResponses != 20 {
		t.Errorf("a validator got %d answers at one instant, where its budget is 20", host.recoveryResponses)
	}
}

func TestACrowdOfFollowersLeavesAValidatorEveryOtherReply(t *testing.T) {
	r, host, g := askedValidator(t)
	ask := func(peer chain.PublicKey) {
		r.Connected(wire.Contact{Key: peer})
		for range 10 {
			r.Receive(peer, &wire.SyncRequest{From: 1, Count: 1, HeadersOnly: true})
		}
	}
	for i := range 50 {
		ask(followerKey(i))
	}
	ask(g.Validators[1].Key)
	got := 0
	for i := 0; len(host.answered) < 20; i++ {
		if _, err := r.Advance(); err != nil {
			t.Fatal(err)
		}
		if then := host.work[i](); then != nil {
			then()
		}
	}
	for _, key := range host.answered {
		if key == g.Validators[1].Key {
			got++
		}
	}
	if got != 10 {
		t.Errorf("the validator got %d of the first 20 replies", got)
	}
}
