package audit

import (
	"fmt"
	"slices"
)

// reading checks every answer to a request for a blob.
func (j *judge) reading() {
	for _, r := range j.reads {
		n, places := j.nodes[r.what.Node], j.placesOf(r.what)
		if n.byzantine || r.what.Answer == Silent {
			continue
		}
		if !j.holds(ExactBytes, r.what.Answer != Unclear) {
			j.breach(ExactBytes, "%s", describe(r))
			continue
		}
		isExcused := r.what.LacksWord && r.what.Height != 0 && !r.what.Stale // [judge.service] demands the answer once the faults are over.
		if !isExcused && slices.ContainsFunc(places, func(p place) bool { return j.owes(n, p.height, r.span) }) &&
			!j.holds(WholeBlocks, r.what.Answer == OK) {
			j.breach(WholeBlocks, "%s, though it had committed the block", describe(r))
		}
		if slices.ContainsFunc(places, func(p place) bool { return p.committed.before(r.began) }) &&
			!j.holds(NeverDenied, r.what.Answer != NotFound) {
			j.breach(NeverDenied, "%s, though the blob was saved before the read began", describe(r))
		}
		switch r.what.Answer {
		case OK:
			j.served(n, r, places)
		case Expired:
			j.refused(r, places)
		}
	}
}

// placesOf returns where the chain has the blob that r asks for.
func (j *judge) placesOf(r Read) []place {
	if r.Height == 0 {
		return j.ledger.places[r.Commitment]
	}
	if h := j.ledger.header(r.Height); h != nil && r.Index >= 0 && r.Index < len(h.Blobs) {
		return []place{{j.ledger.entries[r.Height], h.Blobs[r.Index]}}
	}
	return nil
}

// placesKnown reports whether the record shows every place that r could be about.
func (j *judge) placesKnown(r Read) bool {
	return j.ledger.complete || j.ledger.header(r.Height) != nil
}

func (j *judge) served(n *node, r timed[Read], places []place) {
	want := r.what.Commitment
	if len(places) > 0 {
		want = places[0].ref.Commitment
	} else if j.placesKnown(r.what) {
		j.breach(ExactBytes, "%s, though the chain has no such blob", describe(r))
		return
	}
	if !want.IsZero() && r.what.Got != want {
		j.breach(ExactBytes, "%s, with bytes that hash to %s", describe(r), r.what.Got)
	}
	tip := n.shown(r.span).height
	inWindow := func(p place) bool { expired, _ := j.ledger.window(p.height, tip); return !expired }
	if !n.archive && j.placesKnown(r.what) && !slices.ContainsFunc(places, inWindow) {
		j.holds(Expiry, false)
		j.breach(Expiry, "%s, though by its own block %d the window had passed", describe(r), tip)
	}
}

func (j *judge) refused(r timed[Read], places []place) {
	if len(places) == 0 && !j.placesKnown(r.what) {
		return
	}
	live := func(p place) bool { return j.ledger.live(p.height, r.ended) }
	promised := slices.ContainsFunc(places, func(p place) bool { return live(p) && p.committed.before(r.began) })
	neverExpired := j.placesKnown(r.what) && !slices.ContainsFunc(places, func(p place) bool { return !live(p) })
	if !j.holds(Expiry, !promised && !neverExpired) {
		j.breach(Expiry, "%s, though its window had not passed", describe(r))
	}
}

func describe(r timed[Read]) string {
	return fmt.Sprintf("at %s, %s answered %q for blob %s", r.ended, r.what.Node, r.what.Answer, r.what.subject())
}

func (r Read) subject() string {
	if r.Height == 0 {
		return r.Commitment.String()
	}
	if r.Stale {
		return fmt.Sprintf("%d/%d, even stale", r.Height, r.Index)
	}
	return fmt.Sprintf("%d/%d", r.Height, r.Index)
}
