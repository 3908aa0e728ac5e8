package chain

import "time"

// Doubt is how a header shows that its date may be wrong. It is zero in nearly all.
//
// When block time leaps ahead, the chain has had an outage, or a quorum's clocks are wrong, and nobody can tell which.
// A receipt with a wrong date pauses expiry for as long as it is ahead. So after a leap of over a tenth of the retention, receipts
// are dated as if it had not been, until it is set back or the chain has run for a tenth of the retention.
// That bound is for an outage, which would otherwise shorten every later receipt. No block expires any sooner for a doubt.
type Doubt struct {
	Date Time          // the last one before the leap, and the time that blocks have been credited with since
	Left time.Duration // of such time, until the leap is believed
}

// believedLeap is believed however short the retention is: a restart of a quorum may take so long, and its receipts are to have a whole window.
const believedLeap = 5 * time.Minute

// leastDoubt is what is left of one that only waits for a block with blobs.
const leastDoubt = time.Millisecond

// dateOr returns the date that a block's receipts count from.
func (d Doubt) dateOr(blockTime Time) Time {
	if d == (Doubt{}) {
		return blockTime
	}
	return d.Date
}

// ReceiptDate returns the date that h's receipts count their window from. It is h's own, unless that is in [Doubt].
func (h *Header) ReceiptDate() Time { return h.Doubt.dateOr(h.Time) }

func (a Anchor) receiptDate() Time { return a.Doubt.dateOr(a.Time) }

// doubtAt returns [Header.Doubt] for a child of parent that is dated at, and is credited with some time.
// The first block's date is believed, since a genesis may be written at any time before its chain starts.
//
// From [Version4] on, only a block with blobs ends a doubt or spares the first. Any other has no receipts, so its date must not pause expiry.
func (ch *Charter) doubtAt(parent Anchor, at Time, credited time.Duration, hasBlobs bool) Doubt {
	believed := max(ch.tenth(), believedLeap, slackIntervals*ch.BlockInterval.Duration)
	d := Doubt{parent.receiptDate().Add(credited), parent.Doubt.Left - credited}
	if parent.Height > 0 && at.Sub(parent.Time) > believed {
		d.Left = ch.tenth()
		if ch.Version >= Version4 && parent.Doubt.Left == leastDoubt { // A blob would have had the parent's date, so only this leap is in doubt.
			d.Date = parent.Time.Add(credited)
		}
	}
	if ch.Version >= Version4 && d.Left <= leastDoubt {
		if d.Left = 0; !hasBlobs && (parent.Height == 0 || parent.Doubt != Doubt{}) {
			d.Left = leastDoubt
		}
	}
	if d.Left <= 0 || at.Sub(d.Date) <= believed {
		return Doubt{}
	}
	return d
}
