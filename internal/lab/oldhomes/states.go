package oldhomes

import "fmt"

// A State is a network that the release 18e90a58 wrote, of four validators and the archive f000. Its [Record] has only Answers, which hold for every node.
type State string

const (
	Plain State = "plain" // All nodes were killed under the first charter.
	// Signer has had a rotation at v000, whose signer's home is the folder [SignerHome]. A proposal is open, and the genesis has a checkpoint beside it.
	Signer State = "signer"
	// TwoOrders has had an order that undid a rotation, and then another order. The release could start no validator.
	TwoOrders State = "two-orders"
	// Overlooked has an archive whose last blocks, with a rotation, were given up. The release discarded its index, and could neither start nor rewind it.
	Overlooked State = "overlooked"
	// Restored has a v000 whose store is from after a rotation, and whose home is from before. The release discarded its index, and could not start it.
	Restored State = "restored"
)

// States are all of them.
var States = []State{Plain, Signer, TwoOrders, Overlooked, Restored}

// SignerHome is the name of a folder in the network's.
const SignerHome = "signer"

// Unpack is the function of that name for this network.
func (s State) Unpack(dir string, basePort int) (Record, error) {
	if err := unpack(fmt.Sprintf("testdata/18e90a58-%s.tar.zst", s), dir, basePort); err != nil {
		return Record{}, err
	}
	return readRecord(dir)
}
