package test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/test/harness"
)

// The follower's blocks have a proposer and signers that its genesis does not know.
func TestAStoreWithoutItsChartersWaitsForThem(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	n := harness.Start(t, harness.Size(1, 1), func(o *devnet.Options) { o.BlockInterval, o.Retention = 100*time.Millisecond, 3*time.Second })
	a, founder, follower := convene(t, n), n.Validators[0], n.Followers[0]
	newcomer := a.enrol("newcomer")
	n.Start(newcomer)
	a.approve(a.propose(founder, "--add", contactOf(newcomer), "--set", "retention=1h"), founder)
	from := a.awaitCharter(1, n.All...).FromHeight
	n.WaitStatus(follower, "has pruned the announcement", func(s client.Status) bool { return s.EarliestHeight >= from })
	blob := harness.RandomBytes(100)
	saved := n.Post(follower, "a", blob)[0]
	n.Must(n.All.Stop())

	n.Must(errors.Join(os.RemoveAll(follower.Dir.Path(home.ChartersDir)), os.RemoveAll(filepath.Join(follower.Dir.Store(), home.ChartersDir))))
	for _, command := range []string{"verify", "last-block"} {
		if out, err := harness.Barge(t, command, "--home", string(follower.Dir)); !strings.Contains(fmt.Sprint(out, err), "this home lacks") {
			t.Errorf("%s says %s: %v", command, out, err)
		}
	}
	n.Must(os.Rename(filepath.Join(follower.Dir.Store(), "index"), filepath.Join(follower.Dir.Store(), "index.damaged")))
	n.Start(follower)
	n.WaitStatus(follower, "waits for its charters", func(s client.Status) bool { return s.Rebuild == nil && strings.Contains(s.Reason, "has the charters") })
	for _, path := range []string{"/v1/blobs/" + saved.Commitment.String() + "/receipt", fmt.Sprint("/v1/blocks/", saved.Height, "?stale=true")} {
		if status, body, err := harness.Get(follower.API + path); status != 503 {
			t.Errorf("%s gets %d %s: %v", path, status, body, err)
		}
	}
	n.Start(founder, newcomer)
	n.WaitReady(follower)
	if !bytes.Equal(n.Read(follower, saved.Commitment), blob) {
		t.Error("it serves other bytes")
	}
}

func TestLastBlockReadsAStoreWithoutItsIndex(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, harness.Size(1, 0))
	p := n.All[0]
	n.Post(p, "a", harness.RandomBytes(100))
	n.Must(p.Stop())
	want, err := harness.Barge(t, "last-block", "--home", string(p.Dir))
	index := filepath.Join(p.Dir.Store(), "index")
	n.Must(errors.Join(err, os.RemoveAll(index)))
	got, err := harness.Barge(t, "last-block", "--home", string(p.Dir))
	if _, absent := os.Stat(index); err != nil || !strings.HasSuffix(got, want) || absent == nil {
		t.Errorf("it says %s: %v, and of the index: %v", got, err, absent)
	}
}
