package attest

import (
	"fmt"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/bls"
)

// Endorser signs the order that a node goes by, with the BLS key that belongs to a voting key.
type Endorser interface {
	Endorse(o chain.Order, voting chain.PublicKey) (bls.Signature, error)
}

// LocalEndorser is the [Endorser] of the process that has the keys.
type LocalEndorser struct {
	Genesis *chain.Genesis
	Keys    Keys
	// Leave makes it durable that these keys have left the eras before an order, which the genesis obeys.
	// A contract drops their charter on the endorsement, so they must never go on with its blocks.
	Leave func(chain.Order) error
}

// Endorse implements [Endorser].
func (l LocalEndorser) Endorse(o chain.Order, voting chain.PublicKey) (none bls.Signature, _ error) {
	if obeyed, _ := l.Genesis.Obeyed(); o.Era == 0 || obeyed.ID() != o.ID() {
		return none, fmt.Errorf("it does not go by order %d: copy the node's order.json to its home, and restart it", o.Era)
	}
	key, err := l.Keys(voting)
	if err == nil {
		err = l.Leave(o)
	}
	if err != nil {
		return none, err
	}
	return key.BLS().Sign(l.Genesis.EndorsementOf(o.ID())), nil
}

// Endorse implements [Endorser].
func (r *Remote) Endorse(o chain.Order, voting chain.PublicKey) (bls.Signature, error) {
	return r.ask(&Request{Order: &o, Voting: voting})
}
