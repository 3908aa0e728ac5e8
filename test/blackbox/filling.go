//go:build linux

package main

import (
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
	"time"
)

// joinsAbove is how many blocks an empty node must be behind to begin at the tip.
const joinsAbove = 128

// fill takes the disks of two validators and two followers, one of them the proxy's, and narrows their downlinks so that
// they stay filling. Each then fails twice more. Half of all requests go to them.
func (r *run) fill(dice *rand.Rand) {
	defer r.mix()()
	until(3*deadline*time.Second, func() bool { return r.tip.Load().Height > joinsAbove+8 })
	var all sync.WaitGroup
	for _, n := range append(shuffled(dice, r.nodes[:validators])[:2], r.follower(dice.IntN(2)), r.upstreams()[0]) {
		dice := rand.New(rand.NewPCG(dice.Uint64(), 0))
		all.Go(func() {
			defer r.fail("slim", n)()
			r.replace("wipe", n)
			for _, what := range shuffled(dice, []string{"kill", "kill", "cut", "pause"})[:2] {
				since := r.now()
				until(15*time.Second, func() bool { l := n.status.Load(); return l.T0 > since && l.Status.State == "filling" })
				sleep(2 + 4*dice.Float64())
				heal := r.fail(what, n)
				sleep(4 * dice.Float64())
				heal()
			}
			sleep(5)
		})
	}
	all.Wait()
	r.settle(r.nodes...)
}

// isFilling reports whether a node said that it was filling just before a request and just after it, on one disk.
func (v *verdict) isFilling(l *Line) bool {
	before := v.statusBefore(l)
	if before == nil || before.Status.Filling == nil {
		return false
	}
	all := v.of["status"]
	all = all[sort.Search(len(all), func(i int) bool { return all[i].T1 > l.T1 }):]
	i := slices.IndexFunc(all, func(s *Line) bool { return s.Node == l.Node && s.T0 > l.T1 })
	return i >= 0 && all[i].Status.Filling != nil && v.diskAt(l.Node, before.T0) == v.diskAt(l.Node, all[i].T1)
}

// filling adds what only such a node promises. Its reads are judged as any others, and may only get 503 more often.
func (v *verdict) filling() {
	for _, l := range v.of["probe"] {
		if l.What == "ready" && l.Code != 0 && v.isFilling(l) && slices.Index(v.Nodes, l.Node) < validators {
			v.answer(l.Code == 503, "U2", "/readyz passes at a validator that is filling", l)
		}
	}
}
