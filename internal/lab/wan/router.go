package wan

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// lateBy is how long after its time a packet counts as late.
const lateBy = 20 * time.Millisecond

// Router gives each node a network namespace with one device, and carries the packets between those devices.
// TCP is the kernel's own, with an MTU of 1,500. The namespaces have no names and no way out, and end with this
// process, so any number of routers can run at once. It is safe for concurrent use.
type Router struct {
	topology
	machines map[*host]*namespace
	byIP     map[[4]byte]*host

	exposed    sync.Map // from a loopback address to the name of its node
	narrow     sync.Map // from [2]*host to the *line that the first's bytes for the second must pass too
	sent, late atomic.Int64
}

// CanRoute says why this process cannot have a [Router], if it cannot.
func CanRoute() error {
	ns, err := newNamespace(netip.AddrFrom4([4]byte{198, 18, 0, 1}))
	if err == nil {
		ns.close()
	}
	return err
}

// Route makes the namespaces. The nodes' addresses must differ, and have their first two bytes in common.
func Route(nodes []Node, o Options) (*Router, error) {
	r := &Router{machines: map[*host]*namespace{}, byIP: map[[4]byte]*host{}}
	if err := r.start(nodes, o, runtime.GOMAXPROCS(0)); err != nil {
		return nil, err
	}
	for _, node := range nodes {
		if err := r.plug(r.byName[node.Name]); err != nil {
			r.Close()
			return nil, err
		}
	}
	for h, ns := range r.machines {
		r.wg.Go(func() { r.carry(h, ns.device) })
	}
	return r, nil
}

func (r *Router) plug(h *host) error {
	address, err := netip.ParseAddrPort(h.P2P)
	if err != nil || !address.Addr().Is4() || r.byIP[address.Addr().As4()] != nil {
		return fmt.Errorf("%s needs an IPv4 address of its own with a port, not %q", h.Name, h.P2P)
	}
	ns, err := newNamespace(address.Addr())
	if err != nil {
		return err
	}
	r.machines[h], r.byIP[address.Addr().As4()] = ns, h
	if h.Proxy != "" {
		return r.serveProxy(h)
	}
	return nil
}

// Close frees the ports. A namespace ends with its last process.
func (r *Router) Close() {
	for _, ns := range r.machines {
		ns.close()
	}
	r.topology.Close()
}

// Enter moves the calling thread into a node's namespace for good, so that its children run there.
// The goroutine must be locked to the thread, and end without unlocking it.
func (r *Router) Enter(name string) error { return r.machines[r.host(name)].enter() }

// Inside calls do in a node's namespace. The sockets that it opens stay there, but goroutines that it starts are outside.
func (r *Router) Inside(name string, do func() error) error {
	return onOwnThread(func() error {
		if err := r.Enter(name); err != nil {
			return err
		}
		return do()
	})
}

// onOwnThread calls do on a thread that ends afterwards, and that it may therefore change.
func onOwnThread(do func() error) error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread()
		result <- do()
	}()
	return <-result
}

// SetSpeed changes the uplink and the downlink of the named nodes.
func (r *Router) SetSpeed(mbit float64, names ...string) {
	for _, name := range names {
		r.host(name).up.setSpeed(mbit)
		r.host(name).down.setSpeed(mbit)
	}
}

// Narrow limits for good the bytes that one node sends to each of some others. Bare acknowledgements pass freely.
func (r *Router) Narrow(mbit float64, from string, to ...string) {
	for _, name := range to {
		r.narrow.Store([2]*host{r.host(from), r.host(name)}, newLine(mbit))
	}
}

// PartitionOneWay loses what the mute nodes send to the others, whom they still hear. It replaces the last partition.
func (r *Router) PartitionOneWay(mute, others []string) { r.partition(true, [][]string{mute, others}) }

// LateShare returns the share of packets that were delivered late, for lack of a processor.
func (r *Router) LateShare() float64 { return float64(r.late.Load()) / float64(max(1, r.sent.Load())) }

// carry forwards what a node sends, until its device is closed.
func (r *Router) carry(from *host, device *os.File) {
	for buffer := make([]byte, largestPacket); ; {
		n, err := device.Read(buffer)
		if errors.Is(err, os.ErrClosed) {
			return
		}
		if p := packet(buffer[:n]); p.isTCP() && r.byIP[p.destination()] != nil {
			r.forward(from, r.byIP[p.destination()], p)
		}
	}
}

// forward decides the fate of each segment of a packet. Those that survive side by side travel on as one.
func (r *Router) forward(from, to *host, p packet) {
	way, now := r.path(from, to), time.Now()
	if way.cut {
		return
	}
	narrow, isNarrow := r.narrow.Load([2]*host{from, to})
	size, first, ready := p.payload(), 0, now
	for at := 0; at < size && (way.loss > 0 || isNarrow); at += p.segmentSize() {
		end := min(at+p.segmentSize(), size)
		passed, survives := now, rand.Float64() >= way.loss
		if survives && isNarrow {
			passed, survives = narrow.(*line).enqueue(now, end-at)
		}
		if survives {
			ready = passed
			continue
		}
		if at > first {
			r.send(from, to, p.part(first, at), ready, way.delay)
		}
		first = end
	}
	if first < size || size == 0 && rand.Float64() >= way.loss {
		r.send(from, to, p.part(first, size), ready, way.delay)
	}
}

// send takes a packet through both nodes' links, whose queues may drop it. It waits outside them until it is ready.
func (r *Router) send(from, to *host, p packet, ready time.Time, delay time.Duration) {
	now := time.Now()
	for _, l := range []*line{from.up, to.down} {
		passed, ok := l.enqueue(now, max(1, p.payload()))
		if !ok {
			p.release()
			return
		}
		ready = later(ready, passed)
	}
	due := ready.Add(delay)
	to.agenda.at(due, func() {
		if r.sent.Add(1); time.Since(due) > lateBy {
			r.late.Add(1)
		}
		_, _ = r.machines[to].device.Write(p) // If that fails, the packet is lost.
		p.release()
	})
}
