package chain

// Era says under which of the operator's orders something was signed.
//
// An order gives up a branch, whose heights are then decided again. What was signed on that branch stays
// valid for ever, so what is signed since must differ from it. An era lasts until the next order, since nobody
// can know how high that branch went. It is named by the order's number, which rises with each. Era 0 is before any order.
type Era uint64

// isAfter reports whether an era's order was drafted after some date. An era is at least the Unix time of its draft.
func (e Era) isAfter(t Time) bool { return t >= 0 && Era(t/1000) <= e }
