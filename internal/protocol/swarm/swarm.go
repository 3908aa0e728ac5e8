// Package swarm brings the rows of new blocks to the followers, a slice at a time.
//
//  1. A gateway shows each slice to one of its followers, and to another if it does not spread. That takes two copies at most (seeder.go).
//  2. A follower checks each slice against the row's signed reference (row.go), and then tells its neighbours that it has it.
//  3. It asks each neighbour for one slice at a time. So one that is slow, dead or lying holds up one slice, which is then asked for elsewhere (fetcher.go, hedge.go).
//  4. If a decided block stops coming, the follower tells its gateways that it is starved, and as a last resort syncs (fallback.go).
//  5. A gateway shows its starved followers every slice, and gives them equal shares of what it can spare (starved.go).
//  6. A follower that uploads much of its own serves no neighbour, and does not pull its own blobs (uploader.go).
//
// Package follow chooses the gateways and the neighbours, and brings the stream that names the rows. journal/pulling.md has the alternatives.
//
// A follower dials four neighbours. It asks each for four slices at a time while it lags, spares a late one unless most are late,
// and replaces it after 3 s. It is starved once a certified block has had no slice from them for 0.2 s, and syncs that block after
// 0.3 s. While its clients post over 4 MiB/s, it tells only those that it feeds of its slices.
package swarm

import (
	"errors"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/blobs"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/peers"
	"github.com/barge-chain/barge/internal/protocol/pending"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// keptBytes bounds the rows of committed blocks that are kept for slower followers, and again those that are pulled
// beyond the open heights. Neither reaches further than [timing.MaxLag]. It is two seconds of a chain that carries 30 MB/s.
const keptBytes = 64 << 20

// Swarm is one node's part in it. A validator only seeds.
type Swarm struct {
	env       *host.Env
	heights   *pending.Heights
	inventory *blobs.Inventory

	rows    map[chain.RowRef]*row
	kept    []*row // the same, oldest first
	lacking []*row // that a proposer has signed for and that are not whole, the lowest height first
	seen    view

	members  members
	seeder   seeder
	fetcher  fetcher
	fallback fallback
	uploader uploader
}

// view changes whenever other rows may be wanted, or have come to the inventory.
type view struct {
	supply                  blobs.Supply
	nextRound, nextMessages int
	nextIsDecided           bool
	target                  uint64
}

// New returns a Swarm with no members.
func New(env *host.Env, heights *pending.Heights, table *peers.Table, inventory *blobs.Inventory, posted blobs.Posted) *Swarm {
	s := &Swarm{env: env, heights: heights, inventory: inventory, rows: map[chain.RowRef]*row{}}
	s.members = members{env: env, table: table}
	s.seeder = seeder{env: env, heights: heights, members: &s.members}
	s.uploader.posted = posted
	s.fetcher = fetcher{env: env, members: &s.members}
	return s
}

// Tend shows, announces and asks for whatever is due. It must be called before each commit, while the inventory has the block's rows.
func (s *Swarm) Tend() {
	if len(s.members.all) == 0 || s.heights.Rebuilding() {
		return
	}
	next := s.heights.Next()
	if v := (view{s.inventory.Supply(), next.Round(), next.Stream().Added(), next.Decision() != nil, s.heights.Target()}); v != s.seen {
		s.seen = v
		s.review()
	}
	s.seeder.show()
	s.feedStarved()
	if !s.env.IsValidator() {
		hasBacklog := countMissing(s.lacking) > backlog
		s.members.announce(hasBacklog && timing.HasLargeBlocks(s.env.Charter))
		s.fetcher.ask(s.lacking, s.fallback.isStarved(s.env.Now()), hasBacklog || s.heights.Behind())
	}
}

// review works out which rows are wanted, trades whole ones with the inventory, and drops old ones.
func (s *Swarm) review() {
	tip, wanted := s.heights.Tip().Height, map[*row]bool{}
	s.lacking = nil
	want := func(height uint64, refs []chain.RowRef, isDecided bool) {
		for place, ref := range refs {
			if r := s.take(ref, height, isDecided); !wanted[r] {
				if r.place, wanted[r] = place, true; r.whole == nil {
					s.lacking = append(s.lacking, r)
				}
			}
		}
	}
	open := []*pending.Height{s.heights.Current(), s.heights.Next()}
	last := min(s.heights.Target(), tip+timing.MaxLag)
	if s.heights.FarBehind() {
		open = nil
	} else if s.isCrowdedOut() {
		open, last = nil, 0
	} else if s.env.IsValidator() { // Its followers have not been sent the next stream.
		open = open[:1]
	}
	for _, h := range open {
		want(h.Number(), h.Rows(), h.Decision() != nil)
	}
	for height, bytes := tip+3, 0; height <= last && bytes < keptBytes; height++ {
		if c := s.heights.Decisions.At(height); !c.IsZero() {
			size, _ := chain.SizeOfRows(c.Header().Rows)
			bytes += size
			want(height, c.Header().Rows, true)
		}
	}
	s.sweep(wanted)
	s.fetcher.isDue, s.seeder.dueAt = true, time.Time{}
}

// take returns a row that a height names.
func (s *Swarm) take(ref chain.RowRef, height uint64, isDecided bool) *row {
	r, isNew := s.rows[ref], s.rows[ref] == nil
	if isNew {
		r = newRow(ref)
		s.rows[ref], s.kept = r, append(s.kept, r)
	}
	if r.height = height; isDecided && r.movedAt.IsZero() {
		r.decidedAt, r.movedAt, r.sharedAt = s.env.Now(), s.env.Now(), s.env.Now()
	}
	if r.whole != nil && !s.env.IsValidator() {
		s.inventory.ReceiveRow(r.whole) // It keeps those of later heights only while it is reminded.
	} else if r.whole == nil && (isNew || s.env.IsValidator()) { // A follower may have staged it before a restart.
		if whole, isHere := s.inventory.Row(ref); isHere {
			s.gained(r, r.fill(whole))
		}
	}
	return r
}

// sweep drops the rows that are not wanted, the oldest first, as far as they are too old or too many.
func (s *Swarm) sweep(wanted map[*row]bool) {
	charter := s.env.Charter
	bytes, count := min(keptBytes, timing.MaxLag*charter.MaxTurnSize()), timing.MaxLag*charter.MaxRows()
	for _, r := range slices.Backward(s.kept) {
		if wanted[r] {
			continue
		}
		if bytes, count = bytes-r.ref.Size, count-1; bytes < 0 || count < 0 || r.have == 0 || r.height+timing.MaxLag <= s.heights.Tip().Height {
			delete(s.rows, r.ref)
		}
	}
	s.kept = slices.DeleteFunc(s.kept, func(r *row) bool { return s.rows[r.ref] == nil })
}

// gained has verified slices passed on.
func (s *Swarm) gained(r *row, gained wire.Slices) {
	s.seeder.open(r, gained)
	if !s.env.IsValidator() {
		s.members.note(r, gained, s.IsUploading())
	}
}

// Keep tells a follower's swarm whom to pull from. It returns the neighbours that should be replaced.
func (s *Swarm) Keep(gateways, neighbours []chain.PublicKey) (useless []chain.PublicKey) {
	for _, m := range s.members.keep(gateways, neighbours, s.fallback.isStarved(s.env.Now()), s.IsUploading()) {
		s.greet(m)
	}
	return s.members.takeUseless()
}

// greet tells a peer whose role has changed of all the slices that are here.
func (s *Swarm) greet(m *member) {
	m.news = nil
	for _, r := range s.kept {
		if !s.members.hasOthers(m) || !s.IsUploading() {
			m.note(r, r.have)
		}
	}
	s.fetcher.isDue = true
}

// Neighbours returns how many followers this one trades slices with.
func (s *Swarm) Neighbours() (count int) {
	for _, m := range s.members.all {
		if m.isNeighbour() {
			count++
		}
	}
	return count
}

// Serves reports whether a follower pulls from this node.
func (s *Swarm) Serves(key chain.PublicKey) bool {
	m := s.members.get(key)
	return m != nil && m.theirs.From != wire.NoRole
}

// Disconnected forgets a peer whose session has ended.
func (s *Swarm) Disconnected(p *peers.Peer) {
	if m := s.members.get(p.Key); m != nil {
		s.fetcher.forget(m)
		s.members.remove(m)
		for _, r := range s.rows {
			for i := range r.seeds {
				r.seeds[i].forget(m)
			}
		}
	}
}

// Receive takes one of the swarm's messages. It returns an error only for what no honest peer sends.
func (s *Swarm) Receive(p *peers.Peer, message wire.Message) error {
	if pull, ok := message.(*wire.Pull); ok {
		return s.onPull(p, pull)
	}
	m := s.members.get(p.Key)
	if m == nil || m.ours.From == wire.NoRole && m.theirs.From == wire.NoRole && len(m.requests) == 0 {
		return nil
	}
	switch message := message.(type) {
	case *wire.Has:
		for _, held := range message.Rows {
			if r := s.rows[held.Row]; r != nil && m.isClient() {
				s.seeder.confirmed(m, r, held.Slices&^m.claims.of(held.Row))
			} else if r != nil && held.Slices&s.fetcher.unasked(r, m) != 0 {
				s.fetcher.isDue = true
			}
		}
		m.claims.add(message.Rows)
	case *wire.WantSlice:
		if reply := s.answer(m, message, m.isNeighbour()); reply.Refused && m.isClient() && m.theirs.Starved && len(m.waiting) < maxRequests {
			m.waiting = append(m.waiting, message)
		} else {
			s.env.Send(reply, m.Key)
		}
	case *wire.Slice:
		return s.onSlice(m, message)
	}
	return nil
}

// CanWait reports whether a message that has just been received leaves [Swarm.Tend] nothing to do. Most claims name
// a slice that is here or on its way, and most requests are answered at once.
func (s *Swarm) CanWait(from chain.PublicKey, message wire.Message) bool {
	switch message.(type) {
	case *wire.Has:
		return s.env.IsValidator() || !s.fetcher.isDue
	case *wire.WantSlice:
		m := s.members.get(from)
		return m == nil || len(m.waiting) == 0
	}
	return false
}

func (s *Swarm) onPull(p *peers.Peer, pull *wire.Pull) error {
	if p.IsValidator() {
		return errors.New("a validator asked to pull slices")
	}
	m := s.members.add(p)
	wasNeighbour := m.isNeighbour()
	if s.members.hear(m, *pull); m.isNeighbour() && !wasNeighbour {
		s.greet(m)
	}
	if m.isClient() && p.TakeAnswer(s.env.Now()) {
		s.seen = view{}
		for _, r := range s.kept {
			if r.height > m.Height() {
				s.seeder.open(r, r.have)
			}
		}
	}
	return nil
}

// answer gives a slice to a member that may have any, or to one that the seeder has chosen for it, but only once.
// A client cannot both count as a slice's holder and take a copy.
func (s *Swarm) answer(m *member, want *wire.WantSlice, mayHaveAny bool) *wire.Slice {
	r, reply := s.rows[want.Row], &wire.Slice{Row: want.Row, Index: want.Index}
	reply.Refused = r == nil || !r.have.Has(want.Index) || r.sent[m.Key].Has(want.Index) || !s.admits(m.Key, r.height) ||
		!m.isNeighbour() && m.claims.of(r.ref).Has(want.Index) || !mayHaveAny && !s.seeder.grant(m, r, want.Index)
	if reply.Refused {
		return reply
	}
	r.sent[m.Key] |= 1 << want.Index
	if reply.Blobs = r.slice(want.Index); want.Table {
		reply.Table = r.table
	}
	return reply
}

// admits reports whether a follower is known not to be revoked at a height.
func (s *Swarm) admits(key chain.PublicKey, height uint64) bool {
	registries, revokes := s.heights.Registries(), func(r *chain.Registry) bool { return r.IsRevoked(key) }
	if !registries.IsCurrent() || revokes(registries.Latest()) {
		return false
	}
	return height <= s.heights.Current().Number() || registries.HoldsAll() && !slices.ContainsFunc(registries.Held(), revokes)
}

func (s *Swarm) onSlice(m *member, slice *wire.Slice) error {
	asked, isAsked := s.fetcher.answered(m, slice)
	if !isAsked || slice.Refused {
		return nil
	}
	if asked.Table && slice.Table == nil {
		if m.hasLapsed { // It may answer a request that was given up, from when the row had its table.
			return nil
		}
		return errors.New("a slice came without the table that was asked for")
	}
	r := s.rows[slice.Row]
	if r == nil || r.table == nil && slice.Table == nil { // It was dropped meanwhile.
		return nil
	}
	gained, err := r.add(slice)
	if gained != 0 && gained == r.have && r.whole == nil && s.IsUploading() {
		own, _ := r.addPosted(s.uploader.posted) // The table has been read once already.
		gained |= own
	}
	if gained == 0 {
		return err
	}
	s.fallback.count(m)
	if s.gained(r, gained); !r.movedAt.IsZero() {
		if r.movedAt = s.env.Now(); m.isNeighbour() || s.fallback.isStarved(r.movedAt) || !timing.HasLargeBlocks(s.env.Charter) {
			r.sharedAt = r.movedAt
		}
	}
	if r.whole != nil {
		s.inventory.ReceiveRow(r.whole)
	}
	return nil
}
