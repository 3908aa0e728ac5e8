//go:build !long

package sim

const (
	defaultSeeds     = 100
	farBehind        = 2000
	manyHeights      = 300
	linkSeeds        = 1
	farSeeds         = 2
	largestReplayed  = 20 // validators, in the seeds that once failed
	regionValidators = 8  // in a region that returns
	longestSplit     = 1  // hours for which half the validators have a wrong clock
)
