package follow_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/follow"
)

const (
	regions         = 5
	nearby, faraway = 2 * time.Millisecond, 70 * time.Millisecond // one way
	idleTick        = 250 * time.Millisecond
	redial          = 700 * time.Millisecond
	refusedRedial   = 1500 * time.Millisecond
	sessionTimeout  = 5 * time.Second
)

var seed = flag.Uint64("world-seed", 1, "for the tests that run 2,000 nodes")

// world runs Seekers as replicas do, on a simulated network and
// clock. There are no blocks: each second a follower is just told whether one
// would have reached it.
type world struct {
	t                     *testing.T
	rand                  *rand.Rand
	now                   time.Duration
	agenda                map[time.Duration][]func() // by the millisecond
	byKey                 map[chain.PublicKey]*node
	validators, followers []*node
	lookup                time.Duration // what a call takes before its handshake
	dials, misses         int
	places                int // how many callers a node admits; 0 for any number
	refusals              int
}

type node struct {
	wire.Contact
	w                 *world
	seeker            *follow.Seeker // nil on a validator
	sessions, wanted  []*node
	down, withholding bool
	colluding         bool
	lookups           map[*node]int       // the latest dial of each
	callers           []*node             // those of its sessions that the peer has begun
	refer             func() wire.Contact // if set, it refuses every call, and names this
	mislead           func(asker *node)   // answers a request to be fed
}

// newWorld starts every node within a second, with all validators as its contacts.
func newWorld(t *testing.T, validators, followers int) *world {
	w := &world{t: t, rand: rand.New(rand.NewPCG(*seed, 2)), agenda: map[time.Duration][]func(){}, byKey: map[chain.PublicKey]*node{}}
	var contacts []wire.Contact
	for i := range validators {
		w.validators = append(w.validators, w.add(fmt.Sprint("v", i), i))
		contacts = append(contacts, w.validators[i].Contact)
	}
	for i := range followers {
		n := w.add(fmt.Sprint("f", i), i)
		n.seeker, w.followers = follow.NewSeeker(n.Contact, contacts, n, w.rand), append(w.followers, n)
		w.every(time.Duration(w.rand.IntN(1000))*time.Millisecond, idleTick, func() { n.handle(func() {}) })
	}
	w.every(time.Second, time.Second, func() {
		for _, n := range slices.Concat(w.validators, w.followers) {
			n.handle(n.commit)
		}
	})
	return w
}

func (w *world) add(name string, i int) *node {
	n := &node{w: w, lookups: map[*node]int{}, Contact: wire.Contact{Key: chain.PublicKey(chain.Sum([]byte(name))), Name: name, Region: fmt.Sprint(i % regions)}}
	w.byKey[n.Key] = n
	return n
}

func (w *world) clock() time.Time { return time.Unix(1e9, 0).Add(w.now) }

func (w *world) after(d time.Duration, f func()) {
	at := w.now + max(d, time.Millisecond)
	w.agenda[at] = append(w.agenda[at], f)
}

func (w *world) every(first, period time.Duration, f func()) {
	var again func()
	again = func() { f(); w.after(period, again) }
	w.after(first, again)
}

func (w *world) run(d time.Duration) {
	for end := w.now + d; w.now < end; delete(w.agenda, w.now) {
		w.now += time.Millisecond
		for _, f := range w.agenda[w.now] {
			f()
		}
	}
}

func (n *node) delay(to *node) time.Duration {
	if n.Region == to.Region {
		return nearby
	}
	return faraway
}

func (n *node) handle(event func()) {
	if n.down {
		return
	}
	if event(); n.seeker != nil {
		n.seeker.Step(n.w.clock(), 0)
	}
}

func (n *node) commit() {
	if n.seeker != nil {
		_, fed := n.path()
		if !fed {
			n.w.misses++
		}
		n.seeker.Committed(fed, n.w.clock())
	}
	for _, peer := range n.sessions {
		if peer.seeker == nil || slices.Contains(peer.wanted, n) { // Nobody else listens.
			n.Send(n.heartbeat(), peer.Key)
		}
	}
}

// path returns the nodes above a follower, its upstream first, and whether blocks come down them.
func (n *node) path() (path []*node, fed bool) {
	for n.seeker != nil {
		upstream, ok := n.seeker.Upstream()
		if n = n.w.byKey[upstream.Key]; !ok || n.down || n.withholding || slices.Contains(path, n) {
			return path, false
		}
		path = append(path, n)
	}
	return path, true
}

func (n *node) heartbeat() *wire.Heartbeat {
	if n.seeker == nil {
		return &wire.Heartbeat{Lineage: []chain.PublicKey{n.Key}}
	}
	if n.colluding {
		return &wire.Heartbeat{Lineage: []chain.PublicKey{n.w.validators[0].Key, n.accomplices(1)[0].Key, n.Key}}
	}
	return &wire.Heartbeat{Lineage: n.seeker.Lineage(n.w.clock())}
}

// accomplices returns some followers of a liar's region that collude with it.
func (n *node) accomplices(count int) (contacts []wire.Contact) {
	for len(contacts) < count {
		if f := n.w.followers[n.w.rand.IntN(len(n.w.followers))]; f.colluding && f.Region == n.Region {
			contacts = append(contacts, f.Contact)
		}
	}
	return contacts
}

func (n *node) Dial(c wire.Contact) {
	if peer := n.w.byKey[c.Key]; !slices.Contains(n.wanted, peer) {
		n.wanted = append(n.wanted, peer)
		n.w.dials++
		n.lookUp(peer)
	}
}

// lookUp calls a peer once its name is known. A hangup ends the lookup.
func (n *node) lookUp(peer *node) {
	if n.w.lookup == 0 {
		n.call(peer)
		return
	}
	dial := n.w.dials
	n.lookups[peer] = dial
	n.w.after(n.w.lookup, func() {
		if n.lookups[peer] == dial {
			n.call(peer)
		}
	})
}

// call takes the three round trips of a handshake.
func (n *node) call(peer *node) {
	n.w.after(6*n.delay(peer), func() {
		switch {
		case n.down || !slices.Contains(n.wanted, peer) || slices.Contains(n.sessions, peer):
		case peer.down:
			n.w.after(redial, func() { n.call(peer) })
		case peer.refer != nil:
			n.refused(peer, peer.refer())
		case n.w.places > 0 && len(peer.callers) >= n.w.places:
			n.refused(peer, peer.callers[n.w.rand.IntN(len(peer.callers))].Contact)
		default:
			n.sessions, peer.sessions, peer.callers = append(n.sessions, peer), append(peer.sessions, n), append(peer.callers, n)
			n.connected(peer)
			peer.connected(n)
		}
	})
}

func (n *node) refused(by *node, named wire.Contact) {
	n.w.refusals++
	dial := n.w.dials
	n.lookups[by] = dial
	n.handle(func() { n.seeker.Referred(by.Key, named, n.w.clock()) })
	n.w.after(refusedRedial, func() {
		if n.lookups[by] == dial {
			n.call(by)
		}
	})
}

func (n *node) connected(peer *node) {
	n.handle(func() {
		if n.Send(n.heartbeat(), peer.Key); n.seeker != nil {
			n.seeker.Connected(peer.Contact, n.w.clock())
		}
	})
}

func (n *node) Hangup(key chain.PublicKey) {
	peer := n.w.byKey[key]
	n.wanted = without(n.wanted, peer)
	n.w.after(n.delay(peer), func() { n.disconnect(peer) })
}

func (n *node) disconnect(peer *node) {
	if !slices.Contains(n.sessions, peer) {
		return
	}
	n.sessions, peer.sessions = without(n.sessions, peer), without(peer.sessions, n)
	for _, ends := range [][2]*node{{n, peer}, {peer, n}} {
		n, peer := ends[0], ends[1]
		n.callers = without(n.callers, peer)
		if n.seeker != nil {
			n.handle(func() { n.seeker.Disconnected(peer.Key, n.w.clock()) })
		}
		n.call(peer)
	}
}

func without(nodes []*node, n *node) []*node {
	return slices.DeleteFunc(slices.Clone(nodes), func(other *node) bool { return other == n })
}

func (n *node) Send(m wire.Message, to ...chain.PublicKey) {
	for _, key := range to {
		peer := n.w.byKey[key]
		n.w.after(n.delay(peer), func() {
			if slices.Contains(n.sessions, peer) {
				peer.handle(func() { peer.receive(n, m) })
			}
		})
	}
}

func (n *node) receive(from *node, m wire.Message) {
	switch m := m.(type) {
	case *wire.Follow:
		if !m.Feed {
			return
		}
		if n.mislead != nil {
			n.mislead(from)
			return
		}
		lineage := n.heartbeat().Lineage
		n.Send(&wire.FollowReply{Accepted: len(lineage) > 0 && !slices.Contains(lineage, from.Key)}, from.Key)
		n.Send(n.heartbeat(), from.Key)
	case *wire.WantNeighbours:
		reply := &wire.Neighbours{}
		for _, i := range n.w.rand.Perm(len(n.sessions)) {
			if peer := n.sessions[i]; peer != from && peer.seeker != nil && peer.Region == from.Region && len(reply.Contacts) < wire.MaxNeighbours {
				reply.Contacts = append(reply.Contacts, peer.Contact)
			}
		}
		if n.colluding {
			reply.Contacts = n.accomplices(wire.MaxNeighbours)
		}
		n.Send(reply, from.Key)
	case *wire.Neighbours:
		n.seeker.Neighbours.Meet(from.Key, m, n.w.clock())
	case *wire.FollowReply:
		n.seeker.Reply(from.Key, m, n.w.clock())
	case *wire.Heartbeat:
		if n.seeker != nil {
			n.seeker.Heartbeat(from.Key, m, n.w.clock())
		}
	}
}

// fail takes a node down. Its peers lose their sessions after a while.
func (n *node) fail(noticed time.Duration) {
	n.down = true
	for _, peer := range n.sessions {
		n.w.after(noticed+n.delay(peer), func() { n.disconnect(peer) })
	}
}

// The ways to fail.
func kill(n *node)     { n.fail(0) }
func freeze(n *node)   { n.fail(sessionTimeout) }
func withhold(n *node) { n.withholding = true }

// A node that colludes always claims to be fed through another liar, accepts everybody, and names only liars.
func collude(n *node) { n.withholding, n.colluding = true, true }

// shape describes how the followers that are up are fed.
type shape struct {
	depths     []int // how many followers are so many hops from a validator
	unfed      int
	noOutlet   int // would hand a post to nobody, or to a node that is down
	farFed     int // through an upstream in another region
	farOutlets int
}

func (s shape) deepest() int { return len(s.depths) - 1 }

func (w *world) shape() (s shape) {
	for _, n := range w.followers {
		if n.down {
			continue
		}
		if keys, _ := n.seeker.Outlets(w.clock()); len(keys) == 0 || w.byKey[keys[0]].down {
			s.noOutlet++
		} else if w.byKey[keys[0]].Region != n.Region {
			s.farOutlets++
		}
		path, fed := n.path()
		if !fed {
			s.unfed++
			continue
		}
		s.depths = append(s.depths, make([]int, max(0, len(path)-s.deepest()))...)
		if s.depths[len(path)]++; path[0].Region != n.Region {
			s.farFed++
		}
	}
	return s
}

// expect runs until the shape is as wanted, and fails if that takes longer than a limit.
func (w *world) expect(what string, limit time.Duration, wanted func(shape) bool) {
	w.t.Helper()
	began := w.now
	for !wanted(w.shape()) && w.now-began < limit {
		w.run(100 * time.Millisecond)
	}
	report := w.t.Logf
	if !wanted(w.shape()) {
		report = w.t.Errorf
	}
	report("%s? After %v: %+v", what, w.now-began, w.shape())
}
