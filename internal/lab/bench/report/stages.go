package report

import (
	"fmt"
	"slices"

	"github.com/barge-chain/barge/internal/lab/bench"
	"github.com/barge-chain/barge/internal/lab/traffic"
	"github.com/barge-chain/barge/internal/protocol/replica"
)

// StageNames are the consecutive parts of a wait. They end when:
var StageNames = []string{
	"entry",     // the entry node has read, hashed and checked the post, and takes it on
	"origin",    // the first validator offers the blob to the coming proposers
	"fetch",     // the proposer of its block has the bytes
	"queue",     // that proposer sends its shards
	"part",      // it names the blob in a part
	"seal",      // the proposer seals the block
	"prevote",   // the validators near the entry node have a quorum of prevotes, and precommit
	"precommit", // they have a quorum of precommits
	"disk",      // they have committed
	"follower",  // the entry node has answered. A follower does so from the certificate, so this can be negative
}

// StageSplit is the mean length of each stage in a group of posts.
type StageSplit struct {
	Group  string    `json:"group"`
	Posts  int       `json:"posts"` // of which the whole trace is known
	Stages []Seconds `json:"stages"`
	Ideal  Seconds   `json:"ideal"`
}

// milestone names something that happened to a blob or a height: anywhere, at one node, or in a region.
type milestone struct {
	kind   replica.EventKind
	height uint64
	blob   bench.ID
	node   string
	region string
}

// milestones says when, once for each node that traced it.
type milestones struct {
	*run
	times   map[milestone][]Seconds
	regions map[string]string // of nodes
}

func (r *run) milestones() milestones {
	m := milestones{r, map[milestone][]Seconds{}, map[string]string{}}
	for _, node := range r.Nodes {
		m.regions[node.Name] = node.Region
		victim := r.suffered(node, bench.Kill, bench.Freeze, bench.Cut)
		for _, e := range node.Trace {
			key := milestone{kind: e.Kind, height: e.Height, blob: e.Hash}
			switch block := r.blocks[e.Height]; e.Kind {
			case replica.Posted:
				key.height = 0
			case replica.Offered:
				key.height = 0
				m.note(milestone{kind: replica.Fetched, blob: e.Hash, node: node.Name}, e.At) // An origin need not fetch.
			case replica.Fetched, replica.Spread:
				key.height, key.node = 0, node.Name
			case replica.PartSigned, replica.Sealed:
				if node.Name != block.Proposer {
					continue
				}
			default:
				// What a victim commits when it comes back only says how long it was down.
				if key.region = node.Region; victim || e.Round != block.Round && e.Kind == replica.Precommitted {
					continue
				}
			}
			m.note(key, e.At)
		}
	}
	return m
}

func (m milestones) note(key milestone, at Seconds) { m.times[key] = append(m.times[key], at) }

// split returns the stages of a post's wait, or nil if it was not traced all the
// way. They add up to the wait, but each may be off by the skew of two clocks.
func (m milestones) split(p bench.Post) []Seconds {
	region, offers := m.regions[p.Node], m.times[milestone{kind: replica.Offered, blob: p.Blob}]
	if len(offers) == 0 {
		return nil
	}
	// A step may have no event, as when a proposer has the bytes from an earlier round's shards.
	// Its stage is then empty, and the time counts toward the next.
	var stages []Seconds
	last, proposer := p.Due, m.blocks[p.Height].Proposer
	for _, key := range []milestone{
		{kind: replica.Posted, blob: p.Blob},
		{kind: replica.Offered, blob: p.Blob},
		{kind: replica.Fetched, blob: p.Blob, node: proposer},
		{kind: replica.Spread, blob: p.Blob, node: proposer},
	} {
		at := last
		if times := m.times[key]; len(times) > 0 {
			at = slices.Min(times)
		}
		stages, last = append(stages, at-last), at
	}
	for _, key := range []milestone{
		{kind: replica.PartSigned, height: p.Height, blob: p.Blob},
		{kind: replica.Sealed, height: p.Height},
		{kind: replica.Precommitted, height: p.Height, region: region},
		{kind: replica.Decided, height: p.Height, region: region},
		{kind: replica.Committed, height: p.Height, region: region},
	} {
		times := spreadOf(m.times[key])
		if times.Count == 0 {
			return nil
		}
		stages, last = append(stages, times.P50-last), times.P50
	}
	return append(stages, p.Answered-last)
}

func (m milestones) sealToCommit() (spans []Seconds) {
	for key, commits := range m.times {
		seals := m.times[milestone{kind: replica.Sealed, height: key.height}]
		if key.kind != replica.Committed || len(seals) == 0 || seals[0] < 0 || seals[0] > m.length {
			continue
		}
		for _, at := range commits {
			spans = append(spans, at-seals[0])
		}
	}
	return spans
}

func stageSplits(posts []post) (splits []StageSplit) {
	for _, class := range append([]traffic.Class{""}, traffic.Classes...) {
		splits = append(splits, stageSplitsOf(class, slowestFirst(only(posts, func(p post) bool { return p.Class == class })))...)
	}
	return splits
}

// stageSplitsOf takes the posts of one class, slowest first.
func stageSplitsOf(class traffic.Class, posts []post) (splits []StageSplit) {
	for _, percent := range []int{100, 10, 2} {
		group := only(posts[:(len(posts)*percent+99)/100], func(p post) bool { return p.Stages != nil })
		if len(group) == 0 {
			continue
		}
		split := StageSplit{Group: fmt.Sprintf("slowest %d%%", percent), Posts: len(group), Stages: make([]Seconds, len(StageNames))}
		if percent == 100 {
			split.Group = "all"
		}
		if class != "" {
			split.Group = string(class) + ", " + split.Group
		}
		for _, p := range group {
			split.Ideal += p.Ideal / Seconds(len(group))
			for i, stage := range p.Stages {
				split.Stages[i] += stage / Seconds(len(group))
			}
		}
		splits = append(splits, split)
	}
	return splits
}
