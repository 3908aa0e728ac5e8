package api_test

import (
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/node/api/apitest"
)

// stallBatches takes all the memory for posts from an address, for the senders that it names.
func stallBatches(node *apitest.Node, from string, forwardedFor func(i int) string) {
	for i := range 60 {
		open(node, from, head("POST /v1/namespaces/a/batches", "Content-Type: "+formType, fmt.Sprint("Content-Length: ", 6*chain.MaxBlobSize), "X-Forwarded-For: "+forwardedFor(i)))
		synctest.Wait()
	}
}

func TestOneSendersStalledBatchesKeepNoOtherOfItsRelayOut(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node, frame := n.Add(), string(randomBytes(1<<20))
		stallBatches(node, bystander, func(i int) string { return sixtyFourAddresses(i) + ", 192.0.2.66" }) // The relay adds to what it was told.
		put := head("POST /altda/a/put", fmt.Sprint("Content-Length: ", len(frame)), "X-Forwarded-For: 192.0.2.7")
		wantServed(t, node, bystander, put+frame, 10*time.Second)
	})
}

func TestMadeUpSendersTakeNoMemoryFromAnotherAddress(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node, body := n.Add(), form(string(full(1)), string(full(2)), string(full(3)), string(full(4)), string(full(5)), string(full(6)))
		largest := open(node, bystander, head("POST /v1/namespaces/a/batches", "Content-Type: "+formType, fmt.Sprint("Content-Length: ", len(body))))
		synctest.Wait()
		stallBatches(node, attacker, sixtyFourAddresses)
		if status := statusOf(largest, string(body)); status != http.StatusOK {
			t.Errorf("the other address's batch got %d", status)
		}
	})
}
