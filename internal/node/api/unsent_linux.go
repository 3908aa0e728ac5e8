package api

import (
	"net"

	"golang.org/x/sys/unix"

	"github.com/barge-chain/barge/chain"
)

// limitUnsent lets the kernel queue about one blob for a client that does not read. It would otherwise
// take megabytes for each, from the memory that all sockets share, the peers' too. Further
// answers wait in the node, where they are counted. A kernel that refuses the option goes without.
func limitUnsent(socket *net.TCPConn) {
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, chain.MaxBlobSize)
		})
	}
}
