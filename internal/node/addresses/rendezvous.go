package addresses

import (
	"encoding/binary"

	"github.com/barge-chain/barge/chain"
)

// Two processes with a follower's key may never have a peer in common. So a follower sends its presence to one of its
// validators once in a period, which carries it to the key's rendezvous, and carries back what that validator's [Watch] shows.
const (
	// TicksPerPeriod counts calls of [Book.Tick]. A period must be well under [proofLasts].
	TicksPerPeriod = 10
	// rendezvousHeights is for how long one validator is a key's rendezvous, which may be down or lie.
	rendezvousHeights = 256
	// carriedPerPeriod is twice what an exchange takes for one key. Without a bound, either end could spend the carrier's budget at the other.
	carriedPerPeriod = 6
)

// Rendezvous returns the validator at which the presences of a follower meet while the chain is near some height.
func Rendezvous(ch *chain.Charter, follower chain.PublicKey, height uint64) chain.PublicKey {
	return ch.Validators[(uint64(binary.BigEndian.Uint32(follower[:]))+height/rendezvousHeights)%uint64(len(ch.Validators))].Key
}

// Carried counts the presences of each follower that a validator has carried in this period.
type Carried map[chain.PublicKey]int

// Take reports whether one more may be.
func (c Carried) Take(follower chain.PublicKey) bool {
	c[follower]++
	return c[follower] <= carriedPerPeriod
}
