package trace

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/barge-chain/barge/chain"
)

func TestRingServesTheLatestEventsInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var ring Ring
		get := func(query string) (events []Event, status int) {
			w := httptest.NewRecorder()
			ring.ServeHTTP(w, httptest.NewRequest(http.MethodGet, "/"+query, nil))
			_ = json.Unmarshal(w.Body.Bytes(), &events)
			return events, w.Code
		}
		for height := range uint64(capacity + 100) {
			time.Sleep(time.Millisecond)
			ring.Add("committed", height, 0, chain.Hash{})
		}
		all, _ := get("")
		if len(all) != capacity || all[0].Height != 100 || all[capacity-1].Height != capacity+99 {
			t.Fatalf("got %d events from height %d on", len(all), all[0].Height)
		}
		if last, _ := get(fmt.Sprint("?after=", all[capacity-2].At)); len(last) != 1 || last[0] != all[capacity-1] {
			t.Errorf("after the last but one come %v", last)
		}
		if _, status := get("?after=noon"); status != http.StatusBadRequest {
			t.Errorf("a bad cursor gave %d", status)
		}
	})
}
