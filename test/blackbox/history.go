//go:build linux

package main

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"
)

// history is a record, indexed. Whatever a node must have known is reckoned from when a request began,
// and whatever it may have known from when the answer came, so no delay of the recorder's can make a true answer false.
type history struct {
	*Setup
	of     map[string][]*Line // by kind, in the order of their ends
	events map[string][]*Line // faults and changes of disks, by node; those of the whole network under ""
	claims map[string][]claim // by node
	end    *Line

	chain  []*Block // by height: the first certified block that was served. Height 0 stands for the genesis
	served []*Line  // the line that has that block
	seen   []float64
	copies map[string][]place // by commitment, oldest first
}

type place struct {
	Ref
	height uint64
}

// claim is the most that a node had reported of its present disk when a line ended.
type claim struct {
	line             *Line
	disk             *Line // the wipe or restore that made that disk, if any
	height, earliest uint64
}

func newHistory(lines []*Line) *history {
	h := &history{Setup: new(*lines[0].Setup), end: lines[len(lines)-1], of: map[string][]*Line{}, events: map[string][]*Line{}, claims: map[string][]claim{}, copies: map[string][]place{}}
	lines = slices.SortedStableFunc(slices.Values(lines), func(a, b *Line) int { return cmp.Compare(a.T1, b.T1) })
	for _, l := range lines {
		if l.Kind == "charter" && l.Charter != nil {
			h.Charters = append(slices.Clip(h.Charters), l.Charter)
		}
	}
	first := map[uint64]*Line{}
	for _, l := range lines {
		h.of[l.Kind] = append(h.of[l.Kind], l)
		if l.Kind == "fault" || l.Kind == "disk" {
			h.events[l.Node] = append(h.events[l.Node], l)
		}
		if len(l.Blocks) == 1 && first[l.Blocks[0].Height] == nil && h.certified(l.Blocks[0]) {
			first[l.Blocks[0].Height] = l
		}
	}
	h.chain, h.served, h.seen = []*Block{{Hash: h.GenesisHash, Time: h.Start}}, lines[:1:1], []float64{0}
	for height := uint64(1); first[height] != nil; height++ {
		h.chain, h.served = append(h.chain, first[height].Blocks[0]), append(h.served, first[height])
		for _, ref := range h.chain[height].Blobs {
			h.copies[ref.Commitment] = append(h.copies[ref.Commitment], place{ref, height})
		}
	}
	for _, l := range lines {
		height := l.reports()
		for len(h.seen) <= int(min(height, h.top())) {
			h.seen = append(h.seen, l.T1)
		}
		if disk := h.diskAt(l.Node, l.T0); height > 0 && h.isFromDisk(l) && !l.Command && l.Node != proxy && disk == h.diskAt(l.Node, l.T1) {
			before := h.claimed(l.Node, l.T1)
			now := claim{l, disk, max(height, before.height), before.earliest}
			if l.Status != nil {
				now.earliest = max(now.earliest, l.Status.Earliest)
			}
			h.claims[l.Node] = append(h.claims[l.Node], now)
		}
	}
	return h
}

// isFromDisk reports whether an answer says that its node holds the highest block that it names. A follower
// gives receipts, and what they lead to, from certified headers. So only its status, its latest block and its events say that.
func (h *history) isFromDisk(l *Line) bool {
	charter := h.Charters.at(l.reports())
	return charter == nil || h.isMember(charter, l) || l.Status != nil || l.What == "latest" || l.What == "events" || l.What == "all"
}

// isMember reports whether a line is from a validator of a charter. One that has got a new home is a follower until a charter has its new name.
func (h *history) isMember(charter *Charter, l *Line) bool {
	i := charter.index(l.Node)
	isRenewed := slices.ContainsFunc(h.of["renewal"], func(r *Line) bool { return r.Node == l.Node && r.T1 <= l.T0 })
	return i >= 0 && !(isRenewed && charter.Validators[i].Name == l.Node)
}

// reports returns the highest height that an answer calls committed.
func (l *Line) reports() (height uint64) {
	if l.Status != nil {
		height = l.Status.Height
	}
	for _, receipt := range l.Receipts {
		height = max(height, receipt.Height)
	}
	for _, e := range l.Events {
		height = max(height, e.Height)
	}
	for _, b := range l.Blocks {
		height = max(height, b.Height)
	}
	return height
}

func (h *history) top() uint64 { return uint64(len(h.chain) - 1) }

func (h *history) at(date time.Time) float64 { return date.Sub(h.Start).Seconds() }

// date returns when a block was made, which for one that wrong clocks have dated is earlier than it says.
func (h *history) date(height uint64) float64 {
	return h.at(h.chain[height].Time) - h.misdated(height)
}

// retention returns that of a block's charter, in seconds.
func (h *history) retention(height uint64) float64 {
	return cmp.Or(h.Charters.at(max(height, 1)).Window, h.Retention)
}

func (h *history) windowEnd(height uint64) float64 { return h.date(height) + h.retention(height) }

// known returns the highest height that some client had been told of before a time.
func (h *history) known(t float64) uint64 {
	return uint64(max(sort.Search(len(h.seen), func(i int) bool { return h.seen[i] > t }), 1) - 1)
}

// possible returns the highest height that can have been committed by a time, allowing for the clock bound.
func (h *history) possible(t float64) uint64 {
	return uint64(max(sort.Search(len(h.chain), func(i int) bool { return h.date(uint64(i)) > t+0.5 }), 1) - 1)
}

// expired applies promise W3 to a block, as of a later one. It says that a blob may be refused, and not that it must be.
func (h *history) expired(height, tip uint64) bool {
	if height+1 >= tip {
		return false
	}
	next, last, window := h.chain[height+1], h.chain[tip], 1000*h.retention(height)
	return float64(last.Elapsed-next.Elapsed) > window && float64(last.Uptime-next.Uptime) > 0.9*window && float64(tip-height-1) > 0.9*h.retention(height)
}

// overdue reports whether a block's blobs must be refused as of a later block, by the rule in docs/promises.md.
// It counts the uptime itself, so that headers which understate it excuse nothing. The interval is a second.
// Nothing more is due once clocks have gone ahead, since the pause that follows outlasts the run.
func (h *history) overdue(height, tip uint64) bool {
	if wrong := h.wrongClocks(); wrong != nil {
		tip = min(tip, h.known(wrong.T0))
	}
	if height+1 >= tip {
		return false
	}
	const interval, tenIntervals, clockBound = 1000, 10_000, 500
	window := int64(1000 * h.retention(height))
	longestStep := min(tenIntervals, interval+int64(100*h.Retention))
	var uptime int64
	for i := height + 1; i < tip; i++ {
		step := h.chain[i+1].Elapsed - h.chain[i].Elapsed
		if step > longestStep {
			step = interval
		}
		if h.chain[i+1].Round >= 2 {
			step = min(step, 1000)
		}
		uptime += min(step, 2*interval)
	}
	margin := window/99 + 2*interval + 3*clockBound
	return uptime > window+margin && float64(tip-height-1) > 0.9*h.retention(height) // The elapsed time is never less than the uptime.
}

// claimed returns what a node had reported of its present disk before a time.
func (h *history) claimed(node string, t float64) claim {
	all := h.claims[node]
	if i := sort.Search(len(all), func(i int) bool { return all[i].line.T1 > t }); i > 0 && all[i-1].disk == h.diskAt(node, t) {
		return all[i-1]
	}
	return claim{}
}

// mayLack reports whether a node said that it was filling above a height, in its last status before a request or in its first after that began.
func (h *history) mayLack(l *Line, height uint64) bool {
	all := h.of["status"]
	i := sort.Search(len(all), func(i int) bool { return all[i].T1 > l.T0 })
	for _, step := range []int{-1, 1} {
		j := i + min(step, 0)
		for 0 <= j && j < len(all) && (all[j].Node != l.Node || all[j].Status == nil) {
			j += step
		}
		if 0 <= j && j < len(all) && all[j].Status.Filling != nil && all[j].Status.Filling.WholeFrom > height {
			return true
		}
	}
	return false
}

func (h *history) diskAt(node string, t float64) *Line {
	return h.during(node, 0, t, "wipe", "restore")
}

// during returns the last event of some kinds, or of any, that touches a period at a node.
func (h *history) during(node string, from, to float64, kinds ...string) *Line {
	for _, e := range slices.Backward(h.events[node]) {
		if e.T0 <= to && e.T1 >= from && (kinds == nil || slices.Contains(kinds, e.What)) {
			return e
		}
	}
	return nil
}

// cutOff returns the times in which a node was cut off, or its chain had no quorum.
func (h *history) cutOff(node string) []*Line {
	return filter(slices.Concat(h.events[node], h.events[""]), func(e *Line) bool { return e.What == "cut" || e.What == "outage" })
}

// covering returns a span that covers a whole period.
func covering(spans []*Line, from, to float64) *Line {
	if i := slices.IndexFunc(spans, func(s *Line) bool { return s.T0 <= from && to <= s.T1 }); i >= 0 {
		return spans[i]
	}
	return nil
}

// behind returns the wipe or restore from which a node had not yet caught up when a request began.
func (h *history) behind(l *Line) *Line {
	if disk := h.diskAt(l.Node, l.T0); disk != nil && !l.Command && h.claimed(l.Node, l.T0).height < h.known(disk.T0) {
		return disk
	}
	return nil
}

// starved returns for how many seconds of a period the machine was short of CPU.
func (h *history) starved(from, to float64) (seconds float64) {
	for _, s := range slices.Backward(h.of["starved"]) {
		if begin := max(s.T0, from); begin < min(s.T1, to) {
			seconds, to = seconds+min(s.T1, to)-begin, begin
		}
	}
	return seconds
}

// heights returns where a commitment is in a namespace, or in any if that is empty.
func (h *history) heights(ns, commitment string) (all []uint64) {
	for _, p := range h.copies[commitment] {
		if ns == "" || p.Namespace == ns {
			all = append(all, p.height)
		}
	}
	return all
}

// newest returns the last of some heights that is not above a limit, or 0.
func newest(heights []uint64, limit uint64) (height uint64) {
	for _, h := range heights {
		if h <= limit {
			height = h
		}
	}
	return height
}

// oldestPiece returns the height from which the window of a post's receipt counts, or 0 if a piece is not in the chain.
func (h *history) oldestPiece(l *Line) uint64 { return h.oldestPieceBy(l, l.reports()) }

// oldestPieceBy is oldestPiece for a manifest at some height.
func (h *history) oldestPieceBy(l *Line, height uint64) uint64 {
	oldest := uint64(math.MaxUint64)
	for _, piece := range l.Blobs {
		oldest = min(oldest, newest(h.heights(l.NS, piece), height))
	}
	return oldest
}

// byClient groups lines by their client, each in the order in which they began.
func byClient(lines []*Line) (groups [][]*Line) {
	lines = slices.SortedStableFunc(slices.Values(lines), func(a, b *Line) int { return cmp.Compare(a.T0, b.T0) })
	index := map[int]int{}
	for _, l := range lines {
		if _, ok := index[l.Client]; !ok {
			index[l.Client], groups = len(groups), append(groups, nil)
		}
		groups[index[l.Client]] = append(groups[index[l.Client]], l)
	}
	return groups
}
