package p2p

import (
	"errors"
	"net"
	"sync"
	"time"

	"github.com/barge-chain/barge/internal/monotonic"
)

// maxUnwritten bounds what a socket keeps for a peer that does not read. The sender leaves a
// batch at most, so the rest is what TLS has answered by itself, to requests for new keys.
const maxUnwritten = largestBatch + BatchBytes

var errUnwritten = errors.New("the peer asks for more than it reads")

// socket is the connection beneath TLS. Once its session has started, a write never waits, so
// one goroutine can write for all sessions. What the kernel does not take is kept for [socket.drain].
type socket struct {
	net.Conn
	direct directIO
	// awaitRead, if not nil, comes before each read.
	awaitRead func() error

	mu         sync.Mutex
	neverWaits bool
	unwritten  []byte
	gathered   []byte // nil unless writes wait for [socket.flush]
}

// directIO is the cheapest way to a connection that the system has. Only one goroutine at a time may read, and one write.
type directIO interface {
	Read(into []byte) (int, error)
	Write(data []byte) (int, error)
	// writeSome writes as much as it can without waiting.
	writeSome(data []byte) (int, error)
}

// plainIO is a connection that cannot say whether a write would wait.
type plainIO struct{ net.Conn }

func (plainIO) writeSome([]byte) (int, error) { return 0, nil }

func newSocket(conn net.Conn) *socket { return &socket{Conn: conn, direct: directOf(conn)} }

func (s *socket) Read(into []byte) (int, error) {
	if s.awaitRead != nil {
		if err := s.awaitRead(); err != nil {
			return 0, err
		}
	}
	return s.direct.Read(into)
}

func (s *socket) stopWaiting() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.neverWaits = true
}

// gather has writes pile up in an empty buffer until [socket.flush].
func (s *socket) gather(buffer []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.gathered = buffer
}

func (s *socket) flush() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	data := s.gathered
	s.gathered = nil
	_, err := s.write(data)
	return err
}

func (s *socket) Write(data []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.gathered == nil {
		return s.write(data)
	}
	s.gathered = append(s.gathered, data...)
	return len(data), nil
}

func (s *socket) write(data []byte) (written int, err error) {
	switch {
	case !s.neverWaits:
		return s.Conn.Write(data)
	case len(s.unwritten)+len(data) > maxUnwritten:
		return 0, errUnwritten
	case len(s.unwritten) == 0:
		if written, err = s.direct.writeSome(data); err != nil {
			return written, err
		}
	}
	s.unwritten = append(s.unwritten, data[written:]...)
	return len(data), nil
}

// isFull reports whether some of the bytes that were written have yet to reach the kernel.
func (s *socket) isFull() bool { return len(s.forget(0)) > 0 }

// drain waits until the kernel has taken them.
func (s *socket) drain() error {
	s.SetWriteDeadline(monotonic.Now().Add(writeTimeout))
	for data := s.forget(0); len(data) > 0; data = s.forget(len(data)) {
		if _, err := s.direct.Write(data); err != nil {
			return err
		}
	}
	return s.SetWriteDeadline(time.Time{})
}

// forget drops so many of the unwritten bytes, and returns the rest.
func (s *socket) forget(count int) []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.unwritten = s.unwritten[count:]; len(s.unwritten) == 0 {
		s.unwritten = nil
	}
	return s.unwritten
}
