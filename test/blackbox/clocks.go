//go:build linux

package main

// This file has the phase in which a quorum's clocks are ahead, and what the checks need to know of it.

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"
)

// clocks starts a quorum or more with clocks that are ahead by half an hour or more, and corrects them under the running processes or with a restart.
// It then reads on until a short window would have passed. Nothing expires after it, so it must come after the phases that need expiry.
func (r *run) clocks(dice *rand.Rand) {
	if err := r.tryClock(); err != nil {
		fmt.Printf("        left out, since no process can be given a clock of its own: %q\n", err)
		return
	}
	defer r.mix()()
	sleep(3)
	victims, ahead := shuffled(dice, r.nodes[:validators])[:quorum+dice.IntN(validators-quorum+1)], 1800+dice.Int32N(1500)
	isAhead := func() bool { return time.Until(r.tip.Load().Time) > time.Minute }

	wrong, over := &Line{Kind: "clocks", What: "ahead", Ahead: float64(ahead), T0: r.now()}, r.span("fault", "recovery")
	r.crash(victims, func(n *node) { n.ahead = ahead })
	if !until(deadline*time.Second, isAhead) {
		must(errors.New("a quorum with wrong clocks made no block in a minute; see their logs"))
	}
	sleep(20) // With a short window, receipts have the wrong date from 6 s on.
	r.add(wrong)

	corrected := r.span("clocks", "corrected")
	for _, n := range victims {
		n.ahead = 0
		must(n.clock.set(0))
	}
	if dice.IntN(2) == 0 {
		r.crash(victims, func(*node) {})
	}
	until((deadline+2)*time.Second, func() bool { return !isAhead() })
	corrected()
	over()
	if r.settle(r.nodes...); r.Retention <= deadline && !r.gaveUp.Load() {
		sleep(r.Retention + 20)
	}
}

// tryClock mounts the /proc of this run's own process ids, and runs a command with a wrong clock.
func (r *run) tryClock() error {
	proc, command := filepath.Join(r.memory, "proc"), exec.Command(r.barge, "--help")
	if err := errors.Join(os.MkdirAll(proc, 0o700), syscall.Mount("proc", proc, "proc", 0, "")); err != nil {
		return err
	}
	command.SysProcAttr = new(syscall.SysProcAttr)
	if _, err := startAhead(command, proc, 1); err != nil {
		return err
	}
	return command.Wait()
}

func (v *verdict) clocks() {
	for _, l := range v.of["clocks"] {
		if l.What == "corrected" {
			v.timing(l.T1-l.T0 <= deadline, l.T0, l.T1, "K3", "no block had the right date a minute after the clocks were corrected", l)
		}
	}
}

// wrongClocks returns the time in which clocks were ahead, if there was one.
func (h *history) wrongClocks() *Line {
	for _, l := range h.of["clocks"] {
		return l
	}
	return nil
}

// amidWrongClocks reports whether a request met a node whose time may have differed from the chain's.
func (h *history) amidWrongClocks(l *Line) bool {
	all := h.of["clocks"]
	return len(all) > 0 && l.T1 >= all[0].T0 && l.T0 <= all[len(all)-1].T1+stale
}

// misdated returns by how many seconds wrong clocks have dated a block ahead. A run ends long before such a date.
func (h *history) misdated(height uint64) float64 {
	if wrong := h.wrongClocks(); wrong != nil && h.at(h.chain[height].Time) >= wrong.T0+wrong.Ahead-1 {
		return wrong.Ahead
	}
	return 0
}

// promisedAhead returns for how much longer than its real window the receipts of a misdated block hold.
func (h *history) promisedAhead(height uint64, promised map[uint64]float64) float64 {
	if h.misdated(height) == 0 {
		return 0
	}
	return max(0, promised[height]-h.windowEnd(height))
}
