package chaintest

import (
	"runtime"
	"testing"
)

// CapAllocation fails t if decode allocates more than limit bytes. The count is the
// whole process's, and includes tables built on first use, so the best of three runs is taken.
func CapAllocation(t testing.TB, limit int, decode func()) {
	t.Helper()
	var before, after runtime.MemStats
	for range 3 {
		runtime.ReadMemStats(&before)
		decode()
		if runtime.ReadMemStats(&after); after.TotalAlloc-before.TotalAlloc <= uint64(limit) {
			return
		}
	}
	t.Fatalf("decoding allocated %d bytes; the cap is %d", after.TotalAlloc-before.TotalAlloc, limit)
}
