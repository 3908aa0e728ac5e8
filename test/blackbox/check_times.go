//go:build linux

package main

// These checks are about time, with the documents' own numbers.

import (
	"fmt"
	"slices"
	"strings"
)

const (
	deadline     = 60  // seconds for the chain to go on, and for a node to catch up: the project's own, since none is promised
	atOnce       = 0.5 // seconds that count as "at once"
	startupNoise = 0.2 // seconds by which two commands that begin together may differ for no reason
)

func (v *verdict) progress() {
	for height, from := range v.seen {
		to := v.end.T1
		if height+1 < len(v.seen) {
			to = v.seen[height+1]
		}
		outage := v.during("", from, to, "outage", "recovery")
		if outage != nil {
			from = outage.T1
		}
		v.timing(to-from <= deadline, from, to, "S6", "no block came for a minute, although a quorum was up", v.served[height], outage)
	}
	for _, fault := range v.of["fault"] {
		for _, node := range v.Nodes {
			if fault.Node != node && fault.Node != "" {
				continue
			}
			height, back := v.known(fault.T1), v.end.T1
			if i := slices.IndexFunc(v.of["status"], func(l *Line) bool { return l.T0 > fault.T1 && l.Node == node && recovered(l, height) }); i >= 0 {
				back = v.of["status"][i].T1
			}
			// If another fault came first, that one is judged.
			if from, to := fault.T1+0.001, min(back, fault.T1+deadline); v.during(node, from, to) == nil && v.during("", from, to) == nil {
				v.timing(back-fault.T1 <= deadline, from, to, "S7"+map[string]string{"signer": " G5", "move": " G6"}[fault.What], "a node was not back at work a minute after a fault", fault, v.statusBefore(&Line{Node: node, T0: to}))
			}
		}
	}
}

// outages judges what a node says while it cannot commit, and while it can.
func (v *verdict) outages() {
	idle := []string{"kill", "stop", "pause", "hang"}
	cuts := map[string][]*Line{}
	for _, node := range v.Nodes {
		cuts[node] = v.cutOff(node)
	}
	calm := append(filter(v.events[""], func(l *Line) bool { return l.What == "slow" }), v.of["timely"]...)
	for _, l := range slices.Concat(v.of["post"], v.of["status"]) {
		if l.Command || l.Bad != "" || l.Stall > 0 {
			continue
		}
		for _, cut := range cuts[l.Node] {
			if l.T0 > cut.T1 || l.T1 < cut.T0 || v.during(l.Node, l.T0, min(l.T1, cut.T1), idle...) != nil {
				continue
			}
			noticed := cut.T0 + 4
			if own := v.during(l.Node, cut.T0, l.T0, idle...); own != nil {
				noticed = own.T1 + 4 // A node that has just started or thawed has its 4 s anew.
			}
			hint, due := "", max(noticed, l.T0+atOnce)
			if restart := slices.ContainsFunc(v.of["fault"], func(f *Line) bool { return f.What == "stop" && l.T0 > f.T1-1 && l.T0 < f.T1+4 }); restart {
				hint = ", just after a restart (like bug 49)"
			}
			if hint == "" && l.Sum != "" {
				hint = ", for a payload (like bug 87)"
			}
			switch {
			case l.Kind == "post" && due < cut.T1:
				v.timing(l.T1 <= due && (l.T0 < noticed || l.Code != 429), due-4, due, "T1", "a post did not get its 503 in time"+hint, l, cut)
			case l.Kind == "status" && l.T0 > noticed && l.T1 < cut.T1 && l.Status.Rebuild == nil:
				v.timing(l.Status.CannotCommit != "", l.T0-4, l.T1, "T1", "a status lacks cannot_commit"+hint, l, cut)
			}
		}
		if span := covering(calm, l.T0, l.T1); span != nil && l.Kind == "status" && l.T1-v.seen[v.known(l.T1-stale)] < 18 {
			v.timing(l.Status.CannotCommit == "", l.T0-4, l.T1, "T2", "a node that hears a quorum says that it cannot commit (like bug 50, if links were slow)", l, span)
		}
		if l.Kind == "post" && l.Sum == "" && v.during(l.Node, l.T0, l.T1, "pause") == nil {
			hang := v.during(l.Node, l.T0, l.T1, "hang")
			v.timing(l.T1-l.T0 < 35, l.T0, l.T1, "P8", "a post had no answer after 35 s"+map[bool]string{true: " at a node whose log was blocked (like bug 40)"}[hang != nil], l, hang)
		}
	}
	for _, outage := range v.of["minute"] {
		for _, tries := range byClient(filter(v.of["post"], func(l *Line) bool { return l.Tag == "minute" })) {
			first, last := tries[0], tries[len(tries)-1]
			v.timing(last.T1-first.T0 < outage.T1-outage.T0+10, outage.T1, last.T1, "T3", "a client waited 10 s longer than the outage (like bug 48)", first, last, outage)
		}
	}
}

// failover compares each command whose first node failed with one that began at the same moment and had healthy nodes.
func (v *verdict) failover() {
	commands := filter(slices.Concat(v.of["post"], v.of["read"]), func(l *Line) bool { return l.Command && l.Client != 0 && l.Tag != "" })
	for _, group := range byClient(commands) {
		i := slices.IndexFunc(group, func(l *Line) bool { return l.Tag == "yardstick" && (l.Code == 200 || l.Code == 404 || l.Code == 410) })
		for _, l := range group {
			fault := v.during(l.Node, l.T0, l.T1)
			if i < 0 || l == group[i] || fault == nil {
				continue
			}
			why := fmt.Sprintf("a %s cost a %s 3 s or more", fault.What, l.Kind)
			if l.Tag == "queued" {
				why += " that had waited in a queue (like bug 51)"
			} else if l.Code == 404 {
				why += " of an absent blob (like bug 52)"
			} else if l.Kind == "post" {
				why += " while blocks were full (like bug 51)"
			}
			if group[i].Code == 410 && l.Code == 504 && strings.Contains(l.Detail, "its window is over") {
				v.expect(false, silentExpiry, `a silent node turned "expired" into "unavailable"`, l, group[i], fault)
			} else {
				v.timing(l.Code == group[i].Code, l.T0, l.T1, "C3", fmt.Sprintf("a %s cost a %s its answer", fault.What, l.Kind), l, group[i], fault)
			}
			cost := (l.T1 - l.T0) - (group[i].T1 - group[i].T0)
			v.timing(cost < 3+startupNoise, l.T0, l.T1, "C3", why, l, group[i], fault)
		}
	}
}
