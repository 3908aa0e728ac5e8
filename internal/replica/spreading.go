package replica

import (
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/wire"
)

const (
	// partGrace is how long a named blob may take to arrive by itself.
	partGrace = 150 * time.Millisecond
	// offerGrace is the same for a blob that the proposer would like to name.
	offerGrace = 500 * time.Millisecond
	// nameGrace is how long bytes wait for their offer, which relayed shards can
	// overtake. It cannot be counted in heights, which may arrive in a bunch.
	nameGrace = 500 * time.Millisecond
	// wholeCopies is how many askers a proposer sends a whole blob, before it
	// takes it that nobody has the blob and spreads it to all.
	wholeCopies = 3
	// pullWindow is how many blobs are pulled at a time while blobs keep arriving. If many
	// are late then, they are in a queue on the way, which copies would only make longer.
	pullWindow = 6
)

// offerPosts announces the posts that are new, or that seem to have been lost.
func (v *validator) offerPosts() {
	for _, post := range v.pool.Posts() {
		if v.reached(post.Due()) && !v.behind() {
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

// enqueue leaves out what is already committed. Each later commit removes its
// own blobs, so the queue never holds one that would make a block invalid.
func (v *validator) enqueue(origin int, refs []chain.BlobRef) {
	v.queue.Add(origin, slices.DeleteFunc(slices.Clone(refs), func(ref chain.BlobRef) bool {
		_, committed := v.repeats(ref, v.tip.Time)
		return committed
	}), v.host.Now())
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
	relays := v.preferLive(v.fellows)
	if len(relays) == 0 {
		return
	}
	v.rand.Shuffle(len(relays), func(i, j int) { relays[i], relays[j] = relays[j], relays[i] })
	slices.SortStableFunc(relays, func(a, b *peer) int { return syncCost(a) - syncCost(b) })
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
			live := slices.DeleteFunc(v.preferLive(region), func(p *peer) bool { return p == from })
			if len(live) > 0 {
				to = append(to, live[(s.Index+int(s.Manifest.Commitment[0]))%len(live)].Key)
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

// pull is the search for one missing blob.
type pull struct {
	next  time.Time
	tries int
	last  *peer // who was asked last, and has not answered
}

// pullMissing asks for the blobs that should have been here by now.
func (v *validator) pullMissing() {
	if v.behind() {
		return
	}
	if d := v.now.decision; d != nil {
		v.pullFrom(d.Certificate().Signers, d.Header().Blobs, 0, pullWindow)
		return
	}
	holders := v.ballot.Voters(chain.Prevote)
	holders.Add(v.proposerAt(v.now))
	v.pullFrom(holders, v.now.streams.Current().Refs(), partGrace, pullWindow)
	if polka := v.polka(); polka != nil {
		v.pullFrom(polka.Certificate.Signers, polka.Header.Blobs, 0, pullWindow)
	}
	if v.isProposer() && v.signer.Allows(v.at(chain.Seal)) && len(v.ownRefs()) < v.genesis.MaxBlobs {
		window := pullWindow
		for _, e := range v.queue.Front(v.host.Now()) {
			var origins chain.Set
			for _, origin := range e.Origins {
				origins.Add(origin)
			}
			window = v.pullFrom(origins, e.Refs, offerGrace, window)
		}
	}
}

// pullFrom asks for each blob that is missing, of one fellow at a time, and returns what is left of the window.
func (v *validator) pullFrom(holders chain.Set, refs []chain.BlobRef, grace time.Duration, window int) int {
	for _, ref := range refs {
		if _, ok := v.blob(ref.Commitment); ok {
			continue
		}
		p := v.round.pulls[ref.Commitment]
		if p == nil {
			p = &pull{next: v.host.Now().Add(grace)}
			v.round.pulls[ref.Commitment] = p
			// Bytes that are posted again, in another namespace, may be on our own disk.
			if blob, ok := v.findAnywhere(ref.Commitment); ok {
				v.onBlob(blob)
				v.hold.Trim(v.ranks)
				v.wake = v.host.Now()
				continue
			}
		}
		due := v.reached(p.next)
		if due || p.tries > 0 {
			window--
		}
		if !due || window < 0 && !v.reached(v.receivedAt.Add(partGrace)) {
			continue
		}
		source := v.source(p, holders)
		p.tries, p.last = p.tries+1, source
		p.next = v.host.Now().Add(min(time.Duration(p.tries)*firstRetry, lastRetry))
		v.reached(p.next)
		if source != nil {
			v.host.Send(&wire.Want{Commitment: ref.Commitment}, source.Key)
			v.notify(Pulled, ref.Commitment)
		}
	}
	return window
}

// source returns whom to ask next: first a neighbour, which is quick if it has
// the blob; then the proposer, which has it unless it lies; then twice
// another that should; and so on.
func (v *validator) source(p *pull, holders chain.Set) *peer {
	holds := func(fellow *peer) bool { return holders.Has(fellow.validator) && fellow != p.last }
	if proposer := v.byKey[v.genesis.Validators[v.proposerAt(v.now)].Key]; p.tries%4 == 1 && proposer != nil && holds(proposer) {
		return proposer
	}
	holder, near := v.anyFellow(holds), v.neighbour()
	if holder == nil || p.tries%4 == 0 && near != p.last {
		return near
	}
	return holder
}

func (v *validator) onWant(p *peer, m *wire.Want) {
	if !p.blobs.take(v.host.Now(), v.genesis.BlockInterval.Duration/time.Duration(2*v.genesis.MaxBlobs), 4*v.genesis.MaxBlobs) {
		return
	}
	blob, ok := v.findAnywhere(m.Commitment)
	if !ok {
		return
	}
	named := func(ref chain.BlobRef) bool { return ref.Commitment == m.Commitment }
	if v.isProposer() && slices.ContainsFunc(v.now.streams.Current().Refs(), named) {
		wanters := v.round.wanters[m.Commitment]
		again := wanters.Has(p.validator)
		wanters.Add(p.validator)
		v.round.wanters[m.Commitment] = wanters
		if !again && wanters.Len() == wholeCopies+1 {
			v.spread(blob)
		}
		if !again && wanters.Len() > wholeCopies {
			return
		}
	}
	v.host.Send(&wire.Blob{Blob: blob}, p.Key)
}

// findAnywhere also looks on disk, for an asker that is a height behind us.
func (v *validator) findAnywhere(commitment chain.Hash) (chain.Blob, bool) {
	if blob, ok := v.blob(commitment); ok {
		return blob, true
	}
	if blob, ok := v.store.Staged(commitment); ok {
		return blob, true
	}
	place, found, err := v.store.Newest(commitment)
	if !v.ok(err) || !found {
		return chain.Blob{}, false
	}
	blob, err := v.store.Blob(place.Height, place.Index)
	return blob, err == nil
}
