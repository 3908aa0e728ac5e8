package client_test

import (
	"context"
	"encoding/json"
	"math"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/api/apitest"
)

// connectWithCheckpoint is [connectAfresh] for a client that has been given every charter so far, and a commit of the last.
func connectWithCheckpoint(n *apitest.Network, via transport, node *apitest.Node) *client.Client {
	c := connectAfresh(n, via, node)
	for _, link := range n.LinksAfter(0, math.MaxInt, math.MaxInt) {
		must(c.Genesis().Learn(link))
	}
	must(c.Genesis().CertifyCommit(n.Beginning().Proof()))
	return c
}

// testifyForThePast has the first validators, once replaced so many times, say that the chain ends just before their own end.
func testifyForThePast(t *testing.T, replacements int) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		node, retired := n.Add(), n.Network
		for i := range replacements {
			n.Amend(chaintest.ReplaceAll(string(rune('a' + i))))
		}
		time.Sleep(5 * time.Second)
		redated := *n.Blocks()[retired.Successor().From-3].Header()
		redated.Time = chain.TimeOf(time.Now())
		past := retired.Commit(&redated)
		shown := client.NewBlock(n.Genesis, past.Proof())
		c := connectWithCheckpoint(n, func(r *http.Request) (*http.Response, error) {
			nonce, isTestimony := strings.CutPrefix(r.URL.Path, "/v1/testimony/")
			if !isTestimony {
				return reply(r, http.StatusOK, string(must(json.Marshal(shown))))
			}
			var word chain.Testimony
			for i, key := range retired.Keys {
				word.Heads = append(word.Heads, retired.SignHead(key, must(chain.ParseHash(nonce)), chain.Head{Signer: i, Height: past.Header().Height}))
			}
			return reply(r, http.StatusOK, string(must(json.Marshal(client.NewTestimony(shown, word)))))
		}, node)
		ctx, cancel := context.WithTimeout(ctx, time.Minute)
		defer cancel()
		if _, err := c.Latest(ctx); err == nil {
			t.Errorf("it believes retired keys that the chain of %d blocks ends at %d", len(n.Blocks()), past.Header().Height)
		}
	})
}

func TestAQuorumThatIsKnownToHaveRetiredTestifiesToNothing(t *testing.T) { testifyForThePast(t, 2) }

func TestACheckpointRetiresTheQuorumBeforeItsNewestCharter(t *testing.T) {
	testifyForThePast(t, 1)
}

func TestARetiredQuorumCannotRewriteItsOwnBlocks(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		node, retired := n.Add(), n.Network
		forged := retired.Block(retired.Anchor(), "a", must(chain.NewBlob([]byte("never posted"))))
		n.Amend(chaintest.ReplaceAll("a"))
		n.Amend(chaintest.ReplaceAll("b"))
		time.Sleep(5 * time.Second)
		c := connectWithCheckpoint(n, func(r *http.Request) (*http.Response, error) {
			if r.URL.Path != "/v1/blocks/1" {
				return n.HTTP.Transport.RoundTrip(r)
			}
			return reply(r, http.StatusOK, string(must(json.Marshal(client.NewBlock(n.Genesis, forged.Proof())))))
		}, node)
		ctx, cancel := context.WithTimeout(ctx, time.Minute)
		defer cancel()
		if got, err := c.Block(ctx, 1); err == nil && got.Hash() != n.Blocks()[0].Hash() {
			t.Error("the block that it believes is not the chain's")
		}
	})
}
