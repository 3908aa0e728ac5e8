//go:build !race

package proxy

const defaultSeeds = 6
