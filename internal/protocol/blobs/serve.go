package blobs

import (
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/limit"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/blobs/shard"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/peers"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

const (
	// servedBlocks is how many blocks' worth of full blobs all validators together may get from this one
	// in an interval, and also at once. With the default limits that is 38 Mbit/s.
	servedBlocks = 6
	// One validator may ask for askedBlocks blocks' worth in an interval, and for waitingBlocks at once.
	askedBlocks, waitingBlocks = 2, 4
	// leastPiece is the fewest bytes that a request is charged for. A whole blob costs a full blob at least.
	leastPiece = 4 << 10
)

// Server answers other validators' requests for blobs, within one budget for all of them. When that
// is spent, requests wait, and the validator that has been sent the least lately goes first.
// It serves the blobs that are not committed, and those of the tip. Sync serves older ones.
type Server struct {
	env        *host.Env
	validators *peers.Validators
	inventory  *Inventory
	layout     shard.Layout

	budget  limit.Bucket
	turns   limit.Turns[int]
	askers  []int          // the validators whose requests wait
	asked   []limit.Bucket // by validator
	waiting [][]request    // by validator, oldest first
	pieces  map[chain.Hash][]*wire.Piece
}

type request struct {
	wire.Want
	at time.Time
}

// NewServer returns a Server with no requests.
func NewServer(inventory *Inventory, validators *peers.Validators) *Server {
	env := inventory.env
	return &Server{
		env: env, validators: validators, inventory: inventory, layout: shard.ForRepair(env.Charter),
		asked:   make([]limit.Bucket, len(env.Charter.Validators)),
		waiting: make([][]request, len(env.Charter.Validators)), pieces: map[chain.Hash][]*wire.Piece{},
	}
}

// OnWant queues a request, in place of an earlier one for the same, and answers what it can.
func (s *Server) OnWant(asker int, m *wire.Want) {
	charter := s.env.Charter
	if cost := charter.BlockInterval.Duration / time.Duration(askedBlocks*charter.MaxBlobs); !s.asked[asker].Take(s.env.Now(), cost, cost*time.Duration(waitingBlocks*charter.MaxBlobs)) {
		return
	}
	if len(s.waiting[asker]) == 0 {
		s.askers = append(s.askers, asker)
	}
	waiting := slices.DeleteFunc(s.waiting[asker], func(r request) bool { return r.Want == *m })
	s.waiting[asker] = appendBounded(waiting, request{*m, s.env.Now()}, waitingBlocks*charter.MaxBlobs)
	s.Answer()
}

// Answer sends as much of what was asked for as the budget allows.
func (s *Server) Answer() {
	charter := s.env.Charter
	cost := func(bytes int) time.Duration {
		return time.Duration(float64(charter.BlockInterval.Duration) * float64(bytes) / float64(servedBlocks*charter.MaxBlockBytes()))
	}
	for len(s.askers) > 0 && s.env.DueOrWake(s.budget.ReadyAt(cost(chain.MaxBlobSize), charter.BlockInterval.Duration)) {
		asker, now := slices.MinFunc(s.askers, s.turns.Compare), s.env.Now()
		r, p := s.waiting[asker][0], s.validators.Get(asker)
		if s.waiting[asker] = s.waiting[asker][1:]; len(s.waiting[asker]) == 0 {
			s.askers = slices.DeleteFunc(s.askers, func(other int) bool { return other == asker })
		}
		if p != nil && now.Sub(r.at) <= s.env.Stretch(2*timing.Transfer(charter)) { // By then the asker has turned to others.
			bytes := s.send(p, r.Want)
			if r.Form == wire.Coded || bytes == 0 {
				bytes = max(bytes, leastPiece)
			} else {
				bytes = max(bytes, chain.MaxBlobSize)
			}
			s.budget.Charge(now, cost(bytes))
			s.turns.Charge(now, asker, float64(bytes), timing.UsageHalfLife)
		}
	}
}

// send answers one request, and returns how many bytes of blobs that took.
func (s *Server) send(p *peers.Peer, m wire.Want) (bytes int) {
	blob, ok := s.inventory.find(m.Commitment)
	switch {
	case !ok:
	case m.Form != wire.Coded:
		s.env.Send(&wire.Blob{Blob: blob}, p.Key)
		return blob.Size()
	default:
		for _, piece := range s.ownPieces(blob) {
			s.env.Send(piece, p.Key)
			bytes += len(piece.Data)
		}
	}
	return bytes
}

// ownPieces codes a blob once in a height, however many ask for it.
func (s *Server) ownPieces(blob chain.Blob) []*wire.Piece {
	commitment := blob.Commitment()
	if s.pieces[commitment] == nil {
		root, fragments := s.layout.Split(blob)
		first, end := s.layout.Owned(s.env.Index)
		for _, f := range fragments[first:end] {
			f.Data = slices.Clone(f.Data) // The other fragments share its memory.
			s.pieces[commitment] = append(s.pieces[commitment], &wire.Piece{Commitment: commitment, Form: wire.Coded, Root: root, Fragment: f})
		}
	}
	return s.pieces[commitment]
}

// Sweep drops, after a commit, the pieces that were coded.
func (s *Server) Sweep() { clear(s.pieces) }
