package posts_test

import (
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/budget"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/blobs/blobstest"
	"github.com/barge-chain/barge/internal/protocol/posts"
)

// forwardOnCredit returns what a follower hands to validator 1, which gives it at once all the credit that it asks for.
func (n *node) forwardOnCredit(f *posts.Forwarder) (all []*wire.Post) {
	for {
		f.Forward()
		sent, _ := blobstest.Take[*wire.Post](n.Node)
		if all = append(all, sent...); len(sent) == 0 {
			return all
		}
		for _, m := range sent {
			if m.Question != 0 {
				f.OnRefusal(n.Validators.Get(1), &wire.Refusal{Question: m.Question, Credit: budget.Unlimited})
			}
		}
	}
}

// Its one gateway reads nothing at first. Then it cannot pay for a while, then it can, and at last it answers what was never asked.
func TestAFollowerSendsAGatewayLittleMoreThanItHasRead(t *testing.T) {
	const prompt = 7 // tiny posts
	narrow := chaintest.New(4, func(p *chain.Params) { p.MaxBlobs, p.BlockBytes = 256, 768<<10 })
	n, gateway := newNodeOf(t, narrow, 0, oneRegion), newNodeOf(t, narrow, 1, oneRegion)
	f, budgets := posts.NewForwarder(n.Intake, &gateways{keys: []chain.PublicKey{narrow.Validators[1].Key}}), budget.New(narrow.Charter)
	gateway.Host.Budgets = budgets
	for _, blob := range n.newBlobs(100) {
		n.post("a", blob)
	}
	forward := func(after time.Duration, least, most int) []*wire.Post {
		t.Helper()
		n.Wait(after)
		f.Forward()
		sent, _ := blobstest.Take[*wire.Post](n.Node)
		if len(sent) < least || len(sent) > most {
			t.Fatalf("it sends %d posts, want %d to %d", len(sent), least, most)
		}
		return sent
	}
	answer := func(after time.Duration) {
		gateway.Wait(after)
		gateway.AnswerFollowers()
		answers, _ := blobstest.Take[*wire.Refusal](gateway.Node)
		for _, m := range answers {
			f.OnRefusal(n.Validators.Get(1), m)
		}
	}
	sent := forward(0, prompt, prompt)
	forward(500*ms, 0, 0)
	sent = append(sent, forward(time.Second, 1, 1)...)

	// The gateway's budget for this key is empty for as long as its clock stands still.
	key := narrow.Validators[0].Key
	for budgets.Wait(gateway.Env.Now(), key) == 0 {
		budgets.Charge(gateway.Env.Now(), key, wire.KindPost, 100)
	}
	for _, m := range sent {
		gateway.Must(gateway.OnPost(gateway.Validators.Get(0), m))
	}
	n.Wait(time.Second)
	answer(0)
	forward(time.Second, 0, 0)

	answer(10 * time.Second)
	forward(100*ms, prompt+1, 2*prompt)
	f.OnRefusal(n.Validators.Get(1), &wire.Refusal{Question: 100, Credit: budget.Unlimited})
	forward(100*ms, 0, 0)
}
