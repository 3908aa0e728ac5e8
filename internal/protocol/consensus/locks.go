package consensus

import (
	"slices"

	"github.com/barge-chain/barge/chain"
)

// Locks has, by validator, the polka of the latest lock that it has shown us, or zero.
// One slot each bounds the memory, and lets no Byzantine node's polka take the place of an honest one's.
type Locks []chain.Polka

// Holders returns who has reported a lock on a polka's block, and so has its blobs if it is honest.
func (l Locks) Holders(p chain.Polka) (holders chain.Set) {
	for validator, report := range l {
		if !report.IsZero() && report.Hash() == p.Hash() {
			holders.Add(validator)
		}
	}
	return holders
}

// Distinct returns one polka for each round that has been reported, the latest first.
func (l Locks) Distinct() []chain.Polka {
	var polkas []chain.Polka
	for _, p := range l {
		if !p.IsZero() && !slices.ContainsFunc(polkas, func(q chain.Polka) bool { return q.Round() == p.Round() }) {
			polkas = append(polkas, p)
		}
	}
	slices.SortFunc(polkas, func(a, b chain.Polka) int { return b.Round() - a.Round() })
	return polkas
}
