package express

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"net/netip"
	"syscall"

	"golang.org/x/sys/unix"
)

// listenBeside opens a second socket on a listener's port, which gets no connection yet.
// The first was bound without SO_REUSEPORT, so a port that another node has is still refused.
func listenBeside(config net.ListenConfig, first *net.TCPListener, address string) (net.Listener, error) {
	share := func(fd int) error { return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1) }
	raw, err := first.SyscallConn()
	if err == nil {
		err = control(raw, share)
	}
	if err != nil {
		return nil, err
	}
	config.Control = func(_, _ string, raw syscall.RawConn) error { return control(raw, share) }
	host, _, _ := net.SplitHostPort(address)
	if bound := first.Addr().(*net.TCPAddr); !bound.IP.IsUnspecified() {
		host = bound.AddrPort().Addr().Unmap().String() // A name may have several addresses.
	}
	second, err := config.Listen(context.Background(), "tcp", net.JoinHostPort(host, fmt.Sprint(first.Addr().(*net.TCPAddr).Port)))
	if err != nil {
		return nil, err
	}
	if err := steer(first, nil); err != nil {
		second.Close()
		return nil, err
	}
	return second, nil
}

// steer has the kernel give some hosts' connections to the second socket of a port, and all others to the first.
func steer(first *net.TCPListener, hosts []netip.Prefix) error {
	const (
		ipHeader           = 1<<32 - 0x100000 // SKF_NET_OFF
		sourceV4, sourceV6 = ipHeader + 12, ipHeader + 8
	)
	type step = unix.SockFilter
	load := func(offset uint32) step { return step{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: offset} }
	skipUnless := func(value uint32, steps uint8) step {
		return step{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: value, Jf: steps}
	}
	choose := func(socket uint32) step { return step{Code: unix.BPF_RET | unix.BPF_K, K: socket} }
	keep := func(slot uint32) step { return step{Code: unix.BPF_ST, K: slot} }
	recall := func(slot uint32) step { return step{Code: unix.BPF_LD | unix.BPF_MEM, K: slot} }

	v4, v6 := []step{load(sourceV4)}, []step{load(sourceV6), keep(0), load(sourceV6 + 4), keep(1)}
	for _, host := range hosts {
		bytes := host.Addr().AsSlice()
		if high := binary.BigEndian.Uint32(bytes); host.Addr().Is4() {
			v4 = append(v4, skipUnless(high, 1), choose(1))
		} else {
			v6 = append(v6, recall(0), skipUnless(high, 3), recall(1), skipUnless(binary.BigEndian.Uint32(bytes[4:]), 1), choose(1))
		}
	}
	v4, v6 = append(v4, choose(0)), append(v6, choose(0))
	program := append([]step{
		load(ipHeader), {Code: unix.BPF_ALU | unix.BPF_RSH | unix.BPF_K, K: 28}, // the version of IP
		skipUnless(6, 1), {Code: unix.BPF_JMP | unix.BPF_JA, K: uint32(len(v4))},
	}, append(v4, v6...)...)

	raw, err := first.SyscallConn()
	if err != nil {
		return err
	}
	return control(raw, func(fd int) error {
		return unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_REUSEPORT_CBPF, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
	})
}

func control(raw syscall.RawConn, do func(fd int) error) (err error) {
	failure := raw.Control(func(fd uintptr) { err = do(int(fd)) })
	return cmp.Or(failure, err)
}
