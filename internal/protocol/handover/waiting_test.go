package handover_test

import (
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
)

func TestAPostThatNobodyWaitsForIsReleasedWithItsReplica(t *testing.T) {
	r := start(t, chaintest.New(4))
	released := map[string]int{}
	submit := func(data string) (forget func()) {
		return r.Submit(pool.Request{Namespace: "a", Blobs: []chain.Blob{chaintest.Blob([]byte(data))}, Released: func() { released[data]++ }}, nil)
	}
	submit("abandoned")()
	submit("awaited")
	if len(released) > 0 {
		t.Fatalf("the pool holds both, and yet these are released: %v", released)
	}
	r.Rebuild()
	if _, err := r.Advance(); err != nil {
		t.Fatal(err)
	}
	if released["abandoned"] != 1 || released["awaited"] != 0 {
		t.Errorf("released: %v", released)
	}
}
