//go:build !linux

package p2p

import (
	"net"
	"time"
)

// tune leaves the socket as the system made it.
func tune(uintptr) {}

func tunableOf(net.Conn) tunable { return nil }

func stuckFor(net.Conn) time.Duration { return 0 }

func (*socket) narrow(time.Time) {}

func directOf(conn net.Conn) directIO { return plainIO{conn} }
