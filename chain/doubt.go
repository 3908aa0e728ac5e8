package chain

import "time"

// Doubt is how a header shows that its date may be wrong. It is zero in nearly all.
//
// When block time leaps ahead, the chain has had an outage, or a quorum's clocks are wrong, and nobody can tell which.
// The pause makes up for wrong clocks only up to a tenth of the retention. So after a longer leap, receipts are dated
// as if it had not been, until it is set back or has stood for a tenth of the retention in uptime.
// That bound is for an outage, which would otherwise shorten every later receipt. No block expires any sooner for a doubt.
type Doubt struct {
	Date Time          // the last one before the leap, and the uptime since
	Left time.Duration // of uptime, until the leap is believed
}

// believedLeap is believed however short the retention is: a restart of a quorum may take so long, and its receipts are to have a whole window.
const believedLeap = 5 * time.Minute

// dateOr returns the date that a block's receipts count from.
func (d Doubt) dateOr(blockTime Time) Time {
	if d == (Doubt{}) {
		return blockTime
	}
	return d.Date
}

// ReceiptDate returns the date that h's receipts count their window from. It is h's own, unless that is in [Doubt].
func (h *Header) ReceiptDate() Time { return h.Doubt.dateOr(h.Time) }

// doubtAt returns [Header.Doubt] for a child of parent that is dated at, and has an uptime.
// The first block has none, since a genesis may be written at any time before its chain starts.
func (g *Genesis) doubtAt(parent Anchor, at Time, uptime time.Duration) Doubt {
	gain, believed := uptime-parent.Uptime, max(g.tenth(), believedLeap, slackIntervals*g.BlockInterval.Duration)
	d := Doubt{parent.Doubt.dateOr(parent.Time).Add(gain), parent.Doubt.Left - gain}
	if at.Sub(parent.Time) > believed {
		d.Left = g.tenth()
	}
	if parent.Height == 0 || d.Left <= 0 || at.Sub(d.Date) <= believed {
		return Doubt{}
	}
	return d
}
