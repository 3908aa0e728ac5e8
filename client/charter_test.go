package client_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/api/apitest"
)

// connectAfresh is [connect] for a client that has only the genesis.
func connectAfresh(n *apitest.Network, via transport, node *apitest.Node) *client.Client {
	if via == nil {
		via = n.HTTP.Transport.RoundTrip
	}
	return must(client.New(client.Config{Genesis: n.Genesis.Copy(), Nodes: []string{node.URL}, HTTP: &http.Client{Transport: via}}))
}

func TestAClientWithOnlyTheGenesisFollowsEveryCharter(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		node := n.Add()
		early := connectAfresh(n, nil, node)
		must(early.Post(ctx, "a", []byte("under the first")))
		n.Amend(chaintest.ReplaceAll("a", "b", "c"))
		n.Amend(func(m *chain.Motion) {
			chaintest.ReplaceAll("d")(m)
			m.MaxBlobs, m.BlockBytes, m.Retention.Duration = 12, 12*chain.MaxBlobSize, time.Hour
		})
		for i, c := range []*client.Client{early, connectAfresh(n, nil, node)} {
			var batch [][]byte
			for j := range byte(12) {
				batch = append(batch, []byte{byte(i), j})
			}
			receipts, err := c.PostBatch(ctx, "a", batch...)
			if err != nil {
				t.Fatal(err)
			}
			if data, err := c.GetAt(ctx, receipts[11].Height, receipts[11].Index); !bytes.Equal(data.Data, batch[11]) || time.Until(receipts[0].ExpiresAt.Std()) < 50*time.Minute {
				t.Errorf("it reads %x, %v for %+v", data.Data, err, receipts[11])
			}
			if shown, err := c.Charters(ctx); err != nil || shown.InForce.Number != 2 || shown.InForce.Validators[0].Name != "d" || shown.Pending != nil {
				t.Errorf("it shows %+v, %v", shown, err)
			}
		}
	})
}

func TestAClientThatIsACharterBehindPostsWhatOnlyMoreBytesAllow(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		node := n.Add()
		n.Amend(func(m *chain.Motion) { m.BlockBytes = chain.MaxBlobSize })
		c := must(client.New(client.Config{Genesis: n.Genesis.Copy(), Nodes: []string{node.URL}, Key: &n.Keys[0], HTTP: n.HTTP}))
		must(c.Post(ctx, "a", []byte("under the small one")))
		n.Amend(func(m *chain.Motion) { m.BlockBytes = 2 * chain.MaxBlobSize })
		if _, err := c.PostBatch(ctx, "a", make([]byte, chain.MaxBlobSize), []byte("over")); err != nil {
			t.Error(err)
		}
	})
}

// The retired validators are given the old charter's last block, and say truthfully that they know of no later one.
func TestARetiredQuorumsTestimonyIsNotBelieved(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		node, retired := n.Add(), n.Network
		n.Amend(chaintest.ReplaceAll("a", "b", "c"))
		end := n.Blocks()[len(n.Blocks())-1]
		time.Sleep(5 * time.Second)
		c := connectAfresh(n, func(r *http.Request) (*http.Response, error) {
			nonce, isTestimony := strings.CutPrefix(r.URL.Path, "/v1/testimony/")
			if !isTestimony {
				return n.HTTP.Transport.RoundTrip(r)
			}
			var word chain.Testimony
			for i, key := range retired.Keys {
				word.Heads = append(word.Heads, retired.SignHead(key, must(chain.ParseHash(nonce)), chain.Head{Signer: i, Height: end.Header().Height}))
			}
			return reply(r, http.StatusOK, string(must(json.Marshal(client.NewTestimony(client.NewBlock(n.Genesis, end.Proof()), word)))))
		}, node)
		ctx, cancel := context.WithTimeout(ctx, time.Minute)
		defer cancel()
		if _, err := c.Block(ctx, end.Header().Height); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("got %v", err)
		}
	})
}

func TestAnEraIsBelievedOnlyWithItsOrder(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		node := n.Add()
		n.Enter(3)
		time.Sleep(3 * time.Second)
		order := chain.Order{Era: 3, Hash: n.Genesis.Hash()}
		for name, c := range map[string]struct {
			shown    chain.Order
			told     chain.Era
			believed bool
		}{
			"the operator's":   {shown: n.SignOrder(n.OperatorKey, order), believed: true},
			"told by its user": {shown: order, told: 3, believed: true},
			"none":             {},
			"unsigned":         {shown: order},
			"a validator's":    {shown: n.SignOrder(n.Keys[0], order)},
			"an earlier one":   {shown: n.SignOrder(n.OperatorKey, chain.Order{Era: 2, Hash: n.Genesis.Hash()}), told: 2},
		} {
			reader := must(client.New(client.Config{Genesis: n.Genesis.Copy(), Era: c.told, Nodes: []string{node.URL}, HTTP: &http.Client{
				Transport: transport(func(r *http.Request) (*http.Response, error) {
					if r.URL.Path != "/v1/status" {
						return n.HTTP.Transport.RoundTrip(r)
					}
					status, err := node.Status(r.Context())
					if err != nil {
						return nil, err
					}
					status.Order = c.shown
					return reply(r, http.StatusOK, string(must(json.Marshal(status))))
				}),
			}}))
			bounded, cancel := context.WithTimeout(ctx, 20*time.Second)
			if _, err := reader.Latest(bounded); (err == nil) != c.believed {
				t.Errorf("with %s order: %v", name, err)
			}
			cancel()
		}
	})
}

func TestANodeCannotMakeUpAProposalOrAnApproval(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		node, draft := n.Add(), n.Propose(0)
		draft.Validators = draft.Validators[1:]
		genuine := n.SignMotion(n.OperatorKey, draft)
		for i, note := range []*chain.Change{
			{Proposal: genuine, Approvals: []chain.Approval{n.Approve(n.Keys[2], genuine)}},
			{Proposal: genuine, Approvals: []chain.Approval{{Validator: 1}}},
			{Proposal: n.SignMotion(n.Keys[0], draft)},
		} {
			said := client.Charters{Height: 1000, Proposals: []client.Proposal{{Changes: []string{"nothing much"}, Note: note.Append(nil)}}}
			c := connectAfresh(n, func(r *http.Request) (*http.Response, error) {
				if r.URL.Path == "/v1/charter" {
					return reply(r, http.StatusOK, string(must(json.Marshal(said))))
				}
				return n.HTTP.Transport.RoundTrip(r)
			}, node)
			bounded, cancel := context.WithTimeout(ctx, 20*time.Second)
			shown, err := c.Charters(bounded)
			if cancel(); (err == nil) != (i == 0) || i == 0 && !slices.Equal(slices.Concat(shown.Proposals[0].Changes, shown.Proposals[0].Approved), []string{"remove v000", "v002"}) {
				t.Errorf("note %d is shown as %+v, %v", i, shown.Proposals, err)
			}
		}
	})
}
