package bench

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/node/home"
)

// Refusal is how a node that was cut off answered posts.
type Refusal struct {
	First Seconds `json:"first"` // from the cut to the first 503
	// Later is the longest that any further 503 took. It is [Never] if the node gave another answer, or no 503 at all.
	Later Seconds `json:"later"`
}

// lose makes the links between regions, and within them, lose shares of their packets.
func (r *run) lose(between, within float64) {
	if !r.plan.HasLoss() {
		return
	}
	if err := r.Links.Lose(between, within); err != nil {
		r.failf("%v", err)
	}
}

// cut has every host part the same nodes from the others, and returns the function that heals.
func (r *run) cut(side []devnet.Node) (heal func()) {
	apply := func(side []devnet.Node) {
		if err := r.Links.Cut(side); err != nil {
			r.failf("%v", err)
		}
	}
	if r.plan.OneWay {
		r.Router.PartitionOneWay(devnet.Names(side), devnet.Names(without(r.Nodes, side)))
	} else {
		apply(side)
	}
	for _, node := range side {
		if r.Fleet.Get(node.Name) != nil {
			r.noteFault(Cut, node.Name)
		}
	}
	return func() { apply(nil) }
}

// cutEntry cuts off the busiest sequencer's node for a while, and among several machines the others on its machine too.
func (r *run) cutEntry(ctx context.Context, until Seconds) {
	side := []devnet.Node{r.seats[0]}
	if r.Host != "" {
		side = r.On(side[0].Host())
	}
	began := r.now()
	defer r.cut(side)()
	ctx, cancel := context.WithDeadline(ctx, r.start.Add(until.Duration()))
	defer cancel()
	if place := r.entryOf[0]; place >= 0 {
		refusal := r.probe(ctx, r.entries[place], began)
		r.mu.Lock()
		r.record.Refusals = append(r.record.Refusals, refusal)
		r.mu.Unlock()
	}
	<-ctx.Done()
}

// probe posts to a node again and again from the moment of its cut. It is one small blob, so it takes at most one slot after the heal.
func (r *run) probe(ctx context.Context, node *local, cutAt Seconds) Refusal {
	blob, _ := chain.NewBlob(fmt.Append(nil, r.plan.Start, cutAt)) // Its size is valid.
	refusal := Refusal{Never, Never}
	for ok := true; ok; ok = sleep(ctx, retryPause) {
		sent := r.now()
		_, err := r.send(ctx, node, r.plan.Senders()[0].Namespace, blob)
		code, _ := errors.AsType[client.Code](err)
		switch refused := code.Status() == http.StatusServiceUnavailable; {
		case refusal.First == Never && refused:
			refusal = Refusal{First: r.now() - cutAt}
		case refusal.First == Never:
		case refused || ctx.Err() != nil:
			refusal.Later = max(refusal.Later, r.now()-sent)
		default:
			refusal.Later = Never
		}
	}
	return refusal
}

// inCut returns those of some nodes that the outage cuts off.
func (p Plan) inCut(nodes []devnet.Node) []devnet.Node {
	cut := p.CutRegions()
	return slices.DeleteFunc(slices.Clone(nodes), func(n devnet.Node) bool {
		return !slices.Contains(cut, n.Region) && !(n.Role == home.Follower && slices.Contains(cut, AllFollowers))
	})
}

func without(nodes, unwanted []devnet.Node) []devnet.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n devnet.Node) bool { return slices.Contains(unwanted, n) })
}
