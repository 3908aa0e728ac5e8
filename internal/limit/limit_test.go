package limit

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

var start = time.Unix(1_700_000_000, 0)

const ms = time.Millisecond

func TestBucketKeepsItsBoundInEveryPeriod(t *testing.T) {
	const capacity = 250 * ms
	type taken struct {
		at   time.Time
		cost time.Duration
	}
	var b Bucket
	var all []taken
	random, now := rand.New(rand.NewPCG(1, 1)), start
	for i := range 3000 {
		if now = now.Add(time.Duration(random.IntN(30)) * ms); i%500 == 0 {
			now = now.Add(time.Minute)
		}
		cost := time.Duration(random.IntN(100)) * ms
		ready := !now.Before(b.ReadyAt(cost, capacity))
		if b.Take(now, cost, capacity) != ready {
			t.Fatalf("step %d: Take disagrees with ReadyAt, which says %t", i, ready)
		} else if ready {
			all = append(all, taken{now, cost})
		}
	}
	reached := false
	for i, first := range all {
		var sum time.Duration
		for _, last := range all[i:] {
			sum += last.cost
			bound := last.at.Sub(first.at) + capacity
			if reached = reached || sum == bound; sum > bound {
				t.Fatalf("took %v where the bound is %v", sum, bound)
			}
		}
	}
	if !reached {
		t.Error("the bucket never gave all that it may")
	}
}

func TestBucketOwesAndRefunds(t *testing.T) {
	var b Bucket
	b.Charge(start, 3*time.Second)
	if got := b.ReadyAt(0, time.Second).Sub(start); got != 2*time.Second || b.Take(start, 0, time.Second) {
		t.Errorf("out of debt after %v, want 2s and nothing before", got)
	}
	b.Charge(start, -time.Hour)
	if !b.Take(start, time.Second, time.Second) || b.Take(start, 1, time.Second) {
		t.Error("a large refund should fill the bucket exactly")
	}
}

func TestBackoffDoublesUpToTheLongest(t *testing.T) {
	var b Backoff
	for i := range 100 {
		if got, want := b.Next(40*ms, 700*ms), min(40*ms<<min(i, 8), 700*ms); got != want {
			t.Fatalf("pause %d is %v, want %v", i, got, want)
		}
	}
}

func TestUsageHalves(t *testing.T) {
	var u Usage
	u.Charge(start, 800, time.Minute)
	u.Charge(start.Add(time.Minute), 100, time.Minute)
	u.Charge(start.Add(time.Minute), 0, time.Minute)
	if got := u.At(start.Add(3*time.Minute), time.Minute); math.Abs(got-125) > 1e-6 {
		t.Errorf("the usage is %v, want 125", got)
	}
	refunded := u
	if refunded.Charge(start.Add(time.Minute), -501, time.Minute); refunded != (Usage{}) {
		t.Error("a refund of more than is left should leave nothing")
	}
	if (Usage{}).Compare(u) >= 0 || (Usage{}).At(start, time.Minute) != 0 {
		t.Error("the zero value should be the least")
	}
}

func TestTurnsShareWeightEqually(t *testing.T) {
	var turns Turns[int]
	weights, served := []float64{1, 7, 50}, make([]float64, 3)
	for i := range 100_000 {
		now := start.Add(time.Duration(i) * ms)
		if i%1000 == 999 {
			if first := slices.MinFunc([]int{0, 1, 2, 3}, turns.Compare); first != 3 {
				t.Fatalf("key %d went before the one that asks for little", first)
			}
			turns.Charge(now, 3, 50, 10*time.Second)
		}
		next := slices.MinFunc([]int{0, 1, 2}, turns.Compare)
		turns.Charge(now, next, weights[next], 10*time.Second)
		served[next] += weights[next]
	}
	if slices.Max(served) > 1.01*slices.Min(served) {
		t.Errorf("the keys were served %v", served)
	}
}
