package voter

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/consensus"
	"github.com/barge-chain/barge/internal/protocol/signer"
)

// lapses is who has signed that the rounds of a height and the next may have come further than it can tell. Once a third
// of the power has, nobody honest may be left who knows. Every validator then skips as many rounds as there has been time for.
//
// One that skips alone is lost to the quorum, so all must agree. That is why a lapse is signed, and why whoever has
// a third of them shows them to the others. One of a third is honest, so liars alone have nobody skip, nor anybody skip further.
type lapses struct {
	// held has the widest of each validator and height, from the height below the current one on. Beyond the next it has only the highest.
	held     []wire.Lapse
	admitted uint64 // the last height at which we have lapsed ourselves
	shown    width  // of the last third that we have shown
	skipped  int    // how many spans of the current height that one skipped
	steps    int    // how many thirds we have shown at the current height
	early    int    // how many of those were beyond our clock
	ahead    []aheadLapse
	// signed has the heights in held at which we have lapsed since the start. We send a lapse of our own at no other: a peer may have
	// shown us one of an earlier run, and whoever got that from us would count our answer, as if the time since were in its spans.
	signed []uint64
	// reached has, for each validator that has sent us a lapse of its own, the highest height of that or of a statement that it has sent since.
	reached []uint64
	// met is the same without what was above our height when it came, unless that was the first.
	met []uint64

	prevoted chain.Position // our first prevote since the start at the last height that has one
	isPast   bool           // a block that was made after our start is committed, so no earlier run has signed above it
}

// width is how many spans of a height all the lapses of a third count for.
type width struct {
	height uint64
	spans  int
}

// aheadLapse is one that was beyond our clock. Its signer cannot have lost rounds that came after it signed, but liars
// could use it for a new third in every span. So it follows the clock only at ever longer intervals, which all share.
type aheadLapse struct {
	lapse        wire.Lapse
	seen, counts int // in spans: our clock when we found it ahead, and what it counts for now
}

// maxSteps is how many thirds of a height are put down to starts and to wrong clocks, rather than to liars.
const maxSteps = 4

// moveTo begins a height. Until we vote, our own last lapse stays, since it tells whoever gets our answer that we have started.
func (l *lapses) moveTo(s *seat, hasVoted bool) {
	l.held = slices.DeleteFunc(l.held, func(held wire.Lapse) bool {
		return held.Height+1 < s.current.Height() && (hasVoted || held.Signer != s.signer.Self() || held.Height < l.admitted)
	})
	l.signed = slices.DeleteFunc(l.signed, func(height uint64) bool { return l.own(s, height).Spans == 0 })
	l.skipped, l.steps, l.early, l.ahead = 0, 0, 0, nil
}

// noteSender takes the height of a lapse that has come from its own signer.
func (l *lapses) noteSender(s *seat, validator int, height uint64) {
	if l.reached == nil {
		l.reached, l.met = make([]uint64, len(s.charter.Validators)), make([]uint64, len(s.charter.Validators))
	}
	l.reached[validator] = max(l.reached[validator], height)
	if l.met[validator] == 0 || height <= s.current.Height() {
		l.met[validator] = max(l.met[validator], height)
	}
}

// noteSigning sees each vote before it is signed.
func (l *lapses) noteSigning(at chain.Position) {
	if at.Step == chain.Prevote && at.Height > l.prevoted.Height {
		l.prevoted = at
	}
}

// noteBlock sees each block that is committed. We prevote only in rounds that began after our start, so a block that was built
// in such a round is new whatever its date. A clock that is ahead therefore does not keep us lapsing.
func (l *lapses) noteBlock(h *chain.Header) {
	l.isPast = l.isPast || h.Height == l.prevoted.Height && h.Round >= l.prevoted.Round
}

// isDue reports whether a start calls for another lapse: an earlier run may have come to the current height, and no third covers it.
// Validators that were put back together may begin to vote at different heights, and their lapses must meet.
func (l *lapses) isDue(s *seat, w World) bool {
	l.isPast = l.isPast || w.IsTipNew()
	return l.admitted > 0 && !l.isPast && !l.isCovered(s, s.current.Height()-1)
}

// isCovered reports whether a third of a height names as many spans as we have there since the start. A narrower one may be from before.
func (l *lapses) isCovered(s *seat, height uint64) bool {
	third, w := l.thirdAt(s, height)
	return third != nil && slices.Contains(l.signed, height) && w.spans >= l.own(s, height).Spans
}

// own returns the lapse of ours that is held for a height, or zero.
func (l *lapses) own(s *seat, height uint64) wire.Lapse {
	for _, held := range l.held {
		if held.Signer == s.signer.Self() && held.Height == height {
			return held
		}
	}
	return wire.Lapse{}
}

// trailing returns who has lapsed below the height at which we did, and has yet to come there or has gone by. Such a one
// may have been put back with us, and its lapse makes no third with ours. So its answer shows nothing.
func (l *lapses) trailing(s *seat) (validators chain.Set) {
	for validator, height := range l.reached {
		isElsewhere := height < l.admitted || l.met[validator] < l.admitted && height > s.current.Height()
		if height > 0 && isElsewhere && s.current.Height() <= l.admitted+1 {
			validators.Add(validator)
		}
	}
	return validators
}

func compareLapses(a, b wire.Lapse) int {
	return cmp.Or(cmp.Compare(a.Height, b.Height), cmp.Compare(a.Spans, b.Spans))
}

// rival returns the place of the held lapse that another would replace, or -1.
func (l *lapses) rival(s *seat, lapse wire.Lapse) int {
	return slices.IndexFunc(l.held, func(held wire.Lapse) bool {
		return held.Signer == lapse.Signer && (held.Height == lapse.Height || min(held.Height, lapse.Height) > s.current.Height()+1)
	})
}

func (l *lapses) wants(s *seat, lapse wire.Lapse) bool {
	i := l.rival(s, lapse)
	return lapse.Height >= s.current.Height()-1 && (i < 0 || compareLapses(lapse, l.held[i]) > 0)
}

func (l *lapses) keep(s *seat, lapse wire.Lapse) {
	if i := l.rival(s, lapse); i >= 0 {
		l.held = slices.Delete(l.held, i, i+1)
	}
	l.held = append(l.held, lapse)
	slices.SortStableFunc(l.held, func(a, b wire.Lapse) int { return b.Spans - a.Spans })
}

// add takes a lapse that has not been verified. An error means that it is forged.
func (l *lapses) add(s *seat, lapse wire.Lapse) error {
	if !l.wants(s, lapse) {
		return nil
	}
	err := signer.VerifyLapse(s.charter, lapse)
	if err == nil {
		l.keep(s, lapse)
	}
	return err
}

// admit signs our own lapse at the current height, once. One from before this start does not count, since more rounds may have passed.
func (l *lapses) admit(s *seat, w World) {
	if l.admitted < s.current.Height() {
		l.admitted = s.current.Height()
		l.sign(s, l.admitted, w.Spans(l.admitted))
	}
}

// sign lapses at a height, and announces our widest lapse there unless we have already.
func (l *lapses) sign(s *seat, height uint64, spans int) {
	own := s.signer.SignLapse(height, spans)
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
		s.emit(Announce{&wire.Lapses{Lapses: []wire.Lapse{l.own(s, height)}}})
	}
}

// thirdAt returns the lapses of a third of the power that count for most at a height, or nil.
func (l *lapses) thirdAt(s *seat, height uint64) ([]wire.Lapse, width) {
	return widestThird(s, l.held, height, func(lapse wire.Lapse) int {
		if i := slices.IndexFunc(l.ahead, func(a aheadLapse) bool { return a.lapse == lapse }); i >= 0 {
			return min(lapse.Spans, l.ahead[i].counts)
		}
		return lapse.Spans
	})
}

func widestThird(s *seat, held []wire.Lapse, height uint64, counts func(wire.Lapse) int) ([]wire.Lapse, width) {
	held = slices.DeleteFunc(slices.Clone(held), func(lapse wire.Lapse) bool { return lapse.Height != height })
	slices.SortStableFunc(held, func(a, b wire.Lapse) int { return counts(b) - counts(a) })
	var power uint64
	for i, lapse := range held {
		if power += s.charter.Validators[lapse.Signer].Power; s.charter.IncludesHonest(power) {
			return held[:i+1], width{height, counts(lapse)}
		}
	}
	return nil, width{}
}

func named(lapse wire.Lapse) int { return lapse.Spans }

// discount finds the lapses that are beyond our clock, once there have been too many thirds, and sets what each counts for.
// That is never less than our clock showed at our start. A third that is beyond the clock as a whole counts in full, since our clock may be the wrong one.
func (l *lapses) discount(s *seat, w World) {
	if l.steps < maxSteps {
		return
	}
	l.ahead = slices.DeleteFunc(l.ahead, func(a aheadLapse) bool { return !slices.Contains(l.held, a.lapse) })
	for height := s.current.Height() - 1; height <= s.current.Height(); height++ {
		third, whole := widestThird(s, l.held, height, named)
		if third == nil {
			continue
		}
		clock := w.Spans(height)
		for _, lapse := range l.held {
			if lapse.Height == height && lapse.Spans > clock+1 && !slices.ContainsFunc(l.ahead, func(a aheadLapse) bool { return a.lapse == lapse }) {
				l.ahead = append(l.ahead, aheadLapse{lapse, clock, clock + 1})
			}
		}
		for i := range l.ahead {
			if a := &l.ahead[i]; a.lapse.Height == height {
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
// Lapses of the height below count only for the time since its block. Otherwise this height would begin
// in a round that its own lapses, which count from that block, do not get beyond.
func (l *lapses) third(s *seat, w World) (best []wire.Lapse, wide width, skips int) {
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
// Our own lapse may widen the third at once, so the skip waits for it. Otherwise we would enter a round only to leave it.
func (l *lapses) skip(s *seat, w World) {
	for {
		l.discount(s, w)
		third, wide, skips := l.third(s, w)
		if third == nil {
			return
		}
		if wide == l.shown {
			consensus.Skip(s.current, skips)
			return
		}
		s.signer.Third.Keep(third)
		isDiscounted := !slices.ContainsFunc(third, func(lapse wire.Lapse) bool { return lapse.Spans == wide.spans })
		l.second(s, w, wide, skips, isDiscounted) // This goes first, since the third may have a lapse of our earlier run.
		s.emit(Announce{&wire.Lapses{Lapses: third}})
		l.shown, l.skipped = wide, skips
	}
}

// second adds a lapse of our own to a new third. The honest ones then agree on the number at
// once, so liars cannot raise it step by step to the widest of them, and end one round after another.
//
// Our clock may have ticked before the others', which leaves liars one more step. So after [maxSteps] thirds we add one only when
// the skipped spans pass a multiple of the number of validators. All see that at once, and the liars must wait for the next multiple to go on.
//
// Nor does it help if the widest is beyond our clock. So after [maxSteps] thirds that are, we name all the spans that there are. Nothing
// within the clocks may lead to that: it leaves nothing to skip for a later loss, and honest starts look like any other step.
//
// A third that counts for less than it names always gets one, or liars could climb to what it counts for in small steps.
func (l *lapses) second(s *seat, w World, third width, skipped int, isDiscounted bool) {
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
func (l *lapses) announced(s *seat, w World) []wire.Lapse {
	third, _, _ := l.third(s, w)
	return slices.DeleteFunc(slices.Clone(l.held), func(held wire.Lapse) bool {
		if held.Signer == s.signer.Self() {
			return !slices.Contains(l.signed, held.Height)
		}
		return !slices.Contains(third, held)
	})
}
