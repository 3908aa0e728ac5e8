package api

import (
	"container/list"
	"context"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
)

// Whatever clients do, the blobs that the API holds in memory are at most the
// budget for posts plus one for each sender: 32 + 16 MiB with blocks of up to 32 blobs.
const (
	maxConnections = 4096
	maxHeaderBytes = 8 << 10
	maxWaiters     = 1024 // reads that wait for a block or a repair
	maxSenders     = 128  // reads that hold a blob or a page
	maxListeners   = 256  // streams of events

	minPostBytes  = 32 << 20 // of posts being read or waiting, or
	minPostBlocks = 8        // this many full blocks, if that is more
	postOverhead  = 16 << 10 // what even a tiny post costs while it waits

	minRequestBytes = 4_000_000 // read from the socket for one request, refused or not

	pageSize = 1000 // receipts; more than a block can hold
)

const (
	headerTimeout  = 10 * time.Second
	requestTimeout = 20 * time.Second // for the header and the body together
	postTimeout    = 30 * time.Second
	sendTimeout    = 15 * time.Second // for a blob, a page or an event
	senderTimeout  = 2 * time.Second  // to become a sender
	repairTimeout  = 2 * time.Second
	idleTimeout    = 2 * time.Minute
	lingerTime     = time.Second // for a client that is still sending to read its refusal
	shutdownGrace  = time.Second
)

func postBudget(g *chain.Genesis) int { return max(minPostBytes, minPostBlocks*g.MaxBlockBytes()) }

func batchLimit(g *chain.Genesis) int { return g.MaxBlobs * (chain.MaxBlobSize + partOverhead) }

// requestBudget leaves the largest batch room for the framing of chunks and of TLS.
func requestBudget(g *chain.Genesis) int { return max(minRequestBytes, batchLimit(g)*5/4) }

// slots bounds how many requests do one kind of thing at once.
type slots chan struct{}

func (s slots) tryTake() bool {
	select {
	case s <- struct{}{}:
		return true
	default:
		return false
	}
}

func (s slots) take(ctx context.Context, timeout time.Duration) bool {
	if s.tryTake() {
		return true
	}
	select {
	case s <- struct{}{}:
		return true
	case <-ctx.Done():
	case <-time.After(timeout):
	}
	return false
}

func (s slots) release() { <-s }

func tooManyReaders() error {
	return refuse(client.ErrOverloaded, "This node has too many readers. Retry shortly, or ask another node.")
}

// budget counts how much of something each holder has taken.
type budget struct {
	mu    sync.Mutex
	taken map[string]int
}

func newBudget() *budget { return &budget{taken: map[string]int{}} }

// take adds amount to what holder has, unless that would pass limit.
func (b *budget) take(holder string, amount, limit int) (release func(), ok bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.taken[holder]+amount > limit {
		return nil, false
	}
	b.taken[holder] += amount
	return func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		if b.taken[holder] -= amount; b.taken[holder] == 0 {
			delete(b.taken, holder)
		}
	}, true
}

// clientOf says whom limits apply to: an IPv4 address, or an IPv6 /64, which one machine usually has.
func clientOf(remote string) netip.Prefix {
	addrPort, _ := netip.ParseAddrPort(remote)
	addr := addrPort.Addr().Unmap()
	prefix, _ := addr.Prefix(min(addr.BitLen(), 64))
	return prefix
}

// rateLimit counts each client's reads in the current second, and remembers nothing older.
type rateLimit struct {
	mu     sync.Mutex
	second int64
	counts map[netip.Prefix]int
}

func (l *rateLimit) add(who netip.Prefix) int {
	l.mu.Lock()
	defer l.mu.Unlock()
	if now := time.Now().Unix(); now != l.second {
		l.second, l.counts = now, map[netip.Prefix]int{}
	}
	l.counts[who]++
	return l.counts[who]
}

func (s *server) countRead(r *http.Request) error {
	if s.ReadsPerSecond > 0 && s.reads.add(clientOf(r.RemoteAddr)) > s.ReadsPerSecond {
		return refuse(client.ErrOverloaded, "This node allows one address %d reads a second. Slow down.", s.ReadsPerSecond)
	}
	return nil
}

// connections bounds the open connections. When all are taken, a newcomer
// displaces the one that has gone longest without a whole request header, so a
// flood of silent or dribbling connections cannot lock clients out.
type connections struct {
	limit, limitPerClient int
	running               sync.WaitGroup

	mu        sync.Mutex
	open      map[net.Conn]*connection
	perClient map[netip.Prefix]int
	idle      list.List // of net.Conn, longest idle first
}

type connection struct {
	client netip.Prefix
	idle   *list.Element // nil while a request is being served
}

func newConnections(limit, limitPerClient int) *connections {
	return &connections{
		limit: limit, limitPerClient: limitPerClient,
		open: map[net.Conn]*connection{}, perClient: map[netip.Prefix]int{},
	}
}

// track is an [http.Server.ConnState].
func (cs *connections) track(conn net.Conn, state http.ConnState) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	switch state {
	case http.StateNew:
		cs.running.Add(1)
		cs.admit(conn)
	case http.StateClosed:
		cs.forget(conn)
		cs.running.Done()
	case http.StateIdle:
		socketOf(conn).refill()
		cs.setIdle(conn, true)
	default:
		cs.setIdle(conn, false)
	}
}

// wait returns once every connection's handler has.
func (cs *connections) wait() { cs.running.Wait() }

func (cs *connections) admit(conn net.Conn) {
	who := clientOf(conn.RemoteAddr().String())
	cs.open[conn] = &connection{client: who}
	cs.perClient[who]++
	cs.setIdle(conn, true)
	switch {
	case cs.limitPerClient > 0 && cs.perClient[who] > cs.limitPerClient:
		cs.drop(conn)
	case len(cs.open) > cs.limit:
		cs.drop(cs.idle.Front().Value.(net.Conn))
	}
}

// drop closes the socket itself, because closing TLS writes to it and so can block.
func (cs *connections) drop(conn net.Conn) {
	cs.forget(conn)
	_ = socketOf(conn).Close()
}

func (cs *connections) forget(conn net.Conn) {
	c := cs.open[conn]
	if c == nil {
		return
	}
	cs.setIdle(conn, false)
	delete(cs.open, conn)
	if cs.perClient[c.client]--; cs.perClient[c.client] == 0 {
		delete(cs.perClient, c.client)
	}
}

func (cs *connections) setIdle(conn net.Conn, idle bool) {
	switch c := cs.open[conn]; {
	case c == nil:
	case idle && c.idle == nil:
		c.idle = cs.idle.PushBack(conn)
	case !idle && c.idle != nil:
		cs.idle.Remove(c.idle)
		c.idle = nil
	}
}
