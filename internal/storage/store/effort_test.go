//go:build !long && !race

package store

const (
	crashSeeds   = 1
	faultStride  = 1
	flipsPerFile = 40
)
