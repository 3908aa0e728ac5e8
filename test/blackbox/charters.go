//go:build linux

package main

// These phases change who holds a validator's key, and the charter. Each can run once, and only phases of this file may follow.

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net"
	"path/filepath"
	"sync"
	"time"
)

// charterWait is after how many heights an announced charter governs.
const charterWait = 64

// signers moves three validators' keys to signers. Then each signer is killed and frozen, and its node is too, and loses its disk.
func (r *run) signers(dice *rand.Rand) {
	defer r.mix()()
	var all sync.WaitGroup
	for _, n := range shuffled(dice, r.nodes[:validators])[:3] {
		_, port, err := net.SplitHostPort(n.P2P)
		must(err)
		restart := r.fail("stop", n)
		n.signer = &node{Name: "signer-" + n.Name, Home: n.Home + "-signer"}
		n.signer.args = []string{"signer", "--home", n.signer.Home}
		r.mustRun("signer", "init", "--home", n.Home, "--to", n.signer.Home, "--address", net.JoinHostPort("127.0.0.5", port))
		r.keepLog(n.signer, filepath.Join(r.logs, n.signer.Name+".log"))
		r.startNode(n.signer)
		restart()
		r.settle(n)

		dice := rand.New(rand.NewPCG(dice.Uint64(), 0))
		all.Go(func() {
			for _, what := range shuffled(dice, []string{"kill", "pause", "wipe", "restore", "proposer"}) {
				if what == "kill" || what == "pause" {
					fault, heal := &Line{Kind: "fault", What: "signer", Node: n.Name, T0: r.now()}, r.fail(what, n.signer)
					sleep(1 + 3*dice.Float64())
					heal()
					r.add(fault)
					r.settle(n)
				}
				if !r.gaveUp.Load() {
					r.deal(what, []*node{n}, 1+3*dice.Float64(), false)
				}
			}
		})
	}
	all.Wait()
	r.settle(r.nodes...)
}

// charter doubles the size of a block. A follower is away throughout. Near the boundary a validator loses its disk, and then all nodes die.
func (r *run) charter(dice *rand.Rand) {
	defer r.mix()()
	order := func(args ...string) []byte {
		l := &Line{Kind: "charter", What: args[0]}
		defer r.add(l)
		return r.command(l, r.nodes[:3], nil, append([]string{"charter"}, args...)...)
	}
	away, first := r.follower(dice.IntN(2)), r.tip.Load().Charter.InForce
	back := r.fail("kill", away)
	blobs, size := r.limits()
	var proposal struct{ ID string }
	json.Unmarshal(order("propose", "--json", "--operator-key", r.file("operator.key"), "--set", fmt.Sprint("max_blobs=", 2*blobs), "--set", fmt.Sprint("block_bytes=", 2*size)), &proposal)
	var all sync.WaitGroup
	for _, n := range shuffled(dice, r.nodes[:validators])[:quorum] {
		if n.signer != nil {
			n = n.signer
		}
		all.Go(func() { order("approve", proposal.ID, "--yes", "--home", n.Home) })
	}
	all.Wait()

	near := func(heights int) {
		until((charterWait+deadline)*time.Second, func() bool {
			c := r.tip.Load().Charter
			return c.InForce != first || c.Wait > 0 && int(c.Wait) <= heights
		})
	}
	near(6)
	r.replace(oneOf("wipe", "restore"), r.nodes[dice.IntN(validators)])
	near(dice.IntN(4))
	restart, over := r.failAll("kill", filter(r.nodes, func(n *node) bool { return n != away })...), r.span("fault", "outage")
	over()
	restart()
	near(0)
	back()
	r.settle(r.nodes...)
	r.add(&Line{Kind: "charter", What: "crossed", Code: 200, Height: r.tip.Load().Height})
	sleep(5)
}

// charters wants each header's charters to follow from its parent's, and a change that a quorum has approved to come into force.
func (v *verdict) charters() {
	for height := uint64(2); height <= v.top(); height++ {
		b, want := v.chain[height], v.chain[height-1].Charter
		if want.Wait > 0 {
			if want.Wait--; want.Wait == 0 {
				want.InForce, want.Next = want.Next, ""
			}
		} else if b.Charter.Wait > 0 {
			approvals := filter(v.of["charter"], func(l *Line) bool { return l.What == "approve" && l.T0 <= v.seen[height] })
			v.expect(len(approvals) >= quorum, "G1", "a charter was announced that no quorum had approved", v.served[height])
			want.Next, want.Wait = b.Charter.Next, charterWait
		}
		v.expect(b.Charter == want, "G1", "a header names the wrong charter", v.served[height-1:height+1]...)
	}
	for _, l := range v.of["charter"] {
		inForce := l.What != "crossed" || v.chain[min(l.Height, v.top())].Charter.InForce != v.GenesisHash
		v.expect(inForce && (l.Code == 200 || l.Code == 504), "G1", "a valid change of the charter was refused, or never came into force", l)
	}
}
