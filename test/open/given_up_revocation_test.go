//go:build long

package open

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/test/harness"
)

func TestARevokedKeyStaysOutAfterTheRevocationsBlockIsGivenUp(t *testing.T) {
	t.Parallel()
	expectRevokedAfterRollback(t, func(home.Dir) error { return nil })
}

func TestARevokedKeyStaysOutAtAValidatorThatHasLostTheGivenUpRevocation(t *testing.T) {
	t.Parallel()
	expectRevokedAfterRollback(t, func(dir home.Dir) error { return os.Remove(dir.Path(home.RevokedFile)) })
}

// expectRevokedAfterRollback posts at a validator to whose home something has happened meanwhile.
func expectRevokedAfterRollback(t *testing.T, befall func(home.Dir) error) {
	n := harness.Start(t, harness.Size(2, 1))
	keeper, operator, keyFile, key := n.Followers[0], filepath.Join(n.Dir, devnet.OperatorKeyFile), filepath.Join(t.TempDir(), "writer.key"), home.NewKey()
	barge := func(args ...string) error {
		_, err := harness.Barge(t, append(args, "--node", n.Validators[0].API, "--genesis", filepath.Join(n.Dir, home.GenesisFile))...)
		return err
	}
	n.Must(home.WriteKey(keyFile, key))
	n.Must(barge("namespace", "set", "acme", "--writer", key.Public().Printed(), "--writer", home.NewKey().Public().Printed(), "--share", "1", "--operator-key", operator))
	n.WaitBlocks(2, n.All...)
	n.Must(keeper.Stop())
	n.Must(barge("ticket", "revoke", key.Public().String(), "--operator-key", operator))

	n.Must(n.Validators.Stop())
	_, err := harness.Barge(t, "order", "--home", string(keeper.Dir), "--operator-key", operator, "--output", keeper.Dir.Path(home.OrderFile))
	for _, p := range n.Validators {
		n.Must(errors.Join(err, os.RemoveAll(p.Dir.Store())))
	}
	n.Must(befall(n.Validators[0].Dir))
	n.Start(n.All...)
	n.WaitBlocks(4, n.All...)
	n.WaitReady(n.All...)
	writer, err := client.New(client.Config{Genesis: n.Genesis.Copy(), Nodes: []string{n.Validators[0].API}, Key: &key})
	n.Must(err)
	if _, err := writer.Post(n.Context(), "acme", []byte("x")); err == nil {
		t.Error("the revoked key has posted")
	} else if !errors.Is(err, client.ErrForbidden) {
		t.Error(err)
	}
}
