//go:build linux

package main

import (
	"bufio"
	"cmp"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"
)

// run is a network that is being recorded.
type run struct {
	recorder
	Setup
	barge, dir, logs string
	memory           string // a folder of a tmpfs
	basePort         int
	nodes            []*node
	proxy            *node
	links            links
	writer, operator ed25519.PrivateKey
	era              uint64  // that of the last order
	earlierOrder     []byte  // the file of the one before it
	kept             []*node // the keepers, once there are any
	raised           []*node // those that became keepers later
	keptSince        uint64  // the height from which they have every blob

	tip                 atomic.Pointer[Block] // the highest that any node has served
	charters            atomic.Pointer[Charters]
	statements          sync.Map
	gaveUp              atomic.Bool
	hasOrder            atomic.Bool
	lateIsOpen          atomic.Bool // whether the nodes have been made writers of the namespace late
	clients             atomic.Int64
	busy                sync.WaitGroup // the clients that are at work
	saved               pile[confirmed]
	registries          pile[*post]
	attempted, appended pile[entry] // the records that appenders have made, and those with a receipt
}

func (r *run) file(name string) string { return filepath.Join(r.dir, name) }

// servers returns all that a rollup can ask: the nodes and the proxy.
func (r *run) servers() []*node { return append(slices.Clone(r.nodes), r.proxy) }

// record runs a network through some phases, with its homes in a folder and its ports from a base on.
func record(barge string, seed uint64, large bool, only []string, probing bool, homes, memory string, basePort int, path string) {
	file, err := os.Create(path)
	must(err)
	defer file.Close()
	r := &run{barge: barge, dir: homes, memory: memory, basePort: basePort, logs: filepath.Dir(path)}
	r.start, r.out = time.Now(), bufio.NewWriter(file)
	r.Setup = Setup{
		Seed: seed, Start: r.start, Large: large,
		Pace:      []string{"steady", "eager"}[seed%2],
		Retention: []float64{18 * 24 * 3600, 60}[seed/2%2],
		Flood:     []string{"single", "spread"}[seed/4%2],
		Shares:    map[string]float64{"acme": 2, "bolt": 1, "probe": 1.5, "cargo": 1, "greedy": 0.25, "late": 0, ordered: 0},
	}
	r.launch()
	stopReading := r.every(readsPerSecond, func() { r.readSomething(r.pick()) })
	stops := []func(){stopReading, r.follow(), r.followLog(), r.every(readsPerSecond/8, r.readProxied)}
	if probing {
		stops = append(stops, r.every(probesPerSecond, func() { r.probeSomething(r.pick()) }), r.followName())
		stops = append(stops, r.every(2, r.readSomeAttestation), r.every(1, func() { r.readCharter(r.pick()) }))
		go r.seekAttestations()
	}
	for _, name := range only {
		if phase := phases[slices.Index(phaseNames(), name)]; !r.gaveUp.Load() {
			fmt.Printf("%4.0f s  %s\n", r.now(), phase.name)
			phase.run(r, rand.New(rand.NewPCG(seed, phase.dice)))
		}
	}
	for _, stop := range stops {
		stop()
	}
	r.finish(probing)
	for _, n := range r.servers() {
		r.endNode(n, syscall.SIGKILL)
	}
}

// launch starts the nodes, and registers the namespaces.
func (r *run) launch() {
	var hosts []byte
	for i := range validators + followers {
		hosts = fmt.Appendf(hosts, "127.0.0.1 region-%d\n", i%3)
	}
	must(os.WriteFile(r.file("hosts"), hosts, 0o644))
	r.dir = r.file("net")
	blobs, size := r.limits()
	r.mustRun("init", "--dir", r.dir, "--max-blobs", fmt.Sprint(blobs), "--block-bytes", fmt.Sprint(size), "--hosts", r.file("../hosts"), "--open-posts", "--validators", fmt.Sprint(validators), "--followers", fmt.Sprint(followers),
		"--base-port", fmt.Sprint(r.basePort), "--pace", r.Pace, "--retention", fmt.Sprintf("%.0fs", r.Retention), "--commons", "closed")
	writer := strings.TrimSpace(r.mustRun("namespace", "keygen", r.file("writer.key")))
	r.writer, r.operator = readKey(r.file("writer.key")), readKey(r.file("operator.key"))
	must(json.Unmarshal([]byte(readFile(r.file("network.json"))), &struct{ Nodes *[]*node }{&r.nodes}))
	r.links.nodes = r.nodes
	for _, n := range r.nodes {
		n.Home = r.file(n.Home)
		must(os.Mkdir(n.backup(), 0o755))
		config := filepath.Join(n.Home, "config.toml")
		must(os.WriteFile(config, []byte(strings.Replace(readFile(config), "[p2p]", fmt.Sprintf("[p2p]\nproxy = '%s'", r.links.proxy(n)), 1)), 0o644))
		r.Nodes, r.Keys = append(r.Nodes, n.Name), append(r.Keys, fmt.Sprintf("%x", readKey(filepath.Join(n.Home, "node.key")).Public()))
		r.keepLog(n, filepath.Join(r.logs, n.Name+".log"))
		r.startNode(n)
	}
	genesis := struct {
		Hash *string `json:"genesis_hash"`
	}{&r.GenesisHash}
	if !until(deadline*time.Second, func() bool {
		return json.Unmarshal(r.ask(new(Line), r.nodes[0], "/v1/status", nil, nil, time.Second), &genesis) == nil
	}) {
		must(errors.New("the first node gives no status; see its log"))
	}
	first := new(Charter)
	must(json.Unmarshal([]byte(readFile(r.file("genesis.json"))), first))
	first.ID, first.BlockBytes, r.Charters = r.GenesisHash, size, Charters{first}
	for i, m := range first.Validators {
		first.Validators[i].Node, first.Validators[i].VotingKey = m.Name, m.Key
	}
	r.charters.Store(&r.Charters)
	r.add(&Line{Kind: "run", Setup: &r.Setup})
	r.tip.Store(new(Block))
	for _, n := range r.nodes {
		go r.watch(n)
		go r.sweep(n)
	}
	go r.watchMachine()
	go r.watchClock()
	go func() {
		for range time.Tick(300 * time.Millisecond) {
			r.readSigningLogs()
		}
	}()

	var namespaces []any
	for name, share := range r.Shares {
		writers := []string{writer}
		if name != "acme" && name != "late" {
			writers = append(writers, r.Keys...)
		}
		namespaces = append(namespaces, map[string]any{"name": name, "share": share, "writers": writers})
	}
	registry, _ := json.Marshal(map[string]any{"commons": "open", "namespaces": namespaces, "ordered": []string{ordered}})
	must(os.WriteFile(r.file("registry.json"), registry, 0o644))
	r.mustRun("namespace", "apply", r.file("registry.json"), "--operator-key", r.file("operator.key"), "--genesis", r.file("genesis.json"), "--node", r.nodes[0].API)
	r.settle(r.nodes...)
	r.settle(r.nodes...) // Every node now has the registry in force.
	r.proxy = r.startProxy("127.0.0.4", r.upstreams()...)
}

func (r *run) mustRun(args ...string) string {
	var complaint strings.Builder
	command := exec.Command(r.barge, args...)
	command.Stderr = &complaint
	output, err := command.Output()
	if err != nil {
		must(fmt.Errorf("barge %s: %w: %s", args[0], err, &complaint))
	}
	return string(output)
}

func readFile(path string) string {
	text, err := os.ReadFile(path)
	must(err)
	return string(text)
}

func readKey(path string) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(unhex(strings.TrimSpace(readFile(path))))
}

// watch records a node's status ten times a second, and more often just after a start.
func (r *run) watch(n *node) {
	for answers := 0; ; {
		if answers++; !r.askStatus(n) {
			answers = 0
		}
		if time.Sleep(5 * time.Millisecond); answers > 20 {
			time.Sleep(95 * time.Millisecond)
		}
	}
}

// askStatus records a node's status, and reports whether it gave one.
func (r *run) askStatus(n *node) bool {
	l := &Line{Kind: "status"}
	if json.Unmarshal(r.ask(l, n, "/v1/status", nil, nil, 2*time.Second), &l.Status) != nil {
		return false
	}
	l.Cache = ""
	title := *cmp.Or(n.title.Load(), &n.Name)
	l.Member = slices.ContainsFunc(r.charters.Load().at(l.Status.Height+1).Validators, func(m Member) bool { return m.Name == title })
	n.status.Store(r.add(l))
	return true
}

// sweep asks a node for every block that it reports and for all its blobs, and after a restart for the last twenty again.
func (r *run) sweep(n *node) {
	for next, life := uint64(1), int64(1); ; time.Sleep(20 * time.Millisecond) {
		if lives := n.lives.Load(); lives != life {
			next, life = max(next, 21)-20, lives
		}
		if l := n.status.Load(); l != nil && l.Status.Rebuild == nil {
			next = max(min(next, l.Status.Height+1), l.Status.Earliest, 1)
			if next <= l.Status.Height && r.fetch(n, next, "") != 0 {
				next++
			}
		}
	}
}

// fetch reads a block and its blobs. It returns 200 if all came, and otherwise the last other status.
func (r *run) fetch(n *node, height uint64, tag string) int {
	l := r.read(n, &Line{What: "block", Height: height, Tag: tag})
	code := l.Code
	for _, b := range l.Blocks {
		for tip := r.tip.Load(); b.Height > tip.Height && !r.tip.CompareAndSwap(tip, b); {
			tip = r.tip.Load()
		}
		for i := range b.Blobs {
			if tag == "" && rand.IntN(len(b.Blobs)) >= 2*maxBlobs { // Of a large block a sweep takes a sample, to keep up.
				continue
			}
			if got := r.read(n, &Line{What: "place", Height: height, Index: i, Tag: tag}).Code; got != 200 {
				code = got
			}
		}
		for _, skipped := range b.Skipped { // It is served only if the chain has another copy.
			r.read(n, &Line{What: oneOf("hash", "receipt"), Key: skipped.Commitment})
		}
	}
	return code
}

// finish asks every node for everything, once the load has ended.
func (r *run) finish(attesting bool) {
	r.busy.Wait()
	r.settle(r.nodes...)
	fmt.Printf("%4.0f s  reading everything from every node\n", r.now())
	var all sync.WaitGroup
	reached := r.highest() // No record or opening that was confirmed is above it.
	until(deadline*time.Second, func() bool {
		return r.tip.Load().Height >= reached && !r.saved.has(func(c confirmed) bool { return c.Height > r.tip.Load().Height })
	})
	top, end := r.tip.Load().Height, time.Now().Add(deadline*time.Second)
	for _, n := range r.nodes {
		if attesting {
			all.Go(func() { r.demandEveryAttestation(n, top) })
		}
		all.Go(func() {
			for height := uint64(1); height <= top; height++ {
				until(time.Until(end), func() bool { code := r.fetch(n, height, "final"); return code == 200 || code == 410 })
			}
			if evidence, _ := os.ReadFile(n.data("evidence.jsonl")); len(evidence) > 0 {
				r.add(&Line{Kind: "trouble", What: "evidence", Node: n.Name, Detail: string(evidence)})
			}
		})
	}
	for _, n := range r.servers() {
		all.Go(func() { r.readWholeLog(n, end) })
	}
	r.readArchive(top, deadline*time.Second)
	all.Wait()
	last := &Line{Kind: "end"}
	if attesting {
		last.Height = top
	}
	top = r.tip.Load().Height
	until(deadline*time.Second, func() bool { return r.tip.Load().Height > top+1 })
	r.add(last)
}

// watchClock records that this machine's wall clock has jumped, or that the machine has stood still for 5 s.
func (r *run) watchClock() {
	for before := time.Now(); ; {
		time.Sleep(100 * time.Millisecond)
		now := time.Now()
		if what := leap(now.Round(0).Sub(before.Round(0)), now.Sub(before)); what != "" {
			r.add(&Line{Kind: "leap", What: what, T0: before.Sub(r.start).Seconds()})
		}
		before = now
	}
}

// leap compares the times that the wall clock and the monotonic clock give for one short sleep.
func leap(wall, monotonic time.Duration) string {
	switch {
	case (wall - monotonic).Abs() > 250*time.Millisecond:
		return "jump"
	case monotonic > 5*time.Second:
		return "suspended"
	}
	return ""
}

// watchMachine records the times in which this process was kept waiting, or the cores that it may use had under a tenth to spare.
// Work of a lower priority gives way, and so counts as spare.
func (r *run) watchMachine() {
	var cores [16]uint64
	syscall.Syscall(syscall.SYS_SCHED_GETAFFINITY, 0, unsafe.Sizeof(cores), uintptr(unsafe.Pointer(&cores)))
	ticks := func() (idle, all int) {
		for line := range strings.Lines(readFile("/proc/stat")) {
			var core, user, nice, system, rest, wait, hard, soft, stolen int
			if n, _ := fmt.Sscanf(line, "cpu%d %d %d %d %d %d %d %d %d", &core, &user, &nice, &system, &rest, &wait, &hard, &soft, &stolen); n == 9 && line[3] != ' ' && cores[core/64]>>(core%64)&1 == 1 {
				idle, all = idle+rest+wait+nice, all+user+nice+system+rest+wait+hard+soft+stolen
			}
		}
		return idle, all
	}
	for {
		began := r.now()
		idleBefore, allBefore := ticks()
		for range 25 {
			asleep := r.now()
			if time.Sleep(20 * time.Millisecond); r.now()-asleep > 0.07 {
				r.add(&Line{Kind: "starved", What: "kept waiting", T0: asleep})
			}
		}
		if idle, all := ticks(); 10*(idle-idleBefore) < all-allBefore {
			r.add(&Line{Kind: "starved", What: "cores full", T0: began})
		}
	}
}
