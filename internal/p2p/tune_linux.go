package p2p

import "golang.org/x/sys/unix"

// tune sets a socket's options. A kernel that refuses one only makes the node slower.
func tune(socket uintptr) {
	// The system's default may be BBR, which takes a link that carries only votes
	// for a slow one, and paces a shard over 45 ms: see journal/stream.md.
	_ = unix.SetsockoptString(int(socket), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "cubic")
	// What has yet to be sent stays in the outbox, where urgent frames can overtake it.
	_ = unix.SetsockoptInt(int(socket), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, unsentBytes)
}
