package main

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/barge-chain/barge/client"
)

func TestOnlyAWaitWithoutALimitOutlastsAKeepersSearch(t *testing.T) {
	for timeout, want := range map[string]int32{"1m": 1, "0": 3} {
		var asked atomic.Int32
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			s := client.Status{Name: "keeper", Role: "follower", State: client.Live, Older: &client.Older{Missing: 1}}
			if asked.Add(1) < 3 {
				s.Older.Search = "a peer is sending them"
			}
			_ = json.NewEncoder(w).Encode(s)
		}))
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		if err := execute(ctx, "status", "--node", node.URL, "--wait", "--timeout", timeout); err != nil || asked.Load() != want {
			t.Errorf("with --timeout %s it has asked %d times: %v", timeout, asked.Load(), err)
		}
		cancel()
		node.Close()
	}
}
