package blobs

import (
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/blobs/shard"
)

// waryHeights is for how long every shard is checked on arrival after one was forged. A forger spoils one rebuild of each row that it reaches before that.
const waryHeights = 1024

// allowance is the rows of which one sender has brought shards in a round.
type allowance struct{ rows, blobs, size int }

// take counts a row, unless that would be more than a block may have.
func (a *allowance) take(charter *chain.Charter, row chain.RowRef) bool {
	next := allowance{a.rows + 1, a.blobs + row.Blobs, a.size + row.Size}
	if row.Size > charter.MaxRowSize() || next.rows > charter.MaxRows() || next.blobs > charter.MaxBlobs || next.size > charter.MaxTurnSize() {
		return false
	}
	*a = next
	return true
}

// admit returns a label's deal, or nil if that would take its sender beyond a block's worth in the round.
func (sp *Spreader) admit(s *spread, from int, l wire.Label) (*deal, error) {
	charter, key := sp.env.Charter, labelKey{l.Row, l.Root}
	d := s.byLabel[key]
	if d != nil && d.senders.Has(from) {
		return d, nil
	}
	if !s.brought[from].take(charter, l.Row) {
		return nil, nil
	}
	if d == nil {
		if err := charter.VerifyByNetworkKey(s.proposer, "label", Claim(l), l.Signature); err != nil {
			return nil, err
		}
		layout := s.layout.ForRow(charter, s.round, l.Row)
		d = &deal{label: l, layout: layout, assembly: layout.Assemble(l.Root, l.Row.Size), isThin: shard.IsThin(charter, s.round, l.Row) && !l.Urgent}
		d.spare, d.lenders = sp.doWithout(s, d), map[int]time.Time{}
		s.deals, s.byLabel[key] = append(s.deals, d), d
	}
	d.senders.Add(from)
	return d, nil
}

// take keeps a shard of an open round, and relays it if it is ours.
//
// Ours is checked first, since we answer for it. The others' are not, unless their row is small or a relay has lately lied:
// the row that they rebuild is hashed anyway, and to hash them too would double that work.
func (sp *Spreader) take(s *spread, from int, m *wire.Shard) error {
	owner := s.layout.Owner(m.Index)
	ours := owner == sp.env.Index
	if s.proposer == sp.env.Index || from != owner && !(ours && from == s.proposer) {
		sp.takeLent(s, from, m) // Only its owner relays a shard, and only the proposer hands it to that owner.
		return nil
	}
	d, err := sp.admit(s, from, m.Label)
	if d == nil {
		return err
	}
	if !ours {
		d.relays.Add(owner)
	}
	if d.taken.Has(m.Index) || !ours && !d.assembly.Lacks(m.Index) {
		return nil
	}
	coding, f := d.assembly.Coding, m.Fragment
	isLarge, checks := sp.checker.isWorthATrip(len(f.Data)), ours || s.height < sp.waryUntil || m.Label.Row.Size <= inPlaceBytes
	if !coding.Fits(f) || checks && !isLarge && coding.Check(f) != nil {
		return shard.ErrForged
	}
	if d.taken.Add(f.Index); checks && isLarge {
		sp.checkInBackground(s, d, from, f)
	} else {
		sp.keep(s, d, f)
	}
	return nil
}

func (sp *Spreader) checkInBackground(s *spread, d *deal, from int, f wire.Fragment) {
	coding := d.assembly.Coding
	sp.checker.add(len(f.Data), func() func() {
		err := coding.Check(f)
		return func() {
			if err != nil {
				sp.ban(from, err)
			} else if !sp.isOver(s.height, s.round) {
				sp.keep(s, d, f)
			}
		}
	})
}

func (sp *Spreader) keep(s *spread, d *deal, f wire.Fragment) {
	if self := sp.env.Index; d.layout.Owner(f.Index) == self && !sp.heights.FarBehind() {
		// The label is the one that we have verified, so that a proposer cannot have us pass on a forged one.
		d.sent = append(d.sent, &wire.Shard{Label: d.label, Fragment: f})
		var to []chain.PublicKey
		for _, p := range sp.validators.All() {
			if p.Index() != s.proposer && !d.spare.Has(p.Index()) && !p.DeclinesShards() {
				to = append(to, p.Key)
			}
		}
		sp.env.Send(d.sent[len(d.sent)-1], to...)
		d.relays.Add(self)
	}
	if s.lastShard = sp.env.Now(); s.height == sp.heights.Current().Number() {
		sp.lastShard = s.lastShard
	}
	if d.assembly.Keep(f); d.halfAt.IsZero() && 2*d.assembly.Short() <= d.layout.Needed {
		d.halfAt = sp.env.Now()
	}
	sp.rebuildIfAble(s, d)
}

// rebuildIfAble has a row rebuilt if there are enough shards. It counts only if it hashes to what the label names.
func (sp *Spreader) rebuildIfAble(s *spread, d *deal) {
	if d.rebuilding || d.assembly.Short() > 0 || d.assembly.Bytes() == 0 {
		return
	}
	d.rebuilding = true
	coding, fragments, named := d.assembly.Coding, d.assembly.Fragments(), d.label.Row
	sp.rebuilder.do(named.Size, func() func() {
		row := rebuildRow(coding, fragments, named)
		var forged []wire.Fragment
		if row == nil {
			forged = slices.DeleteFunc(fragments, func(f wire.Fragment) bool { return coding.Check(f) == nil })
		}
		return func() { sp.rebuilt(s, d, row, forged) }
	})
}

// rebuildRow returns nil unless some fragments stand for a row.
func rebuildRow(coding shard.Coding, fragments []wire.Fragment, named chain.RowRef) *chain.Row {
	if row, err := chain.DecodeRow(coding.Rebuild(fragments)); err == nil && row.Ref() == named {
		return row
	}
	return nil
}

// rebuilt takes the outcome. A wrong row is the fault of the relays that have forged their shards, and if none has, of the proposer.
// Other validators may have got the right one from other shards, and it is then pulled from them.
func (sp *Spreader) rebuilt(s *spread, d *deal, row *chain.Row, forged []wire.Fragment) {
	for _, f := range forged {
		sp.ban(d.layout.Owner(f.Index), shard.ErrForged)
		d.assembly.Discard(f.Index)
		sp.waryUntil = sp.heights.Current().Number() + waryHeights
	}
	if d.rebuilding = false; len(forged) == 0 {
		if row != nil && sp.hasFewToSpare(d) {
			d.held = slices.Clone(d.assembly.Fragments()[:d.layout.Needed])
		}
		d.assembly.Close()
	}
	switch {
	case sp.isOver(s.height, s.round):
	case row != nil:
		sp.inventory.receiveDealt(s.height, row)
	case len(forged) > 0:
		sp.rebuildIfAble(s, d)
	default:
		sp.env.Logger.Warn("a proposer has dealt a row that is not what its label names", "proposer", sp.env.Charter.Validators[s.proposer].Name, "height", s.height, "round", s.round)
	}
}
