package signerlink

import (
	"net"
	"sync/atomic"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/node/attest"
	"github.com/barge-chain/barge/internal/protocol/signer"
)

// The node is not trusted, and may never show the order in its session for votes.
func TestASignerLeavesTheOldEraBeforeItEndorses(t *testing.T) {
	n, listener := chaintest.New(4, chaintest.WithBLSKeys), must(net.Listen("tcp", "127.0.0.1:0"))
	var stored atomic.Uint64
	server := signer.NewServer(signer.ServerConfig{Genesis: n.Genesis, Name: n.Validators[0].Name, Keeper: newKeeper(t), KeepHistory: func() error {
		stored.Store(uint64(n.NewestEra()))
		return nil
	}})
	attester := &attest.Server{
		Genesis: n.Genesis, Keys: func(chain.PublicKey) (chain.PrivateKey, error) { return n.Keys[0], nil }, Leave: func(chain.Order) error { return nil },
	}
	ended := make(chan error)
	go func() { ended <- Serve(t.Context(), listener, secret, server, attester, quiet) }()
	t.Cleanup(func() { <-ended })
	c := dialSigner(t, listener.Addr().String(), secret)
	remote := &attest.Remote{Genesis: n.Genesis.Copy(), Call: func(r *attest.Request) (*attest.Reply, error) { return c.Attest(t.Context(), r) }}

	order := chain.Order{Era: 7, Hash: n.Genesis.Hash()}
	for _, forged := range []chain.Order{order, n.SignOrder(n.Keys[0], order)} {
		if _, err := remote.Endorse(forged, n.Validators[0].VotingKey); err == nil {
			t.Error("it endorses an order on its node's word")
		}
	}
	signature, err := remote.Endorse(n.SignOrder(n.OperatorKey, order), n.Validators[0].VotingKey)
	if err != nil || signature != n.SignBLS(n.EndorsementOf(order.ID()), chain.Set{1}) || stored.Load() != 7 {
		t.Errorf("it has stored order %d: %v", stored.Load(), err)
	}
}
