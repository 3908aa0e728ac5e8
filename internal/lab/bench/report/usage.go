package report

import (
	"github.com/barge-chain/barge/internal/lab/bench"
	"github.com/barge-chain/barge/internal/node/home"
)

// Usage is what the nodes of one role cost. It leaves out a node that was restarted.
type Usage struct {
	Role  home.Role `json:"role"`
	Nodes int       `json:"nodes"`

	CPUPerBlock Range `json:"cpu_ms_per_block"`
	CPUPerByte  Range `json:"cpu_ns_per_blob_byte"`
	// Resident memory in MB: at the run's start, at its end, and the most ever. For a node that the run did not start, that is the most in any sample.
	MemoryFirst Range `json:"rss_mb_first"`
	MemoryLast  Range `json:"rss_mb_last"`
	MemoryPeak  Range `json:"rss_mb_peak"`
	// Bytes for each byte of committed blobs: from peers, to peers, and to the disk.
	Received Range `json:"received_per_blob_byte"`
	Sent     Range `json:"sent_per_blob_byte"`
	Written  Range `json:"written_per_blob_byte"`
}

// Range is a figure's mean over nodes, and its value at the worst.
type Range struct {
	Mean float64 `json:"mean"`
	Max  float64 `json:"max"`
}

func (r *run) usage() (all []Usage) {
	for _, role := range []home.Role{home.Validator, home.Follower} {
		nodes := only(r.Nodes, func(n *bench.Log) bool { return n.Role == role && hasOneProcess(n) })
		if len(nodes) == 0 {
			continue
		}
		u := Usage{Role: role, Nodes: len(nodes)}
		for _, node := range nodes {
			u.add(node, r.blocks)
		}
		all = append(all, u)
	}
	return all
}

// hasOneProcess reports whether a node's first and last samples can be compared.
func hasOneProcess(n *bench.Log) bool {
	return len(n.Samples) >= 2 && n.Samples[0].Started == n.Samples[len(n.Samples)-1].Started
}

// add sets a node's costs against what it committed between its first sample and its last.
func (u *Usage) add(node *bench.Log, chain map[uint64]bench.Block) {
	first, last := node.Samples[0], node.Samples[len(node.Samples)-1]
	var blocks, bytes int
	for _, commit := range node.Commits {
		if commit.At > first.At && commit.At <= last.At {
			blocks, bytes = blocks+1, bytes+chain[commit.Height].Bytes
		}
	}
	note := func(r *Range, value float64) {
		r.Mean, r.Max = r.Mean+value/float64(u.Nodes), max(r.Max, value)
	}
	per := func(growth float64, units int) float64 {
		if units == 0 {
			return 0
		}
		return growth / float64(units)
	}
	peak := node.PeakRSS
	for _, s := range node.Samples {
		peak = max(peak, s.RSS)
	}
	note(&u.CPUPerBlock, 1000*per(last.CPU-first.CPU, blocks))
	note(&u.CPUPerByte, 1e9*per(last.CPU-first.CPU, bytes))
	note(&u.MemoryFirst, first.RSS/1e6)
	note(&u.MemoryLast, last.RSS/1e6)
	note(&u.MemoryPeak, peak/1e6)
	note(&u.Received, per(last.Received-first.Received, bytes))
	note(&u.Sent, per(last.Sent-first.Sent, bytes))
	note(&u.Written, per(last.Written-first.Written, bytes))
}
