package replica

import (
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/early"
	"github.com/barge-chain/barge/internal/protocol/peers"
)

// earlyParts let a follower answer its clients before it has their block.
type earlyParts struct {
	follower *early.Follower
	server   *early.Server
}

// Early returns what seeks the certified headers above the tip, and fetches their blobs for readers.
func (r *Replica) Early() *early.Follower { return r.early.follower }

func (e earlyParts) onRequest(p *peers.Peer, m wire.Message) {
	if p.IsValidator() {
		return // It may have asked as a follower, just before its charter began.
	}
	switch m := m.(type) {
	case *wire.WantCommits:
		e.server.OnWantCommits(p.Key, m)
	case *wire.WantBlob:
		e.server.OnWantBlob(p.Key, m)
	}
}
