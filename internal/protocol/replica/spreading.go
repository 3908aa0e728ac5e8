package replica

import (
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
)

// nameGrace is how long bytes wait for their offer, which relayed shards can
// overtake. It cannot be counted in heights, which may arrive in a bunch.
const nameGrace = 500 * time.Millisecond

// offerPosts announces the posts that are new, or that seem to have been lost.
func (v *validator) offerPosts() {
	for _, post := range v.pool.Posts() {
		if v.reached(post.Due()) && !v.behind() && !v.holdsPostsBack() {
			post.Try(v.self.Key, v.host.Now())
			post.Attempt.Accepted = true
			refs := post.Pending()
			v.broadcast(&wire.Offer{Refs: refs})
			v.enqueue(v.index, refs)
			for _, ref := range refs {
				v.notify(Offered, ref.Commitment)
			}
			v.wake = v.host.Now() // We may be the proposer.
		}
	}
}

func (v *validator) onOffer(p *peer, m *wire.Offer) error {
	if !v.isPost(m.Refs) {
		return ErrInvalid
	}
	v.enqueue(p.validator, m.Refs)
	return nil
}

// enqueue ignores an offer with a blob that is already committed. Each later commit
// removes its own blobs, so the queue never holds one that would make a block invalid.
// To queue the rest would split a batch whose origin has seen that blob's window end.
func (v *validator) enqueue(origin int, refs []chain.BlobRef) {
	for _, ref := range refs {
		if _, committed := v.repeats(ref, v.tip.Time); committed {
			return
		}
	}
	v.queue.Add(origin, refs, v.host.Now())
}

// spreadPosts sends the bytes of our posts that have neared the front of the queue.
func (v *validator) spreadPosts() {
	if len(v.pool.Posts()) == 0 || len(v.fellows) == 0 {
		return
	}
	var front []chain.BlobRef
	for _, e := range v.queue.Front(v.host.Now()) {
		if slices.Contains(e.Origins, v.index) {
			front = append(front, e.Refs...)
		}
	}
	// As the proposer we can name a post of ours from further back, when those ahead lack their bytes.
	front = append(front, v.ownRefs()...)
	for _, post := range v.pool.Posts() {
		if post.Attempt.Spread {
			continue
		}
		for i, ref := range post.Refs {
			if slices.Contains(front, ref) {
				post.Attempt.Spread = true
				v.spread(post.Blobs[i])
			}
		}
	}
}

// spread sends each shard of a blob to one relay, a near one if there are enough.
func (v *validator) spread(blob chain.Blob) {
	relays := v.preferPunctual(v.fellows)
	if len(relays) == 0 {
		return
	}
	v.rand.Shuffle(len(relays), func(i, j int) { relays[i], relays[j] = relays[j], relays[i] })
	slices.SortStableFunc(relays, func(a, b *peer) int { return a.cost() - b.cost() })
	for i, s := range v.coder.Split(blob, v.key) {
		v.host.Send(s, relays[i%len(relays)].Key)
	}
	v.notify(Spread, blob.Commitment())
}

func (v *validator) onShard(p *peer, s *wire.Shard) error {
	m := s.Manifest
	_, have := v.hold.Get(m.Commitment)
	relay := v.mayRelay(p, m)
	if have && !relay {
		return nil
	}
	assembly := v.hold.Assembly(m)
	if assembly == nil {
		if err := v.coder.VerifyManifest(m); err != nil {
			return err
		}
	}
	if err := v.coder.VerifyShard(s); err != nil {
		return err
	}
	if relay {
		v.relay(s, p)
	}
	if have {
		return nil
	}
	if assembly == nil {
		assembly = v.coder.Assemble(m)
		v.hold.Begin(assembly)
	}
	if !assembly.Add(s) {
		return nil
	}
	v.hold.End(assembly)
	blob, err := assembly.Blob()
	if err != nil {
		// The origin lied, not the relay that brought the last shard.
		v.host.Ban(v.genesis.Validators[m.Origin].Key, err)
		return nil
	}
	v.onBlob(blob)
	return nil
}

// mayRelay reports whether a shard is ours to pass on: it came from its origin,
// or from another region. One shard in is many out, so it guards our uplink too:
// nobody has cause to send more than twice the chain's rate.
func (v *validator) mayRelay(from *peer, m wire.Manifest) bool {
	if from.near && from.validator != m.Origin || m.Origin == v.index {
		return false
	}
	perBlock := v.genesis.MaxBlobs * (1 + v.coder.Total()/len(v.fellows))
	return from.relays.take(v.host.Now(), v.genesis.BlockInterval.Duration/time.Duration(2*perBlock), 8*perBlock)
}

// relay passes a shard to our own region. The first relay also sends it to one
// validator of each other region, so that it crosses each ocean once and every
// uplink carries the same small share:
//
//	origin ─▶ relay ─┬─▶ its region
//	                 └──────────────────▶ a relay in each other region ─▶ that region
func (v *validator) relay(s *wire.Shard, from *peer) {
	var to []chain.PublicKey
	if from.validator == s.Manifest.Origin {
		for _, region := range v.farRegions {
			// All relays count from the same place, so each shard of a blob
			// finds another validator, and each blob of a burst another link.
			// Never the origin: what it sends is taken for a first hop.
			relays := slices.DeleteFunc(v.preferPunctual(region), func(p *peer) bool { return p == from })
			if len(relays) > 0 {
				to = append(to, relays[(s.Index+int(s.Manifest.Commitment[0]))%len(relays)].Key)
			}
		}
	}
	// The sooner a proposer holds the blob, the sooner it is in a block.
	first, second := v.proposerAt(v.now), v.proposerAt(v.next)
	for _, proposers := range []bool{true, false} {
		for _, p := range v.fellows {
			if p.near && p.validator != s.Manifest.Origin && proposers == (p.validator == first || p.validator == second) {
				to = append(to, p.Key)
			}
		}
	}
	// Honest origins together need twice the chain's bytes. Liars together could fill any link.
	interval, share := v.genesis.BlockInterval.Duration, float64(len(to)*len(s.Data))/float64(8*v.genesis.MaxBlockBytes())
	if v.relayed.spend(v.host.Now(), time.Duration(share*float64(interval)), 2*interval) {
		v.host.Send(s, to...)
	}
}
