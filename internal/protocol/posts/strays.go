package posts

import (
	"slices"

	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/posts/order"
	"github.com/barge-chain/barge/internal/protocol/posts/queue"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// strayTurns is how many turns' worth of stray offers an ingress validator may have made.
const strayTurns = 3

// strays finds the ingress validators that flood with offers, some seconds before their budgets would. Those can be saved up, and cover votes
// and shards too. But an honest ingress validator offers only to the coming proposers, so its offers stray only if it is behind, for a turn that was ours.
type strays struct {
	queueWorld
	room []int // that each ingress validator's stray offers would take
}

// note takes an offer, and has an ingress validator that has strayed too often counted as throttled.
func (s *strays) note(ingress int, m *wire.Offer) {
	charter, h := s.env.Charter, s.heights.Current()
	coming := []int{h.Proposer(), h.Order().Proposer(h.Round() + 1), h.Order().Proposer(nextRound(s.env, s.validators, h)), s.heights.Next().Proposer()}
	if later := s.heights.Later(); later != nil {
		coming = append(coming, later.Proposer())
	}
	// Unless blocks come, it may be this validator that is mistaken.
	if slices.Contains(coming, s.env.Index) || s.Behind() || s.Now().Sub(s.heights.CommittedAt()) > 2*charter.LongestGap() {
		return
	}
	for _, post := range m.Posts {
		s.room[ingress] += queue.RoomOf(charter, post.Signed)
	}
	if most := strayTurns * s.turnsWorth(); s.room[ingress] > most {
		s.room[ingress] = most
		s.env.Throttle(charter.Validators[ingress].Key, s.Now().Add(timing.StrayFor))
	}
}

func (s *strays) turnsWorth() int { return queue.OfferedBlocks * order.TurnBytes(s.env.Charter) }

// committed forgives twice what an ingress validator that is behind can send in a height: two of all validators are offered a turn's worth in each.
func (s *strays) committed() {
	forgiven := s.turnsWorth() * 4 / min(len(s.room), 16)
	for i := range s.room {
		s.room[i] = max(0, s.room[i]-forgiven)
	}
}
