package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/charters"
)

// charterSeeds is the first of the seeds in which the charter changes. Each change takes [chain.CharterDelay] heights, and so several times a usual run.
const charterSeeds = 1 << 31

// reforms are the ways in which a charter can differ from the last.
var reforms = []string{"unchanged", "reordered", "one added", "one removed", "one replaced", "all replaced", "powers", "limits", "operator", "retention"}

// largestGrowth is how many times as large as at first a reform may make the blocks.
const largestGrowth = 8

// hardCharterSeeds is the first of those that have the faults which the others leave out.
const hardCharterSeeds = charterSeeds + 1<<29

// hardFaults are left to those seeds, as are outages and mass faults.
var hardFaults = []string{"contest", ambush.name, "wrong clocks"}

// drawCharters turns the scenario of a usual seed into one with a storm at each of a few boundaries.
func drawCharters(seed uint64) scenario {
	s, d := draw(seed-charterSeeds), newDice(seed, 43)
	for next := seed - charterSeeds; len(s.powers) > 7 || s.maxBlobs > 6 || s.blobSize > 300 || s.outage.isPlanned() || s.massFaults || s.shares || s.lengthened || s.load > 2; {
		next += 1_000_003
		s = draw(next)
	}
	s.seed, s.history, s.archives, s.writers, s.payloads, s.boundsWork = seed, 0, 0, false, false, false
	s.faults = append(slices.DeleteFunc(s.faults, func(name string) bool { return slices.Contains(hardFaults, name) }), "kill")
	s.reforms = []string{reforms[seed%uint64(len(reforms))]}
	if s.reforms[0] == "retention" && seed/uint64(len(reforms))%2 == 0 { // The first is the retry window, which none can be below.
		s.reforms = append(s.reforms, "less retention")
	}
	for d.chance(0.35) {
		s.reforms = append(s.reforms, oneOf(d, reforms...))
	}
	s.followers += oneOf(d, 1, 2, 4)
	s.sleeps, s.stormLength = d.chance(0.4), s.stormLength/2
	s.registryChanges = s.registryChanges && !slices.Contains(s.reforms, "operator")
	s.load = min(s.load, 0.6/float64(s.maxBlobs))
	if s.raises = seed&currentSeeds != 0 && d.chance(0.6); s.raises {
		s.version = oneOf[chain.Version](d, 1, 2, 3)
	}
	return s
}

// drawHardCharters has one boundary, and at it rigged votes, wrong clocks, mass faults or an outage.
func drawHardCharters(seed uint64) scenario {
	s, d := drawCharters(seed-hardCharterSeeds+charterSeeds), newDice(seed, 44)
	s.seed, s.reforms, s.signers = seed, []string{oneOf(d, append([]string{"rotation", "all replaced"}, reforms...)...)}, d.chance(0.3)
	s.registryChanges, s.lengthened = s.registryChanges && s.reforms[0] != "operator", true
	switch kind := int(seed % 5); kind {
	case 3:
		s.drawMassFaults(d)
	case 4: // Its leavers and victims must be validators on both sides.
		s.reforms[0] = oneOf(d, "reordered", "rotation")
		s.drawOutage(d)
	default:
		s.faults = append(s.faults, slices.Repeat(hardFaults[kind:kind+1], len(s.faults))...)
	}
	return s
}

// assembly is the operator and the validators' owners, changing the charter.
type assembly struct {
	world *world
	dice
	consentAge uint64 // how far into the made-up past a new operator's consent lies

	operator chain.PrivateKey
	heirs    []chain.PrivateKey // the operators after the first
	planned  *chain.Charter     // what the open proposal would make; nil if there is none
}

// charter returns the one that governs the height above the highest commit.
func (w *world) charter() *chain.Charter { return w.chain.CharterAt(w.witness.height + 1) }

// operatorOf returns the key of a charter's operator.
func (w *world) operatorOf(ch *chain.Charter) chain.PrivateKey {
	if ch.Operator == w.chain.Operator {
		return w.chain.OperatorKey
	}
	return w.assembly.heirs[slices.IndexFunc(w.assembly.heirs, func(key chain.PrivateKey) bool { return key.Public() == ch.Operator })]
}

// member returns the node of the validator that has an index at a height.
func (w *world) member(height uint64, index int) *node {
	if ch := w.chain.CharterAt(height); index >= 0 && index < len(ch.Validators) {
		return w.byKey[ch.Validators[index].Key]
	}
	return nil
}

// powerIn adds up the power that some nodes have under a charter.
func (w *world) powerIn(ch *chain.Charter, ids chain.Set) (power uint64) {
	for _, v := range ch.Validators {
		if ids.Has(w.byKey[v.Key].id) {
			power += v.Power
		}
	}
	return power
}

// mayBeFaulty reports whether some nodes hold under a third of the power, under every charter that is or may come to be the newest for anybody.
func (w *world) mayBeFaulty(ids chain.Set) bool {
	for ch := w.chain.CharterAt(max(w.witness.height, chain.CharterDelay) - chain.CharterDelay); ch != nil; ch = ch.Successor() {
		if ch.IncludesHonest(w.powerIn(ch, ids)) {
			return false
		}
	}
	planned := w.assembly.planned
	return planned == nil || !planned.IncludesHonest(w.powerIn(planned, ids))
}

// learnFrom has the world know the charters that an honest node does.
func (w *world) learnFrom(p *process) {
	for _, link := range p.genesis.LinksAfter(w.chain.NewestCharter().Number, 1<<10, 1<<30) {
		if _, err := w.chain.Learn(link); err != nil {
			w.fail("%s has a charter that does not follow the others': %v", p.node, err)
		}
	}
	w.limits = wire.LimitsOf(w.chain.Charter)
}

// changeCharters makes each of the scenario's reforms, with a storm at its boundary and sometimes another at its announcement.
// A sleeper misses them all, and comes back when the validators that it knew may all have gone.
func (w *world) changeCharters() {
	a, sleeper := w.assembly, w.nodes[len(w.nodes)-1]
	if sleeper.left = w.sleeps; sleeper.left && sleeper.up() {
		sleeper.process.kill(0)
	}
	for _, reform := range w.reforms {
		w.note("reform: "+reform, "")
		before := w.chain.NewestCharter()
		if a.convene(reform); a.chance(0.4) && !w.outage.isPlanned() {
			w.gust()
		}
		w.await(3*recovery, func() error { return unless(w.chain.NewestCharter() != before, "no charter is announced") })
		next := w.chain.NewestCharter()
		a.planned = nil
		w.awaitHeight(next.From - 1 - a.Uint64N(6))
		w.gust()
		w.awaitHeight(next.From + 1)
	}
	if sleeper.left {
		w.note("a sleeper returns", "%s", sleeper)
		sleeper.left = false
	}
}

func unless(holds bool, problem string) error {
	if holds {
		return nil
	}
	return errors.New(problem)
}

func (w *world) awaitHeight(height uint64) {
	for !w.isOver() && w.witness.height < height {
		next := w.witness.height + 1
		w.await(recovery, func() error { return unless(w.witness.height >= next, fmt.Sprintf("block %d is not committed", next)) })
	}
}

// gust is a storm after which the run goes on.
func (w *world) gust() {
	if !w.isOver() {
		w.storm()
		w.heal()
		w.healed, w.clients.quiet = false, false
	}
}

// convene has a reform proposed, and approved by one validator after another, each at a node of its choice.
func (a *assembly) convene(reform string) {
	if reform == "rotation" {
		a.rotate()
		return
	}
	w := a.world
	ch := w.chain.NewestCharter()
	draft, operator := ch.Propose(0), a.operator
	for a.planned = nil; ; reform = "unchanged" {
		draft = ch.Propose(0)
		if a.edit(&draft, reform); w.raises && reform != "operator" && draft.Version < chain.CurrentVersion { // That one may be unsigned, and must then change nothing else.
			draft.Version, draft.Release = chain.CurrentVersion, "the next"
		}
		planned, err := ch.Preview(w.chain.SignMotion(operator, draft), chain.Occasion{})
		if a.planned = planned; err == nil && w.mayBeFaulty(w.suspects(nil)) {
			break
		}
		if a.planned = nil; reform == "unchanged" {
			break
		}
	}
	proposal := w.chain.SignMotion(operator, draft)
	if reform == "operator" && a.chance(0.5) {
		proposal = &draft // The old key is lost.
	}
	for i, v := range ch.Validators {
		note := &chain.Change{Proposal: proposal, Approvals: []chain.Approval{ch.Approve(w.votingKeyOf(v), proposal)}}
		w.after(time.Duration(i)*a.between(0, w.interval), func() { a.record(ch, note) })
	}
}

// record posts a note until some node has a receipt for it, or the chain has passed it by.
func (a *assembly) record(ch *chain.Charter, note *chain.Change) {
	w, isRecorded := a.world, false
	w.every(a.dice, 2*w.interval, func() bool {
		if running := w.running(); len(running) > 0 && !isRecorded {
			p := oneOf(a.dice, running...).process
			p.do(func() {
				p.replica.Post(chain.CharterNamespace, []chain.Blob{must(note.Blob())}, func(_ []chain.Receipt, err error) {
					isRecorded = isRecorded || !p.dead && (err == nil || errors.Is(err, charters.ErrRecorded))
				})
			})
		}
		return w.chain.NewestCharter() == ch
	})
	// A node that jumps over the blocks of the notes never sees them, so with a short retention an owner must post its own again.
	w.every(a.dice, 10*w.interval, func() bool {
		isRecorded = isRecorded && w.retention > time.Minute
		return w.chain.NewestCharter() == ch
	})
}

func (a *assembly) edit(m *chain.Motion, reform string) {
	w := a.world
	var outsiders []chain.Member
	for _, n := range shuffled(a.dice, w.nodes) {
		if !n.left && n.liar == nil && w.chain.NewestCharter().IndexOf(n.contact.Key) < 0 {
			outsiders = append(outsiders, chain.Member{Name: n.String(), Key: n.contact.Key, VotingKey: n.contact.Key, Power: 1})
		}
	}
	one, newcomer := a.IntN(len(m.Validators)), outsiders[:min(1, len(outsiders))]
	switch reform {
	case "reordered":
		m.Validators = shuffled(a.dice, m.Validators)
	case "one added":
		m.Validators = slices.Insert(m.Validators, one, newcomer...)
	case "one removed":
		m.Validators = slices.Delete(m.Validators, one, one+1)
	case "one replaced":
		m.Validators = slices.Replace(m.Validators, one, one+1, newcomer...)
	case "all replaced":
		m.Validators = outsiders
	case "half replaced": // This one and the next two are for scripts.
		half := len(m.Validators) / 2
		m.Validators = append(m.Validators[:half], outsiders[:half]...)
	case "halved":
		m.Validators = m.Validators[:len(m.Validators)/2]
	case "doubled":
		m.Validators = append(m.Validators, outsiders[:len(m.Validators)]...)
	case "powers":
		m.Validators[one].Power = oneOf[uint64](a.dice, 1, 2, 3)
	case "limits": // Never below the first, which the clients' batches go by.
		m.MaxBlobs = w.maxBlobs * oneOf(a.dice, 1, 2, largestGrowth)
		m.BlockBytes = m.MaxBlobs * chain.MaxBlobSize
	case "retention":
		m.Retention.Duration *= oneOf[time.Duration](a.dice, 2, 10)
	case "less retention":
		m.Retention.Duration = w.chain.Genesis.RetryWindow()
	case "operator":
		a.operator = chaintest.Key(fmt.Sprint("operator after ", m.Seen))
		a.heirs = append(a.heirs, a.operator)
		start, _ := w.witness.anchor(uint64(w.history) - a.consentAge) // A consent that is older than the window does not count.
		m.Appoint(w.chain.SignConsent(a.operator, start))
	}
}
