package flooder

import (
	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/blobs/shard"
	"github.com/barge-chain/barge/internal/protocol/replica"
)

const (
	// stripeRelays is how many of a proposer's neighbours get a junk stripe in each volley.
	stripeRelays = 4
	// never is a number of heights or rounds that no run reaches.
	never = 1000_000
)

// litter sends one proposer, and the validators around it, the messages that move blobs, with junk in them.
func (f *flood) litter(s replica.Status, proposers []chain.PublicKey) {
	proposer, anybody := pick(f.random, proposers), pick(f.random, f.keys)

	// Stripes and pieces carry the names of real posts where they can, so that they meet the real ones.
	piece := wire.Piece{Commitment: f.awaited(), Root: f.hash(), Fragment: f.fragment(shard.StripeSize, shard.MostStripes)}
	region := f.regionOf(proposer)
	for range stripeRelays {
		f.sent.Stripes += f.send(f.stripe(piece, proposer), len(piece.Data), 0, pick(f.random, region))
	}
	piece.Form = pick(f.random, []wire.Form{wire.Relayed, wire.Coded})
	f.sent.Stripes += f.send(&piece, len(piece.Data), 0, proposer)

	// A shard of an open round would be checked at once. One that is early takes room, and one that is late is only read.
	at := pick(f.random, []chain.Position{{Height: s.Height + never}, {Height: s.Height + 1, Round: min(never, chain.MaxRound)}, {}})
	junk := &wire.Shard{
		Label:    wire.Label{Height: at.Height, Round: at.Round, Row: chain.RowRef{Blobs: 1, Size: chain.MaxBlobSize}, Root: f.hash()},
		Fragment: f.fragment(shard.StripeSize, len(f.home.Genesis.Validators)),
	}
	f.sent.Shards += f.send(junk, len(junk.Data), 0, proposer, anybody)

	// Every validator can answer a request for a named blob. One for stripes makes it send them to this flooder's whole region.
	want := &wire.Want{Commitment: f.awaited(), Form: wire.Form(f.random.IntN(int(wire.Coded) + 1)), Ingress: f.random.IntN(len(f.home.Genesis.Validators))}
	if n := len(f.named); n > 0 && want.Form != wire.Relayed {
		want.Commitment = f.named[n-1-f.random.IntN(min(n, f.home.Genesis.MaxBlobs))]
	}
	f.sent.Wants += f.send(want, 0, 0, proposer, anybody)
	if n := len(f.rows); n > 0 {
		f.sent.Wants += f.send(&wire.WantRow{Row: f.rows[n-1]}, 0, 0, proposer, anybody)
	}

	unasked := newBlob(pick(f.random, []int{32, chain.MaxBlobSize}))
	f.sent.Blobs += f.send(&wire.Blob{Blob: unasked}, unasked.Size(), 0, proposer)
}

// awaited draws the commitment of a writer's blob, or failing that of none.
func (f *flood) awaited() chain.Hash {
	if len(f.overheard) == 0 {
		return f.hash()
	}
	return pick(f.random, f.overheard).Refs[0].Commitment
}

func (f *flood) hash() chain.Hash { return newBlob(32).Commitment() }

func (f *flood) fragment(size, count int) wire.Fragment {
	return wire.Fragment{Index: f.random.IntN(count), Data: f.noise[:size], Path: []chain.Hash{f.hash()}}
}
