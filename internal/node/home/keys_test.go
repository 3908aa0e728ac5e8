package home

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
)

// tipAt returns a header of a chain that has had g's charters, and a block every second.
func tipAt(g *chain.Genesis, height uint64) *chain.Brief {
	return &chain.Brief{Height: height, Uptime: time.Duration(height) * time.Second, Charter: chain.Succession{InForce: g.CharterAt(height).ID}}
}

// rotatedHome returns the home of a validator that has replaced its first key, and its new network key.
func rotatedHome(t *testing.T) (*Home, chain.PublicKey) {
	n := chaintest.New(4)
	h := &Home{Dir: Dir(t.TempDir()), Config: Config{Name: "v000"}, Genesis: n.Genesis, Key: n.Keys[0]}
	network, errNetwork := h.Dir.AddKey(Network)
	voting, errVoting := h.Dir.AddKey(Voting)
	if err := errors.Join(errNetwork, errVoting, WriteKey(h.Dir.Path(KeyFile), h.Key)); err != nil {
		t.Fatal(err)
	}
	n.Announce(n.Anchor(), &chain.Change{Announces: true, Rotations: []chain.Rotation{n.SignRotation(h.Key, n.SignReadiness("v000", network, voting, n.Anchor()))}}, voting)
	return h, network.Public()
}

func TestTheKeysFolderSufficesAfterARotation(t *testing.T) {
	for _, movedByAnEarlierRelease := range []bool{false, true} {
		h, network := rotatedHome(t)
		var err error
		if movedByAnEarlierRelease {
			err = os.Rename(h.Dir.KeyPath(Network, network), h.Dir.Path(KeyFile))
		}
		_, errErase := h.EraseRetiredKeys(tipAt(h.Genesis, 1<<30))
		if err := errors.Join(err, errErase, os.Remove(h.Dir.Path(KeyFile))); err != nil {
			t.Fatal(err)
		}
		if key, err := h.readOwnKey(); err != nil || key.Public() != network {
			t.Errorf("without node.key it lacks its network key: %v", err)
		}
	}
}

func TestAMemberKeepsTheOnlyKeyWithWhichItCanStart(t *testing.T) {
	h, network := rotatedHome(t)
	if err := os.Remove(h.Dir.KeyPath(Network, network)); err != nil {
		t.Fatal(err)
	}
	if erased, err := h.EraseRetiredKeys(tipAt(h.Genesis, 1<<30)); err != nil || len(erased) > 0 {
		t.Errorf("it erases %v: %v", erased, err)
	}
}

// The home knows a rotation that an order has undone, and the chain has gone on under the first charter.
func TestAVoidCharterRetiresNoKey(t *testing.T) {
	h, _ := rotatedHome(t)
	if erased, err := h.EraseRetiredKeys(tipAt(h.Genesis.Copy(), 1<<30)); err != nil || len(erased) > 0 {
		t.Errorf("it erases %v: %v", erased, err)
	}
	if _, err := h.VotingKey(h.Key.Public()); err != nil {
		t.Error(err)
	}
}

func TestAKeyIsErasedAWindowAfterItWasRetired(t *testing.T) {
	n := chaintest.New(4)
	h := &Home{Dir: Dir(t.TempDir()), Config: Config{Name: "v000"}, Genesis: n.Genesis, Key: n.Keys[0]}
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	add := func(use KeyUse) chain.PrivateKey {
		key, err := h.Dir.AddKey(use)
		check(err)
		return key
	}
	check(WriteKey(h.Dir.Path(KeyFile), h.Key))
	network, first, second, unused := add(Network), add(Voting), add(Voting), add(Voting)
	rotate := func(height uint64, old, voting chain.PrivateKey) {
		parent := n.AnchorAt(height)
		parent.Uptime = time.Duration(height) * time.Second
		change := &chain.Change{Announces: true, Rotations: []chain.Rotation{n.SignRotation(old, n.SignReadiness("v000", network, voting, parent))}}
		_, n = n.Announce(parent, change, voting)
	}
	const window = 432 * 3600 * 100 / 99 // with the margin of expiry
	expect := func(height uint64, kept ...chain.PrivateKey) {
		t.Helper()
		_, err := h.EraseRetiredKeys(tipAt(n.Genesis, height))
		check(err)
		for _, key := range append(kept, unused) {
			_, err := h.VotingKey(key.Public())
			check(err)
		}
		held := map[chain.PublicKey]bool{}
		for _, path := range append(h.Dir.keyFiles(anyUse), h.Dir.Path(KeyFile)) {
			key, err := ReadKey(path)
			check(err)
			held[key.Public()] = true
		}
		if files := len(held); files != len(kept)+2 || h.NetworkKeyUnder(h.Charter()).Public() != network.Public() {
			t.Errorf("at height %d it has %d keys", height, files)
		}
	}
	rotate(1000, n.Keys[0], first)
	if h.NetworkKeyUnder(n.CharterAt(1064)).Public() != h.Key.Public() || h.NetworkKeyUnder(n.CharterAt(1065)).Public() != network.Public() {
		t.Error("the network key does not change with the charter")
	}
	rotate(5000, first, second)
	expect(1064+window, h.Key, first, second)
	expect(2000+window, first, second)
	expect(6000+window, second)
	if h.HasRetired(h.Key.Public(), 1064) || !h.HasRetired(h.Key.Public(), 1065) {
		t.Error("the first key does not retire with its charter")
	}
	if data, _ := os.ReadFile(h.Dir.Path(KeyFile)); len(data) == 0 {
		t.Error("the home has no node.key")
	}
}

func TestALeaversOnlyKeyIsErasedAWindowLater(t *testing.T) {
	n := chaintest.New(4)
	n.Amend(n.Anchor(), func(m *chain.Motion) { m.Validators = m.Validators[1:] })
	for i, leaves := range []bool{true, false} {
		h := &Home{Dir: Dir(t.TempDir()), Config: Config{Name: n.Validators[i].Name}, Genesis: n.Genesis, Key: n.Keys[i]}
		if err := WriteKey(h.Dir.Path(KeyFile), h.Key); err != nil {
			t.Fatal(err)
		}
		const window = 432 * 3600
		for _, height := range []uint64{window, 2 * window, 3 * window} {
			if _, err := h.EraseRetiredKeys(tipAt(n.Genesis, height)); err != nil {
				t.Fatal(err)
			}
			if _, err := h.VotingKey(h.Key.Public()); (err != nil) != (leaves && height > window) {
				t.Errorf("%s looks for its key at height %d: %v", h.Config.Name, height, err)
			}
		}
	}
}

func TestNoKeyIsErasedBeforeItsHandoverIsStored(t *testing.T) {
	n := chaintest.New(1, chaintest.WithBLSKeys)
	h := &Home{Dir: Dir(t.TempDir()), Config: Config{Name: "v000"}, Genesis: n.Genesis, Key: n.Keys[0]}
	network, errNetwork := h.Dir.AddKey(Network)
	voting, errVoting := h.Dir.AddKey(Voting)
	if err := errors.Join(errNetwork, errVoting, WriteKey(h.Dir.Path(KeyFile), h.Key)); err != nil {
		t.Fatal(err)
	}
	change := &chain.Change{Announces: true, Rotations: []chain.Rotation{n.SignRotation(h.Key, n.SignReadiness("v000", network, voting, n.Anchor()))}}
	block, next := n.Announce(n.Anchor(), change, voting)
	if erased, err := h.EraseRetiredKeys(tipAt(n.Genesis, 1<<30)); err != nil || len(erased) > 0 {
		t.Fatalf("without the hand-over it erases %v: %v", erased, err)
	}
	if err := h.Handovers(vfs.Default).Keep(next.Charter, n.Attest(block.Header()).Attestation()); err != nil {
		t.Fatal(err)
	}
	if erased, err := h.EraseRetiredKeys(tipAt(n.Genesis, 1<<30)); err != nil || len(erased) != 1 {
		t.Fatalf("with it, it erases %v: %v", erased, err)
	}
}

func TestNoNewKeysFileCanPassForAPublicKey(t *testing.T) {
	for range 200 {
		if key := NewKey(); chain.PublicKey(key.Seed()).Validate() == nil || key.Public().Validate() != nil {
			t.Fatal("a key's two halves cannot be told apart")
		}
	}
}
