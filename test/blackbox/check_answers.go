//go:build linux

package main

// These checks are about the truth of what clients were told.

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// lingering is how many seconds after the chain has expired a blob a node that lags may still serve it.
const lingering = 10

// wordLasts is how many seconds a quorum's word lets a node answer reads by height, and one more for a cut to take effect.
const wordLasts = 16

var problems = map[int]string{400: "invalid", 401: "unauthorized", 403: "forbidden", 404: "not_found", 409: "stale", 410: "expired", 413: "too_large", 429: "overloaded", 503: "unavailable", 504: "pending"}

// refused reports whether an answer says that nothing was taken. So does a command that has failed with exit code 1.
func (l *Line) refused() bool {
	return slices.Contains([]int{400, 401, 403, 413, 429}, l.Code) || l.Command && l.Code == 500
}

// form checks what every answer has in common.
func (v *verdict) form(l *Line) {
	if l.Code != 0 && l.Code != 200 && !l.Command {
		named := l.Problem == problems[l.Code]
		if l.Kind == "append" && l.Code == 409 {
			named = l.Problem == "fenced" || l.Problem == "conflict"
		}
		v.expect(named && l.Problem != "" && l.Cache == "no-store", "W13", "an error has the wrong code, or may be cached", l)
	}
	if l.What == "nitro" && l.Code != 0 && l.Code != 200 {
		v.answer(!strings.Contains(l.Detail, "certificate validation failed"), "L5", "Nitro was told to skip a batch", l)
		last := v.claimed(l.Node, l.T0)
		waited := l.Fallback > 0 && l.T1-v.date(min(last.height, v.top())) >= l.Fallback
		v.answer(waited || !strings.Contains(l.Detail, "requests fallback"), "L6", "Nitro was told to fall back too soon (like bug 12, if the node was rebuilding)", l, last.line)
	}
}

// inChain reports whether a receipt is borne out by a block that existed when it was given.
func (v *verdict) inChain(receipt Receipt, l *Line) bool {
	if receipt.Height > v.possible(l.T1) || !slices.Contains(v.heights(receipt.Namespace, receipt.Commitment), receipt.Height) {
		return false
	}
	b := v.chain[receipt.Height]
	ref := receipt.ref()
	proved := l.Command || l.T1 > v.windowEnd(b.Height) || v.damaged(l.Node, b.Height, l.T1) // Only these may lack a path.
	if receipt.Path != nil {
		proved = b.proves(ref, receipt.Index, *receipt.Path)
	}
	return receipt.BlockHash == "" || receipt.Index < len(b.Blobs) && b.Blobs[receipt.Index] == ref && proved &&
		(v.at(receipt.ExpiresAt) > v.windowEnd(b.Height)-0.002 || b.Doubt.Left > 0 && v.misdated(b.Height) > 0)
}

// retryWindow returns that of a block, in milliseconds.
func (v *verdict) retryWindow(height uint64) int64 {
	return int64(1000 * min(3600, v.retention(height)))
}

func (v *verdict) posts() {
	alone := map[string]map[string]bool{} // for each blob, the company in which it was posted
	for _, l := range v.of["post"] {
		for _, blob := range l.Blobs {
			if alone[l.NS+blob] == nil {
				alone[l.NS+blob] = map[string]bool{}
			}
			alone[l.NS+blob][strings.Join(l.Blobs, "")] = true
		}
	}
	payloads := map[string]*Line{}
	for _, l := range v.of["post"] {
		v.form(l)
		switch {
		case l.Code == 0:
		case l.Tag == "astray":
			v.answer(l.Code != 200, "C1", "a command took a receipt from another chain than that of its genesis", l)
		case v.wantedToken(l):
		case l.Bad == "rival":
			v.answer(l.Code != 200, "R3", "two registries with one number were accepted", l)
		case l.Bad == "abandoned":
			v.answer(l.Code != 200, "R1", "a registry of blocks that were given up was committed again (like bug 320)", l)
		case l.Bad != "":
			v.answer(l.Code != 200, "P5", "a post that must be refused was accepted", l)
		case l.Code == 403 && v.revoking(l):
		case l.Code == 409:
			at := newest(v.heights(l.NS, l.Blobs[0]), v.top())
			v.answer(l.T1 > v.windowEnd(at), "R3", "a committed registry got 409 before its receipt expired", l, v.served[at])
		case l.Code != 200:
			v.refusal(l)
		case l.What == "restore": // Its answer has no receipt.
			v.answer(newest(v.heights(l.NS, l.Blobs[0]), v.possible(l.T1)) > 0, "B2 L4", "a restore was confirmed, and is not in the chain", l)
		case l.Sum != "":
			oldest := v.oldestPiece(l)
			whole := len(l.Receipts) == 1 && v.inChain(l.Receipts[0], l) && oldest > 0
			v.answer(whole, "B2 L1 U3", "a payload's receipt is not borne out by the chain", l)
			if first := payloads[l.NS+l.Sum]; whole && first != nil && v.chain[v.possible(l.T1)].Elapsed-v.chain[v.oldestPiece(first)].Elapsed < v.retryWindow(v.oldestPiece(first)) {
				v.answer(first.Receipts[0].Commitment == l.Receipts[0].Commitment, "L1", "a payload got another receipt within its retry window", l, first)
			} else if whole {
				payloads[l.NS+l.Sum] = l
			}
		default:
			v.receipts(l, func(blob string) bool { return len(alone[l.NS+blob]) == 1 })
		}
	}
}

func (v *verdict) wantedToken(l *Line) bool {
	return l.Code == 401 && slices.ContainsFunc(v.of["tokens"], func(s *Line) bool { return s.What == l.Node && s.T0 <= l.T1 && l.T0 <= s.T1 })
}

// refusal judges the error that a valid post got.
func (v *verdict) refusal(l *Line) {
	final := l.refused() && l.Code != 429 && l.Code != 500 || l.Code == 404 || l.Code == 410
	if l.Code == 400 { // A signature may have ended.
		lifetime := min(60_000, v.retryWindow(0)/2)
		final = l.SignedAt == nil || v.chain[v.possible(l.T1)].Elapsed-*l.SignedAt < lifetime
	}
	change := slices.IndexFunc(v.of["change"], func(c *Line) bool { return c.NS == l.NS && l.T0 < c.T1+2 })
	if change >= 0 && v.during(l.Node, l.T0, l.T1) == nil {
		return // A healthy node may be a moment behind the one that told the operator of the change.
	}
	why, state := fmt.Sprintf("a valid post got %d", l.Code), v.statusBefore(l)
	if l.Code == 403 && state != nil && state.Status.State == "live" && v.behind(l) == nil {
		why += " from a node that still called itself live (like bug 10)"
	} else if l.Code == 403 {
		why += " from a node that was not live (like bug 10)"
	} else if l.Code == 400 && l.T1-l.T0 >= 20 {
		why += " after its upload had stopped for 20 s (like bug 79)"
	}
	v.answer(!final, "P6", why, l, state)
}

func (v *verdict) statusBefore(l *Line) *Line {
	all := v.of["status"]
	i, _ := slices.BinarySearchFunc(all, l.T0, func(s *Line, t float64) int { return cmp.Compare(s.T1, t) })
	for _, s := range slices.Backward(all[:i]) {
		if s.Node == l.Node {
			return s
		}
	}
	return nil
}

// receipts judges the 200 of a blob or a batch. alone says whether a blob was never posted in other company.
func (v *verdict) receipts(l *Line, alone func(blob string) bool) {
	ids := "B2 U3" + map[string]string{"altda": " L4", "nitro": " L4", "registry": " R3"}[l.What]
	borneOut := slices.EqualFunc(l.Receipts, l.Blobs, func(r Receipt, blob string) bool {
		return r.Commitment == blob && r.Namespace == l.NS && v.inChain(r, l)
	})
	if v.answer(borneOut, ids, "a receipt is not borne out by the chain", l); !borneOut {
		return
	}
	for _, receipt := range l.Receipts {
		age := v.chain[v.known(l.T0-stale)].Elapsed - v.chain[receipt.Height].Elapsed
		v.answer(age <= v.retryWindow(receipt.Height) || l.What == "registry" || v.amidWrongClocks(l), "P2", "a post after the retry window got the old receipt", l)
	}
	if batch := filter(l.Receipts, func(r Receipt) bool { return alone(r.Commitment) }); len(batch) > 1 {
		together := slices.IsSortedFunc(batch, func(a, b Receipt) int { return a.Index - b.Index }) && !slices.ContainsFunc(batch, func(r Receipt) bool { return r.Height != batch[0].Height })
		v.answer(together, "P3", "a batch was split or reordered", l)
	}
}

// slots wants for each blob in the chain a request that may have put it there.
func (v *verdict) slots() {
	tries := map[string][]*Line{}
	for _, l := range v.of["post"] {
		for _, blob := range l.Blobs {
			tries[l.NS+blob] = append(tries[l.NS+blob], l)
		}
		if l.Sum != "" {
			manifest := fmt.Sprint(l.NS, manifestSize(l.NS, len(l.Blobs)))
			tries[manifest] = append(tries[manifest], l)
		}
	}
	explained := func(key string, height uint64) bool {
		return slices.ContainsFunc(tries[key], func(l *Line) bool {
			return l.Bad == "" && !l.refused() && l.T0 <= v.seen[height] && (l.Code != 200 || height <= l.reports() || l.What == "restore" && height <= v.possible(l.T1)) &&
				(l.CommitsBy.IsZero() || !v.chain[height].Time.After(l.CommitsBy))
		})
	}
	for _, l := range v.of["post"] {
		var culprit *Line
		for _, blob := range l.Blobs {
			for _, height := range v.heights(l.NS, blob) {
				if l.T0 <= v.seen[height] && !explained(l.NS+blob, height) && (l.What != "registry" || l.Bad != "") {
					culprit = v.served[height]
				}
			}
		}
		switch {
		case l.refused() && l.Command:
			v.answer(culprit == nil, "C2", "a post is in the chain, although its command's exit code says that no node has it (like bug 80 if it was astray, or 94 if unprinted)", l, culprit)
		case l.refused():
			v.answer(culprit == nil, "P1", "a post that was refused is in the chain", l, culprit)
		case !l.CommitsBy.IsZero():
			v.answer(culprit == nil, "P4", "a post was committed after its commits_by", l, culprit)
		case l.Code == 200:
			v.answer(culprit == nil, "P2", "a post took another slot after its receipt", l, culprit)
		}
	}
	for height, b := range v.chain {
		for _, ref := range b.Blobs {
			if ref.Epoch > 0 { // readLogbook judges those, and who sent a piece.
				continue
			}
			lawful := func(l *Line) bool { return l.Bad == "" }
			posted := slices.ContainsFunc(tries[ref.Namespace+ref.Commitment], lawful) || slices.ContainsFunc(tries[fmt.Sprint(ref.Namespace, ref.Size)], lawful)
			v.expect(posted || ref.Piece || ref.Namespace == framed || ref.Namespace == "_charter" && v.of["charter"] != nil || ref.Namespace == "_registry" && tries[ref.Namespace+ref.Commitment] == nil, "P5", "a block has a blob that no writer posted", v.served[height])
			if ref.Manifest && ref.Namespace != framed {
				whole := slices.ContainsFunc(tries[fmt.Sprint(ref.Namespace, ref.Size)], func(l *Line) bool { return v.hasPieces(b, l) && l.T0 <= v.seen[height] })
				v.expect(whole, "L1", "a block has a marked manifest, and no payload of that size has all its pieces there or in the retry window before", v.served[height])
			}
			all := v.heights(ref.Namespace, ref.Commitment)
			before := newest(all, b.Height-1)
			once := len(slices.Compact(slices.Clone(all))) == len(all) && (before == 0 || b.Elapsed-v.chain[before].Elapsed >= v.retryWindow(before))
			v.expect(once, "P2", "a blob took a second slot within the retry window", v.served[before], v.served[height])
		}
	}
}

// hasPieces reports whether each piece of a payload is in a block or in the retry window before it.
func (v *verdict) hasPieces(b *Block, l *Line) bool {
	return !slices.ContainsFunc(l.Blobs, func(piece string) bool {
		at := newest(v.heights(l.NS, piece), b.Height)
		return at == 0 || b.Elapsed-v.chain[at].Elapsed > v.retryWindow(at)
	})
}

// tokenShare is how many blobs a token may have waiting. The node may have signed so many when it is revoked.
const tokenShare = 12

func (v *verdict) revocations() {
	for _, revoke := range v.of["revoke"] {
		for _, l := range filter(v.of["post"], func(l *Line) bool { return l.Tag == "revoked" }) {
			late := filter(l.Blobs, func(piece string) bool { return newest(v.heights(l.NS, piece), v.top()) > v.possible(revoke.T1) })
			v.expect(len(late) <= tokenShare, "P9", "a node went on signing for a token that was revoked (like bug 86)", l, revoke)
		}
	}
}

func (v *verdict) reads() {
	payloads, promised := map[string]*Line{}, map[uint64]float64{} // a post of each manifest; the latest expires_at of each height
	for _, l := range v.of["post"] {
		for _, receipt := range l.Receipts {
			from := receipt.Height
			if l.Sum != "" {
				from = v.oldestPiece(l)
				payloads[receipt.Commitment] = l
			}
			promised[from] = max(promised[from], v.at(receipt.ExpiresAt))
		}
	}
	for _, l := range v.of["unasked"] {
		v.answer(l.Code != 200, "W4", "a node served a block that was given up, without stale=true (like bug 5015)", l)
	}
	for _, l := range v.of["read"] {
		if l.Command && l.What == "events" {
			v.expect(l.Code == 200 && l.reports() >= v.known(l.T1-deadline), "C5", "barge watch ended, or fell a minute behind", l)
		}
		if v.form(l); l.Code == 0 || l.Code == 429 || v.possible(l.T1) == v.top() && l.Tag != "final" {
			continue // Near the end, the record lacks the blocks by which to judge.
		}
		if !l.Command {
			wellFormed := slices.Contains([]int{200, 404, 410, 503}, l.Code)
			v.answer(wellFormed && l.What != "malformed" || l.Code == 400 && l.What == "malformed", "W13", "a read got a status that does not fit it", l)
		}
		if l.What != "malformed" && l.What != "latest" && l.What != "registry" {
			t := v.target(l)
			if l.Sum != "" {
				t.payload = payloads[l.Key]
			}
			v.lookup(l, t, promised)
		}
		v.freshness(l)
		if l.Code == 200 {
			v.sequence(l)
		}
	}
}

// target is what a read asks for.
type target struct {
	heights []uint64 // where the chain has it
	payload *Line    // a post of it, if it is one
	sum     string   // of its bytes, if it has any
	ids     string   // the promises of its route
}

// windowFrom returns the height from which the window of one copy counts. A payload that is posted again has the same manifest, and each copy has its own oldest piece.
func (v *verdict) windowFrom(t target, height uint64) uint64 {
	if t.payload == nil {
		return height
	}
	return cmp.Or(v.oldestPieceBy(t.payload, height), height)
}

func (v *verdict) target(l *Line) target {
	t := target{sum: cmp.Or(l.Sum, l.Key)}
	switch l.What {
	case "hash", "payload":
		t.heights = v.heights("", l.Key)
	case "receipt":
		t.heights, t.sum = v.heights("", l.Key), ""
	case "altda", "nitro":
		t.heights, t.ids = filter(v.heights(l.NS, l.Key), func(height uint64) bool { return height == l.Height }), " L4"
	case "place":
		if l.Height <= v.top() && l.Index < len(v.chain[l.Height].Blobs) {
			t.heights, t.sum = []uint64{l.Height}, v.chain[l.Height].Blobs[l.Index].Commitment
		}
	default:
		t.heights, t.sum = []uint64{l.Height}, ""
	}
	if l.Sum != "" {
		t.ids += " L1"
	}
	return t
}

// lookup judges the status and the bytes that a read got.
func (v *verdict) lookup(l *Line, t target, promised map[uint64]float64) {
	saved, maybe, node := newest(t.heights, v.known(l.T0)), newest(t.heights, v.possible(l.T1)), v.claimed(l.Node, l.T0)
	if l.Command {
		node = claim{}
	}
	if v.damaged(l.Node, v.windowFrom(t, maybe), l.T1) && l.Code == 200 {
		t.ids += " D2"
	}
	if wrong := v.wrongClocks(); wrong != nil && l.T0 > wrong.T0 && t.sum != "" && (l.Code == 200 || l.Code == 410) {
		t.ids += " K2"
	}
	switch {
	case l.Code == 200 && t.sum != "", l.Code == 200 && l.What == "place":
		v.answer(maybe > 0 && l.Got == t.sum, "B5"+t.ids, "a read gave bytes that are not those committed", l)
		from := v.windowFrom(t, maybe)
		ordinary := maybe > 0 && !v.keeps(l.Node, l.T1)
		gone := ordinary && (from < node.earliest || v.overdue(from, v.known(l.T0-lingering)))
		v.answer(!gone || l.Command, "B5", "a blob was served over 10 s after its window (like bug 19, if the node had restarted)", l, node.line)
		tip := v.known(l.T0 - lingering)
		late := ordinary && v.expired(from, tip) && v.date(tip) > v.windowEnd(from) // Wrong clocks make the chain's own time run ahead.
		if ordinary && v.knowsAge(l, from) {
			v.expect(!late || l.Command, "B5", "a blob was served over 10 s after it had expired by W3, at a node that knew its age (like bug 157 or 1202)", l, node.line)
		} else {
			v.expect(!late || l.Command, lateExpiry, "a blob was served over 10 s after it had expired by W3, at a node that could not know its age", l, node.line)
		}
		if age := -1.0; (l.What == "place" || l.What == "altda") && maybe > 0 {
			fmt.Sscanf(l.Cache, "public, max-age=%f", &age)
			v.expect(age <= max(0, v.at(v.chain[maybe].Time)+v.retention(maybe)-l.T0+0.5), "W13", "a cache may keep a blob past its expires_at", l)
			v.expect(age <= 15, "W13", "a cache may keep what a height or a pointer names for over 15 s (like bug 325 or 411)", l)
		}
	case l.Code == 404:
		ids := "W1" + strings.Replace(t.ids, "L4", "L4 L5", 1)
		v.answer(saved == 0, ids, "404 for what was saved before the read began", l, v.served[saved])
		if l.What == "altda" || l.What == "nitro" {
			v.answer(maybe == 0 && l.Height <= v.possible(l.T1), "L4 L5", "404 for a pointer whose block was still to come", l)
			v.answer(v.namesBlock(l), "L5", "404 for a pointer that names no block of the chain", l)
		}
	case l.Code == 410:
		at := cmp.Or(saved, maybe)
		from := v.windowFrom(t, at)
		over := at > 0 && (v.expired(from, v.possible(l.T1)) || v.possible(l.T1) == v.top()) && l.T1 >= max(v.windowEnd(from), promised[from])
		v.answer(over, "B5 W2"+t.ids, "410 for what has not expired", l, v.served[from])
	}
	// A node serves what it has reported, unless it is ending, rebuilding, repairing or filling.
	if held := newest(t.heights, node.height); held > 0 && (t.sum != "" || l.What == "block") {
		from := v.windowFrom(t, held)
		excused := v.damaged(l.Node, from, l.T1) || v.during(l.Node, l.T0, l.T1, "kill", "stop") != nil || v.during(l.Node, node.line.T0, l.T1, "unindex") != nil
		if l.lacksWord() && (l.What == "place" || l.What == "block") { // The same read follows with stale=true.
			excused = true
		}
		if v.amidWrongClocks(l) || l.Code == 503 && v.mayLack(l, from) { // A node whose clock is ahead may take a blob for expired, and not know.
			excused = excused || l.Code == 503
		}
		if !excused && l.T1 < v.windowEnd(from)+v.promisedAhead(from, promised) {
			v.answer(l.Code == 200, "B2 B3 B5", "a node does not serve a block or a blob that it has reported as committed", l, node.line)
		}
	}
}

// knowsAge reports whether a node has noted a block's age by a read: it had not lately failed when the next block was made,
// and has kept its home since. The box's reboots leave the kernel's clock running, so they cost no note.
func (v *verdict) knowsAge(l *Line, height uint64) bool {
	from := v.date(height) - lingering
	renewed := slices.ContainsFunc(v.of["renewal"], func(r *Line) bool { return r.Node == l.Node && from <= r.T1 && r.T1 <= l.T1 })
	return !renewed && v.during(l.Node, from, v.date(min(height+1, v.top()))+lingering) == nil
}

// freshness judges the answers that are true only for now.
func (v *verdict) freshness(l *Line) {
	search := l.What == "hash" || l.What == "payload" || l.What == "receipt"
	current := l.What == "latest" || l.What == "registry" || l.What == "receipt"
	if cut := covering(v.cutOff(l.Node), l.T0-stale, l.T1); cut != nil && !l.Command && (search || current) {
		hint := map[bool]string{true: " of a payload's receipt (like bug 134)"}[l.What == "receipt" && l.Sum != ""]
		v.answer(l.Code == 503 || l.Code == 200 && !current, "W5", "a node that has long been cut off answered what it cannot know"+hint, l, cut)
	}
	byHeight := !l.Command && !l.Stale && (l.What == "place" || l.What == "block" || l.What == "list")
	if cut := covering(v.cutOff(l.Node), l.T0-wordLasts, l.T1); cut != nil && byHeight {
		v.answer(l.Code == 503, "W4", "a node that has been cut off for 15 s answered a read by height without stale=true (like bug 5015)", l, cut)
	}
	if byHeight && covering(v.of["timely"], l.T0-stale, l.T1) != nil {
		v.timing(!l.lacksWord(), l.T0-stale, l.T1, "W4", "a node had no quorum's word while nothing had failed", l)
	}
	if l.Tag == "fresh" && covering(v.of["timely"], l.T0, l.T1) != nil && !strings.Contains(l.Detail, "syncing") && !strings.Contains(l.Detail, "stalled") {
		v.timing(l.Code != 503, l.T0, l.T1, "W6", "a live node did not serve a fresh receipt", l)
	}
	switch {
	case l.Code != 200:
	case l.What == "latest":
		v.answer(l.reports() >= v.known(l.T0-stale), "W5", "the latest block is over 6 s out of date", l)
	case l.What == "registry":
		v.answer(v.governs(l.Got, v.known(l.T0), v.possible(l.T1)), "R1 W5", "a node gave a registry that was not in force (like bug 119, if it had just been cut off)", l)
	case l.What == "receipt":
		ok := len(l.Receipts) == 1 && l.Receipts[0].Commitment == l.Key && v.inChain(l.Receipts[0], l) && l.reports() >= newest(v.heights("", l.Key), v.known(l.T0))
		v.answer(ok, "W7", "a receipt that was looked up is false, or not the newest", l)
	}
}

// sequence judges lists and streams.
func (v *verdict) sequence(l *Line) {
	if l.What == "events" {
		for i, b := range l.Blocks {
			v.answer(b.Height == l.Height+uint64(i), map[bool]string{false: "W9", true: "C5"}[l.Command], "a stream of events has a gap or a repeat", l)
		}
	}
	if l.What == "list" {
		v.answer((l.Through == l.To || l.Through < l.To && (v.isFullPage(l) || v.endsAtGap(l))) && l.To <= v.possible(l.T1) && v.lists(l.Receipts, l.NS, min(l.Height, v.top()), l.Through), "W8", "a list differs from the chain, or ends early", l)
	}
}
