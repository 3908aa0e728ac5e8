package blobs

import (
	"maps"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/peers"
	"github.com/barge-chain/barge/internal/protocol/pending"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// pullWindow is how many blobs are pulled at a time while blobs keep arriving. If many
// are late then, they are in a queue on the way, which copies would only make longer.
const pullWindow = 6

// pace is how a blob is asked for among the near or among the far validators.
type pace struct {
	pause  time.Duration // between tries
	growth int           // each try asks so many times as many as the last,
	widest int           // up to this many
}

// An urgent search goes through 23 neighbours in seven tries, and through 43 far holders in three. So it finds
// one honest holder among 39 that never answer. Any other search asks one at a time, and seldom gets a blob twice.
var (
	urgentPaces  = [2]pace{near: {timing.NearRetry, 2, 4}, far: {timing.FarRetry, 6, chain.MaxValidators}}
	patientPaces = [2]pace{near: {2 * timing.NearRetry, 1, 1}, far: {2 * timing.FarRetry, 1, 1}}
)

const near, far = 0, 1

// Search is some blobs to pull.
type Search struct {
	Refs []chain.BlobRef
	// Holders should have them, but may lie.
	Holders chain.Set
	// Grace is how long each may take to come by itself.
	Grace time.Duration
	// Urgent means that a round may fail for want of them, which is worse than getting some twice.
	Urgent bool
}

// Puller asks other validators for the blobs that did not come by themselves.
type Puller struct {
	env        *host.Env
	heights    *pending.Heights
	validators *peers.Validators
	inventory  *Inventory
	pulls      map[pullKey]*pull
}

// pullKey lets a search start afresh when its blob becomes urgent.
type pullKey struct {
	commitment chain.Hash
	urgent     bool
}

// pull is the search for one missing blob.
type pull struct {
	start  time.Time
	sweeps [2]sweep // near and far
	wanted bool     // in this round
}

// sweep goes through some validators again and again, and asks none twice until it has asked all.
type sweep struct {
	next   time.Time
	asked  chain.Set
	width  int // of the last try
	passes int
}

// NewPuller returns a Puller that seeks nothing.
func NewPuller(inventory *Inventory, validators *peers.Validators) *Puller {
	return &Puller{env: inventory.env, heights: inventory.heights, validators: validators, inventory: inventory, pulls: map[pullKey]*pull{}}
}

// BeginRound ends the urgent searches, and those that nobody has wanted for a whole round.
func (pl *Puller) BeginRound() {
	maps.DeleteFunc(pl.pulls, func(k pullKey, p *pull) bool { return k.urgent || !p.wanted })
	for _, p := range pl.pulls {
		p.wanted = false
	}
}

// Pull takes some searches, which share a window, as far as they can go.
func (pl *Puller) Pull(searches ...Search) {
	window := pullWindow
	for _, s := range searches {
		for _, ref := range s.Refs {
			p := pl.find(ref.Commitment, s)
			if p == nil || !pl.env.DueOrWake(p.start) {
				continue
			}
			if window--; window >= 0 || pl.env.DueOrWake(pl.inventory.receivedAt.Add(timing.PartGrace)) {
				pl.try(p, ref.Commitment, s)
			}
		}
	}
}

// find returns the pull for a blob, which it starts if need be, or nil if the blob is here.
func (pl *Puller) find(commitment chain.Hash, s Search) *pull {
	if _, ok := pl.inventory.Get(commitment); ok {
		return nil
	}
	key := pullKey{commitment, s.Urgent}
	if pl.pulls[key] == nil {
		p := &pull{start: pl.env.Now().Add(s.Grace)}
		if pl.pulls[key] = p; s.Grace > 0 || !s.Urgent {
			p.sweeps[far].next = p.start.Add(timing.FirstRetry) // As a rule a neighbour has it.
		}
		// Bytes that are posted again, in another namespace, may be on our own disk.
		if blob, ok := pl.inventory.findAnywhere(commitment); ok {
			pl.inventory.Receive(blob)
			pl.inventory.Trim()
			pl.env.WakeAt(pl.env.Now())
			return nil
		}
	}
	pl.pulls[key].wanted = true
	return pl.pulls[key]
}

// try asks whom it is time to ask. Among far validators it asks only holders.
// Among near ones it goes on to the others, which may have just pulled the blob themselves.
func (pl *Puller) try(p *pull, commitment chain.Hash, s Search) {
	paces := patientPaces
	if s.Urgent {
		paces = urgentPaces
	}
	for side, pace := range paces {
		w := &p.sweeps[side]
		if !pl.env.DueOrWake(w.next) {
			continue
		}
		left := slices.DeleteFunc(slices.Clone(pl.validators.All()), func(peer *peers.Peer) bool {
			return peer.Near() != (side == near) || w.asked.Has(peer.Index()) || side == far && !s.Holders.Has(peer.Index())
		})
		if len(left) == 0 && w.asked == nil {
			continue
		}
		w.width = min(max(1, w.width*pace.growth), pace.widest)
		for _, source := range pl.validators.Draw(left, w.width, s.Holders) {
			w.asked.Add(source.Index())
			pl.env.Send(&wire.Want{Commitment: commitment}, source.Key)
			pl.heights.Notify(host.Pulled, commitment)
		}
		w.next = pl.env.Now().Add(pace.pause)
		if len(left) <= w.width {
			w.passes++
			w.next, w.asked = pl.env.Now().Add(max(pace.pause, timing.Retry(w.passes))), nil
		}
		pl.env.WakeAt(w.next)
	}
}
