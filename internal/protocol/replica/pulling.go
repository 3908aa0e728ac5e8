package replica

import (
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
)

const (
	// partGrace is how long a named blob may take to arrive by itself.
	partGrace = 150 * time.Millisecond
	// offerGrace is the same for a blob that the proposer would like to name.
	offerGrace = 500 * time.Millisecond
	// wholeCopies is how many askers a proposer sends a whole blob, before it
	// takes it that nobody has the blob and spreads it to all.
	wholeCopies = 3
	// pullWindow is how many blobs are pulled at a time while blobs keep arriving. If many
	// are late then, they are in a queue on the way, which copies would only make longer.
	pullWindow = 6
)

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
	if proposer := v.fellow(v.proposerAt(v.now)); p.tries%4 == 1 && proposer != nil && holds(proposer) {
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
