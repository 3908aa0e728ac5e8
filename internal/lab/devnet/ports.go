package devnet

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net"
)

// Ports are reserved in blocks, below the range from which systems pick the
// ports of outgoing connections: one of those could take a stopped node's port.
const (
	firstPort  = 10240
	blockPorts = 64
	blocks     = 160
)

// ReservePorts finds a base port for so many nodes. No other caller, in any
// process, gets the same ports until release is called or this process ends.
func ReservePorts(nodes int) (base int, release func(), err error) {
	need := (nodes*PortsPerNode + blockPorts - 1) / blockPorts
	for _, block := range rand.Perm(max(0, blocks-need+1)) {
		base = firstPort + block*blockPorts
		if release, ok := reserve(base, base+need*blockPorts); ok {
			return base, release, nil
		}
	}
	return 0, nil, fmt.Errorf("no free ports for %d nodes between %d and %d: choose a base port yourself", nodes, firstPort, firstPort+blocks*blockPorts)
}

// reserve claims each block by holding the UDP twin of its last port, which
// is an admin port and so only ever used with TCP.
func reserve(from, to int) (release func(), ok bool) {
	var claims []io.Closer
	release = func() {
		for _, claim := range claims {
			claim.Close()
		}
	}
	for last := from + blockPorts - 1; last < to; last += blockPorts {
		claim, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: last})
		if err != nil {
			release()
			return nil, false
		}
		claims = append(claims, claim)
	}
	for port := from; port < to; port++ {
		// Dialling, unlike listening, cannot leave the port held by a child
		// that another goroutine has forked but not yet executed.
		if conn, err := net.DialTCP("tcp", nil, &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: port}); err == nil {
			conn.Close()
			release()
			return nil, false
		}
	}
	return release, true
}
