package token_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/node/token"
)

// Whatever a token's file holds, only a secret that bears its name gets in, and with a grant that could have been added.
func FuzzFile(f *testing.F) {
	file := func(secret string) []byte {
		return fmt.Appendf(nil, `{"name":"acme","namespaces":["a"],"share":6,"sha256":"%s"}`, chain.Sum([]byte(secret)))
	}
	f.Add(file("acme.secret"), "acme.secret")
	f.Add(file("./acme.secret"), "./acme.secret")
	f.Add([]byte(`{"name":"acme","namespaces":["a"],"share":6}`), "acme")
	f.Fuzz(func(t *testing.T, data []byte, secret string) {
		dir := t.TempDir()
		if err := os.WriteFile(filepath.Join(dir, "acme.json"), data, 0o600); err != nil {
			t.Fatal(err)
		}
		listed, _ := token.Folder(dir).List()
		grant, err := token.Folder(dir).Check(secret)
		if err != nil {
			return
		}
		if name, _, _ := strings.Cut(secret, "."); name != "acme" || !strings.Contains(strings.ToLower(string(data)), chain.Sum([]byte(secret)).String()) && !slices.Contains(data, '\\') {
			t.Fatalf("%q got in", secret)
		}
		if _, err := token.Folder(t.TempDir()).Add(grant); err != nil || len(listed) != 1 {
			t.Fatalf("%+v is in force, but %d tokens are listed, and adding it gives %v", grant, len(listed), err)
		}
	})
}
