package launch_test

import (
	"errors"
	"os"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/known"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/node/launch"
)

// ofMixedOrder is a point of the curve that no seed has as its public key.
var ofMixedOrder = chain.PublicKey{4}

func assemble(writers ...chain.PublicKey) (launch.Kit, error) {
	rules := launch.DefaultRules()
	rules.Registry = rules.Registry.With(chain.Registration{Name: "acme", Writers: writers})
	return launch.Assemble("test", rules, chaintest.Key("operator").Public(), []home.Contact{{Key: chaintest.Key("v").Public(), Name: "v", Region: "a", Address: "a.example:7000"}})
}

func TestNoGenesisPublishesAWritersPrivateKey(t *testing.T) {
	key := chain.NewPrivateKey(chaintest.Key("its seed is a public key too").Public())
	for _, writers := range [][]chain.PublicKey{{ofMixedOrder}, {key.Seed(), key.Public()}} {
		if _, err := assemble(writers...); err == nil {
			t.Errorf("it takes the writers %v", writers)
		}
	}
}

func TestNoFollowerIsBeyondRevocation(t *testing.T) {
	kit, err := assemble(chaintest.Key("writer").Public())
	if err != nil || ofMixedOrder.Validate() != nil {
		t.Fatal(err, ofMixedOrder.Validate())
	}
	if _, err := kit.Admit(t.TempDir(), chaintest.Key("operator"), home.Contact{Key: ofMixedOrder, Name: "f", Region: "a", Address: "b.example:7000"}); err == nil {
		t.Error("a key that would be taken for a secret gets a ticket")
	}
	first := kit.Genesis.FirstRegistry
	if err := kit.Genesis.CheckNewKeys(&first, new(first.Revoking(ofMixedOrder)), ofMixedOrder); err != nil {
		t.Errorf("a connected follower that has such a ticket cannot be revoked: %v", err)
	}
}

func TestEnrollingLeavesARotatedHomeAlone(t *testing.T) {
	dir, self := home.Dir(t.TempDir()), home.Contact{Name: "v", Region: "a", Address: "a.example:7000"}
	first, errEnrol := launch.Enrol(dir, self)
	_, errAdd := dir.AddKey(home.Network)
	if err := errors.Join(errEnrol, errAdd, os.Remove(dir.Path(home.KeyFile))); err != nil {
		t.Fatal(err)
	}
	again, errAgain := launch.Enrol(dir, self)
	self.Name = "w"
	_, refusal := launch.Enrol(dir, self)
	if now, err := launch.ReadContact(dir.Path(home.ContactFile)); errAgain != nil || again.Key != first.Key || refusal == nil || err != nil || now.Key != first.Key {
		t.Errorf("it ends with %v and %v, and the contact has the key %s: %v", errAgain, refusal, now.Key, err)
	}
	if _, err := os.Stat(dir.Path(home.KeyFile)); err == nil {
		t.Error("it has made a key")
	}
}

func TestAProgramCannotRegisterAnOldPrivateKeyAsAWriter(t *testing.T) {
	bug := known.Open(t, 13405, "publishes")
	key := chain.NewPrivateKey(chaintest.Key("its seed is a public key too").Public())
	if _, err := assemble(key.Seed()); err == nil {
		bug.Error("the registry publishes a private key")
	}
}
