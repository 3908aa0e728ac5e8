//go:build !linux

package p2p

import "net"

// tune leaves the socket as the system made it.
func tune(uintptr) {}

func tunableOf(net.Conn) tunable { return nil }

func directOf(conn net.Conn) directIO { return plainIO{conn} }
