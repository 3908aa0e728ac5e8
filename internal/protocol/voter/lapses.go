package voter

import (
	"cmp"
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
	admitted uint64     // the last height at which we have lapsed ourselves
	shown    wire.Lapse // the narrowest of the last third that we have shown
	steps    int        // how many thirds of the current height have ended a round after a skip, or were beyond our clock
	rejoined chain.Set  // who has opened a session since that count began
}

// maxSteps is how many of those are put down to one start of a third and to wrong clocks, rather than to liars.
const maxSteps = 4

func (l *lapses) moveTo(height uint64) {
	l.held = slices.DeleteFunc(l.held, func(held wire.Lapse) bool { return held.Height+1 < height })
	l.steps, l.rejoined = 0, nil
}

// noteSession begins the count of steps anew once a third of the power has opened new sessions, as it does when it starts.
// Honest starts would otherwise use up the spans that a later loss needs. Liars alone are too few to do it.
func (l *lapses) noteSession(s *seat, validator int) {
	if l.rejoined.Add(validator); s.genesis.IncludesHonest(s.genesis.Power(l.rejoined)) {
		l.steps, l.rejoined = 0, nil
	}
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
	err := signer.VerifyLapse(s.genesis, lapse)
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

func (l *lapses) sign(s *seat, height uint64, spans int) {
	if own := signer.SignLapse(s.signer, height, spans); l.wants(s, own) {
		l.keep(s, own)
		s.emit(Announce{&wire.Lapses{Lapses: []wire.Lapse{own}}})
	}
}

// thirdAt returns the widest lapses of a third of the power at a height, the narrowest last, or nil.
func (l *lapses) thirdAt(s *seat, height uint64) (third []wire.Lapse) {
	var power uint64
	for _, held := range l.held {
		if held.Height != height {
			continue
		}
		if third, power = append(third, held), power+s.genesis.Validators[held.Signer].Power; s.genesis.IncludesHonest(power) {
			return third
		}
	}
	return nil
}

// third returns the third that skips the most spans of the current height, and how many, or nil.
//
// Lapses of the height below count only for the time since its block. Otherwise this height would begin
// in a round that its own lapses, which count from that block, do not get beyond.
func (l *lapses) third(s *seat, w World) (best []wire.Lapse, spans int) {
	if best = l.thirdAt(s, s.current.Height()); best != nil {
		spans = best[len(best)-1].Spans
	}
	if below := l.thirdAt(s, s.current.Height()-1); below != nil {
		if left := max(1, below[len(below)-1].Spans-w.Spent()); left > spans {
			return below, left
		}
	}
	return best, spans
}

// skip leaves out the rounds that a third has named, and shows the others why.
func (l *lapses) skip(s *seat, w World) {
	third, spans := l.third(s, w)
	if third == nil {
		return
	}
	narrowest, round := third[len(third)-1], s.current.Round()
	if consensus.Skip(s.current, spans); narrowest.Height == l.shown.Height && narrowest.Spans == l.shown.Spans {
		return
	}
	s.signer.KeepThird(third)
	s.emit(Announce{&wire.Lapses{Lapses: third}})
	followedSkip := round >= consensus.UsualRounds(s.genesis) && !consensus.IsSkipRound(s.genesis, round)
	l.second(s, w, narrowest, followedSkip && s.current.Round() > round)
	l.shown = narrowest
}

// second adds a lapse of our own to a new third. The honest ones then agree on the number at
// once, so liars cannot raise it step by step to the widest of them, and end one round after another.
//
// That fails if the widest is beyond our clock, or if time gives the liars a new one for each that they
// have used. So after [maxSteps] such thirds we name all the spans that there are, which leaves no step to take.
func (l *lapses) second(s *seat, w World, narrowest wire.Lapse, endedRound bool) {
	spans := w.Spans(narrowest.Height)
	if endedRound || narrowest.Spans > spans+1 {
		l.steps++
	}
	if l.steps >= maxSteps {
		spans = wire.MaxSpans
	}
	l.sign(s, narrowest.Height, spans)
}

// announced returns what we have sent the others that still matters.
func (l *lapses) announced(s *seat, w World) []wire.Lapse {
	third, _ := l.third(s, w)
	return slices.DeleteFunc(slices.Clone(l.held), func(held wire.Lapse) bool { return held.Signer != s.signer.Self() && !slices.Contains(third, held) })
}
