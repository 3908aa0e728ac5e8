package replica

import (
	"cmp"
	"errors"
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/catchup"
	"github.com/barge-chain/barge/internal/store"
	"github.com/barge-chain/barge/internal/wire"
)

const (
	// maxServing is how many sync requests are read from disk at once.
	maxServing = 4
	// maxWaiting is how many requests of one peer may wait for that.
	maxWaiting = 16
)

// syncCost prefers near peers to far ones, and followers to validators.
func syncCost(p *peer) (cost int) {
	if !p.near {
		cost += 2
	}
	if p.isValidator() {
		cost++
	}
	return cost
}

// Repair fetches again a committed block whose bytes are damaged on disk.
func (r *Replica) Repair(height uint64) { r.syncer.Repair(height) }

// inspect repairs a block if it turns out to be damaged. Damage comes in runs,
// so each repair inspects its neighbours, and one read mends a whole lost file.
func (r *Replica) inspect(height uint64) {
	r.host.Background(func() func() {
		if _, err := r.store.Blobs(height); !errors.Is(err, store.ErrDamaged) {
			return nil
		}
		return func() { r.Repair(height) }
	})
}

// behind reports whether a certificate proves that we lack more than the current height.
func (r *Replica) behind() bool { return r.syncer.Progress().Target > r.now.number }

// catchUp does what the syncer asks, and reports whether the tip moved.
func (r *Replica) catchUp() (moved bool) {
	if r.err != nil {
		return false
	}
	acts := r.syncer.Step(r.host.Now(), r.tip)
	for _, request := range acts.Requests {
		r.host.Send(request.Message, request.To)
	}
	for _, ban := range acts.Bans {
		r.host.Ban(ban.Peer, ban.Reason)
	}
	if len(acts.Backfill) > 0 && !r.backfill(acts.Backfill) {
		return false
	}
	if acts.Rebase != nil {
		moved = r.rebase(*acts.Rebase)
	}
	if len(acts.Commit) > 0 && r.err == nil && r.commit(bySync, acts.Commit...) {
		r.host.Notify(Event{Kind: Synced, Height: r.tip.Height, Hash: r.tip.Hash})
		moved = true
	}
	for _, b := range acts.Repairs {
		if r.ok(r.store.Repair(b)) {
			r.host.Notify(Event{Kind: BlockRepaired, Height: b.Header().Height, Hash: b.Hash()})
			r.inspect(b.Header().Height - 1)
			r.inspect(b.Header().Height + 1)
		}
	}
	return moved || !acts.Wake.IsZero() && r.reached(acts.Wake)
}

// backfill stores linked headers, and lets the syncer skip those stored before a crash.
func (r *Replica) backfill(headers []*chain.Header) bool {
	if !r.ok(r.store.Backfill(headers)) {
		return false
	}
	link, _, err := r.store.Missing(headers[0])
	r.syncer.Backfilled(link.Height, link.Hash)
	return r.ok(err)
}

func (r *Replica) onSyncReply(p *peer, m *wire.SyncReply) {
	if !r.syncer.Expects(p.Key, m) {
		return
	}
	r.host.Background(func() func() {
		checked := catchup.Check(r.genesis, m)
		return func() { r.syncer.Receive(p.Key, checked, r.host.Now()) }
	})
}

// syncServer is the requests of peers that are catching up from us.
type syncServer struct {
	waiting []syncRequest // oldest first
	serving int
	turns   uint64 // counts the requests taken
}

type syncRequest struct {
	from *peer
	*wire.SyncRequest
}

func (r *Replica) onSyncRequest(p *peer, m *wire.SyncRequest) {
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
					r.host.Send(reply, request.from.Key)
				}
				r.repairUnserved(held, request.SyncRequest, reply)
			}
		})
	}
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
