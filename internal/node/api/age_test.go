package api

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/barge-chain/barge/client"
)

func TestAClientsWordAgesAPostByOneFailoverAtMost(t *testing.T) {
	for claim, want := range map[string]time.Duration{"": 0, "3000": 3 * time.Second, "30000": 4 * time.Second} {
		r := httptest.NewRequest(http.MethodPost, "/", nil)
		r.Header.Set(client.HeaderWaited, claim)
		claims, err := claimsOf(r.Header)
		if err != nil {
			t.Fatal(err)
		}
		if got := claims.waited; got != want {
			t.Errorf("a claim of %q ms counts as %v", claim, got)
		}
	}
}

func TestOnlyAPostThatSaysSoIsTakenForPieces(t *testing.T) {
	for value, want := range map[string]bool{"": false, "false": false, "true": true} {
		r := httptest.NewRequest(http.MethodPost, "/", nil)
		r.Header.Set(client.HeaderPieces, value)
		if claims, err := claimsOf(r.Header); err != nil || claims.pieces != want {
			t.Errorf("wrong for %q: %v", value, err)
		}
	}
}
