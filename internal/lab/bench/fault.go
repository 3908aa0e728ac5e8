package bench

import (
	"context"
	"slices"
	"time"

	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/node/home"
)

// FaultKind is a way for a node to fail.
type FaultKind string

// A killed node's connections close. A frozen one's stay open and fall silent.
// One that is cut off hears nothing from its peers, but still answers its clients.
const (
	Kill   FaultKind = "kill"
	Freeze FaultKind = "freeze"
	Cut    FaultKind = "cut"
	// A node that is stopped is told to, and may finish its work.
	Stop FaultKind = "stop"
)

// Fault is a failure that the run caused.
type Fault struct {
	At   Seconds   `json:"at"`
	Kind FaultKind `json:"kind"`
	Node string    `json:"node"`
}

// victims chooses so many nodes of each role, or all that there are. The followers come from the end of the order in which the sequencers are seated.
func (p Plan) victims(network *devnet.Network, validators, followers int) []devnet.Node {
	v, f := p.shuffled(network.Validators()), p.shuffled(network.Followers())
	return slices.Concat(v[:min(validators, len(v))], f[max(0, len(f)-followers):])
}

// killForGood has every host choose the same victims, and kill those that are its own.
func (r *run) killForGood(ctx context.Context) {
	if !r.plan.kills() || !r.sleepUntil(ctx, r.plan.KillAt) {
		return
	}
	for _, node := range r.plan.victims(r.Network, r.plan.KillValidators, r.plan.KillFollowers) {
		if victim := r.Fleet.Get(node.Name); victim != nil {
			r.load.Go(func() { r.hit(Kill, victim) })
		}
	}
}

// causeOutage has every host cut off the plan's regions, or else choose the same third of the validators and
// freeze those that are its own. They come from the other end of the order than the victims of [run.killForGood].
func (r *run) causeOutage(ctx context.Context) {
	if r.plan.Outage == 0 || !r.sleepUntil(ctx, r.plan.OutageAt) {
		return
	}
	if r.plan.Cut != "" {
		defer r.cut(r.plan.inCut(r.Nodes))()
		r.sleepUntil(ctx, r.plan.Heal())
		return
	}
	order := r.plan.shuffled(r.Validators())
	for _, node := range order[len(order)-r.third():] {
		if victim := r.Fleet.Get(node.Name); victim != nil {
			r.hit(Freeze, victim)
			defer victim.Resume()
		}
	}
	r.sleepUntil(ctx, r.plan.Heal())
}

// third returns how many validators must be missing for there to be no quorum.
// The genesis also counts the flooders, which the site leaves out and which go on voting.
func (r *run) third() int { return (len(r.Genesis.Validators) + 2) / 3 }

// repeatFault has every host look at the same moments whether the victim is its own.
func (r *run) repeatFault(ctx context.Context) {
	kind := r.plan.repeatedFault()
	if kind == "" {
		return
	}
	random := r.plan.commonRandom()
	for at := r.plan.FaultEvery / 2; at < r.length; at += r.plan.FaultEvery {
		// Vary the moment within a block, so that no step of a round is spared.
		if !r.sleepUntil(ctx, at+Seconds(random.Float64())*r.record.Interval) {
			return
		}
		until := at + r.plan.FaultEvery/2
		if kind == Cut {
			r.cutEntry(ctx, until)
			continue
		}
		name := r.seats[0].Name
		if r.plan.ProposerFault != "" {
			name = r.proposer(ctx)
		}
		victim := r.Fleet.Get(name)
		if victim == nil {
			continue
		}
		r.hit(kind, victim)
		r.sleepUntil(ctx, until)
		if kind == Freeze {
			victim.Resume()
		} else {
			r.load.Go(func() { r.restart(ctx, victim) })
		}
	}
}

// restart keeps the run open until the node is back, so that it is not stopped while it starts.
func (r *run) restart(ctx context.Context, victim *devnet.Process) {
	if err := victim.Start(); err != nil {
		r.failf("%v", err)
	}
	_ = victim.WaitReady(ctx) // Slowness is no failure, and checkProcesses reports a crash.
}

// proposer asks the first of this host's validators that is up to date whose turn it is.
func (r *run) proposer(ctx context.Context) string {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	for _, node := range r.nodes {
		if node.log.Role != home.Validator {
			continue
		}
		tip := r.ledger.last().Height
		if status, err := node.Status(ctx); err == nil && status.Height >= tip {
			return status.Proposer
		}
	}
	return ""
}

func (r *run) noteFault(kind FaultKind, node string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.record.Faults = append(r.record.Faults, Fault{r.now(), kind, node})
}

func (r *run) hit(kind FaultKind, victim *devnet.Process) {
	r.noteFault(kind, victim.Name)
	if kind == Freeze {
		victim.Pause()
	} else {
		victim.Kill()
	}
}

// checkProcesses fails the run if a node ended that the run did not kill for good.
func (r *run) checkProcesses() {
	killed := map[string]bool{}
	for _, fault := range r.record.Faults {
		killed[fault.Node] = killed[fault.Node] || fault.Kind == Kill && r.plan.kills()
	}
	for _, p := range r.Fleet {
		if !p.Running() && !killed[p.Name] {
			r.failf("%s ended during the run: %v", p.Name, p.Wait())
		}
	}
}
