package catchup

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// Collector is the part of a [Syncer] that fetches large blocks by rows.
//
// A reply has only the header of a block that would not fit it. That reply then waits here, and its request stays
// under way, while the rows are asked for. So the rest of sync sees whole blocks, whatever their size.
//
// Anybody may be asked for the rows of a block that follows the tip. For any other, only the peers that have sent its header are known to have them.
type Collector struct {
	// Held returns a row that live traffic has brought, so that it is not fetched again.
	Held func(chain.RowRef) (*chain.Row, bool)

	syncer *Syncer
	own    func(h *chain.Header, then func(intact []chain.Blob)) // of a block that needs a repair; see [NewMender]
	blocks []*collection
}

// collection is one block whose rows are being fetched.
type collection struct {
	header  *chain.Header
	hash    chain.Hash
	replies []parked
	blobs   []chain.Blob    // by index; zero until it has come
	lacking []chain.RowSpan // the rows that have such a blob
	bytes   int             // of all its blobs
	begun   bool            // Its bytes count as held.
	reading bool            // The store is being asked for those that it has.
	movedAt time.Time       // when a blob last came, or it had to wait for memory or for a request
}

type parked struct {
	*request
	reply Checked
	tried chain.Set // the rows that its peer has been asked for, if the block is not open to all
}

// isOpen reports whether any peer that is far enough may be asked.
func (c *collection) isOpen() bool {
	return slices.ContainsFunc(c.replies, func(p parked) bool { return p.purpose == forBlocks && !p.reply.pruned })
}

// park takes a reply that has the header of a large block.
func (k *Collector) park(r *request, reply Checked) {
	h := reply.large.header
	hash := h.Hash()
	i := slices.IndexFunc(k.blocks, func(c *collection) bool { return c.hash == hash })
	if i < 0 {
		c := &collection{header: h, hash: hash, blobs: make([]chain.Blob, len(h.Blobs)), bytes: chain.SizeOf(h.Blobs), movedAt: k.syncer.clock.now}
		c.lacking = slices.DeleteFunc(slices.Collect(h.Brief().RowSpans()), func(row chain.RowSpan) bool { return row.Count == 0 })
		i, k.blocks = len(k.blocks), append(k.blocks, c)
	}
	k.blocks[i].replies = append(k.blocks[i].replies, parked{request: r, reply: reply})
	k.syncer.pipeline.requests = append(k.syncer.pipeline.requests, r)
}

// fill takes those of some blobs that belong to some rows, and returns how many do not.
func (c *collection) fill(rows chain.Set, blobs []chain.Blob, now time.Time) (foreign int) {
	offered := make(map[chain.Hash]chain.Blob, len(blobs))
	for _, b := range blobs {
		offered[b.Commitment()] = b
	}
	used := make(map[chain.Hash]bool, len(blobs))
	for row := range c.header.Brief().RowSpans() {
		for i := row.First; i < row.First+row.Count && rows.Has(row.Row); i++ {
			if b := offered[c.header.Blobs[i].Commitment]; c.header.Blobs[i].Matches(b) {
				if used[b.Commitment()] = true; c.blobs[i].Size() == 0 {
					c.blobs[i], c.movedAt = b, now
				}
			}
		}
	}
	c.lacking = slices.DeleteFunc(c.lacking, func(row chain.RowSpan) bool {
		return rows.Has(row.Row) && !slices.ContainsFunc(c.blobs[row.First:row.First+row.Count], isAbsent)
	})
	return len(offered) - len(used)
}

func isAbsent(b chain.Blob) bool { return b.Size() == 0 }

// receive takes the reply to a request for rows. To the peer's standing it counts as one height, if it has them all.
func (k *Collector) receive(r *request, reply Checked) error {
	s, c := k.syncer, r.part.block
	if c.fill(r.part.rows, reply.left.Blobs, s.clock.now) > 0 && c.isCertified() {
		return errors.New("blobs that are not of the rows that were asked for")
	}
	for _, b := range reply.left.Blobs {
		reply.bytes += b.Size()
	}
	if reply.large.hasRows = reply.bytes >= r.part.bytes; !reply.large.hasRows {
		reply.bytes = 0
	}
	if s.Chooser.judge(r, reply); r.purpose == forRows {
		s.pipeline.rate(r, reply, s.clock.now)
	} else if r.slow {
		s.pipeline.depth = max(s.pipeline.depth-1, minDepth)
	} else if reply.large.hasRows {
		s.pipeline.depth = min(s.pipeline.depth+1, maxDepth)
	}
	return nil
}

func (c *collection) isCertified() bool {
	return slices.ContainsFunc(c.replies, func(p parked) bool { return !p.reply.large.certified.IsZero() })
}

// settle hands on the replies whose blocks are whole or out of reach, and drops those that the tip has passed.
func (k *Collector) settle() {
	s := k.syncer
	for _, c := range slices.Clone(k.blocks) {
		height := c.header.Height
		if k.Held != nil && height > s.tip && height <= s.tip+2 {
			for _, row := range slices.Clone(c.lacking) {
				if held, ok := k.Held(c.header.Rows[row.Row]); ok {
					c.fill(setOf(row.Row), held.Blobs(), s.clock.now)
				}
			}
		}
		ended := len(c.lacking) == 0 || s.clock.due(c.movedAt.Add(timing.SyncReplyLifetime)) || k.isExhausted(c)
		var done []parked
		c.replies = slices.DeleteFunc(c.replies, func(p parked) bool {
			if isPast := p.purpose == forBlocks && height <= s.tip; !isPast && !ended {
				return false
			} else if !isPast {
				done = append(done, p)
			}
			s.pipeline.forget(func(r *request) bool { return r == p.request })
			return true
		})
		if len(c.replies) == 0 {
			k.blocks = slices.DeleteFunc(k.blocks, func(other *collection) bool { return other == c })
			s.pipeline.forget(func(r *request) bool { return r.part.block == c })
		}
		for _, p := range done {
			p.deliver(s, p.reply.with(c.blobs))
		}
	}
}

// isExhausted reports whether nothing is awaited, and each peer that has sent the header has gone or has failed to send some row.
// An open block is given up only after a trial in which no peer has helped, since its rows are then fetched again.
func (k *Collector) isExhausted(c *collection) bool {
	s := k.syncer
	if c.isOpen() {
		return s.clock.due(c.movedAt.Add(timing.SyncTrial)) && len(k.awaited(c)) == 0
	}
	return len(k.awaited(c)) == 0 && !slices.ContainsFunc(c.replies, func(p parked) bool {
		return slices.Contains(s.peers, p.peer) && slices.ContainsFunc(c.lacking, func(row chain.RowSpan) bool { return !p.tried.Has(row.Row) })
	})
}

// awaited returns the rows that are still counted on.
func (k *Collector) awaited(c *collection) (rows chain.Set) {
	for _, r := range k.syncer.pipeline.requests {
		if r.part.block == c && (r.answered || !r.overdue) {
			for row := range r.part.rows.All() {
				rows.Add(row)
			}
		}
	}
	return rows
}

// request asks for rows, those of the lowest open block first. It begins a block only if all of it fits the memory that is left, or it is the next.
func (k *Collector) request() {
	s := k.syncer
	slices.SortStableFunc(k.blocks, func(a, b *collection) int { return cmp.Compare(a.rank(), b.rank()) })
	held := 0
	for _, c := range s.pipeline.chunks {
		held += c.bytes
	}
	for _, c := range k.blocks {
		if c.begun {
			held += c.bytes
		}
	}
	full := false
	for _, c := range k.blocks {
		if !c.begun && (held == 0 || held+c.bytes <= largeWindowBytes || c.rank() == s.tip+1) {
			held += c.bytes
			k.begin(c)
		}
		if !c.begun || c.reading || full {
			if len(k.awaited(c)) == 0 {
				c.movedAt = s.clock.now
			}
			continue
		}
		full = !k.requestRows(c)
	}
}

// begin has a repair start with the blobs that are intact here.
func (k *Collector) begin(c *collection) {
	c.begun = true
	if c.reading = k.own != nil && k.syncer.repairs.has(c.header.Height); !c.reading {
		return
	}
	k.own(c.header, func(intact []chain.Blob) {
		var all chain.Set
		for row := range c.header.Rows {
			all.Add(row)
		}
		c.fill(all, intact, k.syncer.clock.seen)
		c.reading, k.syncer.clock.changed = false, true
	})
}

func (c *collection) rank() uint64 {
	if c.isOpen() {
		return c.header.Height
	}
	return 1<<64 - 1
}

// requestRows reports whether the pipeline has room for another block's.
func (k *Collector) requestRows(c *collection) (room bool) {
	s, height := k.syncer, c.header.Height
	for {
		awaited := k.awaited(c)
		busy := len(s.pipeline.underWay(forRows, 0)) + len(s.pipeline.underWay(forSendersRows, 0))
		if busy >= s.pipeline.depth && (c.rank() != s.tip+1 || len(awaited) > 0) {
			return false
		}
		r := &request{span: span{height, height}, purpose: forRows, part: part{block: c}}
		if c.isOpen() {
			if r.part.rows, r.part.bytes = c.portion(awaited, nil); len(r.part.rows) > 0 {
				if r.peer = s.Chooser.choose(height, s.mayHoldNext); r.peer == nil {
					return false
				}
			}
		} else {
			k.askSender(r, awaited)
		}
		if r.peer == nil {
			return true
		}
		timeout := timing.SyncTimeout
		if c.isOpen() && s.target.height <= s.tip+2 {
			timeout = timing.SyncHedge + s.Chooser.Patience
		}
		r.dispatch(s, timeout)
	}
}

// askSender completes a request to a peer that has sent the header, if one is free and has not been asked for some row.
func (k *Collector) askSender(r *request, awaited chain.Set) {
	s, c := k.syncer, r.part.block
	for i := range c.replies {
		p := &c.replies[i]
		if r.part.rows, r.part.bytes = c.portion(awaited, p.tried); len(r.part.rows) > 0 && slices.Contains(s.peers, p.peer) && s.pipeline.load(p.peer) < maxDepth/2 {
			for row := range r.part.rows.All() {
				p.tried.Add(row)
			}
			r.peer, r.purpose = p.peer, forSendersRows
			return
		}
	}
}

// portion returns the first rows that are lacking and in neither of two sets, as many as fit a reply, and the size of their blobs.
func (c *collection) portion(awaited, tried chain.Set) (rows chain.Set, bytes int) {
	encoded := 0
	for _, row := range c.lacking {
		if awaited.Has(row.Row) || tried.Has(row.Row) {
			continue
		}
		if encoded += c.header.Rows[row.Row].Size; len(rows) > 0 && encoded > frameBytes {
			break
		}
		rows.Add(row.Row)
		bytes += chain.SizeOf(c.header.Blobs[row.First : row.First+row.Count])
	}
	return rows, bytes
}

func setOf(member int) (s chain.Set) {
	s.Add(member)
	return s
}
