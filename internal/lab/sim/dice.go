package sim

import (
	"encoding/binary"
	"math/rand/v2"
	"time"
)

// shift gives every run other streams of chance, and leaves its scenario as it is. The tests' flag -shift sets it.
var shift uint64

// dice is the only source of chance.
type dice struct{ *rand.Rand }

// newDice returns one of a seed's independent streams. A run takes its own from [scenario.diceFor] and [world.timingOf].
func newDice(seed, stream uint64) dice { return dice{rand.New(rand.NewPCG(seed, stream))} }

// diceFor returns one of the streams that decide what happens in a run, such as its faults or its posts.
func (s *scenario) diceFor(number uint64) dice { return newDice(s.seed, number^scramble(shift)) }

// source is something whose timing varies. Each has a stream of its own, so one more
// message changes later delays only in its own lane of its own link, and at its receiver.
type source struct {
	kind           sourceKind
	from, to, lane int
}

type sourceKind uint64

const (
	// Of a link.
	delays sourceKind = iota
	packetLosses
	sessions
	// Of a node.
	reactions
	backgroundWork
	chores
	boots
)

// timingOf returns the stream of a source, which goes on through sessions and restarts.
func (w *world) timingOf(s source) dice {
	d, ok := w.streams[s]
	if !ok {
		number := uint64(s.kind)<<56 | uint64(s.lane)<<48 | uint64(s.from)<<24 | uint64(s.to)
		d = newDice(scramble(w.seed+w.timing*timings), scramble(number^scramble(shift)))
		w.streams[s] = d
	}
	return d
}

func (n *node) timingOf(kind sourceKind) dice {
	return n.world.timingOf(source{kind: kind, from: n.id})
}

func (n *node) timingTo(to *node, kind sourceKind, lane int) dice {
	return n.world.timingOf(source{kind, n.id, to.id, lane})
}

// scramble maps neighbouring numbers to unrelated ones, and 0 to itself.
func scramble(x uint64) uint64 {
	const odd = 0x9e3779b97f4a7c15 // 2⁶⁴ over the golden ratio
	for range 2 {
		x = (x ^ x>>32) * odd
	}
	return x ^ x>>32
}

func (d dice) chance(p float64) bool { return d.Float64() < p }

func (d dice) between(lo, hi time.Duration) time.Duration {
	return lo + time.Duration(d.Int64N(int64(hi-lo)+1))
}

func (d dice) bytes(n int) []byte {
	b := make([]byte, 0, n+7)
	for len(b) < n {
		b = binary.LittleEndian.AppendUint64(b, d.Uint64())
	}
	return b[:n:n]
}

func oneOf[T any](d dice, items ...T) T { return items[d.IntN(len(items))] }

func shuffled[T any](d dice, items []T) []T {
	out := make([]T, len(items))
	for i, j := range d.Perm(len(items)) {
		out[i] = items[j]
	}
	return out
}
