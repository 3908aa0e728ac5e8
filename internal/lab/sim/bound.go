package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/consensus"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// maxHonestRounds is how many rounds of honest proposers one height may take on a
// timely network. Package consensus argues for two, and the coverage counts each third.
const maxHonestRounds = 3

// maxSkips is how often such a height may skip rounds: for the loss notices of the height below, and for its own.
const maxSkips = 2

// bound holds every height to [maxHonestRounds].
type bound struct {
	world  *world
	height uint64
	round  int   // the latest of that height that an honest validator has entered
	timely []int // the rounds that have begun since the network was last found not to be timely
}

// entered sees an honest validator begin a round.
func (b *bound) entered(height uint64, round int) {
	if height < b.height || height == b.height && round <= b.round {
		return
	}
	if height > b.height {
		b.timely = nil
	}
	if b.height, b.round = height, round; b.world.isTimely(height, round) {
		b.timely = append(b.timely, round)
	} else {
		b.timely = nil
	}
}

// committed sees the first commit of a height, and the round that decided it.
func (b *bound) committed(height uint64, decided int) {
	w := b.world
	if w.healed {
		w.coverage["heights in the calm"]++
	}
	if height != b.height || len(b.timely) == 0 {
		return
	}
	honest, skips := []int{decided}, []int(nil)
	if decided > 0 {
		w.coverage["heights held to it past round 0"]++
		order := w.witness.order(height)
		played := slices.DeleteFunc(b.timely, func(round int) bool { return round > decided })
		honest, skips = countRounds(w.charter(), played, func(round int) bool { return !w.member(height, order.Proposer(round)).isFaulty() })
	}
	w.coverage["heights held to the bound"]++
	if len(honest) > 1 {
		w.note(fmt.Sprintf("heights of %d honest rounds", len(honest)), "%d", height)
	}
	if len(skips) > 1 {
		w.note(fmt.Sprintf("heights of %d skips", len(skips)), "%d", height)
	}
	if exceedsBound(honest, skips) {
		w.fail("height %d took rounds %v of honest proposers on a timely network, and the skip rounds %v", height, honest, skips)
	}
}

func exceedsBound(honest, skips []int) bool {
	return len(honest) > maxHonestRounds || len(skips) > maxSkips
}

// countRounds returns which of a height's rounds count as honest proposers', and which are skip rounds.
// Nobody proposes in those, so it does not matter whom the order names. The first counts as an honest round all the same.
func countRounds(charter *chain.Charter, rounds []int, hasHonestProposer func(round int) bool) (honest, skips []int) {
	for _, round := range rounds {
		isSkip := consensus.IsSkipRound(charter, round)
		if isSkip {
			skips = append(skips, round)
		}
		if isSkip && len(skips) == 1 || !isSkip && hasHonestProposer(round) {
			honest = append(honest, round)
		}
	}
	return honest, skips
}

func (n *node) isFaulty() bool { return n.liar != nil || n.left }

// isTimely reports whether the network is as package consensus assumes for a round.
// It judges the seed's links and machines, and never how quickly the replicas have acted.
func (w *world) isTimely(height uint64, round int) bool {
	// Only a quorum with wrong clocks can date a block so far ahead, and proposers then wait for that date.
	parent, _ := w.witness.anchor(height - 1)
	if !w.isUndisturbed() || parent.Time.Std().Sub(w.clock()) > 2*w.clockBound {
		return false
	}
	honest := slices.DeleteFunc(slices.Clone(w.validators()), (*node).isFaulty)
	for _, n := range honest {
		p := n.process
		// The first to begin a height is a moment ahead of the others in committing the last.
		if p.tip()+2 < height || !p.replica.Status().Voting || p.Clock().Std().Sub(w.clock()).Abs() > w.clockBound/2+time.Millisecond {
			return false
		}
		// It sends a whole block to every validator, after what it has queued. A pull and its answer follow the seal.
		upload := p.backlog() + time.Duration(w.maxBlobs*w.blobSize*len(w.powers))*time.Second/time.Duration(w.bandwidth)
		for _, peer := range honest {
			delay := w.distance(n, peer)*5/4 + w.lag
			if grade := consensus.Grade(w.charter(), round); delay > timing.Delay(grade) || upload+3*delay > timing.SealTimeout(grade) {
				return false
			}
		}
	}
	return true
}

// isUndisturbed reports whether the storm is over, and the honest validators run and have sessions in which nothing is held up.
func (w *world) isUndisturbed() bool {
	if !w.healed {
		return false
	}
	honest := slices.DeleteFunc(slices.Clone(w.validators()), (*node).isFaulty)
	for _, n := range honest {
		if !n.up() || w.now < n.process.pausedUntil {
			return false
		}
		for _, peer := range honest {
			s := n.process.peering(peer).socket
			if peer != n && (s == nil || s.far.closed || s.far.owner.dead || s.drained[urgentLane] > w.now+w.distance(n, peer)*5/4 || s.isHeldUp()) {
				return false
			}
		}
	}
	return true
}
