package p2p

import (
	"bytes"
	"context"
	"io"
	"net"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/budget"
	"github.com/barge-chain/barge/internal/net/wire"
)

// realChain has the budgets of a full-sized network.
var realChain = chaintest.New(120)

func onRealChain(t *testing.T, index int) *node {
	return start(t, Config{Charter: realChain.Charter, Key: realChain.Keys[index]})
}

func (n *node) drain() {
	for _, more := n.Next(); more; _, more = n.Next() {
	}
}

func TestAFloodIsNotReadAndANewSessionDoesNotHelpIt(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	for name, c := range map[string]struct {
		volley []byte
		most   uint64 // bytes in the first three seconds
	}{
		"blobs":      {chunk(bulk, wire.Encode(&wire.Blob{Blob: chaintest.Blob(make([]byte, 11_000))})), 3_500_000},
		"small":      {bytes.Repeat(chunk(urgent, wire.Encode(&wire.RecoveryRequest{})), 100), 10_000},
		"keepalives": {bytes.Repeat(keepalive, 100), 40_000},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n, liar, honest := onRealChain(t, 0), onRealChain(t, 1), onRealChain(t, 2)
			connect(honest, n)
			began := time.Now()
			for range 3 {
				l := liar.impersonate(n)
				l.SetWriteDeadline(time.Now().Add(time.Second))
				for err := error(nil); err == nil; n.drain() {
					_, err = l.Write(c.volley)
				}
				n.Hangup(liar.key)
				liar.mu.Lock()
				liar.end(liar.sessions[n.key], errHangup)
				liar.mu.Unlock()
				eventually(t, "the session ends", func() bool { return n.session(liar.key) == nil })
				n.drain()
				talk(honest, n)
			}
			if read := n.Counters().BytesReceived; float64(read) > float64(c.most)*time.Since(began).Seconds()/3 {
				t.Errorf("%d bytes were read in %v", read, time.Since(began))
			}
			n.expectLog("over its budget")
		})
	}
}

func TestWhatWasAskedForIsReadAtOnce(t *testing.T) {
	t.Parallel()
	n, peer := onRealChain(t, 0), onRealChain(t, 1)
	connect(n, peer)
	for range 100 {
		n.Send(&wire.Want{Commitment: chain.Hash{1}}, peer.key)
		peer.expect(Message, n)
		peer.Send(&wire.Blob{Blob: fullBlob}, n.key)
		n.expect(Message, peer)
	}
	if logs := n.logs.String(); strings.Contains(logs, "over its budget") {
		t.Error(logs)
	}
}

// Each of 39 validators overdraws a budget at a moment of its own, and waits.
func TestKeysThatWaitLongWakeTogether(t *testing.T) {
	t.Parallel()
	for name, wait := range map[string]func(*testing.T, *Network, chain.PublicKey){
		"to be read": func(t *testing.T, n *Network, key chain.PublicKey) {
			r := reader{session: &session{network: n, ctx: t.Context(), peer: wire.Contact{Key: key}}}
			if err := r.payForFrame(wire.KindVotes, 100_000); err != nil {
				t.Error(err)
			}
		},
		"for a session": func(t *testing.T, n *Network, key chain.PublicKey) {
			for n.budgets.beginSession(key) {
			}
			time.Sleep(tick)
			if err := n.awaitStart(t.Context(), key, callWait); err != nil {
				t.Error(err)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				n := budgetsOnly()
				var liars sync.WaitGroup
				for _, v := range realChain.Validators[1:40] {
					time.Sleep(7 * time.Millisecond)
					liars.Go(func() {
						began := time.Now()
						wait(t, n, v.Key)
						if now := time.Now(); now.After(began) && !now.Truncate(tick).Equal(now) {
							t.Errorf("%s woke alone, after %v", v.Name, now.Sub(began))
						}
					})
				}
				liars.Wait()
			})
		})
	}
}

func TestNoTickKeepsAValidatorOutForLongerThanPromised(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		key := realChain.Validators[1].Key
		for up := time.Duration(0); up < budget.SessionEvery; up += 37 * time.Millisecond {
			time.Sleep(7 * time.Millisecond)
			n := budgetsOnly()
			for n.budgets.beginSession(key) {
			}
			time.Sleep(up)
			called := time.Now()
			if err := n.awaitStart(t.Context(), key, callWait); err != nil || time.Since(called) > budget.SessionEvery || !n.budgets.beginSession(key) {
				t.Errorf("after a session of %v it waited %v, with error %v", up, time.Since(called), err)
			}
		}
	})
}

func TestADialerWaitsForNoTick(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Millisecond)
		n, key, began := budgetsOnly(), realChain.Validators[1].Key, time.Now()
		for n.budgets.beginSession(key) {
		}
		time.Sleep(redialInterval)
		time.AfterFunc(time.Second, func() { // A ban ends the call before it needs a socket.
			n.mu.Lock()
			defer n.mu.Unlock()
			n.bans = map[chain.PublicKey]time.Time{key: began.Add(time.Hour)}
		})
		d := dialer{network: n, peer: wire.Contact{Key: key}}
		if err := d.call(t.Context(), d.peer.Key); err != nil || time.Since(began) != budget.SessionEvery {
			t.Errorf("it would dial %v after the last session, with error %v", time.Since(began), err)
		}
	})
}

// budgetsOnly returns a network without sockets, which a test can run on a false clock.
func budgetsOnly() *Network {
	n := &Network{budgets: budgets{all: budget.New(realChain.Charter)}, log: newQuietLogger(nil)}
	n.registry.Store(&chain.Registry{})
	return n
}

// trickler is a connection that brings one byte each millisecond, and ends after a thousand.
type trickler struct {
	net.Conn
	reads int
}

func (c *trickler) Read(into []byte) (int, error) {
	time.Sleep(time.Millisecond)
	if c.reads++; c.reads > 1000 {
		return 0, io.EOF
	}
	into[0] = 0
	return 1, nil
}

func TestAPeerThatWakesANodeWithoutAFrameIsReadOnTheTick(t *testing.T) {
	n := onRealChain(t, 0)
	conn := &trickler{}
	socket := newSocket(conn)
	s := n.newSession(link{Conn: wholeRecords{socket}, socket: socket}, wire.Greeting{}, true)
	ctx, cancel := context.WithTimeout(s.ctx, 3*time.Second)
	defer cancel()
	s.ctx = ctx
	if _ = newReader(s).run(); conn.reads > 200 {
		t.Errorf("it has woken the node %d times in three seconds", conn.reads)
	}
}

// wholeRecords gives nothing, like TLS, until 16 KiB have arrived.
type wholeRecords struct{ net.Conn }

func (c wholeRecords) Read([]byte) (int, error) {
	_, err := io.ReadFull(c.Conn, make([]byte, BatchBytes))
	return 0, err
}
