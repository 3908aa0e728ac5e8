package validator

import (
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/peers"
	"github.com/barge-chain/barge/internal/protocol/pending"
	"github.com/barge-chain/barge/internal/protocol/timing"
	"github.com/barge-chain/barge/internal/protocol/voter"
)

// excusedRefusals is how many committed blocks in a row a validator that has been voting may refuse. One pause makes a seal or two look old.
const excusedRefusals = 2

// abstainers knows the validators that sign, and yet could not help a quorum to a fresh block.
//
// One that waits after a start signs only passes. One with a wrong clock votes for whatever has a polka, so
// that certificates list it like any other. Only it knows that it would not have gone first, and it tells the others.
type abstainers struct {
	env        *host.Env
	heights    *pending.Heights
	validators *peers.Validators
	voter      *voter.Voter

	refused chain.Hash // the last fresh header that our own clock or store has kept us from prevoting for
	excuses int        // that are left; this validator abstains if it is negative

	silentSince map[int]time.Time // of those whom the last few blocks have not heard
}

func (a *abstainers) noteRefusal(h *chain.Header) { a.refused = h.Hash() }

// noteCommit compares our verdict with the quorum's. An old block that we have not voted on shows nothing.
func (a *abstainers) noteCommit(c chain.Certified) {
	age, bound := a.env.Clock().Sub(c.Header().Time), a.env.Charter.ClockBound.Duration
	switch {
	case c.Hash() == a.refused || age < -bound:
		a.excuses = max(a.excuses-1, -1)
	case age <= bound+timing.MaxLateness(0) || c.Certificate().Round == c.Header().Round && a.voter.Current().Lock().Digest == c.Hash():
		a.excuses = excusedRefusals
	}
	for i, v := range a.env.Charter.Validators {
		if _, was := a.silentSince[i]; !a.heights.IsSilent(v.Key) {
			delete(a.silentSince, i)
		} else if !was {
			a.silentSince[i] = a.env.Now()
		}
	}
}

// has reports whether a validator is one of them. A false claim does no more harm than silence would.
func (a *abstainers) has(index int) bool {
	if index == a.env.Index {
		return a.excuses < 0
	}
	peer := a.validators.Get(index)
	return peer != nil && peer.Abstains(a.heights.Tip().Height) || a.voter.Observed(index).Step == chain.Pass
}

// Abstains reports whether this validator could not prevote for the blocks that were lately committed.
func (v *Validator) Abstains() bool { return v.judge.abstainers.has(v.env.Index) }

// CountsOn reports whether a validator could help to make a block, as far as the last few headers and its own word show.
// Its silence must have lasted a while, since a few quick blocks outrun the votes of a distant one.
func (v *Validator) CountsOn(index int) bool {
	ch := v.env.Charter
	since, wasSilent := v.judge.abstainers.silentSince[index]
	isGone := wasSilent && v.heights.IsSilent(ch.Validators[index].Key) && v.env.Now().Sub(since) >= timing.StaleAfter(ch.BlockInterval.Duration)
	return !isGone && !v.judge.abstainers.has(index)
}
