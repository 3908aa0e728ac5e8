//go:build linux

package main

import (
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// Each phase begins and ends with every node live. The seed picks its faults; the traffic is left to chance.
var phases = []struct {
	name string
	dice uint64 // with the seed, so that a new phase changes no other's faults
	run  func(*run, *rand.Rand)
}{
	{"blackout", 0, (*run).blackout},
	{"reseal", 1, func(r *run, dice *rand.Rand) { r.reseal(dice, false) }},
	{"forgetful", 2, func(r *run, dice *rand.Rand) { r.reseal(dice, true) }},
	{"queue", 3, (*run).queue},
	{"flood", 4, (*run).flooded},
	{"failover", 5, (*run).failover},
	{"slow", 6, (*run).slow},
	{"storm", 7, (*run).storm},
	{"minute", 8, (*run).minute},
	{"backlog", 9, (*run).backlog},
	{"mishaps", 10, (*run).mishaps},
	{"tokens", 11, (*run).tokens},
	{"squall", 12, (*run).squall},
	{"slips", 13, (*run).slips},
	{"wreck", 14, (*run).wreck},
	{"twice", 15, (*run).twice},
	{"roll", 16, (*run).roll},
	{"rot", 17, (*run).rot},
	{"full", 18, (*run).full},
	{"restore", 19, (*run).restoreMany},
	{"third", 22, (*run).third},
	{"disks", 37, func(r *run, dice *rand.Rand) { r.holderAway(dice, false) }},
	{"homes", 38, func(r *run, dice *rand.Rand) { r.holderAway(dice, true) }},
	{"reboot", 39, (*run).rebootAll},
	{"bare", 40, (*run).bare},
	{"pointers", 41, (*run).pointers},
	{"proxy", 43, (*run).proxyFaults},
	{"celestia", 48, (*run).celestia},
	{"race", 52, (*run).race},
	{"fill", 53, (*run).fill},
	{"revoke", 23, (*run).revocation},
	{"giveup", 24, (*run).giveUp},
	{"fork", 25, (*run).fork},
	{"power", 26, (*run).power},
	{"replay", 31, (*run).replay},
	{"repeal", 51, (*run).repeal},
	{"straddle", 32, (*run).straddle},
	{"laggard", 34, (*run).laggard},
	{"mesh", 33, (*run).mesh},
	{"wall", 27, (*run).wall},
	{"deed", 35, (*run).deed},
	{"mend", 28, (*run).mend},
	{"unlink", 29, (*run).unlink},
	{"expired", 20, (*run).expiredRead},
	{"keepers", 21, (*run).keepers},
	{"raise", 30, (*run).raise},
	{"recount", 36, (*run).recount},
	{"clocks", 42, (*run).clocks},
	{"signers", 44, (*run).signers},
	{"charter", 45, (*run).charter},
	{"turnover", 46, (*run).turnover},
	{"keys", 47, (*run).keys},
	{"window", 49, (*run).window},
	{"moves", 50, (*run).moves},
}

func phaseNames() (names []string) {
	for _, phase := range phases {
		names = append(names, phase.name)
	}
	return names
}

func sleep(seconds float64) { time.Sleep(time.Duration(seconds * float64(time.Second))) }

func (r *run) follower(i int) *node { return r.nodes[validators+i] }

func shuffled[T any](dice *rand.Rand, all []T) []T {
	all = slices.Clone(all)
	dice.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	return all
}

// span records a state of the whole network, from now until the function that it returns is called.
func (r *run) span(kind, what string) (end func()) {
	l := &Line{Kind: kind, What: what, T0: r.now()}
	return func() { r.add(l) }
}

// timely leaves the network alone for a time.
func (r *run) timely(what string, seconds float64) {
	if !r.gaveUp.Load() {
		defer r.span("timely", what)()
		sleep(seconds)
	}
}

// blackout kills all nodes at once, copies their disks for later, and starts them in any order.
func (r *run) blackout(dice *rand.Rand) {
	defer r.mix()()
	r.timely("quiet", 6)
	var heals []func()
	for _, n := range r.nodes {
		n.process.Process.Signal(syscall.SIGSTOP) // So none outlives another.
	}
	for _, n := range shuffled(dice, r.nodes) {
		heals = append(heals, r.fail("kill", n))
	}
	over := r.span("fault", "outage")
	for _, n := range r.nodes {
		n.snapshot()
	}
	over()
	for _, heal := range heals {
		heal()
		sleep(0.2 * dice.Float64())
	}
	r.settle(r.nodes...)
}

// reseal lets a proposer seal a block that only one other validator sees. Both die, and the proposer
// returns first: on its own disk or, if it is forgetful, on one from before the seal.
func (r *run) reseal(dice *rand.Rand, forgetful bool) {
	defer r.mix()()
	first, height := r.nodes[0], r.tip.Load().Height+1
	until(10*time.Second, func() bool { return first.status.Load().Status.Height > height })
	proposer := r.nodes[max(0, slices.Index(r.Nodes, first.status.Load().Status.Proposer))]
	others := shuffled(dice, filter(r.nodes[:validators], func(n *node) bool { return n != proposer }))
	resume := r.fail("pause", proposer)
	restartMost, over := r.failAll("kill", others[1:]...), r.span("fault", "outage")
	sleep(0.05)
	proposer.snapshot()
	resume()
	sleep(3.5)
	restartWitness, restartProposer := r.fail("kill", others[0]), r.fail("kill", proposer)
	r.readSigningLogs()
	if forgetful {
		r.alter("restore", proposer)
	}
	over()
	restartProposer()
	restartMost()
	sleep(3)
	restartWitness()
	r.settle(r.nodes...)
}

// storm keeps three validators and three followers failing, while the registry changes. Then the followers meet the faults behind some bugs.
func (r *run) storm(dice *rand.Rand) {
	defer r.mix()()
	defer r.every(0.7, func() { r.try(r.signedPost("acme", 1), r.pick(), 8*time.Second) })()
	defer r.links.extra.Store(0)
	r.links.extra.Store(int64(dice.IntN(80)) * int64(time.Millisecond))
	var all, followersDone sync.WaitGroup
	deck := shuffled(dice, []string{"kill", "proposer", "stop", "pause", "cut", "mute", "deaf", "apart", "wipe", "restore", "unindex", "flip", "relapse"})
	lane := func(seconds float64, first int, nodes []*node) func() {
		dice, end := rand.New(rand.NewPCG(dice.Uint64(), 0)), r.now()+seconds
		return func() {
			for i := first; r.now() < end && !r.gaveUp.Load(); i++ {
				r.deal(deck[i%len(deck)], shuffled(dice, nodes), 1+5*dice.Float64(), dice.IntN(2) == 0)
			}
		}
	}
	for i := range 3 {
		all.Go(lane(58, 4*i, r.nodes[i*validators/3:(i+1)*validators/3]))
	}
	followersDone.Go(lane(30, 0, r.nodes[validators:][:2]))
	followersDone.Go(lane(30, 6, r.nodes[validators+2:][:2]))
	all.Go(func() { r.pester(r.follower(4), r.fail("hang", r.follower(4)), 38) })
	for _, ns := range []string{"first", "second"} {
		followersDone.Go(func() { sleep(5); r.change(ns, r.pickThree()) })
	}
	followersDone.Wait()

	all.Go(func() { r.returnCutOff("unindex", r.follower(3), 24) })
	r.missChange(r.follower(2))
	all.Go(func() { r.returnCutOff("wipe", r.follower(1), 7) })
	r.returnCutOff("restore", r.follower(0), 7)
	all.Wait()
	r.settle(r.nodes...)
}

// deal makes one of some nodes fail, and waits until it has caught up. So a lost disk counts as faulty until its validator votes again.
func (r *run) deal(what string, nodes []*node, seconds float64, heads bool) {
	n := nodes[0]
	switch what {
	case "proposer":
		until(3*time.Second, func() bool {
			i := slices.IndexFunc(nodes, func(n *node) bool { return n.status.Load().Status.Proposer == n.Name })
			n = nodes[max(i, 0)]
			return i >= 0
		})
		restart := r.fail("kill", n)
		sleep(seconds / 10)
		restart()
	case "wipe", "restore", "unindex":
		if heads {
			r.returnCutOff(what, n, seconds+2)
			return
		}
		r.replace(what, n)
	case "relapse": // It is killed again and again while it fills an empty disk.
		r.replace("wipe", n)
		for range 3 {
			sleep(seconds / 10)
			r.fail("kill", n)()
		}
	case "flip":
		r.alter(what, n)
	default:
		heal := r.fail(what, n)
		if what == "stop" && n.Role == "validator" {
			n.snapshot()
		}
		sleep(seconds)
		heal()
	}
	r.settle(n)
}

// replace kills a node, alters its disk and starts it.
func (r *run) replace(what string, n *node) {
	restart := r.fail("kill", n)
	r.alter(what, n)
	restart()
}

// returnCutOff brings a node back on an altered disk, where it reaches no peer for a time.
func (r *run) returnCutOff(what string, n *node, seconds float64) {
	heal := r.fail("cut", n)
	r.replace(what, n)
	r.pester(n, heal, seconds)
}

// missChange cuts a node off two blocks before the one from which the nodes are writers of the namespace late.
func (r *run) missChange(n *node) {
	defer r.every(5, func() { r.read(n, &Line{What: "registry"}) })()
	cut := make(chan func())
	go func() {
		until(20*time.Second, func() bool {
			tip := r.tip.Load()
			return tip.Registry.Wait == 2 && n.status.Load().Status.Height == tip.Height
		})
		cut <- r.fail("cut", n)
	}()
	r.lateIsOpen.Store(r.change("late", []*node{r.follower(0), r.follower(1), r.nodes[0]}))
	r.pester(n, <-cut, 6)
}

// pester keeps posting at a node that has failed, then heals it and waits for it.
func (r *run) pester(n *node, heal func(), seconds float64) {
	for i, end := 0, r.now()+seconds; r.now() < end; i++ {
		p := r.newPost([]string{"blob", "nitro", "nitro", "altda"}[i%4], "cargo", 1)
		if r.lateIsOpen.Load() && i%4 == 0 {
			p.ns = "late"
		}
		if p.route == "nitro" {
			p.fallback = oneOf(0, 5*time.Second, time.Minute, time.Minute)
		}
		r.busy.Go(func() { r.try(p, n, 37*time.Second) })
		sleep(min(1, seconds/12))
	}
	heal()
	r.settle(n)
}

func always(n *node) func() *node { return func() *node { return n } }

// flooded has two rollups keep within their shares while others flood, with no fault.
func (r *run) flooded(*rand.Rand) {
	defer r.flood()()
	defer r.rollups(always(r.follower(3)), always(r.follower(4)))()
	r.timely("flood", 20)
}

// outage takes the quorum away, and from halfway restarts some of the validators that are left, four times.
func (r *run) outage(dice *rand.Rand, seconds float64, restarts int) (heal func()) {
	victims := append(shuffled(dice, r.nodes[2:validators]), r.nodes[:2]...) // Floods enter at the first two.
	how, failing := []string{"kill", "pause", "cut", "apart"}[dice.IntN(4)], slices.Clone(victims[:validators-quorum+1])
	if how == "apart" { // The network is split, with a follower on the smaller side too.
		failing = append(failing, r.follower(1))
	}
	heal = r.failAll(how, failing...)
	defer r.span("fault", "outage")()
	end := r.now() + seconds
	sleep(seconds / 2)
	for range 4 {
		r.failAll("stop", victims[validators-quorum+1:][:restarts]...)()
		sleep(2)
	}
	sleep(end - r.now())
	return heal
}

// backlog is an outage amid a flood. One rollup's node is frozen or restarted, and the other rollup may move to another node.
func (r *run) backlog(dice *rand.Rand) {
	const seconds = 30
	var bolt atomic.Pointer[node]
	acme, frozen, moves := r.follower(3), dice.IntN(2) == 0, dice.IntN(2) == 0
	bolt.Store(r.follower(4))
	defer r.flood()()
	defer r.rollups(always(acme), bolt.Load)()
	sleep(2)
	thaw := func() {}
	if frozen {
		thaw = r.fail("pause", acme)
	}
	time.AfterFunc((seconds-5)*time.Second, func() {
		if !frozen {
			r.fail("stop", acme)()
		}
		if moves {
			bolt.Store(r.follower(2))
		}
	})
	r.outage(dice, seconds, 1)()
	thaw()
	r.settle(r.nodes...)
	r.timely("backlog", 20)
}

// slow delays every link, so that rounds fail although everybody is heard.
func (r *run) slow(dice *rand.Rand) {
	defer r.mix()()
	over := r.span("fault", "slow")
	r.links.extra.Store(int64(300+dice.IntN(300)) * int64(time.Millisecond))
	sleep(12)
	r.links.extra.Store(0)
	over()
	for range 3 { // The validators forget their slowness within three blocks.
		r.settle(r.nodes...)
	}
}

// compare runs one command with each of some nodes first, and at the same moment a yardstick that has only healthy nodes.
func (r *run) compare(all *sync.WaitGroup, firsts []*node, tag string, command func(nodes []*node, client int, tag string)) {
	client := int(r.clients.Add(1))
	all.Go(func() { command(r.nodes[2:5], client, "yardstick") })
	for _, first := range firsts {
		all.Go(func() { command([]*node{first, r.nodes[2], r.nodes[3]}, client, tag) })
	}
}

func (r *run) probe(nodes []*node, client int, tag string) {
	p := r.newPost("blob", "probe", 1)
	p.client, p.tag = client, tag
	r.commandPost(p, nodes)
}

// failover cuts off, freezes and kills the first node of some commands, while a flood keeps the blocks full.
func (r *run) failover(dice *rand.Rand) {
	defer r.flood()()
	var all sync.WaitGroup
	var heals []func()
	victims := shuffled(dice, r.nodes[validators:])[:3]
	sleep(2)
	for round, pause := range []float64{0.3, 1 + dice.Float64(), 3, 0} {
		r.compare(&all, victims, "failover", r.probe)
		for _, key := range []string{r.tip.Load().lastBlob(), sum(fresh(8))} {
			r.compare(&all, victims, "failover", func(nodes []*node, client int, tag string) {
				r.commandGet(nodes, &Line{What: "hash", Key: key, Client: client, Tag: tag})
			})
		}
		if sleep(pause); round == 0 {
			heals = []func(){r.fail("cut", victims[0]), r.fail("pause", victims[1]), r.fail("kill", victims[2])}
		}
	}
	all.Wait()
	for _, heal := range heals {
		heal()
	}
	r.settle(r.nodes...)
}

func (b *Block) lastBlob() string {
	if len(b.Blobs) == 0 {
		return sum(nil)
	}
	return b.Blobs[len(b.Blobs)-1].Commitment
}

// drain waits for an empty block, which shows that nothing is waiting.
func (r *run) drain() {
	height := r.tip.Load().Height
	until(30*time.Second, func() bool { tip := r.tip.Load(); return tip.Height > height && len(tip.Blobs) == 0 })
}

// queue kills the first node of a post that has waited there for 5 s, behind others of its namespace.
func (r *run) queue(dice *rand.Rand) {
	var all, clients sync.WaitGroup
	var stopped atomic.Bool
	r.drain()
	for range 7 * maxBlobs {
		clients.Go(func() {
			for !stopped.Load() {
				r.persist(r.newPost("blob", "probe", 1), always(r.nodes[0]), time.Second, &stopped)
			}
		})
	}
	r.timely("queue", 4)
	victim := r.nodes[5+dice.IntN(validators-5)] // A follower would have handed the post on.
	r.compare(&all, []*node{victim}, "queued", r.probe)
	sleep(5)
	restart := r.fail("kill", victim)
	all.Wait()
	stopped.Store(true)
	restart()
	clients.Wait()
	r.settle(r.nodes...)
}

// minute is a minute's outage at 3 blobs a second, whose clients return to their node every 2 s. They use one namespace, at one follower or at all.
func (r *run) minute(dice *rand.Rand) {
	var stopped, healed atomic.Bool
	var waiting atomic.Int64
	ns, entries := []string{"alpha", "alpha", "probe"}[dice.IntN(3)], r.nodes[validators:][:[]int{1, followers}[dice.IntN(2)]]
	r.drain()
	defer stopped.Store(true)
	defer r.every(3, func() {
		p := r.newPost(oneOf("blob", "blob", "blob", "nitro"), ns, 1)
		if p.route == "nitro" {
			p.fallback = oneOf(0, 30*time.Second)
		}
		if !healed.Load() {
			p.tag = "minute"
			waiting.Add(1)
			defer waiting.Add(-1)
		}
		r.persist(p, always(oneOf(entries...)), 2*time.Second, &stopped)
	})()
	sleep(1)
	over := r.span("minute", "")
	r.outage(dice, 60, quorum-1)()
	over()
	healed.Store(true)
	r.settle(r.nodes...)
	until(45*time.Second, func() bool { return waiting.Load() == 0 })
}

// mishaps has uploads that stop for longer than a node waits, posts with another chain's genesis, and an operator who thinks better of a change.
func (r *run) mishaps(dice *rand.Rand) {
	var all sync.WaitGroup
	r.mustRun("init", "--dir", r.file("../other"))
	for _, route := range []string{"blob", "batch", "payload", "altda", "nitro"} {
		stalled := r.newPost(route, "cargo", 1)
		stalled.stall = 22 * time.Second
		all.Go(func() { r.try(stalled, oneOf(r.nodes[:validators]...), 50*time.Second) })
		astray := r.newPost("blob", "cargo", 1)
		astray.tag = "astray"
		all.Go(func() { r.commandPost(astray, r.nodes[:1], "--genesis", r.file("../other/genesis.json")) })
	}

	inForce := r.command(new(Line), r.nodes[:3], nil, "namespace", "list", "--json")
	must(os.WriteFile(r.file("in-force.json"), inForce, 0o644))
	heal := r.strand("regretted", r.follower(dice.IntN(followers)))
	l := &Line{Kind: "change", What: "apply"}
	r.command(l, r.nodes[:3], nil, "namespace", "apply", r.file("in-force.json"), "--operator-key", r.file("operator.key"))
	r.add(l)
	sleep(1) // So a block that has the first change is dated after the second, by more than the clock bound.
	heal()
	all.Wait()
	r.settle(r.nodes...)
}

// strand leaves a change to the registry at a node that is cut off, until its command gives up.
// The cut comes with the post, since a node that is cut off earlier shows the command no registry to change.
func (r *run) strand(ns string, n *node) (heal func()) {
	cut := sync.OnceValue(func() func() { return r.fail("cut", n) })
	api := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: strings.TrimPrefix(n.API, "http://")})
	api.ErrorLog = log.New(io.Discard, "", 0)
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost {
			cut()
		}
		api.ServeHTTP(w, request)
	}))
	defer front.Close()
	r.register(ns, []*node{{Name: n.Name, API: front.URL}}, "--timeout", "8s")
	return cut()
}

// tokens has a batcher keep more large frames in flight than its token's share holds. The chain loses its quorum, and later the token is revoked.
func (r *run) tokens(dice *rand.Rand) {
	var batchers sync.WaitGroup
	var stopped atomic.Bool
	n := r.follower(dice.IntN(followers))
	defer r.span("tokens", n.Name)()
	token := strings.TrimSpace(r.mustRun("token", "add", "batcher", "--home", n.Home, "--namespace", "cargo", "--share", fmt.Sprint(tokenShare)))
	frame := func(route string, size int, tag string) *post {
		return &post{route: route, ns: "cargo", blobs: [][]byte{fresh(size)}, token: token, client: int(r.clients.Add(1)), tag: tag}
	}
	for range 8 {
		batchers.Go(func() {
			for !stopped.Load() {
				r.persist(frame("altda", 1<<20, ""), always(n), time.Second, &stopped)
			}
		})
		sleep(0.3)
	}
	sleep(6)
	stopped.Store(true)
	heal, over := r.failAll("kill", shuffled(dice, r.nodes[:validators])[:validators-quorum+1]...), r.span("fault", "outage")
	sleep(8)
	over()
	heal()
	r.settle(r.nodes...)
	batchers.Wait()
	r.drain()

	batchers.Go(func() { r.try(frame("payload", 6<<20, "revoked"), n, 50*time.Second) })
	sleep(1.5)
	r.mustRun("token", "revoke", "batcher", "--home", n.Home)
	r.add(&Line{Kind: "revoke", Node: n.Name})
	batchers.Wait()
	must(os.RemoveAll(filepath.Join(n.Home, "tokens")))
	r.fail("stop", n)()
	r.settle(r.nodes...)
}

// squall deals each everyday fault once, three at a time, while the registry changes. Only followers lose their disks.
func (r *run) squall(dice *rand.Rand) {
	defer r.mix()()
	var all sync.WaitGroup
	lane := func(nodes []*node, faults ...string) {
		dice := rand.New(rand.NewPCG(dice.Uint64(), 0))
		all.Go(func() {
			for _, what := range shuffled(dice, faults) {
				if !r.gaveUp.Load() {
					r.deal(what, shuffled(dice, nodes), 1+3*dice.Float64(), false)
				}
			}
		})
	}
	lane(r.nodes[:validators/2], "kill", "pause", "cut", "mute", "proposer")
	lane(r.nodes[validators/2:validators], "proposer", "stop", "deaf", "apart", "kill")
	lane(r.nodes[validators:], "kill", "pause", "cut", "wipe", "flip", "stop")
	r.change("third", r.pickThree())
	all.Wait()
	r.settle(r.nodes...)
}

// slips has commands that cannot print, queries that do not parse, and an operator who removes a name after its registration has timed out.
// Meanwhile a payload's receipt is looked up, also at the node that is cut off.
func (r *run) slips(dice *rand.Rand) {
	for _, n := range r.nodes {
		r.read(n, &Line{What: "malformed", Tag: "query"})
	}
	for _, p := range []*post{r.newPost("blob", "cargo", 1), r.signedPost("cargo", 1)} {
		p.tag = "unprinted"
		r.busy.Go(func() { r.commandPost(p, r.pickThree()) })
	}
	n := r.follower(dice.IntN(followers))
	payload := r.try(&post{route: "payload", ns: "cargo", blobs: [][]byte{fresh(maxBlobSize + 1)}, client: int(r.clients.Add(1))}, n, 37*time.Second)
	for _, receipt := range payload.Receipts {
		defer r.every(4, func() { r.read(r.pick(), &Line{What: "receipt", Key: receipt.Commitment, Sum: payload.Sum}) })()
	}

	heal := r.strand("denied", n)
	l := &Line{Kind: "change", What: "remove"}
	r.command(l, r.nodes[:3], nil, "namespace", "remove", "denied", "--operator-key", r.file("operator.key"))
	r.add(l)
	sleep(1) // As in mishaps.
	heal()
	r.settle(r.nodes...)
}

// wreck parts a whole region from the others. Then all nodes die and lose their indexes, and some their label or their registries too.
func (r *run) wreck(dice *rand.Rand) {
	defer r.mix()()
	region := r.nodes[1+dice.IntN(2)].Region // The first has too many validators to be spared.
	heal := r.failAll("apart", filter(r.nodes, func(n *node) bool { return n.Region == region })...)
	sleep(7)
	heal()
	r.settle(r.nodes...)

	restart, over := r.failAll("kill", shuffled(dice, r.nodes)...), r.span("fault", "outage")
	for i, n := range shuffled(dice, r.nodes) {
		if r.alter("unindex", n); i < 8 {
			r.alter([]string{"unlabel", "unregister"}[i%2], n)
		}
	}
	over()
	restart()
	r.settle(r.nodes...)
}
