package report

import (
	"slices"

	"github.com/barge-chain/barge/internal/bench"
	"github.com/barge-chain/barge/internal/home"
)

// Usage is what the nodes of one role cost. It leaves out a node that was restarted.
type Usage struct {
	Role  home.Role `json:"role"`
	Nodes int       `json:"nodes"`

	CPUPerBlock Range `json:"cpu_ms_per_block"`
	// Resident memory in MB: at the run's start, at its end, and the most in any sample.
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

func (r *run) usage(c Chain) (all []Usage) {
	for _, role := range []home.Role{home.Validator, home.Follower} {
		nodes := slices.DeleteFunc(slices.Clone(r.Nodes), func(n *bench.Log) bool {
			return n.Role != role || len(n.Samples) < 2 || n.Samples[0].Started != n.Samples[len(n.Samples)-1].Started
		})
		if len(nodes) == 0 {
			continue
		}
		u := Usage{Role: role, Nodes: len(nodes)}
		for _, node := range nodes {
			u.add(node.Samples, c)
		}
		all = append(all, u)
	}
	return all
}

func (u *Usage) add(samples []bench.Sample, c Chain) {
	first, last := samples[0], samples[len(samples)-1]
	note := func(r *Range, value float64) {
		r.Mean, r.Max = r.Mean+value/float64(u.Nodes), max(r.Max, value)
	}
	per := func(growth, rate float64) float64 {
		if rate == 0 {
			return 0
		}
		return growth / float64(last.At-first.At) / rate
	}
	var peak float64
	for _, s := range samples {
		peak = max(peak, s.RSS)
	}
	note(&u.CPUPerBlock, 1000*per(last.CPU-first.CPU, c.BlocksPerSecond))
	note(&u.MemoryFirst, first.RSS/1e6)
	note(&u.MemoryLast, last.RSS/1e6)
	note(&u.MemoryPeak, peak/1e6)
	note(&u.Received, per(last.Received-first.Received, c.BytesPerSecond))
	note(&u.Sent, per(last.Sent-first.Sent, c.BytesPerSecond))
	note(&u.Written, per(last.Written-first.Written, c.BytesPerSecond))
}
