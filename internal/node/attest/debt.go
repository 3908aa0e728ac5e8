package attest

// debt is the attestations that a node may lack because it has not followed their blocks. The recent ones are no part of it, since they are sought until they come.
type debt struct {
	from     uint64 // as in [attestdir.Slots.OwedFrom]
	followed uint64 // the tip at the start, or when the node last kept up with the chain
}

// at returns the first height that is owed at a tip, or zero.
func (d debt) at(tip uint64) uint64 {
	if d.from == 0 && tip > d.followed+recentBlocks {
		return max(d.followed, recentBlocks) - recentBlocks + 1
	}
	return d.from
}

// noteJump makes it durable that the node has passed more blocks than the recent ones, as after a long stop or on an old disk.
func (a *Attester) noteJump() {
	tip := a.Blocks.Bounds().Tip.Height
	if from := a.debt.at(tip); from != a.debt.from {
		a.debt.from = from
		a.warn("cannot note that attestations are lacking", a.Slots.Owe(from))
	}
	if a.standing.IsAtTip {
		a.debt.followed = tip
	}
}

// settleDebt follows a sweep that has reached the recent blocks.
func (a *Attester) settleDebt() {
	if a.debt.from == 0 || !a.standing.IsAtTip {
		return
	}
	err := a.Slots.Settle()
	if a.warn("cannot store an attestation", err); err == nil {
		a.debt.from = 0
	}
}

// unswept returns the debt without what the sweep has passed.
func (a *Attester) unswept() debt {
	d := a.debt
	if d.from > 0 {
		d.from = max(d.from, a.sweeper.next)
	}
	return d
}
