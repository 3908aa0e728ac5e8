package catchup

import (
	"cmp"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/peers"
	"github.com/barge-chain/barge/internal/protocol/pending"
	"github.com/barge-chain/barge/internal/protocol/timing"
	"github.com/barge-chain/barge/internal/storage/store"
)

const (
	// maxServing is how many requests are read from disk at once.
	maxServing = 4
	// maxWaiting is how many requests of one peer may wait for that.
	maxWaiting = 16
)

// Server queues the requests of peers that are catching up from this node, and answers them in turns.
type Server struct {
	env     *host.Env
	heights *pending.Heights
	peers   *peers.Table
	syncer  *Syncer
	isChild func(chain.PublicKey) bool

	askers      map[*peers.Peer]*asker
	waiting     []waitingRequest // oldest first
	serving     int
	turns       uint64    // counts the requests taken
	farBehindAt time.Time // when this node last was
}

// asker is a session that has sent a request.
type asker struct {
	*peers.Peer
	lastTurn uint64
}

type waitingRequest struct {
	from *asker
	*wire.SyncRequest
}

// NewServer returns a Server with no requests. isChild reports whether this node feeds a follower.
func NewServer(env *host.Env, heights *pending.Heights, table *peers.Table, syncer *Syncer, isChild func(chain.PublicKey) bool) *Server {
	return &Server{env: env, heights: heights, peers: table, syncer: syncer, isChild: isChild, askers: map[*peers.Peer]*asker{}}
}

// Disconnected forgets a peer whose session has ended. Its requests are dropped when their turn comes.
func (s *Server) Disconnected(p *peers.Peer) { delete(s.askers, p) }

// OnRequest queues a request, or answers at once that it will not be served.
func (s *Server) OnRequest(p *peers.Peer, m *wire.SyncRequest) {
	if s.leavesToTree(p, m) {
		if p.TakeAnswer(s.env.Now()) {
			s.reply(p, &wire.SyncReply{ID: m.ID, Height: s.heights.Tip().Height})
		}
		return
	}
	waiting := 0
	for _, request := range s.waiting {
		if request.from.Key == p.Key {
			waiting++
		}
	}
	if waiting >= maxWaiting {
		return
	}
	if s.askers[p] == nil {
		s.askers[p] = &asker{Peer: p}
	}
	s.waiting = append(s.waiting, waitingRequest{s.askers[p], m})
}

// leavesToTree reports whether a follower should get old blocks from its upstream
// instead. If a validator was far behind, its whole region may be, and dozens of
// copies would fill the link that it needs to catch up.
func (s *Server) leavesToTree(p *peers.Peer, m *wire.SyncRequest) bool {
	old, recovering := m.From+1 < s.syncer.Target(), s.env.Now().Sub(s.farBehindAt) < timing.SpareLinkFor
	return old && recovering && s.env.IsValidator() && !p.IsValidator() && !s.isChild(p.Key)
}

// takeNext takes the oldest request of the peer whose last turn was longest ago. A
// reply's size is capped, so asking for more at a time earns a peer no more bytes.
func (s *Server) takeNext() waitingRequest {
	request := slices.MinFunc(s.waiting, func(a, b waitingRequest) int { return cmp.Compare(a.from.lastTurn, b.from.lastTurn) })
	i := slices.Index(s.waiting, request)
	s.waiting = slices.Delete(s.waiting, i, i+1)
	s.turns++
	request.from.lastTurn = s.turns
	return request
}

// Answer reads the replies in the background. It starts none before busyUntil, while votes need the uplink.
func (s *Server) Answer(busyUntil time.Time) {
	if s.heights.FarBehind() {
		s.farBehindAt = s.env.Now()
	}
	for len(s.waiting) > 0 && s.serving < maxServing && s.env.DueOrWake(busyUntil) {
		request := s.takeNext()
		if !s.peers.IsOpen(request.from.Peer) {
			continue
		}
		s.serving++
		s.env.Background(func() func() {
			held := s.env.Store.Bounds()
			reply := Serve(s.env.Store, request.SyncRequest)
			return func() {
				s.serving--
				// A peer that has restarted meanwhile may have given this ID to another request.
				if s.peers.IsOpen(request.from.Peer) {
					s.reply(request.from.Peer, reply)
				}
				s.repairUnserved(held, request.SyncRequest, reply)
			}
		})
	}
}

// reply tells the asker how far the chain really goes. One that took our tip
// for the chain's would treat old blocks as live ones that keep coming late.
func (s *Server) reply(to *peers.Peer, m *wire.SyncReply) {
	if s.heights.Behind() {
		m.Tip = new(s.syncer.Goal())
	}
	s.env.Send(m, to.Key)
}

// repairUnserved mends a block that was held and yet could not be served. The
// asker may have no other peer, and the scrub may be days away.
func (s *Server) repairUnserved(held store.Bounds, request *wire.SyncRequest, reply *wire.SyncReply) {
	first := request.From
	if reply.Pruned {
		first = held.Earliest
	}
	if !request.HeadersOnly && request.Count > 0 && len(reply.Blocks) == 0 && held.Kept <= first && first <= held.Tip.Height {
		s.syncer.Repair(first)
	}
}
