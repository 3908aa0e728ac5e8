package p2p

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// rawIO reads and writes without telling Go's scheduler of each system call.
//
// The sockets never block, so the scheduler has nothing to do about those calls. But each one that it is
// told of wakes its monitor thread, which then looks round every 20 µs, and may move the work to another thread.
type rawIO struct {
	io.Writer     // for writes that wait
	conn          syscall.RawConn
	reads, writes transfer
}

// transfer is the read or the write that is under way. It is reused, so that a call allocates nothing.
type transfer struct {
	data  []byte
	count int
	errno syscall.Errno
	try   func(socket uintptr) (done bool)
}

func directOf(conn net.Conn) directIO {
	r := &rawIO{Writer: conn, conn: rawOf(conn)}
	if r.conn == nil {
		return plainIO{conn}
	}
	r.reads.try = func(socket uintptr) bool { return r.reads.call(unix.SYS_READ, socket) != unix.EAGAIN }
	r.writes.try = func(socket uintptr) bool { r.writes.call(unix.SYS_WRITE, socket); return true }
	return r
}

func (r *rawIO) Read(into []byte) (int, error) {
	r.reads.data = into
	count, err := r.reads.end("read", r.conn.Read(r.reads.try))
	if count == 0 && len(into) > 0 && err == nil {
		err = io.EOF
	}
	return count, err
}

func (r *rawIO) writeSome(data []byte) (int, error) {
	r.writes.data = data
	return r.writes.end("write", r.conn.Write(r.writes.try))
}

func (t *transfer) call(number, socket uintptr) syscall.Errno {
	for t.errno = unix.EINTR; t.errno == unix.EINTR; {
		count, _, errno := unix.RawSyscall(number, socket, uintptr(unsafe.Pointer(unsafe.SliceData(t.data))), uintptr(len(t.data)))
		t.count, t.errno = int(count), errno
	}
	return t.errno
}

// end returns the outcome of a transfer, unless the connection has failed with some error.
func (t *transfer) end(name string, err error) (int, error) {
	switch t.data = nil; {
	case err != nil || t.errno == unix.EAGAIN:
		return 0, err
	case t.errno != 0:
		return 0, &net.OpError{Op: name, Net: "tcp", Err: os.NewSyscallError(name, t.errno)}
	}
	return t.count, nil
}
