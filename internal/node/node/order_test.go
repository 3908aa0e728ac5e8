package node

import (
	"bytes"
	"encoding/json"
	"errors"
	"log/slog"
	"os"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/protocol/forks"
)

func TestAHomeGoesByTheLatestOfItsOrders(t *testing.T) {
	n := chaintest.New(4)
	h := &home.Home{Genesis: n.Genesis, Dir: home.Dir(t.TempDir())}
	h.Config.Storage.StateDir = "state"
	first := n.Block(n.Anchor(), "a")
	order := func(era chain.Era) forks.Order {
		o := forks.NewOrder(n.Charter, era, n.Block(first.Header().Anchor(), "a").Certified, 1, []chain.Hash{first.Hash()})
		o.Order = n.SignOrder(n.OperatorKey, o.Order)
		return o
	}
	encode := func(era chain.Era) []byte {
		data, err := home.EncodeOrder(n.Genesis, order(era))
		if err != nil {
			t.Fatal(err)
		}
		return data
	}
	install := func(data []byte) error { return os.WriteFile(h.Dir.Path(home.OrderFile), data, 0o600) }
	expect := func(era chain.Era, err error) {
		t.Helper()
		if got, errRead := LastOrder(h); err != nil || errRead != nil || got.Era != era {
			t.Fatalf("it goes by order %d, and not %d: %v, %v", got.Era, era, err, errRead)
		}
	}
	expect(0, nil)
	h.Config.Fork = home.Fork{SettledThrough: 10, ChosenBlock: home.GenesisFile}
	expect(10, install(encode(9)))
	expect(11, keepOrder(h, order(11), slog.New(slog.DiscardHandler)))
	file := encode(12)
	expect(12, install(file))

	ancestor := []byte(`"ancestors":["` + first.Hash().String())
	for _, damaged := range [][]byte{nil, file[:len(file)/2], bytes.Replace(file, ancestor, []byte(`"ancestors":["`+n.Hash().String()), 1)} {
		if err := install(damaged); err != nil {
			t.Fatal(err)
		}
		if _, err := LastOrder(h); err == nil {
			t.Errorf("it takes %.60q", damaged)
		}
	}
}

func TestAChosenBlockMayBeginWithAByteOrderMark(t *testing.T) {
	n := chaintest.New(1)
	h, block := &home.Home{Genesis: n.Genesis, Dir: home.Dir(t.TempDir())}, n.Block(n.Anchor(), "a")
	h.Config.Fork = home.Fork{SettledThrough: 10, ChosenBlock: "chosen.json"}
	data, _ := json.Marshal(client.NewBlock(n.Genesis, block.Proof()))
	if err := os.WriteFile(h.Dir.Path("chosen.json"), append([]byte("\ufeff"), data...), 0o600); err != nil {
		t.Fatal(err)
	}
	if order, err := LastOrder(h); err != nil || order.Hash != block.Hash() {
		t.Errorf("it goes by %+v: %v", order.Order, err)
	}
}

// Release 6dca25a had that setting alone, and left the evidence in data/.
func TestAHomeThatSettledAForkBeforeTheErasStartsWithoutAnOrder(t *testing.T) {
	for _, c := range []struct {
		height  uint64
		version chain.Version
		refused bool
	}{{39, 0, false}, {40, 0, false}, {41, 0, true}, {40, 1, true}} {
		h := &home.Home{Genesis: chaintest.New(1).Genesis, Dir: home.Dir(t.TempDir()), Config: home.Config{Fork: home.Fork{SettledThrough: 40}}}
		commit := client.Block{Height: c.height, Version: c.version}
		fork := Fork{Height: c.height, Known: ForkBranch{Commit: commit}, Other: ForkBranch{Commit: commit}}
		order, err := LastOrder(h)
		if err = errors.Join(err, os.MkdirAll(h.Dir.Data(), 0o755), home.WriteJSON(h.Dir.Fork(c.height), fork)); err != nil || order.Era != 0 {
			t.Fatalf("it goes by order %d: %v", order.Era, err)
		}
		if err := refuseIfForked(h, order, slog.New(slog.DiscardHandler)); errors.Is(err, ErrFork) != c.refused {
			t.Errorf("%+v: %v", c, err)
		}
	}
}
