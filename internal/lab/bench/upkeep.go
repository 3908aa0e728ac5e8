package bench

import (
	"context"
	"errors"
	"os"
)

// HasUpkeep reports whether nodes are restarted or refilled under load, as their operators would.
func (p Plan) HasUpkeep() bool { return p.Rolling != 0 || p.wipes() }

func (p Plan) wipes() bool { return p.WipeValidators != 0 || p.WipeFollowers != 0 }

func (p Plan) validateUpkeep() error {
	switch {
	case !p.HasUpkeep():
		return nil
	case p.Rolling != 0 && p.wipes() || p.repeatedFault() != "" || p.kills() || p.Outage > 0 || p.Harbor.Burst != "":
		return errors.New("--rolling and --wipe-validators go neither with each other, nor with other faults, nor with --burst")
	case p.Rolling < 0 || p.Rolling >= p.Length():
		return errors.New("--rolling must be positive and shorter than the run")
	case min(p.WipeValidators, p.WipeFollowers) < 0 || p.wipes() && (p.KillAt < 0 || p.KillAt >= p.Length()):
		return errors.New("--wipe-followers and --wipe-validators must be positive, and --kill-at within the run")
	}
	return nil
}

// roll has every host go through the nodes in the same order, and restart those that are its own.
// The large rollup's node, or the busiest sequencer's, comes first, so that no run is too short for it.
func (r *run) roll(ctx context.Context) {
	if r.plan.Rolling == 0 {
		return
	}
	at, names := r.plan.Rolling, []string{r.seats[0].Name}
	for _, node := range r.plan.shuffled(r.Nodes) {
		if node.Name != names[0] {
			names = append(names, node.Name)
		}
	}
	for _, name := range names {
		if at >= r.length || !r.sleepUntil(ctx, at) {
			return
		}
		if node := r.Fleet.Get(name); node != nil {
			r.noteFault(Stop, name)
			if err := node.Stop(); err != nil {
				r.failf("%s did not stop cleanly: %v", name, err)
			}
			r.restart(ctx, node)
		}
		at += r.plan.Rolling
	}
}

// wipe has every host choose the same nodes, and start those that are its own again on an empty data folder.
func (r *run) wipe(ctx context.Context) {
	if !r.plan.wipes() || !r.sleepUntil(ctx, r.plan.KillAt) {
		return
	}
	for _, node := range r.plan.victims(r.Network, r.plan.WipeValidators, r.plan.WipeFollowers) {
		if victim := r.Fleet.Get(node.Name); victim != nil {
			r.load.Go(func() {
				r.hit(Kill, victim)
				if err := os.RemoveAll(victim.Dir.Data()); err != nil {
					r.failf("%v", err)
				}
				r.restart(ctx, victim)
			})
		}
	}
}
