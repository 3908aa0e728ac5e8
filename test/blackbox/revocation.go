//go:build linux

package main

// This file has the phase in which a follower joins and is revoked, and its checks.

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

// guest names the follower that is revoked, and the namespace of which it is the writer.
const guest = "guest"

// admit adds a follower as the runbook says. It is not among the run's nodes, since it is not there at the end.
func (r *run) admit() *node {
	n := &node{Name: guest, Role: "follower", Region: r.nodes[0].Region, Home: r.file(guest)}
	address := func(like string) string { // It has the first node's ports, at another address.
		_, port, _ := net.SplitHostPort(strings.TrimPrefix(like, "http://"))
		return "127.0.0.3:" + port
	}
	n.P2P, n.API = address(r.nodes[0].P2P), "http://"+address(r.nodes[0].API)
	r.enrol(n, n.Name)
	r.keepLog(n, filepath.Join(r.logs, n.Name+".log"))
	r.startNode(n)
	return n
}

func (n *node) contact() string { return filepath.Join(n.Home, "contact.json") }

// enrol makes a follower's home.
func (r *run) enrol(n *node, name string) {
	r.mustRun("keygen", "--home", n.Home, "--name", name, "--region", n.Region, "--address", n.P2P)
	r.mustRun("ticket", "--dir", r.dir, n.contact())
	r.mustRun("join", "--home", n.Home, "--dir", r.dir, "--api", strings.TrimPrefix(n.API, "http://"))
	n.configure(func(text string) string {
		before, after, _ := strings.Cut(text, "[p2p]\nlisten = ")
		_, after, _ = strings.Cut(after, "\n")
		return fmt.Sprintf("%s[p2p]\nproxy = '%s'\nlisten = '%s'\n%s", before, r.links.proxy(n), n.P2P, after)
	})
}

// revocation revokes a follower amid posts that its key signs, while one validator is down and another is frozen.
// Then it is left alone with validators that have lost their disks, one of them with its record of revocations.
func (r *run) revocation(dice *rand.Rand) {
	defer r.mix()()
	n := r.admit()
	defer r.endNode(n, syscall.SIGTERM)
	defer r.every(10, func() { r.askStatus(n) })()
	defer r.every(10, func() { r.readSomething(n) })()
	key := readKey(filepath.Join(n.Home, "node.key"))
	public, operator := fmt.Sprintf("%x", key.Public()), r.file("operator.key")
	r.register(guest, r.nodes[:3], "--writer", public)
	r.settle(append(slices.Clone(r.nodes), n)...)

	var revoked atomic.Bool
	defer r.every(4, func() {
		p, entry := r.newPost("blob", guest, 1), n
		if rand.IntN(3) > 0 {
			p.key, entry = key, r.pick()
		}
		if revoked.Load() {
			p.bad = "revoked"
		}
		r.try(p, entry, 8*time.Second)
	})()
	sleep(3)
	victims := shuffled(dice, r.nodes[3:validators])
	aware := r.span("unaware", "")
	restart, thaw := r.fail("kill", victims[0]), r.fail("pause", victims[1])
	l := &Line{Kind: "change", What: "revoke", NS: guest}
	json.Unmarshal(r.command(l, r.nodes[:3], nil, "ticket", "revoke", public, "--json", "--operator-key", operator), &struct{ Hash *string }{&l.Got})
	revoked.Store(r.add(l).Code == 200)
	sleep(2)
	restart()
	thaw()
	r.settle(r.nodes...)
	aware()
	sleep(stale)

	confine := func(v *node, loss string, more ...string) {
		n.apart.Store(true)
		heal, restart := r.fail("apart", v), r.fail("kill", v)
		r.alter(loss, v)
		for _, name := range more {
			must(os.Remove(filepath.Join(v.Home, name)))
		}
		restart()
		r.endNode(n, syscall.SIGTERM) // A new process calls at once, however often the old one was refused.
		r.startNode(n)
		sleep(5)
		n.apart.Store(false)
		heal()
		r.settle(v)
	}
	confine(victims[2], chosen(dice, []string{"wipe", "restore", "unindex"}))
	aware = r.span("unaware", "")
	confine(victims[3], "wipe", "revoked.bin")
	aware()
	sleep(stale + 2)
}

func (v *verdict) tickets() {
	for _, revoke := range filter(v.of["change"], func(l *Line) bool { return l.What == "revoke" && l.Code == 200 }) {
		for _, l := range filter(v.of["status"], func(l *Line) bool { return l.Node == guest && l.T0 > revoke.T1 }) {
			v.timing(l.Status.Height <= v.possible(revoke.T1+stale), revoke.T1, revoke.T1+stale, "R4", "a revoked follower was still fed", l, revoke)
			if !slices.ContainsFunc(v.of["unaware"], func(s *Line) bool { return s.T0 < l.T1 && l.T0 < s.T1+stale }) {
				v.expect(l.Status.Peers == 0, "R4", "a revoked follower has a peer that knew of the revocation", l, revoke)
			}
		}
		from := uint64(1) // the first height that the revocation governs
		for from < v.top() && v.chain[from].Registry.InForce != revoke.Got {
			from++
		}
		for _, l := range filter(v.of["post"], (*Line).byGuest) {
			// The everyday traffic may repeat it at another node, which is a writer too.
			repeated := slices.ContainsFunc(v.of["post"], func(o *Line) bool { return o.NS == guest && !o.byGuest() && o.Blobs[0] == l.Blobs[0] })
			at := newest(v.heights(l.NS, l.Blobs[0]), v.top())
			v.expect(at < from || repeated, "R4 P5", "a block has a post by a key that was revoked", l, v.served[at], revoke)
		}
	}
}

// byGuest reports whether only the guest's key can have signed a post.
func (l *Line) byGuest() bool { return l.NS == guest && (l.Node == guest || l.SignedAt != nil) }

// revoking reports whether a post of the guest's can have met its revocation.
func (v *verdict) revoking(l *Line) bool {
	return l.byGuest() && slices.ContainsFunc(v.of["change"], func(c *Line) bool { return c.What == "revoke" && c.T0 < l.T1 })
}
