//go:build linux

package main

// These checks are about the chain, and about what nodes say of themselves.

import (
	"slices"
	"strings"
)

// stale is how many seconds old an answer must be to count as stale. A node that is cut off has 4 s to notice.
const stale = 6

func (v *verdict) blocks() {
	for _, l := range slices.Concat(v.of["read"], v.of["post"], v.of["status"]) {
		agree := func(height uint64, hash string) {
			if hash != "" && height > 0 && height <= v.top() {
				v.answer(hash == v.chain[height].Hash, "B1", "two hashes for one height", l, v.served[height])
			}
		}
		for _, b := range l.Blocks {
			agree(b.Height, b.Hash)
			v.answer(v.certified(b) && (l.What != "block" || b.Height == l.Height), "W10", "a block does not verify, or is not the one asked for", l)
		}
		for _, receipt := range l.Receipts {
			agree(receipt.Height, receipt.BlockHash)
		}
		if l.Status != nil {
			agree(l.Status.Height, l.Status.Hash)
		}
		if l.T1 < v.end.T1-deadline {
			v.expect(l.reports() <= v.top(), "B3", "a height was reported, but no node ever served all the blocks up to it", l)
		}
	}
	for height := uint64(1); height <= v.top(); height++ {
		b, parent, lines := v.chain[height], v.chain[height-1], v.served[height-1:height+1]
		v.expect(b.Parent == parent.Hash, "B1", "a block does not follow from the one before", lines...)
		step, weight, size := int64(1000), 0, 0
		mostBlobs, mostBytes := v.Charters.at(height).MaxBlobs, v.Charters.at(height).BlockBytes
		for _, ref := range b.Blobs {
			weight, size = weight+max(ref.Size, mostBytes/mostBlobs), size+ref.Size
		}
		for _, skipped := range b.Skipped {
			size += skipped.Size
		}
		if v.Pace == "eager" {
			step = step * int64(min(weight, mostBytes)) / int64(mostBytes)
		}
		paced := height == 1 || v.misdated(height) < v.misdated(height-1) || b.Slot.Sub(parent.Slot).Milliseconds() >= step-1
		v.expect(paced && !b.Time.Before(b.Slot) && v.date(height) <= v.seen[height]+0.5 && len(b.Blobs)+len(b.Skipped) <= mostBlobs && size <= mostBytes, "S8", "a block is too early or too large", lines...)
	}
}

// signatures looks at every certificate, and at what each validator has written down of the others' statements.
func (v *verdict) signatures() {
	type witness struct {
		digest string
		line   *Line
	}
	first := map[Position]witness{}
	note := func(st Statement, l *Line) {
		if w, known := first[st.Position]; w.digest != st.Digest && v.signed(st) && !v.staged(st.Position) {
			ids, why := "B4", "a validator signed two digests at one position"
			if signer := v.Charters.at(st.Height).Validators[st.Signer].Node; v.during(signer, l.T1-deadline, l.T1, "wipe", "restore") != nil {
				ids, why = "B4 U2", why+", on an old or empty disk (like bug 5, or 6 if a third lost theirs)"
			}
			v.expect(!known, ids, why, w.line, l)
			first[st.Position] = witness{st.Digest, l}
		}
	}
	for _, l := range v.of["statement"] {
		note(*l.Statement, l)
	}
	for _, l := range v.of["read"] {
		for _, b := range l.Blocks {
			for _, st := range b.precommits() {
				note(st, l)
			}
		}
	}
	v.checks["S9"] += len(v.Nodes) + len(filter(v.of["fault"], func(l *Line) bool { return l.What == "kill" || l.What == "stop" })) // one for each process
	for _, l := range v.of["trouble"] {
		isAccused := func(name string) bool { return strings.Contains(l.Detail, "validator="+name) }
		if fork := covering(v.of["fork"], l.T0, l.T1); l.What == "evidence" && fork != nil && slices.ContainsFunc(fork.Astray, isAccused) {
			continue
		}
		ids := map[string]string{"evidence": "B4", "exit": "S9", "ban": "S9"}[l.What]
		v.expect(false, ids, map[string]string{"evidence": "a node has evidence of double signing", "exit": "a node ended badly", "ban": "a node banned an honest peer (like bug 57, if that had just restarted)"}[l.What], l)
	}
}

func (v *verdict) statuses() {
	for _, l := range v.of["status"] {
		s, before := l.Status, v.claimed(l.Node, l.T0)
		if s.Rebuild != nil {
			v.expect(s.Height == 0, "W11", "a status has both rebuild and a height (like bug 60)", l)
			continue
		}
		if v.diskAt(l.Node, l.T0) != v.diskAt(l.Node, l.T1) || s.Height > v.top() {
			continue
		}
		ids := "B3"
		if v.during(l.Node, l.T0-10, l.T0, "power") != nil {
			ids += " D1"
		}
		v.answer(s.Height >= before.height && s.Earliest >= before.earliest, ids, "a node's range went back", l, before.line)
		if s.Earliest > 1 && v.possible(l.T1) < v.top() {
			v.answer(v.expired(s.Earliest-1, v.possible(l.T1)), "W3", "earliest_height has passed a block that has not expired", l)
		}
		v.answer(s.State != "live" || s.Filling == nil, "U2", "a node calls itself live while it is filling", l)
		if s.State == "live" || s.State == "filling" {
			v.answer(s.Height >= v.known(l.T0-stale), "W5", "a node calls itself live, and lacks a block that is over 6 s old", l)
		}
		// The last block before its return may be known to no validator that answers it.
		if disk := v.behind(l); disk != nil {
			v.expect(!s.Voting || s.Height+1 >= v.known(disk.T0), "U2", "a validator votes before it has caught up", l, disk)
		}
	}
}

func (v *verdict) registry() {
	for height := uint64(2); height <= v.top(); height++ {
		want := v.chain[height-1].Registry
		if want.Wait > 0 {
			if want.Wait--; want.Wait == 0 {
				want.InForce, want.Next = want.Next, ""
			}
		}
		for _, ref := range v.chain[height].Blobs {
			if ref.Namespace == "_registry" && want.Wait == 0 {
				want.Next, want.Wait = ref.Commitment, 3
			}
		}
		v.expect(v.chain[height].Registry == want, "R1", "a header names the wrong registry", v.served[height-1:height+1]...)
	}
	for _, l := range v.of["change"] {
		if l.What == "remove" && l.Code == 404 { // The name is not registered.
			overturned := v.overturned(l)
			v.expect(overturned == nil, "R2", "a command denied a name, and an earlier change then registered it (like bug 93)", l, overturned)
		} else if l.Code != 504 {
			inForce := l.What == "apply" || v.governs(l.Got, 1, v.possible(l.T1)) // apply prints no hash.
			v.answer(l.Code == 200 && inForce, "R2", "a valid change was refused, or its command returned before it was in force", l)
		}
		if l.Code == 200 {
			overturned := v.overturned(l)
			v.expect(overturned == nil, "R2", "a command reported success, and an earlier change then replaced its registry (like bug 83)", l, overturned)
		}
	}
}

// overturned returns a block that committed a registry after a command had returned, and before the start of any other that had not ended before it.
func (v *verdict) overturned(l *Line) *Line {
	next := v.end.T1
	for _, other := range v.of["change"] {
		if other.N != l.N && other.T1 > l.T0 {
			next = min(next, other.T0)
		}
	}
	for height := v.possible(l.T1) + 1; height <= v.known(next); height++ {
		if v.chain[height].Registry.Wait == 3 {
			return v.served[height]
		}
	}
	return nil
}

// governs reports whether a registry governs one of some heights, or the one after, which a node is then deciding.
func (v *verdict) governs(hash string, from, to uint64) bool {
	return slices.ContainsFunc(v.chain[min(from, to):to+1], func(b *Block) bool {
		return b.Registry.InForce == hash || b.Registry.Next == hash && b.Registry.Wait == 1
	})
}

// durability wants every confirmed blob that is still in its window from every node, at the end.
func (v *verdict) durability() {
	type held struct {
		node, commitment string
		height           uint64
	}
	got := map[held]*Line{}
	for _, l := range v.of["read"] {
		if l.Tag == "final" && l.Code == 200 {
			got[held{l.Node, l.Got, l.Height}] = l
		}
	}
	for _, l := range v.of["post"] {
		for _, receipt := range l.Receipts {
			if receipt.Height <= v.top() && max(v.windowEnd(receipt.Height), v.at(receipt.ExpiresAt)) < v.end.T1 {
				continue
			}
			for _, node := range v.Nodes {
				ids := "U3"
				if v.damaged(node, receipt.Height, v.end.T1) {
					ids += " D2"
				}
				if ok := got[held{node, receipt.Commitment, receipt.Height}] != nil; ok {
					v.expect(true, ids, "")
				} else {
					v.expect(false, ids, "at the end "+node+" does not serve a blob that was confirmed", l)
				}
			}
		}
	}
}

// lastWords wants each node to serve or refuse every block in the end.
func (v *verdict) lastWords() {
	type asked struct {
		node   string
		height uint64
	}
	final, last := filter(v.of["read"], func(l *Line) bool { return l.Tag == "final" && l.What == "block" }), map[asked]*Line{}
	for _, l := range final {
		last[asked{l.Node, l.Height}] = l
	}
	for _, l := range final {
		if last[asked{l.Node, l.Height}] == l {
			v.timing(l.Code != 503, l.T1-deadline, l.T1, "B5", "a minute after the load has ended, a node neither serves a block nor says that it has expired (like bug 403)", l)
		}
	}
}

// damaged reports whether a flip can have struck a block at a node before a time. Blobs are on disk before their commit.
func (v *verdict) damaged(node string, height uint64, t float64) bool {
	flip := v.during(node, 0, t, "flip")
	return flip != nil && height <= v.possible(flip.T1)+3
}
