package order

import (
	"cmp"
	"slices"

	"github.com/barge-chain/barge/chain"
)

// InLog compares two blobs of one namespace: openings and pieces first, and then records by epoch and number.
func InLog(a, b chain.BlobRef) int {
	if !a.IsRecord() || !b.IsRecord() {
		return cmp.Compare(min(a.Number, 1), min(b.Number, 1))
	}
	return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.Number, b.Number))
}

// keepLogs has each namespace's records and openings change places among themselves, so that they stand by [InLog].
func keepLogs(posts []*Post) {
	var places map[chain.Namespace][]int
	for i, p := range posts {
		if ref := &p.Refs[0]; ref.IsOrdered() {
			if places == nil {
				places = map[chain.Namespace][]int{}
			}
			places[ref.Namespace] = append(places[ref.Namespace], i)
		}
	}
	for _, own := range places {
		log := make([]*Post, len(own))
		for i, place := range own {
			log[i] = posts[place]
		}
		slices.SortStableFunc(log, func(a, b *Post) int { return InLog(a.Refs[0], b.Refs[0]) })
		for i, place := range own {
			posts[place] = log[i]
		}
	}
}
