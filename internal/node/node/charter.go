package node

import (
	"crypto/rand"
	"path/filepath"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/protocol/charters"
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

func (n *node) role() home.Role { return home.RoleUnder(n.charter(), n.key()) }

func (n *node) Charters() charters.State { return n.view.status().Charters }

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
		n.refuseRevoked()
		n.log.Info("knows a charter", "number", ch.Number, "id", ch.ID, "from_height", ch.From, "role", home.RoleUnder(ch, n.home.NetworkKeyUnder(ch).Public()))
		return
	}
	n.inForce.Store(ch)
	n.network.SetCharter(ch)
	n.roster.SetCharter(ch)
	TuneCollector(n.role(), ch.BlockBytes)
	n.log.Info("going by a charter", "number", ch.Number, "from_height", ch.From, "role", n.role(), "validators", len(ch.Validators),
		"max_blobs", ch.MaxBlobs, "block_bytes", ch.BlockBytes)
}

// keepRetiredRival keeps the proof that retired keys are in the wrong hands. Clients that know no later charter could be misled by them.
func (n *node) keepRetiredRival(commit chain.Proof) {
	path, ch := filepath.Join(n.home.Dir.Data(), "retired-rival.json"), n.home.Genesis.CharterAt(commit.Header.Height)
	err := home.WriteJSON(path, client.NewBlock(n.home.Genesis, commit))
	n.log.Error("the retired keys of an old charter have signed a block that is not the chain's: give clients and new nodes a checkpoint",
		"charter", ch.Number, "height", commit.Header.Height, "evidence", path, "error", err)
}

func drawNonce() (nonce chain.Hash) {
	rand.Read(nonce[:])
	return nonce
}
