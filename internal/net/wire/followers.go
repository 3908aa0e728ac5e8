package wire

import "github.com/barge-chain/barge/chain"

// MaxFollowers bounds both lists of followers in a [RecoveryResponse]. It is more than a node accepts at once.
const MaxFollowers = 128

const followerBytes = len(chain.PublicKey{}) + chain.MaxNamespaceLength

// Follower names one that a validator remembers. The name is only for the operator, and may be empty.
type Follower struct {
	Key  chain.PublicKey
	Name string
}

// NewFollower leaves out a name that a peer would refuse.
func NewFollower(key chain.PublicKey, name string) Follower {
	if chain.Namespace(name).Validate() != nil {
		name = ""
	}
	return Follower{key, name}
}

func encodeFollower(f Follower) []byte { return append(f.Key[:], f.Name...) }

func (d *decoder) follower(b []byte) Follower {
	const keyBytes = len(chain.PublicKey{})
	if !d.require(len(b) >= keyBytes, "follower") {
		return Follower{}
	}
	f := NewFollower(chain.PublicKey(b), string(b[keyBytes:]))
	d.require(keyBytes+len(f.Name) == len(b), "follower")
	return f
}
