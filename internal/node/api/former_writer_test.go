package api_test

import (
	"bytes"
	"fmt"
	"net/http"
	"path"
	"sync/atomic"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/known"
	"github.com/barge-chain/barge/internal/node/api/apitest"
)

type countingReceipts struct {
	http.RoundTripper
	count *atomic.Int32
}

func (c countingReceipts) RoundTrip(r *http.Request) (*http.Response, error) {
	if path.Base(r.URL.Path) == "receipt" {
		c.count.Add(1)
	}
	return c.RoundTripper.RoundTrip(r)
}

func TestASavedPostGetsItsReceiptAgainAfterItsWriterWasReplaced(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		ctx, node := t.Context(), n.Add()
		c := must(client.New(client.Config{Genesis: n.Genesis, Nodes: []string{node.URL}, Key: &writer, HTTP: n.HTTP}))
		defer time.Sleep(time.Minute) // The client renews its testimony for a while.
		saved := must(c.Post(ctx, "a", []byte("saved")))
		batch := bytes.Fields([]byte("1 2 3 4 5 6"))
		must(c.PostBatch(ctx, "a", batch...))
		node.Enforce(new(n.FirstRegistry.With(chain.Registration{Name: "a", Writers: []chain.PublicKey{chaintest.Key("successor").Public()}})))
		for how, post := range map[string]func([]byte) (chain.Receipt, error){
			"unsigned": func(data []byte) (chain.Receipt, error) { return node.Post(ctx, "a", data) },
			"signed": func(data []byte) (chain.Receipt, error) {
				signed := n.SignPost(writer, nil, []chain.BlobRef{must(chain.NewBlob(data)).Ref("a")}, node.Store.Bounds().Tip.Elapsed)
				receipts, err := node.PostSigned(ctx, signed, data)
				return append(receipts, chain.Receipt{})[0], err
			},
			"by a new client": func(data []byte) (chain.Receipt, error) {
				return must(client.New(client.Config{Genesis: n.Genesis, Nodes: []string{node.URL}, Key: &writer, HTTP: n.HTTP})).Post(ctx, "a", data)
			},
		} {
			if again, err := post([]byte("saved")); again != saved {
				t.Errorf("%s, the repeat got %v", how, err)
			}
			wantCode(t, how+", a new blob", errOf(post([]byte("new"))), client.ErrForbidden)
		}
		var lookups atomic.Int32
		counting := &http.Client{Transport: countingReceipts{n.HTTP.Transport, &lookups}}
		c = must(client.New(client.Config{Genesis: n.Genesis, Nodes: []string{node.URL}, Key: &writer, HTTP: counting}))
		if _, err := c.PostBatch(ctx, "a", batch...); err != nil || lookups.Load() > 1 {
			t.Errorf("a saved batch took %d lookups: %v", lookups.Load(), err)
		}
	}, ownedByWriter)
}

// askMistyped returns the status for an expired blob's commitment with another last digit.
func askMistyped(t *testing.T, n *apitest.Network) int {
	node := n.Add()
	commitment := must(node.Post(t.Context(), "a", []byte("x"))).Commitment
	time.Sleep(3 * retention)
	if got := ask(node, fmt.Sprint("GET /v1/blobs/", commitment), nil); got.StatusCode != http.StatusGone {
		t.Errorf("the true commitment got %d", got.StatusCode)
	}
	commitment[len(commitment)-1] ^= 1
	return ask(node, fmt.Sprint("GET /v1/blobs/", commitment), nil).StatusCode
}

func TestAMistypedCommitmentIsNotCalledExpired(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		if got := askMistyped(t, n); got != http.StatusNotFound {
			t.Errorf("a commitment that nobody posted got %d", got)
		}
	})
}

func TestAMistypedCommitmentIsNotCalledExpiredBeforeVersion3(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		bug := known.Open(t, 6106, "got 410")
		if got := askMistyped(t, n); got != http.StatusNotFound {
			bug.Errorf("a commitment that nobody posted got %d", got)
		}
	}, chaintest.Unstated)
}
