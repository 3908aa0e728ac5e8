package replica_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/protocol/host/hosttest"
	"github.com/barge-chain/barge/internal/protocol/replica"
	"github.com/barge-chain/barge/internal/protocol/signer"
	"github.com/barge-chain/barge/internal/protocol/timing"
	"github.com/barge-chain/barge/internal/storage/wal"
)

func TestASlowDiskTakesNothingFromTheTimeForListening(t *testing.T) {
	n := chaintest.New(1)
	env, h := hosttest.New(t, n, n.Keys[0].Public(), n.Block(n.Anchor(), ""))
	log, frames, err := wal.Open(vfs.NewMem(), "log")
	if err != nil {
		t.Fatal(err)
	}
	r, err := replica.New(replica.Config{
		Charter: n.Charter, Key: n.Keys[0], Self: env.Self, Store: env.Store, Host: h, Logger: env.Logger, Rand: env.Rand,
		Vault: signer.Keep(slowLog{hosttest.ProvedLog{Log: log}, h}, frames, n.Keys[0]),
	})
	if err != nil {
		t.Fatal(err)
	}
	votesAfter := func(d time.Duration) bool {
		h.Time = h.Time.Add(d)
		if _, err := r.Advance(); err != nil {
			t.Fatal(err)
		}
		return r.Status().Voting
	}
	if votesAfter(0) || votesAfter(timing.ListenForFollowers-time.Millisecond) {
		t.Fatal("it votes before it has listened")
	}
	if !votesAfter(time.Millisecond) {
		t.Errorf("it does not vote afterwards: %+v", r.Status())
	}
}

// slowLog takes longer to open than a validator listens.
type slowLog struct {
	hosttest.ProvedLog
	host *hosttest.Host
}

func (l slowLog) Note() []byte {
	l.host.Time = l.host.Time.Add(2 * timing.ListenForFollowers)
	return nil
}
