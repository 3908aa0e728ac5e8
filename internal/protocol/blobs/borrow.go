package blobs

import (
	"cmp"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/peers"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// Neighbours are asked mostLoans times, one after another, for the shards that a row lacks.
// Under a bare quorum they are asked sooner, when they may lack them too, and so more often.
const mostLoans, mostBareLoans = 3, 24

// BusyLoad is how full a validator's downlink must be for its shards to wait there. To ask for more would only add to it.
// Above activeLoad they may be half read, since a slow connection takes long over one.
const BusyLoad, activeLoad = 0.7, 0.25

// loans is what has been borrowed and lent of one row's shards.
//
// A shard that is late sits behind a lost packet or a busy uplink. Any other does as well, and a neighbour has others and is a few milliseconds away.
type loans struct {
	lenders    map[int]time.Time // when each was last asked
	asks, owed int
	asked      chain.Set // since the block was decided, if it is
	isDecided  bool
	askedAt    time.Time // the latest
	askedSpare bool      // the relays that were spared

	held []wire.Fragment // from which the row was rebuilt
	lent int             // of the others' shards
}

// hasFewToSpare reports whether a few late shards hold a row up.
func (sp *Spreader) hasFewToSpare(d *deal) bool { return d.isThin || sp.heights.IsQuorumBare() }

// lacks reports whether a row needs more shards.
func (sp *Spreader) lacks(d *deal) bool {
	return d.assembly != nil && d.assembly.Short() > 0 && sp.inventory.cache.Row(d.label.Row) == nil
}

// borrow asks for shards of the current round's rows that are overdue. Those of the next height give way to them, and may well be late.
func (sp *Spreader) borrow() {
	if sp.heights.Behind() || !sp.checker.isIdle() {
		return
	}
	h := sp.heights.Current()
	for _, s := range sp.spreads {
		if s.lastShard.IsZero() || s.height != h.Number() || s.round != h.Round() {
			continue
		}
		for _, d := range s.deals {
			if sp.hasFewToSpare(d) && sp.lacks(d) {
				sp.borrowFor(s, d)
			}
		}
	}
}

// borrowFor asks neighbours once a row is overdue, and then the spared relays, of which the honest ones are sure to complete it.
// A row is overdue once no shard has come for a delay. Byzantine nodes and later rows can keep them coming, so it also is two delays after half of its own.
func (sp *Spreader) borrowFor(s *spread, d *deal) {
	delay, isHalf := timing.Delay(0), !d.halfAt.IsZero()
	hasPassed := func(since time.Time, wait time.Duration) bool {
		if d.isThin || !sp.env.Loans.ArePrompt() {
			wait = sp.env.Stretch(wait)
		}
		return sp.env.DueOrWake(since.Add(wait))
	}
	// It may be the next height that fills the link, or Byzantine nodes. And once a block is decided, relays drop what they have yet to send.
	load, isDecided := sp.env.DownlinkLoad(), sp.heights.Current().Decision() != nil
	if !d.isThin || isDecided || hasPassed(s.lastShard, 3*delay) || isHalf && hasPassed(d.halfAt, 2*delay+timing.Spreading(sp.env.Charter, sp.env.Charter.BlockBytes)) {
		load = 0
	}
	if load > BusyLoad/2 {
		sp.env.WakeAt(sp.env.Now().Add(timing.Jitter))
	}
	if load > BusyLoad {
		return
	}
	isQuiet := load <= BusyLoad/2 && (isHalf && hasPassed(s.lastShard, delay) || hasPassed(s.lastShard, 2*delay))
	isOverdue, pause, most := isQuiet || isDecided || isHalf && hasPassed(d.halfAt, 2*delay), delay, mostLoans
	if !d.isThin && 4*d.assembly.Short() <= d.layout.Needed { // Everybody waits for the unluckiest validator.
		isOverdue, pause, most = isOverdue || hasPassed(s.lastShard, timing.Jitter), timing.Jitter, mostBareLoans
	}
	if isDecided && d.isThin && !d.isDecided { // Those who lacked shards when they were asked have them now.
		d.isDecided, d.asks, d.asked = true, 0, nil
	}
	if isOverdue && d.asks < most && (d.isThin || !sp.env.IsSevere()) && hasPassed(d.askedAt, pause) {
		if d.askedAt.IsZero() && d.isThin && isHalf {
			for relay := range sp.sendersTo(sp.env.Index, s, d).All() {
				if relay != s.proposer && !d.relays.Has(relay) {
					sp.lateness[relay]++
				}
			}
		}
		d.askedAt, d.asks = sp.env.Now(), d.asks+1
		sp.env.WakeAt(d.askedAt.Add(pause))
		if p := sp.lenderOf(s, d); p != nil {
			if isDecided && d.isThin {
				sp.lastShard = d.askedAt
			}
			d.lenders[p.Index()] = d.askedAt
			d.asked.Add(p.Index())
			d.owed += d.assembly.Short()
			sp.env.Send(&wire.WantRow{Row: d.label.Row, Pieces: d.assembly.Lacking(), Shards: d.assembly.Short()}, p.Key)
		}
	}
	if d.isThin && !d.askedSpare && (isQuiet || isHalf && hasPassed(d.halfAt, 5*delay)) {
		d.askedSpare = true
		for _, p := range sp.validators.All() {
			if places := d.layout.Places(p.Index()); places != nil && !d.relays.Has(p.Index()) {
				sp.env.Send(&wire.WantRow{Row: d.label.Row, Pieces: places, Shards: places.Len()}, p.Key)
			}
		}
	}
}

// lenderOf returns whom to ask: a neighbour, or for a thin row of a decided block anybody who has voted for that. To pull the row would cost ten times the bytes.
func (sp *Spreader) lenderOf(s *spread, d *deal) *peers.Peer {
	mayLend := func(p *peers.Peer) bool { return p.Index() != s.proposer && !(d.isThin && d.asked.Has(p.Index())) }
	near := sp.validators.Pick(func(p *peers.Peer) bool { return p.Near() && mayLend(p) })
	if !d.isDecided {
		return near
	}
	holds := func(p *peers.Peer) bool {
		return mayLend(p) && sp.heights.Current().Decision().Certificate().Signers.Has(p.Index())
	}
	return cmp.Or(sp.validators.Pick(func(p *peers.Peer) bool { return p.Near() && holds(p) }), near, sp.validators.Pick(holds))
}

// Lend answers a request for shards. Everybody gets ours once, now or when they come. Of the others' all askers together get one row's worth.
func (sp *Spreader) Lend(asker int, m *wire.WantRow) {
	var d *deal
	for _, s := range sp.spreads {
		if i := slices.IndexFunc(s.deals, func(d *deal) bool { return d.label.Row == m.Row }); i >= 0 {
			d = s.deals[i]
		}
	}
	p := sp.validators.Get(asker)
	if d == nil || d.assembly == nil || p == nil {
		return
	}
	left := m.Shards
	if first, _ := d.layout.Owned(sp.env.Index); m.Pieces.Has(first) && d.spare.Has(asker) {
		d.spare.Remove(asker)
		sp.send(d, p)
		left -= len(d.sent)
	}
	for _, f := range append(d.assembly.Fragments(), d.held...) {
		if left > 0 && d.lent < d.layout.Needed && m.Pieces.Has(f.Index) && d.layout.Owner(f.Index) != sp.env.Index {
			left, d.lent = left-1, d.lent+1
			sp.env.Send(&wire.Shard{Label: d.label, Fragment: f, IsLent: true}, p.Key)
		}
	}
}

// takeLent takes a shard from another than its relay, if that was asked. A false one is only dropped, since a lender has not checked it.
func (sp *Spreader) takeLent(s *spread, from int, m *wire.Shard) {
	d := s.byLabel[labelKey{m.Label.Row, m.Label.Root}]
	if d == nil || d.lenders[from].IsZero() || d.owed == 0 || !d.assembly.Lacks(m.Index) {
		return
	}
	if d.owed--; !d.isThin {
		sp.env.Loans.Observe(sp.env.Now().Sub(d.lenders[from]))
	}
	coding := d.assembly.Coding
	sp.checker.do(len(m.Data), func() func() {
		err := coding.Check(m.Fragment)
		return func() {
			if err == nil && d.assembly.Lacks(m.Index) && !sp.isOver(s.height, s.round) {
				d.taken.Add(m.Index)
				sp.keep(s, d, m.Fragment)
			}
		}
	})
}
