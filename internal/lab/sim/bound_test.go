package sim

import (
	"slices"
	"testing"

	"github.com/barge-chain/barge/chain/chaintest"
)

func TestTheBoundCountsSkipsWhoeverTheOrderNamesForThem(t *testing.T) {
	charter := chaintest.New(4).Charter // Its skip rounds are 67, 135, 203 and so on.
	for _, c := range []struct {
		rounds, liars []int
		exceeds       bool
	}{
		{[]int{0, 1, 2}, nil, false},
		{[]int{0, 1, 2, 3}, nil, true},
		{[]int{0, 1, 2, 3}, []int{1}, false},
		{[]int{0, 67, 68}, nil, false},
		{[]int{0, 67, 68, 69}, nil, true},
		{[]int{0, 67, 68, 69}, []int{67}, true},
		{[]int{67, 68, 135, 136}, nil, false},
		{[]int{67, 68, 135, 136, 137}, []int{67, 135}, true},
		{[]int{67, 135, 203, 204}, []int{67, 135, 203}, true},
	} {
		honest, skips := countRounds(charter, c.rounds, func(round int) bool { return !slices.Contains(c.liars, round) })
		if exceedsBound(honest, skips) != c.exceeds {
			t.Errorf("rounds %v, of which the order gives liars %v: want exceeded = %t", c.rounds, c.liars, c.exceeds)
		}
	}
}
