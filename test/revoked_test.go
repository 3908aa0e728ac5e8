package test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/known"
	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/test/harness"
)

func TestANodeThatIsCatchingUpAdmitsNoRevokedFollower(t *testing.T) {
	t.Parallel()
	expectNoSessionWithTheRevoked(t, t, (*devnet.Process).Wipe)
}

func TestANodeThatHasOnlyItsKeyAdmitsNoRevokedFollower(t *testing.T) {
	t.Parallel()
	bug := known.Sometimes(t, 78, "a session with the revoked follower")
	expectNoSessionWithTheRevoked(t, bug, wipeToTheKey)
}

func TestARevocationOnGivenUpBlocksKeepsNoLaterOneOut(t *testing.T) {
	t.Parallel()
	n := harness.New(t, harness.Size(2, 1))
	wiped, revoked := n.Validators[0], n.Followers[0]
	operator, err := home.ReadKey(filepath.Join(n.Dir, devnet.OperatorKeyFile))
	n.Must(err)
	givenUp := n.Genesis.FirstRegistry.Revoking(chain.PublicKey{1})
	givenUp.Sequence = 2
	n.Must(os.WriteFile(wiped.Dir.Path(home.RevokedFile), n.Genesis.SignRegistry(operator, givenUp).Append(nil), 0o600))
	n.Start(n.All...)
	n.WaitReady(n.All...)
	revoke(t, n, revoked, wiped)
	n.WaitBlocks(2, wiped)
	n.WaitReady(wiped)
	n.Kill(n.All...)
	n.Must(errors.Join(wiped.Wipe(), wipeToTheKey(revoked)))
	n.Start(wiped, revoked)
	expectNoSession(t, n, wiped, 5*time.Second)
}

func wipeToTheKey(p *devnet.Process) error {
	return errors.Join(p.WipeHome(), os.RemoveAll(p.Dir.Path(home.RevokedFile)))
}

func expectNoSessionWithTheRevoked(t *testing.T, judge testing.TB, wipe func(*devnet.Process) error) {
	n := harness.Start(t, harness.Size(2, 1))
	wiped, revoked := n.Validators[0], n.Followers[0]
	revoke(t, n, revoked, wiped)
	n.Kill(n.Validators...)
	n.Must(wipe(wiped))
	n.Start(wiped)
	expectNoSession(judge, n, wiped, 15*time.Second)

	// A follower that has the registry can give itself away between two looks. One on an empty disk keeps its session.
	n.Kill(wiped, revoked)
	n.Must(errors.Join(wipe(wiped), wipeToTheKey(revoked)))
	n.Start(wiped, revoked)
	expectNoSession(judge, n, wiped, 5*time.Second)
}

func revoke(t *testing.T, n *harness.Network, follower, at *devnet.Process) {
	_, err := harness.Barge(t, "ticket", "revoke", n.Status(follower).Key.String(), "--operator-key", filepath.Join(n.Dir, devnet.OperatorKeyFile), "--genesis", n.GenesisFile(), "--node", at.API)
	n.Must(err)
}

func expectNoSession(t testing.TB, n *harness.Network, p *devnet.Process, period time.Duration) {
	t.Helper()
	for began := time.Now(); time.Since(began) < period; time.Sleep(100 * time.Millisecond) {
		if s := n.Status(p); s.Peers > 0 {
			t.Errorf("at height %d it has a session with the revoked follower", s.Height)
			return
		}
	}
}
