//go:build linux

package main

// These phases have nodes that keep blobs for longer, disks that lose a part, and an operator who follows the runbook.

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

// twice has two outages in a row amid a flood, and restarts a rollup's node between them.
func (r *run) twice(dice *rand.Rand) {
	defer r.flood()()
	defer r.rollups(always(r.follower(3)), always(r.follower(4)))()
	sleep(2)
	r.outage(dice, 16, 0)()
	r.settle(r.nodes...)
	r.fail("stop", r.follower(3+dice.IntN(2)))()
	r.outage(dice, 16, 0)()
	r.settle(r.nodes...)
	r.timely("backlog", 20)
}

// rots are the ways in which a disk loses a part. To the checks each is one of the changes that alter makes, or none that excuses anything.
var rots = []struct {
	name, what string
	damage     bool // whether `barge verify` must find it
	do         func(*node)
}{
	{"lost signing log", "unsign", false, func(n *node) { must(errors.Join(os.RemoveAll(n.data("signing.log")), os.RemoveAll(n.signingCopy()))) }},
	{"damaged signing log", "unsign", false, func(n *node) { flip(n.data("signing.log")); flip(n.signingCopy()) }},
	{"old signing log", "unsign", false, func(n *node) {
		must(os.WriteFile(n.data("signing.log"), []byte(readFile(filepath.Join(n.backup(), "signing.log"))), 0o600))
		n.restoreSigningCopy()
	}},
	{"lost store", "wipe", false, func(n *node) { must(os.RemoveAll(n.data("store"))) }},
	{"old store", "restore", false, func(n *node) { n.restore("store") }},
	{"old index", "unindex", true, func(n *node) { n.restore("store", "index") }},
	{"lost catalog", "uncatalog", true, func(n *node) { n.eachBlobFile("*.cat", os.Remove) }},
	{"lost segments", "flip", true, func(n *node) { n.eachBlobFile("*.seg", os.Remove) }},
	{"short segments", "flip", true, func(n *node) { n.eachBlobFile("*.seg", func(path string) error { return os.Truncate(path, 100) }) }},
}

func (n *node) restore(parts ...string) {
	must(errors.Join(os.RemoveAll(n.data(parts...)), os.CopyFS(n.data(parts...), os.DirFS(filepath.Join(n.backup(), filepath.Join(parts...))))))
}

func (n *node) eachBlobFile(pattern string, do func(path string) error) {
	paths, _ := filepath.Glob(n.data("store", "blobs", pattern))
	for _, path := range paths {
		must(do(path))
	}
}

// roll restarts every node in turn as the runbook says, and takes a backup of each.
func (r *run) roll(*rand.Rand) {
	defer r.mix()()
	for _, n := range slices.Backward(r.nodes) {
		restart := r.fail("stop", n)
		r.verify(n, "sound")
		n.snapshot()
		restart()
		r.settle(n)
	}
}

// rot takes a part of the disk from nine validators, three at a time. `barge verify` looks at each before it starts.
func (r *run) rot(dice *rand.Rand) {
	defer r.mix()()
	var all sync.WaitGroup
	victims, deck := shuffled(dice, r.nodes[:validators]), shuffled(dice, rots)
	for lane := range 3 {
		dice := rand.New(rand.NewPCG(dice.Uint64(), 0))
		all.Go(func() {
			for i := lane; i < len(deck) && !r.gaveUp.Load(); i += 3 {
				n, rot := victims[i], deck[i]
				restart := r.fail("stop", n)
				n.snapshot()
				restart()
				r.settle(n)
				sleep(3)
				restart = r.fail("kill", n)
				r.add(&Line{Kind: "disk", What: rot.what, Node: n.Name, Detail: rot.name})
				rot.do(n)
				r.verify(n, map[bool]string{true: "damaged"}[rot.damage])
				switch dice.IntN(3) {
				case 0: // It returns where it reaches no peer.
					heal := r.fail("cut", n)
					restart()
					r.pester(n, heal, 4)
				case 1: // It dies again while it mends its disk.
					restart()
					sleep(0.1 + dice.Float64()/2)
					r.fail("kill", n)()
				default:
					restart()
				}
				r.settle(n)
			}
		})
	}
	all.Wait()
	r.settle(r.nodes...)
}

// full lets the disk that all nodes share fill up under load. They are started once while it is full, and again when there is room.
// A node may end by itself meanwhile, so to the checks each has been stopped. It is not known when the quorum goes, so no outage is recorded.
func (r *run) full(dice *rand.Rand) {
	defer r.mix()()
	homes := filepath.Dir(r.dir)
	resize := func(blocks uint64) {
		must(syscall.Mount("", homes, "", syscall.MS_REMOUNT, fmt.Sprint("nr_blocks=", blocks)))
	}
	var disk syscall.Statfs_t
	must(syscall.Statfs(homes, &disk))
	var faults []*Line
	for _, n := range r.nodes {
		n.faulty.Store(true)
		n.ending.Store(true)
		faults = append(faults, &Line{Kind: "fault", What: "stop", Node: n.Name, Detail: "full disk", T0: r.now()})
	}
	resize(disk.Blocks - disk.Bfree + 2048 + dice.Uint64N(4096)) // 8 to 24 MB are left.
	sleep(14)
	for _, n := range r.nodes {
		r.endNode(n, syscall.SIGKILL)
		r.startMortal(n, true)
	}
	sleep(6)
	for _, n := range r.nodes {
		r.endNode(n, syscall.SIGKILL)
	}
	resize(disk.Blocks)
	for i, n := range r.nodes {
		r.add(faults[i])
		r.startNode(n)
	}
	r.settle(r.nodes...)
}

// operate runs a command on a node's home, and records its exit code.
func (r *run) operate(l *Line, n *node, patience time.Duration, flags ...string) *Line {
	l.Kind, l.Node, l.T0 = "operator", n.Name, r.now()
	return r.runOperator(l, patience, append([]string{l.What, "--home", n.Home}, flags...)...)
}

func (r *run) runOperator(l *Line, patience time.Duration, args ...string) *Line {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	command := exec.CommandContext(ctx, r.barge, args...)
	output, _ := command.CombinedOutput()
	l.Code, l.Detail = command.ProcessState.ExitCode(), fmt.Sprintf("%.300s", output)
	return l
}

// verify runs `barge verify` at a node that is down. The tag says what the harness knows of its disk.
func (r *run) verify(n *node, tag string) {
	before := n.fingerprint()
	l := r.operate(&Line{What: "verify", Tag: tag, Sum: before}, n, time.Minute)
	l.Got = n.fingerprint()
	r.add(l)
}

func (n *node) fingerprint() string {
	hash := sha256.New()
	must(filepath.WalkDir(n.data(), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			if text := readFile(path); text != "" { // An empty file may be a lock.
				fmt.Fprint(hash, path, len(text), text)
			}
		}
		return err
	}))
	return fmt.Sprintf("%x", hash.Sum(nil))
}

// restoreMany puts a quorum or more back from backups, by the runbook's "Restoring many validators".
func (r *run) restoreMany(dice *rand.Rand) {
	stop := r.mix()
	restored := shuffled(dice, r.nodes[:validators])[:quorum+dice.IntN(validators-quorum+1)]
	for some := range slices.Chunk(restored, []int{2, validators}[dice.IntN(2)]) { // The backups are of several heights, or of one.
		restart := r.failAll("stop", some...)
		for _, n := range some {
			n.snapshot()
		}
		restart()
		r.settle(some...)
	}
	sleep(5)
	stop()

	starts := map[*node]func(){}
	for _, n := range restored {
		n.process.Process.Signal(syscall.SIGSTOP)
	}
	over := r.span("fault", "recovery")
	for _, n := range restored {
		starts[n] = r.fail("kill", n)
		r.alter("restore", n)
	}
	sleep(2)
	r.resume(&Line{Kind: "operator", What: "restore", Height: r.highest()}, restored, starts)
	over()
	defer r.mix()()
	r.settle(r.nodes...)
}

// highest returns the highest height that a node's last status has.
func (r *run) highest() (height uint64) {
	for _, n := range r.nodes {
		height = max(height, n.status.Load().Status.Height)
	}
	return height
}

// resume starts as many restored validators as make no quorum, and the others once those have the height that a line names.
func (r *run) resume(l *Line, restored []*node, starts map[*node]func()) {
	first := quorum - 1 - (validators - len(restored))
	l.T0 = r.now()
	for _, n := range restored[:first] {
		starts[n]()
	}
	caughtUp := until(deadline*time.Second, func() bool {
		return !slices.ContainsFunc(restored[:first], func(n *node) bool { s := n.status.Load(); return s.T0 < l.T0 || s.Status.Height < l.Height })
	})
	if !caughtUp {
		r.gaveUp.Store(true)
		l.Detail = "the first restored validators did not fetch the chain"
	}
	for _, n := range restored[first:] {
		starts[n]()
	}
	r.revive(l, restored)
}

// revive runs `barge recover`, with --force unless the status asks for it, at one validator after another that the quorum needs, until the chain has passed the height that a line names. It then records that line.
func (r *run) revive(l *Line, restored []*node) {
	moved := func() bool { return r.tip.Load().Height > l.Height+1 }
	for end := r.now() + 2*deadline; !until(3*time.Second, moved) && r.now() < end; {
		if i := slices.IndexFunc(restored, func(n *node) bool { return strings.Contains(n.status.Load().Status.Reason, "Lost signing records") }); i >= 0 {
			isForced := !strings.Contains(restored[i].status.Load().Status.Reason, "run barge recover:")
			r.add(r.operate(&Line{What: "recover"}, restored[i], deadline*time.Second, fmt.Sprint("--force=", isForced)))
		}
	}
	if !moved() {
		l.Detail = "the chain did not move"
	}
	r.add(l)
}

// expiredRead freezes the first node of a command that reads a blob which has expired.
func (r *run) expiredRead(dice *rand.Rand) {
	earliest := r.nodes[0].status.Load().Status.Earliest
	// The rollups' blobs are never posted again.
	c, ok := r.saved.drawSuch(func(c confirmed) bool { return c.Height+5 < earliest && slices.Contains(rollups, c.Namespace) })
	if !ok {
		return
	}
	var all sync.WaitGroup
	n := r.follower(dice.IntN(followers))
	thaw := r.fail("pause", n)
	r.compare(&all, []*node{n}, "expired", func(nodes []*node, client int, tag string) {
		r.commandGet(nodes, &Line{What: "hash", Key: c.Commitment, Client: client, Tag: tag})
	})
	sleep(8)
	thaw()
	all.Wait()
	r.settle(n)
}

// configure changes a text in a node's settings.
func (n *node) configure(change func(string) string) {
	path := filepath.Join(n.Home, "config.toml")
	must(os.WriteFile(path, []byte(change(readFile(path))), 0o644))
}

// keepers makes two archives and two nodes with storage.keep, which list each other. One of each is away for longer than the window, as are three ordinary nodes.
// Then each in turn loses its disk or a part of it, while another or all the others have failed. No later phase may take a keeper's disk, since nothing else has the old blobs.
func (r *run) keepers(dice *rand.Rand) {
	if r.Retention > deadline {
		return
	}
	defer r.mix()()
	some, others := shuffled(dice, r.nodes[2:validators]), shuffled(dice, r.nodes[validators:])
	archives, longer := []*node{some[0], others[0]}, []*node{some[1], others[1]}
	all := slices.Concat(archives, longer)
	for _, n := range all {
		restart := r.fail("stop", n)
		r.makeKeeper(n, slices.Contains(archives, n), all)
		n.snapshot()
		r.add(&Line{Kind: "keeps", Node: n.Name})
		restart()
		r.settle(n)
	}
	from := r.tip.Load().Height
	r.add(&Line{Kind: "kept", Height: from})
	r.kept, r.keptSince = all, from
	defer r.every(20, func() { r.readKept(all, from) })()
	defer r.every(3, func() { r.add(r.list(&Line{Kind: "probe", What: "all", NS: "beta"}, oneOf(all...), "")) })()

	away := []*node{chosen(dice, archives), chosen(dice, longer), some[2], others[2]}
	heals := []func(){r.fail("pause", others[3])}
	for _, n := range away {
		heals = append(heals, r.fail(chosen(dice, []string{"kill", "pause", "cut"}), n))
	}
	left, witness := r.tip.Load().Height, r.nodes[0]
	until(3*deadline*time.Second, func() bool { return witness.status.Load().Status.Earliest > left+25 }) // Its peers have pruned what follows.
	for _, heal := range heals {
		heal()
	}
	r.settle(r.nodes...)
	for _, n := range all {
		r.refilled(n, from)
	}

	losses := shuffled(dice, []string{"wipe", "wipe", "wipe", "restore", "restore", "unindex", "unindex", "flip"})
	for i, n := range slices.Concat(shuffled(dice, all), shuffled(dice, all)) {
		if r.gaveUp.Load() {
			return
		}
		twins := shuffled(dice, filter(all, func(other *node) bool { return other != n }))[:chosen(dice, []int{1, len(all) - 1})]
		heal := r.failAll(chosen(dice, []string{"kill", "pause", "cut"}), twins...)
		restart := r.fail("kill", n)
		if r.alter(losses[i], n); losses[i] == "flip" {
			n.eachBlobFile("*.old", os.Remove)
		}
		restart()
		if sleep(2 * dice.Float64()); dice.IntN(2) == 0 {
			r.fail("kill", n)()
		}
		sleep(6)
		heal()
		r.settle(all...)
		r.refilled(n, from)
	}
	r.settle(r.nodes...)
}

// makeKeeper sets a node to be an archive or to keep blobs for an hour, and lists the other keepers among its contacts.
func (r *run) makeKeeper(n *node, archive bool, keepers []*node) {
	n.configure(func(text string) string {
		if archive {
			text = strings.Replace(text, "archive = false", "archive = true", 1)
		} else {
			text = strings.Replace(text, "keep = '0s'", "keep = '1h'", 1)
		}
		for _, twin := range filter(keepers, func(twin *node) bool { return twin != n }) {
			key := fmt.Sprintf("key = '%s'\n", r.Keys[slices.Index(r.nodes, twin)])
			if !strings.Contains(text, key) {
				text += fmt.Sprintf("\n[[contacts]]\n%sname = '%s'\nregion = '%s'\naddress = '%s'\n", key, twin.Name, twin.Region, twin.P2P)
			}
			if twin.Role == "validator" {
				text = strings.Replace(text, key, key+"twin = true\n", 1)
			}
		}
		return text
	})
}

func chosen[T any](dice *rand.Rand, all []T) T { return all[dice.IntN(len(all))] }

// refilled waits until a node serves every block from a height on, and its blobs. Only then may another keeper lose its disk.
func (r *run) refilled(n *node, from uint64) { r.awaitBlocks(&Line{Kind: "refill"}, n, from) }

func (r *run) awaitBlocks(l *Line, n *node, from uint64) {
	l.Node, l.T0 = n.Name, r.now()
	end := time.Now().Add(deadline * time.Second)
	for height, top := from, r.tip.Load().Height; height <= top && l.Height == 0; height++ {
		if !until(time.Until(end), func() bool { return r.fetch(n, height, "") == 200 }) {
			l.Height = height
			r.gaveUp.Store(true)
		}
	}
	r.add(l)
}

// readKept asks a keeper for a blob that it is to keep, or runs `barge get` with a keeper among ordinary nodes.
func (r *run) readKept(keepers []*node, from uint64) {
	c, ok := r.saved.drawSuch(func(c confirmed) bool { return c.Height > from+deadline/4 && c.post.route != "registry" })
	if !ok {
		return
	}
	l, n := &Line{What: oneOf("hash", "place", "altda", "nitro"), NS: c.Namespace, Key: c.Commitment, Height: c.Height, Index: c.Index, Sum: c.sum}, oneOf(keepers...)
	if c.sum != "" {
		l.What = oneOf("payload", "altda", "nitro")
	}
	if (l.What == "hash" || l.What == "payload") && rand.IntN(5) == 0 {
		ordinary := filter(r.nodes, func(n *node) bool { return !slices.Contains(keepers, n) })
		i := rand.IntN(len(ordinary) - 1)
		l.Tag = "kept"
		r.commandGet([]*node{ordinary[i], ordinary[i+1], n}, l)
		return
	}
	r.read(n, l)
}
