package blobs

import (
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/blobs/shard"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/peers"
	"github.com/barge-chain/barge/internal/protocol/pending"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// Spreader sends blobs to all validators as shards, relays the shards of other
// origins, and rebuilds blobs from them.
type Spreader struct {
	env        *host.Env
	heights    *pending.Heights
	validators *peers.Validators
	inventory  *Inventory
	key        chain.PrivateKey // signs manifests
	coder      *shard.Coder
	relayed    peers.Shared // by origin
}

// NewSpreader returns the Spreader of the validator that has a key.
func NewSpreader(inventory *Inventory, validators *peers.Validators, key chain.PrivateKey) *Spreader {
	return &Spreader{
		env: inventory.env, heights: inventory.heights, validators: validators, inventory: inventory,
		key: key, coder: shard.NewCoder(inventory.env.Genesis),
	}
}

// Spread sends each shard of a blob to one relay, a near one if there are enough.
func (sp *Spreader) Spread(blob chain.Blob) {
	relays := sp.validators.PreferPunctual(sp.validators.All())
	if len(relays) == 0 {
		return
	}
	sp.env.Rand.Shuffle(len(relays), func(i, j int) { relays[i], relays[j] = relays[j], relays[i] })
	slices.SortStableFunc(relays, func(a, b *peers.Peer) int { return a.Cost() - b.Cost() })
	for i, s := range sp.coder.Split(blob, sp.key) {
		sp.env.Send(s, relays[i%len(relays)].Key)
	}
	sp.heights.Notify(host.Spread, blob.Commitment())
}

// OnShard verifies a shard, passes it on if that is our job, and rebuilds the blob once there are enough.
func (sp *Spreader) OnShard(p *peers.Peer, s *wire.Shard) error {
	m, cached := s.Manifest, sp.inventory.cache
	_, have := cached.Get(m.Commitment)
	relay := sp.isOursToRelay(p, m) && p.TakeRelay(sp.env.Now(), sp.env.Genesis, sp.shardsPerBlock())
	if have && !relay {
		return nil
	}
	assembly := cached.Assembly(m)
	if assembly == nil {
		if err := sp.coder.VerifyManifest(m); err != nil {
			return err
		}
	}
	if err := sp.coder.VerifyShard(s); err != nil {
		return err
	}
	if relay {
		sp.relay(s, p)
	}
	if have {
		return nil
	}
	if assembly == nil {
		assembly = sp.coder.Assemble(m)
	}
	if !assembly.Add(s) {
		cached.Keep(assembly)
		return nil
	}
	cached.End(assembly)
	blob, err := assembly.Blob()
	if err != nil {
		// The origin lied, not the relay that brought the last shard.
		sp.env.Ban(sp.env.Genesis.Validators[m.Origin].Key, err)
		return nil
	}
	sp.inventory.Receive(blob)
	return nil
}

// isOursToRelay reports whether another origin's shard came from that origin, or from another region.
func (sp *Spreader) isOursToRelay(from *peers.Peer, m wire.Manifest) bool {
	return m.Origin != sp.env.Index && (from.Index() == m.Origin || !from.Near())
}

// shardsPerBlock returns how many shards of a full block one validator has cause to hand us.
func (sp *Spreader) shardsPerBlock() int {
	return sp.env.Genesis.MaxBlobs * (1 + sp.coder.Total()/len(sp.validators.All()))
}

// relay passes a shard to our own region. The first relay also sends it to one
// validator of each other region, so that it crosses each ocean once and every
// uplink carries the same small share:
//
//	origin ─▶ relay ─┬─▶ its region
//	                 └──────────────────▶ a relay in each other region ─▶ that region
func (sp *Spreader) relay(s *wire.Shard, from *peers.Peer) {
	var to []chain.PublicKey
	if from.Index() == s.Manifest.Origin {
		for _, region := range sp.validators.FarRegions() {
			// All relays count from the same place, so each shard of a blob
			// finds another validator, and each blob of a burst another link.
			// The origin is left out, because what it sends is taken for a first hop.
			relays := slices.DeleteFunc(sp.validators.PreferPunctual(region), func(p *peers.Peer) bool { return p == from })
			if len(relays) > 0 {
				to = append(to, relays[(s.Index+int(s.Manifest.Commitment[0]))%len(relays)].Key)
			}
		}
	}
	for _, p := range sp.validators.All() {
		if p.Near() && p.Index() != s.Manifest.Origin {
			to = append(to, p.Key)
		}
	}
	// We relay at most eight times the chain's bytes. Honest origins together
	// need twice those, and liars together could otherwise fill any link.
	g := sp.env.Genesis
	interval, share := g.BlockInterval.Duration, float64(len(to)*len(s.Data))/float64(8*g.MaxBlockBytes())
	if origin := s.Manifest.Origin; sp.relayed.Spend(sp.env.Now(), origin, time.Duration(share*float64(interval)), sp.debtLimit(origin)) {
		sp.env.Send(s, to...)
	}
}

// debtLimit returns how far an origin's shards may overdraw the budget for relaying: two intervals, and
// as much of a third as the origin has left of its fair part. A third of the validators cannot keep the
// budget spent without using more than their parts, so the third interval stays free for the others.
func (sp *Spreader) debtLimit(origin int) time.Duration {
	g := sp.env.Genesis
	part := timing.UsageHalfLife / time.Duration(len(g.Validators)/3+1)
	left := max(0, 1-float64(sp.relayed.Used(sp.env.Now(), origin))/float64(part))
	return time.Duration((2 + left) * float64(g.BlockInterval.Duration))
}
