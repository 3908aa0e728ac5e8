package launch_test

import (
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/node/launch"
)

func TestAKeyForWhichAnybodyCanSignIsRefused(t *testing.T) {
	refused := func(what string, err error) {
		t.Helper()
		if err == nil || !strings.Contains(err.Error(), "anybody can sign") {
			t.Errorf("%s: %v", what, err)
		}
	}
	dir, operator := home.Dir(t.TempDir()), home.NewKey()
	sound, err := launch.Enrol(dir, home.Contact{Name: "sound", Region: "a", Address: "a.example:7000"})
	if err != nil {
		t.Fatal(err)
	}
	weak := home.Contact{Key: chain.PublicKey{1}, Name: "weak", Region: "a", Address: "b.example:7000"}

	_, err = launch.Assemble("test", launch.DefaultRules(), operator.Public(), []home.Contact{sound, weak})
	refused("a validator", err)
	_, err = launch.Assemble("test", launch.DefaultRules(), weak.Key, []home.Contact{sound})
	refused("the operator", err)

	public, err := launch.Assemble("test", launch.DefaultRules(), operator.Public(), []home.Contact{sound})
	if err != nil {
		t.Fatal(err)
	}
	_, err = public.Admit(t.TempDir(), operator, weak)
	refused("a follower", err)

	// A chain that was launched with such a key still opens, but no validator is set up for it.
	params := public.Genesis.Params
	params.Validators = append(params.Validators, chain.Validator{Name: weak.Name, Key: weak.Key, Power: 1})
	if public.Genesis, err = chain.NewGenesis(params); err != nil {
		t.Fatal(err)
	}
	public.Contacts = append(public.Contacts, weak)
	_, err = public.Join(dir, t.TempDir(), "127.0.0.1:7001")
	refused("joining", err)
}

func TestABLSKeyMustBeProvedAndItsValidatorsOwn(t *testing.T) {
	dir, operator := home.Dir(t.TempDir()), home.NewKey()
	contact, err := launch.Enrol(dir, home.Contact{Name: "alice", Region: "a", Address: "a.example:7000"})
	if err != nil {
		t.Fatal(err)
	}
	contact.BLSKey = operator.BLS().Public()
	if _, err := launch.Assemble("test", launch.DefaultRules(), operator.Public(), []home.Contact{contact}); err == nil || !strings.Contains(err.Error(), "proof of possession") {
		t.Errorf("a key with another's proof: %v", err)
	}
	contact.BLSProof = operator.BLS().Prove(nil)
	public, err := launch.Assemble("test", launch.DefaultRules(), operator.Public(), []home.Contact{contact})
	if err == nil {
		_, err = public.Join(dir, t.TempDir(), "127.0.0.1:7001")
	}
	if err == nil || !strings.Contains(err.Error(), "not its own") {
		t.Errorf("the operator's key in a validator's name: %v", err)
	}
}

func TestNoHomeIsBoundToAGenesisFromAFastClock(t *testing.T) {
	dir := home.Dir(t.TempDir())
	contact, err := launch.Enrol(dir, home.Contact{Name: "alice", Region: "a", Address: "a.example:7000"})
	if err != nil {
		t.Fatal(err)
	}
	join := func(lead time.Duration) error {
		rules := launch.DefaultRules()
		rules.GenesisTime = time.Now().Add(lead)
		public, err := launch.Assemble("test", rules, home.NewKey().Public(), []home.Contact{contact})
		if err == nil {
			_, err = public.Join(dir, t.TempDir(), "127.0.0.1:7001")
		}
		return err
	}
	if err := join(24 * time.Hour); err == nil || !strings.Contains(err.Error(), "ahead of this machine's clock") {
		t.Errorf("a genesis of tomorrow: %v", err)
	}
	if err := join(30 * time.Second); err != nil {
		t.Errorf("the next, from a clock that is nearly right: %v", err)
	}
}
