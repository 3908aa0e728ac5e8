//go:build linux

package main

// These phases change who holds a validator's key, and the charter. Each can run once, in this order, and only phases of this file and moves may follow.

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"
)

// charterWait is after how many heights an announced charter governs.
const charterWait = 64

// signers moves three validators' keys to signers. Then each signer is killed and frozen, and its node is too, and loses its disk.
func (r *run) signers(dice *rand.Rand) {
	defer r.mix()()
	var all sync.WaitGroup
	for _, n := range shuffled(dice, r.ordinary(r.nodes[:validators]))[:3] {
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
	for i, n := range filter(r.nodes, func(n *node) bool { return n.signer != nil }) {
		r.serveWithoutSigner([]string{"kill", "pause"}[i%2], n)
	}
}

// serveWithoutSigner posts and reads at a node whose signer has failed, for longer than a node takes to call itself cut off.
func (r *run) serveWithoutSigner(what string, n *node) {
	fault, heal := &Line{Kind: "fault", What: "signer", Node: n.Name, T0: r.now()}, r.fail(what, n.signer)
	for r.now() < fault.T0+stale {
		p := r.newPost("blob", "cargo", 1)
		p.tag = "signerless"
		for _, receipt := range r.try(p, n, 8*time.Second).Receipts {
			r.read(n, &Line{What: "hash", Key: receipt.Commitment, Tag: p.tag})
		}
		sleep(0.5)
	}
	heal()
	r.add(fault)
	r.settle(n)
}

// ordinary leaves out the keepers, whose disks no later phase may take.
func (r *run) ordinary(nodes []*node) []*node {
	return filter(nodes, func(n *node) bool { return !slices.Contains(r.kept, n) && !slices.Contains(r.raised, n) })
}

// members returns the nodes that the newest charter lists, or the others.
func (r *run) members(listed bool) []*node {
	c := r.draft()
	return filter(r.nodes, func(n *node) bool { return c.index(n.Name) >= 0 == listed })
}

// draft returns a copy of the newest charter.
func (r *run) draft() *Charter {
	all := *r.charters.Load()
	c := *all[len(all)-1]
	c.Validators = slices.Clone(c.Validators)
	return &c
}

// keyHome returns the home that has a validator's voting key.
func (n *node) keyHome() string {
	if n.signer != nil {
		return n.signer.Home
	}
	return n.Home
}

// govern runs `barge charter`. It must be refused if there is a reason why it is bad.
func (r *run) govern(bad string, args ...string) []byte {
	l := &Line{Kind: "charter", What: args[0], Bad: bad}
	defer r.add(l)
	return r.command(l, r.nodes[:3], nil, append([]string{"charter"}, args...)...)
}

func (r *run) propose(bad string, args ...string) (id string) {
	if !slices.Contains(args, "--home") && !slices.Contains(args, "--operator-key") {
		args = append(args, "--operator-key", r.file("operator.key"))
	}
	var proposal struct{ ID string }
	json.Unmarshal(r.govern(bad, append([]string{"propose", "--json"}, args...)...), &proposal)
	return proposal.ID
}

// approve has validators approve at once until one more would suffice for the next charter, and that one a few blocks later.
func (r *run) approve(id string, nodes []*node) {
	var all sync.WaitGroup
	var approvers []int
	for c := r.draft(); !c.isQuorum(approvers); nodes = nodes[1:] {
		n := nodes[0]
		if approvers = append(approvers, c.index(n.Name)); c.isQuorum(approvers) {
			all.Wait()
			sleep(4)
		}
		r.add(&Line{Kind: "charter", What: "approver", Node: n.Name, Code: 200})
		all.Go(func() { r.govern("", "approve", id, "--yes", "--home", n.keyHome()) })
	}
	all.Wait()
}

// announced waits for the next charter's announcement, and records what the box means that one to be.
func (r *run) announced(c *Charter, complete func()) bool {
	var tip *Block
	ok := until(deadline*time.Second, func() bool { tip = r.tip.Load(); return tip.Charter.Wait > 0 && tip.Charter.Next != c.ID })
	if !ok {
		r.add(&Line{Kind: "charter", What: "announced"})
		r.gaveUp.Store(true)
		return false
	}
	if c.Number, c.ID, c.From = c.Number+1, tip.Charter.Next, tip.Height+uint64(tip.Charter.Wait); complete != nil {
		complete()
	}
	r.charters.Store(new(append(slices.Clone(*r.charters.Load()), c)))
	r.add(&Line{Kind: "charter", What: "announced", Code: 200, Charter: c})
	return true
}

// near waits until the chain is some heights before a charter's first.
func (r *run) near(c *Charter, heights int) {
	until((charterWait+deadline)*time.Second, func() bool { return r.tip.Load().Height+uint64(heights) >= c.From })
}

// crossed waits for a charter's first block, and then for all nodes, one of which may have been away.
func (r *run) crossed(c *Charter, back func()) {
	r.near(c, 0)
	back()
	r.settle(r.nodes...)
	r.add(&Line{Kind: "charter", What: "crossed", Code: 200, Height: r.tip.Load().Height, Got: c.ID})
}

// killOthers kills all nodes but one at once, and starts them.
func (r *run) killOthers(away *node) {
	restart, over := r.failAll("kill", filter(r.nodes, func(n *node) bool { return n != away })...), r.span("fault", "outage")
	over()
	restart()
}

// charter doubles the size of a block. A follower is away throughout. Near the boundary a validator loses its disk, and then all nodes die.
func (r *run) charter(dice *rand.Rand) {
	defer r.mix()()
	away, c := r.follower(dice.IntN(2)), r.draft()
	back := r.fail("kill", away)
	c.MaxBlobs, c.BlockBytes = 2*c.MaxBlobs, 2*c.BlockBytes
	r.approve(r.propose("", "--set", fmt.Sprint("max_blobs=", c.MaxBlobs), "--set", fmt.Sprint("block_bytes=", c.BlockBytes)), shuffled(dice, r.members(true)))
	if !r.announced(c, nil) {
		back()
		return
	}
	r.near(c, 6)
	r.replace(oneOf("wipe", "restore"), chosen(dice, r.ordinary(r.members(true))))
	r.near(c, dice.IntN(4))
	r.killOthers(away)
	r.crossed(c, back)
	sleep(5)
}

// renew gives a node a new home, with another name and key. The record goes on calling it by its old name.
func (r *run) renew(n *node) (m Member) {
	restart := r.fail("kill", n)
	r.alter("wipe", n)
	r.reboot(n)
	must(os.RemoveAll(n.Home))
	r.add(&Line{Kind: "renewal", Node: n.Name})
	r.enrol(n, "new-"+n.Name)
	must(os.Mkdir(n.backup(), 0o755))
	must(json.Unmarshal([]byte(readFile(n.contact())), &m))
	m.Node, m.VotingKey, m.Power = n.Name, m.Key, 1
	n.title.Store(&m.Name)
	r.addWriters(m.Key)
	restart()
	r.settle(n)
	return m
}

// addWriters lets some keys write wherever the first nodes' may.
func (r *run) addWriters(keys ...string) {
	var registry struct {
		Commons    any `json:"commons"`
		Revoked    any `json:"revoked"`
		Namespaces []*struct {
			Name    string   `json:"name"`
			Share   any      `json:"share"`
			Writers []string `json:"writers"`
		} `json:"namespaces"`
	}
	json.Unmarshal(r.command(new(Line), r.nodes[:3], nil, "namespace", "list", "--json"), &registry)
	for _, ns := range registry.Namespaces {
		if slices.Contains(ns.Writers, r.Keys[0]) {
			ns.Writers = append(ns.Writers, keys...)
		}
	}
	text, _ := json.Marshal(registry)
	must(os.WriteFile(r.file("writers.json"), text, 0o644))
	l := &Line{Kind: "change", What: "apply"}
	r.command(l, r.nodes[:3], nil, "namespace", "apply", r.file("writers.json"), "--operator-key", r.file("operator.key"))
	r.add(l)
}

// turnover replaces two validators, one of which has lost its key, and doubles the power of a third. A follower is away throughout.
// At the boundary a newcomer loses its disk, and a validator that stays is killed, frozen or cut off. Then all nodes die.
func (r *run) turnover(dice *rand.Rand) {
	defer r.mix()()
	old := shuffled(dice, filter(r.ordinary(r.members(true)), func(n *node) bool { return n.signer == nil }))
	others := shuffled(dice, r.ordinary(r.members(false)))
	lost, leaver, strong, victim, joiner, away := old[0], old[1], old[2], old[3], others[0], others[1]
	back, c := r.fail("kill", away), r.draft()
	c.Validators = append(filter(c.Validators, func(m Member) bool { return m.Node != lost.Name && m.Node != leaver.Name }), r.renew(lost), r.renew(joiner))
	c.Validators[c.index(strong.Name)].Power = 2

	r.propose("twice", "--add", joiner.contact(), "--add", joiner.contact())
	r.propose("no quorum", "--set", "power."+lost.Name+"=5")
	r.propose("no room for the shares", "--set", "max_blobs=2", "--set", "block_bytes=256KiB")
	r.propose("unsigned", "--home", strong.Home, "--remove", leaver.Name)
	rival := r.propose("", "--remove", strong.Name)
	id := r.propose("", "--remove", lost.Name, "--remove", leaver.Name, "--add", lost.contact(), "--add", joiner.contact(), "--set", "power."+strong.Name+"=2")
	r.govern("no member", "approve", id, "--yes", "--home", joiner.Home)
	r.approve(id, shuffled(dice, filter(r.members(true), func(n *node) bool { return n != lost })))
	if !r.announced(c, nil) {
		back()
		return
	}
	r.settle(r.nodes[:3]...)
	r.govern("stale", "approve", rival, "--yes", "--home", victim.Home)

	r.near(c, 3+dice.IntN(4))
	heal := r.fail(chosen(dice, []string{"kill", "pause", "cut"}), victim)
	r.near(c, dice.IntN(3))
	r.replace("wipe", joiner)
	r.near(c, 0)
	heal()
	r.settle(victim, joiner)
	r.killOthers(away)
	r.crossed(c, back)
	r.deal("wipe", []*node{leaver}, 0, false)
	r.demandAttestations(c)
	r.renew(leaver) // Its only key is retired, and will be erased.
}

// keys has the validators replace the operator's key, which is lost. While that is pending three of them rotate their keys, one at its signer if it has one.
// A follower is away for both charters. At the second boundary one of the three is frozen, and another returns on an old disk.
func (r *run) keys(dice *rand.Rand) {
	defer r.mix()()
	members, c := shuffled(dice, r.ordinary(r.members(true))), r.draft()
	plain := filter(members, func(n *node) bool { return n.signer == nil })
	rotating := append(plain[:2:2], append(filter(members, func(n *node) bool { return n.signer != nil }), plain[2])[0])
	away := chosen(dice, r.ordinary(r.members(false)))
	back := sync.OnceFunc(r.fail("kill", away))
	defer back()

	r.mustRun("namespace", "keygen", r.file("heir.key"))
	c.Operator = fmt.Sprintf("%x", readKey(r.file("heir.key")).Public())
	consent := strings.TrimSpace(string(r.govern("", "consent", "--operator-key", r.file("heir.key"))))
	approvers := shuffled(dice, r.members(true))
	r.approve(r.propose("", "--home", approvers[0].keyHome(), "--set", "operator="+consent, "--set", "tickets=keep"), approvers)
	if !r.announced(c, nil) {
		return
	}
	var rotations sync.WaitGroup
	defer rotations.Wait()
	for _, n := range rotating {
		rotations.Go(func() { r.govern("", "rotate", "--home", n.keyHome(), "--timeout", "5m", "--stop-writing") })
	}
	r.near(c, 0)
	must(os.Rename(r.file("operator.key"), r.file("lost.key")))
	must(os.Rename(r.file("heir.key"), r.file("operator.key")))

	var writers []string
	rotated := r.draft()
	if !r.announced(rotated, func() {
		for _, n := range rotating {
			m := &rotated.Validators[rotated.index(n.Name)]
			m.Key, m.VotingKey, m.BLSKey = onlyKey(n.Home, "network"), onlyKey(n.keyHome(), "voting"), r.pendingBLSKey(rotated.ID, m.Name)
			writers = append(writers, m.Key)
		}
	}) {
		return
	}
	r.propose("retired operator", "--operator-key", r.file("lost.key"), "--set", "max_blobs=7")
	r.addWriters(writers...)
	rotating = shuffled(dice, rotating)
	r.near(rotated, 3+dice.IntN(4))
	thaw := r.fail("pause", rotating[0])
	r.near(rotated, dice.IntN(3))
	r.replace("restore", rotating[1])
	sleep(8)
	thaw()
	r.crossed(rotated, back)
	rotations.Wait()
	r.deal("wipe", rotating[2:], 0, false)
	r.killOthers(nil)
	r.settle(r.nodes...)
	r.demandAttestations(rotated)
}

// window doubles the retention, and all nodes die at the boundary. With expiry, reads go on until the last blocks of the old charter have expired.
func (r *run) window(dice *rand.Rand) {
	defer r.mix()()
	c := r.draft()
	c.Window = 2 * r.Retention
	r.approve(r.propose("", "--set", fmt.Sprintf("retention=%.0fs", c.Window)), shuffled(dice, r.members(true)))
	if !r.announced(c, nil) {
		return
	}
	r.near(c, dice.IntN(3))
	r.killOthers(nil)
	if r.crossed(c, func() {}); r.Retention <= deadline {
		sleep(r.Retention + 2*lingering)
	}
}

// onlyKey returns the public key that a home's first rotation has made.
func onlyKey(home, use string) (key string) {
	paths, _ := filepath.Glob(filepath.Join(home, "keys", use+"-*.key"))
	for _, path := range paths {
		if public := fmt.Sprintf("%x", readKey(path).Public()); !strings.Contains(readFile(filepath.Join(home, "genesis.json")), public) {
			key = public
		}
	}
	return key
}

// pendingBLSKey takes a node's word, since the box does not derive those keys.
func (r *run) pendingBLSKey(id, name string) (key string) {
	until(deadline*time.Second, func() bool {
		var shown struct{ Pending Charter }
		json.Unmarshal(r.ask(new(Line), oneOf(r.nodes...), "/v1/charter", nil, nil, time.Second), &shown)
		for _, m := range shown.Pending.Validators {
			if m.Name == name && shown.Pending.ID == id {
				key = m.BLSKey
			}
		}
		return key != ""
	})
	return key
}

// readCharter asks a node for the charter in force.
func (r *run) readCharter(n *node) {
	l := &Line{Kind: "shown"}
	json.Unmarshal(r.ask(l, n, "/v1/charter", nil, nil, 8*time.Second), &struct {
		InForce **Charter `json:"in_force"`
	}{&l.Charter})
	r.add(l)
}
