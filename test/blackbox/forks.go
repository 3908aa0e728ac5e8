//go:build linux

package main

// In these phases a third of the power loses its disks, or blocks are given up. The checks know one chain, so the blocks
// that will be given up are made by nodes that are hidden from the clients. To the checks such a node is down.

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

// forkExit is the exit code of a node that has seen two branches.
const forkExit = 7

// third takes the disks of four to six validators at once, under load, and if it can in a round after the first.
func (r *run) third(dice *rand.Rand) {
	defer r.mix()()
	victims := shuffled(dice, r.nodes[:validators])[:validators-quorum+1+dice.IntN(3)]
	over := r.span("fault", "recovery")
	thaw := r.failAll("pause", victims...)
	sleep(0.05)
	for _, n := range victims {
		n.snapshot()
	}
	r.links.extra.Store(int64(time.Second))
	thaw()
	until(15*time.Second, func() bool { return victims[0].status.Load().Status.Round > 0 })
	sleep(2 * dice.Float64())
	for _, n := range victims {
		n.process.Process.Signal(syscall.SIGSTOP)
	}
	restart := r.failAll("kill", victims...)
	r.readSigningLogs()
	for _, n := range victims {
		r.alter(chosen(dice, []string{"wipe", "restore"}), n)
	}
	r.links.extra.Store(0)
	sleep(2)
	l := &Line{Kind: "operator", What: "restore", Tag: "third", Height: r.highest(), T0: r.now()}
	restart()
	r.revive(l, victims)
	over()
	r.settle(r.nodes...)
}

// hiddenAPI is where a hidden node serves, which no client knows.
func (n *node) hiddenAPI() string { return strings.Replace(n.API, "127.0.0.1", "127.0.0.2", 1) }

// startHidden starts a node that may end by itself. The function that it returns kills it, and lets clients reach its next process.
func (r *run) startHidden(n *node) (end func()) {
	move := func(from, to string) {
		listen := strings.NewReplacer("http://", "listen = '")
		n.configure(func(text string) string { return strings.Replace(text, listen.Replace(from), listen.Replace(to), 1) })
	}
	move(n.API, n.hiddenAPI())
	r.startMortal(n, true)
	return func() {
		r.endNode(n, syscall.SIGKILL)
		move(n.hiddenAPI(), n.API)
	}
}

// askHidden makes a request that is not recorded.
func (r *run) askHidden(n *node, path string, body []byte) []byte {
	return r.ask(new(Line), &node{API: n.hiddenAPI()}, path, body, nil, 3*time.Second)
}

// branch is what hidden nodes have committed.
type branch struct {
	blobs  [][]byte
	frames []frame
	ghost  ghost
	place  Receipt // of the last of the blobs
	height uint64
	ends   map[*node]func()
}

// branchOff starts some nodes hidden, and has them commit a few blobs.
func (r *run) branchOff(nodes []*node, blobs int) *branch {
	b := &branch{ends: map[*node]func(){}}
	for _, n := range nodes {
		b.ends[n] = r.startHidden(n)
	}
	if !until(deadline*time.Second, func() bool {
		if blob := fresh(1000); json.Unmarshal(r.askHidden(oneOf(nodes...), "/v1/namespaces/alpha/blobs", blob), &b.place) == nil {
			b.blobs, b.height = append(b.blobs, blob), b.place.Height
		} else {
			r.resumeHidden(oneOf(nodes...))
		}
		return len(b.blobs) >= blobs
	}) {
		must(fmt.Errorf("the hidden nodes saved %d blobs of %d in a minute; see their logs", len(b.blobs), blobs))
	}
	r.putHidden(nodes, b)
	b.ghost = r.appendHidden(nodes)
	sleep(1) // All have the last of those blocks.
	return b
}

// resumeHidden is an operator who lets restored validators go on without those that have the chain.
func (r *run) resumeHidden(n *node) {
	var status Status
	if json.Unmarshal(r.askHidden(n, "/v1/status", nil), &status); status.Wait != nil {
		r.runResume(new(Line), n.hiddenAPI(), 5*time.Second)
	}
}

// disown asks every node for the blobs and frames of a branch that was given up, and posts the frames and every other blob again.
func (r *run) disown(b *branch) {
	defer r.mendPointers(b.frames)
	r.haunt(b.ghost)
	for i, blob := range b.blobs {
		for _, n := range r.nodes {
			r.busy.Go(func() { r.read(n, &Line{What: oneOf("hash", "receipt"), Key: sum(blob)}) })
		}
		if i%2 == 0 {
			r.busy.Go(func() {
				sleep(1)
				r.try(&post{route: "blob", ns: "alpha", blobs: [][]byte{blob}, client: int(r.clients.Add(1))}, r.pick(), 8*time.Second)
			})
		}
	}
}

// order gives every node a signed order that keeps the highest block of some stopped nodes. It returns that block's height.
func (r *run) order(holders []*node) uint64 {
	args := []string{"order", "--operator-key", r.file("operator.key"), "--output", r.file("order.json")}
	for _, n := range holders {
		args = append(args, "--home", n.Home)
	}
	r.earlierOrder, _ = os.ReadFile(r.file("order.json"))
	r.mustRun(args...)
	var order struct{ Era, Height uint64 }
	text := []byte(readFile(r.file("order.json")))
	must(json.Unmarshal(text, &order))
	r.era = order.Era
	r.hasOrder.Store(true)
	r.add(&Line{Kind: "order", Height: order.Height})
	for _, n := range r.nodes {
		must(os.WriteFile(filepath.Join(n.Home, "order.json"), text, 0o644))
	}
	return order.Height
}

// forkStop waits for a node to end, and records its exit code.
func (r *run) forkStop(n *node, tag string, patience time.Duration) *Line {
	l := &Line{Kind: "operator", What: "forkstop", Node: n.Name, Tag: tag, Code: -1, T0: r.now()}
	if until(patience, n.hasExited) {
		l.Code = n.process.ProcessState.ExitCode()
	}
	return r.add(l)
}

func (n *node) hasExited() bool {
	select {
	case <-n.exited:
		return true
	default:
		return false
	}
}

// overlook starts a node that has the order and has kept the blocks that were given up. It must stop, and serve none of their blobs.
func (r *run) overlook(n *node, b *branch) {
	defer r.startHidden(n)()
	l := &Line{Kind: "operator", What: "overlooked", Node: n.Name, T0: r.now()}
	until(deadline*time.Second, func() bool {
		if data := r.askHidden(n, "/v1/blobs/"+sum(b.blobs[0]), nil); data != nil {
			l.Got = sum(data)
		}
		return n.hasExited()
	})
	r.add(l)
	r.forkStop(n, "overlooked", 0)
}

// mislead starts a node that has the blocks which were given up, cut off and without the last order.
// The commands and a proxy then read one of those blocks by its height, from that node alone and from it before two others.
func (r *run) mislead(n *node, b *branch) {
	order := filepath.Join(n.Home, "order.json")
	if must(os.Rename(order, order+".aside")); r.earlierOrder != nil {
		must(os.WriteFile(order, r.earlierOrder, 0o644))
	}
	heal, end := r.fail("cut", n), r.startHidden(n)
	defer func() { end(); heal(); must(os.Rename(order+".aside", order)) }()
	if !until(deadline*time.Second, func() bool {
		return r.askHidden(n, fmt.Sprint("/v1/blocks/", b.place.Height, "?stale=true"), nil) != nil
	}) {
		must(fmt.Errorf("%s does not serve the blocks that were given up; see its log", n.Name))
	}
	unasked := &Line{Kind: "unasked", Height: b.place.Height}
	r.ask(unasked, &node{Name: n.Name, API: n.hiddenAPI()}, fmt.Sprint("/v1/blocks/", b.place.Height), nil, nil, 8*time.Second)
	r.add(unasked)
	var all sync.WaitGroup
	stale := &node{Name: n.Name, API: n.hiddenAPI()}
	for _, nodes := range [][]*node{{stale}, {stale, r.nodes[0], r.nodes[1]}} {
		all.Go(func() {
			r.commandGet(nodes, &Line{What: "place", Height: b.place.Height, Index: b.place.Index, Tag: "misled"}, "--timeout", "4s")
		})
		all.Go(func() { r.misleadProxy(nodes, b.place.Height) })
		all.Go(func() {
			l := &Line{Kind: "read", What: "block", Height: b.place.Height, Tag: "misled"}
			l.noteBlock(r.command(l, nodes, nil, "watch", "--from", fmt.Sprint(l.Height), "--count", "1", "--json", "--timeout", "4s"))
			r.add(l)
		})
	}
	all.Wait()
}

// dropStore takes the blocks from a node that is down, and leaves it its signing log.
func (r *run) dropStore(n *node) {
	r.add(&Line{Kind: "disk", What: "wipe", Node: n.Name, Detail: "lost store"})
	must(os.RemoveAll(n.data("store")))
}

// giveUp loses the newest blocks on every node but one, which turns up later, and follows the runbook's "Giving up blocks".
// Some validators remember their votes for those blocks.
func (r *run) giveUp(dice *rand.Rand) { r.giveUpAfter(dice, func(*branch) {}) }

// replay gives up blocks that have changed the registry. A stranger then posts that registry at every node.
func (r *run) replay(dice *rand.Rand) {
	var signed []byte
	r.giveUpAfter(dice, func(b *branch) {
		n, registry := r.nodes[0], struct{ Hash string }{}
		must(json.Unmarshal([]byte(r.mustRun("namespace", "set", "abandoned", "--share", "0", "--writer", r.Keys[0], "--json",
			"--operator-key", r.file("operator.key"), "--genesis", r.file("genesis.json"), "--node", n.hiddenAPI())), &registry))
		if signed = r.askHidden(n, "/v1/blobs/"+registry.Hash, nil); signed == nil {
			must(errors.New("a hidden node does not serve the registry that it has committed"))
		}
		must(json.Unmarshal(r.askHidden(n, "/v1/status", nil), &struct{ Height *uint64 }{&b.height}))
	})
	var all sync.WaitGroup
	for _, n := range r.nodes {
		all.Go(func() {
			r.try(&post{route: "registry", ns: "_registry", blobs: [][]byte{signed}, bad: "abandoned"}, n, 8*time.Second)
		})
	}
	all.Wait()
	r.settle(r.nodes...)
}

// repeal gives up blocks that have announced a charter with larger blocks, and on half of the seeds have gone on under it.
func (r *run) repeal(dice *rand.Rand) {
	r.giveUpAfter(dice, func(b *branch) {
		n, c := r.nodes[0], r.draft()
		govern := func(args ...string) string {
			return r.mustRun(slices.Concat([]string{"charter"}, args, []string{"--genesis", r.file("genesis.json"), "--node", n.hiddenAPI()})...)
		}
		var proposal struct{ ID string }
		must(json.Unmarshal([]byte(govern("propose", "--json", "--operator-key", r.file("operator.key"),
			"--set", fmt.Sprint("max_blobs=", c.MaxBlobs+1), "--set", fmt.Sprint("block_bytes=", c.BlockBytes+maxBlobSize))), &proposal))
		var all sync.WaitGroup
		for _, member := range shuffled(dice, r.members(true))[:quorum] {
			all.Go(func() { govern("approve", proposal.ID, "--yes", "--home", member.keyHome()) })
		}
		all.Wait()
		governs := dice.IntN(2) == 0
		if !until((charterWait+deadline)*time.Second, func() bool {
			var tip Block
			if json.Unmarshal(r.askHidden(n, "/v1/namespaces/alpha/blobs", fresh(1000)), &b.place) != nil ||
				json.Unmarshal(r.askHidden(n, fmt.Sprint("/v1/blocks/", b.place.Height), nil), &tip) != nil {
				return false
			}
			b.height = tip.Height
			return tip.Charter.InForce != c.ID || !governs && tip.Charter.Wait > 0
		}) {
			must(errors.New("the hidden nodes did not change the charter; see their logs"))
		}
		sleep(1) // All have the last of those blocks.
	})
}

// straddle gives up blocks while `barge post` is halfway through a payload in them, and `barge watch` has read them.
func (r *run) straddle(dice *rand.Rand) {
	var commands sync.WaitGroup
	n := r.nodes[dice.IntN(validators)]
	nodes := []*node{n, {API: n.hiddenAPI()}}
	r.giveUpAfter(dice, func(b *branch) {
		commands.Go(func() {
			l := &Line{Kind: "operator", What: "watch"}
			r.command(l, nodes, nil, "watch", "--from", fmt.Sprint(b.height), "--timeout", "90s")
			r.add(l)
		})
		commands.Go(func() {
			r.commandPost(&post{route: "payload", ns: "delta", blobs: [][]byte{fresh(4 << 20)}}, nodes, "--timeout", "90s")
		})
		if !until(deadline*time.Second, func() bool {
			var list struct{ Receipts []Receipt }
			json.Unmarshal(r.askHidden(n, fmt.Sprint("/v1/namespaces/delta/blobs?from=", b.height), nil), &list)
			return len(list.Receipts) >= 3*maxBlobs
		}) {
			must(errors.New("the hidden nodes saved no half of a payload in a minute; see their logs"))
		}
	})
	commands.Wait()
}

// laggard gives up blocks. A validator and a follower then return cut off, on disks from some blocks below the one that the order names.
func (r *run) laggard(dice *rand.Rand) {
	victims := []*node{chosen(dice, r.nodes[:validators]), chosen(dice, r.nodes[validators:])}
	stop := r.mix()
	sleep(3)
	restart := r.failAll("stop", victims...)
	for _, n := range victims {
		n.snapshot()
		must(os.Rename(n.backup(), n.backup()+".older"))
	}
	restart()
	r.settle(victims...)
	stop()
	r.giveUp(dice)

	defer r.mix()()
	var all sync.WaitGroup
	for _, n := range victims {
		must(errors.Join(os.RemoveAll(n.backup()), os.Rename(n.backup()+".older", n.backup())))
		all.Go(func() { r.returnCutOff("restore", n, 5) })
	}
	all.Wait()
	r.settle(r.nodes...)
}

// giveUpAfter is giveUp, with something more that happens in the blocks that will be given up.
func (r *run) giveUpAfter(dice *rand.Rand, hidden func(*branch)) {
	stop := r.mix()
	sleep(3)
	stop()
	over, late := r.span("fault", "recovery"), r.follower(dice.IntN(followers))
	others := filter(r.nodes, func(n *node) bool { return n != late })
	restartLate, restart := r.fail("stop", late), r.failAll("stop", others...)
	for _, n := range r.nodes {
		n.snapshot()
	}
	b := r.branchOff(r.nodes, 2+dice.IntN(4))
	hidden(b)
	for _, n := range r.nodes {
		b.ends[n]()
	}
	r.readSigningLogs()
	for _, n := range others {
		if dice.IntN(3) == 0 {
			n.restore("store")
		} else {
			r.alter("restore", n)
		}
	}
	height := r.order(others)
	l := &Line{Kind: "operator", What: "restore", Tag: "giveup", Height: height, T0: r.now()}
	restart()
	r.revive(l, r.nodes[:validators])
	over()
	defer r.mix()()
	r.mislead(late, b)
	r.overlook(late, b)
	r.dropStore(late)
	restartLate()
	if change, ok := r.registries.drawSuch(func(p *post) bool { return p.bad == "" }); ok {
		until(10*time.Second, func() bool { return r.try(change, late, 8*time.Second).Code != 0 })
	}
	r.disown(b)
	r.settle(r.nodes...)
}

// fork restores a quorum where no holder of the chain reaches it, lets the branches meet, and follows the runbook's "A fork" back to the first.
// Of the abandoned branch one validator is rewound, one follower keeps its store, and another gets the order only from its peers.
func (r *run) fork(dice *rand.Rand) {
	stop := r.mix()
	settled, _ := filepath.Glob(r.file("*/data/fork-*.json"))
	restored, strays := shuffled(dice, r.nodes[:validators])[:quorum], shuffled(dice, r.nodes[validators:])[:2]
	astray := slices.Concat(restored, strays)
	holders := filter(r.nodes, func(n *node) bool { return !slices.Contains(astray, n) })
	staged := &Line{Kind: "fork", Height: r.tip.Load().Height - 1, Era: r.era}
	restart := r.failAll("stop", astray...)
	for _, n := range astray {
		n.snapshot()
	}
	restart()
	r.settle(r.nodes...)
	sleep(2 + 6*dice.Float64())
	stop()

	over, starts := r.span("fault", "recovery"), map[*node]func(){}
	for _, n := range astray {
		starts[n] = r.fail("kill", n)
		staged.Astray = append(staged.Astray, n.Name)
	}
	meet := r.failAll("apart", holders...)
	for _, n := range astray {
		r.alter("restore", n)
		r.reboot(n) // Its mark would show the later blocks, and refuse barge resume.
	}
	staged.T0 = r.now()
	b := r.branchOff(astray, 2+dice.IntN(10))
	for _, n := range strays { // They miss the news.
		b.ends[n]()
	}
	for _, n := range holders {
		n.ending.Store(true)
		down := &Line{Kind: "fault", What: "stop", Node: n.Name, Detail: "fork", T0: r.now()}
		starts[n] = func() { r.add(down); r.startNode(n) }
	}
	meet()
	r.noticeFork(slices.Concat(holders, restored), settled)
	for _, n := range restored {
		b.ends[n]()
	}
	for _, n := range holders {
		r.endNode(n, syscall.SIGKILL)
	}

	height := r.order(holders)
	must(os.Remove(filepath.Join(strays[1].Home, "order.json")))
	for _, n := range r.nodes {
		must(os.RemoveAll(n.data("evidence.jsonl")))
	}
	r.add(staged)
	r.mustRun("rewind", "--home", restored[0].Home)
	for _, n := range restored[1:] {
		r.dropStore(n)
	}
	for _, n := range holders {
		starts[n]()
	}
	r.resume(&Line{Kind: "operator", What: "restore", Tag: "fork", Height: height}, restored, starts)
	over()

	defer r.mix()()
	r.overlook(strays[0], b)
	end := r.startHidden(strays[1]) // If it stops or misleads another node, the usual checks say so.
	sleep(5)
	end()
	for _, n := range strays {
		r.dropStore(n)
		starts[n]()
	}
	r.disown(b)
	r.settle(r.nodes...)
}

// noticeFork waits until one of some nodes has stopped. It checks the evidence of each that stops with it, and tries to start it again.
// The evidence of earlier phases, which an order has settled, does not count.
func (r *run) noticeFork(nodes []*node, settled []string) {
	until(deadline*time.Second, func() bool { return slices.ContainsFunc(nodes, (*node).hasExited) })
	sleep(3)
	stopped := filter(nodes, (*node).hasExited)
	if len(stopped) == 0 {
		r.forkStop(nodes[0], "met", 0)
	}
	for _, n := range stopped {
		r.forkStop(n, "met", 0)
		l := &Line{Kind: "operator", What: "evidence", Node: n.Name, Code: -1, T0: r.now()}
		files, _ := filepath.Glob(n.data("fork-*.json"))
		if files = filter(files, func(path string) bool { return !slices.Contains(settled, path) }); len(files) > 0 {
			r.runOperator(l, time.Minute, "evidence", files[0], "--genesis", r.file("genesis.json"))
		}
		r.add(l)
		r.startMortal(n, true)
		r.forkStop(n, "again", 10*time.Second)
	}
}

// staged reports whether a position is one at which a phase had a restored quorum build a second branch. It then signs twice, which is bug 5004.
func (v *verdict) staged(at Position) bool {
	return slices.ContainsFunc(v.of["fork"], func(l *Line) bool {
		return at.Era == l.Era && at.Height > l.Height && slices.Contains(l.Astray, v.Nodes[at.Signer])
	})
}
