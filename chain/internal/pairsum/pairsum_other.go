//go:build !amd64 || purego

package pairsum

const supported = false

func begin(_, _ []byte) (x, y state) { return initial, initial }
