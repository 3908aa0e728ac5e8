//go:build !long

package sim

const (
	defaultSeeds = 100
	farBehind    = 2000
	manyHeights  = 300
	linkSeeds    = 1
)
