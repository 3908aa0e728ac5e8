package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/barge-chain/barge/internal/lab/devnet"
)

// The ways in which a node can be slow without failing.
const (
	FollowerLinks  FaultKind = "follower-links" // a link at 1.2 times the load
	FollowerCores  FaultKind = "follower-cores" // one core, which is 80% taken
	FollowerDisks  FaultKind = "follower-disks"
	Withholding    FaultKind = "withholding"     // a follower that gives the others only a trickle
	ValidatorCores FaultKind = "validator-cores" // half speed
	ValidatorDisks FaultKind = "validator-disks"
)

// SlowKinds lists them.
var SlowKinds = []FaultKind{FollowerLinks, FollowerCores, FollowerDisks, Withholding, ValidatorCores, ValidatorDisks}

const (
	slowLink                      = 1.2 // times the load
	followerShare, validatorShare = 0.2, 0.5
	// trickle is the part of the load that a withholding follower sends to each other follower, which keeps their sessions alive.
	trickle = 1.0 / 60
)

// Slow is the part of a plan that makes some nodes slow, from a time until the end. The zero value does not.
type Slow struct {
	Kind  FaultKind `json:"kind"`
	Nodes int       `json:"nodes"` // zero for a tenth of their role
	At    Seconds   `json:"at"`
	Fsync Seconds   `json:"fsync"` // of a slow disk
}

// HitsDisks reports whether it is disks that are slow.
func (s Slow) HitsDisks() bool { return s.Kind == FollowerDisks || s.Kind == ValidatorDisks }

func (p Plan) validateSlow() error {
	switch s := p.Slow; {
	case s == Slow{}:
	case !slices.Contains(SlowKinds, s.Kind):
		return fmt.Errorf("--slow must be one of %v, not %q", SlowKinds, s.Kind)
	case s.Nodes < 0 || s.Fsync < 0 || s.At < 0 || s.At >= p.Length():
		return errors.New("--slow-nodes and --slow-fsync must be positive, and --slow-at within the run")
	case p.repeatedFault() != "" || p.kills() || p.Outage > 0 || p.HasUpkeep() || p.Harbor.Burst != "":
		return errors.New("--slow goes neither with other faults of nodes nor with --burst")
	case p.needsRouter() && !p.IsHarbor():
		return fmt.Errorf("--slow %s goes by the --load, and so needs --traffic harbor", s.Kind)
	}
	return nil
}

func (p Plan) slowNodes(network *devnet.Network) []devnet.Node {
	count := func(of []devnet.Node) int { return cmp.Or(p.Slow.Nodes, (len(of)+9)/10) }
	if p.Slow.Kind == ValidatorCores || p.Slow.Kind == ValidatorDisks {
		return p.victims(network, count(network.Validators()), 0)
	}
	return p.victims(network, 0, count(network.Followers()))
}

// Handicaps returns what [devnet.Network] must know of the slow nodes before it starts them.
func (p Plan) Handicaps(network *devnet.Network) (slowDisks, oneThread []string) {
	switch names := devnet.Names(p.slowNodes(network)); {
	case p.Slow.HitsDisks():
		return names, nil
	case p.Slow.Kind == FollowerCores:
		return nil, names
	}
	return nil, nil
}

// slowDown has every host choose the same nodes, and slow those that are its own. They stay slow
// while the last posts drain, or those would be flattered.
func (r *run) slowDown(ctx context.Context) {
	slow, loadMbit := r.plan.Slow, 8*r.plan.Harbor.Load
	if slow.Kind == "" || !r.sleepUntil(ctx, slow.At) {
		return
	}
	for _, node := range r.plan.slowNodes(r.Network) {
		victim := r.Fleet.Get(node.Name)
		if victim == nil {
			continue
		}
		switch r.noteFault(slow.Kind, node.Name); slow.Kind {
		case FollowerLinks:
			r.Router.SetSpeed(slowLink*loadMbit, node.Name)
		case Withholding:
			r.Router.Narrow(trickle*loadMbit, node.Name, devnet.Names(r.Followers())...)
		case FollowerCores:
			go victim.Starve(ctx, followerShare)
		case ValidatorCores:
			go victim.Starve(ctx, validatorShare)
		default:
			victim.DelaySyncs(slow.Fsync.Duration())
		}
	}
}
