package signer

import (
	"fmt"

	"github.com/barge-chain/barge/chain"
)

// charterName says under which charter a record was last written. The first is the zero value.
type charterName struct {
	number uint64
	id     chain.Hash
}

func nameOf(charter *chain.Charter) charterName {
	if charter.Number == 0 {
		return charterName{}
	}
	return charterName{charter.Number, charter.ID}
}

func (n charterName) isKnown(g *chain.Genesis) bool {
	charter := g.CharterNumbered(n.number)
	return charter != nil && nameOf(charter) == n
}

// carryOver fits a record to a charter, or returns why nothing may be signed under that.
//
// Whatever goes by the validators' indexes is dropped. The positions, the floor, a loss and the era stay.
// The log changes only with the next write: until then this validator may be needed to decide the old charter's last block again.
func carryOver(r *record, charter *chain.Charter) error {
	// A node may have entered its era with given-up blocks of a later charter. The record then holds nothing of that charter.
	isUnused := r.era > 0 && r.Height() == 0 && r.floor == 0
	switch {
	case r.under == nameOf(charter):
		return nil
	case r.under.number > charter.Number && !isUnused:
		return fmt.Errorf("%w until it has caught up: its signing record is of charter %d, and its chain is at charter %d", ErrMute, r.under.number, charter.Number)
	case !r.under.isKnown(charter.Genesis):
		return fmt.Errorf("%w: its signing record is of a charter %d that its chain does not have", ErrMute, r.under.number)
	}
	next := blankRecord(charter)
	next.own, next.floor, next.loss, next.era, next.replacesLog = r.own, r.floor, r.loss, r.era, true
	// The old charter's quorum may never have seen its own last commit, so it cannot say how far the new one has come.
	next.loss.Unbounded = r.loss.Unbounded || r.floor >= charter.From
	*r = next
	return nil
}
