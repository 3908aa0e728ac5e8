package home_test

import (
	"cmp"
	"errors"
	"os"
	"reflect"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/node/token"
)

func TestAHomeLoadsHoweverItsFilesWereSaved(t *testing.T) {
	for name, save := range map[string]func(string) (string, error){
		"UTF-8 with a mark": unicode.UTF8BOM.NewEncoder().String,
		"UTF-16":            unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String,
		"pasted": func(s string) (string, error) {
			return strings.NewReplacer("\n", "\r\n", "node.example", " node.example", ":7004", ":7004 ").Replace(s), nil
		},
	} {
		want := newHome(t, "f000")
		secret, err := want.Dir.Tokens().Add(token.Grant{Name: "acme", Namespaces: []chain.Namespace{"a"}, Share: 1})
		if err != nil {
			t.Fatal(err)
		}
		for _, file := range []string{home.ConfigFile, home.GenesisFile, home.KeyFile, home.TicketFile, "tokens/acme.json"} {
			clean, errRead := os.ReadFile(want.Dir.Path(file))
			saved, errSave := save(string(clean))
			if err := errors.Join(errRead, errSave, os.WriteFile(want.Dir.Path(file), []byte(saved), 0o600)); err != nil {
				t.Fatal(err)
			}
		}
		got, err := home.Load(want.Dir)
		if err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		if !reflect.DeepEqual(got.Config, want.Config) || *got.Ticket != *want.Ticket || got.Key.Seed() != want.Key.Seed() || got.Genesis.Hash() != want.Genesis.Hash() {
			t.Errorf("%s: loaded %+v, want %+v", name, got, want)
		}
		if _, err := want.Dir.Tokens().Check(secret); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestOnlyAnAddressThatCanBeDialedIsAccepted(t *testing.T) {
	check := func(address string) error {
		return home.Contact{Key: chaintest.Key("a").Public(), Name: "a", Region: "b", Address: address}.Validate()
	}
	for _, address := range strings.Fields("192.0.2.1:1 10.0.0.1:7000 [::1]:7000 [2001:db8::1]:7000 [fe80::1%eth0]:7000 localhost:7000 A.Example.org.:7000 net_v0-1:7000 3com.example:7000") {
		if err := check(address); err != nil {
			t.Error(err)
		}
	}
	for _, address := range append(strings.Fields("ab12@host:7000 127.0.0.1,:7000 10.0.0.256:7000 10.0.0:7000 010.0.0.1:7000 224.0.0.1:7000 255.255.255.255:7000 [::]:7000 "+
		"[::ffff:0.0.0.0]:7000 tcp://host:7000 host/a:7000 a..b:7000 -a:7000 *:7000 \ufeffhost:7000 host:70000 host"), "a b:7000") {
		if check(address) == nil {
			t.Errorf("%q is accepted", address)
		}
	}
}

func TestAKeyMayBeReadThroughItsGroup(t *testing.T) {
	path := newHome(t, "v000").Dir.Path(home.KeyFile)
	for mode, want := range map[os.FileMode]bool{0o400: true, 0o440: true, 0o660: true, 0o604: false, 0o602: false} {
		if err := os.Chmod(path, mode); err != nil {
			t.Fatal(err)
		}
		if _, err := home.ReadKey(path); (err == nil) != want {
			t.Errorf("with mode %o: %v", mode, err)
		}
	}
}

func TestATokenBelongsToTheOwnerOfTheHome(t *testing.T) {
	dir, owner := newHome(t, "v000").Dir, cmp.Or(os.Geteuid(), 1234) // Only root can work in another's home.
	errOwn := os.Chown(string(dir), owner, -1)
	if _, err := dir.Tokens().Add(token.Grant{Name: "acme", Namespaces: []chain.Namespace{"a"}, Share: 1}); err != nil || errOwn != nil {
		t.Fatal(err, errOwn)
	}
	for _, file := range []string{"tokens", "tokens/acme.json"} {
		if info, err := os.Stat(dir.Path(file)); err != nil || int(info.Sys().(*syscall.Stat_t).Uid) != owner {
			t.Errorf("%s does not belong to %d: %v", file, owner, err)
		}
	}
}

func TestTokensAreExposedOnlyOverPlainHTTPOnAPublicAddress(t *testing.T) {
	for api, want := range map[home.API]bool{
		{Listen: "0.0.0.0:7001"}: true, {Listen: ":7001"}: true, {Listen: "10.0.0.1:7001"}: true,
		{Listen: "127.0.0.1:7001"}: false, {Listen: ":7001", TLSCert: "cert.pem"}: false, {Listen: ":7001", PlainTokens: true}: false,
	} {
		if api.ExposesTokens() != want {
			t.Errorf("%+v: want %t", api, want)
		}
	}
}
