package catchup

import (
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// A node that is catching up serves the blocks that it has verified, even while a gap keeps it from committing them.
// Nodes that are behind together so fetch different blocks at first, and then swap them.

// maxAnnounced is how many heights above its tip a node tells its peers about.
const maxAnnounced = 256

// heldSet is the blocks that a peer has said it holds above some height.
type heldSet struct {
	above   uint64
	members chain.Set
}

func (h heldSet) has(height uint64) bool {
	return height > h.above && height-h.above <= maxAnnounced && h.members.Has(int(height-h.above-1))
}

// Holds notes the blocks that a peer's heartbeat says it holds above its tip.
func (h *Sharer) Holds(key chain.PublicKey, m *wire.Heartbeat) {
	p := h.syncer.byKey[key]
	if p == nil {
		return
	}
	if p.heard = true; len(m.Held) > 0 {
		p.held, h.syncer.clock.changed = heldSet{m.Height, m.Held}, true
	}
}

// heldBlocks returns the verified blocks that wait for their turn, in no order.
func (h *Sharer) heldBlocks() (blocks []chain.Block) {
	for _, c := range h.syncer.pipeline.chunks {
		blocks = append(blocks, c.blocks...)
	}
	return blocks
}

// Announce tells the peers that are behind which blocks this node has got, if it has got any since the last time.
func (s *Server) Announce(heartbeat func() *wire.Heartbeat) {
	if !s.syncer.Sharer.hasNews || !s.env.DueOrWake(s.announcedAt.Add(2*timing.SyncBeat)) {
		return
	}
	s.syncer.Sharer.hasNews, s.announcedAt = false, s.env.Now()
	m := heartbeat()
	highest := m.Height
	for _, b := range s.syncer.Sharer.heldBlocks() {
		if height := b.Header().Height; height > m.Height && height-m.Height <= maxAnnounced {
			m.Held.Add(int(height - m.Height - 1))
			highest = max(highest, height)
		}
	}
	var to []chain.PublicKey
	for _, p := range s.peers.All() {
		if known := s.syncer.byKey[p.Key]; known != nil && known.claim < highest && (p.Near() || !p.IsValidator()) {
			to = append(to, p.Key)
		}
	}
	s.env.Send(m, to...)
}

// heldLedger adds blocks that are not committed yet to a [Ledger].
type heldLedger struct {
	Ledger
	held []chain.Block
}

func (l heldLedger) find(height uint64) int {
	return slices.IndexFunc(l.held, func(b chain.Block) bool { return b.Header().Height == height })
}

func (l heldLedger) Proof(height uint64) (chain.Proof, error) {
	if i := l.find(height); i >= 0 {
		return l.held[i].Proof(), nil
	}
	return l.Ledger.Proof(height)
}

func (l heldLedger) Blobs(height uint64) ([]chain.Blob, error) {
	if i := l.find(height); i >= 0 {
		return l.held[i].Blobs(), nil
	}
	return l.Ledger.Blobs(height)
}

func (l heldLedger) Brief(height uint64) (*chain.Brief, error) {
	if i := l.find(height); i >= 0 {
		return l.held[i].Header().Brief(), nil
	}
	return l.Ledger.Brief(height)
}

func (l heldLedger) Row(height uint64, row int) ([]chain.Blob, error) {
	i := l.find(height)
	if i < 0 {
		return l.Ledger.Row(height, row)
	}
	span := slices.Collect(l.held[i].Header().Brief().RowSpans())[row]
	return l.held[i].Blobs()[span.First : span.First+span.Count], nil
}
