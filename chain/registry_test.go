package chain_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
)

func registration(name chain.Namespace, share chain.Rate) chain.Registration {
	return chain.Registration{Name: name, Share: share, Writers: []chain.PublicKey{chaintest.Key("b").Public(), chaintest.Key("a").Public()}}
}

func TestRatesAreExact(t *testing.T) {
	for text, want := range map[string]chain.Rate{"0": 0, "6": 6_000_000, "10": 10_000_000, "0.5": 500_000, "0.1375": 137_500, "0.000001": 1} {
		if got, err := chain.ParseRate(text); got != want || err != nil || got.String() != text {
			t.Errorf("%s is %d, written %s, %v", text, got, got, err)
		}
	}
	for _, text := range []string{"", ".", "-1", "+1", "1e3", "1.2.3", "0.0000001", "1_0", "99999999999999"} {
		if got, err := chain.ParseRate(text); err == nil {
			t.Errorf("%q is %s", text, got)
		}
	}
}

func TestAnOpenCommonsTakesWhatIsLeft(t *testing.T) {
	net := chaintest.New(4)
	r := net.FirstRegistry
	for i := range 40 {
		r = r.With(registration(chain.Namespace(fmt.Sprint("n", i)), 137_500))
	}
	if err := net.VerifyRegistry(net.SignRegistry(net.OperatorKey, r)); err != nil || net.CommonsShare(&r) != chain.BlobPerSecond/2 {
		t.Fatalf("the commons has %s: %v", net.CommonsShare(&r), err)
	}
	if r = r.With(registration("last", chain.BlobPerSecond/2)); net.CommonsShare(&r) != 0 || !r.Commons.IsOpen() {
		t.Fatalf("the commons is %s and has %s", r.Commons, net.CommonsShare(&r))
	}
}

func TestABadRegistryIsRefusedWithItsReason(t *testing.T) {
	net := chaintest.New(4)
	good := net.FirstRegistry.With(registration("a", 4*chain.BlobPerSecond))
	with := func(n ...chain.Registration) chain.Registry { return chain.Registry{Namespaces: n} }
	one := good.Namespaces[0]
	for reason, r := range map[string]chain.Registry{
		"add up to 6.000001":    good.With(registration("b", 2*chain.BlobPerSecond+1)),
		"its share is":          good.With(registration("b", 1<<63)).With(registration("c", 1<<63)),
		"the commons has 3":     {Commons: chain.Commons(3 * chain.BlobPerSecond), Namespaces: good.Namespaces},
		"a namespace is 1 to":   good.With(registration(chain.RegistryNamespace, 0)),
		"must have 1 to":        with(chain.Registration{Name: "a"}),
		"not an Ed25519":        with(chain.Registration{Name: "a", Writers: []chain.PublicKey{{}}}),
		"writers must be":       with(chain.Registration{Name: "a", Writers: []chain.PublicKey{one.Writers[0], one.Writers[0]}}),
		"namespaces must be":    with(one, one),
		"revoked keys must be":  {Revoked: []chain.PublicKey{{2}, {1}}},
		"of the validator v001": good.Revoking(net.Keys[1].Public()),
		"too large":             {Revoked: make([]chain.PublicKey, chain.MaxBlobSize/32)},
	} {
		if err := net.VerifyRegistry(net.SignRegistry(net.OperatorKey, r)); err == nil || !strings.Contains(err.Error(), reason) {
			t.Errorf("got %v, want %q", err, reason)
		}
	}
	if other := chaintest.New(5); net.VerifyRegistry(other.SignRegistry(other.OperatorKey, good)) == nil {
		t.Error("a registry of another chain is accepted")
	}
}

func TestNoByteOfARegistryCanChange(t *testing.T) {
	expectNoByteCanChange(t, 0)
	expectNoByteCanChange(t, 1)
}

func expectNoByteCanChange(t *testing.T, era chain.Era) {
	net := chaintest.New(4)
	edited := net.FirstRegistry.With(registration("a", 1)).Revoking(chain.PublicKey{1})
	edited.Era = era
	r := net.SignRegistry(net.OperatorKey, edited)
	data := r.Append(nil)
	accepted := func() bool {
		decoded, err := chain.DecodeRegistry(data)
		return err == nil && net.VerifyRegistry(decoded) == nil
	}
	var viaJSON chain.Registry
	if text, _ := json.Marshal(r); json.Unmarshal(text, &viaJSON) != nil || !bytes.Equal(viaJSON.Append(nil), data) || !accepted() {
		t.Fatalf("the registry does not survive its encodings: %s", text)
	}
	for i := range data {
		if data[i] ^= 1; accepted() {
			t.Errorf("byte %d can change", i)
		}
		data[i] ^= 1
	}
}

func TestOneChangeIsPendingAtATime(t *testing.T) {
	net := chaintest.New(4)
	a, b := chaintest.Blob([]byte("a")), chaintest.Blob([]byte("b"))
	if net.ValidateHeader(net.Anchor(), net.Header(net.Anchor(), chain.RegistryNamespace, a, b)) == nil {
		t.Error("a block carries two changes")
	}
	tip := net.Header(net.Anchor(), chain.RegistryNamespace, a).Anchor()
	for _, inForce := range []bool{false, false, true} {
		second := net.Header(tip, chain.RegistryNamespace, b)
		if (net.ValidateHeader(tip, second) == nil) != inForce || (second.Registry.InForce == a.Commitment()) != inForce {
			t.Errorf("at height %d: %+v, %v", second.Height, second.Registry, net.ValidateHeader(tip, second))
		}
		tip = net.Header(tip, "other").Anchor()
	}
}

func TestRegisteringANameAgainReplacesIt(t *testing.T) {
	r := chain.Registry{}.With(registration("a", 1)).With(registration("a", 2))
	if len(r.Namespaces) != 1 || r.Namespaces[0].Share != 2 {
		t.Errorf("got %+v", r.Namespaces)
	}
}
