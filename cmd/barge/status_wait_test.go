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

func TestAWaitOutlastsAKeepersSearchOnlyIfItIsToldTo(t *testing.T) {
	for flag, want := range map[string]int32{"--older=false": 1, "--older": 3} {
		var asked atomic.Int32
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			s := client.Status{Name: "keeper", Role: "follower", State: client.Live, Older: &client.Older{Missing: 1}}
			if asked.Add(1) < 3 {
				s.Older.Search = "a peer is sending them"
			}
			_ = json.NewEncoder(w).Encode(s)
		}))
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		if err := execute(ctx, "status", "--node", node.URL, "--wait", "--timeout", "0", flag); err != nil || asked.Load() != want {
			t.Errorf("with %s it has asked %d times: %v", flag, asked.Load(), err)
		}
		cancel()
		node.Close()
	}
}
