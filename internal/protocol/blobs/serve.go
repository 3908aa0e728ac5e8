package blobs

import (
	"bytes"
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
	// servedBlocks is how many full blocks all validators together may get from this one in an interval, and also at once.
	// With the default limits that is 38 Mbit/s. Of large blocks they get mostServed, or half a block if that is more.
	servedBlocks, mostServed = 6, 32 << 20
	// One validator may ask for askedBlocks blocks' worth of rows in an interval, and for waitingBlocks at once.
	askedBlocks, waitingBlocks = 2, 4
	// leastPiece is the fewest bytes that a request is charged for. A whole row costs a full blob at least.
	leastPiece = 4 << 10
)

// Server answers other validators' requests for rows, within one budget for all of them. When that
// is spent, requests wait, and the validator that has been sent the least lately goes first.
// It serves the rows that are not committed, and those of the tip. Sync serves older ones.
//
// It codes each row afresh, so the pieces are true however the row was dealt.
type Server struct {
	env        *host.Env
	validators *peers.Validators
	inventory  *Inventory
	layout     shard.Layout
	coder      worker

	budget  limit.Bucket
	turns   limit.Turns[int]
	askers  []int                          // the validators whose requests wait
	asked   []limit.Bucket                 // by validator
	waiting [][]request                    // by validator, oldest first
	own     map[chain.RowRef][]*wire.Piece // our own pieces, which are coded once in a height however many ask for them
}

type request struct {
	wire.WantRow
	blob chain.Hash // in place of a row
	at   time.Time
}

// NewServer returns a Server with no requests.
func NewServer(inventory *Inventory, validators *peers.Validators) *Server {
	env, count := inventory.env, len(inventory.env.Charter.Validators)
	return &Server{
		env: env, validators: validators, inventory: inventory, layout: shard.ForRepair(env.Charter), coder: worker{env: env},
		asked: make([]limit.Bucket, count), waiting: make([][]request, count), own: map[chain.RowRef][]*wire.Piece{},
	}
}

// OnWant queues a request, in place of an earlier one for the same, and answers what it can.
func (s *Server) OnWant(asker int, m *wire.WantRow) {
	s.queue(asker, request{WantRow: *m}, s.env.Charter.MaxRows())
}

// OnWantBlob is [Server.OnWant] for one blob of a post, which a proposer asks its ingress validator for.
func (s *Server) OnWantBlob(asker int, commitment chain.Hash) {
	s.queue(asker, request{blob: commitment}, s.env.Charter.MaxBlobs)
}

// queue takes a request of which so many make a block.
func (s *Server) queue(asker int, m request, perBlock int) {
	if cost := s.env.Charter.BlockInterval.Duration / time.Duration(askedBlocks*perBlock); !s.asked[asker].Take(s.env.Now(), cost, cost*time.Duration(waitingBlocks*perBlock)) {
		return
	}
	if len(s.waiting[asker]) == 0 {
		s.askers = append(s.askers, asker)
	}
	m.at = s.env.Now()
	waiting := slices.DeleteFunc(s.waiting[asker], func(r request) bool { return r.Row == m.Row && r.blob == m.blob && bytes.Equal(r.Pieces, m.Pieces) })
	s.waiting[asker] = appendBounded(waiting, m, waitingBlocks*perBlock)
	s.Answer()
}

// Answer sends as much of what was asked for as the budget allows.
func (s *Server) Answer() {
	charter := s.env.Charter
	served := max(min(servedBlocks*charter.BlockBytes, mostServed), charter.BlockBytes/2)
	cost := func(bytes int) time.Duration {
		return time.Duration(float64(charter.BlockInterval.Duration) * float64(bytes) / float64(served))
	}
	for len(s.askers) > 0 && s.coder.isIdle() && s.env.DueOrWake(s.budget.ReadyAt(cost(chain.MaxBlobSize), charter.BlockInterval.Duration)) {
		asker, now := slices.MinFunc(s.askers, s.turns.Compare), s.env.Now()
		r, p := s.waiting[asker][0], s.validators.Get(asker)
		if s.waiting[asker] = s.waiting[asker][1:]; len(s.waiting[asker]) == 0 {
			s.askers = slices.DeleteFunc(s.askers, func(other int) bool { return other == asker })
		}
		if p != nil && now.Sub(r.at) <= s.env.Stretch(2*timing.Transfer(charter)) { // By then the asker has turned to others.
			bytes := max(s.send(p.Key, r), leastPiece)
			s.budget.Charge(now, cost(bytes))
			s.turns.Charge(now, asker, float64(bytes), timing.UsageHalfLife)
		}
	}
}

// send answers one request, and returns for how many bytes that counts. Pieces other than our own count as the whole row, which is coded for them.
func (s *Server) send(to chain.PublicKey, m request) int {
	if !m.blob.IsZero() {
		blob, ok := s.inventory.find(m.blob)
		if !ok {
			return 0
		}
		s.env.Send(&wire.Blob{Blob: blob}, to)
		return s.env.Charter.Weight(blob.Size())
	}
	row, ok := s.inventory.Row(m.Row)
	isOwn := bytes.Equal(m.Pieces, s.layout.Places(s.env.Index))
	switch {
	case !ok || !isOwn && m.Pieces.Len() > s.layout.Needed:
		return 0
	case m.Pieces == nil:
		s.env.Send(&wire.Row{Row: row}, to)
	case isOwn && s.own[m.Row] != nil:
		s.sendPieces(s.own[m.Row], to)
	default:
		s.coder.do(m.Row.Size, func() func() {
			pieces := piecesOf(s.layout.Code, row, m.Pieces)
			return func() {
				if s.sendPieces(pieces, to); isOwn {
					s.own[m.Row] = pieces
				}
			}
		})
	}
	if isOwn {
		return m.Pieces.Len() * s.layout.FragmentSize(m.Row.Size)
	}
	return max(m.Row.Size, chain.MaxBlobSize)
}

func (s *Server) sendPieces(pieces []*wire.Piece, to chain.PublicKey) {
	for _, piece := range pieces {
		s.env.Send(piece, to)
	}
}

func piecesOf(code shard.Code, row *chain.Row, places chain.Set) (pieces []*wire.Piece) {
	root, fragments := code.SplitRow(row)
	for _, f := range fragments {
		if places.Has(f.Index) {
			f.Data = slices.Clone(f.Data) // The other fragments share its memory.
			pieces = append(pieces, &wire.Piece{Commitment: row.Ref().Hash(), Form: wire.Coded, Root: root, Fragment: f})
		}
	}
	return pieces
}

// Sweep drops, after a commit, the pieces that were coded.
func (s *Server) Sweep() { clear(s.own) }
