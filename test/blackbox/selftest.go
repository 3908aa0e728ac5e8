//go:build linux

package main

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// plant is a lie. It is offered a copy of each line in turn, until it alters one and says so.
type plant struct {
	ids, lie string
	try      func(v *verdict, l *Line) bool
}

var wrong = sum([]byte("wrong"))

// to assigns a value, so that a plant is one expression.
func to[T any](field *T, value T) bool { *field = value; return true }

func (l *Line) is(kind, what string, code int) bool {
	return l.Kind == kind && l.What == what && l.Code == code && !l.Command && l.Bad == ""
}

func (l *Line) fails(code int) bool {
	l.Code, l.Problem, l.Cache, l.Got, l.Receipts = code, problems[code], "no-store", "", nil
	return true
}

// forge alters the block that the chain has at a height as if a quorum had signed it.
func (v *verdict) forge(l *Line, alter func(*Block) bool) bool {
	if len(l.Blocks) != 1 || l.Height < 10 || l.Height > v.top() || v.served[l.Height].N != l.N || !alter(l.Blocks[0]) {
		return false
	}
	l.Blocks[0].Traces, l.Blocks[0].Tails = l.Blocks[0].traces(), l.Blocks[0].tails()
	l.Blocks[0].Hash = v.hash(l.Blocks[0])
	for _, st := range l.Blocks[0].precommits() {
		verified[st] = true
	}
	return true
}

// young reports whether a read is of a blob that was saved some seconds before, and is in the chain once.
func (v *verdict) young(l *Line) bool {
	return l.Height > 0 && l.Height < v.known(l.T0-2) && l.T1 < v.date(l.Height)+30 && (l.Key == "" || len(v.copies[l.Key]) == 1)
}

// only reports whether a post is a single blob that was sent once.
func (v *verdict) only(l *Line) bool {
	return l.is("post", "blob", 200) && !slices.ContainsFunc(v.of["post"], func(o *Line) bool { return o.N != l.N && slices.Contains(o.Blobs, l.Blobs[0]) })
}

// prompt reports whether a post of acme was saved at once, so far into a timely span that a flood had spent its bucket 10 s before.
func (v *verdict) prompt(l *Line, what string) bool {
	span := covering(v.of["timely"], l.T0-13, l.T1)
	return l.is("post", "blob", 200) && l.NS == "acme" && span != nil && span.What == what && l.T1-l.T0 < 3
}

func (v *verdict) longCutOff(l *Line) bool {
	return covering(v.cutOff(l.Node), l.T0-10, l.T1+5) != nil && v.during(l.Node, l.T0-10, l.T1+5, "kill", "stop", "pause", "hang") == nil
}

// longRevoked reports whether a line is a status of the guest, from well after every node had learnt of its revocation.
func (v *verdict) longRevoked(l *Line) bool {
	spans := v.of["unaware"]
	return l.Status != nil && l.Node == guest && len(spans) > 0 && l.T0 > spans[len(spans)-1].T1+stale
}

var plants = []plant{
	{"B1", "a status has another hash", func(v *verdict, l *Line) bool { return l.reports() > 5 && l.Status != nil && to(&l.Status.Hash, wrong) }},
	{"B1", "a certified block has another parent", func(v *verdict, l *Line) bool { return v.forge(l, func(b *Block) bool { return to(&b.Parent, wrong) }) }},
	{"B2 U3", "a receipt names the wrong block", func(v *verdict, l *Line) bool { return l.is("post", "blob", 200) && to(&l.Receipts[0].Height, 1) }},
	{"B2", "a receipt comes before its block", func(v *verdict, l *Line) bool {
		return l.is("post", "blob", 200) && to(&l.T0, l.T0-5) && to(&l.T1, l.T0)
	}},
	{"B2 B3 B5", "a node lacks a blob of a block that it has", func(v *verdict, l *Line) bool {
		return l.is("read", "place", 200) && l.Key == "" && l.Height <= v.claimed(l.Node, l.T0).height && !v.mayLack(l, l.Height) && l.fails(503)
	}},
	{"B3 U1", "a height goes back after a kill", func(v *verdict, l *Line) bool {
		before := v.claimed(l.Node, l.T0).height
		return l.Status != nil && before > 1 && v.during(l.Node, l.T0-1, l.T0, "kill") != nil && to(&l.Status.Height, before-1) && to(&l.Status.Hash, v.chain[before-1].Hash)
	}},
	{"B4", "a validator precommits for two blocks", func(v *verdict, l *Line) bool {
		if l.Statement == nil || l.Statement.Height > v.top() {
			return false
		}
		st := v.chain[l.Statement.Height].precommits()[0]
		st.Digest, l.Statement = wrong, &st
		verified[st] = true
		return true
	}},
	{"B4", "a node has evidence", func(v *verdict, l *Line) bool {
		return l.Kind == "statement" && to(l, Line{Kind: "trouble", What: "evidence"})
	}},
	{"B5", "a read gives other bytes", func(v *verdict, l *Line) bool { return l.is("read", "hash", 200) && to(&l.Got, wrong) }},
	{"B5", "a blob is served long after its window", func(v *verdict, l *Line) bool {
		return l.is("read", "hash", 410) && len(v.copies[l.Key]) == 1 && v.overdue(l.Height, v.known(l.T0-20)) && to(&l.Code, 200) && to(&l.Got, l.Key)
	}},
	{"B5", "a node that knows its age serves a blob long after it has expired by W3", func(v *verdict, l *Line) bool {
		return l.is("read", "hash", 410) && v.knowsAge(l, l.Height) && v.expired(l.Height, v.known(l.T0-20)) && !v.overdue(l.Height, v.known(l.T0)) &&
			len(v.copies[l.Key]) == 1 && to(&l.Code, 200) && to(&l.Got, l.Key)
	}},
	{lateExpiry, "a blob is served long after it has expired by W3", func(v *verdict, l *Line) bool {
		return l.is("read", "hash", 410) && !v.knowsAge(l, l.Height) && len(v.copies[l.Key]) == 1 && v.expired(l.Height, v.known(l.T0-20)) && to(&l.Code, 200) && to(&l.Got, l.Key)
	}},
	{"B5", "a node that does not know it serves a blob just over 10 s after its window", func(v *verdict, l *Line) bool {
		return l.is("read", "hash", 503) && !v.keeps(l.Node, l.T1) && len(v.copies[l.Key]) == 1 && l.Height >= max(1, v.claimed(l.Node, l.T0).earliest) && v.possible(l.T1) < v.top() &&
			v.overdue(l.Height, v.known(l.T0-lingering)) && !v.overdue(l.Height, v.known(l.T0-lingering-3)) && to(&l.Code, 200) && to(&l.Got, l.Key)
	}},
	{"U2", "a validator votes while it catches up", func(v *verdict, l *Line) bool {
		disk := v.behind(l)
		return l.Status != nil && disk != nil && l.Status.Height+3 < v.known(disk.T0) && l.Status.Rebuild == nil && to(&l.Status.Voting, true)
	}},
	{"U2 W1", "a node that is catching up says 404", func(v *verdict, l *Line) bool {
		return l.is("read", "hash", 503) && v.young(l) && v.behind(l) != nil && l.fails(404)
	}},
	{"U3", "a node lacks a confirmed blob at the end", func(v *verdict, l *Line) bool {
		confirms := func(p *Line) bool { return len(p.Receipts) > 0 && p.Receipts[0].Commitment == l.Got }
		return l.is("read", "place", 200) && l.Tag == "final" && v.windowEnd(l.Height) > v.end.T1 && slices.ContainsFunc(v.of["post"], confirms) && to(&l.Code, 0)
	}},
	{"S6", "the minute's outage has no cause", func(v *verdict, l *Line) bool { return l.What == "outage" && l.T1-l.T0 > 59 && to(&l.Kind, "") }},
	{"S7", "a node takes a minute to return", func(v *verdict, l *Line) bool {
		return l.What == "outage" && l.T1-l.T0 > 59 && to(l, Line{Kind: "fault", What: "pause", Node: v.Nodes[validators], T0: l.T0, T1: l.T0})
	}},
	{"S8", "a block is ahead of the schedule", func(v *verdict, l *Line) bool {
		return v.forge(l, func(b *Block) bool { return to(&b.Slot, b.Time.Add(time.Second)) })
	}},
	{"S9", "a node crashes", func(v *verdict, l *Line) bool {
		return l.Kind == "statement" && to(l, Line{Kind: "trouble", What: "exit"})
	}},
	{"W2", "a young blob gets 410", func(v *verdict, l *Line) bool { return l.is("read", "hash", 200) && v.young(l) && l.fails(410) }},
	{"W3", "earliest_height leaps to the tip", func(v *verdict, l *Line) bool {
		return l.Status != nil && l.reports() > 5 && to(&l.Status.Earliest, l.reports())
	}},
	{"W5", "a node that is far behind says live", func(v *verdict, l *Line) bool {
		return l.Status != nil && l.Status.Rebuild == nil && l.Status.Height < v.known(l.T0-10) && to(&l.Status.State, "live")
	}},
	{"W5", "a node that is cut off says 404", func(v *verdict, l *Line) bool {
		return l.is("read", "hash", 503) && l.Height == 0 && v.longCutOff(l) && l.fails(404)
	}},
	{"W4", "a block that was given up is served unasked", func(v *verdict, l *Line) bool { return l.Kind == "unasked" && to(&l.Code, 200) }},
	{"W4", "a node that is cut off answers by height unasked", func(v *verdict, l *Line) bool {
		return l.is("read", "list", 503) && covering(v.cutOff(l.Node), l.T0-wordLasts, l.T1) != nil && to(&l.Code, 200)
	}},
	{"W6", "a fresh receipt gets 503", func(v *verdict, l *Line) bool {
		return l.Tag == "fresh" && l.Code == 200 && covering(v.of["timely"], l.T0, l.T1) != nil && l.fails(503)
	}},
	{"W7", "an older receipt is looked up", func(v *verdict, l *Line) bool {
		if !l.is("read", "receipt", 200) || len(v.copies[l.Key]) < 2 || v.copies[l.Key][1].height > v.known(l.T0) {
			return false
		}
		old := v.copies[l.Key][0]
		return to(&l.Receipts[0], Receipt{Height: old.height, Namespace: old.Namespace, Commitment: l.Key})
	}},
	{"W8", "a list leaves a blob out", func(v *verdict, l *Line) bool {
		return l.is("read", "list", 200) && len(l.Receipts) > 1 && to(&l.Receipts, l.Receipts[1:])
	}},
	{"W9", "a stream skips a block", func(v *verdict, l *Line) bool {
		return l.is("read", "events", 200) && len(l.Blocks) > 1 && to(&l.Blocks, l.Blocks[1:])
	}},
	{"W10", "a certificate is a signature short", func(v *verdict, l *Line) bool {
		return l.is("read", "latest", 200) && to(&l.Blocks[0].Certificate.Signers, l.Blocks[0].Certificate.Signers[:quorum-1])
	}},
	{"W10", "a block's time is altered", func(v *verdict, l *Line) bool { return l.is("read", "latest", 200) && to(&l.Blocks[0].Elapsed, 1) }},
	{"W11", "a status has rebuild and a height", func(v *verdict, l *Line) bool {
		return l.Status != nil && l.reports() > 0 && to(&l.Status.Rebuild, &struct{}{})
	}},
	{"W13", "an error may be cached", func(v *verdict, l *Line) bool { return l.is("read", "hash", 404) && to(&l.Cache, "public") }},
	{"W13", "a malformed read gets 404", func(v *verdict, l *Line) bool { return l.is("read", "malformed", 400) && l.fails(404) }},
	{"P1", "a committed post got 429", func(v *verdict, l *Line) bool { return v.only(l) && l.fails(429) }},
	{"P2", "a blob takes a second slot", func(v *verdict, l *Line) bool {
		return v.forge(l, func(b *Block) bool {
			plain := filter(v.chain[b.Height-1].Blobs, func(r Ref) bool { return r.Epoch == 0 })
			return len(plain) > 0 && to(&b.Blobs, plain)
		})
	}},
	{"P3", "a batch is reversed", func(v *verdict, l *Line) bool {
		slices.Reverse(l.Receipts)
		slices.Reverse(l.Blobs)
		return l.is("post", "batch", 200) && l.NS == "acme" && !slices.ContainsFunc(v.of["post"], func(o *Line) bool { return o.N != l.N && o.Client == l.Client })
	}},
	{"P4", "a post is committed after its commits_by", func(v *verdict, l *Line) bool { return v.only(l) && l.fails(503) && to(&l.CommitsBy, v.Start) }},
	{"P5", "a forged post is committed", func(v *verdict, l *Line) bool { return v.only(l) && l.fails(0) && to(&l.Bad, "forged") }},
	{"P6", "a valid post gets 403", func(v *verdict, l *Line) bool { return l.is("post", "blob", 503) && l.NS == "cargo" && l.fails(403) }},
	{"P8", "a post hangs", func(v *verdict, l *Line) bool {
		return l.is("post", "blob", 200) && v.during(l.Node, l.T0, l.T1+40, "pause") == nil && to(&l.T1, l.T1+40)
	}},
	{"P9", "a payload is signed after its token's revocation", func(v *verdict, l *Line) bool {
		return l.Tag == "" && l.Kind == "post" && l.Code == 200 && len(v.of["revoke"]) > 0 && l.T0 > v.of["revoke"][0].T1+1 &&
			to(&l.Tag, "revoked") && to(&l.Blobs, slices.Repeat(l.Blobs, tokenShare+1)) && len(v.copies[l.Blobs[0]]) == 1 && v.copies[l.Blobs[0]][0].height > v.known(l.T0)
	}},
	{"Q1", "a post within its share gets 429", func(v *verdict, l *Line) bool { return v.prompt(l, "flood") && l.fails(429) }},
	{"Q2", "a flood passes over a post within its share", func(v *verdict, l *Line) bool { return v.prompt(l, "flood") && to(&l.T0, l.T0-10) }},
	{"Q3", "a backlog gets 429", func(v *verdict, l *Line) bool {
		span := covering(v.of["timely"], l.T0, l.T1)
		return l.Kind == "post" && l.NS == "bolt" && l.Code == 200 && span != nil && span.What == "backlog" && l.fails(429)
	}},
	{"T1", "a 503 is late", func(v *verdict, l *Line) bool {
		return l.is("post", "blob", 503) && l.T1-l.T0 < 0.1 && v.longCutOff(l) && to(&l.T1, l.T1+1)
	}},
	{"T1", "a node that is cut off does not say so", func(v *verdict, l *Line) bool {
		return l.Status != nil && l.Status.CannotCommit != "" && l.Status.Rebuild == nil && v.longCutOff(l) && to(&l.Status.CannotCommit, "")
	}},
	{"T2", "a healthy node says that it cannot commit", func(v *verdict, l *Line) bool {
		return l.Status != nil && covering(v.of["timely"], l.T0, l.T1) != nil && to(&l.Status.CannotCommit, "no")
	}},
	{"T3", "a client waits too long", func(v *verdict, l *Line) bool {
		return l.Tag == "minute" && l.Code == 503 && to(&l.Client, -1) && to(&l.T1, l.T0+71)
	}},
	{"R1", "a registry governs too soon", func(v *verdict, l *Line) bool {
		return v.forge(l, func(b *Block) bool { return b.Registry.Wait == 2 && to(&b.Registry.InForce, b.Registry.Next) })
	}},
	{"R1", "a node gives another registry", func(v *verdict, l *Line) bool { return l.is("read", "registry", 200) && to(&l.Got, wrong) }},
	{"R1", "a node gives a registry that has just been replaced", func(v *verdict, l *Line) bool {
		old := v.chain[v.known(l.T0-2)].Registry.InForce
		return l.is("read", "registry", 200) && old != v.chain[v.known(l.T0)].Registry.InForce && to(&l.Got, old)
	}},
	{"R2", "a change returns too soon", func(v *verdict, l *Line) bool { return l.Kind == "change" && l.Code == 200 && to(&l.T1, l.T0) }},
	{"R2", "an earlier change replaces a later one", func(v *verdict, l *Line) bool {
		return l.Kind == "change" && l.NS == "late" && l.Code == 200 && to(&l.What, "apply") && to(&l.T1, l.T0-2) && to(&l.T0, l.T1)
	}},
	{"R2", "an earlier change registers a name that was denied", func(v *verdict, l *Line) bool {
		return l.Kind == "change" && l.NS == "late" && l.Code == 200 && to(&l.What, "remove") && to(&l.Code, 404) && to(&l.T1, l.T0-2) && to(&l.T0, l.T1)
	}},
	{"R3", "a committed registry gets 409 too soon", func(v *verdict, l *Line) bool {
		return l.is("post", "registry", 200) && l.T1 < v.date(l.reports())+50 && l.fails(409)
	}},
	{"R3", "a rival registry gets a receipt", func(v *verdict, l *Line) bool { return l.Bad == "rival" && to(&l.Code, 200) }},
	{"B2", "a receipt has a false path", func(v *verdict, l *Line) bool {
		return l.is("post", "batch", 200) && l.Receipts[0].Path != nil && to(&l.Receipts[0].Path, &Path{l.Receipts[0].Path.Position, []string{wrong}})
	}},
	{"G1", "a header names another charter", func(v *verdict, l *Line) bool {
		return v.forge(l, func(b *Block) bool { return to(&b.Charter.InForce, wrong) })
	}},
	{"G1", "a charter lacks its last approval", func(v *verdict, l *Line) bool { return l.What == "approver" && to(&l.Node, "nobody") }},
	{"G1", "a node shows another operator", func(v *verdict, l *Line) bool {
		return l.Kind == "shown" && l.Charter != nil && to(&l.Charter, new(*l.Charter)) && to(&l.Charter.Operator, wrong)
	}},
	{"G2", "a bad proposal is taken", func(v *verdict, l *Line) bool { return l.Kind == "charter" && l.Bad != "" && to(&l.Code, 200) }},
	{"G3", "a node shows a charter that has ended", func(v *verdict, l *Line) bool {
		return l.Kind == "shown" && l.Charter != nil && v.Charters.at(v.known(l.T0-stale)).Number > 0 && to(&l.Charter, v.Charters[0])
	}},
	{"G4", "a rotation is refused", func(v *verdict, l *Line) bool { return l.What == "rotate" && l.Bad == "" && to(&l.Code, 400) }},
	{"V1", "an attestation is of another era", func(v *verdict, l *Line) bool {
		return l.Attestation != nil && to(&l.Attestation, new(*l.Attestation)) && to(&l.Attestation.Era, l.Attestation.Era+1)
	}},
	{"V1", "an attestation is denied", func(v *verdict, l *Line) bool { return l.Attestation != nil && to(&l.Attestation, nil) && l.fails(404) }},
	{"V1", "an attestation is late while nothing fails", func(v *verdict, l *Line) bool {
		return l.Attestation != nil && covering(v.of["timely"], l.T0, l.T1) != nil && l.Height <= v.claimed(l.Node, l.T0).height && to(&l.Attestation, nil) && l.fails(503)
	}},
	{"V1", "a node never serves an attestation", func(v *verdict, l *Line) bool { return l.Kind == "attested" && to(&l.Code, 503) }},
	{"G5", "a node without its signer refuses a post", func(v *verdict, l *Line) bool { return l.Tag == "signerless" && l.Kind == "post" && l.fails(503) }},
	{"G6", "a key goes on running twice", func(v *verdict, l *Line) bool { return l.What == "twin" && l.Code == twinExit && to(&l.Code, -1) }},
	{"G8", "a receipt has the retention of an earlier charter", func(v *verdict, l *Line) bool {
		return l.is("post", "blob", 200) && v.retention(l.reports()) != v.Retention && v.chain[l.reports()].Doubt.Left == 0 &&
			to(&l.Receipts[0].ExpiresAt, l.Receipts[0].ExpiresAt.Add(-time.Duration(v.Retention)*time.Second))
	}},
	{"L8", "a height with a Submit is called empty", func(v *verdict, l *Line) bool { return l.Kind == "getall" && l.Code == 200 && to(&l.Blobs, nil) }},
	{"B2", "a receipt has no path", func(v *verdict, l *Line) bool { return l.is("post", "batch", 200) && to(&l.Receipts[0].Path, nil) }},
	{"W10", "a block shows a skipped blob as kept", func(v *verdict, l *Line) bool {
		if len(l.Blocks) != 1 || len(l.Blocks[0].Skipped) == 0 {
			return false
		}
		b, last := l.Blocks[0], len(l.Blocks[0].Skipped)-1
		b.Blobs, b.Skipped = slices.Insert(slices.Clone(b.Blobs), b.Skipped[last].Index-last, b.Skipped[last].Ref), b.Skipped[:last]
		return true
	}},
	{"L1", "a payload lacks a piece", func(v *verdict, l *Line) bool {
		return l.Kind == "post" && l.Sum != "" && l.Code == 200 && to(&l.Blobs[0], wrong)
	}},
	{"L1", "a payload is read short", func(v *verdict, l *Line) bool { return l.is("read", "payload", 200) && to(&l.Got, wrong) }},
	{"L4", "a false pointer gives bytes", func(v *verdict, l *Line) bool {
		return l.is("read", "altda", 404) && to(&l.Code, 200) && to(&l.Got, l.Key)
	}},
	{"L5", "a true pointer gets 404", func(v *verdict, l *Line) bool { return l.is("read", "nitro", 200) && l.fails(404) }},
	{"L6", "Nitro falls back unasked", func(v *verdict, l *Line) bool {
		return l.is("post", "nitro", 503) && l.Fallback == 0 && to(&l.Detail, "DA provider requests fallback to next writer")
	}},
	{"C1", "barge get prints other bytes", func(v *verdict, l *Line) bool {
		return l.Kind == "read" && l.Command && l.Code == 200 && to(&l.Got, wrong)
	}},
	{"C2", "barge post fails, and its post is committed", func(v *verdict, l *Line) bool { return v.only(l) && l.fails(500) && to(&l.Command, true) }},
	{"C3", "a failover is slow", func(v *verdict, l *Line) bool {
		return l.Tag == "failover" && l.T1-l.T0 < 2 && v.during(l.Node, l.T0, l.T1) != nil && to(&l.T1, l.T1+8)
	}},
	{"C5", "barge watch skips a block", func(v *verdict, l *Line) bool { return l.Command && len(l.Blocks) > 1 && to(&l.Blocks, l.Blocks[1:]) }},
	{"C3", "a command gives up when its first node fails", func(v *verdict, l *Line) bool {
		return l.Tag == "failover" && l.Kind == "read" && v.during(l.Node, l.T0, l.T1) != nil && l.fails(504)
	}},
	{"C5", "barge watch skips a blob", func(v *verdict, l *Line) bool {
		return l.What == "follow" && len(l.Receipts) > 1 && to(&l.Receipts, l.Receipts[1:])
	}},
	{"T1", "a node that is cut off is ready", func(v *verdict, l *Line) bool {
		return l.is("probe", "ready", 503) && v.longCutOff(l) && to(&l.Code, 200)
	}},
	{"W5", "a node that is cut off gives an open-ended list", func(v *verdict, l *Line) bool {
		return l.is("probe", "rest", 503) && v.longCutOff(l) && to(&l.Code, 200)
	}},
	{"W8", "an open-ended list leaves a blob out", func(v *verdict, l *Line) bool {
		return l.is("probe", "rest", 200) && len(l.Receipts) > 1 && to(&l.Receipts, l.Receipts[1:])
	}},
	{"R2", "a node denies a registered name", func(v *verdict, l *Line) bool {
		return l.is("probe", "name", 200) && l.NS == "cargo" && to(&l.Got, "false")
	}},
	{"R1 C1", "barge namespace list prints another registry", func(v *verdict, l *Line) bool {
		return l.Kind == "probe" && l.What == "registry" && l.Code == 200 && to(&l.Got, wrong)
	}},
	{"W11", "a node that rebuilds its index answers", func(v *verdict, l *Line) bool {
		return l.is("read", "hash", 503) && v.during(l.Node, l.T0-30, l.T0, "unindex") != nil && covering(v.rebuilding()[l.Node], l.T0, l.T1) != nil && l.fails(404)
	}},
	{"W12", "a keeper refuses what it is to keep", func(v *verdict, l *Line) bool {
		from, since := v.keptFrom()
		return l.is("read", "place", 200) && l.T0 > since && v.keeps(l.Node, l.T0) && l.Height >= from && v.overdue(l.Height, v.known(l.T0)) && l.fails(410)
	}},
	{"W8 W12", "a keeper's list leaves a blob out", func(v *verdict, l *Line) bool {
		from, _ := v.keptFrom()
		return l.is("probe", "all", 200) && l.reports() > from && to(&l.Receipts, nil)
	}},
	{"W12", "a keeper is never refilled", func(v *verdict, l *Line) bool { return l.is("refill", "", 0) && l.Height == 0 && to(&l.Height, 1) }},
	{"D2", "a registry's blob is never mended", func(v *verdict, l *Line) bool { return l.is("refill", "deed", 0) && l.Height == 0 && to(&l.Height, 1) }},
	{"F3", "a restored chain does not move", func(v *verdict, l *Line) bool { return l.is("operator", "restore", 0) && to(&l.Detail, "no") }},
	{"F2", "a node starts again after a fork", func(v *verdict, l *Line) bool { return l.Tag == "again" && l.Code == forkExit && to(&l.Code, -1) }},
	{"F2", "a fork's evidence proves nothing", func(v *verdict, l *Line) bool { return l.is("operator", "evidence", 0) && to(&l.Code, 1) }},
	{"F3", "an overlooked node runs on", func(v *verdict, l *Line) bool { return l.Tag == "overlooked" && l.Code == forkExit && to(&l.Code, -1) }},
	{"F3", "an overlooked node serves an abandoned blob", func(v *verdict, l *Line) bool { return l.What == "overlooked" && l.Got == "" && to(&l.Got, wrong) }},
	{"B4", "a validator on its own disk signs twice amid a fork", func(v *verdict, l *Line) bool {
		return l.Kind == "read" && covering(v.of["fork"], l.T0, l.T1) != nil && to(l, Line{Kind: "trouble", What: "evidence", T0: l.T0, T1: l.T1, Detail: "validator=nobody"})
	}},
	{"B4", "the double signing of a fork has no cause", func(v *verdict, l *Line) bool { return l.Kind == "fork" && to(&l.Astray, nil) }},
	{"R4", "a revoked follower is fed", func(v *verdict, l *Line) bool { return v.longRevoked(l) && to(&l.Status.Height, v.top()) }},
	{"R4", "a revoked follower has a peer", func(v *verdict, l *Line) bool { return v.longRevoked(l) && to(&l.Status.Peers, 1) }},
	{"R4", "a revoked key's post is committed", func(v *verdict, l *Line) bool {
		return l.Kind == "change" && l.What == "revoke" && to(&l.Got, v.chain[v.known(l.T0)].Registry.InForce)
	}},
	{"D4", "barge verify passes damage", func(v *verdict, l *Line) bool { return l.Tag == "damaged" && l.Code == 1 && to(&l.Code, 0) }},
	{"D4", "barge verify writes", func(v *verdict, l *Line) bool { return l.What == "verify" && l.Got == l.Sum && to(&l.Got, wrong) }},
	{"D1", "a height goes back after a power cut", func(v *verdict, l *Line) bool {
		before := v.claimed(l.Node, l.T0).height
		return l.reports() > 1 && l.Status != nil && before > 1 && v.during(l.Node, l.T0-5, l.T0, "power") != nil && to(&l.Status.Height, before-1) && to(&l.Status.Hash, v.chain[before-1].Hash)
	}},
	{"R1", "a registry that was given up is taken", func(v *verdict, l *Line) bool { return l.Bad == "abandoned" && l.Code == 409 && to(&l.Code, 200) }},
	{"B2", "a repeat mends nothing", func(v *verdict, l *Line) bool { return l.Tag == "reposted" && l.Code == 200 && l.fails(503) }},
	{"U2", "a node is live without its blobs", func(v *verdict, l *Line) bool { return l.Tag == "refilled" && l.Code == 200 && l.fails(503) }},
	{"W12", "a start costs a keeper what it had fetched", func(v *verdict, l *Line) bool { return l.Tag == "raised" && l.Code == 200 && l.fails(503) }},
	{"D2", "a block stays damaged after a repeat", func(v *verdict, l *Line) bool { return l.What == "mend" && l.Height == 0 && to(&l.Height, 1) }},
	{"T1", "a follower without validators holds a post", func(v *verdict, l *Line) bool {
		wall := v.during(l.Node, l.T0, l.T0, "walled")
		return l.Kind == "post" && !l.Command && l.Sum == "" && wall != nil && l.T0+walledPatience < wall.T1 && to(&l.T1, l.T0+walledPatience+1)
	}},
	{"W9", "a stream is opened above the chain", func(v *verdict, l *Line) bool {
		return l.What == "resume" && l.Code == 409 && l.Height > v.possible(l.T1) && to(&l.Code, 200)
	}},
	{"W13", "a cache may keep a frame for 20 s", func(v *verdict, l *Line) bool {
		return l.is("read", "altda", 200) && v.young(l) && to(&l.Cache, "public, max-age=20")
	}},
	{"C5", "barge watch outlasts its blocks", func(v *verdict, l *Line) bool { return l.What == "watch" && to(&l.Code, 504) }},
	{"B5", "a node's last word on a block is 503", func(v *verdict, l *Line) bool {
		return l.is("read", "block", 410) && l.Tag == "final" && l.fails(503)
	}},
	{"W9", "a stream resumes after another branch's block", func(v *verdict, l *Line) bool { return l.What == "resume" && len(l.Blocks) > 0 && to(&l.Key, wrong) }},
	{"W13", "a read for another chain gets 404", func(v *verdict, l *Line) bool { return l.What == "foreign" && l.Code == 400 && l.fails(404) }},
	{"L5", "a pointer under a mistyped namespace gets 404", func(v *verdict, l *Line) bool { return l.Tag == "mistyped" && l.Code == 400 && l.fails(404) }},
	{"L5", "a short pointer gets 404 at another chain", func(v *verdict, l *Line) bool { return l.Tag == "foreign" && l.Code == 503 && l.fails(404) }},
	{"L5", "a pointer that was given up gets 404", func(v *verdict, l *Line) bool { return l.Tag == "givenup" && l.Code == 503 && l.fails(404) }},
	{"L4", "a repost does not mend a pointer", func(v *verdict, l *Line) bool { return l.Tag == "mended" && l.Code == 200 && l.fails(503) }},
	{"L4", "a made-up pointer is served", func(v *verdict, l *Line) bool { return l.Tag == "madeup" && l.Code == 503 && to(&l.Code, 200) }},
	{"L4", "a copy serves a pointer to another height", func(v *verdict, l *Line) bool {
		return l.is("read", "altda", 200) && l.Pointer == "" && v.young(l) && to(&l.Height, l.Height+1)
	}},
	{"C1", "barge get prints a blob that was given up", func(v *verdict, l *Line) bool {
		return l.Tag == "misled" && l.What == "place" && to(&l.Code, 200) && to(&l.Got, wrong)
	}},
	{"U2", "rebooted validators do not wait", func(v *verdict, l *Line) bool { return l.What == "wait" && to(&l.T1, l.T1+20) }},
	{"S6", "rebooted validators do not say who is missing", func(v *verdict, l *Line) bool { return l.What == "wait" && to(&l.Node, "nobody") }},
	{"S6", "barge resume fails", func(v *verdict, l *Line) bool { return l.is("operator", "resume", 0) && to(&l.Code, 1) }},
	{"K2", "a blob is refused before the date that wrong clocks gave it", func(v *verdict, l *Line) bool {
		return l.is("read", "hash", 200) && l.Height <= v.top() && v.misdated(l.Height) > 0 && l.fails(410)
	}},
	{"B5", "the proxy serves a damaged frame", func(v *verdict, l *Line) bool {
		return l.Node == proxy && l.Tag == "damaged" && to(&l.Code, 200) && to(&l.Got, wrong)
	}},
	{"L5", "the proxy denies a frame", func(v *verdict, l *Line) bool { return l.Node == proxy && l.is("read", "altda", 200) && l.fails(404) }},
	{"B1", "a height has another block's date", func(v *verdict, l *Line) bool { return l.Kind == "height" && l.Got != "" && to(&l.Got, "1") }},
	{"X1", "the archive lacks a frame", func(v *verdict, l *Line) bool { return l.Tag == "archived" && l.Code == 200 && l.fails(503) }},
	{"X2", "the proxy waits for a frozen node", func(v *verdict, l *Line) bool { return l.Tag == "spared" && l.T1-l.T0 < 3 && to(&l.T1, l.T1+5) }},
	{"K3", "the chain stays ahead", func(v *verdict, l *Line) bool { return l.What == "corrected" && to(&l.T1, l.T0+deadline+1) }},
	{"D2", "damaged bytes are served", func(v *verdict, l *Line) bool {
		return l.is("read", "place", 200) && v.damaged(l.Node, l.Height, l.T1) && to(&l.Got, wrong)
	}},
}

// selftest plants each lie in the first record that has a line for it, and wants one more breach of its promises than that record has.
func selftest(paths []string) error {
	plants := slices.Concat(plants, recordPlants)
	left, proven, missed := plants, map[string]bool{}, 0
	for _, path := range paths {
		lines, err := readRecord(path)
		if err != nil {
			return err
		}
		lines = filter(lines, func(l *Line) bool { return l.Kind != "starved" })
		honest := check(lines)
		left = filter(left, func(p plant) bool {
			planted := p.plantIn(lines, honest)
			if planted == nil {
				return true
			}
			outcome, v := "caught", check(planted)
			for id := range strings.FieldsSeq(p.ids) {
				promise, _, _ := strings.Cut(id, "/")
				if proven[promise] = true; v.count(id) <= honest.count(id) {
					outcome, missed = "MISSED", missed+1
				}
			}
			fmt.Printf("%s  %-8s  %s\n", outcome, p.ids, p.lie)
			return false
		})
	}
	for _, p := range left {
		fmt.Printf("no line  %-7s  %s\n", p.ids, p.lie)
	}
	fmt.Printf("%d of %d lies planted and %d missed, for %d of %d promises\n", len(plants)-len(left), len(plants), missed, len(proven), len(judged))
	if missed > 0 || len(proven) < len(judged) {
		return errBreach
	}
	return nil
}

func (p plant) plantIn(lines []*Line, v *verdict) []*Line {
	for i, l := range lines {
		if lie := l.clone(); p.try(v, lie) {
			return slices.Concat(lines[:i], []*Line{lie}, lines[i+1:])
		}
	}
	return nil
}

func (l *Line) clone() *Line {
	c := *l
	c.Blobs, c.Receipts, c.Blocks = slices.Clone(l.Blobs), slices.Clone(l.Receipts), slices.Clone(l.Blocks)
	c.Events = slices.Clone(l.Events)
	if l.Status != nil {
		c.Status = new(*l.Status)
	}
	for i, b := range c.Blocks {
		c.Blocks[i] = new(*b)
	}
	return &c
}
