package client_test

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
)

// runGiveUps runs a test with one node and with three, and with a new branch that is shorter than the old and one that is longer.
// The branches part at once. The nodes get the order when the test calls order.
func runGiveUps(t *testing.T, test func(ctx context.Context, t *testing.T, b *branches, order func())) {
	for hosts, nodes := range map[int]string{1: "one node", 3: "three nodes"} {
		for halt, length := range map[time.Duration]string{0: "longer", 130 * time.Second: "shorter"} {
			t.Run(nodes+", "+length, func(t *testing.T) {
				runBranches(t, time.Hour, func(ctx context.Context, t *testing.T, b *branches) {
					b.hosts = b.hosts[:hosts]
					b.kept.Halt(halt)
					b.kept.Enter(1000)
					time.Sleep(130 * time.Second)
					ctx, cancel := context.WithTimeout(ctx, time.Minute)
					defer cancel()
					test(ctx, t, b, func() { b.order("a", "b", "c") })
				})
			})
		}
	}
}

func TestAStreamThatAwaitsABlockEndsOnceItsLastIsGivenUp(t *testing.T) {
	runGiveUps(t, func(ctx context.Context, t *testing.T, b *branches, order func()) {
		must(b.nodes["a"][0].Post(ctx, "a", []byte("lost")))
		time.AfterFunc(5*time.Second, order)
		began := time.Now()
		for _, err := range b.connect(nil).Blocks(ctx, 0) {
			if err != nil && (!errors.Is(err, client.ErrGivenUp) || time.Since(began) > 15*time.Second) {
				t.Errorf("after %v it ends with: %v", time.Since(began), err)
			}
		}
	})
}

func TestAFollowerEndsOnceTheBlockThatItReadsIsGivenUp(t *testing.T) {
	runGiveUps(t, func(ctx context.Context, t *testing.T, b *branches, order func()) {
		lost := must(b.nodes["a"][0].PostBatch(ctx, "a", []byte("first"), []byte("second")))
		for blob, err := range b.connect(nil).Follow(ctx, "a", lost[0].Height) {
			if blob.Receipt == lost[0] {
				order()
				time.Sleep(20 * time.Second)
			} else if !errors.Is(err, client.ErrGivenUp) {
				t.Errorf("it yields %q, %v", blob.Data, err)
			}
		}
	})
}

func TestAFollowerReadsTheRestOfABlockThatAnOrderKeeps(t *testing.T) {
	for _, hosts := range []int{1, 3} {
		runBranches(t, time.Hour, func(ctx context.Context, t *testing.T, b *branches) {
			b.hosts = b.hosts[:hosts]
			b.order("a", "b", "c")
			saved := must(b.nodes["a"][1].PostBatch(ctx, "a", []byte("first"), []byte("second")))
			for blob, err := range b.connect(nil).Follow(ctx, "a", saved[0].Height) {
				if err != nil {
					t.Fatal(err)
				} else if blob.Receipt == saved[1] {
					break
				}
				b.kept.Enter(1000)
				time.Sleep(20 * time.Second)
			}
		})
	}
}

func TestAReadBeginsAgainIfItsBlockIsGivenUp(t *testing.T) {
	// orderAt has the order given just before the request for a blob that follows so many others.
	orderAt := func(b *branches, others int32, order func()) {
		var reads atomic.Int32
		once := sync.OnceFunc(order)
		b.before = func(r *http.Request) {
			if strings.Contains(r.URL.Path, "/blobs/") && reads.Add(1) > others {
				once()
			}
		}
	}
	runGiveUps(t, func(ctx context.Context, t *testing.T, b *branches, order func()) {
		lost := must(b.nodes["a"][0].Post(ctx, "a", []byte("lost")))
		orderAt(b, 0, order)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute) // It waits for the new block at that height.
		defer cancel()
		if _, err := b.connect(nil).GetAt(ctx, lost.Height, lost.Index); !errors.Is(err, client.ErrNotFound) {
			t.Errorf("the blob at that place: %v", err)
		}
	})
	runGiveUps(t, func(ctx context.Context, t *testing.T, b *branches, order func()) {
		lost := must(b.connect(nil).PostPayload(ctx, "a", make([]byte, chain.MaxBlobSize+1)))
		orderAt(b, 1, order)
		if _, err := b.connect(nil).GetPayload(ctx, lost.Commitment); !errors.Is(err, client.ErrNotFound) {
			t.Errorf("the payload: %v", err)
		}
	})
}
