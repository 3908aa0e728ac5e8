//go:build linux

package main

// These checks are about probes, keepers and the operator's commands.

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
)

// lists reports whether some receipts are all that the chain has in a namespace between two heights, in order.
func (v *verdict) lists(receipts []Receipt, ns string, from, to uint64) bool {
	var want, got []string
	for height := from; height <= min(to, v.top()); height++ {
		for i, ref := range v.chain[height].Blobs {
			if ref.Namespace == ns {
				want = append(want, fmt.Sprint(height, i, ref))
			}
		}
	}
	for _, r := range receipts {
		got = append(got, fmt.Sprint(r.Height, r.Index, r.ref()))
	}
	return slices.Equal(got, want)
}

// isFullPage reports whether a list ends where the next block would take it over 1,000 receipts, or it has as many already, and says where to go on.
func (v *verdict) isFullPage(l *Line) bool {
	next := filter(v.chain[min(l.Through+1, v.top())].Blobs, func(ref Ref) bool { return ref.Namespace == l.NS })
	return l.Next == l.Through+1 && len(l.Receipts) > 0 && (len(l.Receipts) >= 1000 || len(l.Receipts)+len(next) > 1000)
}

// unprinted returns the rest of the recent block that `barge watch` was printing when the box killed it.
func (v *verdict) unprinted(l *Line) (rest []Receipt) {
	height := l.reports()
	if height > v.top() || height <= v.known(l.T1-deadline) {
		return nil
	}
	for i, ref := range v.chain[height].Blobs {
		if ref.Namespace == l.NS && i > l.Receipts[len(l.Receipts)-1].Index {
			rest = append(rest, Receipt{Height: height, Index: i, Namespace: ref.Namespace, Commitment: ref.Commitment, Size: ref.Size, Manifest: ref.Manifest})
		}
	}
	return rest
}

func (v *verdict) probes() {
	for _, l := range v.of["probe"] {
		if l.What == "follow" {
			through := max(l.reports(), v.known(l.T1-deadline))
			v.expect(l.Code == 200 && v.lists(slices.Concat(l.Receipts, v.unprinted(l)), l.NS, 1, through), "C5", "barge watch of a namespace ended, fell a minute behind, or differs from the chain", l)
			continue
		}
		if l.Code == 0 || l.Code == 429 || v.possible(l.T1) == v.top() {
			continue
		}
		if v.form(l); l.What == "resume" || l.What == "foreign" {
			v.headers(l)
			continue
		}
		cut := covering(v.cutOff(l.Node), l.T0-stale, l.T1)
		if cut != nil && !l.Command && l.What != "writer" && l.What != "ready" {
			v.answer(l.Code == 503, "W5", "a node that has long been cut off gave an open-ended list, or a name's entry", l, cut)
		}
		switch {
		case l.What == "ready":
			if cut := covering(v.cutOff(l.Node), l.T0-4, l.T1); cut != nil && v.during(l.Node, l.T0-4, l.T1, "kill", "stop", "pause", "hang") == nil {
				v.timing(l.Code == 503, l.T0-4, l.T1, "T1", "/readyz does not fail at a node that cannot commit", l, cut)
			}
		case l.What == "writer":
			v.answer(l.Code == 200 || l.Code == 503, "P6", "a node says that it would refuse a writer", l)
		case l.What == "receipt" && l.Code == 404:
			v.answer(newest(v.heights("", l.Key), v.known(l.T0)) == 0, "W1", "barge get --receipt denies what was saved before it began", l)
		case l.Code != 200:
			v.answer(l.Command || l.Code == 503 || l.Code == 410 && l.What == "rest", "W13", "a read got a status that does not fit it", l)
		case l.What == "rest":
			v.answer(l.Through <= v.possible(l.T1) && v.lists(l.Receipts, l.NS, l.Height, l.Through), "W8", "an open-ended list differs from the chain", l)
			v.answer(l.Through >= v.known(l.T0-stale) || v.isFullPage(l), "W5", "an open-ended list is over 6 s out of date", l)
		case l.What == "all":
			from, _ := v.keptFrom()
			kept := filter(l.Receipts, func(r Receipt) bool { return r.Height >= from })
			v.answer(v.lists(kept, l.NS, from, l.Through), "W8 W12", "a keeper's list leaves out what it is to keep (like bug 200)", l)
		case l.What == "name":
			// No command removes these names, or applies an older registry than the one in force.
			i := slices.IndexFunc(v.of["change"], func(c *Line) bool { return c.NS == l.NS && c.Code == 200 && c.T1 < l.T0 })
			if i >= 0 || l.NS == "cargo" {
				v.answer(l.Got == "true", "R2", "a node denies a name whose registration had returned", l)
			}
		case l.What == "receipt":
			v.answer(len(l.Receipts) == 1 && l.Receipts[0].Commitment == l.Key && v.inChain(l.Receipts[0], l), "B2", "barge get --receipt printed a false receipt", l)
		case l.What == "registry":
			v.answer(v.governs(l.Got, v.known(l.T0), v.possible(l.T1)), "R1", "barge namespace list printed a registry that was not in force (like bug 162)", l)
		}
	}
}

// headers judges the probes that name a block or a chain in a header.
func (v *verdict) headers(l *Line) {
	switch {
	case l.What == "foreign":
		v.answer(l.Code == 400, "W13", "a read for another chain was not refused with 400 (like bug 310)", l)
	case l.Height > v.possible(l.T1):
		v.answer(l.Code == 409 || l.Code == 503, "W9", "a stream was opened after a block that is above the chain (like bug 414)", l)
	case l.Key != v.chain[min(l.Height, v.top())].Hash:
		v.answer(len(l.Blocks) == 0, "W9", "a stream was resumed after a block that the chain does not have (like bug 324)", l)
	default:
		v.answer(l.Code != 409 && l.Code != 400 && (len(l.Blocks) == 0 || l.Blocks[0].Parent == l.Key), "W9", "a stream was not resumed after the block that it named", l)
	}
}

// rebuilding returns, by node, the times between statuses that all have rebuild.
func (v *verdict) rebuilding() map[string][]*Line {
	spans, last := map[string][]*Line{}, map[string]*Line{}
	for _, l := range v.of["status"] {
		if before := last[l.Node]; before != nil && before.Status.Rebuild != nil && l.Status.Rebuild != nil && v.during(l.Node, before.T0, l.T1, "kill", "stop") == nil {
			if all := spans[l.Node]; len(all) > 0 && all[len(all)-1].T1 == before.T0 {
				all[len(all)-1].T1 = l.T0
			} else {
				spans[l.Node] = append(all, &Line{N: before.N, T0: before.T1, T1: l.T0})
			}
		}
		last[l.Node] = l
	}
	return spans
}

func (v *verdict) rebuilds() {
	spans := v.rebuilding()
	for _, l := range slices.Concat(v.of["read"], v.of["post"], v.of["probe"]) {
		if l.Code != 0 && !l.Command && l.Bad == "" && l.What != "malformed" && covering(spans[l.Node], l.T0, l.T1) != nil {
			why := "a node whose status had rebuild gave another answer than 503"
			if l.What == "events" {
				why += " to a request for events"
			}
			v.expect(l.Code == 503, "W11", why, l)
		}
	}
}

// keeps reports whether a node had been set to keep blobs for longer by some time.
func (h *history) keeps(node string, t float64) bool {
	return node == proxy || slices.ContainsFunc(h.of["keeps"], func(l *Line) bool { return l.Node == node && l.T0 <= t })
}

// keptFrom returns the height from which all keepers are to have every blob, and the time since when.
func (h *history) keptFrom() (height uint64, since float64) {
	for _, l := range h.of["kept"] {
		return l.Height, l.T1
	}
	return 0, h.end.T1
}

func (v *verdict) keepers() {
	from, since := v.keptFrom()
	for _, l := range v.of["read"] {
		if l.T0 < since || l.Code == 0 || !(l.Tag == "kept" || !l.Command && v.keeps(l.Node, l.T0)) || !slices.Contains([]string{"hash", "place", "payload", "altda", "nitro", "block"}, l.What) {
			continue
		}
		at := newest(v.target(l).heights, v.known(l.T0))
		if l.Sum != "" {
			at = cmp.Or(v.oldestOf(l.Key), at)
		}
		if at >= from {
			v.answer(l.Code != 410, "W12", "410 for what a node is to keep, and it or a contact has (like bug 105 in a command, and otherwise 120 to 122)", l)
		}
	}
	for _, l := range v.of["refill"] {
		ids, why := "W12", "a minute after it caught up, a keeper does not serve a block that it is to keep"
		switch l.What {
		case "mend":
			ids, why = "D2", "a minute after its bytes were posted again, a node does not serve a block (like bug 282 or 332)"
		case "deed":
			ids, why = "D2", "a minute after a registry's blob was damaged, a node does not serve its block (like bug 421)"
		}
		v.timing(l.Height == 0, l.T0, l.T1, ids, why, l)
	}
}

// oldestOf returns the height of a payload's oldest piece.
func (v *verdict) oldestOf(commitment string) uint64 {
	for _, l := range v.of["post"] {
		if l.Sum != "" && len(l.Receipts) == 1 && l.Receipts[0].Commitment == commitment {
			return v.oldestPiece(l)
		}
	}
	return 0
}

func (v *verdict) operators() {
	for _, l := range v.of["operator"] {
		switch l.What {
		case "verify":
			v.expect(l.Got == l.Sum, "D4", "barge verify changed a disk", l)
			v.expect(l.Tag != "damaged" || l.Code == 1, "D4", "barge verify passed a damaged disk (like bug 169)", l)
			if l.Tag == "refilled" || l.Tag == "sound" && v.during(l.Node, 0, l.T1, "flip") == nil {
				lacksMore := strings.Contains(l.Detail, "all headers and blobs are sound, but") || strings.Contains(l.Detail, "one copy of the signing log")
				isStillCopying := l.Code == 5 && strings.Contains(l.Detail, "lack their attestation") && !lacksMore
				v.expect(l.Code == 0 || isStillCopying, "D4", "barge verify found fault with a sound disk", l)
			}
		case "restore":
			v.timing(l.Detail == "", l.T0, l.T1, "F3", "the runbook's steps did not bring the chain back", l)
		case "forkstop":
			ids, why := "F2", "a node did not stop with 7 when the branches met, or started again before one was chosen"
			if l.Tag == "overlooked" {
				ids, why = "F3", "a node with the order and an abandoned branch did not stop with 7"
			}
			v.timing(l.Code == forkExit, l.T1-10, l.T1, ids, why, l)
		case "watch":
			v.timing(l.Code == 500 && strings.Contains(l.Detail, "given up"), l.T1-deadline, l.T1, "C5", "barge watch did not end when its blocks were given up (like bug 312 or 412)", l)
		case "twin":
			v.timing(l.Code == twinExit, l.T0, l.T1, "G6", "the second process with a key did not exit with 8 in a minute", l)
		case "evidence":
			v.expect(l.Code == 0, "F2", "a node that stopped for a fork kept no proof of it", l)
		case "overlooked":
			v.expect(l.Got == "", "F3", "a node with the order served a blob of the abandoned branch", l)
		}
	}
}

// endsAtGap reports whether a keeper's page ends before a block of the namespace that lies below the range which that node has reported.
func (v *verdict) endsAtGap(l *Line) bool {
	isListed := func(ref Ref) bool { return ref.Namespace == l.NS }
	isBelow := func(s *Line) bool {
		return s.Node == l.Node && math.Abs(s.T0-l.T0) < stale && s.Status != nil && s.Status.Earliest > l.Next
	}
	return l.Next == l.Through+1 && v.keeps(l.Node, l.T0) && slices.ContainsFunc(v.chain[min(l.Next, v.top())].Blobs, isListed) && slices.ContainsFunc(v.of["status"], isBelow)
}
