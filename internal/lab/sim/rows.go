package sim

import (
	"maps"
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/blobs"
	"github.com/barge-chain/barge/internal/protocol/blobs/shard"
)

// rowTactics are a proposer's lies about its rows and skip bits.
var rowTactics = []string{"other rows", "duplicates", "false skips"}

// dealingTactics are lies on the way of a row's bytes: by an ingress validator, a proposer and a receiver.
var dealingTactics = []string{"given to all", "other deals", "uneven coding", "false shortage"}

// varyRows gives some scenarios blocks of very many small blobs, or of several rows, and liars that use rowTactics and dealingTactics.
func (s *scenario) varyRows() {
	d, lot := newDice(s.seed, 39), s.seed%25
	if len(s.powers) >= 8 || !slices.Contains([]uint64{8, 15, 20}, lot) {
		return
	}
	for id := range s.powers {
		if tactics := s.liars[id]; tactics != nil {
			s.liars[id] = append(slices.Clip(tactics), oneOf(d, rowTactics...), dealingTactics[s.seed/25%uint64(len(dealingTactics))])
		}
	}
	if s.shares || s.blobSize > 300 {
		return
	}
	was := s.maxBlobs * max(s.blobSize, 300)
	switch lot {
	case 8:
		s.maxBlobs, s.blobSize = oneOf(d, 256, 300, 600), oneOf(d, 40, 300)
	case 20:
		s.maxBlobs, s.blobSize = 40, oneOf(d, 20_000, 60_000)
	default:
		return
	}
	s.blockBytes = max(chain.MaxBlobSize, s.maxBlobs*s.blobSize)
	s.load = oneOf(d, 2.0, 4, 8) / float64(s.maxBlobs) // A quarter of the posts are batches, of half a block on average.
	s.bandwidth = s.bandwidth * s.maxBlobs * max(s.blobSize, 300) / was
}

// fullBlobsPerBlock returns how many full blobs take as much memory as a block.
func (s *scenario) fullBlobsPerBlock() int {
	if s.blockBytes == 0 {
		return s.maxBlobs
	}
	return max(6, (s.blockBytes+s.maxBlobs<<10)/chain.MaxBlobSize+1)
}

// recast replaces the liar's own fresh seal, if that has rows, with one for the same date and other rows or skip bits.
func (l *liar) recast(m wire.Message, change func(rows []*chain.Row, skips chain.Set) ([]*chain.Row, chain.Set)) wire.Message {
	seal, ok := m.(*wire.Seal)
	if !ok || !l.isOwn(seal.Statement) || seal.Polka != nil || len(seal.Header.Blobs) == 0 {
		return m
	}
	if l.recasts[m] == nil {
		parent, known := l.world.witness.anchor(seal.Header.Height - 1)
		var rows []*chain.Row
		for _, ref := range seal.Header.Rows {
			row, staged := l.node.process.store.StagedRow(ref)
			rows, known = append(rows, row), known && staged
		}
		if !known {
			return m
		}
		draft := *seal.Header
		rows, skips := change(rows, slices.Clone(draft.Skips))
		l.carry(&draft, skips, rows...)
		h := l.world.chain.CharterAt(draft.Height).Extend(parent, draft)
		l.recasts[m] = (&wire.Seal{Statement: l.sign(seal.Statement.Position, chain.SealDigest(h, seal.ParentCommit)), Header: h}).Attach(seal.ParentCommit)
	}
	return l.recasts[m]
}

// mustBeRefused has the witness fail the run if a validator that is honest prevotes a forged seal's header.
func (l *liar) mustBeRefused(genuine, forged wire.Message, why string) wire.Message {
	if forged != genuine && !slices.Contains(slices.Collect(maps.Values(l.forged)), genuine) { // Another date could give a skip its reason.
		l.world.witness.refused[forged.(*wire.Seal).Header.Hash()] = why
	}
	return forged
}

// dealOtherRows names a junk row to one camp in place of each part, and seals for it a valid block with the same blobs in other rows.
func (l *liar) dealOtherRows(to *node, m wire.Message) wire.Message {
	if !l.targets(to) {
		return m
	}
	if part, ok := m.(*wire.Part); ok && l.isOwn(part.Statement) {
		if l.recasts[m] == nil {
			junk := chaintest.Row("junk", l.blob())
			l.rows[junk.Ref()], l.recasts[m] = junk, &wire.Part{Statement: l.sign(part.Statement.Position, junk.Ref().Hash()), Row: junk.Ref()}
		}
		return l.recasts[m]
	}
	return l.recast(m, func(rows []*chain.Row, skips chain.Set) ([]*chain.Row, chain.Set) {
		var refs []chain.BlobRef
		var blobs []chain.Blob
		var posts []chain.SignedPost
		for _, row := range rows {
			refs, blobs, posts = append(refs, row.Refs()...), append(blobs, row.Blobs()...), append(posts, row.Posts()...)
		}
		cargo := make([]chain.Cargo, len(refs))
		for i := range cargo {
			if cargo[i] = (chain.Cargo{Refs: refs[i : i+1], Blobs: blobs[i : i+1]}); i >= len(refs)-len(posts) {
				cargo[i].Post = &posts[len(refs)-1-i] // They travel last, and in the opposite order.
			}
		}
		return l.world.chain.CutRows(chain.SizeOf(refs)/8, cargo...), skips
	})
}

// duplicate adds a row with a second copy of a blob. That is lawful at even heights, where the copy is skipped.
func (l *liar) duplicate(_ *node, m wire.Message) wire.Message {
	seal, ok := m.(*wire.Seal)
	if !ok || len(seal.Header.Skips) > 0 || !l.world.chain.Fits(append(slices.Clip(seal.Header.Blobs), seal.Header.Blobs[:min(1, len(seal.Header.Blobs))]...)) {
		return m
	}
	isSkipped := seal.Header.Height%2 == 0
	forged := l.recast(m, func(rows []*chain.Row, skips chain.Set) ([]*chain.Row, chain.Set) {
		if isSkipped {
			skips.Add(len(seal.Header.Blobs))
		}
		return append(rows, chain.NewRow(rows[0].Refs()[:1], rows[0].Blobs()[:1], rows[0].Posts()[:min(1, len(rows[0].Posts()))])), skips
	})
	if isSkipped {
		return forged
	}
	return l.mustBeRefused(m, forged, "has a blob twice")
}

// skipFalsely skips a blob that belongs in the block, which would split a batch or let a rollup's blob pass for never posted.
func (l *liar) skipFalsely(_ *node, m wire.Message) wire.Message {
	return l.mustBeRefused(m, l.recast(m, func(rows []*chain.Row, skips chain.Set) ([]*chain.Row, chain.Set) {
		h := m.(*wire.Seal).Header
		skips.Add(h.Paths().Of(l.IntN(len(h.Blobs))).Position)
		return rows, skips
	}), "skips a blob for no reason")
}

// ownShard returns m if it is a shard that the liar deals, and the layout of its row.
func (l *liar) ownShard(m wire.Message) (_ *wire.Shard, layout shard.Layout) {
	charter := l.world.chain.Charter
	s, ok := m.(*wire.Shard)
	if !ok || !charter.Governs(s.Label.Height) || charter.VerifyByNetworkKey(l.node.id, "label", blobs.Claim(s.Label), s.Label.Signature) != nil {
		return nil, layout
	}
	return s, shard.ForProposer(charter, l.node.id)
}

// relabel signs a label for other fragments, and returns one of them.
func (l *liar) relabel(label wire.Label, root chain.Hash, f wire.Fragment) *wire.Shard {
	label.Root = root
	label.Signature = l.world.chain.Sign(l.node.key, "label", blobs.Claim(label))
	return &wire.Shard{Label: label, Fragment: f}
}

// dealJunk deals one camp a true code of another row, so that its relays work for a row that no block has, and the others are too few.
func (l *liar) dealJunk(to *node, m wire.Message) wire.Message {
	genuine, layout := l.ownShard(m)
	if genuine == nil || !l.targets(to) {
		return m
	}
	label := genuine.Label
	junk := chaintest.Row("junk", chaintest.Blob(append(make([]byte, min(label.Row.Size, chain.MaxBlobSize/2)), label.Root[:]...)))
	label.Row = junk.Ref()
	root, fragments := layout.ForRow(l.world.chain.Charter, label.Round, label.Row).SplitRow(junk)
	return l.relabel(label, root, fragments[genuine.Index])
}

// codeUnevenly puts one false shard under the root, so that whether a validator gets the row depends on which shards come first.
// It deals once the row is on its disk, where it can read it.
func (l *liar) codeUnevenly(to *node, m wire.Message) wire.Message {
	genuine, layout := l.ownShard(m)
	if genuine == nil {
		return m
	}
	label, p := genuine.Label, l.node.process
	l.world.after(l.world.interval/20, func() {
		if p.dead {
			return
		}
		if row, staged := p.store.StagedRow(label.Row); staged {
			var pieces [][]byte
			_, fragments := layout.ForRow(l.world.chain.Charter, label.Round, label.Row).SplitRow(row)
			for _, f := range fragments {
				pieces = append(pieces, f.Data)
			}
			pieces[int(label.Root[0])%len(pieces)][0]++
			root, fragments := shard.Commit(pieces)
			l.send(to, l.relabel(label, root, fragments[genuine.Index]))
		}
	})
	return nil
}

// giveToEveryTurn gives whatever it offers to the first rounds of three heights at once.
func (l *liar) giveToEveryTurn(_ *node, m wire.Message) wire.Message {
	offer, ok := m.(*wire.Offer)
	if !ok || len(offer.Posts) == 0 || len(l.world.reforms) > 0 {
		return m
	}
	for height := l.tip().Height + 1; height <= l.tip().Height+3; height++ {
		l.send(l.world.nodes[l.world.witness.order(height).Proposer(0)], &wire.Offer{Height: height, Posts: offer.Posts})
	}
	return new(*offer)
}

// feignShortage asks a validator for all shards of each row that the liar relays to it, once they should be there.
func (l *liar) feignShortage(to *node, m wire.Message) wire.Message {
	genuine, ok := m.(*wire.Shard)
	if !ok {
		return m
	}
	p, want := l.node.process, &wire.WantRow{Row: genuine.Label.Row, Pieces: chain.Set{0xff, 0xff}, Shards: 16}
	l.world.after(l.world.latency, func() {
		if !p.dead {
			l.send(to, want)
		}
	})
	return new(*genuine)
}
