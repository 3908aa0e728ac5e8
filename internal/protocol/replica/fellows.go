package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/barge-chain/barge/internal/net/wire"
)

// A fellow is another validator, with which this one has a session.

// listFellows puts the far validators first, because their copy takes longest.
func (v *validator) listFellows() {
	v.fellows = slices.DeleteFunc(slices.Clone(v.peers), func(p *peer) bool { return !p.isValidator() })
	slices.SortFunc(v.fellows, func(a, b *peer) int {
		return cmp.Or(b.cost()-a.cost(), cmp.Compare(a.Region, b.Region), a.validator-b.validator)
	})
	v.everyone, v.farRegions = nil, nil
	for i, p := range v.fellows {
		v.everyone = append(v.everyone, p.Key)
		if p.near {
			continue
		}
		if i == 0 || p.Region != v.fellows[i-1].Region {
			v.farRegions = append(v.farRegions, nil)
		}
		last := &v.farRegions[len(v.farRegions)-1]
		*last = append(*last, p)
	}
}

func (v *validator) broadcast(m wire.Message) { v.host.Send(m, v.everyone...) }

// isLive reports whether a fellow has spoken within about two blocks.
func (v *validator) isLive(p *peer) bool {
	return v.host.Now().Sub(p.heard) <= v.genesis.BlockInterval.Duration+time.Second
}

// keepsUp reports whether a fellow is live and votes at the chain's pace. One
// behind a slow link is heard as often as any, but late.
func (v *validator) keepsUp(p *peer) bool {
	voted := v.signer.Witnessed(p.validator).Height
	return v.isLive(p) && (voted >= v.tip.Height || voted+1 == v.tip.Height && v.host.Now().Sub(v.committedAt) < votesGrace)
}

// preferPunctual returns those of some fellows that keep up, or all of them if none does.
func (v *validator) preferPunctual(fellows []*peer) []*peer {
	if punctual := slices.DeleteFunc(slices.Clone(fellows), func(p *peer) bool { return !v.keepsUp(p) }); len(punctual) > 0 {
		return punctual
	}
	return slices.Clone(fellows)
}

// anyFellow picks at random among the fellows that meet a condition, one that keeps up if it can.
func (v *validator) anyFellow(ok func(*peer) bool) *peer {
	fit := v.preferPunctual(slices.DeleteFunc(slices.Clone(v.fellows), func(p *peer) bool { return !ok(p) }))
	if len(fit) == 0 {
		return nil
	}
	return fit[v.rand.IntN(len(fit))]
}

// neighbour picks a fellow, a near one if it can. A near one that does not keep up is no help.
func (v *validator) neighbour() *peer {
	if near := v.anyFellow(func(p *peer) bool { return p.near && v.keepsUp(p) }); near != nil {
		return near
	}
	return v.anyFellow(func(*peer) bool { return true })
}

// fellow returns the session with a validator, or nil.
func (v *validator) fellow(index int) *peer { return v.byKey[v.genesis.Validators[index].Key] }
