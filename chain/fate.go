package chain

import (
	"cmp"
	"slices"
)

// Fate is what the operator's orders make of the blocks that were committed in one era at one height.
type Fate int

const (
	// FateUnknown means that an earlier order is lacking. Fetch it, or compare with the chain's own block at that height.
	FateUnknown Fate = iota
	// Stands means that the chain's block at that height is of that era, or may yet be. Only its hash tells it from a rival of a fork.
	Stands
	// GivenUp means that no such block is on the chain.
	GivenUp
)

// Orders are some of the operator's, by rising era. The last is in force.
type Orders []Order

// Fate follows the orders back from the last, each to the era of its kept block.
// It must say [GivenUp] only where _fate of contracts/BargeVerifier.sol does, once that has all orders.
func (orders Orders) Fate(era Era, height uint64) Fate {
	if len(orders) == 0 || era >= orders[len(orders)-1].Era {
		return Stands
	}
	branch := orders[len(orders)-1].Era
	for _, o := range slices.Backward(orders) {
		switch {
		case o.Era != branch:
		case height > o.Height || era > o.Branch:
			return GivenUp
		case era == o.Branch:
			return Stands
		default:
			branch = o.Branch
		}
	}
	return FateUnknown
}

// Undoing returns those of some orders whose eras o gives up altogether, each once and by rising era.
func (o Order) Undoing(others []Order) (undone Orders) {
	for _, other := range others {
		if i, found := undone.search(other.Era); o.Branch < other.Era && other.Era < o.Era && (!found || !undone[i].IsSigned()) {
			undone = undone.with(other)
		}
	}
	return undone
}

// with returns a copy in which o is the order of its era.
func (orders Orders) with(o Order) Orders {
	i, found := orders.search(o.Era)
	if found {
		return slices.Concat(orders[:i], Orders{o}, orders[i+1:])
	}
	return slices.Concat(orders[:i], Orders{o}, orders[i:])
}

func (orders Orders) search(era Era) (index int, found bool) {
	return slices.BinarySearchFunc(orders, era, func(o Order, era Era) int { return cmp.Compare(o.Era, era) })
}

// Orders returns the order that g obeys, after the earlier ones that it knows. The caller must not change them.
func (g *Genesis) Orders() Orders {
	g.history.mu.RLock()
	defer g.history.mu.RUnlock()
	return g.history.orders
}

// rememberOrder keeps an order from before the one in force, if the operator of its time has signed it.
func (g *Genesis) rememberOrder(o Order) {
	if _, found := g.Orders().search(o.Era); found || !g.isByOperator(o) {
		return
	}
	h := g.history
	h.mu.Lock()
	defer h.mu.Unlock()
	if o.Era < h.order.Era {
		h.orders = h.orders.with(o)
	}
}
