package registry

import (
	"slices"
	"sort"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// slowestRetry spaces the requests for a replaced registry, which may go unanswered for a whole window.
const slowestRetry = time.Minute

// replaced lists the registries that were in force above some block of the window, and no longer are. An order can bring any of them back.
// A node that has jumped over the block of one must fetch it beforehand, since by then no other holder may be left.
type replaced struct {
	env    *host.Env
	terms  []term
	traced uint64  // the headers below this height have been read
	looked version // the last that was read from the disk

	inForce  chain.Hash
	isPutOff bool // until the store has the headers of its window

	askAt time.Time
	pause time.Duration
}

type term struct {
	hash   chain.Hash
	last   uint64 // the last tip that needs it
	lacked bool
}

// trace adds those of the stored headers, up to the one that is now in force.
func (r *replaced) trace(inForce chain.Hash) {
	bounds := r.env.Store.Bounds()
	if r.inForce, r.isPutOff = inForce, bounds.Unlinked.High >= bounds.Earliest; r.isPutOff {
		return
	}
	for r.traced = max(r.traced, bounds.Earliest); r.traced <= bounds.Tip.Height; {
		hash := r.above(r.traced)
		if hash == inForce || r.env.Err() != nil {
			return
		}
		// No registry is in force twice, since each has its sequence number.
		r.traced += uint64(sort.Search(int(bounds.Tip.Height+1-r.traced), func(i int) bool { return r.above(r.traced+uint64(i)) != hash }))
		if hash != r.env.Charter.FirstRegistry.Hash() {
			_, held := r.env.Store.Document(hash)
			r.terms = append(r.terms, term{hash, r.traced - 1, !held})
		}
	}
}

func (r *replaced) above(height uint64) chain.Hash {
	h, err := r.env.Store.Brief(height)
	if !r.env.Check(err) {
		return chain.Hash{}
	}
	return h.Registry.Following().InForce
}

func (r *replaced) has(hash chain.Hash) bool {
	return slices.ContainsFunc(r.terms, func(t term) bool { return t.hash == hash })
}

// read returns any registry that the store has, or none.
func (r *replaced) read(hash chain.Hash) version {
	if r.looked.Registry == nil || r.looked.blob.Commitment() != hash {
		blob, found := r.env.Store.Document(hash)
		if !found {
			return version{}
		}
		decoded, _ := chain.DecodeRegistry(blob.Bytes()) // If it is none, [Keeper.hold] stops the node once it needs it.
		r.looked = version{decoded, blob}
	}
	return r.looked
}

// takeDue returns those that are to be asked for now.
func (r *replaced) takeDue() (lacked []chain.Hash) {
	if r.isPutOff {
		r.trace(r.inForce)
	}
	for len(r.terms) > 0 && r.terms[0].last < r.env.Store.Bounds().Earliest {
		r.terms = r.terms[1:]
	}
	for _, t := range r.terms {
		if t.lacked {
			lacked = append(lacked, t.hash)
		}
	}
	if len(lacked) == 0 || !r.env.DueOrWake(r.askAt) {
		return nil
	}
	r.pause = min(max(2*r.pause, timing.LastRetry), slowestRetry)
	r.askAt = r.env.Now().Add(r.pause)
	r.env.WakeAt(r.askAt)
	return lacked
}

func (r *replaced) onBlob(blob chain.Blob) {
	for i, t := range r.terms {
		if t.lacked && t.hash == blob.Commitment() && r.env.Check(r.env.Store.KeepDocument(blob)) {
			r.terms[i].lacked = false
		}
	}
}
