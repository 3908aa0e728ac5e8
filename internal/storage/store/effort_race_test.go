//go:build race && !long

package store

// The race detector also turns on Pebble's own checks, which together make
// these tests over thirty times slower. It gets a sample of the faults.
const (
	crashSeeds   = 1
	faultStride  = 37
	flipsPerFile = 4
)
