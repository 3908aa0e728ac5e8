package early

import (
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/limit"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

const (
	// mostKept is how many bytes of certified blocks are kept for readers. Beyond that a blob is fetched for each read.
	mostKept = 2 * chain.MaxPayloadSize
	// mostWanted blobs wait to be fetched, and mostAsked are on their way. Further reads wait for their block.
	mostWanted, mostAsked = 1024, 16
	// A follower fetches 2 MB a second, and a largest payload at once. Its link may be what makes it lag.
	fetchPerByte, fetchBurst = 500 * time.Nanosecond, chain.MaxPayloadSize + 2*chain.MaxBlobSize
	// askAnotherAfter is how long a gateway may send no blob before another is asked.
	askAnotherAfter = timing.IdleTick
)

// fetcher gets single blobs of the certified blocks above the tip.
type fetcher struct {
	*Follower
	kept      map[chain.Hash]keptBlob
	keptBytes int
	trimmedAt uint64 // the tip

	wanted map[chain.Hash]*wantedBlob
	queue  []*wantedBlob // the same, the oldest first
	budget limit.Bucket
	turn   int       // of the gateway that is asked
	cameAt time.Time // when the last blob did
}

type keptBlob struct {
	chain.Blob
	height uint64
}

type wantedBlob struct {
	wire.WantBlob
	ref     chain.BlobRef
	until   time.Time
	askedAt time.Time // zero while it is not on its way
	readers []func(chain.Blob)
}

// Fetch calls done with a blob of a certified header above the tip, perhaps before it returns. It never does if the
// blob does not come within a read's patience, or if its block is committed first. done may be nil.
func (f *Follower) Fetch(height uint64, index int, done func(chain.Blob)) {
	h, fetcher := f.heights.Ahead.Run().At(height), f.fetcher
	if h == nil || index < 0 || index >= len(h.Header().Blobs) {
		return
	}
	ref := h.Header().Blobs[index]
	if blob, isHere := f.Held(ref.Commitment); isHere {
		if done != nil {
			done(blob)
		}
		return
	}
	w := fetcher.wanted[ref.Commitment]
	if w == nil && len(fetcher.queue) >= mostWanted {
		return
	} else if w == nil {
		w = &wantedBlob{WantBlob: wire.WantBlob{Height: height, Index: index}, ref: ref}
		fetcher.wanted[ref.Commitment], fetcher.queue = w, append(fetcher.queue, w)
	}
	if w.until = f.env.Now().Add(timing.ReadPatience(f.env.Charter.BlockInterval.Duration)); done != nil && len(w.readers) < mostWanted {
		w.readers = append(w.readers, done)
	}
}

// Blob returns one that is posted here, or that is kept for readers.
func (f *Follower) Blob(commitment chain.Hash) (chain.Blob, bool) {
	if kept, isKept := f.fetcher.kept[commitment]; isKept {
		return kept.Blob, true
	}
	return f.posts.Blob(commitment)
}

// OnBlob takes a blob from any peer, if a certified header lists it and it is wanted.
func (f *Follower) OnBlob(blob chain.Blob) {
	if w := f.fetcher.wanted[blob.Commitment()]; w != nil && w.ref.Matches(blob) {
		f.fetcher.cameAt = f.env.Now()
		f.fetcher.keep(blob, w.Height)
		f.fetcher.deliver(w, blob)
	}
}

func (f *fetcher) deliver(w *wantedBlob, blob chain.Blob) {
	delete(f.wanted, w.ref.Commitment)
	for _, done := range w.readers {
		done(blob)
	}
}

// keepPosted keeps the bytes of the posts that a header ends, so that their writers read them back without a fetch.
func (f *fetcher) keepPosted(h *chain.Header) {
	if f.posts.Blobs() == 0 {
		return
	}
	for _, ref := range h.Blobs {
		if blob, isPosted := f.posts.Blob(ref.Commitment); isPosted {
			f.keep(blob, h.Height)
		}
	}
}

func (f *fetcher) keep(blob chain.Blob, height uint64) {
	if _, isKept := f.kept[blob.Commitment()]; !isKept && f.keptBytes+costOf(blob.Size()) <= mostKept {
		f.kept[blob.Commitment()], f.keptBytes = keptBlob{blob, height}, f.keptBytes+costOf(blob.Size())
	}
}

// trim forgets what the store has by now, and what nobody waits for.
func (f *fetcher) trim() {
	tip, now := f.heights.Tip().Height, f.env.Now()
	if f.trimmedAt != tip {
		f.trimmedAt = tip
		for commitment, kept := range f.kept {
			if kept.height <= tip {
				delete(f.kept, commitment)
				f.keptBytes -= costOf(kept.Size())
			}
		}
	}
	f.queue = slices.DeleteFunc(f.queue, func(w *wantedBlob) bool {
		if f.wanted[w.ref.Commitment] != w {
			return true
		}
		if blob, isHere := f.Held(w.ref.Commitment); isHere {
			f.deliver(w, blob)
		} else if w.Height <= tip || now.After(w.until) {
			delete(f.wanted, w.ref.Commitment)
		}
		return f.wanted[w.ref.Commitment] == nil
	})
}

// tend asks one gateway for the oldest blobs, and turns to the next when that sends none.
func (f *fetcher) tend() {
	if f.trim(); len(f.queue) == 0 {
		return
	}
	now, gateways, foremost := f.env.Now(), f.Gateways(), f.queue[:min(len(f.queue), mostAsked)]
	if len(gateways) == 0 {
		return
	}
	// The oldest has the time of a whole window, so that a gateway which sends only the others is left too.
	patience := askAnotherAfter + 2*timing.PerByte*time.Duration(foremost[0].ref.Size)
	if asked := foremost[0].askedAt; !asked.IsZero() && (now.Sub(asked) >= mostAsked*patience/4 || f.env.DueOrWake(latest(asked, f.cameAt).Add(patience))) {
		f.turn++
		for _, w := range foremost {
			w.askedAt = time.Time{}
		}
	}
	for _, w := range foremost {
		cost := fetchPerByte * time.Duration(costOf(w.ref.Size))
		if !w.askedAt.IsZero() {
			continue
		} else if !f.env.DueOrWake(f.budget.ReadyAt(cost, fetchPerByte*fetchBurst)) {
			return
		}
		f.budget.Charge(now, cost)
		w.askedAt = now
		f.env.Send(&wire.WantBlob{Height: w.Height, Index: w.Index}, gateways[f.turn%len(gateways)])
		f.env.WakeAt(now.Add(patience))
	}
}

func latest(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// costOf returns what so many bytes count for in a budget. A small answer costs a message and a read from disk too.
func costOf(size int) int { return max(size, 2<<10) }
