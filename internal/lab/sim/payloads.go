package sim

import (
	"errors"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/lab/audit"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
	"github.com/barge-chain/barge/internal/storage/store"
)

// The simulator has no HTTP, so its clients do what the API would: they post a payload's
// manifest beside its pieces, and put it together from a node's store. Some use the first format, as old programs do.

const payloadNamespace = "payloads"

// manifest is one that was committed.
type manifest struct {
	chain.Receipt
	forged bool
}

func (c *clients) startPayloads() {
	w := c.world
	w.every(c.dice, 6*w.interval, func() bool {
		if !c.quiet {
			c.postPayload()
		}
		return !c.quiet
	})
	w.every(c.dice, w.interval, func() bool {
		if running := w.running(); len(running) > 0 && len(c.manifests) > 0 {
			p, m := oneOf(c.dice, running...).process, oneOf(c.dice, c.manifests...)
			p.do(func() { c.readPayload(p, m) })
		}
		return true
	})
}

// payloadPieces is several only if the links are fast enough for full blobs.
func (w *world) payloadPieces() int {
	if w.blobSize == chain.MaxBlobSize {
		return max(3, w.maxBlobs/24)
	}
	return 1
}

// canFollowItsPieces reports whether a manifest can be committed at all. Its block must come within the retry window
// of its first piece's. Each full block takes an interval of the schedule, and two hops for its shards and two for its votes.
func (w *world) canFollowItsPieces() bool {
	return w.chain.RetryWindow() > time.Duration(w.payloadPieces()/w.maxBlobs)*max(w.interval, 4*w.latency)
}

func (c *clients) postPayload() {
	w, began := c.world, c.world.clock()
	pieces := []chain.Blob{chaintest.Blob(c.bytes(1 + c.IntN(w.blobSize)))}
	for len(pieces) < w.payloadPieces() {
		pieces = slices.Insert(pieces, 0, chaintest.Blob(c.bytes(chain.MaxBlobSize)))
	}
	var data []byte
	for _, piece := range pieces {
		data = append(data, piece.Bytes()...)
	}
	if c.chance(0.25) {
		c.postInFirstFormat(pieces, data)
		return
	}
	payload := chain.MaskPayload(pieces)
	m := payload.ManifestIn(payloadNamespace)
	if c.chance(0.3) {
		forged := payload.ManifestIn(payloadNamespace)
		oneOf(c.dice, func() { forged.Pieces[0].Commitment[0]++ }, func() { forged.Namespace = "alpha" })()
		c.postBesidePieces(payload, forged, func(*process, chain.Receipt) { w.fail("a false manifest has a receipt") }, func() {})
	}
	var try func()
	try = func() {
		if c.quiet && !w.canFollowItsPieces() {
			return // Package client gives up too.
		}
		c.postBesidePieces(payload, m, func(entry *process, r chain.Receipt) {
			c.manifests, c.unsavedPayloads = append(c.manifests, manifest{Receipt: r}), c.unsavedPayloads-1
			w.coverage["manifest beside its pieces"]++
			w.witness.audit.Observe(audit.PayloadPost{
				Began: began, Ended: w.clock(), Node: entry.String(), Pieces: pool.Refs(payloadNamespace, pieces), Size: len(data), Sum: chain.Sum(data),
				Answer: audit.OK, Receipt: m.Receipt(r, w.witness.piecesOf(m, r.Height)),
			})
		}, try)
	}
	c.unsavedPayloads++
	try()
}

// postBesidePieces makes one attempt at one node. Nothing need answer a manifest whose pieces do not come, so its client gives up after a while.
// In the calm it waits on for its pieces, and for a manifest that is saved or can be, so a node that never answers that fails the run.
func (c *clients) postBesidePieces(payload chain.Payload, m chain.Manifest, saved func(*process, chain.Receipt), failed func()) {
	w, entries := c.world, c.entries()
	if len(entries) == 0 {
		w.after(w.interval, failed)
		return
	}
	entry, isOver, forget := oneOf(c.dice, entries...).process, false, func() {}
	since, asked, isAnswered := w.witness.height, w.clock(), false
	var batches []*post
	for pieces := range slices.Chunk(payload.Pieces, min(4, w.maxBlobs)) {
		batches = append(batches, &post{namespace: payloadNamespace, blobs: pieces, pieces: true})
		c.sendTo(entry.node, batches[len(batches)-1])
	}
	entry.do(func() {
		forget = entry.replica.Post(payloadNamespace, []chain.Blob{m.Blob()}, func(receipts []chain.Receipt, err error) {
			if isAnswered = true; err == nil && !entry.dead && !isOver {
				isOver = true
				saved(entry, receipts[0])
			}
		})
	})
	var giveUp func()
	giveUp = func() {
		piecesWait := slices.ContainsFunc(batches, func(p *post) bool { return !p.saved })
		if w.healed && !entry.dead && !isAnswered && (piecesWait || w.witness.owesAnswer(m, since, asked)) {
			w.after(w.interval, giveUp)
		} else if !isOver {
			isOver = true
			entry.do(func() { forget() })
			failed()
		}
	}
	w.after(10*time.Second, giveUp)
}

// owesAnswer reports whether a block above a height has a manifest, or the retry window has all its pieces.
// A block that was sealed before an outage is no answer if, by the node's clock, its window may have ended before the request.
func (v *witness) owesAnswer(m chain.Manifest, since uint64, asked time.Time) bool {
	for h := v.headers[v.height]; h != nil && h.Height > since; h = v.headers[h.Height-1] {
		if slices.Contains(h.Blobs, m.Blob().Ref(payloadNamespace)) && asked.Sub(h.Time.Std()) < v.world.chain.RetryWindow()-v.world.clockBound {
			return true
		}
	}
	_, err := v.locate(m, v.height)
	return err == nil
}

// piecesOf returns the receipts of the pieces of a manifest that a block has, and fails the run unless all lie in the retry window.
func (v *witness) piecesOf(m chain.Manifest, height uint64) []chain.Receipt {
	pieces, err := v.locate(m, height)
	if err != nil {
		v.world.fail("block %d has a manifest without its pieces: %v", height, err)
	}
	return pieces
}

func (v *witness) locate(m chain.Manifest, height uint64) ([]chain.Receipt, error) {
	g := v.world.chain
	return m.Locate(height, func(i int) (chain.Receipt, bool, error) {
		for h := v.decided(height); h != nil && g.IsRepeat(v.decided(height).Elapsed, h.Elapsed); h = v.decided(h.Height - 1) {
			if index := slices.Index(h.Blobs, m.PieceRef(i)); index >= 0 {
				return g.Receipt(h, index), true, nil
			}
		}
		return chain.Receipt{}, false, nil
	})
}

// postInFirstFormat posts the pieces, and then a manifest that names their heights. They are random, so they need no mask.
func (c *clients) postInFirstFormat(pieces []chain.Blob, data []byte) {
	w, began := c.world, c.world.clock()
	receipts, missing := make([]chain.Receipt, len(pieces)), len(pieces)
	for i, piece := range pieces {
		c.postThen(piece, true, func(_ *process, r chain.Receipt) {
			if receipts[i], missing = r, missing-1; missing > 0 || c.quiet {
				return
			}
			m, forged := chain.NewManifest(receipts), c.chance(0.3)
			if forged {
				oneOf(c.dice, func() { m.Size++ }, func() { m.Namespace = "alpha" }, func() { m.Pieces[0].Height += 3 }, func() { m.LastBlock[0]++ })()
			}
			c.postThen(m.Blob(), false, func(entry *process, r chain.Receipt) {
				if c.manifests = append(c.manifests, manifest{r, forged}); !forged {
					w.witness.audit.Observe(audit.PayloadPost{
						Began: began, Ended: w.clock(), Node: entry.String(), Pieces: pool.Refs(payloadNamespace, pieces), Size: len(data), Sum: chain.Sum(data),
						Answer: audit.OK, Receipt: m.Receipt(r, receipts),
					})
				}
			})
		})
	}
}

func (c *clients) postThen(blob chain.Blob, isPiece bool, then func(*process, chain.Receipt)) {
	p := &post{namespace: payloadNamespace, blobs: []chain.Blob{blob}, pieces: isPiece, then: then}
	c.posts = append(c.posts, p)
	c.send(p)
}

func (c *clients) readPayload(p *process, m manifest) {
	w, bounds := c.world, p.store.Bounds()
	if m.Height > bounds.Tip.Height || m.Height < bounds.Earliest {
		return
	}
	if newest, found, err := p.store.NewestOf(m.BlobRef, bounds.Tip.Height); err == nil && found { // That is the copy which the API reads.
		m.Height, m.Index = newest.Height, newest.Index
	}
	read := audit.PayloadRead{Began: w.clock(), Ended: w.clock(), Node: p.String(), Commitment: m.Commitment, Forged: m.forged, Answer: audit.Unclear}
	switch data, err := asClient(p, func() ([]byte, error) { return assemble(p.store, w.chain.Charter, m.Receipt) }); {
	case err == nil:
		read.Answer, read.Got = audit.OK, chain.Sum(data)
		w.coverage["payload read"]++
	case errors.Is(err, chain.ErrFalseManifest), errors.Is(err, chain.ErrMalformed):
		read.Answer = audit.NotFound
		w.coverage["false manifest"]++
	case errors.Is(err, store.ErrPruned):
		read.Answer = audit.Expired
	case store.IsUnfetched(err) && hasGap(p.store.Bounds()), errors.Is(err, store.ErrDamaged) && p.rotted, errors.Is(err, store.ErrOffline) && p.mayBeOffline():
		read.Answer = audit.Unavailable
	}
	w.witness.audit.Observe(read)
}

// hasGap reports whether a store may lack a block of its window, or a header or its hints.
func hasGap(b store.Bounds) bool { return b.Whole() > b.Oldest() || b.HidesAny(1, b.Tip.Height) }

func assemble(s *store.Store, charter *chain.Charter, at chain.Receipt) (data []byte, err error) {
	blob, err := s.Blob(at.Height, at.Index)
	if err != nil {
		return nil, err
	}
	m, err := chain.DecodeManifest(blob.Bytes())
	if err != nil {
		return nil, err
	}
	pieces, err := charter.LocatePieces(m, at.Namespace, at.Height, s.Header)
	if m.Marked {
		pieces, err = m.Locate(at.Height, func(i int) (chain.Receipt, bool, error) {
			place, found, err := s.NewestOf(m.PieceRef(i), at.Height)
			return chain.Receipt{BlobRef: m.PieceRef(i), Height: place.Height, Index: place.Index}, found, err
		})
	}
	for i, piece := range pieces {
		if piece.Height < s.Bounds().Earliest {
			return nil, store.ErrPruned
		}
		if blob, err = s.Blob(piece.Height, piece.Index); err != nil {
			break
		}
		head, rest := m.Unmask(i, blob.Bytes())
		data = slices.Concat(data, head, rest)
	}
	return data, err
}
