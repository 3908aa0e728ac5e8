package p2p

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// tune sets a socket's options. A kernel that refuses one only makes the node slower.
func tune(socket uintptr) {
	setCongestion(socket, atFirst)
	// What has yet to be sent stays in the outbox, where urgent frames can overtake it.
	_ = unix.SetsockoptInt(int(socket), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, UnsentBytes)
}

func setCongestion(socket uintptr, algorithm string) {
	_ = unix.SetsockoptString(int(socket), unix.IPPROTO_TCP, unix.TCP_CONGESTION, algorithm)
}

type tcpSocket struct{ syscall.RawConn }

func tunableOf(socket net.Conn) tunable {
	if raw := rawOf(socket); raw != nil {
		return tcpSocket{raw}
	}
	return nil
}

func rawOf(socket net.Conn) syscall.RawConn {
	if direct, ok := socket.(syscall.Conn); ok {
		if raw, err := direct.SyscallConn(); err == nil {
			return raw
		}
	}
	return nil
}

func (s tcpSocket) use(algorithm string) {
	_ = s.Control(func(socket uintptr) { setCongestion(socket, algorithm) })
}

func (s tcpSocket) state() (state tcpState) {
	_ = s.Control(func(socket uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(socket), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			shortest, latest := time.Duration(info.Min_rtt)*time.Microsecond, time.Duration(info.Rtt)*time.Microsecond
			state = tcpState{info.Total_retrans, info.Dsack_dups, shortest, latest - shortest}
		}
	})
	return state
}
