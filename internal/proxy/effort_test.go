//go:build !race

package proxy

const defaultSeeds, defaultStorms = 6, 4
