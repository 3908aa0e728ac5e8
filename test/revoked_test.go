package test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/barge-chain/barge/internal/known"
	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/test/harness"
)

func TestANodeThatIsCatchingUpAdmitsNoRevokedFollower(t *testing.T) {
	t.Parallel()
	expectNoSessionWithTheRevoked(t, (*devnet.Process).Wipe)
}

func TestANodeThatHasOnlyItsKeyAdmitsNoRevokedFollower(t *testing.T) {
	t.Parallel()
	if known.Sometimes(t, 78, "a session with the revoked follower") {
		return
	}
	expectNoSessionWithTheRevoked(t, func(p *devnet.Process) error {
		return errors.Join(p.Wipe(), os.Remove(p.Dir.Path(home.RevokedFile)))
	})
}

func expectNoSessionWithTheRevoked(t *testing.T, wipe func(*devnet.Process) error) {
	n := harness.Start(t, harness.Size(2, 1))
	wiped, revoked := n.Validators[0], n.Followers[0]
	_, err := harness.Barge(t, "ticket", "revoke", n.Status(revoked).Key.String(), "--operator-key", filepath.Join(n.Dir, devnet.OperatorKeyFile), "--node", wiped.API)
	n.Must(err)
	n.Kill(n.Validators...)
	n.Must(wipe(wiped))
	n.Start(wiped)
	for began := time.Now(); time.Since(began) < 15*time.Second; time.Sleep(100 * time.Millisecond) {
		if s := n.Status(wiped); s.Peers > 0 {
			t.Fatalf("at height %d it has a session with the revoked follower", s.Height)
		}
	}
}
