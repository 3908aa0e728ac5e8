//go:build linux

package main

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"
)

const (
	nearDelay, farDelay = time.Millisecond, 25 * time.Millisecond // one way, within a region and between two
	dialPatience        = 2 * time.Second                         // how long a call across a cut hangs
)

// links carries all traffic between nodes. Each node dials through a SOCKS5 proxy of its own, which is how a call's origin is known.
// A link that is cut holds its bytes and its hang-up back until it has healed.
type links struct {
	nodes []*node
	extra atomic.Int64 // a delay that is added to every link
}

func open(from, to *node) bool {
	walled := from.walled.Load() && to.Role == "validator" || to.walled.Load() && from.Role == "validator"
	return !walled && !from.isSevered(to) && !to.isSevered(from) && !from.mute.Load() && !to.deaf.Load() && from.apart.Load() == to.apart.Load()
}

func (n *node) isSevered(from *node) bool {
	peers := n.severed.Load()
	return peers != nil && slices.Contains(*peers, from)
}

func loopbackUp() {
	request := struct {
		name  [16]byte
		flags [12]uint16
	}{[16]byte{'l', 'o'}, [12]uint16{syscall.IFF_UP}}
	fd, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_DGRAM, 0)
	must(err)
	defer syscall.Close(fd)
	if _, _, errno := syscall.Syscall(syscall.SYS_IOCTL, uintptr(fd), syscall.SIOCSIFFLAGS, uintptr(unsafe.Pointer(&request))); errno != 0 {
		must(errno)
	}
}

// proxy returns the address through which a node is to dial.
func (l *links) proxy(from *node) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(err)
	go func() {
		for {
			caller, err := listener.Accept()
			must(err)
			go l.connect(from, caller)
		}
	}()
	return listener.Addr().String()
}

func (l *links) connect(from *node, caller net.Conn) {
	defer caller.Close()
	read := func(n int) []byte {
		b := make([]byte, n)
		io.ReadFull(caller, b) // After an error the zeros name no node.
		return b
	}
	read(int(read(2)[1]))
	caller.Write([]byte{5, 0})
	request := read(10) // for an IPv4 address
	address := fmt.Sprintf("%v:%d", net.IP(request[4:8]), binary.BigEndian.Uint16(request[8:]))
	i := slices.IndexFunc(l.nodes, func(n *node) bool { return n.P2P == address || elsewhere(n.P2P) == address })
	if i < 0 || !until(dialPatience, func() bool { return open(from, l.nodes[i]) && open(l.nodes[i], from) }) {
		return
	}
	to := l.nodes[i]
	time.Sleep(2 * l.delay(from, to))
	callee, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	caller.Write([]byte{5, 0, 0, 1, 0, 0, 0, 0, 0, 0})
	done := make(chan struct{})
	go func() { l.carry(to, from, callee, caller); close(done) }()
	l.carry(from, to, caller, callee)
	<-done
}

func (l *links) delay(from, to *node) time.Duration {
	if from.Region == to.Region {
		return nearDelay + time.Duration(l.extra.Load())
	}
	return farDelay + time.Duration(l.extra.Load())
}

func (l *links) carry(from, to *node, source, sink net.Conn) {
	type chunk struct {
		data []byte
		due  time.Time
	}
	chunks := make(chan chunk, 512)
	go func() {
		defer close(chunks)
		buffer := make([]byte, 32<<10)
		for err := error(nil); err == nil; {
			var n int
			n, err = source.Read(buffer)
			chunks <- chunk{bytes.Clone(buffer[:n]), time.Now().Add(l.delay(from, to))}
		}
	}()
	for c := range chunks {
		time.Sleep(time.Until(c.due))
		until(time.Hour, func() bool { return open(from, to) })
		if rate := to.downlink.Load(); rate > 0 {
			to.receiving.Lock()
			sleep(float64(len(c.data)) / float64(rate))
			to.receiving.Unlock()
		}
		sink.Write(c.data) // If the sink is gone, the other direction closes the source.
	}
	sink.Close()
}

// until reports whether a condition came to hold within a time.
func until(limit time.Duration, holds func() bool) bool {
	for end := time.Now().Add(limit); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(end) {
			return false
		}
	}
	return true
}
