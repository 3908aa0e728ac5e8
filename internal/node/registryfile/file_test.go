package registryfile_test

import (
	"encoding/json"
	"fmt"
	"reflect"
	"strings"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/registryfile"
)

// keys are in the registry's order.
var keys = chain.SortKeys([]chain.PublicKey{key(1), key(2), key(3)})

func key(n byte) chain.PublicKey { return chain.NewPrivateKey([32]byte{n, 0xff}).Public() }

// withKeys replaces A, B and C in quotes by keys.
func withKeys(text string) string {
	return strings.NewReplacer(`"A"`, `"`+keys[0].String()+`"`, `"B"`, `"`+keys[1].String()+`"`, `"C"`, `"`+keys[2].String()+`"`).Replace(text)
}

func apply(t *testing.T, text string, r chain.Registry) chain.Registry {
	t.Helper()
	f, err := registryfile.Read(strings.NewReader(withKeys(text)))
	if err != nil {
		t.Fatal(err)
	}
	return f.Apply(r)
}

func TestAListingReadsBackAsItsRegistry(t *testing.T) {
	want := chain.Registry{Commons: chain.Commons(chain.BlobPerSecond / 4)}.Revoking(keys[2]).
		With(chain.Registration{Name: "acme", Writers: keys[:2], Share: chain.BlobPerSecond / 2}).
		With(chain.Registration{Name: "beta", Writers: keys[:1]})
	c := chaintest.New(4)
	listing := client.NewNamespaces(c.Genesis, c.SignRegistry(c.OperatorKey, want))
	listing.Usage = []client.Usage{{Name: client.Commons}}
	text, err := json.Marshal(listing)
	if err != nil {
		t.Fatal(err)
	}
	if got := apply(t, string(text), chain.Registry{}); !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestAFileReplacesTheNamespacesAndKeepsWhatItDoesNotName(t *testing.T) {
	before := chain.Registry{Sequence: 7, Commons: chain.CommonsOpen}.Revoking(keys[2]).With(chain.Registration{Name: "old", Writers: keys})
	got := apply(t, `{"revoked": [], "namespaces": [
		{"name": "beta", "writers": ["B", "A"], "share": 1}, {"name": "acme", "writers": ["B"], "share": 0}]}`, before)
	want := before.Without("old").
		With(chain.Registration{Name: "acme", Writers: keys[1:2]}).
		With(chain.Registration{Name: "beta", Writers: keys[:2], Share: chain.BlobPerSecond})
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestABadFileIsRefusedWithItsFault(t *testing.T) {
	one := func(fields string) string { return "{\"namespaces\": [\n{" + fields + "}]}" }
	const acme = `"name": "acme", "writers": ["A"], "share": 1`
	for _, c := range []struct{ text, want string }{
		{" \n", "is empty"},
		{strings.Repeat(" ", 17<<20) + one(acme), "too large"},
		{`{}`, `no "namespaces"`},
		{`null`, `no "namespaces"`},
		{`{"namespaces": null}`, `no "namespaces"`},
		{`[]`, "the file has the wrong type"},
		{`{"namespaces": {}}`, "/namespaces has the wrong type"},
		{"name: acme", "line 1 is not JSON"},
		{one(acme + ","), "line 2 is not JSON"},
		{one(acme) + "\n" + one(acme), "line 3 is not JSON"},
		{`{"Namespaces": []}`, "no field /Namespaces"},
		{one(acme + `, "shares": 2`), "line 2: a registry has no field /namespaces/0/shares"},
		{one(acme + `, "share": 2`), "line 2: the field /namespaces/0/share is given twice"},
		{`{"namespaces": [{` + acme + `}], "namespaces": []}`, "/namespaces is given twice"},
		{one(acme + "}, {" + acme), `"acme" is listed twice`},
		{one(`"name": "acme", "writers": ["A", "B", "A"], "share": 1`), `"acme": a writer is listed twice`},
		{one(`"name": "acme", "writers": ["A"]`), `"acme": it has no "share"`},
		{one(`"name": "acme", "writers": ["A"], "share": -1`), "line 2: /namespaces/0/share: a rate is"},
		{one(`"name": "acme", "writers": ["abcd"], "share": 1`), "line 2: /namespaces/0/writers/0: a public key is 64 hex digits"},
		{one(`"name": "Acme", "writers": ["A"], "share": 1`), `"Acme": a namespace is`},
		{one(`"writers": ["A"], "share": 1`), `"": a namespace is`},
		{`{"namespaces": [], "commons": "ajar"}`, "/commons: the commons is"},
		{`{"namespaces": [], "revoked": [null]}`, "null"},
	} {
		if _, err := registryfile.Read(strings.NewReader(withKeys(c.text))); !strings.Contains(fmt.Sprint(err), c.want) {
			t.Errorf("%.100s: got %v, want %q", c.text, err, c.want)
		}
	}
}

func TestNoPartOfAFileIsTakenForTheWhole(t *testing.T) {
	text := withKeys(`{"namespaces": [{"name": "acme", "writers": ["A"], "share": 0.5}], "commons": "open", "sequence": 12}`)
	for size := 1; size < len(text); size++ {
		if _, err := registryfile.Read(strings.NewReader(text[:size])); !strings.Contains(fmt.Sprint(err), "cut short") {
			t.Errorf("%s: got %v", text[:size], err)
		}
	}
}

func TestTheDifferenceNamesEveryChangeAndNothingElse(t *testing.T) {
	before := apply(t, `{"commons": "open", "revoked": ["A"], "namespaces": [
		{"name": "gone", "writers": ["A"], "share": 1},
		{"name": "kept", "writers": ["A"], "share": 1},
		{"name": "rotated", "writers": ["A", "B"], "share": 1},
		{"name": "wider", "writers": ["A"], "share": 1}]}`, chain.Registry{})
	after := apply(t, `{"commons": "0.5", "revoked": ["C"], "namespaces": [
		{"name": "kept", "writers": ["A"], "share": 1},
		{"name": "new", "writers": ["B"], "share": 0},
		{"name": "rotated", "writers": ["B", "C"], "share": 1},
		{"name": "wider", "writers": ["A"], "share": 2}]}`, before)
	want := fmt.Sprintf(`- gone: share 1
+ new: share 0
+ new: writer %[2]s
- rotated: writer %[1]s
+ rotated: writer %[3]s
~ wider: share 2, was 1
~ (commons): 0.5, was open
+ (revoked): %[3]s`, keys[0].Printed(), keys[1].Printed(), keys[2].Printed())
	if got := strings.Join(registryfile.Diff(&before, &after), "\n"); got != want {
		t.Errorf("got\n%s\nwant\n%s", got, want)
	}
	if lines := registryfile.Diff(&after, &after); lines != nil {
		t.Errorf("a registry differs from itself by %q", lines)
	}
}

func TestAFileThatWasPastedTogetherMeansWhatACleanOneDoes(t *testing.T) {
	got := apply(t, "\ufeff"+`{"namespaces": [{"name": " acme ", "writers": ["0x`+keys[0].String()+` "], "share": "0.5"}]}`, chain.Registry{})
	want := chain.Registry{}.With(chain.Registration{Name: "acme", Writers: keys[:1], Share: chain.BlobPerSecond / 2})
	if got.Hash() != want.Hash() {
		t.Errorf("got %+v, want %+v", got, want)
	}
}
