package api_test

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/api/apitest"
)

// These tests are of later records that hold what the due one needs, while they wait for it.

// postDueBehind has so many later records wait at a node, each posted again at once after its 504. It then tries record 1 once a second.
// It returns nil once that is saved, or its refusal after 12 s.
func postDueBehind(t *testing.T, node client.Node, later, laterSize, dueSize int) (err error) {
	epoch := must(node.OpenEpoch(t.Context(), "a")).Epoch
	var all sync.WaitGroup
	defer all.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for i := range later {
		all.Go(func() {
			for data := bytes.Repeat([]byte{2 + byte(i)}, laterSize); ctx.Err() == nil; {
				if _, err := node.PostRecord(ctx, "a", epoch, uint64(2+i), data); err == nil {
					return
				} else if !errors.Is(err, client.ErrPending) {
					time.Sleep(time.Second)
				}
			}
		})
		time.Sleep(10 * time.Millisecond)
	}
	data := make([]byte, dueSize)
	for end := time.Now().Add(12 * time.Second); time.Now().Before(end); time.Sleep(time.Second) {
		if _, err = node.PostRecord(ctx, "a", epoch, 1, data); err == nil {
			break
		}
	}
	return err
}

func TestLaterRecordsLeaveTheDueOneRoomInANodesMemory(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	run(t, func(t *testing.T, n *apitest.Network) {
		if err := postDueBehind(t, n.Add().Node, 3, 8<<20, 8<<20); err != nil {
			t.Error(err)
		}
	}, apitest.Ordered("a"), func(p *chain.Params) { p.Retention.Duration, p.MaxBlobs = time.Hour, 32 })
}

// The Go client sends the pieces of a large record without its number.
func TestLaterRecordsLeaveTheDueOnesPiecesRoomInATokensShare(t *testing.T) {
	const share = 3
	run(t, func(t *testing.T, n *apitest.Network) {
		tokens, option := withTokens(t)
		node := n.Add(option)
		c := must(client.New(client.Config{Genesis: n.Genesis, Nodes: []string{node.URL}, HTTP: n.HTTP, Token: must(tokens.Add(grant("sequencer", "a", share))), PlainTokens: true}))
		defer time.Sleep(time.Minute) // for attempts that outlive their calls
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		appender := must(c.OpenAppender(ctx, "a"))
		defer appender.Close()
		due := appender.Append(ctx, make([]byte, 8*chain.MaxBlobSize))
		for i := range byte(8 * share) {
			appender.Append(ctx, []byte{i})
		}
		if _, err := due.Wait(ctx); errors.Is(err, context.DeadlineExceeded) && node.Overloads.Load() > 0 {
			t.Errorf("record 1 is not saved after 30 s, in which the node has refused %d posts", node.Overloads.Load())
		} else if err != nil {
			t.Error(err)
		}
	}, apitest.Ordered("a"), func(p *chain.Params) { p.Retention.Duration = time.Hour })
}
