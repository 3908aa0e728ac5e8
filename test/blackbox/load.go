//go:build linux

package main

import (
	"bytes"
	"context"
	"crypto/ed25519"
	crypto "crypto/rand"
	"math"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const readsPerSecond = 80

// pile is a list that many goroutines add to and draw from.
type pile[T any] struct {
	mu  sync.Mutex
	all []T
}

func (p *pile[T]) add(v ...T) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.all = append(p.all, v...)
}

func (p *pile[T]) has(such func(T) bool) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.ContainsFunc(p.all, such)
}

func (p *pile[T]) drawSuch(such func(T) bool) (v T, ok bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return (&pile[T]{all: filter(p.all, such)}).draw()
}

// last needs a pile that is not empty.
func (p *pile[T]) last() T {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.all[len(p.all)-1]
}

// draw favours the newest and the oldest.
func (p *pile[T]) draw() (v T, ok bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.all) == 0 {
		return v, false
	}
	few := rand.IntN(min(len(p.all), 12))
	return p.all[oneOf(few, len(p.all)-1-few, len(p.all)-1-few, rand.IntN(len(p.all)), rand.IntN(len(p.all)))], true
}

func oneOf[T any](all ...T) T { return all[rand.IntN(len(all))] }

// confirmed is a blob or a payload with its receipt.
type confirmed struct {
	Receipt
	post *post
	sum  string // of a payload
}

// confirm remembers what a try has saved, and reads it at once at another node.
func (r *run) confirm(p *post, l *Line) *Line {
	for _, receipt := range l.Receipts {
		r.saved.add(confirmed{receipt, p, l.Sum})
		r.busy.Go(func() { r.read(oneOf(r.nodes...), &Line{What: "hash", Key: receipt.Commitment, Tag: "fresh"}) })
	}
	return l
}

// every starts a client at a random moment of each period, until it is stopped.
func (r *run) every(rate float64, client func()) (stop func()) {
	var stopped atomic.Bool
	period := time.Duration(float64(time.Second) / rate)
	r.busy.Go(func() {
		for next := time.Now(); ; next = next.Add(period) {
			if time.Sleep(time.Until(next.Add(rand.N(period)))); stopped.Load() {
				return
			}
			r.busy.Go(client)
		}
	})
	return func() { stopped.Store(true) }
}

// pick returns any node, but half the time one that has failed or is catching up.
func (r *run) pick() *node {
	if faulty := filter(r.nodes, func(n *node) bool { return n.faulty.Load() }); len(faulty) > 0 && rand.IntN(2) == 0 {
		return oneOf(faulty...)
	}
	return oneOf(r.nodes...)
}

func (r *run) pickThree() []*node {
	first := r.pick()
	others := filter(r.nodes, func(n *node) bool { return n != first })
	i := rand.IntN(len(others) - 1)
	return []*node{first, others[i], others[i+1]}
}

func fresh(size int) []byte {
	data := make([]byte, size)
	crypto.Read(data)
	return data
}

// newPost has blobs of 16 bytes to 128 KiB, as many small as large.
func (r *run) newPost(route, ns string, blobs int) *post {
	p := &post{route: route, ns: ns, client: int(r.clients.Add(1))}
	for range blobs {
		p.blobs = append(p.blobs, fresh(min(maxBlobSize, int(16*math.Exp2(14*rand.Float64())))))
	}
	return p
}

func (r *run) signedPost(ns string, blobs int) *post {
	p := r.newPost([]string{"blob", "batch"}[min(blobs-1, 1)], ns, blobs)
	p.key = r.writer
	return p
}

// mix is everyday traffic: uneven, over every route, with repeats, retries, clients that leave, and posts that must be refused.
func (r *run) mix() (stop func()) {
	stopNodes := r.mixAtNodes()
	stopProxy := r.every(0.4, func() {
		for p, tries := r.newFrame(), 3; tries > 0 && r.try(p, r.proxy, 8*time.Second).Code != 200; tries-- {
			time.Sleep(time.Second)
		}
	})
	stopAppenders, stopBulk := r.appenders(0.7), func() {}
	if r.Large {
		stopBulk = r.bulk()
	}
	return func() { stopNodes(); stopProxy(); stopAppenders(); stopBulk() }
}

// bulk is traffic for large blocks: many small posts, long batches, and payloads of up to 16 MiB.
// A fifth goes to two nodes at once, so that proposers come to skip blobs.
func (r *run) bulk() (stop func()) {
	small := func(route string, blobs int) *post {
		p := r.newPost(route, oneOf("cargo", "alpha", "beta"), 0)
		for range blobs {
			p.blobs = append(p.blobs, fresh(16+rand.IntN(2000)))
		}
		return p
	}
	send := func(p *post) {
		if rand.IntN(5) == 0 {
			r.busy.Go(func() { r.try(p, r.pick(), 20*time.Second) })
		}
		for tries := 3; tries > 0 && r.try(p, r.pick(), 20*time.Second).Code != 200; tries-- {
			time.Sleep(time.Second)
		}
	}
	stops := []func(){
		r.every(15, func() { send(small("blob", 1)) }),
		r.every(0.1, func() { send(small("batch", 2+rand.IntN(400))) }),
		r.every(0.2, func() {
			p := small("batch", 2+rand.IntN(40))
			p.ns, p.key = "cargo", r.writer
			send(p)
		}),
		r.every(0.125, func() {
			p := small(oneOf("payload", "payload", "altda", "nitro"), 0)
			p.blobs = [][]byte{fresh(oneOf(16<<20, 1<<20+rand.IntN(15<<20), 1<<20+rand.IntN(3<<20)))}
			send(p)
		}),
	}
	return func() {
		for _, stop := range stops {
			stop()
		}
	}
}

func (r *run) mixAtNodes() (stop func()) {
	return r.every(2.5, func() {
		ns := oneOf("cargo", "cargo", "cargo", "alpha", "alpha", "beta", "gamma")
		if r.lateIsOpen.Load() && rand.IntN(5) == 0 {
			ns = "late"
		}
		p := r.newPost(oneOf("blob", "blob", "altda", "nitro"), ns, 1)
		old, hasOld := r.saved.draw()
		hasOld = hasOld && old.post.ns != "acme" && old.post.ns != "bolt" && old.post.route != "registry"
		switch dice := rand.IntN(100); {
		case dice < 7:
			p = r.newPost("batch", ns, 2+rand.IntN(maxBlobs-1))
		case dice < 15:
			p.route, p.blobs[0] = oneOf("payload", "payload", "altda", "nitro"), fresh(maxBlobSize+1+rand.IntN(2*maxBlobSize))
		case dice < 22:
			p = r.signedPost("cargo", oneOf(1, 1, 2))
		case dice < 35 && hasOld: // the same post again
			repeat := *old.post
			repeat.client, repeat.tag, p = p.client, "", &repeat
		case dice < 41 && hasOld && old.sum == "": // old bytes under another name, alone or ahead of new ones
			p = r.newPost("batch", ns, oneOf(1, 3))
			p.blobs[0] = old.post.blobs[0]
		case dice < 50:
			r.try(r.badPost(), r.pick(), 8*time.Second)
			return
		case dice < 58:
			if p.route = "blob"; rand.IntN(2) == 0 {
				p = r.signedPost("cargo", 1)
			}
			r.commandPost(p, r.pickThree())
			return
		case dice < 63: // at two nodes at once
			r.busy.Go(func() { r.try(p, r.pick(), 8*time.Second) })
		case dice < 70:
			if change, ok := r.registries.draw(); ok {
				p = change
			}
		}
		for tries := oneOf(1, 3, 3); tries > 0 && r.try(p, r.pick(), oneOf(time.Second/2, 8*time.Second, 8*time.Second)).Code != 200; tries-- {
			time.Sleep(time.Second)
		}
	})
}

func (r *run) badPost() *post {
	p := r.signedPost("acme", 2)
	switch p.bad = oneOf("forged", "stranger", "unsigned", "twice", "large"); p.bad {
	case "stranger":
		p.key = ed25519.NewKeyFromSeed(fresh(32))
	case "unsigned":
		p.key = nil
	case "twice":
		p.ns, p.key, p.blobs[1] = "alpha", nil, p.blobs[0]
	case "large":
		p.ns, p.key, p.blobs[1] = "alpha", nil, fresh(maxBlobSize+1)
	}
	return p
}

// change registers a namespace. Later clients post that registry again, and a rival with the same number.
func (r *run) change(ns string, nodes []*node) bool {
	l := r.register(ns, nodes)
	for _, n := range nodes {
		if signed := r.ask(new(Line), n, "/v1/blobs/"+l.Got, nil, nil, time.Second); len(signed) > 80 {
			rival := encode(signed[:8], uint64(1), signed[16:len(signed)-64]) // with another rule for the commons
			rival = append(rival, ed25519.Sign(r.operator, encode("barge/1/registry\x00", unhex(r.GenesisHash), rival))...)
			r.registries.add(&post{route: "registry", ns: "_registry", blobs: [][]byte{signed}}, &post{route: "registry", ns: "_registry", blobs: [][]byte{rival}, bad: "rival"})
			break
		}
	}
	return l.Code == 200
}

// persist posts until it has a receipt or is stopped, with a pause between tries.
func (r *run) persist(p *post, entry func() *node, pause time.Duration, stopped *atomic.Bool) {
	for r.try(p, entry(), 50*time.Second).Code != 200 {
		if time.Sleep(pause); stopped.Load() {
			return
		}
	}
}

// rollups keep within their shares. acme signs for itself, and some of its posts are batches. bolt uses the rollups' routes.
func (r *run) rollups(acme, bolt func() *node) (stop func()) {
	var stopped atomic.Bool
	stops := []func(){
		r.every(1.2, func() { r.persist(r.signedPost("acme", 1), acme, time.Second, &stopped) }),
		r.every(0.15, func() { r.persist(r.signedPost("acme", 4), acme, time.Second, &stopped) }),
		r.every(0.8, func() { r.persist(r.newPost(oneOf("altda", "nitro"), "bolt", 1), bolt, time.Second, &stopped) }),
	}
	return func() {
		stopped.Store(true)
		for _, stop := range stops {
			stop()
		}
	}
}

// flood sends twice what the chain can carry, in a registered namespace and in the commons. Each post is sent once.
func (r *run) flood() (stop func()) {
	return r.every(14, func() {
		i := rand.IntN(2)
		p, n := r.newPost("blob", []string{"greedy", "junk"}[i], 1), r.nodes[i]
		if r.Flood == "spread" {
			n = oneOf(r.nodes...)
		}
		r.try(p, n, 10*time.Second)
	})
}

// readSomething asks a node for something that is saved, or for something that is not.
func (r *run) readSomething(n *node) {
	c, ok := r.saved.draw()
	if !ok {
		return
	}
	l := &Line{What: oneOf("hash", "hash", "place", "altda", "nitro"), NS: c.Namespace, Key: c.Commitment, Height: c.Height, Index: c.Index, Sum: c.sum}
	if c.post.route == "registry" {
		l.What = "hash"
	} else if c.sum != "" {
		l.What = oneOf("payload", "payload", "altda", "nitro")
	}
	dice := rand.IntN(100)
	if dice >= 50 {
		l.Pointer = c.Pointer
	}
	switch {
	case dice < 6:
		l = &Line{What: "receipt", Key: c.Commitment}
	case dice < 12:
		l = &Line{What: oneOf("hash", "receipt", "payload"), Key: sum(fresh(8))}
	case dice < 18: // a pointer that is false, or is to a height still to come
		l.What, l.NS, l.Height = oneOf("altda", "nitro"), oneOf("alpha", "cargo"), oneOf(c.Height, c.Height+1, r.tip.Load().Height+100)
		if tip := r.tip.Load(); l.Sum == "" && tip.Height > 0 && rand.IntN(2) == 0 { // Only one that names its block can get 404.
			l.Height, l.Pointer = tip.Height, blobPointer(r.GenesisHash, l.NS, tip.Hash, tip.Height, l.Key)
		}
	case dice < 26:
		l = &Line{What: "list", NS: oneOf("cargo", "alpha", "acme"), Height: c.Height, To: c.Height + rand.Uint64N(20)}
	case dice < 34:
		l = &Line{What: oneOf("latest", "latest", "registry", "registry", "malformed"), Key: c.Commitment}
	case dice < 37 && (l.What == "hash" || l.What == "payload" || l.What == "place"):
		r.commandGet(r.pickThree(), l)
		return
	case dice >= 90 && l.Pointer != "":
		l = misdirected(c)
	}
	r.read(n, l)
}

// follow reads the chain as events, from one node after another, and also with `barge watch` and three nodes.
func (r *run) follow() (stop func()) {
	var stopped atomic.Bool
	ctx, cancel := context.WithCancel(context.Background())
	r.busy.Go(func() {
		l := &Line{Kind: "read", What: "events", Height: 1, Command: true, Code: 200, T0: r.now()}
		nodes := strings.Join([]string{r.follower(0).API, r.follower(3).API, r.nodes[0].API}, ",")
		output, _ := exec.CommandContext(ctx, r.barge, "watch", "--from", "1", "--json", "--node", nodes, "--genesis", r.file("genesis.json")).Output()
		for line := range bytes.Lines(output) {
			l.noteBlock(line)
		}
		if !stopped.Load() {
			l.Code = 500 // It must not end by itself.
		}
		r.add(l)
	})
	r.busy.Go(func() {
		for last := uint64(0); !stopped.Load(); time.Sleep(50 * time.Millisecond) {
			l := r.stream(r.pick(), last, rand.N(3*time.Second))
			if len(l.Blocks) > 0 {
				last = l.Blocks[len(l.Blocks)-1].Height
			} else if l.Code == 410 {
				last = r.tip.Load().Height
			}
		}
	})
	return func() { stopped.Store(true); cancel() }
}
