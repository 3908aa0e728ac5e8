//go:build linux

package main

// In these phases most validators are restored, rebooted or killed at once, while others are away. Their checks follow them.

import (
	"math/rand/v2"
	"slices"
	"time"
)

// holderAway gives seven to ten validators an old or empty disk, and starts them while every node that has the chain is away.
// Either they lose data/ alone, or their whole homes are put back and their machines rebooted. Only the latter may need `barge recover`.
func (r *run) holderAway(dice *rand.Rand, whole bool) {
	defer r.mix()()
	victims := shuffled(dice, r.nodes[:validators])[:quorum+dice.IntN(validators-quorum+1)]
	if whole { // If no validator is missing, nothing can tell this from a reboot.
		victims = victims[:min(len(victims), validators-1)]
	}
	holders := filter(r.nodes, func(n *node) bool { return !slices.Contains(victims, n) })
	r.crash(victims, (*node).snapshot)
	r.settle(r.nodes...)
	sleep(4)

	over := r.span("fault", "recovery")
	restartSome := r.failAll("kill", victims[:validators-quorum+1]...)
	sleep(1.5) // The chain has stopped, and the holders have its last block.
	restartRest := r.failAll("kill", victims[validators-quorum+1:]...)
	back := r.failAll(chosen(dice, []string{"kill", "pause", "cut"}), holders...)
	r.readSigningLogs()
	losses := chosen(dice, [][]string{{"restore"}, {"wipe"}, {"restore", "wipe"}})
	for _, n := range victims {
		if loss := chosen(dice, losses); whole {
			r.alter(loss, n)
		} else {
			r.alterData(loss, n)
		}
		if whole || dice.IntN(3) == 0 {
			r.reboot(n)
		}
	}
	l := &Line{Kind: "operator", What: "restore", Tag: "away", Height: r.highest()}
	restartSome()
	restartRest()
	sleep(6)
	r.crash(victims, func(*node) {}) // A restart must prove nothing.
	sleep(6)
	back()
	if l.T0 = r.now(); whole {
		r.revive(l, victims)
	}
	over()
	r.settle(r.nodes...)
}

// rebootAll reboots every machine, and one validator stays away. The others must wait until `barge resume`, which works once.
// After the second reboot the missing validator returns, and no operator is needed.
func (r *run) rebootAll(dice *rand.Rand) {
	defer r.mix()()
	missing := chosen(dice, r.nodes[:validators])
	others := shuffled(dice, filter(r.nodes, func(n *node) bool { return n != missing }))
	back := r.fail("kill", missing)
	r.reboot(missing)
	wait := func() {
		r.crash(others, r.reboot)
		l := &Line{Kind: "operator", What: "wait", Node: missing.Name, T0: r.now()}
		sleep(3)
		r.crash(others[:dice.IntN(len(others)+1)], func(*node) {})
		sleep(5)
		r.add(l)
	}

	over := r.span("fault", "recovery")
	wait()
	n := chosen(dice, filter(others, func(n *node) bool { return n.Role == "validator" }))
	r.add(r.runResume(&Line{Node: n.Name}, n.API, deadline*time.Second))
	over()
	r.settle(others...)

	over = r.span("fault", "recovery")
	wait()
	over()
	back()
	r.settle(r.nodes...)
}

func (r *run) runResume(l *Line, api string, patience time.Duration) *Line {
	l.Kind, l.What, l.T0 = "operator", "resume", r.now()
	return r.runOperator(l, patience, "resume", "--operator-key", r.file("operator.key"), "--genesis", r.file("genesis.json"), "--node", api)
}

// bare leaves just a quorum, whose processes are then killed at once, again and again, and stopped. At last three of its machines
// are rebooted while the other four are killed. None of this may need the operator.
func (r *run) bare(dice *rand.Rand) {
	defer r.mix()()
	all := shuffled(dice, r.nodes[:validators])
	left := all[:quorum]
	back := r.failAll("kill", all[quorum:]...)
	for _, fault := range []func(){
		func() { r.crash(left, func(*node) {}) },
		func() {
			for range 3 {
				r.crash(left, func(*node) {})
				sleep(dice.Float64())
			}
		},
		func() { r.failAll("stop", left...)() },
		func() {
			r.crash(left, func(n *node) {
				if slices.Index(left, n) < 3 {
					r.reboot(n)
				}
			})
		},
	} {
		if sleep(1 + dice.Float64()); !r.gaveUp.Load() {
			over := r.span("fault", "recovery")
			fault()
			over()
			r.settle(left...)
		}
	}
	back()
	r.settle(r.nodes...)
}

func (v *verdict) reboots() {
	for _, l := range v.of["operator"] {
		switch l.What {
		case "wait": // A block that was under way at the reboot may become known later, but none is made.
			height := v.known(l.T1)
			v.expect(v.date(height) < l.T0, "U2", "rebooted validators made a block while one was missing, with no operator", l, v.served[height])
			for _, node := range v.Nodes[:validators] {
				if s := v.statusBefore(&Line{Node: node, T0: l.T1}); node != l.Node && s != nil {
					named := s.Status.Wait != nil && slices.Equal(s.Status.Wait.Missing, []string{l.Node})
					v.timing(named, l.T1-5, l.T1, "S6", "a rebooted validator does not say who is missing", s, l)
				}
			}
		case "resume":
			v.timing(l.Code == 0, l.T0, l.T1, "S6", "barge resume did not bring the chain back", l)
		}
	}
}
