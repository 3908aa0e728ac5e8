package oldhomes

import "fmt"

// A State is a network that some releases wrote, of four validators and the archive f000. Its [Record] has only answers, which hold for every node.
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

	// The states of b8d36700 and the [LastRelease] have a proxy of [Namespace] too. Its archive is the folder [ProxyArchive], and its checkpoint lies beside the genesis.

	// ProxyAndSigner is [Signer], with frames from before and after the rotation.
	ProxyAndSigner State = "proxy-signer"
	// ProxyAndOrder has had an order that undid a rotation, with frames from before and after both.
	ProxyAndOrder State = "proxy-order"
)

// States are all of them.
var States = []State{Plain, Signer, TwoOrders, Overlooked, Restored, ProxyAndSigner, ProxyAndOrder}

// These are folders in the network's.
const SignerHome, ProxyArchive = "signer", "proxy-archive"

// HasProxy reports whether it has a proxy's archive.
func (s State) HasProxy() bool { return s == ProxyAndSigner || s == ProxyAndOrder }

// Releases returns the commits that have each written it.
func (s State) Releases() []string {
	if s.HasProxy() {
		return []string{LastRelease, "b8d36700"}
	}
	return []string{"18e90a58"}
}

// Unpack is the function of that name for this network.
func (s State) Unpack(release, dir string, basePort int) (Record, error) {
	if err := unpack(fmt.Sprintf("testdata/%s-%s.tar.zst", release, s), dir, basePort); err != nil {
		return Record{}, err
	}
	return readRecord(dir)
}
