package voter

import (
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/consensus"
	"github.com/barge-chain/barge/internal/protocol/signer"
)

// lapses is who has signed that it lost its record of a height and the next. Once a third of the power has,
// every validator skips the usual rounds of both, since nobody honest may be left who knows how far they had come.
//
// One that skips alone is lost to the quorum, so all must agree. That is why a lapse is signed, and why whoever has
// a third of them shows them to the others. One of a third is honest, so liars alone have nobody skip.
type lapses struct {
	held  []wire.Lapse // from the height below the current one on; beyond the next, only the highest of each validator
	shown uint64       // the last height of which we have shown a third
}

func (l *lapses) moveTo(height uint64) {
	l.held = slices.DeleteFunc(l.held, func(held wire.Lapse) bool { return held.Height+1 < height })
}

// add takes a lapse that has not been verified. An error means that it is forged.
func (l *lapses) add(s *seat, lapse wire.Lapse) error {
	height := s.current.Height()
	isFar := func(other wire.Lapse) bool { return other.Signer == lapse.Signer && other.Height > height+1 }
	supersedes := func(other wire.Lapse) bool { return isFar(lapse) && isFar(other) && other.Height > lapse.Height }
	if lapse.Height < height-1 || l.has(lapse.Signer, lapse.Height) || slices.ContainsFunc(l.held, supersedes) {
		return nil
	}
	if err := signer.VerifyLapse(s.genesis, lapse); err != nil {
		return err
	}
	if isFar(lapse) {
		l.held = slices.DeleteFunc(l.held, isFar)
	}
	l.held = append(l.held, lapse)
	return nil
}

func (l *lapses) has(validator int, height uint64) bool {
	return slices.ContainsFunc(l.held, func(held wire.Lapse) bool { return held.Signer == validator && held.Height == height })
}

// admit signs our own lapse at the current height, once.
func (l *lapses) admit(s *seat) {
	if height := s.current.Height(); !l.has(s.signer.Self(), height) {
		own := signer.SignLapse(s.signer, height)
		l.held = append(l.held, own)
		s.emit(Announce{&wire.Lapses{Lapses: []wire.Lapse{own}}})
	}
}

// third returns lapses of a third of the power that cover the current height, or nil.
func (l *lapses) third(s *seat) []wire.Lapse {
	for _, height := range [...]uint64{s.current.Height(), s.current.Height() - 1} {
		var found []wire.Lapse
		var signers chain.Set
		for _, held := range l.held {
			if held.Height == height {
				found = append(found, held)
				if signers.Add(held.Signer); s.genesis.IncludesHonest(s.genesis.Power(signers)) {
					return found
				}
			}
		}
	}
	return nil
}

// skip leaves out the usual rounds if a third has lapsed, and shows the others why.
func (l *lapses) skip(s *seat) {
	third := l.third(s)
	if third == nil {
		return
	}
	if consensus.Skip(s.current); third[0].Height > l.shown {
		l.shown = third[0].Height
		s.emit(Announce{&wire.Lapses{Lapses: third}})
	}
}

// announced returns what we have sent the others that still matters.
func (l *lapses) announced(s *seat) []wire.Lapse {
	if third := l.third(s); third != nil {
		return third
	}
	return slices.DeleteFunc(slices.Clone(l.held), func(held wire.Lapse) bool { return held.Signer != s.signer.Self() })
}
