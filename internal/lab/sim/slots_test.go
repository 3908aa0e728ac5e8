package sim

import (
	"cmp"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/lab/traffic"
	"github.com/barge-chain/barge/internal/protocol/posts/queue"
)

var compareSlots = flag.Bool("compare-slots", false, "compare ways of handing out slots, with no network")

// policy is one way of handing out the six slots of each second.
type policy interface {
	add(ref chain.BlobRef, at time.Duration)
	block(at time.Duration) []chain.BlobRef
}

// realQueue is what validators do.
type realQueue struct {
	net    *chaintest.Network
	shares *queue.Shares
	*queue.Queue
}

func newRealQueue(net *chaintest.Network) policy {
	shares := queue.NewShares(net.Genesis, func() *chain.Registry { return &net.FirstRegistry })
	return realQueue{net, shares, queue.New(shares, func(chain.BlobRef) bool { return true })}
}

func (q realQueue) add(ref chain.BlobRef, at time.Duration) {
	q.Add(int(ref.Commitment[0])%4, q.net.Post(0, ref), []chain.BlobRef{ref}, time.Unix(0, 0).Add(at))
}

func (q realQueue) block(at time.Duration) []chain.BlobRef {
	refs := q.Pick(nil, func(*queue.Entry) bool { return true })
	q.shares.Commit(&chain.Header{Elapsed: at, Blobs: refs})
	q.Commit(refs, time.Unix(0, 0).Add(at))
	return refs
}

// fairQueue is self-clocked fair queueing: each blob gets the virtual time at which its namespace would have earned it.
type fairQueue struct {
	weight  func(chain.Namespace) float64
	virtual float64
	last    map[chain.Namespace]float64
	waiting []stamped
}

type stamped struct {
	ref    chain.BlobRef
	finish float64
}

func (q *fairQueue) add(ref chain.BlobRef, _ time.Duration) {
	q.last[ref.Namespace] = max(q.last[ref.Namespace], q.virtual) + 1/q.weight(ref.Namespace)
	q.waiting = append(q.waiting, stamped{ref, q.last[ref.Namespace]})
}

func (q *fairQueue) block(time.Duration) (refs []chain.BlobRef) {
	slices.SortStableFunc(q.waiting, func(a, b stamped) int { return cmp.Compare(a.finish, b.finish) })
	for len(refs) < 6 && len(q.waiting) > 0 {
		refs, q.virtual, q.waiting = append(refs, q.waiting[0].ref), q.waiting[0].finish, q.waiting[1:]
	}
	return refs
}

// oldestFirst knows no shares.
type oldestFirst struct{ waiting []chain.BlobRef }

func (q *oldestFirst) add(ref chain.BlobRef, _ time.Duration) { q.waiting = append(q.waiting, ref) }

func (q *oldestFirst) block(time.Duration) (refs []chain.BlobRef) {
	refs, q.waiting = slices.Clone(q.waiting[:min(6, len(q.waiting))]), q.waiting[min(6, len(q.waiting)):]
	return refs
}

func TestCompareSlots(t *testing.T) {
	if !*compareSlots {
		t.Skip("needs -compare-slots")
	}
	net := chaintest.New(4, func(p *chain.Params) {
		for i, name := range traffic.Namespaces()[:traffic.Sequencers] {
			share := chain.Rate(5.5 * traffic.PartOf(i) * float64(chain.BlobPerSecond))
			p.FirstRegistry = p.FirstRegistry.With(chain.Registration{Name: name, Writers: []chain.PublicKey{modestWriter.Public()}, Share: share})
		}
	})
	byShare := func(ns chain.Namespace) float64 {
		r, _ := net.FirstRegistry.Lookup(ns)
		return float64(cmp.Or(r.Share, chain.BlobPerSecond/2)) / float64(chain.BlobPerSecond)
	}
	fair := func(weight func(chain.Namespace) float64) policy {
		return &fairQueue{weight: weight, last: map[chain.Namespace]float64{}}
	}
	for _, rate := range []float64{3, 4.2} {
		for _, flooded := range []bool{false, true} {
			for _, c := range []struct {
				name string
				policy
			}{
				{"oldest first", &oldestFirst{}}, {"equal turns", fair(func(chain.Namespace) float64 { return 1 })},
				{"turns by share", fair(byShare)}, {"shares first", newRealQueue(net)},
			} {
				waits := waitsUnder(c.policy, rate, flooded)
				at := func(part float64) float64 { return waits[int(part*float64(len(waits)-1))].Seconds() }
				t.Logf("%.1f/s, flooded %-5v %-15s p50 %5.2f  p99 %6.2f  longest %6.2f", rate, flooded, c.name, at(0.5), at(0.99), at(1))
			}
		}
	}
}

// waitsUnder returns the sorted waits of three hours of Tidewater's posts. A flood keeps 48 blobs waiting in the commons.
func waitsUnder(p policy, rate float64, flooded bool) (waits []time.Duration) {
	posted, tick, serial, junk := map[chain.BlobRef]time.Duration{}, time.Second, 0, 0
	add := func(ns chain.Namespace, at time.Duration) chain.BlobRef {
		serial++
		ref := chaintest.Blob(fmt.Append(nil, serial)).Ref(ns)
		p.add(ref, at)
		return ref
	}
	for post := range traffic.Tidewater(1, rate) {
		for ; tick <= post.At; tick += time.Second {
			for _, ref := range p.block(tick) {
				if at, ok := posted[ref]; ok {
					waits = append(waits, tick-at)
				} else {
					junk--
				}
			}
			for ; flooded && junk < 48; junk++ {
				add("junk", tick)
			}
		}
		if post.At > 3*time.Hour {
			break
		}
		posted[add(post.Namespace, post.At)] = post.At
	}
	slices.Sort(waits)
	return waits
}
