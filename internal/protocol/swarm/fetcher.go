package swarm

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/limit"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/blobs"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

const (
	// window is how many bytes may be on their way from the neighbours together. More would only queue at the downlink.
	window = 6 * wire.SliceBytes
	// hurry is how many times as much may be on its way, from each and from all, while the follower lags although its downlink has room.
	// Then it is the round trips that hold it up, as on a machine that often waits for a processor.
	hurry = 4
	// backlog is how many slices a follower may lack before it counts as lagging. Heights alone would leave it a whole large block behind.
	backlog = 16
	// maxRequests is how many a gateway may have at a time.
	maxRequests = 32
)

// supplier is a member as a source of slices.
type supplier struct {
	requests  []request
	took      time.Duration // how long its answers have lately taken
	quickest  time.Duration // and the least, which is about its round trip
	widened   int           // bytes by which a gateway's window has grown
	isPrompt  bool          // Its last answer was a slice, and in time.
	hasLapsed bool          // Some of its requests have been given up.
	restsTill time.Time     // It is the last resort until then.
	rests     limit.Backoff
}

type request struct {
	wire.WantSlice
	row           *row
	at, overdueAt time.Time
}

// fetcher asks for the slices that a follower lacks.
type fetcher struct {
	env         *host.Env
	members     *members
	usual       time.Duration // for a slice to come from anybody
	owed        int           // bytes that are on their way from all, and not late
	hedgesUntil time.Time     // see hedge.go
	isDue       bool
	dueAt       time.Time
}

// patience returns how long a slice may take before it is asked for elsewhere. It grows with the usual time, so a follower that is itself slow does not ask twice.
func (f *fetcher) patience(row chain.RowRef) time.Duration {
	return max(timing.SliceWait(sliceSize(row)), min(3*f.usual, timing.SearchEvery), f.env.Downlink.Transit(2*(f.owed+sliceSize(row))))
}

// hasRoom allows a neighbour one request, or more if it has just answered in time. A gateway may be a follower's only source, and far away, so it has a window.
func (f *fetcher) hasRoom(m *member, depth int) bool {
	switch {
	case len(m.requests) == 0:
		return true
	case !f.env.Now().Before(m.requests[0].overdueAt):
		return false
	case m.isGateway():
		return len(m.requests) < maxRequests && m.owes() < m.window()
	}
	return len(m.requests) < depth && m.isPrompt
}

func (s *supplier) owes() (bytes int) {
	for _, r := range s.requests {
		bytes += sliceSize(r.Row)
	}
	return bytes
}

func (s *supplier) window() int { return 3*wire.SliceBytes + s.widened }

// pace widens a window that is in use for as long as answers do not queue. So a gateway whose uplink is full leaves most slices to the others.
func (s *supplier) pace(bytes int, took time.Duration) {
	if took > s.quickest+timing.SliceWait(bytes)/2 {
		s.widened = max(0, s.widened-bytes)
	} else if s.owes()+bytes >= s.window() {
		s.widened += bytes
	}
}

// ask gives each supplier that has room the oldest slice that it claims, and that nobody else is about to send.
// What a gateway shows is new to the region, and so comes first. A starved follower is shown everything, and prefers its neighbours.
func (f *fetcher) ask(lacking []*row, isStarved, lags bool) {
	if !f.isDue && !f.env.DueOrWake(f.dueAt) {
		return
	}
	depth := 1
	if lags && f.env.DownlinkLoad() <= blobs.BusyLoad {
		depth = hurry
	}
	now, room := f.env.Now(), depth*window
	f.isDue, f.dueAt, f.owed = false, now.Add(timing.IdleTick), 0
	var suppliers []*member
	for _, m := range f.members.all {
		f.excuse(m)
		if f.expire(m); m.isNeighbour() || m.isGateway() {
			suppliers = append(suppliers, m)
		}
		if len(m.requests) > 0 && now.Before(m.requests[0].overdueAt) {
			if f.owed += m.owes(); m.isNeighbour() {
				room -= m.owes()
			}
		}
	}
	hedges := f.hedges(suppliers)
	if hedges {
		room += hurry * window
	}
	rests := func(m *member) bool { return now.Before(m.restsTill) && !(hedges && m.isNeighbour()) }
	slices.SortStableFunc(suppliers, func(a, b *member) int {
		return cmp.Or(falseFirst(rests(a), rests(b)), falseFirst(a.isGateway() == isStarved, b.isGateway() == isStarved), cmp.Compare(a.took, b.took))
	})
	for _, m := range suppliers {
		lacking := lacking
		if hedges && isStarved && m.isGateway() && f.hasRoom(m, depth) {
			lacking = f.shuffled(lacking)
		}
		for i := 0; i < len(lacking) && (f.hasRoom(m, depth) || hedges && m.takesHedge(now)) && (room > 0 || m.isGateway()) && f.owed < f.env.Downlink.Fit(math.MaxInt); {
			r := lacking[i]
			open := r.missing()
			if open != 0 {
				open &= m.claims.of(r.ref)
			}
			if open != 0 {
				open &= f.unasked(r, m)
			}
			if rests(m) && !rests(suppliers[0]) {
				open = lastResort(r, open, suppliers, rests)
			}
			if open != 0 && isStarved && m.isGateway() && timing.HasLargeBlocks(f.env.Charter) {
				open &^= f.sharedAsWell(r, m, suppliers)
			}
			if open == 0 {
				i++
				continue
			}
			f.send(m, r, f.pick(open), hedges)
			if f.owed += sliceSize(r.ref); m.isNeighbour() {
				room -= sliceSize(r.ref)
			}
		}
		for _, r := range m.requests {
			if now.Before(r.overdueAt) && r.overdueAt.Before(f.dueAt) {
				f.dueAt = r.overdueAt
			}
		}
	}
	f.env.WakeAt(f.dueAt)
}

func countMissing(rows []*row) (count int) {
	for _, r := range rows {
		count += bits.OnesCount16(uint16(r.missing()))
	}
	return count
}

// unasked returns the missing slices of a row that a member could be asked for. Neighbours wait while its table is on the way, or each would send that too.
func (f *fetcher) unasked(r *row, m *member) wire.Slices {
	open, now := r.missing(), f.env.Now()
	isHedge := m.isNeighbour() && now.Before(f.hedgesUntil)
	for i, overdueAt := range r.overdueAt {
		if now.Before(overdueAt) && !isHedge {
			open &^= 1 << i
		}
	}
	if r.table == nil && open != r.missing() && !m.isGateway() {
		return 0
	}
	for _, asked := range m.requests {
		if asked.row == r {
			open &^= 1 << asked.Index
		}
	}
	return open
}

// lastResort returns those of some slices that a resting supplier is asked for: their block is decided, and no other claims them.
func lastResort(r *row, open wire.Slices, suppliers []*member, rests func(*member) bool) wire.Slices {
	if open == 0 || r.movedAt.IsZero() {
		return 0
	}
	for _, other := range suppliers {
		if !rests(other) {
			open &^= other.claims.of(r.ref)
		}
	}
	return open
}

// sharedAsWell returns the slices of a row that some neighbour claims who answers in time, unless a gateway is twice as quick.
// A follower that is itself slow seems starved too, and would otherwise take most of a copy from the validators for no gain.
func (f *fetcher) sharedAsWell(r *row, gateway *member, suppliers []*member) (held wire.Slices) {
	for _, m := range suppliers {
		if m.isNeighbour() && m.isPrompt && m.took < 2*gateway.took && (len(m.requests) == 0 || f.env.Now().Before(m.requests[0].overdueAt)) {
			held |= m.claims.of(r.ref)
		}
	}
	return held
}

// pick draws one of some slices, so that neighbours come to have different ones.
func (f *fetcher) pick(open wire.Slices) int {
	for range f.env.Rand.IntN(bits.OnesCount16(uint16(open))) {
		open &= open - 1
	}
	return bits.TrailingZeros16(uint16(open))
}

func (f *fetcher) send(m *member, r *row, index int, hedges bool) {
	now, patience := f.env.Now(), f.patience(r.ref)
	if m.isGateway() { // What it shows is seldom to be had elsewhere, and its uplink has other work.
		patience = max(patience, min(3*m.took, timing.SearchEvery))
	} else if hedges {
		patience = timing.Jitter
	}
	if !m.Near() {
		patience = max(patience, timing.SliceWait(sliceSize(r.ref))+2*timing.Crossing)
	}
	want := wire.WantSlice{Row: r.ref, Index: index, Table: r.table == nil}
	if !hedges || m.isGateway() {
		r.overdueAt[index] = now.Add(patience)
	}
	m.requests = append(m.requests, request{want, r, now, now.Add(patience)})
	f.env.Send(&want, m.Key)
}

// excuse puts off a supplier's late requests while this node's own downlink is full, since the slices most likely wait there.
func (f *fetcher) excuse(m *member) {
	now := f.env.Now()
	for i, r := range m.requests {
		if !now.Before(r.overdueAt) && now.Sub(r.overdueAt) < timing.Jitter && now.Sub(r.at) < timing.SearchEvery && f.env.DownlinkLoad() > blobs.BusyLoad {
			m.requests[i].putOff(now.Add(timing.Jitter))
		}
	}
}

func (r *request) putOff(until time.Time) {
	if until.After(r.overdueAt) {
		r.overdueAt, r.row.overdueAt[r.Index] = until, until
	}
}

// expire gives up a supplier's requests once the oldest is lost, and has it rest ever longer. A neighbour is replaced.
func (f *fetcher) expire(m *member) {
	if now := f.env.Now(); len(m.requests) > 0 && now.Sub(m.requests[0].at) > timing.LinkSilence+f.env.Downlink.Transit(m.owes()) {
		for _, r := range m.requests {
			m.claims.remove(r.Row, r.Index)
		}
		m.isPrompt, m.hasLapsed = false, true
		m.requests, m.restsTill, m.isUseless = nil, now.Add(m.rests.Next(timing.RoamEvery, timing.ShunFor)), m.ours.From == wire.Neighbour
	}
}

// forget has a supplier's slices asked for elsewhere at once.
func (f *fetcher) forget(m *member) {
	for _, r := range m.requests {
		r.release()
	}
	f.isDue = true
}

func (r request) release() {
	if r.row.overdueAt[r.Index].Equal(r.overdueAt) {
		r.row.overdueAt[r.Index] = time.Time{}
	}
}

// answered ends the request that a slice answers, if there is one, and judges the supplier by its time.
// A refusal counts as late, or a liar could hold up one slice after another.
func (f *fetcher) answered(m *member, s *wire.Slice) (_ wire.WantSlice, isAsked bool) {
	i := slices.IndexFunc(m.requests, func(r request) bool { return r.Row == s.Row && r.Index == s.Index })
	if i < 0 {
		return wire.WantSlice{}, false
	}
	r, now := m.requests[i], f.env.Now()
	took := now.Sub(r.at)
	m.requests, f.isDue = slices.Delete(m.requests, i, i+1), true
	m.isPrompt = !s.Refused && !now.After(r.overdueAt)
	if r.release(); s.Refused && m.isGateway() && r.row.have.Has(s.Index) && now.Before(f.hedgesUntil) {
		m.isPrompt = true // A neighbour has been quicker, and the gateway knows.
	} else if !m.isPrompt {
		m.restsTill = now.Add(min(4*took, timing.LinkSilence))
	} else {
		m.restsTill, m.rests = time.Time{}, limit.Backoff{}
		for i, later := range m.requests { // They have waited behind this one.
			if now.Sub(later.at) < timing.SearchEvery {
				m.requests[i].putOff(now.Add(f.patience(later.Row)))
			}
		}
	}
	if s.Refused {
		m.claims.remove(s.Row, s.Index)
	} else {
		m.usefulAt, m.took, m.quickest = now, m.took+(took-m.took)/4, min(cmp.Or(m.quickest, took), took)
		m.pace(sliceSize(s.Row), took)
		f.env.Downlink.Came(sliceSize(s.Row), took)
		if took < f.usual { // Quick answers weigh more. This node's own link slows them all, and a slow neighbour only its own.
			f.usual += (took - f.usual) / 4
		} else {
			f.usual += (min(took, r.overdueAt.Sub(r.at)) - f.usual) / 16
		}
	}
	return r.WantSlice, true
}
