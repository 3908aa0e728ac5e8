package report

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/barge-chain/barge/internal/lab/bench"
	"github.com/barge-chain/barge/internal/lab/traffic"
	"github.com/barge-chain/barge/internal/node/home"
)

// Target names one of Harbor's sets of limits. The empty one has none.
type Target string

// Harbor's targets.
const (
	Healthy      Target = "A1"
	InBurst      Target = "A2"
	Degraded     Target = "A3" // some nodes are away or catching up
	NodeFails    Target = "A4"
	RegionSilent Target = "A5"
)

// The targets for Harbor at scale, under gray faults too. They are stricter, and a report gives both sets.
const (
	NoFault  Target = "H1"
	Routine  Target = "H2"
	Sudden   Target = "H3" // a burst, twice the load, or the time just after a failure
	Severe   Target = "H4"
	NoQuorum Target = "H5" // every post is saved, however late
)

// scheme says which target holds when, and for how long.
type scheme struct {
	healthy, burst, degraded, nodeFails, regionSilent, outage Target
	nodeFailsFor, outageAftermath                             Seconds
}

var firstScheme = scheme{Healthy, InBurst, Degraded, NodeFails, RegionSilent, "", 6, 15}

// limits bound the p99 of the wait.
var limits = map[Target]map[traffic.Class]Seconds{
	Healthy:      {traffic.Small: 1, traffic.Batch: 1.5, traffic.Payload: 3},
	InBurst:      {traffic.Small: 2, traffic.Batch: 5, traffic.Payload: 6},
	Degraded:     {traffic.Small: 1.5, traffic.Batch: 2.5, traffic.Payload: 4},
	NodeFails:    {traffic.Small: 2.5, traffic.Batch: 3, traffic.Payload: 6},
	RegionSilent: {traffic.Small: 4, traffic.Batch: 5, traffic.Payload: 8},

	NoFault: {traffic.Small: 0.8, traffic.Batch: 1.3, traffic.Payload: 2},
	Routine: {traffic.Small: 1, traffic.Batch: 1.5, traffic.Payload: 2.5},
	Sudden:  {traffic.Small: 1.5, traffic.Batch: 3, traffic.Payload: 5},
	Severe:  {traffic.Small: 2.5, traffic.Batch: 4, traffic.Payload: 8},
}

const (
	longestWait       Seconds = 12 // of any post, under every target
	regionSilentFor   Seconds = 10
	sameFaultInterval Seconds = 0.5 // within which the hosts of a run cause one fault
)

// Window is a part of a run whose posts are scored by themselves.
type Window struct {
	Name    string  `json:"name"`
	From    Seconds `json:"from"`
	To      Seconds `json:"to"`
	Target  Target  `json:"target"`
	Classes []Score `json:"classes"`

	isEvent bool   // it begins with a burst or a fault
	then    Target // of the time after such a window
}

// windows divides the run, in order. A burst or a fault ends the window before it.
func (r *run) windows(s scheme) []Window {
	all := []Window{{Name: "warm-up", From: -r.Plan.Harbor.Warmup}, {Name: "healthy", Target: s.healthy}}
	for _, event := range r.events(s) {
		all = slices.DeleteFunc(all, func(w Window) bool { return w.From > event.From })
		all = append(all, event, Window{Name: "after " + event.Name, From: event.To, Target: event.then})
	}
	for i := range all {
		if all[i].To = r.length; i+1 < len(all) {
			all[i].To = min(all[i+1].From, r.length)
		}
	}
	return slices.DeleteFunc(all, func(w Window) bool { return w.From >= w.To })
}

// events returns the windows of the bursts and the faults, in order.
func (r *run) events(s scheme) (all []Window) {
	p := r.Plan
	add := func(name string, from, length Seconds, target, then Target) {
		all = append(all, Window{Name: name, From: from, To: from + length, Target: target, isEvent: true, then: then})
	}
	for i, b := range p.Harbor.Bursts() {
		add(fmt.Sprintf("burst %d, %s", i+1, b.Name), Seconds(b.At.Seconds()), Seconds(b.Length.Seconds())+bench.BurstAftermath, s.burst, s.healthy)
	}
	for _, fault := range r.Faults {
		switch name := fmt.Sprint(fault.Kind, " ", len(all)/2+1); fault.Kind {
		case bench.Proposal:
			add(name, fault.At, r.length, s.degraded, s.degraded)
		case bench.Boundary:
			add(name, fault.At, bench.BoundaryAftermath, s.degraded, s.degraded)
		}
		if cmp.Or(p.ProposerFault, p.EntryFault) != "" && (all == nil || fault.At > all[len(all)-1].From+sameFaultInterval) {
			add(fmt.Sprint(fault.Kind, " ", len(all)+1), fault.At, s.nodeFailsFor, s.nodeFails, s.degraded)
		}
	}
	if p.Rolling > 0 {
		add("rolling restart", p.Rolling, r.length, s.degraded, s.degraded)
	}
	if p.WipeValidators > 0 {
		add("wipe", p.KillAt, s.nodeFailsFor, s.nodeFails, s.degraded)
	}
	if p.WipeFollowers > 0 && p.WipeValidators == 0 {
		add("joining", p.KillAt, r.length, s.degraded, s.degraded)
	}
	if p.Slow.Kind != "" {
		add(string(p.Slow.Kind), p.Slow.At, r.length, s.degraded, s.degraded)
	}
	healed := s.healthy
	if p.KillValidators+p.KillFollowers > 0 {
		healed = s.degraded
		add("kill", p.KillAt, s.nodeFailsFor, s.nodeFails, s.degraded)
	}
	if p.Cut != "" && !slices.Contains(p.CutRegions(), bench.AllFollowers) && r.hasQuorumInOutage() {
		add("cut", p.OutageAt, regionSilentFor, s.regionSilent, s.degraded)
	} else if p.Outage > 0 {
		add("outage", p.OutageAt, p.Outage+s.outageAftermath, s.outage, healed)
	}
	slices.SortStableFunc(all, func(a, b Window) int { return cmp.Compare(a.From, b.From) })
	return all
}

func (r *run) hasQuorumInOutage() bool {
	var validators, away int
	for _, node := range r.Nodes {
		if node.Role != home.Validator {
			continue
		}
		if validators++; r.suffered(node, bench.Cut, bench.Kill) {
			away++
		}
	}
	return 3*away < validators
}

// windowOf returns the name of the window in which a post was due. A post that was
// waiting and still within its limit when a burst or a fault began belongs to that instead.
func windowOf(p bench.Post, windows []Window) string {
	i := 0
	for i+1 < len(windows) && windows[i+1].From <= p.Due {
		i++
	}
	if i+1 < len(windows) && windows[i+1].isEvent {
		if waited := windows[i+1].From - p.Due; p.Wait() > waited && waited < limits[windows[i].Target][p.Class] {
			i++
		}
	}
	return windows[i].Name
}
