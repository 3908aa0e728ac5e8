package early

import (
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/limit"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/pending"
)

const (
	// A node reads and sends 2 MB a second for all askers together, and two largest payloads at once.
	servePerByte, serveBurst = 500 * time.Nanosecond, 2 * chain.MaxPayloadSize
	// readsAtOnce is how many of one asker's answers a worker reads in one trip.
	readsAtOnce = 4
)

// Server sends followers the commits and the single blobs that they ask for.
//
// The newest commit goes to each asker once, from memory and before its block is written. All else is read by one worker,
// for each asker in turn, and is charged to one budget. So no number of followers takes more than that budget and one header each.
type Server struct {
	// Held finds a blob in memory. A follower that lags serves those of its certified headers, since it may be an asker's only peer.
	Held func(commitment chain.Hash) (chain.Blob, bool)

	env     *host.Env
	heights *pending.Heights

	askers    []*asker // the next to be served first
	budget    limit.Bucket
	isReading bool
}

type asker struct {
	key           chain.PublicKey
	from          uint64 // of its last request for commits
	next, through uint64 // the commits that it waits for
	newest        uint64 // the highest that it has been sent from memory
	blobs         []wire.WantBlob
}

// NewServer returns one that nobody has asked.
func NewServer(env *host.Env, heights *pending.Heights) *Server {
	return &Server{env: env, heights: heights, Held: func(chain.Hash) (chain.Blob, bool) { return chain.Blob{}, false }}
}

func (s *Server) asker(key chain.PublicKey) *asker {
	if i := slices.IndexFunc(s.askers, func(a *asker) bool { return a.key == key }); i >= 0 {
		return s.askers[i]
	}
	s.askers = append(s.askers, &asker{key: key, next: 1})
	return s.askers[len(s.askers)-1]
}

// OnWantCommits notes a peer's request.
func (s *Server) OnWantCommits(from chain.PublicKey, m *wire.WantCommits) {
	a := s.asker(from)
	if m.From <= a.from || m.From > a.next {
		a.next = m.From
	}
	a.from, a.through = m.From, m.From+uint64(m.Count)-1
}

// OnWantBlob notes another. Of more than an honest peer has on their way, the oldest is dropped.
func (s *Server) OnWantBlob(from chain.PublicKey, m *wire.WantBlob) {
	if a := s.asker(from); !slices.Contains(a.blobs, *m) {
		a.blobs = append(a.blobs[max(0, len(a.blobs)+1-mostAsked):], *m)
	}
}

// Disconnected forgets a peer's requests.
func (s *Server) Disconnected(key chain.PublicKey) {
	s.askers = slices.DeleteFunc(s.askers, func(a *asker) bool { return a.key == key })
}

// mayServe is false while the node cannot tell whose tickets are void.
func (s *Server) mayServe() bool {
	return len(s.askers) > 0 && !s.heights.Rebuilding() && s.heights.Registries().IsCurrent()
}

// SendNewest sends the tip's commit, the current height's and those that a lagging follower holds beyond it to those who wait for them. It must be called before that height is written.
func (s *Server) SendNewest() {
	if !s.mayServe() {
		return
	}
	if tip := s.heights.TipProof(); tip != nil {
		s.sendFromMemory(&wire.Quorum{Proof: *tip})
	}
	if d := s.heights.Current().Decision(); d != nil {
		s.sendFromMemory(d.Message)
	}
	run := s.heights.Ahead.Run()
	for _, a := range s.askers {
		for height := a.next; height <= a.through && height == a.next && run.At(height) != nil; height++ {
			s.sendFromMemory(&wire.Quorum{Proof: run.At(height).Proof()})
		}
	}
}

func (s *Server) sendFromMemory(m *wire.Quorum) {
	var to []chain.PublicKey
	for _, a := range s.askers {
		if height := m.Proof.Header.Height; a.next == height && height <= a.through && a.newest < height && s.admits(a) {
			a.next, a.newest, to = height+1, height, append(to, a.key)
		}
	}
	if to != nil {
		s.env.Send(m, to...)
	}
}

func (s *Server) admits(a *asker) bool { return !s.heights.Registries().Latest().IsRevoked(a.key) }

// Tend has the worker read the next asker's answers, if the budget allows.
func (s *Server) Tend() {
	if s.SendNewest(); s.isReading || !s.mayServe() {
		return
	}
	tip := s.heights.Tip().Height
	isHere := func(w wire.WantBlob) bool { _, isAhead := s.blobAhead(w); return w.Height <= tip || isAhead }
	i := slices.IndexFunc(s.askers, func(a *asker) bool {
		return s.admits(a) && (a.next <= min(a.through, tip) || slices.ContainsFunc(a.blobs, isHere) && s.env.CanSend(wire.KindBlob, a.key))
	})
	if i < 0 || !s.env.DueOrWake(s.budget.ReadyAt(0, servePerByte*serveBurst)) {
		return
	}
	a := s.askers[i]
	s.askers = append(slices.Delete(s.askers, i, i+1), a)
	var heights []uint64
	for ; a.next <= min(a.through, tip) && len(heights) < readsAtOnce; a.next++ {
		heights = append(heights, a.next)
	}
	var places []wire.WantBlob
	var held []chain.Blob
	a.blobs = slices.DeleteFunc(a.blobs, func(w wire.WantBlob) bool {
		if !isHere(w) || len(heights)+len(places)+len(held) == readsAtOnce {
			return false
		}
		if blob, isAhead := s.blobAhead(w); isAhead {
			held = append(held, blob)
		} else {
			places = append(places, w)
		}
		return true
	})
	s.isReading = true
	s.env.Background(func() func() {
		answers, cost := s.read(tip, heights, places)
		for _, blob := range held {
			answers, cost = append(answers, &wire.Blob{Blob: blob}), cost+costOf(blob.Size())
		}
		return func() {
			s.isReading = false
			s.budget.Charge(s.env.Now(), servePerByte*time.Duration(cost))
			for _, m := range answers {
				s.env.Send(m, a.key)
			}
		}
	})
}

func (s *Server) blobAhead(w wire.WantBlob) (chain.Blob, bool) {
	if h := s.heights.Ahead.Run().At(w.Height); h != nil && w.Index < len(h.Header().Blobs) {
		return s.Held(h.Header().Blobs[w.Index].Commitment)
	}
	return chain.Blob{}, false
}

// read runs on the worker. It leaves out what cannot be read, since the asker then turns to another node, and what no follower can be waiting for.
func (s *Server) read(tip uint64, heights []uint64, places []wire.WantBlob) (answers []wire.Message, cost int) {
	const refBytes = 80
	isRecent := func(height uint64) bool { return height+2*pending.MaxAhead > tip }
	for _, height := range heights {
		if cost += costOf(0); isRecent(height) {
			if proof, err := s.env.Store.Proof(height); err == nil {
				answers = append(answers, &wire.Quorum{Proof: proof})
				cost += refBytes*len(proof.Header.Blobs) + len(proof.Certificate.Signatures)*len(chain.Signature{})
			}
		}
	}
	for _, place := range places {
		var blob chain.Blob
		if isRecent(place.Height) {
			var err error
			if blob, err = s.env.Store.Blob(place.Height, place.Index); err == nil {
				answers = append(answers, &wire.Blob{Blob: blob})
			}
		}
		cost += costOf(blob.Size())
	}
	return answers, cost
}
