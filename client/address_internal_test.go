package client

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"unicode"

	"github.com/barge-chain/barge/chain/chaintest"
)

func TestATokenGoesUnencryptedOnlyWhereThatIsPrivateOrAskedFor(t *testing.T) {
	g := chaintest.New(1).Genesis
	for node, isRefused := range map[string]bool{
		"http://node.example": true, "HTTP://192.0.2.1:7001": true, "http://[2001:db8::1]": true, "http://localhost.example": true,
		"https://node.example": false, "http://LocalHost:7001": false, "http://127.0.0.2": false, "http://10.0.0.1:7001": false, "http://[::1]:7001": false,
	} {
		cfg := Config{Genesis: g, Nodes: []string{"https://first.example", node}, Archives: []string{"http://archive.example"}, Token: "secret"}
		if _, err := New(cfg); errors.Is(err, ErrPlainToken) != isRefused || !isRefused && err != nil {
			t.Errorf("%s: %v", node, err)
		}
		cfg.PlainTokens = true
		if _, err := New(cfg); err != nil {
			t.Errorf("%s with PlainTokens: %v", node, err)
		}
	}
}

func TestNoErrorQuotesTheSecretsOfAURL(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if user, password, _ := r.BasicAuth(); !strings.Contains(user+password, "secret") {
			t.Error("the node did not get the credentials")
		}
		http.NotFound(w, r)
	}))
	defer server.Close()
	for _, form := range []string{"http://secret@%s", "http://a:secret@%s", "htp://secret@%s", "secret@%s", "http://a:secret/1@%s", "http://%s?key=secret"} {
		if _, err := (Node{URL: fmt.Sprintf(form, server.Listener.Addr())}).Status(t.Context()); err == nil || strings.Contains(err.Error(), "secret") {
			t.Errorf("%s: %v", form, err)
		}
	}
}

func TestNoControlCharacterSurvivesDecoding(t *testing.T) {
	for r := range rune(0x200) {
		want := `\n` + string(r)
		usual, _ := json.Marshal(want)
		if unicode.IsControl(r) {
			want = `\n `
		}
		for _, data := range [][]byte{usual, fmt.Appendf(nil, `"\\n\u%04X"`, r)} {
			var got string
			if err := unmarshal(data, &got); err != nil || got != want {
				t.Errorf("%q became %q, and not %q: %v", data, got, want, err)
			}
		}
	}
}

func TestATokenInAURLGoesUnencryptedOnlyWhereThatIsPrivateOrAskedFor(t *testing.T) {
	g := chaintest.New(1).Genesis
	for node, isRefused := range map[string]bool{
		"http://secret@node.example": true, "http://a:secret@192.0.2.1": true, "https://secret@node.example": false, "http://secret@10.0.0.1": false,
	} {
		for _, cfg := range []Config{{Genesis: g, Nodes: []string{node}}, {Genesis: g, Nodes: []string{"http://node.example"}, Archives: []string{node}}} {
			if _, err := New(cfg); errors.Is(err, ErrPlainToken) != isRefused || strings.Contains(fmt.Sprint(err), "secret") {
				t.Errorf("%s: %v", node, err)
			}
			cfg.PlainTokens = true
			if _, err := New(cfg); err != nil {
				t.Errorf("%s with PlainTokens: %v", node, err)
			}
		}
	}
}
