//go:build long

package store

const (
	crashSeeds   = 16
	faultStride  = 1
	flipsPerFile = 1 << 20 // every byte
)
