package blobs

import (
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/blobs/shard"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/pending"
)

// Deal sends out a row in the current round of an open height, which must be ours, unless it has done so.
func (sp *Spreader) Deal(h *pending.Height, row *chain.Row) {
	s := sp.open(h, h.Round())
	if s.layout.Total == 0 || s.own[row.Ref()] { // The only validator has nobody to deal to.
		return
	}
	s.own[row.Ref()] = true
	d := &deal{label: wire.Label{Height: s.height, Round: s.round, Row: row.Ref()}, layout: s.layout.ForRow(sp.env.Charter, s.round, row.Ref())}
	d.label.Urgent = h == sp.heights.Current() && row.Ref().Size <= min(shard.SmallBlock, sp.env.Charter.RowBytes()-chain.MaxBlobSize)
	earlier := sp.relayedToAll(s.height, row.Ref())
	sp.dealer.do(row.Ref().Size, func() func() {
		// Any shards of a row that was coded truly rebuild it. So a round that was only too slow is not followed by the same work again.
		if earlier != nil {
			if root, _ := earlier.layout.SplitRow(row); root == earlier.label.Root {
				return func() {}
			}
		}
		root, fragments := d.layout.SplitRow(row)
		return func() { sp.sendDeal(s, d, row, root, fragments) }
	})
}

// relayedToAll returns a deal of a row in an earlier round of a height, if the honest ones among those
// who have relayed it to us are enough. Other heights do not count, since a commit has validators drop the rows that it leaves out.
func (sp *Spreader) relayedToAll(height uint64, row chain.RowRef) *deal {
	for _, s := range sp.spreads {
		i := slices.IndexFunc(s.deals, func(d *deal) bool { return d.label.Row == row && d.layout.Suffice(sp.env.Charter, d.relays) })
		if s.height == height && i >= 0 {
			return s.deals[i]
		}
	}
	return nil
}

// sendDeal signs the label of a row that we have coded, and gives each validator its shards, unless the round has ended meanwhile.
func (sp *Spreader) sendDeal(s *spread, d *deal, row *chain.Row, root chain.Hash, fragments []wire.Fragment) {
	if sp.isOver(s.height, s.round) {
		return
	}
	d.label.Root = root
	d.label.Signature = sp.env.Charter.Sign(sp.key, "label", Claim(d.label))
	for _, f := range fragments {
		d.sent = append(d.sent, &wire.Shard{Label: d.label, Fragment: f})
	}
	s.deals = append(s.deals, d)
	for _, p := range sp.validators.All() {
		sp.send(d, p)
	}
	for _, ref := range row.Refs() {
		sp.heights.Notify(host.Spread, ref.Commitment)
	}
}
