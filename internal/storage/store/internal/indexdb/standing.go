package indexdb

// Standing is how a height stands at a node. Exactly one holds for each.
type Standing uint8

// Only the last two are final, so only they may be reported as expired.
const (
	Held      Standing = iota // inside the window, and on the disk, although it may be damaged
	AboveTip                  // or zero: not committed here
	Unlinked                  // inside the window for all that is known, and its header is still to come
	Owed                      // inside the chain's window, below a base, and still to come
	Skipped                   // inside a keeper's longer window, and may come from another keeper
	Lingering                 // outside the window, and held a little longer for peers
	Expired                   // outside the window, and gone
)

// HasBlock reports whether the store can be asked for the block.
func (s Standing) HasBlock() bool { return s == Held || s == Lingering }

// IsExpired reports whether the height has left the window.
func (s Standing) IsExpired() bool { return s == Lingering || s == Expired }

// Standing takes [store.Store.FirstHeld], which it calls only where the bounds leave that open.
func (b Bounds) Standing(height uint64, firstHeld func(from uint64) uint64) Standing {
	isHeld := func() bool {
		return height > b.Older.High || height >= b.Earliest && height > b.Lacks || firstHeld(height) == height
	}
	switch {
	case height == 0 || height > b.Tip.Height:
		return AboveTip
	case height < b.Oldest() && height >= b.Kept && !b.Unlinked.Has(height) && isHeld():
		return Lingering
	case height < b.Oldest():
		return Expired
	case b.Unlinked.Has(height):
		return Unlinked
	case isHeld():
		return Held
	case height >= b.Earliest:
		return Owed
	}
	return Skipped
}
