//go:build long

package test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/storage/store"
	"github.com/barge-chain/barge/test/harness"
)

// The headers cannot vouch for the outage, but the machine's clock can, also for a node that has lost its store meanwhile.
func TestAfterAnOutageABlobIsRefusedBeforeTheChainDeletesIt(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, harness.Size(1, 1), withRetention(30*time.Second), func(o *devnet.Options) { o.BlockInterval = time.Second })
	follower := n.Followers[0]
	saved := n.Post(follower, "a", []byte("on time"))[0]
	n.WaitBlocks(4, n.All...)
	n.Kill(n.All...)
	n.Must(follower.Wipe())
	time.Sleep(8 * time.Second)
	n.Start(n.All...)

	status := n.WaitStatus(follower, "ends the window", func(s client.Status) bool { return s.EarliestHeight > saved.Height })
	if early := time.Until(saved.ExpiresAt.Std()); early > 0 {
		t.Errorf("the window ended %s before the receipt's date", early)
	}
	expectServed(t, follower, saved, client.ErrExpired)
	n.Kill(n.All...)
	s, err := store.Open(vfs.Default, follower.Dir.Store(), n.Genesis, store.Options{})
	n.Must(err)
	if b := s.Bounds(); b.Earliest > saved.Height {
		t.Errorf("the node waited for the chain's rule: its store holds %+v", b)
	}
	n.Must(s.Close())

	n.Start(follower)
	if again := n.Status(follower); again.EarliestHeight < status.EarliestHeight {
		t.Errorf("the window started at %d, and after a restart at %d", status.EarliestHeight, again.EarliestHeight)
	}

	n.Kill(follower)
	n.Configure(follower, func(c *home.Config) { c.Storage.Archive = true })
	n.Start(n.All...)
	if archive := n.Status(follower); archive.EarliestHeight < status.EarliestHeight {
		t.Errorf("the window started at %d, and as an archive's at %d", status.EarliestHeight, archive.EarliestHeight)
	}
	n.WaitReady(follower)
	expectServed(t, follower, saved, nil)
}

// Its own clock tells it nothing of the outage, and the validator's headers do.
func TestANewNodeRefusesABlobOnTimeAfterAnOutageThatItMissed(t *testing.T) {
	t.Parallel()
	n := harness.New(t, harness.Size(1, 1), withRetention(30*time.Second), func(o *devnet.Options) { o.BlockInterval = time.Second })
	v, newcomer := n.Validators[0], n.Followers[0]
	n.Start(v)
	n.WaitReady(v)
	saved := n.Post(v, "a", []byte("on time"))[0]
	n.WaitBlocks(4, v)
	n.Kill(v)
	time.Sleep(8 * time.Second)
	n.Start(v, newcomer)

	n.WaitStatus(newcomer, "ends the window", func(s client.Status) bool { return s.EarliestHeight > saved.Height })
	if early := time.Until(saved.ExpiresAt.Std()); early > 0 {
		t.Errorf("the window ended %s before the receipt's date", early)
	}
	expectServed(t, newcomer, saved, client.ErrExpired)
	n.Kill(n.All...)
	s, err := store.Open(vfs.Default, newcomer.Dir.Store(), n.Genesis, store.Options{})
	n.Must(err)
	if b := s.Bounds(); b.Earliest > saved.Height {
		t.Errorf("the node waited for the chain's rule: its store holds %+v", b)
	}
	n.Must(s.Close())
}
