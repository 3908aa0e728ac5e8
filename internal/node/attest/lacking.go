package attest

import (
	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/attestdir"
	"github.com/barge-chain/barge/internal/storage/store"
)

// CountLacking returns how many blocks of a store should have an attestation in the slots, and have none.
// The recent blocks do not count, since any stop can take theirs, and each start seeks them.
func CountLacking(g *chain.Genesis, slots *attestdir.Slots, bounds store.Bounds) (lacking uint64) {
	const page = 4096
	end := max(bounds.Tip.Height, recentBlocks) - recentBlocks + 1
	for from := max(1, bounds.Oldest()); from < end; {
		ch, until := g.CharterAt(from), min(from+page, end)
		if next := ch.Successor(); next != nil {
			until = min(until, next.From)
		}
		if ch.Attests() {
			lacking += until - from - uint64(len(slots.Read(from, until-from)))
		}
		from = until
	}
	return lacking
}
