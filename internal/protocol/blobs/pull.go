package blobs

import (
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/peers"
	"github.com/barge-chain/barge/internal/protocol/pending"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

const (
	// PullWindow is how many blobs are pulled at a time while blobs keep arriving. If many
	// are late then, they are in a queue on the way, which copies would only make longer.
	PullWindow = 6
	// wholeCopies is how many askers a proposer sends a whole blob, before it
	// takes it that nobody has the blob and spreads it to all.
	wholeCopies = 3
)

// Puller asks other validators for the blobs that did not come by themselves, and answers such requests.
type Puller struct {
	env        *host.Env
	heights    *pending.Heights
	validators *peers.Validators
	inventory  *Inventory
	spreader   *Spreader

	pulls  map[chain.Hash]*pull
	askers map[chain.Hash]chain.Set // who has asked us for a blob of our own stream
}

// pull is the search for one missing blob.
type pull struct {
	next  time.Time
	tries int
	last  *peers.Peer // who was asked last, and has not answered
}

// NewPuller returns a Puller for the validator that has a Spreader.
func NewPuller(sp *Spreader) *Puller {
	return &Puller{
		env: sp.env, heights: sp.heights, validators: sp.validators, inventory: sp.inventory, spreader: sp,
		pulls: map[chain.Hash]*pull{}, askers: map[chain.Hash]chain.Set{},
	}
}

// BeginRound forgets the requests of the last round.
func (pl *Puller) BeginRound() {
	clear(pl.pulls)
	clear(pl.askers)
}

// Pull asks for each blob that has been missing for longer than grace, of one
// validator at a time. holders should have them. It returns what is left of the window.
func (pl *Puller) Pull(holders chain.Set, refs []chain.BlobRef, grace time.Duration, window int) int {
	for _, ref := range refs {
		if _, ok := pl.inventory.Get(ref.Commitment); ok {
			continue
		}
		p := pl.pulls[ref.Commitment]
		if p == nil {
			p = &pull{next: pl.env.Now().Add(grace)}
			pl.pulls[ref.Commitment] = p
			// Bytes that are posted again, in another namespace, may be on our own disk.
			if blob, ok := pl.inventory.findAnywhere(ref.Commitment); ok {
				pl.inventory.Receive(blob)
				pl.inventory.Trim()
				pl.env.WakeAt(pl.env.Now())
				continue
			}
		}
		due := pl.env.DueOrWake(p.next)
		if due || p.tries > 0 {
			window--
		}
		if !due || window < 0 && !pl.env.DueOrWake(pl.inventory.receivedAt.Add(timing.PartGrace)) {
			continue
		}
		source := pl.pickSource(p, holders)
		p.tries, p.last = p.tries+1, source
		p.next = pl.env.Now().Add(timing.Retry(p.tries))
		pl.env.WakeAt(p.next)
		if source != nil {
			pl.env.Send(&wire.Want{Commitment: ref.Commitment}, source.Key)
			pl.heights.Notify(host.Pulled, ref.Commitment)
		}
	}
	return window
}

// pickSource returns whom to ask next: first a neighbour, which is quick if it has
// the blob; then the proposer, which has it unless it lies; then twice
// another that should; and so on.
func (pl *Puller) pickSource(p *pull, holders chain.Set) *peers.Peer {
	shouldHave := func(peer *peers.Peer) bool { return holders.Has(peer.Index()) && peer != p.last }
	if proposer := pl.validators.Get(pl.heights.Current().Proposer()); p.tries%4 == 1 && proposer != nil && shouldHave(proposer) {
		return proposer
	}
	holder, near := pl.validators.Pick(shouldHave), pl.validators.PickNeighbour()
	if holder == nil || p.tries%4 == 0 && near != p.last {
		return near
	}
	return holder
}

// OnWant answers a request for a blob, also from disk, since the asker may be a height behind us.
func (pl *Puller) OnWant(p *peers.Peer, m *wire.Want) {
	if !p.TakeBlob(pl.env.Now(), pl.env.Genesis) {
		return
	}
	blob, ok := pl.inventory.findAnywhere(m.Commitment)
	if !ok {
		return
	}
	named := func(ref chain.BlobRef) bool { return ref.Commitment == m.Commitment }
	if pl.heights.IsProposer() && slices.ContainsFunc(pl.heights.Current().Stream().Refs(), named) {
		askers := pl.askers[m.Commitment]
		again := askers.Has(p.Index())
		askers.Add(p.Index())
		pl.askers[m.Commitment] = askers
		if !again && askers.Len() == wholeCopies+1 {
			pl.spreader.Spread(blob)
		}
		if !again && askers.Len() > wholeCopies {
			return
		}
	}
	pl.env.Send(&wire.Blob{Blob: blob}, p.Key)
}
