//go:build !linux

package p2p

// tune leaves the socket as the system made it.
func tune(uintptr) {}
