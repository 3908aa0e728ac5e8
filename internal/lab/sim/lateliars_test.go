package sim

import (
	"fmt"
	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/replica"
	"slices"
	"testing"
	"time"
)

func late(f float64) tactic {
	return tactic{rewrite: func(l *liar, to *node, m wire.Message) wire.Message {
		if s, ok := m.(*wire.Seal); ok && s.Statement.Signer == l.node.id {
			l.world.after(time.Duration(f*float64(time.Second)*max(1, float64(l.world.coverage["S"])/1000)), func() {
				if l.node.up() {
					l.send(to, m)
				}
			})
			return nil
		}
		return m
	}}
}
func init() {
	tactics["late"] = late(0.45)
	tactics["later"] = late(0.65)
	tactics["norelay"] = tactic{rewrite: func(l *liar, to *node, m wire.Message) wire.Message {
		if s, ok := m.(*wire.Shard); ok && l.world.witness.order(min(s.Manifest.Height, l.world.witness.height+1)).Proposer(s.Manifest.Round) != l.node.id {
			return nil
		}
		if is[*wire.Piece](m) {
			return nil
		}
		return m
	}}
}
func TestWhatLiarsDoToTheSlowness(t *testing.T) {
	for _, ts := range [][]string{nil, {"late"}, {"later"}, {"late", "flattery", "norelay"}, {"later", "norelay", "empty offers"}, {"withheld blobs"}, {"hidden seal"}} {
		t.Run(fmt.Sprint(ts), func(t *testing.T) {
			t.Parallel()
			s := onLimitedMachines(22, 5)
			s.retention = 20 * time.Second
			for id := range 7 {
				if ts != nil {
					s.liars[id] = ts
				}
			}
			r := play(s, nil, func(w *world) {
				w.clients.quiet = true
				w.inFiveRegions()
				w.run(5 * time.Second)
				var fs []float64
				w.observer = func(e replica.Event) {
					if e.Kind == replica.Committed && e.Slowness > 0 {
						fs = append(fs, e.Slowness)
						if e.Slowness > 1 || len(fs)%27 == 0 {
							w.coverage["S"] = int(e.Slowness * 1000)
						}
					}
				}
				posts := w.postSteadily(3, 150, w.nodes[22:])
				var waits []time.Duration
				for i, p := range posts {
					sent := w.now + time.Duration(i)*time.Second/3
					p.then = func(*process, chain.Receipt) { waits = append(waits, w.now-sent) }
				}
				w.run(160 * time.Second)
				slices.Sort(fs)
				sum := 0.0
				for _, f := range fs {
					sum += f
				}
				t.Logf("slowness mean %.2f p90 %.2f max %.2f; %v unsaved %d; blocks %d rounds %d stalls %d", sum/float64(len(fs)), fs[len(fs)*9/10], fs[len(fs)-1], figuresOf(waits), unsaved(posts), w.witness.height, len(w.meter.rounds), w.coverage["post sent away in a stall"])
			})
			if r.Err != nil {
				t.Logf("%.300s", r.Err)
			}
		})
	}
}
