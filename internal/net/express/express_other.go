//go:build !linux

package express

import (
	"errors"
	"net"
	"net/netip"
)

func listenBeside(net.ListenConfig, *net.TCPListener, string) (net.Listener, error) {
	return nil, errors.ErrUnsupported
}

func steer(*net.TCPListener, []netip.Prefix) error { return errors.ErrUnsupported }
