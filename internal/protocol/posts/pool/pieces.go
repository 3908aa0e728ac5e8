package pool

import (
	"maps"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/posts/order"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// withheldAfter is how many blocks one gateway has for pieces. An honest one needs three, or four if it is a block ahead.
const withheldAfter = 4

// A post of a backlog goes to the other gateways once idleBlocks have had nothing from its own, or queuedBlocks have gone by.
const idleBlocks, queuedBlocks = withheldAfter + 2, 4 * handedBlocks

// goesOnce reports whether the post is to have no backups. A follower hands pieces to one gateway only, for as long as that one serves.
func (p *Post) goesOnce() bool { return (p.pieces || p.queued) && !p.letDown }

// isStranded reports whether such a post has lost its one gateway.
func (p *Post) isStranded(gateways []chain.PublicKey) bool {
	return p.goesOnce() && !slices.ContainsFunc(p.gateways, func(s gateway) bool { return slices.Contains(gateways, s.key) })
}

// conduct is what has become of the pieces that one gateway alone was handed.
type conduct struct {
	served    time.Time // when a block last had some
	height    uint64    // of that block
	failing   time.Time // since when it has only withheld them, or zero
	withholds bool      // for so long that it is to be replaced
}

// conducts has that of each gateway.
type conducts map[chain.PublicKey]conduct

// judge takes a block, before its posts are answered. Pieces whose gateway has had its blocks go to the others if those blocks
// have all shown it to be idle, or if this is the second to leave them behind later ones.
//
// One poor block proves nothing against the pieces that wait in line at a busy gateway. Their copies would only make every line longer.
func (cs conducts) judge(posts []*Post, b *block, now time.Time) {
	alone, lastServed := slices.DeleteFunc(slices.Clone(posts), func(post *Post) bool { return !post.goesOnce() || len(post.gateways) == 0 }), -1
	served := map[chain.PublicKey]int{}
	for i, post := range alone {
		if key := post.gateways[0].key; b.overlaps(post.Pending()) {
			lastServed, cs[key], served[key] = i, conduct{served: now, height: b.header.Height}, served[key]+post.weight
		}
	}
	isServed := slices.ContainsFunc(posts, func(post *Post) bool { return post.pieces && b.overlaps(post.Pending()) })
	for i, post := range alone {
		post.passes, post.idle = post.passes+1, post.idle+1
		if isServed && (served[post.gateways[0].key] >= order.LeastGiven || !b.hadRoomFor(post)) {
			post.idle = 0
		}
		isPassedOver := post.idle >= withheldAfter || post.overtaken
		post.overtaken = post.overtaken || i < lastServed
		if post.queued { // It waits its turn at the gateway, and others overtake it there.
			isPassedOver = post.passes >= queuedBlocks || post.passes >= idleBlocks && cs[post.gateways[0].key].height+idleBlocks <= b.header.Height
		}
		if !isPassedOver || post.passes < withheldAfter || now.Sub(post.began) < 2*timing.Crossing || b.overlaps(post.Pending()) {
			continue
		}
		post.letDown, post.passes = true, 0
		c := cs[post.gateways[0].key]
		if c.failing.IsZero() {
			c.failing = slices.MaxFunc([]time.Time{post.began, c.served}, time.Time.Compare)
		}
		c.withholds = now.Sub(c.failing) >= 2*timing.Transfer(b.charter)
		cs[post.gateways[0].key] = c
	}
}

// Withholders returns the gateways that have got no piece saved for as long as any post may take to reach a proposer. It then forgets them.
func (p *Pool) Withholders() (keys []chain.PublicKey) {
	maps.DeleteFunc(p.conduct, func(key chain.PublicKey, c conduct) bool {
		if c.withholds {
			keys = append(keys, key)
		}
		return c.withholds
	})
	return keys
}
