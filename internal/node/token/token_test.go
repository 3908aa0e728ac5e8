package token_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/node/token"
)

var acme = token.Grant{Name: "acme", Namespaces: []chain.Namespace{"a", "b"}, Share: 6}

func isInUse(t *testing.T, folder token.Folder) bool {
	inUse, err := folder.InUse()
	if err != nil {
		t.Fatal(err)
	}
	return inUse
}

func TestATokensLife(t *testing.T) {
	folder := token.Folder(filepath.Join(t.TempDir(), "tokens"))
	if isInUse(t, folder) {
		t.Error("in use before the first token")
	}
	secret, err := folder.Add(acme)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := folder.Add(acme); err == nil {
		t.Error("replaced a token")
	}
	if g, err := folder.Check(secret); err != nil || !g.Allows("b") || g.Allows("c") {
		t.Errorf("grants %+v, %v", g, err)
	}
	if list, err := folder.List(); err != nil || len(list) != 1 || list[0].Name != "acme" {
		t.Errorf("lists %+v, %v", list, err)
	}

	path := filepath.Join(string(folder), "acme.json")
	stored, _ := os.ReadFile(path)
	if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o600 || strings.Contains(string(stored), secret[len("acme."):]) {
		t.Errorf("the file gives the secret away: %v, %s", err, stored)
	}
	if err := os.WriteFile(path, stored[:len(stored)/2], 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := folder.Check(secret); err == nil {
		t.Error("a damaged file grants something")
	}

	if err := folder.Revoke("acme"); err != nil {
		t.Fatal(err)
	}
	if _, err := folder.Check(secret); !errors.Is(err, token.ErrUnknown) || !isInUse(t, folder) {
		t.Errorf("after the last token is revoked: %v, in use %t", err, isInUse(t, folder))
	}
}

func TestBadGrantsTurnNothingOn(t *testing.T) {
	folder := token.Folder(filepath.Join(t.TempDir(), "tokens"))
	for _, g := range []token.Grant{
		{Name: "../acme", Namespaces: acme.Namespaces, Share: 1},
		{Name: "acme", Share: 1},
		{Name: "acme", Namespaces: []chain.Namespace{"A"}, Share: 1},
		{Name: "acme", Namespaces: acme.Namespaces},
	} {
		if _, err := folder.Add(g); err == nil || isInUse(t, folder) {
			t.Errorf("%+v: %v", g, err)
		}
	}
}
