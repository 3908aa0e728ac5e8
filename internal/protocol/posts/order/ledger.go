package order

import (
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// A bucket is charged when a blob is committed, but the promise counts from when it was posted. While a namespace's
// posts wait, behind an outage, Byzantine nodes' blocks or other rollups' bursts, its bucket overflows. So each registered share
// also has a ledger, which forgets a token only once the chain has shown that nobody was waiting to use it.
//
// No node can tell a backlog from a flood of the same size, so a flood has a ledger too. The ledgers take turns in
// proportion to their shares: while a backlog of some seconds is served, no flood gets more than its share of as many.
// Only a flood that is proved to be larger than any backlog is kept from its ledger.

const (
	// A post may be this old, and some blocks, before every honest proposer knows of it.
	travelTime, travelBlocks = 2 * time.Second, 3
	// floodBlocks is for how many blocks a proved flood counts as one.
	floodBlocks = 60
	// mostDoubted bounds [arrears.doubted]. It is more blocks than a third of 120 validators propose in a row.
	mostDoubted = 60
	// provedBlobs bounds the proofs of all namespaces together, which are kept in memory. See [Shares.longestProved].
	provedBlobs = 1 << 15
)

// ledger is one share's. It goes by the blocks' dates, since a short retention cuts the elapsed time of an outage short.
type ledger struct {
	paidTo chain.Time    // what the share has earned by then is spent, but for
	rest   time.Duration // so much more, which is less than a date can tell
	turn   time.Duration // of its next blob, on the scale of [arrears.turn]
	// older is the tokens from before [timing.LongestBacklog] that it keeps, since outages have added up to more than that.
	older time.Duration
}

// arrears is what the committed blocks say about how long posts within their shares may have been waiting.
type arrears struct {
	ledgers map[chain.Namespace]ledger
	floods  map[chain.Namespace]int // for how many more blocks each counts as one

	date    chain.Time    // of the last block
	dated   bool          // that is so: otherwise it is the genesis's
	settled chain.Time    // All that were posted before this have been committed.
	turn    time.Duration // of the foremost blob that a ledger last paid for, in seconds of its share

	// outages is the time that the chain has lost and not yet made up, since the backlogs of outages add up. From
	// drainsFrom on each block with a slot to spare makes up an interval, so that slow heights never add up to a long outage.
	outages    time.Duration
	drainsFrom chain.Time
	// doubted is how many such blocks make up nothing yet: one for each that had none. Byzantine nodes leave slots empty amid any backlog.
	doubted int
	resumed resumption

	// The lull is the proposers since then that had a slot to spare. One of them is honest once they hold a third of the power.
	lull      chain.Set
	lullBegan chain.Time
	// Until patientUntil the clients that an outage has sent away may return. Until
	// wideUntil a backlog may be from all of wide, which is outages that add up to more than a ledger covers.
	patientUntil, wideUntil chain.Time
	wide                    time.Duration
}

// resumption is the end of the last outage.
type resumption struct {
	at    chain.Time
	since time.Duration // [arrears.sinceOutages] as of then
}

func newArrears(date chain.Time) arrears {
	return arrears{ledgers: map[chain.Namespace]ledger{}, floods: map[chain.Namespace]int{}, date: date, settled: date}
}

// begin takes the date of the next block. A node that has just started may have sent clients away, as a gap does.
func (a *arrears) begin(charter *chain.Charter, h *chain.Header, isFirst bool) {
	if h.Time < a.date { // The clocks were set back.
		*a = newArrears(h.Time)
	}
	gap := h.Time.Sub(a.date)
	if isFirst || isOutage(charter, gap) {
		a.patientUntil = h.Time.Add(timing.RememberAgesFor)
	}
	if a.dated && isOutage(charter, gap) {
		a.resumed = resumption{h.Time, a.sinceOutages(charter)}
		if a.overflows(charter, h.Time) {
			a.wide, a.wideUntil = a.lost()+gap, h.Time.Add(2*timing.LongestBacklog)
			clear(a.floods) // A backlog may have been taken for one meanwhile.
		}
		// A client stays away for no longer than it was turned away.
		a.outages, a.drainsFrom = a.outagesAt(charter, h.Time), max(a.drainsFrom, h.Time.Add(min(gap, timing.RememberAgesFor)))
	}
	a.date, a.dated = h.Time, true
	for name := range a.floods {
		if a.floods[name]--; a.floods[name] == 0 {
			delete(a.floods, name)
		}
	}
}

// RecalledBlocks is how many of its last headers a node goes through when it starts. That is long enough to make up any outage that a share covers, several times over.
const RecalledBlocks = 2000

// Recall finds the outages that a node's last headers show, oldest first, since their backlog outlasts a restart.
// It also takes the buckets from them, or a flood would have a new burst at each restart. It charges no ledger.
func (s *Shares) Recall(headers []*chain.Header) {
	if len(headers) == 0 {
		return
	}
	past, inForce := NewShares(s.charter, s.registry), s.registry().Hash()
	for _, h := range headers {
		if past.Commit(h, nil); h.Registry.InForce != inForce {
			clear(past.buckets) // Its blobs were judged by other shares, and would empty a smaller bucket.
		}
	}
	s.takeUp(past)
}

// Inherit is [Shares.Recall] from the shares of an earlier replica. It reports false unless those have been charged up to a tip.
func (s *Shares) Inherit(past *Shares, tip chain.Anchor) bool {
	if past.last == nil || past.last.Height != tip.Height {
		return false
	}
	s.takeUp(past)
	return true
}

func (s *Shares) takeUp(past *Shares) {
	s.now, s.buckets = past.now, past.buckets
	if SealsAtOnce(past.charter) {
		s.capacity.proof.turn = max(s.capacity.proof.turn, past.capacity.proof.turn)
	}
	a, was := &s.arrears, &past.arrears
	a.date, a.dated, a.resumed = was.date, true, was.resumed
	a.outages, a.drainsFrom, a.doubted, a.wide, a.wideUntil = was.outages, was.drainsFrom, was.doubted, was.wide, was.wideUntil
}

func isOutage(charter *chain.Charter, gap time.Duration) bool {
	return gap > charter.BlockInterval.Duration+timing.CutOffAfter
}

// outagesAt returns [arrears.outages] if no block comes until some date. No one outage counts for more than a share covers.
func (a *arrears) outagesAt(charter *chain.Charter, at chain.Time) time.Duration {
	if gap := at.Sub(a.date); isOutage(charter, gap) {
		return a.outages + min(gap, timing.LongestBacklog)
	}
	return a.outages
}

// overflows reports whether the outages may have left a backlog of over [timing.LongestBacklog], if no block comes until some date.
func (a *arrears) overflows(charter *chain.Charter, at chain.Time) bool {
	gap := at.Sub(a.date)
	return isOutage(charter, gap) && a.outages+gap > timing.LongestBacklog+timing.LongestHeight(charter.BlockInterval.Duration)
}

// lost returns how much time the outages have taken whose backlog may still be there.
func (a *arrears) lost() time.Duration {
	if a.date < a.wideUntil {
		return max(a.wide, a.outages)
	}
	return a.outages
}

// sinceOutages returns for how long a backlog may have gone on growing after each of those outages, in all: until its client returned, and through Byzantine nodes' blocks.
// That is no more than the outages took, since a client stays away for no longer than it was turned away, and honest blocks make up for Byzantine nodes'.
func (a *arrears) sinceOutages(charter *chain.Charter) time.Duration {
	return min(a.resumed.since+min(a.date.Sub(a.resumed.at), timing.RememberAgesFor+mostDoubted*charter.BlockInterval.Duration), a.lost())
}

// longestWait returns from how long a time a namespace that keeps within its share may have posts waiting, if no block comes until some date.
// That is the outages and the time after each. If they add up to more than a ledger covers, the time that clients have to return counts in advance.
func (a *arrears) longestWait(charter *chain.Charter, name chain.Namespace, at chain.Time) time.Duration {
	since := a.sinceOutages(charter)
	switch {
	case !a.dated:
		return timing.LongestBacklog
	case a.overflows(charter, at):
		return a.lost() + since + at.Sub(a.date) + timing.RememberAgesFor
	case a.date < a.wideUntil:
		return a.lost() + since + timing.RememberAgesFor
	case a.ledger(charter, name, a.date).older > 0:
		return max(a.wide, a.outages, timing.LongestBacklog) + since + timing.RememberAgesFor
	}
	return max(timing.LongestBacklog, a.outagesAt(charter, at)+since)
}

// end takes the rest of that block. drawn is the turns of its blobs that only a ledger has paid for.
func (a *arrears) end(charter *chain.Charter, h *chain.Header, hadSlack bool, drawn []time.Duration) {
	switch {
	case !hadSlack || len(drawn) > 0:
		a.doubted = min(a.doubted+1, mostDoubted)
	case h.Time < a.drainsFrom:
	case a.doubted > 0:
		a.doubted--
	default:
		a.makeUp(charter.BlockInterval.Duration)
	}
	switch {
	case len(drawn) > 0:
		a.turn, a.lull = slices.Min(drawn), nil
	case h.Time < a.patientUntil:
		a.lull = nil
	case hadSlack:
		if a.lull == nil {
			a.lullBegan = h.Time
		}
		if a.lull.Add(h.Proposer); charter.IncludesHonest(charter.Power(a.lull)) {
			a.settled, a.lull = max(a.settled, a.lullBegan.Add(-travelTime-travelBlocks*charter.BlockInterval.Duration)), nil
			a.makeUp(a.outages)
		}
	}
}

// makeUp takes some time off the outages. Once none is left, nobody is owed older tokens.
func (a *arrears) makeUp(d time.Duration) {
	if a.outages = max(0, a.outages-d); a.outages == 0 {
		for name, l := range a.ledgers {
			l.older = 0
			a.ledgers[name] = l
		}
	}
}

// ledger returns a share's as of some date, without the tokens that it has forgotten.
func (a *arrears) ledger(charter *chain.Charter, name chain.Namespace, at chain.Time) ledger {
	l := a.ledgers[name]
	if earliest := max(a.settled, at.Add(-timing.LongestBacklog)); l.paidTo < earliest {
		l.older = max(l.older, min(l.older+earliest.Sub(max(l.paidTo, a.settled)), a.outagesAt(charter, at)-timing.LongestBacklog))
		l.paidTo, l.rest = earliest, 0
	}
	l.turn = max(l.turn, a.turn)
	return l
}

// pay charges a ledger for one blob. If the bucket has not paid too, that takes a turn, which it returns.
func (a *arrears) pay(charter *chain.Charter, name chain.Namespace, period time.Duration, weight int, alone bool) (turn time.Duration) {
	l, cost := a.ledger(charter, name, a.date), costOf(weight, period)
	if lacking := l.lacks(charter, period, 0, a.date); lacking > 0 {
		old := min(lacking, l.older, cost)
		l.older, cost = l.older-old, cost-old
	}
	l.paidTo, l.rest = l.paidTo.Add((l.rest + cost).Truncate(time.Millisecond)), (l.rest+cost)%time.Millisecond
	if turn = l.turn; alone {
		l.turn += costOf(weight, period)
	}
	a.ledgers[name] = l
	return turn
}

// lacks returns how much a ledger is short of a token after some weight, at some date, without its older tokens.
func (l ledger) lacks(charter *chain.Charter, period time.Duration, ahead int, at chain.Time) time.Duration {
	return costOf(ahead+charter.Weight(1)-burstBlocks*charter.MaxBlockBytes(), period) - (at.Sub(l.paidTo) - l.rest)
}

// owes reports whether a registered namespace's ledger has a token left after some weight, at some date.
func (s *Shares) owes(name chain.Namespace, ahead int, at chain.Time) bool {
	if name == "" || s.rate(name) == 0 {
		return false
	}
	l := s.arrears.ledger(s.charter, name, at)
	return l.lacks(s.charter, s.rate(name).Period(), ahead, at) <= l.older
}

// Has reports whether a namespace has a token left after some weight, as of the last block.
func (s *Shares) Has(name chain.Namespace, ahead int) bool {
	return s.HasAt(name, ahead, s.arrears.date)
}

// HasAt is [Shares.Has] at a later date. That is so for every post within its share that has waited through no outage of over [timing.LongestBacklog].
func (s *Shares) HasAt(name chain.Namespace, ahead int, at chain.Time) bool {
	_, inBucket := s.within(name, ahead, 0)
	return inBucket || (!s.IsFlood(name) || s.arrears.overflows(s.charter, at)) && s.owes(name, ahead, max(at, s.arrears.date))
}

// LargestBacklog returns how much weight a registered namespace that keeps within its share may
// have waiting at some date. It does not go by the tokens, on which a node that has restarted would differ.
func (s *Shares) LargestBacklog(name chain.Namespace, at chain.Time) int {
	charter, at := s.charter, max(at, s.arrears.date)
	age := min(max(0, at.Sub(charter.Time)), s.arrears.longestWait(charter, name, at), s.longestProved()) + 2*charter.ClockBound.Duration
	return burstBlocks*charter.MaxBlockBytes() + Earned(charter, s.rate(name), age)
}

// longestProved returns for how long a backlog a proof has room: the time in which all shares together earn [provedBlobs],
// and on a fast chain still a few outages. After outages that add up to more, no flood can be proved.
func (s *Shares) longestProved() time.Duration {
	reserved := max(s.registry().Reserved(), chain.BlobPerSecond/1000) // The time could otherwise overflow.
	return max(4*timing.LongestBacklog, provedBlobs*reserved.Period())
}

// NoteFlood takes the proof that a registered namespace has more waiting than that. For [floodBlocks] it then has only its bucket.
// The proof is void while the namespace's own backlog may be from outages that add up to more than [Shares.longestProved].
func (s *Shares) NoteFlood(name chain.Namespace) {
	if a := &s.arrears; a.longestWait(s.charter, name, a.date) <= s.longestProved() {
		a.floods[name] = floodBlocks
	}
}

// IsFlood reports whether a namespace has lately been proved to be one.
func (s *Shares) IsFlood(name chain.Namespace) bool { return s.arrears.floods[name] > 0 }
