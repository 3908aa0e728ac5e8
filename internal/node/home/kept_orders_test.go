package home_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/protocol/forks"
)

func TestASignedCopyInTheStateFolderCountsAndGoesToTheSigner(t *testing.T) {
	h, n := newHome(t, "v000"), chaintest.New(2)
	h.Config.Storage.StateDir = t.TempDir()
	succeed(t, h.Config.Write(h.Dir))
	order := forks.NewOrder(n.Charter, 7, n.Block(n.Anchor(), "").Certified, 0, nil)
	for _, folder := range []string{string(h.Dir), h.StateDir()} {
		data, err := home.EncodeOrder(n.Genesis, order)
		succeed(t, err)
		succeed(t, os.WriteFile(filepath.Join(folder, home.OrderFile), data, 0o600))
		order.Order = n.SignOrder(n.OperatorKey, order.Order)
	}
	signer := home.Dir(filepath.Join(t.TempDir(), "signer"))
	h, err := home.Load(h.Dir)
	succeed(t, err)
	succeed(t, h.SplitOffSigner(signer, "127.0.0.1:7001"))
	for _, dir := range []home.Dir{h.Dir, signer} {
		loaded, err := home.Load(dir)
		succeed(t, err)
		if got, _ := loaded.Genesis.Obeyed(); got != order.Order {
			t.Errorf("%s goes by %+v", dir, got)
		}
	}
}

func TestALaterRegistryDropsNoRevocationThatWasKept(t *testing.T) {
	h, n := newHome(t, "v000"), chaintest.New(2)
	keys := []chain.PublicKey{{1}, {2}, {3}}
	for _, key := range keys {
		succeed(t, h.KeepRevocations(n.SignRegistry(n.OperatorKey, n.FirstRegistry.Revoking(key))))
	}
	kept, err := h.Revocations()
	for _, key := range keys {
		if err != nil || !slices.ContainsFunc(kept, func(r *chain.Registry) bool { return r.IsRevoked(key) }) {
			t.Errorf("%s is forgotten: %v", key, err)
		}
	}
}
