package dial

import (
	"context"
	"errors"
	"net"
	"strings"
	"syscall"
	"testing"
)

func TestTheLastAddressesServeWhileTheNameServersAreSilent(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	d := &Dialer{names: map[string]*name{"peer.test.": {addresses: []string{"127.0.0.2", "127.0.0.3", "127.0.0.1"}}}}
	d.Socket.Resolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		<-t.Context().Done()
		return nil, t.Context().Err()
	}}
	d.Socket.ControlContext = func(ctx context.Context, _, address string, _ syscall.RawConn) error {
		if address != listener.Addr().String() {
			<-ctx.Done()
		}
		return ctx.Err()
	}
	socket, err := d.DialContext(t.Context(), "tcp", strings.Replace(listener.Addr().String(), "127.0.0.1", "peer.test.", 1))
	if err != nil {
		t.Fatal(err)
	}
	socket.Close()
}

func TestANameThatWasNeverFoundFailsWithTheLookUpsError(t *testing.T) {
	var d Dialer
	d.Socket.Resolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) { return nil, syscall.ECONNREFUSED }}
	if _, err := d.DialContext(t.Context(), "tcp", "peer.test.:1"); !errors.As(err, new(*net.DNSError)) {
		t.Errorf("it fails with %v", err)
	}
}
