package proposers

import (
	"cmp"
	"maps"
	"slices"

	"github.com/barge-chain/barge/chain"
)

// forgivenAfter is in how many spans one wasted turn is forgiven. A validator is complained of for one span, and
// for as long as it owes for more than one turn. So a first miss is cheap, and yet a Byzantine node cannot keep up
// more than one in so many spans, however it spaces them.
const forgivenAfter = 64

// Ledger is one validator's memory of the turns that others have wasted. Its headers complain of those validators.
//
// A header's Missed needs proof, and Byzantine nodes can leave none: they hold back the commit of their round until the
// others have given it up. A complaint needs no proof, since it counts only once a third of the power has made it.
type Ledger struct {
	charter *chain.Charter
	debts   map[int]debt
	times   map[int]uint64 // see [Ledger.Time]
}

// debt is at which height a validator last wasted a turn, and at which all will be forgiven.
type debt struct{ since, until uint64 }

// NewLedger returns a Ledger with no complaint.
func NewLedger(charter *chain.Charter) *Ledger {
	return &Ledger{charter, map[int]debt{}, map[int]uint64{}}
}

// Note takes the validators whose turns were wasted at a height. If they are too many to be all faulty, the network was.
func (l *Ledger) Note(height uint64, wasted chain.Set) {
	if l.charter.IncludesHonest(l.charter.Power(wasted)) {
		return
	}
	span := uint64(missedSpan(l.charter))
	for validator := range wasted.All() {
		// One fault can cost several turns, since complaints take time. Within a span they count once.
		if d, owes := l.debts[validator]; !owes || height >= d.since+span {
			l.debts[validator] = debt{height, min(max(d.until, height), height+3*forgivenAfter*span) + forgivenAfter*span}
		}
	}
}

// Complaints returns those of a header of some height: the worst debtors, as far as they stay under a third of the power.
func (l *Ledger) Complaints(height uint64) chain.Set {
	owed := map[int]uint64{}
	for validator, d := range l.debts {
		if d.until > height+(forgivenAfter-1)*uint64(missedSpan(l.charter)) {
			owed[validator] = d.until
		}
	}
	worst := minority{charter: l.charter}
	for _, validator := range largestFirst(owed) {
		worst.add(validator)
	}
	return worst.Set
}

// complainedOf returns the validators of whom the latest headers of a third of the power complain, so that at least one honest validator does.
func complainedOf(charter *chain.Charter, newestFirst []reputation) []int {
	var counted chain.Set
	against := map[int]uint64{}
	for _, rep := range newestFirst {
		if counted.Has(rep.proposer) {
			continue
		}
		counted.Add(rep.proposer)
		for validator := range rep.complaints.All() {
			against[validator] += charter.Validators[rep.proposer].Power
		}
	}
	maps.DeleteFunc(against, func(validator int, power uint64) bool {
		return validator >= len(charter.Validators) || !charter.IncludesHonest(power)
	})
	return largestFirst(against)
}

func largestFirst(amounts map[int]uint64) []int {
	return slices.SortedFunc(maps.Keys(amounts), func(a, b int) int { return cmp.Or(cmp.Compare(amounts[b], amounts[a]), a-b) })
}

// minority is a set of validators that stays under a third of the power.
type minority struct {
	chain.Set
	charter *chain.Charter
	power   uint64
}

func (m *minority) add(validator int) {
	if with := m.power + m.charter.Validators[validator].Power; !m.Has(validator) && !m.charter.IncludesHonest(with) {
		m.Add(validator)
		m.power = with
	}
}
