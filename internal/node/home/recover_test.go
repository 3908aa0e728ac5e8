package home

import (
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
)

// The pending charter removes v000, which moves every index, and adds a newcomer.
func TestARecoveryGoesByTheCharterInForce(t *testing.T) {
	n := chaintest.New(4)
	blocks, next := n.Amend(n.Anchor(), func(m *chain.Motion) { m.Validators = append(m.Validators[1:], chaintest.Newcomer("new")) })
	h := &Home{Dir: Dir(t.TempDir()), Config: Config{Name: "v001"}, Genesis: n.Genesis, Key: n.Keys[1]}
	for _, names := range [][]string{{"v000", "v003"}, {"v000", "new", "v003"}} {
		if lost, err := h.Others(n.Charter, names); err != nil || !lost.Has(0) || lost.Has(1) || lost.Has(2) || !lost.Has(3) {
			t.Errorf("%v are taken for %b: %v", names, lost, err)
		}
	}
	for _, name := range []string{"v001", "stranger"} {
		if _, err := h.Others(n.Charter, []string{name}); err == nil {
			t.Errorf("%s can be named as lost", name)
		}
	}
	leaver := &Home{Dir: h.Dir, Config: Config{Name: "v000"}, Genesis: n.Genesis, Key: n.Keys[0]}
	if !leaver.MayValidate() {
		t.Error("a validator is taken for a follower before it has left")
	}
	if next.Block(blocks[len(blocks)-1].Header().Anchor(), ""); leaver.MayValidate() {
		t.Error("it is taken for a validator after it has left")
	}
}
