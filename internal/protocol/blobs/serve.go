package blobs

import (
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/peers"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

const (
	// servedBlocks is how many blocks' worth of blobs all validators together may pull from this one
	// in an interval, and also at once. With the default limits that is 38 Mbit/s.
	servedBlocks = 6
	// waitingBlocks is how many blocks' worth of one validator's requests may wait.
	waitingBlocks = 4
)

// Server answers other validators' requests for blobs, within one budget for all of them. When that
// is spent, requests wait, and the validator that has been sent the least lately goes first.
type Server struct {
	env        *host.Env
	validators *peers.Validators
	inventory  *Inventory
	served     peers.Shared
	waiting    [][]request // by validator, oldest first
}

type request struct {
	commitment chain.Hash
	at         time.Time
}

// NewServer returns a Server with no requests.
func NewServer(inventory *Inventory, validators *peers.Validators) *Server {
	env := inventory.env
	return &Server{env: env, validators: validators, inventory: inventory, waiting: make([][]request, len(env.Genesis.Validators))}
}

// OnWant queues a request, in place of an earlier one for the same blob, and answers what it can.
func (s *Server) OnWant(p *peers.Peer, m *wire.Want) {
	waiting := slices.DeleteFunc(s.waiting[p.Index()], func(r request) bool { return r.commitment == m.Commitment })
	if len(waiting) == waitingBlocks*s.env.Genesis.MaxBlobs {
		waiting = waiting[1:]
	}
	s.waiting[p.Index()] = append(waiting, request{m.Commitment, s.env.Now()})
	s.Answer()
}

// Answer sends as many of the requested blobs as the budget allows.
func (s *Server) Answer() {
	g, now := s.env.Genesis, s.env.Now()
	limit := g.BlockInterval.Duration
	cost := limit / time.Duration(servedBlocks*g.MaxBlobs)
	for next := s.leastServed(); next >= 0 && s.env.DueOrWake(s.served.RoomAt(cost, limit)); next = s.leastServed() {
		r, p := s.waiting[next][0], s.validators.Get(next)
		s.waiting[next] = s.waiting[next][1:]
		if p == nil || now.Sub(r.at) > timing.WantLife {
			continue
		}
		if blob, ok := s.find(p, r.commitment); ok && p.TakeBlob(now, g) && s.served.Spend(s.env.Now(), next, cost, limit) {
			s.env.Send(&wire.Blob{Blob: blob}, p.Key)
		}
	}
}

// leastServed returns the validator whose turn it is, or -1 if no request waits.
func (s *Server) leastServed() int {
	next, now := -1, s.env.Now()
	for i, waiting := range s.waiting {
		if len(waiting) > 0 && (next < 0 || s.served.Used(now, i) < s.served.Used(now, next)) {
			next = i
		}
	}
	return next
}

// find also looks on disk, since the asker may be a height behind us.
func (s *Server) find(p *peers.Peer, commitment chain.Hash) (chain.Blob, bool) {
	blob, ok := s.inventory.Get(commitment)
	if !ok && p.TakeLookup(s.env.Now(), s.env.Genesis) {
		return s.inventory.findAnywhere(commitment)
	}
	return blob, ok
}
