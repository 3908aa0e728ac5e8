//go:build linux

package main

// This file has the phase in which nodes change their addresses.

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"time"
)

// twinExit is the exit code of a process whose key is already running.
const twinExit = 8

// elsewhere returns the address to which a node moves. It has the same port.
func elsewhere(address string) string { return strings.Replace(address, "127.0.0.1", "127.0.0.6", 1) }

// moves gives every validator another address, one after another, and edits no other node. Then all nodes die, and a follower's key is started twice.
func (r *run) moves(dice *rand.Rand) {
	defer r.mix()()
	for _, n := range shuffled(dice, r.members(true)) {
		if r.gaveUp.Load() {
			return
		}
		restart := r.fail("stop", n)
		n.configure(func(text string) string { return strings.ReplaceAll(text, n.P2P, elsewhere(n.P2P)) })
		restart()
		r.add(&Line{Kind: "fault", What: "move", Node: n.Name})
		r.settle(n)
	}
	r.killOthers(nil)
	r.add(&Line{Kind: "fault", What: "move"})
	r.settle(r.nodes...)
	r.startTwice(chosen(dice, r.members(false)))
	r.settle(r.nodes...)
}

// startTwice runs a copy of a node's home, without its folders, and records how that ends.
func (r *run) startTwice(n *node) {
	twin := &node{Name: "twin", Role: n.Role, Region: n.Region, Home: r.file("twin")}
	must(os.Mkdir(twin.Home, 0o700))
	files, err := os.ReadDir(n.Home)
	must(err)
	for _, file := range filter(files, func(file os.DirEntry) bool { return file.Type().IsRegular() }) {
		if data, err := os.ReadFile(filepath.Join(n.Home, file.Name())); err == nil { // The node may just have renamed it.
			must(os.WriteFile(filepath.Join(twin.Home, file.Name()), data, 0o600))
		}
	}
	own := regexp.MustCompile(`(?m)^(listen|advertise) = '127\.0\.0\.1`)
	twin.configure(func(text string) string { return own.ReplaceAllString(text, "$1 = '127.0.0.7") })
	r.keepLog(twin, filepath.Join(r.logs, "twin.log"))

	l := &Line{Kind: "operator", What: "twin", Node: n.Name, T0: r.now()}
	r.startMortal(twin, true)
	select {
	case <-twin.exited:
	case <-time.After(deadline * time.Second):
		r.endNode(twin, syscall.SIGKILL)
	}
	l.Code = twin.process.ProcessState.ExitCode()
	r.add(l)
}
