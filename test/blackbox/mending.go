//go:build linux

package main

// In these phases a loss is shared by all nodes, a node is asked for what it claims to have back, or followers lose only their validators.

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"
)

// spoil flips a bit in the newest record of some bytes, at a node that is down.
func (n *node) spoil(blob []byte) {
	segments, _ := filepath.Glob(n.data("store", "blobs", "*.seg"))
	for _, path := range slices.Backward(segments) {
		text := []byte(readFile(path))
		if at := bytes.LastIndex(text, blob); at >= 0 {
			text[at+len(blob)/2] ^= 1
			must(os.WriteFile(path, text, 0o644))
			return
		}
	}
	must(errors.New(n.Name + " has no segment with a blob that it has served"))
}

// save posts at some nodes until it has a receipt, for a minute at most.
func (r *run) save(p *post, nodes ...*node) (l *Line) {
	if !until(deadline*time.Second, func() bool { l = r.try(p, oneOf(nodes...), 8*time.Second); sleep(0.2); return l.Code == 200 }) {
		r.gaveUp.Store(true)
	}
	return l
}

// mend damages the same blobs at every node, while two nodes lose their disks. Each blob is then posted again, over its own route
// or under another name, or has an older copy. No peer can supply these, so the posts must.
func (r *run) mend(dice *rand.Rand) {
	defer r.mix()()
	small := func(route string, blobs int) *post {
		p := r.newPost(route, "cargo", blobs)
		for i := range p.blobs {
			p.blobs[i] = fresh(2000)
		}
		return p
	}
	renamed := func(p *post) *post {
		return &post{route: p.route, ns: "beta", blobs: p.blobs, client: int(r.clients.Add(1))}
	}
	moved, copied, payload, manifest := small("blob", 1), small("blob", 1), small("payload", 1), small("payload", 1)
	payload.blobs[0], manifest.blobs[0] = fresh(maxBlobSize+2000), fresh(maxBlobSize+2000)
	repeats := []*post{small("blob", 1), small("batch", 2), small("altda", 1), small("nitro", 1), payload, manifest}
	from := r.save(renamed(copied), r.nodes...).reports()

	var all sync.WaitGroup
	var spoilt pile[[]byte]
	for _, p := range append(slices.Clone(repeats), moved, copied) {
		all.Go(func() {
			n := oneOf(r.nodes...)
			l := r.save(p, n)
			key := l.Blobs[len(l.Blobs)-1]
			if p == manifest && l.Code == 200 {
				key = l.Receipts[0].Commitment
			}
			if blob := r.ask(new(Line), n, "/v1/blobs/"+key, nil, nil, 8*time.Second); blob != nil {
				spoilt.add(blob)
			}
		})
	}
	all.Wait()
	for range 2 { // Every node has those blocks.
		r.settle(r.nodes...)
	}
	if r.gaveUp.Load() {
		return
	}

	restart, over := r.failAll("kill", r.nodes...), r.span("fault", "outage")
	emptied := []*node{chosen(dice, r.nodes[:validators]), r.follower(dice.IntN(followers))}
	holders := filter(r.nodes, func(n *node) bool { return !slices.Contains(emptied, n) })
	for _, n := range holders {
		r.add(&Line{Kind: "disk", What: "flip", Node: n.Name, Detail: "at every node"})
		for _, blob := range spoilt.all {
			n.spoil(blob)
		}
	}
	for _, n := range emptied {
		r.alter("wipe", n)
	}
	over()
	restart()
	r.settle(holders...)
	sleep(3 * dice.Float64())
	for _, p := range append(repeats, renamed(moved)) {
		n := chosen(dice, holders)
		all.Go(func() {
			for _, key := range r.save(p, n).Blobs {
				r.read(n, &Line{What: "hash", Key: key, Tag: "reposted"})
			}
		})
	}
	all.Wait()
	for _, n := range r.nodes {
		all.Go(func() { r.awaitBlocks(&Line{Kind: "refill", What: "mend"}, n, from) })
	}
	all.Wait()
	r.settle(r.nodes...)
}

// deed damages a registry's blob at every node, while a follower loses its disk. No peer can supply it, so the nodes' documents must.
func (r *run) deed(dice *rand.Rand) {
	defer r.mix()()
	from := r.tip.Load().Height
	change := r.register("deeded", r.nodes[:3])
	r.settle(r.nodes...)
	signed := r.ask(new(Line), r.nodes[0], "/v1/blobs/"+change.Got, nil, nil, 8*time.Second)
	if signed == nil || r.gaveUp.Load() {
		return
	}

	restart, over := r.failAll("kill", r.nodes...), r.span("fault", "outage")
	for _, n := range r.nodes {
		r.add(&Line{Kind: "disk", What: "flip", Node: n.Name, Detail: "a registry, at every node"})
		n.spoil(signed)
	}
	r.alter("wipe", r.follower(dice.IntN(followers)))
	over()
	restart()
	var all sync.WaitGroup
	for _, n := range r.nodes {
		all.Go(func() { r.awaitBlocks(&Line{Kind: "refill", What: "deed"}, n, from) })
	}
	all.Wait()
	r.settle(r.nodes...)
}

// unlink deletes the segment that each validator is appending to. They then die, and return cut off with the blobs that they have confirmed since.
// Then three nodes lose all their segments, and each is cut off as soon as it is live.
func (r *run) unlink(dice *rand.Rand) {
	defer r.mix()()
	victims := r.nodes[:validators]
	r.save(r.newPost("blob", "cargo", 1), victims...)
	for _, n := range victims {
		r.add(&Line{Kind: "disk", What: "flip", Node: n.Name, Detail: "unlinked segment"})
		if segments, _ := filepath.Glob(n.data("store", "blobs", "*.seg")); len(segments) > 0 {
			must(os.RemoveAll(slices.Max(segments)))
		}
	}
	height := r.tip.Load().Height
	until(deadline*time.Second, func() bool { return r.tip.Load().Height > height+8 })
	heal, over := r.failAll("cut", victims...), r.span("fault", "outage")
	r.failAll("kill", victims...)()
	sleep(3)
	over()
	heal()
	r.settle(r.nodes...)

	for _, n := range append(shuffled(dice, victims)[:2], r.follower(dice.IntN(followers))) {
		restart := r.fail("kill", n)
		r.add(&Line{Kind: "disk", What: "flip", Node: n.Name, Detail: "lost segments"})
		n.eachBlobFile("*.seg", os.Remove)
		restart()
		since := r.now()
		if until(deadline*time.Second, func() bool { l := n.status.Load(); return l.T0 > since && l.Status.State == "live" }) {
			heal := r.fail("cut", n)
			r.sample(n, n.status.Load().Status.Earliest, "refilled")
			heal()
		}
		r.settle(n)
	}
}

// sample reads thirty of a node's blocks from a height on, with their blobs.
func (r *run) sample(n *node, from uint64, tag string) {
	var all sync.WaitGroup
	from, top := max(from, 1), n.status.Load().Status.Height
	for i := uint64(0); i < 30 && from <= top; i++ {
		all.Go(func() { r.fetch(n, from+i*(top-from)/29, tag) })
	}
	all.Wait()
}

// wall parts two followers from every validator, but not from the other followers. Then it parts all of them, which cuts each off.
func (r *run) wall(dice *rand.Rand) {
	defer r.mix()()
	var all sync.WaitGroup
	for _, n := range shuffled(dice, r.nodes[validators:])[:2] {
		heal := r.fail("walled", n)
		all.Go(func() { r.pester(n, func() { sleep(walledPatience); heal() }, 8) })
	}
	all.Wait()
	r.settle(r.nodes...)

	heal := r.failAll("walled", r.nodes[validators:]...)
	for _, n := range r.nodes[validators:] {
		cut := &Line{Kind: "fault", What: "cut", Node: n.Name, Detail: "with all followers", T0: r.now()}
		all.Go(func() { sleep(9); r.add(cut) })
	}
	stop := r.every(5, func() { r.try(r.newPost("blob", "cargo", 1), oneOf(r.nodes[validators:]...), 37*time.Second) })
	all.Wait()
	stop()
	heal()
	r.settle(r.nodes...)
}

// mesh breaks single links. One validator is left without sessions with a quorum, another loses a link and restarts, and a third loses its disk.
func (r *run) mesh(dice *rand.Rand) {
	defer r.mix()()
	sever := func(n *node, peers []*node) (heal func()) {
		n.severed.Store(&peers)
		return r.fail("severed", n)
	}
	for range 2 {
		all := shuffled(dice, r.nodes[:validators])
		lame, restarted, emptied := all[0], all[1], all[2]
		heals := []func(){sever(lame, all[quorum-1:]), sever(restarted, all[3:4])}
		sleep(6)
		r.replace("wipe", emptied)
		sleep(3 * dice.Float64())
		r.fail("kill", restarted)()
		sleep(6)
		for _, heal := range heals {
			heal()
		}
		r.settle(r.nodes...)
	}
}

// raise gives two ordinary nodes a longer window, with the keepers as contacts. Each loses its index while it fetches the older blocks.
// When it has them it is stopped and verified, and returns cut off.
func (r *run) raise(dice *rand.Rand) {
	if r.kept == nil {
		return
	}
	defer r.mix()()
	var all sync.WaitGroup
	for i, some := range shuffled(dice, [][]*node{r.nodes[2:validators], r.nodes[validators:]}) {
		n, pause := chosen(dice, filter(some, func(n *node) bool { return !slices.Contains(r.kept, n) })), 3*dice.Float64()
		r.raised = append(r.raised, n)
		all.Go(func() {
			restart := r.fail("stop", n)
			r.makeKeeper(n, i == 0, r.kept)
			r.add(&Line{Kind: "keeps", Node: n.Name})
			restart()
			sleep(pause)
			r.replace("unindex", n)
			r.settle(n)
			if r.refilled(n, r.keptSince); r.gaveUp.Load() {
				return
			}
			restart = r.fail("stop", n)
			r.verify(n, "refilled")
			heal, since := r.fail("cut", n), r.now()
			restart()
			until(deadline*time.Second, func() bool { l := n.status.Load(); return l.T0 > since && l.Status.Height > 0 })
			r.sample(n, r.keptSince, "raised")
			heal()
			r.settle(n)
		})
	}
	all.Wait()
	r.settle(r.nodes...)
}

// recount takes the index and the catalog from two keepers in turn, each twice. After the second time it returns cut off.
// It keeps its segments but has no record of a commit, so to the checks it has lost its disk.
func (r *run) recount(dice *rand.Rand) {
	if r.kept == nil {
		return
	}
	defer r.mix()()
	for _, n := range []*node{chosen(dice, r.kept[:2]), chosen(dice, r.kept[2:])} {
		for _, cutOff := range []bool{false, true} {
			if r.gaveUp.Load() {
				return
			}
			restart := r.fail("kill", n)
			r.add(&Line{Kind: "disk", What: "wipe", Node: n.Name, Detail: "lost index and catalog"})
			n.eachBlobFile("*.cat", os.Remove)
			if must(os.RemoveAll(n.data("store", "index"))); cutOff {
				heal := r.fail("cut", n)
				restart()
				r.pester(n, heal, 4)
			} else {
				restart()
				r.settle(n)
			}
			r.refilled(n, r.keptSince)
		}
	}
}

// walledPatience is how many seconds a follower that reaches no validator has to save a post through another follower, or to refuse it.
const walledPatience = 10

func (v *verdict) mending() {
	claims := map[string]struct{ ids, why string }{
		"reposted": {"B2", "a node gave a receipt for a repeat, and does not serve its blob (like bug 282)"},
		"refilled": {"U2", "a node that had lost its segments was live before it had its blobs back (like bug 281)"},
		"raised":   {"W12", "after a restart a keeper lacks a block that it had fetched (like bug 353)"},
	}
	for _, l := range v.of["read"] {
		isAskedAgain := l.lacksWord() && (l.What == "place" || l.What == "block") // with stale=true, and the same tag
		if c, ok := claims[l.Tag]; ok && l.Code != 0 && !isAskedAgain {
			v.expect(l.Code != 503, c.ids, c.why, l)
		}
	}
	for _, l := range v.of["post"] {
		wall := v.during(l.Node, l.T0, l.T0, "walled")
		if wall != nil && l.T0+walledPatience < wall.T1 && !l.Command && l.Sum == "" {
			v.timing(l.T1-l.T0 < walledPatience, l.T0, l.T0+walledPatience, "T1", "a follower that reaches no validator neither saved a post nor refused it (like bug 297)", l, wall)
		}
	}
}
