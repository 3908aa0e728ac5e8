package bench

import (
	"context"
	"time"

	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/node/home"
)

// FaultKind is a way for a node to fail.
type FaultKind string

// A killed node's connections close. A frozen one's stay open and fall silent.
const (
	Kill   FaultKind = "kill"
	Freeze FaultKind = "freeze"
)

// Fault is a failure that the run caused.
type Fault struct {
	At   Seconds   `json:"at"`
	Kind FaultKind `json:"kind"`
	Node string    `json:"node"`
}

// killValidators has every host choose the same victims, and kill those that are its own.
func (r *run) killValidators(ctx context.Context) {
	if r.plan.KillValidators == 0 || !r.sleepUntil(ctx, r.plan.KillAt) {
		return
	}
	for _, i := range r.commonRandom().Perm(len(r.Validators()))[:r.plan.KillValidators] {
		if victim := r.Fleet.Get(r.Validators()[i].Name); victim != nil {
			r.load.Go(func() { r.hit(Kill, victim) })
		}
	}
}

// denyQuorum has every host choose the same third of the validators, and freeze those that are its own.
// They come from the other end of the order than the victims of [run.killValidators].
func (r *run) denyQuorum(ctx context.Context) {
	if r.plan.Outage == 0 || !r.sleepUntil(ctx, r.plan.OutageAt) {
		return
	}
	// The genesis also counts the flooders, which the site leaves out and which go on voting.
	third, order := (len(r.Genesis.Validators)+2)/3, r.commonRandom().Perm(len(r.Validators()))
	for _, i := range order[len(order)-third:] {
		if victim := r.Fleet.Get(r.Validators()[i].Name); victim != nil {
			r.hit(Freeze, victim)
			defer victim.Resume()
		}
	}
	r.sleepUntil(ctx, r.plan.Heal())
}

// hitProposers has every host look at the same moments whether the proposer is its own.
func (r *run) hitProposers(ctx context.Context) {
	if r.plan.ProposerFault == "" {
		return
	}
	random := r.commonRandom()
	for at := r.plan.FaultEvery / 2; at < r.length; at += r.plan.FaultEvery {
		// Vary the moment within a block, so that no step of a round is spared.
		if !r.sleepUntil(ctx, at+Seconds(random.Float64())*r.record.Interval) {
			return
		}
		victim := r.Fleet.Get(r.proposer(ctx))
		if victim == nil {
			continue
		}
		r.hit(r.plan.ProposerFault, victim)
		r.sleepUntil(ctx, at+r.plan.FaultEvery/2)
		if r.plan.ProposerFault == Freeze {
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

func (r *run) hit(kind FaultKind, victim *devnet.Process) {
	r.mu.Lock()
	r.record.Faults = append(r.record.Faults, Fault{r.now(), kind, victim.Name})
	r.mu.Unlock()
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
		killed[fault.Node] = killed[fault.Node] || fault.Kind == Kill && r.plan.KillValidators > 0
	}
	for _, p := range r.Fleet {
		if !p.Running() && !killed[p.Name] {
			r.failf("%s ended during the run: %v", p.Name, p.Wait())
		}
	}
}
