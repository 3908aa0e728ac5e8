package recorder

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/lab/audit"
	"github.com/barge-chain/barge/internal/lab/devnet"
)

func TestARecorderAsksForWhatAnotherPosts(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	share := &Share{Start: time.Now(), All: []devnet.Node{{Name: "a", API: server.URL}, {Name: "b", API: server.URL}}}
	observed := make(chan audit.Observation)
	for i := range share.All {
		r := Start(Config{
			Genesis: chaintest.New(4).Genesis, Nodes: share.All[i : i+1], Seed: 1, PostRate: 50, ReadRate: 1, Share: share,
			Observe: func(o audit.Observation) {
				select {
				case observed <- o:
				case <-t.Context().Done():
				}
			},
		})
		t.Cleanup(r.load.stop)
		t.Cleanup(r.watchers.stop)
		time.Sleep(100 * time.Millisecond) // The second joins late, as after a crash.
	}
	postedAt := map[chain.Hash]string{}
	for deadline := time.After(time.Minute); ; {
		select {
		case <-deadline:
			t.Fatal("b was never asked for a blob that was posted at a")
		case o := <-observed:
			switch o := o.(type) {
			case audit.Post:
				postedAt[o.Blobs[0].Commitment] += o.Node
			case audit.Read:
				if o.Node == "b" && postedAt[o.Commitment] == "a" {
					return
				}
			}
		}
	}
}
