package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/lab/audit"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/replica"
	"github.com/barge-chain/barge/internal/protocol/timing"
	"github.com/barge-chain/barge/internal/storage/ahead"
)

// earlyDice is the stream of this file, so that it leaves a seed's other faults as they are.
const earlyDice = 86

// drawSlowFollowers gives a third of the seeds followers whose blocks come late, and lets a third of the liars lie about commits.
func (s *scenario) drawSlowFollowers() {
	d := newDice(s.seed, earlyDice)
	if d.chance(1.0 / 3) {
		s.blocksLate = oneOf[time.Duration](d, 1, 3, 12) * s.interval
	}
	for id := range len(s.powers) + s.followers {
		if s.liars[id] != nil && d.chance(1.0/3) {
			s.liars[id] = append(slices.Clip(s.liars[id]), "false commits")
		}
	}
}

// slowFollowers holds up the blocks of one, some or all honest followers, from some moment until the storm ends.
func (w *world) slowFollowers() {
	d := w.diceFor(earlyDice + 1)
	victims := slices.DeleteFunc(shuffled(d, w.honest()), (*node).validates)
	if len(victims) == 0 {
		return
	}
	victims = victims[:oneOf(d, 1, 1+d.IntN(len(victims)), len(victims))]
	w.after(d.between(0, w.stormLength/2), func() {
		if w.stormy {
			w.note("fault: slow followers", "at %v: blocks come %v late", victims, w.blocksLate)
			for _, n := range victims {
				n.blocksLate = w.blocksLate
			}
		}
	})
}

// isHeldUp reports whether a message is part of a block on its way to a slow follower.
func (n *node) isHeldUp(m wire.Message) bool {
	if n.blocksLate == 0 || n.validates() {
		return false
	}
	kind := wire.NewDraft(m).Kind
	return kind.IsBulk() && kind != wire.KindBlob && kind != wire.KindPost && kind != wire.KindCharters
}

// falsifyCommits lies to followers about commits and single blobs. Mostly it does so in ways that earn no ban.
func (l *liar) falsifyCommits(to *node, m wire.Message) wire.Message {
	if to.validates() {
		return m
	} else if is[*wire.Blob](m) {
		return &wire.Blob{Blob: l.blob()}
	}
	commit, ok := m.(*wire.Quorum)
	if !ok || commit.Proof.Certificate.Step != chain.Precommit {
		return m
	}
	switch lot := l.IntN(12); {
	case lot < 4: // A gap.
		return nil
	case lot < 7: // That of any height, branch or era.
		if others := slices.DeleteFunc(slices.Clone(l.overheard), func(m wire.Message) bool {
			other, ok := m.(*wire.Quorum)
			return !ok || other.Proof.Certificate.Step != chain.Precommit
		}); len(others) > 0 {
			return oneOf(l.dice, others...)
		}
	case lot == 7: // The next, which nobody has decided.
		return &wire.Quorum{Proof: l.counterfeit(commit.Proof.Header.Anchor())}
	case lot == 8 && len(l.world.clients.waiting) > 0: // One that lists a waiting post.
		if parent, known := l.world.witness.anchor(commit.Proof.Header.Height - 1); known {
			post, votes := oneOf(l.dice, l.world.clients.waiting...), *commit.Proof.Certificate
			h := l.world.chain.Header(parent, post.namespace, post.blobs...)
			votes.Digest = h.Hash()
			return &wire.Quorum{Proof: chain.Proof{Header: h, Certificate: &votes}}
		}
	}
	return m
}

// blocks returns the store as the API reads it.
func (p *process) blocks() *ahead.Store {
	return ahead.Over(p.store, p.genesis, func() ahead.Run { return p.certified })
}

// certified checks a header that a follower has made its head. The audit takes it for that node's word that the block is committed.
func (x *witness) certified(p *process, e replica.Event) {
	c := e.Ahead.At(e.Height)
	if x.ahead == nil {
		x.ahead = map[uint64]*chain.Header{}
	}
	x.ahead[e.Height] = c.Proof().Header
	x.audit.Observe(audit.Block{Proof: c.Proof()})
	x.audit.Observe(audit.BlockRead{Began: x.world.clock(), Ended: x.world.clock(), Node: p.String(), Height: e.Height, Answer: audit.OK, Got: e.Hash})
	if era := c.Certificate().Era; era < p.order.Era {
		x.world.fail("%s answers from header %d of era %d, although it has order %d", p.node, e.Height, era, p.order.Era)
	}
}

// decided returns a height's header. On a liar's word, a follower can answer from its certificate before any node has written the block.
func (x *witness) decided(height uint64) *chain.Header {
	return cmp.Or(x.headers[height], x.ahead[height])
}

// useReceipt does with a follower's new receipt what a client would: it has its node prove it, and reads the blob at any follower.
func (c *clients) useReceipt(entry *process, r chain.Receipt) {
	w, blocks := c.world, entry.blocks()
	if entry.validates() || r.Height < entry.tip() {
		return
	}
	if blocks.Lacks(r.Height) {
		c.proveEarly(entry, r)
	}
	followers := slices.DeleteFunc(w.running(), (*node).validates)
	if len(followers) > 0 {
		p := followers[int(r.Commitment[0])%len(followers)].process
		w.after(0, func() { p.do(func() { c.readEarly(p, r.Commitment) }) })
	}
}

// proveEarly has a follower prove a receipt whose block it lacks.
func (c *clients) proveEarly(entry *process, r chain.Receipt) {
	w, blocks := c.world, entry.blocks()
	if w.coverage["early receipt"]++; r.Height > entry.tip()+timing.MaxLag {
		w.coverage["early receipt far behind"]++
	}
	path, err := blocks.Path(r.Height, r.Index)
	if err == nil {
		var index int
		if index, err = must(blocks.Brief(r.Height)).VerifyPath(r.BlobRef, path); index != r.Index {
			w.fail("%s proves blob %d of block %d for %d", entry.node, index, r.Height, r.Index)
		}
	}
	if err != nil {
		w.fail("%s cannot prove its receipt of block %d: %v", entry.node, r.Height, err)
	}
}

// readEarly fetches a blob that a certified header lists, or else makes sure that the node does not deny it.
func (c *clients) readEarly(p *process, commitment chain.Hash) {
	w, began := c.world, c.world.clock()
	place, found, _ := p.blocks().Newest(commitment)
	if !found || !p.blocks().Lacks(place.Height) {
		c.readByHash(p, commitment)
		return
	}
	isHere := true
	p.replica.Early().Fetch(place.Height, place.Index, func(blob chain.Blob) {
		if !isHere {
			w.coverage["blob fetched for a reader"]++
		}
		if !p.dead {
			w.witness.audit.Observe(audit.Read{Began: began, Ended: w.clock(), Node: p.String(), Height: place.Height, Index: place.Index, Commitment: commitment, Answer: audit.OK, Got: chain.Sum(blob.Bytes())})
		}
	})
	isHere = false
}
