package client_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/api/apitest"
)

func randomBytes(size int) []byte {
	data := make([]byte, size)
	rand.Read(data)
	return data
}

func TestAClientCutsAPayloadAsANodeDoesAndFinishesItElsewhere(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		first, second, data := n.Add(), n.Add(), randomBytes(3<<20+1)
		c := connect(n, func(r *http.Request) (*http.Response, error) {
			if r.Method == http.MethodPost && !strings.HasSuffix(r.URL.Path, "/batches") && !strings.HasSuffix(r.URL.Path, "/manifests") {
				t.Errorf("posted to %s", r.URL)
			}
			return n.HTTP.Transport.RoundTrip(r)
		}, first, second)
		time.AfterFunc(2*time.Second, func() { first.CutOff(client.Stalled) })
		r := must(c.PostPayload(ctx, "a", data))
		if byNode := must(second.PostPayload(ctx, "a", data)); byNode != r || len(must(second.List(ctx, "a", 0, 0)).Receipts) != 26 {
			t.Errorf("the client got %+v and the node %+v, or a piece took two slots", r, byNode)
		}
		if got := must(c.GetPayload(ctx, r.Commitment)); got.PayloadReceipt != r || !bytes.Equal(got.Data, data) {
			t.Errorf("read %d other bytes with %+v", len(got.Data), got.PayloadReceipt)
		}
	})
}

func TestAPayloadThatIsRefusedHalfWayIsPending(t *testing.T) {
	for accepted, want := range map[int32]client.Code{0: client.ErrUnauthorized, 7: client.ErrPending} {
		run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
			var posts atomic.Int32
			c := connect(n, func(r *http.Request) (*http.Response, error) {
				if r.Method == http.MethodPost && posts.Add(1) > accepted {
					return refusing(client.ErrUnauthorized)(r)
				}
				return n.HTTP.Transport.RoundTrip(r)
			}, n.Add())
			if _, err := c.PostPayload(ctx, "a", randomBytes(3<<20)); !errors.Is(err, want) || want == client.ErrPending && errors.Is(err, client.ErrUnauthorized) {
				t.Errorf("after %d batches: %v", accepted, err)
			}
		})
	}
}

func TestNoNodeCanPassOffAPayload(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		liar, honest, data := n.Add(), n.Add(), bytes.Repeat([]byte("frame."), 50_000)
		r := must(honest.PostPayload(ctx, "a", data))
		for _, lie := range [][2]string{{"barge/3/manifest", "barge/3/manifesT"}, {`"height":1`, `"height":2`}, {`,"manifest":true`, ``}, {`"position":0`, `"position":1`}, {`"size":300000`, `"size":3`}} {
			got := must(connect(n, rewriting(n, lie[0], lie[1]), liar, honest).GetPayload(ctx, r.Commitment))
			if got.PayloadReceipt != r || !bytes.Equal(got.Data, data) {
				t.Errorf("%s was believed", lie[1])
			}
		}

		// The pieces are masked, so no pattern finds the payload's bytes in them.
		var lied atomic.Bool
		flipping := func(r *http.Request) (*http.Response, error) {
			resp, err := n.HTTP.Transport.RoundTrip(r)
			if err != nil || resp.ContentLength != chain.MaxBlobSize {
				return resp, err
			}
			defer resp.Body.Close()
			piece := must(io.ReadAll(resp.Body))
			piece[0]++
			lied.Store(true)
			return reply(r, http.StatusOK, string(piece))
		}
		if got := must(connect(n, flipping, liar, honest).GetPayload(ctx, r.Commitment)); !lied.Load() || !bytes.Equal(got.Data, data) {
			t.Errorf("a false piece was believed, or none was sent (sent: %t)", lied.Load())
		}

		// The chain has these manifests, and a node vouches for them.
		manifest := must(chain.DecodeManifest(must(honest.Blob(ctx, r.Commitment))))
		copied := must(honest.Post(ctx, "b", manifest.Blob().Bytes()))
		manifest.Size--
		var pieces []client.Proven
		for i := range manifest.Pieces {
			pieces = append(pieces, must(honest.ReceiptAt(ctx, r.Height, i)))
		}
		slices.SortFunc(pieces, func(a, b client.Proven) int {
			return slices.Index(manifest.Pieces, chain.Piece{Commitment: a.Commitment}) - slices.Index(manifest.Pieces, chain.Piece{Commitment: b.Commitment})
		})
		older := chain.NewManifest([]chain.Receipt{pieces[0].Receipt, pieces[1].Receipt, pieces[2].Receipt})
		older.Size--
		for _, forged := range []chain.Receipt{copied, must(honest.Post(ctx, "a", manifest.Blob().Bytes())), must(honest.Post(ctx, "a", older.Blob().Bytes()))} {
			claim := client.ProvenPayload{PayloadReceipt: chain.PayloadReceipt{Height: forged.Height}, Manifest: must(honest.ReceiptAt(ctx, forged.Height, forged.Index)), Pieces: pieces}
			c := connect(n, func(r *http.Request) (*http.Response, error) {
				if strings.HasSuffix(r.URL.Path, "/receipt") {
					return reply(r, http.StatusOK, string(must(json.Marshal(claim))))
				}
				return n.HTTP.Transport.RoundTrip(r)
			}, liar)
			brief, cancel := context.WithTimeout(ctx, time.Second)
			if _, err := c.GetPayload(brief, forged.Commitment); err == nil || !strings.Contains(err.Error(), chain.ErrFalseManifest.Error()) {
				t.Errorf("%+v: %v", forged, err)
			}
			cancel()
		}
	})
}

func TestAPayloadIsPostedWithATokenWhoseShareIsOneBlob(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		node, data := n.Add(), randomBytes(300_000)
		c := connect(n, func(r *http.Request) (*http.Response, error) {
			if r.ContentLength > chain.MaxBlobSize+1024 {
				return refusing(client.ErrTooLarge)(r)
			}
			return n.HTTP.Transport.RoundTrip(r)
		}, node)
		if r, err := c.PostPayload(ctx, "a", data); err != nil || r != must(node.PostPayload(ctx, "a", data)) {
			t.Errorf("got %+v, %v", r, err)
		}
	})
}

func TestAPayloadIsPostedWithASmallShareWhileANodeIsFrozen(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		c := must(client.New(client.Config{
			Genesis: n.Genesis, Nodes: []string{n.Add().URL, n.Add().URL, "http://frozen"},
			HTTP: &http.Client{Transport: transport(func(r *http.Request) (*http.Response, error) {
				if r.URL.Host == "frozen" {
					return frozen(r)
				} else if r.ContentLength > chain.MaxBlobSize+1024 {
					return refusing(client.ErrTooLarge)(r)
				}
				return n.HTTP.Transport.RoundTrip(r)
			})},
		}))
		if _, err := c.PostPayload(ctx, "a", randomBytes(200_000)); err != nil {
			t.Error(err)
		}
	})
}

func TestAPayloadIsReadInAnOutageButItsNewestReceiptIsNot(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		node, data := n.Add(), randomBytes(300_000)
		c := connect(n, nil, node)
		r := must(c.PostPayload(ctx, "a", data))
		node.CutOff(client.Stalled)
		ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
		defer cancel()
		if got, err := c.GetPayload(ctx, r.Commitment); err != nil || !bytes.Equal(got.Data, data) {
			t.Errorf("read %d other bytes, %v", len(got.Data), err)
		}
		if got, err := c.PayloadReceipt(ctx, r.Commitment); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("got %+v, %v", got, err)
		}
	})
}

func TestAFeederWithoutANamespaceRefusesWhatItsManifestCannotName(t *testing.T) {
	_, err := client.Feeder{}.Post(t.Context(), chain.Payload{Size: chain.MaxPlacedSize + 1})
	if !errors.Is(err, client.ErrTooLarge) {
		t.Error(err)
	}
}
