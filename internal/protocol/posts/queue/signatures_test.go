package queue_test

import (
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/posts/queue"
)

func TestAFloodGetsNoSlotWhileAWorkerChecksARollupsPosts(t *testing.T) {
	usual := net
	net = chaintest.New(40, func(p *chain.Params) { p.MaxBlobs, p.Pace = 256, chain.Eager })
	t.Cleanup(func() { net = usual })
	f := newFixture(t)
	f.register("rollup", 100*chain.BlobPerSecond)
	offer := func(ingress int, ns chain.Namespace, waited time.Duration) []chain.BlobRef {
		refs := f.newPost(ns, 1)
		return f.add(ingress, wire.Offered{Signed: f.sign(ingress, refs), Waited: waited, Blobs: []chain.Blob{f.bytes[refs[0]]}})
	}
	checked := func() (plan queue.Plan) {
		for plan = f.plan(true); plan.Checks != nil; plan = f.plan(true) {
			plan.Checks.Run()
			f.Checked(plan.Checks)
		}
		return plan
	}
	var flood, rollup []chain.BlobRef
	for ingress := range 20 {
		flood = append(flood, offer(ingress, "flood", 2*time.Second)...)
	}
	checked()

	fresh := offer(0, "rollup", 0)
	if plan := f.plan(true); plan.Checks == nil || !includes(picked(plan), flood) {
		t.Fatal("a post that has only just come holds the others back, so a steady stream of them would do so for good")
	} else {
		plan.Checks.Run()
		f.Checked(plan.Checks)
	}

	for ingress := range 30 {
		rollup = append(rollup, offer(ingress, "rollup", time.Second)...)
	}
	plan := f.plan(true)
	if f.expect(picked(plan), fresh); !plan.Awaits {
		t.Error("the block does not wait for the worker")
	}
	if !includes(picked(f.plan(false)), flood) {
		t.Error("the flood is still held back when the block can wait no longer")
	}
	plan.Checks.Run()
	f.Checked(plan.Checks)
	if all := picked(checked()); !includes(all, slices.Concat(rollup, fresh, flood)) {
		t.Errorf("only %d posts are picked once the worker is done", len(all))
	}
}
