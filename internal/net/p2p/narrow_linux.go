package p2p

import (
	"net"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// stuckFor returns for how long TCP has been repeating bytes that the peer does not acknowledge.
func stuckFor(conn net.Conn) (stuck time.Duration) {
	if raw := rawOf(conn); raw != nil {
		_ = raw.Control(func(socket uintptr) {
			if info, err := unix.GetsockoptTCPInfo(int(socket), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil && info.Retransmits > 0 {
				timeout := time.Duration(info.Rto) * time.Microsecond // It has doubled with each repeat.
				stuck = timeout - timeout>>info.Retransmits + time.Duration(info.Last_data_sent)*time.Millisecond
			}
		})
	}
	return stuck
}

// narrowIO sends small segments until some time. TCP_MAXSEG cannot do that: it works
// only before a connection is made, and so not for one peer's calls alone.
type narrowIO struct {
	directIO
	conn  syscall.RawConn
	until time.Time
}

// narrow has s send small segments until some time. Its session has yet to start.
func (s *socket) narrow(until time.Time) {
	if raw := rawOf(s.Conn); raw != nil {
		s.direct = narrowIO{s.direct, raw, until}
	}
}

func (n narrowIO) Write(data []byte) (int, error) {
	if time.Until(n.until) <= 0 {
		return n.directIO.Write(data)
	}
	return n.send(data, true)
}

func (n narrowIO) writeSome(data []byte) (int, error) {
	if time.Until(n.until) <= 0 {
		return n.directIO.writeSome(data)
	}
	return n.send(data, false)
}

// send marks each piece as the end of a record, which the kernel never joins with the next.
func (n narrowIO) send(data []byte, wait bool) (written int, err error) {
	var failure error
	err = n.conn.Write(func(socket uintptr) (done bool) {
		for written < len(data) {
			piece := data[written:min(written+smallSegment, len(data))]
			switch count, err := unix.SendmsgN(int(socket), piece, nil, nil, unix.MSG_EOR|unix.MSG_NOSIGNAL); err {
			case nil:
				written += count
			case unix.EINTR:
			case unix.EAGAIN:
				return !wait
			default:
				failure = &net.OpError{Op: "write", Net: "tcp", Err: os.NewSyscallError("sendmsg", err)}
				return true
			}
		}
		return true
	})
	if err != nil {
		return written, err
	}
	return written, failure
}
