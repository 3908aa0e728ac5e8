package limit

import (
	"math"
	"time"
)

// Usage is how much one party has been served lately: the sum of the weights that it was charged,
// each of which fades by half in every half-life. The zero value has never been served.
//
// A party that is served a weight of r in each half-life settles at a usage of about 1.44 r.
type Usage struct {
	// isOneAt is when the usage has faded to one, or when it would have been one if it is less.
	// All usages fade alike, so this alone orders them, at any time.
	isOneAt time.Time
}

// Charge adds a weight. A negative one is a refund, which leaves a usage of zero at least.
func (u *Usage) Charge(now time.Time, weight float64, halfLife time.Duration) {
	if sum := u.At(now, halfLife) + weight; sum <= 0 {
		*u = Usage{}
	} else if weight != 0 {
		u.isOneAt = now.Add(time.Duration(math.Log2(sum) * float64(halfLife)))
	}
}

// At returns what is left of the weights at a time.
func (u Usage) At(now time.Time, halfLife time.Duration) float64 {
	if u.isOneAt.IsZero() {
		return 0
	}
	return math.Exp2(float64(u.isOneAt.Sub(now)) / float64(halfLife))
}

// Compare is negative if u is less than another usage with the same half-life, and positive if it is more.
func (u Usage) Compare(other Usage) int { return u.isOneAt.Compare(other.isOneAt) }

// Turns keeps a [Usage] for each key. The rule for taking turns is to serve, of those who wait,
// the one that is least by [Turns.Compare], and to charge it for what it got.
//
// Keys that always wait then get equal weights, however much they ask for. A key that has used
// less than all of them goes next, and one that was idle cannot save up more than the usage of the others.
//
// The zero value has served nobody. No key is ever removed, so their number must be bounded.
type Turns[K comparable] struct{ usage map[K]Usage }

// Charge adds a weight to a key's usage.
func (t *Turns[K]) Charge(now time.Time, key K, weight float64, halfLife time.Duration) {
	if t.usage == nil {
		t.usage = map[K]Usage{}
	}
	u := t.usage[key]
	u.Charge(now, weight, halfLife)
	t.usage[key] = u
}

// Usage returns a key's usage.
func (t *Turns[K]) Usage(key K) Usage { return t.usage[key] }

// Compare is negative if a goes before b, and zero if they have used the same.
func (t *Turns[K]) Compare(a, b K) int { return t.usage[a].Compare(t.usage[b]) }
