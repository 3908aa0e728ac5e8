package blobs

import (
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/peers"
	"github.com/barge-chain/barge/internal/protocol/pending"
)

const (
	// DetourHeights is how many heights before its turn a proposer may have its neighbours fetch for it.
	DetourHeights = 6
	// leastNeighbours is how many it takes for that to be worth the second hop.
	leastNeighbours = 4
)

// Detours takes megabytes from a far ingress validator to a proposer. One session would need many round trips to open its window, and
// is idle again long before it is next used. So each blob goes whole, over the session of another of the proposer's neighbours:
//
//	proposer ─Detour─▶ neighbour ═Onward═▶ ingress validator ═Blob═▶ neighbour ─Blob─▶ proposer
//
// Unlike stripes this has no parity. If a neighbour fails, the proposer asks the ingress validator itself.
type Detours struct {
	env        *host.Env
	heights    *pending.Heights
	validators *peers.Validators
	next       int
	requests   map[int][]detourRequest // by proposer
}

// detourRequest is a blob that this validator has asked an ingress validator for, on a proposer's behalf.
type detourRequest struct {
	commitment chain.Hash // zero once it has been passed on
	ingress    int
	height     uint64
}

// NewDetours returns the Detours of a validator.
func NewDetours(inventory *Inventory, validators *peers.Validators) *Detours {
	return &Detours{env: inventory.env, heights: inventory.heights, validators: validators, requests: map[int][]detourRequest{}}
}

// Neighbours returns the validators that can fetch for this one, or none if they are too few.
func (d *Detours) Neighbours() []*peers.Peer {
	region := d.validators.Region(d.env.Self.Region)
	if punctual := d.validators.PreferPunctual(region); len(punctual) >= max(leastNeighbours, len(region)/2) {
		return punctual
	}
	return nil
}

// Ask has the next of some neighbours fetch a blob.
func (d *Detours) Ask(neighbours []*peers.Peer, ingress int, commitment chain.Hash) {
	d.next++
	d.env.Send(&wire.Want{Commitment: commitment, Form: wire.Detour, Ingress: ingress}, neighbours[d.next%len(neighbours)].Key)
}

// OnWant fetches a blob for a coming proposer. Its whole region fetches two blocks' worth for it at most.
func (d *Detours) OnWant(proposer int, m *wire.Want) {
	charter, tip, hasTurn := d.env.Charter, d.heights.Tip().Height, len(d.requests[proposer]) > 0
	for height := tip + 1; height <= tip+DetourHeights+1 && !hasTurn; height++ {
		hasTurn = d.heights.Likely(height) == proposer
	}
	most := 1 + 2*charter.MaxBlockBytes()/chain.MaxBlobSize/max(leastNeighbours, len(d.validators.Region(d.env.Self.Region)))
	if requests := d.requests[proposer]; hasTurn && len(requests) < most && m.Ingress < len(charter.Validators) && d.validators.Get(m.Ingress) != nil {
		d.requests[proposer] = append(requests, detourRequest{m.Commitment, m.Ingress, tip})
		d.env.Send(&wire.Want{Commitment: m.Commitment, Form: wire.Onward, Ingress: proposer}, charter.Validators[m.Ingress].Key)
	}
}

// OnBlob passes a blob on to the proposers who have asked for it.
func (d *Detours) OnBlob(ingress int, m *wire.Blob) {
	for proposer := 0; proposer < len(d.env.Charter.Validators) && len(d.requests) > 0; proposer++ {
		requests := d.requests[proposer]
		if i := slices.IndexFunc(requests, func(e detourRequest) bool { return e.ingress == ingress && e.commitment == m.Blob.Commitment() }); i >= 0 {
			requests[i].commitment = chain.Hash{}
			d.env.Send(m, d.env.Charter.Validators[proposer].Key)
		}
	}
}

// Sweep forgets, after a commit, the requests of the turns that are over.
func (d *Detours) Sweep() {
	for proposer, requests := range d.requests {
		if requests[0].height+DetourHeights <= d.heights.Tip().Height {
			delete(d.requests, proposer)
		}
	}
}
