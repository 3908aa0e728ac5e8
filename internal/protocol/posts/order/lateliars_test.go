package order_test

import (
	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/posts/order"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestWhatLiarsDoToTheCapacity(t *testing.T) {
	for _, mode := range []string{"empty", "late empty", "late empty backdated", "late full backdated"} {
		g, h := *net.Genesis, chain.Header{}
		g.MaxBlobs = 255
		s := order.NewShares(&g, newWorld().Registry)
		s.Commit(&chain.Header{}, nil)
		r := rand.New(rand.NewPCG(1, 2))
		sum, n, low, carry := 0, 0, 0, 0.0
		for range 30000 {
			size := min(255, s.Capacity()/chain.MaxBlobSize)
			took := 1 + carry
			carry = 0
			if r.IntN(3) == 0 {
				if mode != "late full backdated" {
					size = 0
				}
				if mode != "empty" {
					took += 1.05
				}
				if len(mode) > 10 {
					carry = 1.05
				}
			} else {
				sum += size
				n++
				if size < 60 {
					low++
				}
			}
			h.Elapsed += time.Duration(took * 1e9)
			s.Commit(&chain.Header{Elapsed: h.Elapsed, Blobs: slices.Repeat([]chain.BlobRef{{Namespace: "demo", Size: chain.MaxBlobSize}}, size)}, nil)
		}
		t.Log(mode, sum/n, 100*low/n, "% below 60")
	}
}
