package budget

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
)

// The sender offers all that its count allows, in rounds that take no time. The receiver misses one round in ten.
func TestOffersWithinTheAllowanceNeverMakeAValidatorWait(t *testing.T) {
	for _, validators := range []int{4, 120} {
		for _, c := range []struct{ slots, blockBytes, postBytes int }{
			{64, 768 << 10, 0}, {256, 768 << 10, 100}, {1024, 768 << 10, 100}, {chain.MaxBlobsPerBlock, 2 << 20, 7}, {300, 32 << 20, 30_000},
		} {
			t.Run(fmt.Sprint(validators, c), func(t *testing.T) {
				n := chaintest.New(validators, func(p *chain.Params) { p.MaxBlobs, p.BlockBytes = c.slots, c.blockBytes })
				sender, receiver, now, random := NewOffers(n.Charter), New(n.Charter), time.Unix(1e9, 0), rand.New(rand.NewPCG(1, 1))
				key, ticket, blob := n.Validators[1].Key, n.Ticket("f000"), chaintest.Blob(make([]byte, max(1, c.postBytes)))
				post := wire.Offered{Signed: chain.SignedPost{Refs: []chain.BlobRef{{Namespace: "rollup", Size: blob.Size()}}, Ticket: ticket}}
				if c.postBytes > 0 {
					post.Blobs = []chain.Blob{blob}
				}
				offered, most := 0, min(128, wire.MaxCarried/blob.Size())
				const rounds = 40
				for round := range rounds {
					if sender.Reached(1, round); round%10 != 9 {
						receiver.Reached(1, round)
					}
					for sender.Allows(0) {
						m := &wire.Offer{Posts: slices.Repeat([]wire.Offered{post}, 1+random.IntN(most))}
						sender.Sent(0, m)
						receiver.Charge(now, key, wire.KindOffer, len(wire.Encode(m)))
						if receiver.Decoded(now, key, m); receiver.account(now, key).guarantee[cpu].Spent(now) > 0 {
							t.Fatalf("in round %d an offer took from the guarantee, which the votes need", round)
						}
						offered += len(m.Posts)
					}
				}
				if c.postBytes <= 100 && offered < rounds*min(2*c.slots, MostOffered(n.Charter))/validators {
					t.Errorf("%d posts are less than two blocks, or all that it takes, for each of the proposer's turns", offered)
				}
			})
		}
	}
}
