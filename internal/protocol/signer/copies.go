package signer

import (
	"cmp"
	"fmt"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/wal"
)

// Newer returns the rule by which a validator chooses between the two copies of its record.
//
// It compares what was signed, and not a count of writes, which would begin again whenever both copies are lost.
// Between equals it prefers the one that forbids more, and then the second, which a backup of the blocks does not hold.
func Newer(g *chain.Genesis, validator string) func([2]wal.Copy) (int, error) {
	return func(copies [2]wal.Copy) (int, error) {
		var records [2]record
		for i, c := range copies {
			var err error
			if records[i], err = readRecord(g, validator, 0, c.Frames); err != nil {
				return 0, fmt.Errorf("%s: %w", c.Path, err)
			}
		}
		a, b, height := &records[0], &records[1], records[0].Height()
		order := cmp.Or(
			cmp.Compare(a.era, b.era),
			cmp.Compare(a.under.number, b.under.number),
			cmp.Compare(height, b.Height()),
			a.at(height).last.Compare(b.at(height).last.Position),
			a.at(height-1).last.Compare(b.at(height-1).last.Position),
			cmp.Compare(a.floor, b.floor),
			compareBools(a.loss.Unbounded, b.loss.Unbounded),
			cmp.Compare(soundness(copies[0]), soundness(copies[1])),
		)
		if order > 0 {
			return 0, nil
		}
		return 1, nil
	}
}

// soundness ranks a damaged copy below an intact one, but above an empty one, which would hide the damage.
func soundness(c wal.Copy) int {
	switch {
	case c.Damaged:
		return 1
	case len(c.Frames) == 0:
		return 0
	}
	return 2
}

func compareBools(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	}
	return -1
}
