//go:build linux

package main

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
)

// judged lists the promises of promises.md that a record can show broken.
var judged = []struct{ id, title string }{
	{"B1", "one block at each height"},
	{"B2", "saved only once committed, and committed only with every blob"},
	{"B3", "contiguous heights, only forward"},
	{"B4", "one signature for each position"},
	{"B5", "the exact bytes in the window, and a refusal after it"},
	{"U1", "a fault costs time, never a right answer"},
	{"U2", "an old or empty disk catches up before it votes or answers"},
	{"U3", "nothing that was confirmed is lost"},
	{"S6", "the chain goes on with a quorum"},
	{"S7", "every node catches up, and votes"},
	{"S8", "no block outruns the schedule"},
	{"S9", "no crash, no unclean stop, no ban"},
	{"F2", "a fork stops a node, which keeps the evidence"},
	{"F3", "the runbook's steps for a restore or a fork bring the chain back"},
	{"W1", "no 404 for what is saved"},
	{"W2", "no 410 before the window has passed"},
	{"W3", "earliest_height passes only expired blocks"},
	{"W4", "a read by height has a quorum's word, or asks for a stale answer"},
	{"W5", "no stale answer"},
	{"W6", "a receipt is good at any live node at once"},
	{"W7", "a receipt that is looked up is the newest"},
	{"W8", "a list leaves nothing out"},
	{"W9", "events have no gap"},
	{"W10", "a block verifies against the genesis"},
	{"W11", "a node that rebuilds states no range"},
	{"W12", "a keeper gives up nothing that it is to keep"},
	{"W13", "errors have stable codes, and caches end in time"},
	{"K2", "clocks that were ahead cost a blob nothing of its window"},
	{"K3", "the chain commits within a minute of the clocks' correction"},
	{"P1", "a refused post is never committed"},
	{"P2", "a post takes one slot"},
	{"P3", "a batch shares one block, in order"},
	{"P4", "nothing is committed after commits_by"},
	{"P5", "no blob without its writer"},
	{"P6", "a valid post is not refused for good"},
	{"P8", "a post is answered in 30 s"},
	{"P9", "a token's revocation applies at once"},
	{"Q1", "no 429 within a share"},
	{"Q2", "at most three blocks pass over a post within its share"},
	{"Q3", "a backlog keeps its share after an outage"},
	{"T1", "503 within 4 s of a cut, and at once from then on"},
	{"T2", "a slow or full chain sends no client away"},
	{"T3", "no wait of 10 s more than a minute's outage"},
	{"R1", "one registry at each height"},
	{"R2", "a change is in force when its command returns"},
	{"R3", "409 only for a number that is taken"},
	{"R4", "a revoked follower is dropped, and signs no post"},
	{"G1", "one charter at each height, and only with a quorum's approval"},
	{"G2", "a bad change of the charter is refused"},
	{"G3", "a node that was away follows the charters"},
	{"G4", "a validator rotates its keys by itself"},
	{"G5", "a node whose signer is away serves clients, and votes again"},
	{"G6", "a node moves with no edit elsewhere, and a key's second process stops"},
	{"G8", "a block keeps its charter's retention, and a registry outlasts its operator's key"},
	{"V1", "every block has a true attestation"},
	{"L1", "a payload is whole or not at all"},
	{"L4", "a pointer has one meaning"},
	{"L5", "a rollup hears absent only for what never existed"},
	{"L6", "Nitro falls back only after the stall that it names"},
	{"L8", "a Submit comes back whole at its height"},
	{"O1", "the log has each number once, in order, and nothing of a fenced appender"},
	{"O2", "a confirmed record is at every node and at the proxy"},
	{"O3", "an epoch is one appender's, who knows the next number"},
	{"O4", "a repeat gets its receipt, and a record's refusal is true"},
	{"O5", "a position is fresh, and a number gives its record"},
	{"O6", "a stream of records has no gap"},
	{"X1", "the proxy serves its namespaces for good"},
	{"X2", "a failed node costs a request through the proxy under 3 s"},
	{"C1", "the commands accept nothing false"},
	{"C2", "no post is committed after an exit code other than 5"},
	{"C3", "a failed node costs a command under 3 s"},
	{"C5", "barge watch follows the chain with no gap"},
	{"D1", "a power cut loses no commit"},
	{"D2", "damage is never served, and is repaired"},
	{"D4", "barge verify finds damage, and changes nothing"},
}

// These are the parts of promises that an open bug breaks in ordinary runs.
const (
	lateExpiry   = "B5/bug-5012" // A node that has missed a stall serves blobs for so much longer.
	silentExpiry = "C3/bug-161"  // The client takes a silent node for a possible archive.
)

// shortfalls lists those by promise. Each is counted apart and fails no run, so that it hides no other breach. But the promise has then not held.
var shortfalls = map[string][]string{"B5": {lateExpiry}, "C3": {silentExpiry}}

// verdict is what the checks have found in a record.
type verdict struct {
	*history
	checks, excused map[string]int
	breaches        map[string][]*breach
}

// breach is one way in which a promise was broken, with the lines that showed it first.
type breach struct {
	why   string
	lines []*Line
	count int
}

func check(lines []*Line) *verdict {
	v := &verdict{newHistory(lines), map[string]int{}, map[string]int{}, map[string][]*breach{}}
	for _, check := range []func(){v.blocks, v.signatures, v.statuses, v.registry, v.posts, v.slots, v.revocations, v.tickets, v.reads, v.durability, v.lastWords, v.progress, v.outages, v.shares, v.failover, v.probes, v.rebuilds, v.keepers, v.operators, v.mending, v.reboots, v.pointers, v.clocks, v.proxy, v.charters, v.attestations, v.celestia, v.log, v.filling} {
		check()
	}
	return v
}

// expect counts a check of some promises, and a breach of each unless it is ok.
func (v *verdict) expect(ok bool, ids, why string, lines ...*Line) {
	for id := range strings.FieldsSeq(ids) {
		if v.checks[id]++; ok {
			continue
		}
		if v.leapt(id, lines) {
			v.excused[id]++
			continue
		}
		i := slices.IndexFunc(v.breaches[id], func(b *breach) bool { return b.why == why })
		if i < 0 {
			i, v.breaches[id] = len(v.breaches[id]), append(v.breaches[id], &breach{why: why, lines: filter(lines, func(l *Line) bool { return l != nil })})
		}
		v.breaches[id][i].count++
	}
}

// leapt reports whether a check may have failed because this machine was suspended in the two minutes
// before one of its lines, or because its clock had jumped. Hashes and signatures are judged regardless.
func (v *verdict) leapt(id string, lines []*Line) bool {
	return id != "B1" && id != "B4" && id != "W10" && slices.ContainsFunc(v.of["leap"], func(leap *Line) bool {
		return slices.ContainsFunc(lines, func(l *Line) bool {
			return l != nil && l.T1 >= leap.T0 && (leap.What == "jump" || l.T0 <= leap.T1+2*deadline)
		})
	})
}

// answer is expect for the truth of an answer, which is also the user's promise at a node that has lately failed, and package client's in a command.
func (v *verdict) answer(ok bool, ids, why string, l *Line, more ...*Line) {
	fault, disk := v.during(l.Node, l.T0-10, l.T1, "kill", "stop", "pause", "cut", "mute", "deaf", "apart", "walled", "severed", "narrow", "slim"), v.behind(l)
	if fault != nil {
		ids += " U1"
	}
	if disk != nil {
		ids += " U2"
	}
	if l.Command {
		ids += " C1"
	}
	if !ok {
		more = append(append([]*Line{l}, more...), fault, disk)
	}
	v.expect(ok, ids, why, more...)
}

// timing is expect for a promise of time, which is not judged if the machine was short of CPU for over 0.1 s and a twentieth of a period.
func (v *verdict) timing(ok bool, from, to float64, ids, why string, lines ...*Line) {
	if ok || v.starved(from, to) <= max(0.1, (to-from)/20) {
		v.expect(ok, ids, why, lines...)
		return
	}
	for id := range strings.FieldsSeq(ids) {
		v.excused[id]++
	}
}

func (v *verdict) count(id string) (breaches int) {
	for _, b := range v.breaches[id] {
		breaches += b.count
	}
	return breaches
}

// report prints a line for each promise, and then the evidence.
func (v *verdict) report(out io.Writer) error {
	fmt.Fprintf(out, "\nseed %d: %s pace, %.0f s of retention, %s flood\n%.0f s, %d heights, %d posts, %d reads, %d faults; short of CPU for %.1f s\n\n",
		v.Seed, v.Pace, v.Retention, v.Flood, v.end.T1, v.top(), len(v.of["post"]), len(v.of["read"]), len(v.of["fault"])+len(v.of["disk"]), v.starved(0, v.end.T1))
	var broken, unjudged, open []string
	var evidence strings.Builder
	shown := map[string]string{}
	for _, p := range judged {
		state, count := "HELD", v.count(p.id)
		short, breaches := filter(shortfalls[p.id], func(id string) bool { return v.count(id) > 0 }), v.breaches[p.id]
		for _, id := range short {
			breaches = slices.Concat(breaches, v.breaches[id])
		}
		for _, b := range breaches {
			if fmt.Fprintf(&evidence, "\n%s, %d times: %s\n", p.id, b.count, b.why); shown[b.why] != "" {
				fmt.Fprintf(&evidence, "  as under %s\n", shown[b.why])
				continue
			}
			shown[b.why] = p.id
			for _, l := range b.lines {
				fmt.Fprintln(&evidence, " ", l)
			}
		}
		note := fmt.Sprintf("%d checks", v.checks[p.id])
		if count > 0 {
			state, note, broken = "BROKEN", fmt.Sprintf("%d of %s", count, note), append(broken, p.id)
		} else if v.excused[p.id] > 0 {
			state, unjudged = "NOT JUDGED", append(unjudged, p.id)
		} else if len(short) > 0 {
			state = "FALLS SHORT"
		} else if v.checks[p.id] == 0 {
			state = "NOT EXERCISED"
		}
		for _, id := range short {
			note, open = note+fmt.Sprintf("; %d of %d fell short, as %s", v.count(id), v.checks[id], id), append(open, id)
		}
		if v.excused[p.id] > 0 {
			note += fmt.Sprintf("; %d more failed while the machine was short of CPU, or after its time had leapt", v.excused[p.id])
		}
		fmt.Fprintf(out, "%-4s %-13s %s (%s)\n", p.id, state, p.title, note)
	}
	fmt.Fprintf(out, "%s\nseed %d: broken: %v; not judged: %v; falls short: %v\n", &evidence, v.Seed, broken, unjudged, open)
	switch {
	case len(broken) > 0:
		return errBreach
	case len(v.of["leap"]) > 0:
		return fmt.Errorf("the machine was suspended, or its clock jumped, so run this seed again: %v", v.of["leap"][0])
	case len(unjudged) > 0:
		return errors.New("the machine was short of CPU, so run this seed again on cores of its own")
	}
	return nil
}
