// Package hook is what the rewritten code calls at each mutant. It is compiled only into scratch binaries.
//
// MUTANT names the one mutant that is switched on. REACHED names a file, to which the process
// appends the number of each mutant that would have changed a value or skipped a statement.
package hook

import (
	"cmp"
	"fmt"
	"os"
	"strconv"
	"sync/atomic"
)

var (
	active, _  = strconv.Atoi(os.Getenv("MUTANT"))
	reached, _ = os.OpenFile(os.Getenv("REACHED"), os.O_WRONLY|os.O_APPEND, 0)
	noted      [1 << 16]atomic.Bool
)

// On is called where a mutant would make a difference, and reports whether it is to.
func On(id int) bool {
	if reached != nil && !noted[id].Load() && !noted[id].Swap(true) {
		fmt.Fprintln(reached, id)
	}
	return id == active
}

// Force returns a condition, or the value that the mutant forces on it.
func Force(id int, forced, condition bool) bool {
	return condition != (condition != forced && On(id))
}

// Negate returns a condition, or its opposite.
func Negate(id int, condition bool) bool { return condition != On(id) }

// Less is a < b, or a <= b.
func Less[T cmp.Ordered](id int, a, b T) bool { return a < b || a == b && On(id) }

// AtMost is a <= b, or a < b.
func AtMost[T cmp.Ordered](id int, a, b T) bool { return a < b || a == b && !On(id) }

// Greater is a > b, or a >= b.
func Greater[T cmp.Ordered](id int, a, b T) bool { return Less(id, b, a) }

// AtLeast is a >= b, or a > b.
func AtLeast[T cmp.Ordered](id int, a, b T) bool { return AtMost(id, b, a) }

type integer interface {
	~int | ~int8 | ~int16 | ~int32 | ~int64 | ~uint | ~uint8 | ~uint16 | ~uint32 | ~uint64
}

// Plus is a + b, or a - b.
func Plus[T integer](id int, a, b T) T {
	if b != 0 && On(id) {
		return a - b
	}
	return a + b
}

// Minus is a - b, or a + b.
func Minus[T integer](id int, a, b T) T { return Plus(id, a, -b) }
