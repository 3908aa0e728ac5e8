package chaos

import (
	"errors"
	"sync"

	"github.com/barge-chain/barge/chain"
)

// quorum hands out victims, each to one fault at a time, and only so many that
// the other validators can still decide.
type quorum struct {
	genesis *chain.Genesis
	voters  int // the members below this index are validators

	mu    sync.Mutex
	taken map[int]bool
}

func newQuorum(g *chain.Genesis, voters int) (*quorum, error) {
	q := &quorum{genesis: g, voters: voters, taken: map[int]bool{}}
	if !q.survives(0) {
		return nil, errors.New("no validator can fail, because the witness already counts among the f: use at least 6 validators")
	}
	return q, nil
}

func (q *quorum) survives(victim int) bool {
	var rest chain.Set
	for i := range q.voters {
		if !q.taken[i] && i != victim {
			rest.Add(i)
		}
	}
	return q.genesis.NewestCharter().IsQuorum(q.genesis.NewestCharter().Power(rest))
}

// take reports whether a member is now the caller's to harm.
func (q *quorum) take(victim int) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.taken[victim] || !q.survives(victim) {
		return false
	}
	q.taken[victim] = true
	return true
}

func (q *quorum) release(victim int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	delete(q.taken, victim)
}
