// Package suite plays a quarter of Harbor through every fault that has a target.
// Each scenario is one run of barge bench on a new network, so it can be repeated by hand.
package suite

import (
	"fmt"
	"slices"
	"strings"
)

// Size is what the faults of a scenario are in proportion to.
type Size struct {
	Validators, Followers int
	Load                  float64 // MB a second
}

// Quarter is a quarter of Harbor.
var Quarter = Size{15, 50, 7.5}

// Scenario is a fault, as flags of barge bench.
type Scenario struct {
	Name, About string
	flags       string
}

// Scenarios lists them all for a network.
func Scenarios(s Size) []Scenario {
	slow := func(kind, about string) Scenario { return Scenario{kind, about, "--slow=" + kind} }
	f := fmt.Sprintf
	return []Scenario{
		{"healthy", "no fault", ""},

		slow("follower-links", "a tenth of the followers have links at 1.2 times the load"),
		slow("follower-cores", "a tenth of the followers have one core, which is 80% taken"),
		slow("follower-disks", "a tenth of the followers have fsyncs of 0.2 s"),
		slow("withholding", "a tenth of the followers give the others only a trickle"),
		slow("validator-cores", "a tenth of the validators run at half speed"),
		slow("validator-disks", "a tenth of the validators have fsyncs of 0.2 s"),
		{"dead-third", "just under a third of the validators die", f("--kill-validators=%d --kill-at=0s --duration=35s", (s.Validators-1)/3)},
		{"rolling", "one node after another restarts", "--rolling=1s"},
		{"charter", "followers replace a third of the validators", f("--replace-validators=%d --duration=50s", max(1, min(s.Validators/3, s.Followers)))},
		{"light-loss", "every link loses 0.1%", "--loss=0.001 --local-loss=0.001"},
		{"joining", "a twentieth of the nodes start again with empty disks", f("--wipe-followers=%d --kill-at=0s --warmup=20s", max(1, (s.Validators+s.Followers)/20))},

		{"double", "twice the load", "--overload"},
		{"bursts", "the three bursts", "--burst=double,small,spike --burst-at=0s --duration=46s"},
		{"proposer", "the proposer freezes, twice", "--proposer-fault=freeze --fault-every=14s --duration=32s"},
		{"entry", "the large rollup's node is killed, twice", "--entry-fault=kill --fault-every=14s --duration=32s"},
		{"region", "a region is cut off for 15 s", "--cut=tokyo --outage=15s --outage-at=0s --duration=38s"},
		{"one-way", "a region is not heard for 15 s", "--cut=tokyo --one-way --outage=15s --outage-at=0s --duration=38s"},

		{"heavy-loss", "every link loses 1%", "--loss=0.01 --local-loss=0.01"},
		{"slow-quorum", "a third of the validators have fsyncs of 0.5 s", f("--slow=validator-disks --slow-fsync=0.5s --slow-nodes=%d", (s.Validators+2)/3)},

		{"no-quorum", "two regions are cut off for 15 s", "--cut=us-east,us-west " + outage},
		// Few validators each have a large part of the backlog to pass on.
		{"backlog", "the followers of seven validators are cut off for 15 s, amid four times the small posts",
			"--cut=followers --small-factor=4 --validators=7 --followers=5 " + outage},
	}
}

// outage leaves 15 s in which waits must be normal again. Its posts must not expire meanwhile.
const outage = "--outage=15s --outage-at=0s --duration=50s --retention=10m"

// Choose returns the named scenarios in that order, or all if none is named.
func Choose(s Size, names []string) (chosen []Scenario, _ error) {
	all := Scenarios(s)
	if len(names) == 0 {
		return all, nil
	}
	for _, name := range names {
		i := slices.IndexFunc(all, func(s Scenario) bool { return s.Name == name })
		if i < 0 {
			return nil, fmt.Errorf("there is no scenario %q", name)
		}
		chosen = append(chosen, all[i])
	}
	return chosen, nil
}

// Args returns the arguments of barge that play the scenario. The further ones override its own.
func (s Scenario) Args(size Size, further []string) []string {
	args := slices.Concat(strings.Fields(fmt.Sprintf(
		"bench --tcp --traffic=harbor --signed --validators=%d --followers=%d --mbit=250 --largest-payload=4 --duration=30s",
		size.Validators, size.Followers)), strings.Fields(s.flags), further)
	if slices.Contains(args, "--overload") {
		size.Load *= 2
	}
	return append(args, fmt.Sprint("--load=", size.Load))
}
