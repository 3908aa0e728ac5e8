package chain

// Era says under which of the operator's orders something was signed.
//
// An order gives up a branch, whose heights are then decided again. What was signed on that branch stays
// valid for ever, so what is signed since must differ from it. An era is named by the highest height of that
// branch, which rises with each order. Era 0 is before any order, and above the heights that the last one covers.
type Era uint64

// Through returns the last height that the era's order covers: a branch has statements one above its last block.
func (e Era) Through() uint64 {
	if e == 0 {
		return 0
	}
	return uint64(e) + 1
}

// At returns the era in which a validator signs at a height, if e is that of its last order.
func (e Era) At(height uint64) Era {
	if height > e.Through() {
		return 0
	}
	return e
}

// Overrules reports whether the era's order has come after something that was signed at a height, and covers that height.
func (e Era) Overrules(signed Era, height uint64) bool { return signed < e.At(height) }
