package voter

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/signer"
)

// lossNotices is who has signed that the rounds of a height and the next may have come further than it can tell. Once a third
// of the power has, nobody honest may be left who knows. Every validator then skips as many rounds as there has been time for.
//
// One that skips alone is lost to the quorum, so all must agree. That is why a loss notice is signed, and why whoever has
// a third of them shows them to the others. One of a third is honest, so Byzantine nodes alone have nobody skip, nor anybody skip further.
type lossNotices struct {
	// held has the widest of each validator and height, from the height below the current one on. Beyond the next it has only the highest.
	held     []wire.LossNotice
	admitted uint64 // the last height at which we have given notice ourselves
	shown    width  // of the last third that we have shown
	skipped  int    // how many spans of the current height that one skipped
	steps    int    // how many thirds we have shown at the current height
	early    int    // how many of those were beyond our clock
	ahead    []aheadLossNotice
	// signed has the heights in held at which we have given notice since the start. We send a loss notice of our own at no other: a peer may have
	// shown us one of an earlier run, and whoever got that from us would count our answer, as if the time since were in its spans.
	signed []uint64
	// reached has, for each validator that has sent us a loss notice of its own, the highest height of that or of a statement that it has sent since.
	reached []uint64
	// met is the same without what was above our height when it came, unless that was the first.
	met []uint64

	prevoted chain.Position // our first prevote since the start at the last height that has one
	isPast   bool           // a block that was made after our start is committed, so no earlier run has signed above it
}

// width is how many spans of a height all the loss notices of a third count for.
type width struct {
	height uint64
	spans  int
}

// aheadLossNotice is one that was beyond our clock. Its signer cannot have lost rounds that came after it signed, but Byzantine nodes
// could use it for a new third in every span. So it follows the clock only at ever longer intervals, which all share.
type aheadLossNotice struct {
	lossNotice   wire.LossNotice
	seen, counts int // in spans: our clock when we found it ahead, and what it counts for now
}

// maxSteps is how many thirds of a height are put down to starts and to wrong clocks, rather than to Byzantine nodes.
const maxSteps = 4

// moveTo begins a height. Until we vote, our own last loss notice stays, since it tells whoever gets our answer that we have started.
func (l *lossNotices) moveTo(s *seat, hasVoted bool) {
	l.held = slices.DeleteFunc(l.held, func(held wire.LossNotice) bool {
		return held.Height+1 < s.current.Height() && (hasVoted || held.Signer != s.signer.Self() || held.Height < l.admitted)
	})
	l.signed = slices.DeleteFunc(l.signed, func(height uint64) bool { return l.own(s, height).Spans == 0 })
	l.skipped, l.steps, l.early, l.ahead = 0, 0, 0, nil
}

// noteSender takes the height of a loss notice that has come from its own signer.
func (l *lossNotices) noteSender(s *seat, validator int, height uint64) {
	if l.reached == nil {
		l.reached, l.met = make([]uint64, len(s.charter.Validators)), make([]uint64, len(s.charter.Validators))
	}
	l.reached[validator] = max(l.reached[validator], height)
	if l.met[validator] == 0 || height <= s.current.Height() {
		l.met[validator] = max(l.met[validator], height)
	}
}

// noteSigning sees each vote before it is signed.
func (l *lossNotices) noteSigning(at chain.Position) {
	if at.Step == chain.Prevote && at.Height > l.prevoted.Height {
		l.prevoted = at
	}
}

// noteBlock sees each block that is committed. We prevote only in rounds that began after our start, so a block that was built
// in such a round is new whatever its date. A clock that is ahead therefore does not keep us lapsing.
func (l *lossNotices) noteBlock(h *chain.Header) {
	l.isPast = l.isPast || h.Height == l.prevoted.Height && h.Round >= l.prevoted.Round
}

// isDue reports whether a start calls for another loss notice: an earlier run may have come to the current height, and no third covers it.
// Validators that were put back together may begin to vote at different heights, and their loss notices must meet.
func (l *lossNotices) isDue(s *seat, w World) bool {
	l.isPast = l.isPast || w.IsTipNew()
	return l.admitted > 0 && !l.isPast && !l.isCovered(s, s.current.Height()-1)
}

// isCovered reports whether a third of a height names as many spans as we have there since the start. A narrower one may be from before.
func (l *lossNotices) isCovered(s *seat, height uint64) bool {
	third, w := l.thirdAt(s, height)
	return third != nil && slices.Contains(l.signed, height) && w.spans >= l.own(s, height).Spans
}

// own returns the loss notice of ours that is held for a height, or zero.
func (l *lossNotices) own(s *seat, height uint64) wire.LossNotice {
	for _, held := range l.held {
		if held.Signer == s.signer.Self() && held.Height == height {
			return held
		}
	}
	return wire.LossNotice{}
}

// trailing returns who has given notice below the height at which we did, and has yet to come there or has gone by. Such a one
// may have been put back with us, and its loss notice makes no third with ours. So its answer shows nothing.
func (l *lossNotices) trailing(s *seat) (validators chain.Set) {
	for validator, height := range l.reached {
		isElsewhere := height < l.admitted || l.met[validator] < l.admitted && height > s.current.Height()
		if height > 0 && isElsewhere && s.current.Height() <= l.admitted+1 {
			validators.Add(validator)
		}
	}
	return validators
}

func compareLossNotices(a, b wire.LossNotice) int {
	return cmp.Or(cmp.Compare(a.Height, b.Height), cmp.Compare(a.Spans, b.Spans))
}

// rival returns the place of the held loss notice that another would replace, or -1.
func (l *lossNotices) rival(s *seat, lossNotice wire.LossNotice) int {
	return slices.IndexFunc(l.held, func(held wire.LossNotice) bool {
		return held.Signer == lossNotice.Signer && (held.Height == lossNotice.Height || min(held.Height, lossNotice.Height) > s.current.Height()+1)
	})
}

func (l *lossNotices) wants(s *seat, lossNotice wire.LossNotice) bool {
	i := l.rival(s, lossNotice)
	return lossNotice.Height >= s.current.Height()-1 && (i < 0 || compareLossNotices(lossNotice, l.held[i]) > 0)
}

func (l *lossNotices) keep(s *seat, lossNotice wire.LossNotice) {
	if i := l.rival(s, lossNotice); i >= 0 {
		l.held = slices.Delete(l.held, i, i+1)
	}
	l.held = append(l.held, lossNotice)
	slices.SortStableFunc(l.held, func(a, b wire.LossNotice) int { return b.Spans - a.Spans })
}

// add takes a loss notice that has not been verified. An error means that it is forged.
func (l *lossNotices) add(s *seat, lossNotice wire.LossNotice) error {
	if !l.wants(s, lossNotice) {
		return nil
	}
	err := signer.VerifyLossNotice(s.charter, lossNotice)
	if err == nil {
		l.keep(s, lossNotice)
	}
	return err
}

// admit signs our own loss notice at the current height, once. One from before this start does not count, since more rounds may have passed.
func (l *lossNotices) admit(s *seat, w World) {
	if l.admitted < s.current.Height() {
		l.admitted = s.current.Height()
		l.sign(s, l.admitted, w.Spans(l.admitted))
	}
}

// sign gives notice of our loss at a height, and announces our widest loss notice there unless we have already.
func (l *lossNotices) sign(s *seat, height uint64, spans int) {
	own := s.signer.SignLossNotice(height, spans)
	if s.signer.Mute() != nil {
		return
	}
	isWider, isFirst := l.wants(s, own), !slices.Contains(l.signed, height)
	if isWider {
		l.keep(s, own)
	}
	if isFirst {
		l.signed = append(l.signed, height)
	}
	if isWider || isFirst {
		s.emit(Announce{&wire.LossNotices{LossNotices: []wire.LossNotice{l.own(s, height)}}})
	}
}

// thirdAt returns the loss notices of a third of the power that count for most at a height, or nil.
func (l *lossNotices) thirdAt(s *seat, height uint64) ([]wire.LossNotice, width) {
	return widestThird(s, l.held, height, func(lossNotice wire.LossNotice) int {
		if i := slices.IndexFunc(l.ahead, func(a aheadLossNotice) bool { return a.lossNotice == lossNotice }); i >= 0 {
			return min(lossNotice.Spans, l.ahead[i].counts)
		}
		return lossNotice.Spans
	})
}

func widestThird(s *seat, held []wire.LossNotice, height uint64, counts func(wire.LossNotice) int) ([]wire.LossNotice, width) {
	held = slices.DeleteFunc(slices.Clone(held), func(lossNotice wire.LossNotice) bool { return lossNotice.Height != height })
	slices.SortStableFunc(held, func(a, b wire.LossNotice) int { return counts(b) - counts(a) })
	var power uint64
	for i, lossNotice := range held {
		if power += s.charter.Validators[lossNotice.Signer].Power; s.charter.IncludesHonest(power) {
			return held[:i+1], width{height, counts(lossNotice)}
		}
	}
	return nil, width{}
}

func named(lossNotice wire.LossNotice) int { return lossNotice.Spans }

// discount finds the loss notices that are beyond our clock, once there have been too many thirds, and sets what each counts for.
// That is never less than our clock showed at our start. A third that is beyond the clock as a whole counts in full, since our clock may be the wrong one.
func (l *lossNotices) discount(s *seat, w World) {
	if l.steps < maxSteps {
		return
	}
	l.ahead = slices.DeleteFunc(l.ahead, func(a aheadLossNotice) bool { return !slices.Contains(l.held, a.lossNotice) })
	for height := s.current.Height() - 1; height <= s.current.Height(); height++ {
		third, whole := widestThird(s, l.held, height, named)
		if third == nil {
			continue
		}
		clock := w.Spans(height)
		for _, lossNotice := range l.held {
			if lossNotice.Height == height && lossNotice.Spans > clock+1 && !slices.ContainsFunc(l.ahead, func(a aheadLossNotice) bool { return a.lossNotice == lossNotice }) {
				l.ahead = append(l.ahead, aheadLossNotice{lossNotice, clock, clock + 1})
			}
		}
		for i := range l.ahead {
			if a := &l.ahead[i]; a.lossNotice.Height == height {
				interval := 1 << bits.Len(uint(max(0, clock-a.seen)/2))
				if a.counts = max(a.counts, clock-clock%interval); whole.spans > clock+1 {
					a.counts = max(a.counts, whole.spans)
				}
			}
		}
	}
}

// third returns the third that skips the most spans of the current height, or nil, with its width and how many it skips.
//
// LossNotices of the height below count only for the time since its block. Otherwise this height would begin
// in a round that its own loss notices, which count from that block, do not get beyond.
func (l *lossNotices) third(s *seat, w World) (best []wire.LossNotice, wide width, skips int) {
	best, wide = l.thirdAt(s, s.current.Height())
	if below, old := l.thirdAt(s, s.current.Height()-1); below != nil {
		if left := max(1, old.spans-w.Spent()); left > wide.spans {
			return below, old, left
		}
	}
	return best, wide, wide.spans
}

// skip leaves out the rounds that a third has named, and shows the others why.
//
// Our own loss notice may widen the third at once, so the skip waits for it. Otherwise we would enter a round only to leave it.
func (l *lossNotices) skip(s *seat, w World) {
	for {
		l.discount(s, w)
		third, wide, skips := l.third(s, w)
		if third == nil {
			return
		}
		if wide == l.shown {
			s.current.Skip(skips)
			return
		}
		s.signer.Third.Keep(third)
		isDiscounted := !slices.ContainsFunc(third, func(lossNotice wire.LossNotice) bool { return lossNotice.Spans == wide.spans })
		l.second(s, w, wide, skips, isDiscounted) // This goes first, since the third may have a loss notice of our earlier run.
		s.emit(Announce{&wire.LossNotices{LossNotices: third}})
		l.shown, l.skipped = wide, skips
	}
}

// second adds a loss notice of our own to a new third. The honest ones then agree on the number at
// once, so Byzantine nodes cannot raise it step by step to the widest of them, and end one round after another.
//
// Our clock may have ticked before the others', which leaves Byzantine nodes one more step. So after [maxSteps] thirds we add one only when
// the skipped spans pass a multiple of the number of validators. All see that at once, and the Byzantine nodes must wait for the next multiple to go on.
//
// Nor does it help if the widest is beyond our clock. So after [maxSteps] thirds that are, we name all the spans that there are. Nothing
// within the clocks may lead to that: it leaves nothing to skip for a later loss, and honest starts look like any other step.
//
// A third that counts for less than it names always gets one, or Byzantine nodes could climb to what it counts for in small steps.
func (l *lossNotices) second(s *seat, w World, third width, skipped int, isDiscounted bool) {
	spans, stride := w.Spans(third.height), len(s.charter.Validators)
	if l.steps++; third.spans > spans+1 {
		l.early++
	}
	switch {
	case l.early >= maxSteps:
		l.sign(s, third.height, wire.MaxSpans)
	case l.steps <= maxSteps || isDiscounted || skipped/stride > l.skipped/stride || !slices.Contains(l.signed, third.height):
		l.sign(s, third.height, spans)
	}
}

// announced returns what we have sent the others that still matters.
func (l *lossNotices) announced(s *seat, w World) []wire.LossNotice {
	third, _, _ := l.third(s, w)
	return slices.DeleteFunc(slices.Clone(l.held), func(held wire.LossNotice) bool {
		if held.Signer == s.signer.Self() {
			return !slices.Contains(l.signed, held.Height)
		}
		return !slices.Contains(third, held)
	})
}
