package express

import (
	"errors"
	"net"
	"syscall"
	"testing"
	"time"
)

func listen(t *testing.T, address string) *Listener {
	t.Helper()
	l, err := Listen(address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	both, ok := l.(*Listener)
	if !ok {
		t.Fatal("this kernel allows no second queue")
	}
	return both
}

func dialFrom(t *testing.T, l net.Listener, from net.IP) {
	t.Helper()
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: from}, Timeout: time.Minute}
	conn, err := dialer.Dial("tcp", (&net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: l.Addr().(*net.TCPAddr).Port}).String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
}

// The server is slow: it takes a connection every 10 ms. See bug 54.
func TestAFavouredHostWaitsBehindNoCrowd(t *testing.T) {
	const crowd = 100
	for _, address := range []string{"127.0.0.1:0", ":0"} {
		l, holder := listen(t, address), net.IPv4(127, 0, 7, 1)
		for i := range maxHosts { // The filter is full, of the larger kind.
			l.Favor(&net.TCPAddr{IP: net.IP{0: 0xfd, 7: byte(i), 15: 1}})
		}
		l.Favor(&net.TCPAddr{IP: holder})
		for range crowd {
			dialFrom(t, l, net.IPv4(127, 0, 8, 1))
		}
		dialFrom(t, l, holder)
		for i := range crowd + 1 {
			time.Sleep(10 * time.Millisecond)
			conn, err := l.Accept()
			if err != nil {
				t.Fatal(err)
			}
			if conn.Close(); conn.RemoteAddr().(*net.TCPAddr).IP.Equal(holder) {
				if i == crowd {
					t.Errorf("at %s it has waited behind all of the crowd", address)
				}
				break
			}
		}
	}
}

func TestAPortThatIsInUseIsRefusedUntilItIsClosed(t *testing.T) {
	first := listen(t, "127.0.0.1:0")
	if second, err := Listen(first.Addr().String()); !errors.Is(err, syscall.EADDRINUSE) {
		t.Errorf("a second listener gets %v, %v", second, err)
	}
	first.Close()
	if _, err := first.Accept(); !errors.Is(err, net.ErrClosed) {
		t.Errorf("once it is closed it gives %v", err)
	}
}
