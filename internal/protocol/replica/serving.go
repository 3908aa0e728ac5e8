package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/catchup"
	"github.com/barge-chain/barge/internal/storage/store"
)

const (
	// maxServing is how many sync requests are read from disk at once.
	maxServing = 4
	// maxWaiting is how many requests of one peer may wait for that.
	maxWaiting = 16
	// recovery is how long a validator that was far behind goes on sparing its link.
	// It has the last few blocks to fetch, and the posts that it held to spread.
	recovery = 3 * time.Second
)

// syncServer is the requests of peers that are catching up from us.
type syncServer struct {
	waiting []syncRequest // oldest first
	serving int
	turns   uint64    // counts the requests taken
	lagged  time.Time // when this node was last far behind
}

type syncRequest struct {
	from *peer
	*wire.SyncRequest
}

func (r *Replica) onSyncRequest(p *peer, m *wire.SyncRequest) {
	if r.leavesToTree(p, m) {
		if r.mayAnswer(p) {
			r.reply(p, &wire.SyncReply{ID: m.ID, Height: r.tip.Height})
		}
		return
	}
	waiting := 0
	for _, request := range r.server.waiting {
		if request.from.Key == p.Key {
			waiting++
		}
	}
	if waiting < maxWaiting {
		r.server.waiting = append(r.server.waiting, syncRequest{p, m})
	}
}

// leavesToTree reports whether a follower should get old blocks from its upstream
// instead. If a validator was far behind, its whole region may be, and dozens of
// copies would fill the link that it needs to catch up.
func (r *Replica) leavesToTree(p *peer, m *wire.SyncRequest) bool {
	old, recovering := m.From+1 < r.syncer.Progress().Target, r.host.Now().Sub(r.server.lagged) < recovery
	return old && recovering && r.isValidator() && !p.isValidator() && !r.children.Has(p.Key)
}

// next takes the oldest request of the peer whose last turn was longest ago. A
// reply's size is capped, so asking for more at a time earns a peer no more bytes.
func (s *syncServer) next() syncRequest {
	request := slices.MinFunc(s.waiting, func(a, b syncRequest) int { return cmp.Compare(a.from.syncTurn, b.from.syncTurn) })
	i := slices.Index(s.waiting, request)
	s.waiting = slices.Delete(s.waiting, i, i+1)
	s.turns++
	request.from.syncTurn = s.turns
	return request
}

// serveSync answers off the loop, and only while no vote needs the uplink.
func (r *Replica) serveSync() {
	s := &r.server
	if r.farBehind() {
		s.lagged = r.host.Now()
	}
	for len(s.waiting) > 0 && s.serving < maxServing && !r.role.busy() {
		request := s.next()
		if r.byKey[request.from.Key] != request.from {
			continue
		}
		s.serving++
		r.host.Background(func() func() {
			held := r.store.Bounds()
			reply := catchup.Serve(r.store, request.SyncRequest)
			return func() {
				s.serving--
				// A peer that has restarted meanwhile may have given this ID to another request.
				if r.byKey[request.from.Key] == request.from {
					r.reply(request.from, reply)
				}
				r.repairUnserved(held, request.SyncRequest, reply)
			}
		})
	}
}

// reply tells the asker how far the chain really goes. One that took our tip
// for the chain's would treat old blocks as live ones that keep coming late.
func (r *Replica) reply(to *peer, m *wire.SyncReply) {
	if r.behind() {
		m.Tip = new(r.syncer.Goal())
	}
	r.host.Send(m, to.Key)
}

// repairUnserved mends a block that was held and yet could not be served. The
// asker may have no other peer, and the scrub may be days away.
func (r *Replica) repairUnserved(held store.Bounds, request *wire.SyncRequest, reply *wire.SyncReply) {
	first := request.From
	if reply.Pruned {
		first = held.Earliest
	}
	if !request.HeadersOnly && request.Count > 0 && len(reply.Blocks) == 0 && held.Kept <= first && first <= held.Tip.Height {
		r.Repair(first)
	}
}
