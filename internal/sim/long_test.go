//go:build long

package sim

const (
	defaultSeeds = 2000
	farBehind    = 50_000
)
