//go:build long

package sim

const (
	defaultSeeds     = 2000
	farBehind        = 50_000
	manyHeights      = 10_000
	linkSeeds        = 10
	farSeeds         = 24
	largestReplayed  = 120
	regionValidators = 24
	longestSplit     = 6 // hours
)
