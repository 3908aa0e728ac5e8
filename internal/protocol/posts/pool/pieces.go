package pool

import (
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/posts/order"
)

// withheldAfter is how many full blocks may pass pieces over before the other standbys get them too. A block with room counts twice.
const withheldAfter = 8

// givenAhead is how many eager blocks go by before the one that pieces are given to. Those do not pass them over.
const givenAhead = 2

// MarkPieces says that a client's post is pieces of a payload. On a chain with large blocks a follower then hands
// it to one standby only, for as long as that one serves. A post that another client waits for too keeps its backups.
func (p *Pool) MarkPieces(client Client) {
	if post := p.in.clients[client]; post != nil && len(post.waiters) == 1 && !post.adopted {
		post.pieces = !post.isManifest() && order.IsBulk(p.charter, post.refs, true)
	}
}

// goesOnce reports whether the post is to have no backups.
func (p *Post) goesOnce() bool { return p.pieces && !p.letDown }

// isStranded reports whether such a post has lost its one standby.
func (p *Post) isStranded(standbys []chain.PublicKey) bool {
	return p.goesOnce() && !slices.ContainsFunc(p.standbys, func(s standby) bool { return slices.Contains(standbys, s.key) })
}

// Withholders returns the standbys whose pieces blocks keep passing over, although they have had the time that
// any post gets to reach a proposer. Those pieces get their backups from the next [Pool.HandOver].
func (p *Pool) Withholders(now time.Time) (keys []chain.PublicKey) {
	for _, post := range p.in.posts {
		if post.goesOnce() && post.passes >= withheldAfter && !post.isOnItsWay(p.charter, now) {
			post.letDown, post.passes = true, 0
			if len(post.standbys) > 0 {
				keys = append(keys, post.standbys[0].key)
			}
		}
	}
	return keys
}
