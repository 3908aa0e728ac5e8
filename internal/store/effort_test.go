//go:build !long

package store

const (
	crashSeeds   = 1
	flipsPerFile = 40
)
