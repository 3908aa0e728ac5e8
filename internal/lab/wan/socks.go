package wan

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"time"
)

// The little of SOCKS5 (RFC 1928) that a node uses: CONNECT to an IP address, with no password.
const (
	socksVersion = 5
	socksConnect = 1
	socksIPv4    = 1
	socksIPv6    = 4

	socksSucceeded  = 0
	socksNotAllowed = 2
	socksRefused    = 5

	socksTimeout = 10 * time.Second
)

func (e *Emulator) acceptAll(from *host, listener net.Listener) {
	defer listener.Close()
	for e.ctx.Err() == nil {
		caller, err := listener.Accept()
		switch {
		case err != nil:
			sleep(e.ctx, 10*time.Millisecond)
		case !e.connections.take():
			caller.Close()
			e.warnOfFiles.Do(func() {
				slog.Warn("the link emulator is near the limit on open files, and turns calls away; if nodes stay unconnected, raise ulimit -n")
			})
		default:
			e.wg.Go(func() {
				defer e.connections.give()
				e.serve(from, caller.(*net.TCPConn))
			})
		}
	}
}

func (e *Emulator) serve(from *host, caller *net.TCPConn) {
	ctx, hangUp := context.WithCancel(e.ctx)
	defer hangUp()
	context.AfterFunc(ctx, func() { caller.Close() })
	address, err := readRequest(caller)
	to := e.byAddress[address]
	if err != nil || to == nil {
		reply(caller, socksNotAllowed)
		return
	}
	if !e.awaitPath(from, to, caller) || !sleep(ctx, 2*e.path(from, to).delay) {
		return
	}
	callee, err := (&net.Dialer{KeepAlive: -1}).DialContext(ctx, "tcp", to.P2P)
	if err != nil {
		reply(caller, socksRefused)
		return
	}
	context.AfterFunc(ctx, func() { callee.Close() })
	reply(caller, socksSucceeded)
	caller.SetDeadline(time.Time{})
	c := &connection{emulator: e, ctx: ctx, hangUp: hangUp}
	c.carry(end{from, caller}, end{to, callee.(*net.TCPConn)})
}

// awaitPath leaves a call across a partition unanswered, until a repeated SYN
// would get through or the caller gives up.
func (e *Emulator) awaitPath(from, to *host, caller net.Conn) bool {
	if !e.path(from, to).cut {
		return true
	}
	if !e.unanswered.take() {
		return false
	}
	defer e.unanswered.give()
	for e.path(from, to).cut {
		caller.SetReadDeadline(time.Now().Add(synInterval))
		if _, err := caller.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
			return false
		}
	}
	return true
}

// readRequest returns the address that the caller asks for.
func readRequest(caller net.Conn) (string, error) {
	caller.SetReadDeadline(time.Now().Add(socksTimeout))
	var err error
	read := func(count int) []byte {
		field := make([]byte, count)
		if err == nil {
			_, err = io.ReadFull(caller, field)
		}
		return field
	}
	read(int(read(2)[1])) // The caller's ways to log in, of which none is needed.
	caller.Write([]byte{socksVersion, 0})
	request := read(4)
	size := map[byte]int{socksIPv4: net.IPv4len, socksIPv6: net.IPv6len}[request[3]]
	if size == 0 || !bytes.HasPrefix(request, []byte{socksVersion, socksConnect}) {
		return "", errors.New("not a SOCKS5 request to connect to an IP address")
	}
	ip, _ := netip.AddrFromSlice(read(size))
	port := binary.BigEndian.Uint16(read(2))
	return netip.AddrPortFrom(ip, port).String(), err
}

// reply ignores errors: a caller that has gone is noticed at the next read.
func reply(caller net.Conn, status byte) {
	caller.Write([]byte{socksVersion, status, 0, socksIPv4, 0, 0, 0, 0, 0, 0})
}
