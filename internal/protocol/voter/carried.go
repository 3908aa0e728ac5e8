package voter

import (
	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/consensus"
)

// Carried is the polka of a block that an order carries over from an earlier era, or zero. The block takes the
// place of a fresh one at its height. It is no lock and releases none, so safety does not depend on it.
type Carried struct{ polka chain.Polka }

// At returns the polka if it is of a machine's height, and otherwise nil.
func (c Carried) At(m *consensus.Machine) *chain.Proof {
	if c.polka.IsZero() || c.polka.Header().Height != m.Height() {
		return nil
	}
	return new(c.polka.Proof())
}

// isAheadOf reports whether the block was built in a later round than a machine's, where it could get no certificate.
func (c Carried) isAheadOf(m *consensus.Machine) bool {
	return c.At(m) != nil && m.Round() < c.polka.Header().Round
}
