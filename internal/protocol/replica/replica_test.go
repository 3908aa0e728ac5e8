package replica_test

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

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

// slowHost is a world in which each of the first hundred commits takes two block intervals.
type slowHost struct {
	deafHost
	commits int
}

func (h *slowHost) Notify(e replica.Event) {
	if e.Kind == replica.Committed && h.commits < 100 {
		h.commits++
		h.at = h.at.Add(2 * time.Second)
	}
}

func TestALoneValidatorThatIsAlwaysLateStillYields(t *testing.T) {
	network, disk := chaintest.New(1), vfs.NewMem()
	s, err := store.Open(disk, "store", network.Genesis, store.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	log, _, err := wal.Open(disk, "signing.log")
	if err != nil {
		t.Fatal(err)
	}
	host, key := &slowHost{deafHost: deafHost{network.Time}}, network.Keys[0]
	r, err := replica.New(replica.Config{
		Charter: network.Charter, Key: key, Self: wire.Contact{Key: key.Public()},
		Store: s, Vault: signer.Keep(hosttest.ProvedLog{Log: log}, nil, key), Host: host, Logger: slog.New(slog.DiscardHandler), Rand: rand.New(rand.NewPCG(1, 2)),
	})
	if err != nil {
		t.Fatal(err)
	}
	for host.commits < 10 {
		before := host.commits
		wake, err := r.Advance()
		if err != nil || host.commits > before+1 {
			t.Fatalf("one call committed %d blocks, with the error %v", host.commits-before, err)
		}
		host.at = max(host.at+1, chain.TimeOf(wake))
	}
}
