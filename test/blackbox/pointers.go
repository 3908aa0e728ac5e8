//go:build linux

package main

// A rollup's node exits on 404. This file asks for pointers that were issued, where they cannot be served, and judges the answers.

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"syscall"
	"time"
)

// ask returns a read of a confirmed pointer, as it was issued or in its short form.
func (c confirmed) ask(tag string) *Line {
	return &Line{What: oneOf("altda", "nitro"), Tag: tag, NS: c.Namespace, Key: c.Commitment, Height: c.Height, Sum: c.sum, Pointer: oneOf(c.Pointer, c.Pointer, "")}
}

func misdirected(c confirmed) *Line {
	l := c.ask("mistyped")
	l.Kind, l.NS = "pointer", oneOf(c.Namespace+"s", c.Namespace[1:])
	return l
}

// pointers reads new pointers at a follower that is cut off, on its own disk and then on an old and an empty one, and at a node of another chain.
func (r *run) pointers(dice *rand.Rand) {
	defer r.mix()()
	other, stale := r.otherChain(), r.follower(dice.IntN(followers))
	defer r.endNode(other, syscall.SIGKILL)
	r.crash([]*node{stale}, (*node).snapshot)
	defer r.every(2, func() { r.try(r.newFrame(), oneOf(r.nodes[:validators]...), 8*time.Second) })()
	defer r.every(20, func() {
		if c, ok := r.saved.drawSuch(func(c confirmed) bool { return c.Pointer != "" }); ok {
			foreign := c.ask("foreign")
			foreign.Kind = "pointer"
			r.read(other, foreign)
			r.read(stale, c.ask(""))
		}
	})()
	r.settle(stale)
	r.pester(stale, r.fail("cut", stale), 5)
	r.returnCutOff("restore", stale, 3)
	r.returnCutOff("wipe", stale, 3)
	r.settle(r.nodes...)
}

// otherChain starts the only validator of a new chain, on the ports after the run's own.
func (r *run) otherChain() *node {
	dir := r.file(fmt.Sprintf("../chain-%x", fresh(4)))
	r.mustRun("init", "--dir", dir, "--validators", "1", "--followers", "0", "--base-port", fmt.Sprint(r.basePort+1000))
	var network struct{ Nodes []*node }
	must(json.Unmarshal([]byte(readFile(dir+"/network.json")), &network))
	n := network.Nodes[0]
	n.Name, n.Home = "other", dir+"/"+n.Home
	r.keepLog(n, r.logs+"/other.log")
	r.startNode(n)
	return n
}

// frame is what a rollup has put, with the pointer that it got.
type frame struct {
	data []byte
	Receipt
}

// putHidden puts a small frame and a large one into a branch that will be given up.
func (r *run) putHidden(nodes []*node, b *branch) {
	for _, data := range [][]byte{fresh(1000), fresh(maxBlobSize + 1000)} {
		var got []Receipt
		if !until(deadline*time.Second, func() bool {
			got = parsePointer(r.askHidden(oneOf(nodes...), "/altda/alpha/put", data), "alpha")
			return got != nil
		}) {
			must(errors.New("the hidden nodes saved no frame in a minute; see their logs"))
		}
		b.frames, b.height = append(b.frames, frame{data, got[0]}), got[0].Height
	}
}

// restoredPrefix and a pointer make the blob that a restore commits.
const restoredPrefix = "barge/1/restored\x00"

// mendPointers asks every node for frames that were given up, before and after they are put again. It then restores
// the old pointers, and waits until each node serves those, but none that names yet another block.
func (r *run) mendPointers(frames []frame) {
	var mending sync.WaitGroup
	for _, f := range frames {
		everywhere := func(tag string, do func(n *node, l Line)) {
			var all sync.WaitGroup
			for _, n := range r.servers() {
				l := Line{Kind: "pointer", What: oneOf("altda", "nitro"), Tag: tag, NS: f.Namespace, Key: f.Commitment, Height: f.Height, Sum: sum(f.data), Pointer: f.Pointer}
				all.Go(func() { do(n, l) })
			}
			all.Wait()
		}
		mending.Go(func() {
			for _, p := range []*post{{route: "altda", blobs: [][]byte{f.data}}, {route: "restore", blobs: [][]byte{encode(restoredPrefix, unhex(f.Pointer))}}} {
				everywhere("givenup", func(n *node, l Line) { r.read(n, &l) })
				p.ns, p.client = f.Namespace, int(r.clients.Add(1))
				until(deadline*time.Second, func() bool { return r.try(p, r.pick(), 8*time.Second).Code == 200 })
			}
			everywhere("mending", func(n *node, l Line) {
				until(deadline*time.Second, func() bool { sleep(0.2); return r.read(n, new(l)).Code == 200 })
				l.Tag = "mended"
				r.read(n, new(l))
				l.Tag, l.Pointer = "madeup", fmt.Sprintf("%s%x%s", l.Pointer[:blockFrom], fresh(8), l.Pointer[blockTo:])
				r.read(n, &l)
			})
		})
	}
	mending.Wait()
}

func (v *verdict) pointers() {
	for _, l := range filter(v.of["pointer"], func(l *Line) bool { return l.Code != 0 && l.Code != 429 }) {
		if v.form(l); l.Tag == "madeup" {
			v.answer(l.Code != 200, "L4", "a pointer to a block that never existed was served (like bug 1004)", l)
			continue
		}
		v.answer(l.Code != 404, "L5", "404 for a pointer that was issued, and is "+l.Tag, l)
		switch l.Tag {
		case "mistyped", "foreign":
			v.answer(l.Code == 503 || l.Code == 400 && (l.Pointer != "" || l.Node == proxy), "L4", "a pointer of another namespace or chain was served, or a short one refused for good", l)
		case "givenup":
			v.answer(l.Code == 503, "L4", "a pointer whose block was given up did not get 503", l)
		case "mending", "mended":
			v.answer(l.Code == 503 || l.Code == 200 && l.Got == l.Sum, "L4", "a pointer whose frame was put again gives other bytes, or is refused for good", l)
			v.timing(l.Code == 200 || l.Tag != "mended", l.T0-deadline, l.T1, "L4", "a minute after its frame was put again, a pointer is not served", l)
		}
	}
}

// blockFrom and blockTo bound the block's hash in a long pointer, in hex.
const blockFrom, blockTo = 2 * 7, 2 * 15

// namesBlock reports whether the pointer of a read has the hash of the chain's block at its height.
func (h *history) namesBlock(l *Line) bool {
	return len(l.Pointer) >= 2*55 && l.Height <= h.top() && strings.HasPrefix(h.chain[l.Height].Hash, l.Pointer[blockFrom:blockTo])
}
