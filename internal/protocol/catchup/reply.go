package catchup

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
)

// Expects reports whether a reply is worth checking. It says so once for each
// request, and then the caller must pass the result of [Check] to [Syncer.Receive].
func (s *Syncer) Expects(from chain.PublicKey, reply *wire.SyncReply, now time.Time) bool {
	i := s.pipeline.find(from, reply.ID)
	if i < 0 || s.pipeline.requests[i].answered {
		return false
	}
	r := s.pipeline.requests[i]
	r.answered, r.took, s.clock.changed = true, now.Sub(r.sent), true
	if s.pipeline.time(r, reply); r.overdue && r.needless {
		s.pipeline.requests = slices.Delete(s.pipeline.requests, i, i+1)
		return false
	}
	return true
}

// Receive takes in a reply that was expected and has been checked.
func (s *Syncer) Receive(from chain.PublicKey, reply Checked, now time.Time) {
	i := s.pipeline.find(from, reply.id)
	if i < 0 {
		return
	}
	r := s.pipeline.requests[i]
	s.pipeline.requests = slices.Delete(s.pipeline.requests, i, i+1)
	s.clock.now, s.clock.changed = now, true
	err := errors.Join(reply.err, r.mismatch(reply))
	if err == nil && r.form == asRows {
		err = r.part.receive(&reply, now)
	}
	if err != nil {
		s.ban(r.peer, fmt.Errorf("bad sync reply: %w", err))
		return
	}

	s.Certified(reply.tip)
	if n := len(reply.blocks); n > 0 {
		s.Certified(reply.blocks[n-1].Certified)
	}
	s.Certified(reply.large.certified)
	if r.peer.claim == r.claim {
		r.peer.claim = min(r.claim, reply.height) // Unless a newer hint has overtaken the reply.
	}
	s.Hint(from, reply.height, now)
	s.Chooser.judge(r, reply)
	if r.form == asHeaders {
		d := s.descent
		if r.below {
			d = s.backlog.debt.descent
		}
		if s.pipeline.noteSizes(reply); d != nil && reply.count() > 0 {
			d.chunks.keep(chunk{span: reply.span(), peer: r.peer, headers: reply.headers, bytes: reply.bytes})
		}
		return
	}

	switch {
	case !reply.pruned && (reply.count() > 0 || reply.large.header != nil):
		s.fastForward.scout.gave(from, now)
	case r.first > s.tip:
		if !s.fastForward.refused(r, reply) {
			return
		}
	case r.optional:
		s.backlog.refused(r, reply)
	default:
		return
	}
	if r.form == asRows {
		return
	}
	s.pipeline.noteSizes(reply)
	if s.take(r.peer, reply.blocks); reply.large.header != nil {
		s.Collector.add(r.peer, reply.large)
	} else if reply.left.Header != nil && r.first <= s.tip && !(reply.withholds && s.backlog.gaps.has(r.first)) {
		// A peer that rebuilds its index shows the headers of blocks that it has never held, and an empty one would pass for whole.
		s.takeBlobs(r.peer, reply.left)
	}
}

// take puts consecutive verified blocks where their heights belong, whatever they were asked for.
func (s *Syncer) take(from *peer, blocks []chain.Block) {
	c := chunk{peer: from}
	for _, b := range blocks {
		if c.last = b.Header().Height; c.last <= s.tip {
			s.backlog.take(from, b)
		} else if s.descent == nil || !s.descent.traced { // Until the headers are linked, nothing tells which branch it is of.
			size := blockSize(wire.Block{Proof: b.Proof()})
			c.blocks, c.bytes = append(c.blocks, b), c.bytes+size
			s.Sharer.noteBlock(size)
		}
	}
	if len(c.blocks) > 0 {
		c.first = c.blocks[0].Header().Height
		s.pipeline.chunks.keep(c)
	}
}

// takeBlobs does the same for what has come of a block without its certificate. Only the store can tell whether that is true.
func (s *Syncer) takeBlobs(from *peer, left Salvage) {
	if left.Height = left.Header.Height; left.Height > s.tip {
		s.fastForward.bridge.offer(from, left)
	} else if s.backlog.gaps.has(left.Height) {
		s.out.Shelve = append(s.out.Shelve, left)
	} else if s.backlog.damaged.has(left.Height) && len(left.Blobs) > 0 {
		s.out.Salvaged = append(s.out.Salvaged, left)
	}
}

// shelved takes the store's verdict on the blobs of [Actions.Shelve].
func (s *Syncer) shelved(height uint64, taken bool) {
	if s.clock.changed = true; height > s.tip {
		s.fastForward.bridge.shelved(height, taken)
	} else if taken {
		s.backlog.repaired(height)
		s.backlog.damaged.add(span{height, height}) // It still lacks its certificate.
	}
}

// mismatch says how a reply fails to be an answer to r.
func (r *request) mismatch(reply Checked) error {
	switch {
	case r.form == asRows && (reply.count() > 0 || reply.pruned || reply.large.header != nil):
		return errors.New("more than the rows that were asked for")
	case reply.left.Header != nil && (reply.left.Header.Height != r.first || reply.count() > 0 || reply.pruned || !r.partial):
		return errors.New("a damaged block that was not asked for")
	case reply.count() > r.len() && !reply.pruned:
		return fmt.Errorf("%d heights, when %d were asked for", reply.count(), r.len())
	case r.form == asHeaders && (reply.pruned || len(reply.blocks) > 0 || reply.large.header != nil || reply.left.Header != nil),
		r.form != asHeaders && len(reply.headers) > 0:
		return errors.New("not the kind that was asked for")
	case reply.edge > 0 && reply.edge <= r.first:
		return fmt.Errorf("height %d is called pruned, but the window starts at %d", r.first, reply.edge)
	case reply.count() == 0:
		return nil
	case reply.pruned && reply.first <= r.first:
		return fmt.Errorf("height %d is called pruned, but the window starts at %d", r.first, reply.first)
	case r.form == asHeaders && reply.withholds && r.has(reply.first) && r.has(reply.first+uint64(reply.count())-1):
		return nil // A peer that rebuilds its index may lack the lower ones.
	case !reply.pruned && reply.first != r.first:
		return fmt.Errorf("starts at height %d, not %d", reply.first, r.first)
	}
	return nil
}
