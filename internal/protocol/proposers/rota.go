package proposers

import (
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
)

// A liar that stays just inside the waits cannot be told from an honest proposer whom liars have slowed, so it must keep its
// share of the turns. But posts wait longest where such turns follow each other. So round 0 goes by a rota, in which every
// validator has one turn in each lap, and the slowest third has every third turn. Nobody gains a turn by being called slow or quick.

// minRota is the fewest validators that have a rota. With fewer, a lap is over before its turns have been judged.
const minRota = 16

// standIns is how many of the later rounds go to the latest proposers, who have just shown that they do propose.
const standIns = 3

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

// foremost returns who goes first at a height, unless it is put last: the validator whose turn it is, and then the stand-ins.
func (s *Schedule) foremost(height uint64, newestFirst []reputation) (turn int, latest []int, ok bool) {
	if len(s.charter.Validators) < minRota || len(newestFirst) == 0 || s.lagAt(height) != lag && s.Knows(height) {
		return 0, nil, false
	}
	for _, rep := range newestFirst[:min(standIns, len(newestFirst))] {
		latest = append(latest, rep.proposer)
	}
	lap := lapOf(s.charter, height)
	return s.rota(lap)[height-lap], latest, true
}

// Time takes how long a validator's turn has lasted since its block was due, less the time for its bytes.
func (l *Ledger) Time(validator int, took time.Duration) {
	// A slow turn counts at once and fades over some laps, so that liars cannot be slow together in every other lap.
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
