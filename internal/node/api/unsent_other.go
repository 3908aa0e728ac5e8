//go:build !linux

package api

import "net"

// limitUnsent does nothing here: the size of the kernel's send buffer is the only bound.
func limitUnsent(*net.TCPConn) {}
