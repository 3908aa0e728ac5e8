package store

import (
	"fmt"
	"runtime"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// checkCuts checks every disk, on all cores. Under the race detector one check can take
// many seconds, because Pebble then records a stack for each table that it reads.
func checkCuts(t *testing.T, cuts []*vfs.MemFS, check func(t *testing.T, i int, fs *vfs.MemFS)) {
	var checks sync.WaitGroup
	cores := make(chan struct{}, runtime.GOMAXPROCS(0))
	for i, fs := range cuts {
		cores <- struct{}{}
		checks.Go(func() {
			defer func() { <-cores }()
			t.Run(fmt.Sprint("cut ", i), func(t *testing.T) { check(t, i, fs) })
		})
	}
	checks.Wait()
}
