package home

import (
	"log/slog"
	"os"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
)

func TestASignersHomeKeepsTheOrderThatItsNodeHasPassedOn(t *testing.T) {
	n, dir := chaintest.New(4), Dir(t.TempDir())
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	start := func() (*chain.Genesis, func() error) {
		h := &Home{Dir: dir, Genesis: n.Copy()}
		keep, err := h.OpenSignerHistory(slog.New(slog.DiscardHandler))
		check(err)
		return h.Genesis, keep
	}
	kept := n.Block(n.Anchor(), "")
	_, void := n.Amend(kept.Header().Anchor(), chaintest.ReplaceAll("gone"))
	order := n.SignOrder(n.OperatorKey, chain.Order{Era: 1, Height: 1, Hash: kept.Hash()})

	g, keep := start()
	_, err := g.Learn(void.Link())
	check(err)
	check(keep())
	if g, keep = start(); g.NewestCharter().Number != 1 {
		t.Fatal("it has forgotten the charter")
	}
	g.ObeyKeeping(order, kept.Header())
	check(keep())
	g, _ = start()
	if last, header := g.Obeyed(); last != order || header == nil || g.NewestCharter().Number != 0 {
		t.Errorf("it goes by order %d and charter %d", last.Era, g.NewestCharter().Number)
	}

	check(os.WriteFile(dir.Path(checkpointFile), []byte("damaged"), 0o600))
	start()
}
