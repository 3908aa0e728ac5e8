package followtree

import (
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/blobs"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/peers"
	"github.com/barge-chain/barge/internal/protocol/pending"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// RowFetcher asks other nodes for the rows of a decided block that the tree has not brought. It asks once
// for each, and only if the tree has brought some. Whatever that leaves is for sync, which fetches the whole block.
type RowFetcher struct {
	env       *host.Env
	heights   *pending.Heights
	inventory *blobs.Inventory
	seeker    *Seeker

	height   *pending.Height // that is decided and not committed
	missing  int
	progress time.Time // when it was decided, or a row last came
	asked    bool
	starved  bool // a row that was asked for was the upstream's to send
}

// NewRowFetcher returns the one of a follower.
func NewRowFetcher(env *host.Env, heights *pending.Heights, inventory *blobs.Inventory, seeker *Seeker) *RowFetcher {
	return &RowFetcher{env: env, heights: heights, inventory: inventory, seeker: seeker}
}

// Feeds reports whether a peer has been asked to send rows as they come.
func (f *RowFetcher) Feeds(key chain.PublicKey) bool {
	m := f.seeker.crew.mate(key)
	return f.seeker.upstream != nil && f.seeker.upstream.Key == key || m != nil && (m.helps || m.sent)
}

// Patience returns how much longer than usual sync is to wait for the current height.
func (f *RowFetcher) Patience() time.Duration {
	if f.height != f.heights.Current() {
		return 0
	}
	return timing.RowGap(f.env.Charter) + timing.SyncGrace
}

// Starved reports whether the upstream has failed to send a row of the block that has just been committed.
func (f *RowFetcher) Starved() bool {
	return f.starved && f.height.Number() == f.heights.Tip().Height
}

// Fetch asks once no row has come for as long as one takes, and for some time more that the link is known to need.
func (f *RowFetcher) Fetch(linkDelay time.Duration) {
	h := f.heights.Current()
	if h.Decision() == nil || f.seeker.upstream == nil || !timing.HasLargeBlocks(f.env.Charter) || f.height == h && f.asked {
		return
	}
	var missing []int
	for i, ref := range h.Rows() {
		if _, here := f.inventory.Row(ref); !here {
			missing = append(missing, i)
		}
	}
	if len(missing) == 0 || len(missing) == len(h.Rows()) && f.seeker.crew.thirds() == 0 {
		return
	}
	if f.height != h || len(missing) != f.missing {
		f.height, f.missing, f.progress, f.asked, f.starved = h, len(missing), f.env.Now(), false, false
	}
	if f.env.DownlinkLoad() > 1.0/crewSize && f.env.Now().Sub(f.progress) < timing.LinkSilence { // The row is probably half read.
		f.env.WakeAt(f.env.Now().Add(timing.Jitter))
	} else if f.env.DueOrWake(f.progress.Add(f.env.Stretch(timing.RowGap(f.env.Charter) + linkDelay))) {
		f.ask(h, missing)
	}
}

// ask spreads the requests over the nodes that did not owe a row. A mate that did is dismissed, which moves its third to the upstream.
func (f *RowFetcher) ask(h *pending.Height, missing []int) {
	s, now, late := f.seeker, f.env.Now(), uint8(0)
	for _, row := range missing {
		late |= thirdOf(h.Number(), row)
	}
	f.asked, f.starved = true, late&^s.crew.thirds() != 0
	var sources []*link
	for _, m := range s.crew.mates {
		if m.helps && m.third&late != 0 {
			m.dismiss(&s.links, now.Add(m.lateness.Next(timing.RoamEvery, timing.ShunFor)))
		} else if m.helps {
			sources = append(sources, m.link)
		}
	}
	if !f.starved { // It is told to send the late thirds from now on, but may have committed this block.
		sources = append(sources, s.upstream)
	}
	for _, l := range s.links.active {
		if l.metAt != nil && l != s.upstream && l.state == answering && l.height >= h.Number() && len(sources) < neighbours {
			sources = append(sources, l)
		}
	}
	for i := 0; i < len(missing) && len(sources) > 0; i++ {
		f.env.Send(&wire.WantRow{Row: h.Rows()[missing[i]]}, sources[i%len(sources)].Key)
	}
}

// rowServing is the part of each block interval that a node may spend on rows that followers ask for, in full blocks.
const rowServing = 0.125

// OnWantRow answers a follower from memory, within one budget for all. A validator answers only the one that it feeds.
func (f *Feeder) OnWantRow(p *peers.Peer, m *wire.WantRow) {
	charter, registry := f.env.Charter, f.heights.Registry()
	if m.Pieces != nil || !f.children.LargeBlocks || f.env.IsValidator() && !f.children.Has(p.Key) || registry == nil || registry.IsRevoked(p.Key) {
		return
	}
	costOf := func(bytes int) time.Duration {
		return time.Duration(float64(charter.BlockInterval.Duration) * float64(bytes) / rowServing / float64(charter.BlockBytes))
	}
	row, here := f.inventory.Row(m.Row)
	if here && f.children.served.Take(f.env.Now(), costOf(max(m.Row.Size, chain.MaxBlobSize)), costOf(max(charter.BlockBytes/2, charter.MaxRowSize()))) {
		f.env.Send(&wire.Row{Row: row}, p.Key)
		f.children.Lacking(f.heights.Current().Number(), m.Row, func(c *child) bool { return c.Key == p.Key })
	}
}

// share returns which children are to get the row at a place in a block. What has no place, which is negative, is no mate's to send.
func share(height uint64, place int) func(*child) bool {
	return func(c *child) bool {
		return place < 0 && !c.rowsOnly || place >= 0 && c.without&thirdOf(height, place) == 0
	}
}
