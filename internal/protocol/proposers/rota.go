package proposers

import (
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
)

// A Byzantine node that stays just inside the waits cannot be told from an honest proposer whom Byzantine nodes have slowed, so it must keep its
// share of the turns. But posts wait longest where such turns follow each other. So round 0 goes by a rota, in which every
// validator has one turn in each lap, and the slowest third has every third turn. Nobody gains a turn by being called slow or quick.

// minRota is the fewest validators that have a rota. With fewer, a lap is over before its turns have been judged.
const minRota = 16

// A lap cannot space Byzantine nodes that have not yet been seen. So the proposers of the last recentTurns headers stand in: one has
// round 1, and they take every other turn while one of the last waryTurns has a miss. Byzantine nodes that choose the
// moment for that can win half as many turns, which is no more than the miss costs them.
const recentTurns, waryTurns = 16, 8

// lapOf returns the first height of a height's lap.
func lapOf(charter *chain.Charter, height uint64) uint64 {
	return height - (height-max(1, charter.From))%uint64(len(charter.Validators))
}

// isBallot reports whether a header's Slowest counts for a lap. Those of the last fifth of a lap that are known in time do.
func isBallot(charter *chain.Charter, height, lap uint64) bool {
	return height+lag <= lap && lap < height+lag+uint64(max(5, len(charter.Validators)/5))
}

// rota returns the turns of a lap.
func (s *Schedule) rota(lap uint64) []int {
	if s.lap.first == lap && s.lap.isFinal {
		return s.lap.turns
	}
	votes := make([]int, len(s.charter.Validators))
	for _, rep := range s.recent {
		for validator := range rep.slowest.All() {
			if validator < len(votes) && isBallot(s.charter, rep.height, lap) {
				votes[validator]++
			}
		}
	}
	drawn := draw(s.charter, ^lap) // No height has these lots.
	ranked := slices.SortedStableFunc(slices.Values(drawn), func(a, b int) int { return votes[b] - votes[a] })
	var slow, quick, turns []int
	for _, validator := range drawn {
		if slices.Contains(ranked[:len(ranked)/3], validator) {
			slow = append(slow, validator)
		} else {
			quick = append(quick, validator)
		}
	}
	for i, validator := range slow {
		turns = append(turns, quick[2*i], quick[2*i+1], validator)
	}
	s.lap = lapTurns{lap, append(turns, quick[2*len(slow):]...), s.Knows(lap)}
	return s.lap.turns
}

// lapTurns is the rota that was last worked out.
type lapTurns struct {
	first   uint64
	turns   []int
	isFinal bool
}

// hasRota is false where an earlier release may have begun the height, and before any header counts.
func (s *Schedule) hasRota(height uint64) bool {
	return len(s.charter.Validators) >= minRota && len(s.recent) > 0 && (s.lagAt(height) == lag || !s.Knows(height))
}

// arrange takes those that are not put last, in the order of their lots. It puts first the one whose turn it is, and then a stand-in.
func (s *Schedule) arrange(order Order, height uint64, newestFirst []reputation) {
	lap := lapOf(s.charter, height)
	turn := s.rota(lap)[height-lap]
	if !slices.Contains(order, turn) {
		turn = order[0]
	}
	order.putFirst(turn)
	if i := slices.IndexFunc(order[1:], standIns(newestFirst).Has); i >= 0 {
		order[1:].putFirst(order[1+i])
		hasMiss := func(rep reputation) bool { return rep.missed.Len() > 0 }
		if height%2 == 1 && slices.ContainsFunc(newestFirst[:min(waryTurns, len(newestFirst))], hasMiss) {
			order[0], order[1] = order[1], order[0]
		}
	}
}

// standIns returns the recent proposers against whom nothing is known, though a later one could have complained.
func standIns(newestFirst []reputation) (good chain.Set) {
	var missed chain.Set
	var judges int
	against := map[int]int{}
	for i, rep := range newestFirst[:min(recentTurns, len(newestFirst))] {
		// Only its child can prove that a block was late, and a Byzantine node's would not.
		if i > 0 && !missed.Has(rep.proposer) && !missed.Has(newestFirst[i-1].proposer) {
			if judges > 0 && 2*against[rep.proposer] <= judges {
				good.Add(rep.proposer)
			}
			judges++
			for validator := range rep.complaints.All() {
				against[validator]++
			}
		}
		missed.Join(rep.missed)
	}
	return good
}

// Time takes how long a validator's turn has lasted since its block was due, less the time for its bytes.
func (l *Ledger) Time(validator int, took time.Duration) {
	// A slow turn counts at once and fades over some laps, so that Byzantine nodes cannot be slow together in every other lap.
	l.times[validator] = max(uint64(max(took, 1)), l.times[validator]-l.times[validator]/8)
}

// Slowest returns that of a header of some height: the third of the validators whose turns have lately taken longest, if it counts there.
func (l *Ledger) Slowest(height uint64) (slowest chain.Set) {
	count := len(l.charter.Validators)
	if count < minRota || !isBallot(l.charter, height, lapOf(l.charter, height)+uint64(count)) {
		return nil
	}
	for _, validator := range largestFirst(l.times)[:min(len(l.times), count/3)] {
		slowest.Add(validator)
	}
	return slowest
}
