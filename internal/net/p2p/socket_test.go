package p2p

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"testing"
)

// All sessions share one sender, which a single write that waits would stop.
func TestAFullSocketKeepsALittleInOrderAndNeverWaits(t *testing.T) {
	for name, wrap := range map[string]func(net.Conn) net.Conn{
		"as the system allows": func(c net.Conn) net.Conn { return c },
		"without raw calls":    func(c net.Conn) net.Conn { return struct{ net.Conn }{c} },
	} {
		t.Run(name, func(t *testing.T) {
			near, far := connectedPair(t)
			s := newSocket(wrap(near))
			s.stopWaiting()
			var sent []byte
			for batch := make([]byte, BatchBytes-1); ; sent = append(sent, batch...) {
				rand.Read(batch)
				if _, err := s.Write(batch); errors.Is(err, errUnwritten) {
					break
				} else if err != nil || len(s.unwritten) > maxUnwritten {
					t.Fatalf("it keeps %d bytes: %v", len(s.unwritten), err)
				}
			}
			go func() {
				if err := s.drain(); err != nil || s.isFull() {
					t.Errorf("it was not drained: %v", err)
				}
				s.Close()
			}()
			if received, err := io.ReadAll(newSocket(wrap(far))); err != nil || !bytes.Equal(received, sent) {
				t.Errorf("%d bytes were sent, and %d others received: %v", len(sent), len(received), err)
			}
		})
	}
}

func connectedPair(t *testing.T) (near, far net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	if near, err = net.Dial("tcp", listener.Addr().String()); err == nil {
		far, err = listener.Accept()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { near.Close(); far.Close() })
	return near, far
}
