//go:build long

package open

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"syscall"
	"testing"
	"time"

	"golang.org/x/net/dns/dnsmessage"

	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/p2p"
	"github.com/barge-chain/barge/internal/node/signerlink"
	"github.com/barge-chain/barge/test/harness"
)

// resolveAllTo has every name in this process stand for some addresses, after a delay. The test must not be parallel.
func resolveAllTo(t *testing.T, delay time.Duration, addresses ...[4]byte) {
	usual := net.DefaultResolver
	t.Cleanup(func() { net.DefaultResolver = usual })
	net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		asker, server := net.Pipe()
		go answerQuery(server, delay, addresses)
		return asker, nil
	}}
}

// answerQuery speaks DNS as over TCP, where a message follows its length.
func answerQuery(asker net.Conn, delay time.Duration, addresses [][4]byte) {
	defer asker.Close()
	var m dnsmessage.Message
	query := make([]byte, 1024)
	if size, err := asker.Read(query); err != nil || m.Unpack(query[2:size]) != nil {
		return
	}
	m.Response, m.Authoritative = true, true
	if q := m.Questions[0]; q.Type == dnsmessage.TypeA {
		for _, address := range addresses {
			m.Answers = append(m.Answers, dnsmessage.Resource{Header: dnsmessage.ResourceHeader{Name: q.Name, Class: q.Class}, Body: &dnsmessage.AResource{A: address}})
		}
	}
	time.Sleep(delay)
	if answer, err := m.Pack(); err == nil {
		_, _ = asker.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(answer))), answer...)) // It may have given up.
	}
}

// dropPacketsAt listens with a full queue, so that no caller gets an answer.
func dropPacketsAt(t *testing.T, address [4]byte, port int) {
	socket, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { syscall.Close(socket) })
	if err := errors.Join(
		syscall.SetsockoptInt(socket, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1),
		syscall.Bind(socket, &syscall.SockaddrInet4{Addr: address, Port: port}), syscall.Listen(socket, 0),
	); err != nil {
		t.Fatal(err)
	}
	filler, err := net.Dial("tcp", netip.AddrPortFrom(netip.AddrFrom4(address), uint16(port)).String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { filler.Close() })
}

// A dead first name server costs each look-up 5 s. The delay here is shorter, since the resolver would give up on this one too.
func TestASlowLookUpKeepsNoValidatorFromItsSigner(t *testing.T) {
	resolveAllTo(t, 3*time.Second, [4]byte{127, 0, 0, 1})
	port := harness.Ports(t, 1)
	signer, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port))
	if err != nil {
		t.Fatal(err)
	}
	defer signer.Close()
	ctx, called := context.WithTimeout(t.Context(), 8*time.Second)
	defer called()
	go func() {
		if caller, err := signer.Accept(); err == nil {
			called()
			caller.Close()
		}
	}()
	link, err := signerlink.Dial(ctx, fmt.Sprint("signer.test.:", port), chaintest.Key("link"), slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	defer link.Close()
	if link.Run(ctx, func() {}); errors.Is(ctx.Err(), context.DeadlineExceeded) {
		t.Error("the signer is never called")
	}
}

func TestAPeersSecondAddressIsTried(t *testing.T) {
	n := chaintest.New(2)
	dead, port := [4]byte{127, 0, 0, 2}, harness.Ports(t, 1)
	resolveAllTo(t, 0, dead, [4]byte{127, 0, 0, 1})
	dropPacketsAt(t, dead, port)
	listen := func(i int) *p2p.Network {
		node, err := p2p.Listen(p2p.Config{Charter: n.Charter, Key: n.Keys[i], Listen: fmt.Sprint("127.0.0.1:", port+i), Logger: slog.New(slog.DiscardHandler)})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { node.Close() })
		return node
	}
	peer, caller := listen(0).Self(), listen(1)
	peer.Address = fmt.Sprint("peer.test.:", port)
	caller.Dial(peer)
	select {
	case <-caller.Ready():
	case <-time.After(8 * time.Second):
		t.Error("there is no session with a peer whose second address works")
	}
}
