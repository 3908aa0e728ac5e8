package peers

import (
	"math/rand/v2"
	"slices"

	"github.com/barge-chain/barge/chain"
)

// DrawTwo returns one of some peers, and one of the validators among them, so that no number of followers can starve a request.
func DrawTwo(random *rand.Rand, all []*Peer) []chain.PublicKey {
	drawn := []chain.PublicKey{all[random.IntN(len(all))].Key}
	if validators := slices.DeleteFunc(slices.Clone(all), func(p *Peer) bool { return !p.IsValidator() }); len(validators) > 0 {
		drawn = slices.Compact(append(drawn, validators[random.IntN(len(validators))].Key))
	}
	return drawn
}
