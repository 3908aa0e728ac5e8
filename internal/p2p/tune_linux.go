package p2p

import "golang.org/x/sys/unix"

// tune sets a socket's congestion control, and keeps what has yet to be sent in
// the outbox, where urgent frames can still overtake it. A kernel that refuses
// either only makes the node slower.
func tune(socket uintptr, congestion string) {
	_ = unix.SetsockoptString(int(socket), unix.IPPROTO_TCP, unix.TCP_CONGESTION, congestion)
	_ = unix.SetsockoptInt(int(socket), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, unsentBytes)
}
