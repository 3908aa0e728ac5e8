package checker

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
)

// This file is a second search, of a post's life. It runs the real pools of a follower and its gateways, and checks:
//
//   - one slot: a blob takes another only for a request that came after the last one's retry window;
//   - final refusals: nothing leaves the follower that only finally refused requests have asked for;
//   - true receipts: each is of its blob, in a block whose retry window had not ended when the request came;
//   - no post forgotten: a request is answered once at most, and from every state a
//     timely network answers those that wait within a few blocks, and then empties all pools.

const (
	mostRequests, mostGateways = 3, 2
	// timelyBlocks is how many blocks a timely network may need. That is far less than a signature lasts, so signing again hides nothing.
	timelyBlocks = 10
)

// PostConfig is the bounds of one search of a post's life.
type PostConfig struct {
	// Requests are made in this order, at any times.
	Requests []Request
	// Waits pass in this order, at any times. No other time passes before the network turns timely.
	Waits    []time.Duration
	Blocks   int // that liars make before then
	Gateways int
	// Faults is how often a session may be lost, a gateway restart or refuse a post, or a client give up.
	Faults int
	// Stalls is how often the follower may take its chain for stalled, and send its clients away.
	Stalls int
	// Crowded leaves the follower room for only one blob.
	Crowded bool
}

// Request is a client's post.
type Request struct {
	Blobs string // a letter for each
	// Signed means that its writer has signed it at the genesis. Otherwise the follower signs it.
	Signed bool
}

// life is a state of the whole search.
type life struct {
	clock    chain.Time
	tip      *link
	nodes    [1 + mostGateways]*poolState // the follower is first
	inFlight [mostGateways]handed         // oldest first
	left     handed                       // all that the follower has ever sent, sorted; the liars know it
	clients  [mostRequests]client

	posted, waited, faults, stalls int8
	// excused means that a gateway was handed a post while it lacked blocks. It may have ignored
	// the post then, and only in that case may the follower have to replace an honest gateway.
	excused bool
}

type client struct {
	arrived        chain.Time
	waits, refused bool
}

// walk is a state on its way to the next, with the first promise that was broken on that way.
type walk struct {
	*pools
	life
	broken string
	story  *[]string // nil unless a failure is being described
}

func (w *walk) breaks(promise, format string, args ...any) {
	if w.broken == "" {
		w.broken = promise + " is broken: " + fmt.Sprintf(format, args...)
	}
}

func (w *walk) tell(words ...any) {
	if w.story != nil {
		*w.story = append(*w.story, fmt.Sprintln(words...))
	}
}

// CheckPosts searches until it has visited every state or found a failure.
func CheckPosts(c PostConfig) (r Result) {
	p := newPools(c)
	states, parents := []life{p.first()}, []int{0}
	seen := map[life]struct{}{states[0]: {}}
	for i := 0; i < len(states) && r.Failure == ""; i++ {
		for _, step := range append(p.steps(states[i]), (*walk).turnTimely) {
			w := walk{pools: p, life: states[i]}
			if step(&w); w.broken != "" {
				r.Failure = w.broken + "\n" + p.story(states, parents, i, step)
				break
			}
			if _, ok := seen[w.life]; !ok {
				seen[w.life], states, parents = struct{}{}, append(states, w.life), append(parents, i)
			}
		}
	}
	r.States, r.Locals, r.Runs = len(states), len(p.states), len(p.outcomes)
	return r
}

// story describes the steps that lead to a state, and one more.
func (p *pools) story(states []life, parents []int, index int, last func(*walk)) string {
	var lines []string
	last(&walk{pools: p, life: states[index], story: &lines})
	for ; index != 0; index = parents[index] {
		for _, step := range p.steps(states[parents[index]]) {
			w := walk{pools: p, life: states[parents[index]], story: new([]string)}
			if step(&w); w.life == states[index] {
				lines = append(*w.story, lines...)
				break
			}
		}
	}
	return strings.Join(lines, "")
}

// steps returns all that can happen next while the network is not timely.
func (p *pools) steps(at life) (steps []func(*walk)) {
	add := func(possible bool, step func(*walk)) {
		if possible {
			steps = append(steps, step)
		}
	}
	mayFail := int(at.faults) < p.Faults
	add(int(at.posted) < len(p.Requests), (*walk).post)
	add(int(at.waited) < len(p.Waits), func(w *walk) { w.waited++; w.wait(p.Waits[at.waited]) })
	add(int(at.stalls) < p.Stalls, (*walk).stall)
	for i, c := range at.clients {
		add(mayFail && c.waits, func(w *walk) { w.faults++; w.giveUp(i) })
	}
	for n, node := range at.nodes[:1+p.Gateways] {
		add(node.tip != at.tip, func(w *walk) { w.takeBlock(n, false) })
		add(node.tip.height+1 < at.tip.height, func(w *walk) { w.takeBlock(n, true) })
	}
	for s, inFlight := range at.inFlight[:p.Gateways] {
		add(inFlight != "", func(w *walk) { w.deliver(s) })
		add(mayFail && inFlight != "", func(w *walk) { w.faults++; w.refuse(s) })
		add(mayFail, func(w *walk) { w.faults++; w.disconnect(s, false) })
		add(mayFail, func(w *walk) { w.faults++; w.disconnect(s, true) })
	}
	if at.tip.height < p.Blocks {
		for _, blobs := range subsets(p.allowed(at)) {
			add(true, func(w *walk) { w.commit(blobs) })
		}
	}
	return steps
}

func subsets(letters string) []string {
	all := []string{""}
	for _, letter := range letters {
		for _, subset := range all {
			all = append(all, subset+string(letter))
		}
	}
	return all
}

// allowed returns the blobs that validators would accept in a block now, given any signature that the follower has let out.
func (p *pools) allowed(at life) (letters string) {
	for _, letter := range alphabet {
		for _, m := range at.left {
			if p.allows(at, p.messages[m].signed, letter) {
				letters += string(letter)
				break
			}
		}
	}
	return letters
}

func (p *pools) allows(at life, signed chain.VerifiedPost, letter rune) bool {
	last := at.tip.newestWith(letter)
	return signed.ValidAt(p.net.ElapsedAt(at.tip.anchor, at.clock)) && slices.Contains(signed.Refs(), refOf(letter)) &&
		(last == nil || !p.net.IsRepeat(signed.Time(), last.anchor.Elapsed))
}

// isRequested reports whether a request for a blob, which was not refused for good, has come at some time or since.
func (w *walk) isRequested(letter rune, since chain.Time) bool {
	for i, c := range w.clients[:w.posted] {
		if !c.refused && c.arrived >= since && strings.ContainsRune(w.Requests[i].Blobs, letter) {
			return true
		}
	}
	return false
}

func (w *walk) commit(blobs string) {
	w.tell("block", w.tip.height+1, "has", []string{blobs})
	for _, letter := range blobs {
		if last := w.tip.newestWith(letter); last != nil && !w.isRequested(letter, last.anchor.Time.Add(w.net.RetryWindow())) {
			w.breaks("one slot", "%c takes another, although nobody has posted it since its retry window", letter)
		}
	}
	w.tip = w.extend(w.tip, w.clock, blobs)
}

func (w *walk) post() {
	i := int(w.posted)
	w.tell("client", i, "posts", w.Requests[i])
	w.posted, w.clients[i] = w.posted+1, client{arrived: w.clock, waits: true}
	w.apply(0, poolEvent{kind: submits, index: i})
}

func (w *walk) giveUp(i int) {
	w.tell("client", i, "gives up")
	w.clients[i].waits = false
	w.apply(0, poolEvent{kind: forgets, index: i})
}

func (w *walk) stall() {
	w.tell("the follower sends its clients away")
	w.stalls++
	if w.apply(0, poolEvent{kind: dismisses}); w.anybodyWaits() {
		w.breaks("no post forgotten", "a client still waits although the chain has stalled")
	}
}

func (w *walk) anybodyWaits() bool {
	return slices.ContainsFunc(w.clients[:], func(c client) bool { return c.waits })
}

func (w *walk) wait(d time.Duration) {
	w.tell(d, "pass")
	w.clock = w.clock.Add(d)
	w.apply(0, poolEvent{kind: wakes})
}

func (w *walk) takeBlock(n int, knowsOfMore bool) *outcome {
	next := w.tip
	for next.parent != w.nodes[n].tip {
		next = next.parent
	}
	w.tell("node", n, "takes block", next.height, "and knows of more:", knowsOfMore)
	return w.apply(n, poolEvent{kind: commits, block: next, knowsOfMore: knowsOfMore})
}

func (w *walk) deliver(s int) {
	m := w.inFlight[s].take()
	w.tell("node", 1+s, "gets", w.messages[m])
	w.excused = w.excused || w.nodes[1+s].tip.height < w.nodes[0].tip.height
	w.apply(1+s, poolEvent{kind: adopts, index: m})
}

func (w *walk) refuse(s int) {
	m := w.inFlight[s].take()
	w.tell("node", 1+s, "refuses", w.messages[m])
	w.apply(0, poolEvent{kind: isRefused, index: m, gateway: s})
}

// disconnect starts a new session with a gateway, which may have lost its pool, or be another validator.
func (w *walk) disconnect(s int, empty bool) {
	w.tell("node", 1+s, "has a new session, and an empty pool:", empty)
	if w.inFlight[s] = ""; empty {
		w.nodes[1+s] = w.empty(1+s, w.nodes[1+s].tip)
	}
	w.apply(0, poolEvent{kind: disconnects, gateway: s})
}

// apply gives an event to a node, and checks what the follower then tells its clients and its gateways.
func (w *walk) apply(n int, e poolEvent) *outcome {
	e.to, e.clock = w.nodes[n], w.clock
	o := w.run(e)
	w.nodes[n] = o.to
	for _, a := range o.answers {
		w.checkAnswer(a)
	}
	for s, sent := range o.handed {
		for _, m := range sent {
			w.tell("    the follower hands node", 1+s, w.messages[m])
			w.inFlight[s], w.left = w.inFlight[s]+handed(m), w.left.with(m)
		}
	}
	if len(o.answers) > 0 || o.handed != [mostGateways]handed{} {
		w.checkRefusals()
	}
	return o
}

func (w *walk) checkAnswer(a pool.Answer) {
	w.tell("    client", a.Client, "gets", len(a.Receipts), "receipts, and the error", a.Err)
	c, letters := &w.clients[a.Client], w.Requests[a.Client].Blobs
	if !c.waits {
		w.breaks("one answer", "client %d no longer waits", a.Client)
	}
	c.waits = false
	c.refused = slices.ContainsFunc([]error{pool.ErrInvalid, pool.ErrForbidden, pool.ErrMisdated, pool.ErrOverloaded}, func(final error) bool { return errors.Is(a.Err, final) })
	if a.Err != nil {
		return
	}
	if !slices.EqualFunc(a.Receipts, []rune(letters), func(r chain.Receipt, letter rune) bool {
		block := w.nodes[0].tip
		for block.height > int(r.Height) {
			block = block.parent
		}
		index := strings.IndexRune(block.blobs, letter)
		return index >= 0 && r == w.net.Receipt(block.header, index) && c.arrived < block.anchor.Time.Add(w.net.RetryWindow())
	}) {
		w.breaks("true receipts", "client %d has one that is false, or from before its retry window", a.Client)
	}
}

func (w *walk) checkRefusals() {
	for _, m := range w.left {
		for _, letter := range w.messages[m].blobs {
			if !w.isRequested(letter, 0) {
				w.breaks("final refusal", "%c has left the follower", letter)
			}
		}
	}
}

// turnTimely plays on with honest proposers and no delay, and then returns to where it was.
func (w *walk) turnTimely() {
	defer func(before life) { w.life = before }(w.life)
	w.tell("THE NETWORK TURNS TIMELY")
	w.settle()
	for blocks := 0; w.broken == "" && w.anybodyWaits(); blocks++ {
		if blocks == timelyBlocks {
			w.breaks("no post forgotten", "a client still waits after %d honest blocks", blocks)
		}
		w.wait(time.Second)
		w.settle()
		w.commit(w.honestBlock())
		w.settle()
	}
	if w.broken != "" {
		return
	}
	if w.stalls > 0 { // The time for which a post is held begins with the first block after the stall.
		w.commit("")
		w.settle()
	}
	w.wait(2 * w.net.PostLifetime())
	w.commit("")
	w.settle()
	for n, node := range w.nodes[:1+w.Gateways] {
		if node.pool.Blobs() > 0 {
			w.breaks("no post kept for ever", "node %d still has one when all signatures have ended", n)
		}
	}
}

// settle has every node take all blocks, and the gateways all posts. A follower that doubts its gateways gets new ones.
func (w *walk) settle() {
	for n := w.Gateways; n >= 0; n-- {
		for w.nodes[n].tip != w.tip {
			w.takeBlock(n, w.nodes[n].tip != w.tip.parent)
		}
	}
	if w.excused && w.apply(0, poolEvent{kind: doubts}).buried {
		w.disconnect(0, true)
	}
	for s := range w.Gateways {
		for w.inFlight[s] != "" {
			w.deliver(s)
		}
	}
}

// honestBlock returns the blobs of the gateways' foremost posts, each post whole.
func (w *walk) honestBlock() (blobs string) {
	for s := range w.Gateways {
		for _, m := range w.apply(1+s, poolEvent{kind: offers}).offered {
			offer := w.messages[m]
			if strings.ContainsFunc(offer.blobs, func(letter rune) bool { return !w.allows(w.life, offer.signed, letter) }) {
				w.breaks("one slot", "node %d offers %v, which no block may hold", 1+s, offer)
			}
			if !strings.ContainsAny(blobs, offer.blobs) {
				blobs += offer.blobs
			}
		}
	}
	return blobs
}
