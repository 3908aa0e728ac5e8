package catchup

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// Collector is the part of a [Syncer] that puts large blocks together. A reply has only the header of such a block.
// Its height is then missing in the form of rows, which any peer may be asked for if the header came with its certificate.
type Collector struct {
	// Held returns a row that live traffic has brought, so that it is not fetched again.
	Held func(chain.RowRef) (*chain.Row, bool)

	syncer *Syncer
	own    func(h *chain.Header, then func(intact []chain.Blob)) // of a block that needs a repair; see [NewRepairer]
	blocks []*collection                                         // in order
}

// collection is one block whose rows are being fetched.
type collection struct {
	large
	span                       // its one height
	sender     *peer           // of the header
	blobs      []chain.Blob    // by index; zero until it has come
	lacking    []chain.RowSpan // the rows that have such a blob
	bytes      int             // of all its blobs
	begun      bool            // Its bytes count as held.
	reading    bool            // The store is being asked for those that it has.
	isWithheld bool            // A peer may have more of some rows than it has sent.
	movedAt    time.Time       // when it was begun, or a blob last came
}

// part is some rows of a block.
type part struct {
	block *collection // nil unless the request is for rows
	rows  chain.Set
	bytes int // of their blobs
}

func (k *Collector) find(height uint64) (index int, found bool) {
	return slices.BinarySearchFunc(k.blocks, height, func(c *collection, height uint64) int { return cmp.Compare(c.first, height) })
}

// isSending reports whether a peer has sent the header of a block that is being collected.
func (k *Collector) isSending(p *peer, height uint64) bool {
	i, found := k.find(height)
	return found && k.blocks[i].sender == p
}

// add takes the header of a large block. One with a certificate replaces one without.
func (k *Collector) add(from *peer, l large) {
	h := l.header
	c := &collection{large: l, span: span{h.Height, h.Height}, sender: from, blobs: make([]chain.Blob, len(h.Blobs)), bytes: chain.SizeOf(h.Blobs)}
	c.lacking = slices.DeleteFunc(slices.Collect(h.Brief().RowSpans()), func(row chain.RowSpan) bool { return row.Count == 0 })
	if i, found := k.find(h.Height); !found {
		k.blocks = slices.Insert(k.blocks, i, c)
	} else if k.blocks[i].certified.IsZero() && !l.certified.IsZero() {
		k.blocks[i] = c
	}
}

// fill takes those of some blobs that belong to some rows, or to any if none is named. It returns how many do not.
func (c *collection) fill(rows chain.Set, blobs []chain.Blob, now time.Time) (foreign int) {
	offered := make(map[chain.Hash]chain.Blob, len(blobs))
	for _, b := range blobs {
		offered[b.Commitment()] = b
	}
	used := make(map[chain.Hash]bool, len(blobs))
	for row := range c.header.Brief().RowSpans() {
		for i := row.First; i < row.First+row.Count && (rows == nil || rows.Has(row.Row)); i++ {
			if b := offered[c.header.Blobs[i].Commitment]; c.header.Blobs[i].Matches(b) {
				if used[b.Commitment()] = true; isAbsent(c.blobs[i]) {
					c.blobs[i], c.movedAt = b, now
				}
			}
		}
	}
	c.lacking = slices.DeleteFunc(c.lacking, func(row chain.RowSpan) bool {
		return !slices.ContainsFunc(c.blobs[row.First:row.First+row.Count], isAbsent)
	})
	return len(offered) - len(used)
}

func isAbsent(b chain.Blob) bool { return b.Size() == 0 }

// receive takes the blobs of a reply, which then counts as one height if it had all the rows.
func (p part) receive(reply *Checked, now time.Time) error {
	c := p.block
	if c.fill(p.rows, reply.left.Blobs, now) > 0 && !c.certified.IsZero() {
		return errors.New("blobs that are not of the rows that were asked for")
	}
	reply.hasRows = len(reply.left.Blobs) > 0 && !slices.ContainsFunc(c.lacking, func(row chain.RowSpan) bool { return p.rows.Has(row.Row) })
	if c.isWithheld = c.isWithheld || reply.withholds; c.certified.IsZero() { // Nobody else is asked.
		c.lacking = slices.DeleteFunc(c.lacking, func(row chain.RowSpan) bool { return p.rows.Has(row.Row) })
	}
	return nil
}

// settle hands on the blocks that are whole, and what has come of those that no peer has added to for a trial.
func (k *Collector) settle() {
	s := k.syncer
	for _, c := range slices.Clone(k.blocks) {
		if k.Held != nil && c.first > s.tip && c.first <= s.tip+timing.MaxLag {
			for _, row := range slices.Clone(c.lacking) {
				if held, ok := k.Held(c.header.Rows[row.Row]); ok {
					var rows chain.Set
					rows.Add(row.Row)
					c.fill(rows, held.Blobs(), s.clock.now)
				}
			}
		}
		wanted := c.first >= s.next() || s.backlog.gaps.has(c.first) || s.backlog.damaged.has(c.first)
		forsaken := c.certified.IsZero() && (!slices.Contains(s.peers, c.sender) || c.begun && c.sender.missedAt.After(c.movedAt))
		if wanted && len(c.lacking) > 0 && !forsaken && (!c.begun || !s.clock.due(c.movedAt.Add(timing.SyncTrial)) || len(k.awaited(c)) > 0) {
			continue
		}
		k.blocks = slices.DeleteFunc(k.blocks, func(other *collection) bool { return other == c })
		if !wanted {
			continue
		}
		if block, err := c.certified.Fill(c.blobs); err == nil {
			s.take(c.sender, []chain.Block{block})
		} else {
			s.takeBlobs(c.sender, Salvage{Header: c.header, Blobs: slices.DeleteFunc(slices.Clone(c.blobs), isAbsent)})
			if s.backlog.pass(c.sender, c.span); c.first <= s.tip && len(c.lacking) == 0 && !c.isWithheld { // It has answered for every row.
				s.backlog.inquiry.deny(c.sender, c.span)
			} else {
				c.sender.sweep.isEvasive = true
			}
		}
	}
	s.pipeline.forget(func(r *request) bool { return r.form == asRows && !slices.Contains(k.blocks, r.part.block) })
}

// bytesAhead returns the size of the blocks above the tip, once they are whole.
func (k *Collector) bytesAhead() (n int) {
	i, _ := k.find(k.syncer.tip + 1)
	for _, c := range k.blocks[i:] {
		n += c.bytes
	}
	return n
}

// needs returns the rows above the tip, and those below. A block is begun only if all of it fits the memory that is left, or it is the next.
func (k *Collector) needs() []need {
	s := k.syncer
	room := func() bool { return s.pipeline.hasRoom(asRows, 0) }
	above, below := need{terms: terms{form: asRows}, pick: k.pick, room: room}, need{terms: terms{form: asRows, optional: true}, pick: k.pick, room: room}
	held := s.pipeline.chunks.bytes()
	for _, c := range k.blocks {
		if c.begun {
			held += c.bytes
		}
	}
	i, _ := k.find(s.tip + 1)
	for _, c := range slices.Concat(k.blocks[i:], k.blocks[:i]) {
		if !c.begun && (held == 0 || held+c.bytes <= largeWindowBytes || c.first == s.next()) {
			held += c.bytes
			k.begin(c)
		}
		switch {
		case !c.begun || c.reading || !k.hasUnasked(c):
		case c.first <= s.tip:
			below.add(c.span)
		default:
			if above.add(c.span); c.first == s.next() && len(k.awaited(c)) == 0 {
				above.urgent = c.first
			}
		}
	}
	return []need{above, below}
}

// begin has a repair start with the blobs that are intact here.
func (k *Collector) begin(c *collection) {
	clock := &k.syncer.clock
	c.begun, c.movedAt = true, clock.now
	if c.reading = k.own != nil && k.syncer.backlog.damaged.has(c.first); c.reading {
		k.own(c.header, func(intact []chain.Blob) {
			c.fill(nil, intact, clock.now)
			c.reading, clock.changed = false, true
		})
	}
}

func (k *Collector) pick(p *peer, h heights) uint64 {
	for _, c := range k.blocks {
		switch {
		case !h.has(c.first), c.certified.IsZero() && p != c.sender:
		case c.first <= k.syncer.tip && (c.certified.IsZero() || !p.sweep.asked.has(c.first)), // A row that the sender lacks says nothing of the next.
			c.first > k.syncer.tip && p.pruned < c.first && k.syncer.Chooser.liveHadItsChance(p, c.first):
			return c.first
		}
	}
	return 0
}

// awaited returns the rows that are under way.
func (k *Collector) awaited(c *collection) (rows chain.Set) {
	for _, r := range k.syncer.pipeline.requests {
		if r.part.block == c && r.isUnderWay() {
			for row := range r.part.rows.All() {
				rows.Add(row)
			}
		}
	}
	return rows
}

func (k *Collector) hasUnasked(c *collection) bool { return len(k.portion(c.first).rows) > 0 }

// portion returns the first rows of a block that are neither here nor under way, as many as fit a reply.
func (k *Collector) portion(height uint64) part {
	i, _ := k.find(height)
	c := k.blocks[i]
	p, awaited, encoded := part{block: c}, k.awaited(c), 0
	for _, row := range c.lacking {
		if awaited.Has(row.Row) {
			continue
		}
		if encoded += c.header.Rows[row.Row].Size; len(p.rows) > 0 && encoded > frameBytes {
			break
		}
		p.rows.Add(row.Row)
		p.bytes += chain.SizeOf(c.header.Blobs[row.First : row.First+row.Count])
	}
	return p
}
