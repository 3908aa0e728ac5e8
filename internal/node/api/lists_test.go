package api

import (
	"context"
	"fmt"
	"net"
	"sync"
	"testing"

	"github.com/barge-chain/barge/internal/node/api/fair"
)

func TestAReaderWithAnEqualListEvictsNobody(t *testing.T) {
	const entries = 4000
	shared := &limits{listBytes: fair.NewPool(2 * entries * entryBytes)}
	reader := func(i, entries int) *connection {
		c := &connection{limits: shared, caller: caller{class: strangers, network: fmt.Sprint(i)}}
		c.Conn, _ = net.Pipe()
		c.ctx, c.cancel = context.WithCancel(t.Context())
		c.carry(entries)
		return c
	}
	first := reader(0, entries)
	if !first.claimLists() || !reader(1, entries).claimLists() {
		t.Fatal("there is no room for two")
	}
	if reader(2, entries).claimLists() || first.ctx.Err() != nil {
		t.Fatal("a third has evicted the one that was nearest to its end")
	}
	if !reader(3, entries/2).claimLists() || first.ctx.Err() == nil {
		t.Error("two long lists keep a shorter one out")
	}
}

func TestEqualReadersThatComeAtOnceEvictNobody(t *testing.T) {
	const entries = 4000
	shared := &limits{listBytes: fair.NewPool(entries * entryBytes)}
	var readers sync.WaitGroup
	defer readers.Wait()
	for i := range 4 {
		c := &connection{limits: shared, caller: caller{class: strangers, network: fmt.Sprint(i)}}
		c.Conn, _ = net.Pipe()
		c.ctx, c.cancel = context.WithCancel(t.Context())
		readers.Go(func() {
			for range 5000 {
				c.carry(entries)
				c.claimLists()
				c.finish()
			}
			if c.ctx.Err() != nil {
				t.Error("a reader has been evicted")
			}
		})
	}
}
