package home

import (
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
)

func TestAContactFileFollowsARotationAndTheOrderThatUndoesIt(t *testing.T) {
	h, _ := rotatedHome(t)
	h.Config.Signer.Listen = ":7100" // A signer's home begins without the file.
	for _, when := range []string{"after the rotation", "after the order"} {
		var c Candidate
		succeed(t, h.RenewContact())
		succeed(t, ReadJSON(h.Dir.Path(ContactFile), &c))
		if member := h.Charter().Validators[0]; c.Name != member.Name || c.Key != member.Key || c.Voter() != member.VotingKey {
			t.Errorf("%s it has %+v", when, c)
		}
		succeed(t, c.BLSKey.CheckProof(nil, c.BLSProof))
		if h.Genesis.Obey(chain.Order{Era: 1, Hash: h.Genesis.Anchor().Hash}); h.Charter().Number != 0 {
			t.Fatal("the rotation stands")
		}
	}
}

func TestALeaversSignerMakesNoKeyThatItsNodeLacksWhileItCanReturn(t *testing.T) {
	n := chaintest.New(4)
	n.Amend(n.Anchor(), func(m *chain.Motion) { m.Validators = m.Validators[1:] })
	h := &Home{Dir: Dir(t.TempDir()), Config: Config{Name: "v000", Signer: Signer{Listen: ":7100"}}, Genesis: n.Genesis, Key: n.Keys[0]}
	succeed(t, WriteKey(h.Dir.Path(KeyFile), h.Key))
	_, err := h.EraseRetiredKeys(tipAt(n.Genesis, 1000))
	succeed(t, err)
	if _, found := h.SpareNetworkKey(); found {
		t.Error("a rotation would take a key that only the signer has")
	}
	if erased, err := h.EraseRetiredKeys(tipAt(n.Genesis, 1<<30)); err != nil || len(erased) != 1 {
		t.Fatalf("it has erased %v: %v", erased, err)
	}
	if _, err := h.readOwnKey(); err != nil {
		t.Errorf("it cannot start once its key is erased: %v", err)
	}
}

func TestALeaversSignerMakesNoKeyWhileItsReadinessCounts(t *testing.T) {
	const height = 1 << 29
	n := chaintest.New(4)
	n.Amend(n.Anchor(), func(m *chain.Motion) { m.Validators = m.Validators[1:] })
	h := &Home{Dir: Dir(t.TempDir()), Config: Config{Name: "v000", Signer: Signer{Listen: ":7100"}}, Genesis: n.Genesis, Key: n.Keys[0]}
	succeed(t, WriteKey(h.Dir.Path(KeyFile), h.Key))
	succeed(t, h.NoteReadiness(n.SignReadiness("v000", h.Key, h.Key, chain.Anchor{Height: height})))
	for after, want := range []int{0, 1} {
		erased, err := h.EraseRetiredKeys(tipAt(n.Genesis, height+longestReadiness+uint64(after)))
		if _, hasSpare := h.SpareNetworkKey(); len(erased) != want || hasSpare != (want == 1) || err != nil {
			t.Errorf("it has erased %d keys, and has a spare one %t: %v", len(erased), hasSpare, err)
		}
	}
}
