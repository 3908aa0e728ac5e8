package bench_test

import (
	"encoding/json"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/client"
)

func (c *toyChain) getBlock(w http.ResponseWriter, r *http.Request) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if height, _ := strconv.Atoi(r.PathValue("height")); height < 1 || height > len(c.blocks) {
		refuse(w, client.ErrUnavailable)
	} else {
		_ = json.NewEncoder(w).Encode(c.blocks[height-1])
	}
}

// The nodes are honest, but their streams of blocks begin only after the first posts have been committed.
func TestAReceiptIsNotCalledFalseBecauseItsBlockWasMissed(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	failures := func(otherwise lie) string {
		late := func(w http.ResponseWriter, r *http.Request, node http.Handler) {
			if r.URL.Path == "/v1/events" {
				time.Sleep(2 * time.Second)
			}
			otherwise(w, r, node)
		}
		return strings.Join(measure(t, newToyNetwork(t, late, late), 30, "v000", "f000", "f001").Failures, "\n")
	}
	if got := failures(honest); got != "" {
		t.Errorf("the failures are %q", got)
	}
	if got := failures(refusing("/v1/blocks/", client.ErrExpired)); !strings.Contains(got, "cannot be checked") || strings.Contains(got, "does not bear out") {
		t.Errorf("once those blocks have expired, the failures are %q", got)
	}
}
