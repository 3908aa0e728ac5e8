package p2p

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// rawSocket reads and writes without telling Go's scheduler of each system call.
//
// The sockets never block, so the scheduler has nothing to do about those calls. But each one that
// it is told of wakes its monitor thread, which then looks round every 20 µs. For a node that sleeps
// between hundreds of small messages a second, that is a tenth of all its work.
type rawSocket struct {
	net.Conn
	raw           syscall.RawConn
	reads, writes transfer
}

// transfer is the read or the write that is under way. It is reused, so that a call allocates nothing.
type transfer struct {
	call  uintptr
	data  []byte
	count int
	errno syscall.Errno
	try   func(socket uintptr) (done bool)
}

// withRawCalls returns a socket behind a proxy as it is. Only one goroutine at a time may read the result, and one write it.
func withRawCalls(socket net.Conn) net.Conn {
	raw := rawOf(socket)
	if raw == nil {
		return socket
	}
	s := &rawSocket{Conn: socket, raw: raw, reads: transfer{call: unix.SYS_READ}, writes: transfer{call: unix.SYS_WRITE}}
	s.reads.try, s.writes.try = s.reads.attempt, s.writes.attempt
	return s
}

func (s *rawSocket) Read(into []byte) (int, error) {
	if len(into) == 0 {
		return 0, nil
	}
	count, err := s.reads.run(s.raw.Read, into)
	if count == 0 && err == nil {
		err = io.EOF
	}
	return count, err
}

func (s *rawSocket) Write(data []byte) (written int, err error) {
	for count := 0; written < len(data) && err == nil; written += count {
		count, err = s.writes.run(s.raw.Write, data[written:])
	}
	return written, err
}

// run moves some of the data. wait calls its argument whenever the socket may be ready, until that is done.
func (t *transfer) run(wait func(func(uintptr) bool) error, data []byte) (int, error) {
	t.data = data
	err := wait(t.try)
	switch t.data = nil; {
	case err != nil:
		return 0, err
	case t.errno != 0:
		return 0, &net.OpError{Op: "use", Net: "tcp", Err: os.NewSyscallError("socket", t.errno)}
	}
	return t.count, nil
}

func (t *transfer) attempt(socket uintptr) (done bool) {
	for {
		count, _, errno := unix.RawSyscall(t.call, socket, uintptr(unsafe.Pointer(&t.data[0])), uintptr(len(t.data)))
		if t.count, t.errno = int(count), errno; errno != unix.EINTR {
			return errno != unix.EAGAIN
		}
	}
}
