//go:build long

package store

const (
	crashSeeds   = 16
	flipsPerFile = 1 << 20 // every byte
)
