//go:build race

package proxy

// With the race detector a history takes half a minute.
const defaultSeeds, defaultStorms = 3, 1
