package node

import (
	"crypto/rand"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/protocol/replica"
	"github.com/barge-chain/barge/internal/protocol/validator"
)

// charter returns that of the present replica.
func (n *node) charter() *chain.Charter {
	if ch := n.inForce.Load(); ch != nil {
		return ch
	}
	return n.home.Charter() // The store is not open yet.
}

func (n *node) role() home.Role { return home.RoleUnder(n.charter(), n.home.Key.Public()) }

// operate has the loop give the validator an order of the operator, unless the node is a follower by then.
func (n *node) operate(order func(*validator.Operator)) {
	n.call(func() {
		if n.role() == home.Validator {
			order(n.replica.Operator())
		}
	})
}

// observeCharter has everything outside the replica follow a charter that has been learned, or has begun.
func (n *node) observeCharter(event replica.Event) {
	ch := n.home.Genesis.CharterAt(event.Height)
	if event.Kind == replica.CharterLearned {
		n.network.SetCharter(n.charter())
		n.log.Info("knows a charter", "number", ch.Number, "id", ch.ID, "from_height", ch.From, "role", home.RoleUnder(ch, n.home.Key.Public()))
		if ch.Version > chain.CurrentVersion {
			n.log.Error("this node will stop at that charter, which needs a newer release", "release", ch.Release, "from_height", ch.From)
		}
		return
	}
	n.followKey(ch)
	n.inForce.Store(ch)
	n.network.SetCharter(ch)
	n.roster.SetCharter(ch)
	TuneCollector(n.role(), ch.BlockBytes)
	n.log.Info("going by a charter", "number", ch.Number, "from_height", ch.From, "role", n.role(), "validators", len(ch.Validators),
		"max_blobs", ch.MaxBlobs, "block_bytes", ch.BlockBytes)
}

func drawNonce() (nonce chain.Hash) {
	rand.Read(nonce[:])
	return nonce
}
