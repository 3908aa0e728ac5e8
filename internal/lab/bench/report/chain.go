package report

import (
	"maps"
	"math"
	"slices"

	"github.com/barge-chain/barge/internal/lab/bench"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/protocol/consensus"
)

// Chain is how blocks were committed while the load lasted. A height counts as
// committed when half of the nodes that ever showed it have it.
type Chain struct {
	BlocksPerSecond float64 `json:"blocks_per_second"`
	BlobsPerSecond  float64 `json:"blobs_per_second"`
	BytesPerSecond  float64 `json:"bytes_per_second"`
	LongestGap      Seconds `json:"longest_gap"`
	// FollowerGap is the longest that any one follower that no fault hit went without a block.
	FollowerGap Seconds `json:"longest_follower_gap"`
	// Recovery is the time from killing validators until blocks came at their pace again.
	Recovery Seconds `json:"recovery,omitzero"`
	// FirstCommit is the time from the end of the outage to the next block.
	FirstCommit Seconds `json:"first_commit,omitzero"`
	// LostRounds counts the rounds that decided nothing. After an outage it begins with the second block.
	// It misses those before a height's last skip. LateRounds has such a height.
	LostRounds int `json:"lost_rounds"`
	// LateRounds are the heights that took more than one round.
	LateRounds []Commit `json:"late_rounds"`
}

// Commit is a block with when it was committed, and how long after the one before.
type Commit struct {
	bench.Block
	At  Seconds `json:"at"`
	Gap Seconds `json:"gap"`
}

func (r *run) chain() Chain {
	var c Chain
	commits := r.commits()
	times := make([]Seconds, len(commits))
	for i, commit := range commits {
		times[i] = commit.At
		// A block at an edge of the run counts in proportion, or a
		// minute's rate would be off by a sixtieth by chance.
		share := 0.0
		if commit.Gap > 0 {
			share = float64(max(min(commit.At, r.length)-max(commit.At-commit.Gap, 0), 0) / commit.Gap)
		} else if commit.At > 0 && commit.At <= r.length {
			share = 1
		}
		rate := share / float64(r.length)
		c.BlocksPerSecond += rate
		c.BlobsPerSecond += rate * float64(commit.Blobs)
		c.BytesPerSecond += rate * float64(commit.Bytes)
		if share > 0 && commit.Round > 0 {
			c.LateRounds = append(c.LateRounds, commit)
		}
	}
	from := Seconds(math.Inf(-1))
	if r.Plan.Outage > 0 {
		from = bench.Never
		if i := slices.IndexFunc(times, func(at Seconds) bool { return at > r.Plan.Heal() }); i >= 0 {
			from = times[i]
		}
		c.FirstCommit = from - r.Plan.Heal()
	}
	span := consensus.SpareRounds
	for _, node := range r.Nodes {
		if node.Role == home.Validator {
			span++
		}
	}
	for _, commit := range c.LateRounds {
		if commit.At > from {
			c.LostRounds += commit.Round % span // A block does not show how many rounds failed before a skip.
		}
	}
	c.LongestGap = r.longestGap(times)
	for _, node := range r.Nodes {
		if node.Role == home.Follower && !r.suffered(node, bench.Kill, bench.Freeze, bench.Cut) {
			times = times[:0]
			for _, commit := range node.Commits {
				times = append(times, commit.At)
			}
			c.FollowerGap = max(c.FollowerGap, r.longestGap(times))
		}
	}
	if r.Plan.KillValidators > 0 {
		c.Recovery = r.recovery(commits)
	}
	return c
}

func (r *run) commits() (commits []Commit) {
	sightings := map[uint64][]Seconds{}
	for _, node := range r.Nodes {
		for _, commit := range node.Commits {
			sightings[commit.Height] = append(sightings[commit.Height], commit.At)
		}
	}
	for i, height := range slices.Sorted(maps.Keys(sightings)) {
		commit := Commit{Block: r.blocks[height], At: spreadOf(sightings[height]).P50}
		if i > 0 {
			commit.At = max(commit.At, commits[i-1].At)
			commit.Gap = commit.At - commits[i-1].At
		}
		commits = append(commits, commit)
	}
	return commits
}

// longestGap covers the whole run, so a chain that stops for good has a long one.
func (r *run) longestGap(commits []Seconds) (longest Seconds) {
	var last Seconds
	for _, at := range commits {
		if at > 0 && last < r.length {
			longest = max(longest, at-last)
		}
		last = at
	}
	return max(longest, r.length-last)
}

// The pace is back at a commit if so many blocks follow it in as many
// intervals, give or take half of one, and none is more than that half late.
const (
	pacedBlocks = 10
	paceSlack   = 0.5
)

func (r *run) recovery(commits []Commit) Seconds {
	for i := 0; i+pacedBlocks < len(commits); i++ {
		from, next := commits[i].At, commits[i+1:i+1+pacedBlocks]
		late := slices.ContainsFunc(next, func(c Commit) bool { return c.Gap > (1+paceSlack)*r.Interval })
		if from > r.Plan.KillAt && !late && next[pacedBlocks-1].At-from <= (pacedBlocks+paceSlack)*r.Interval {
			return from - r.Plan.KillAt
		}
	}
	return bench.Never
}
