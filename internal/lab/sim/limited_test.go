package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
)

// These check the model of a limited machine, not the protocol.

// onLimitedMachines returns a healthy network with full-sized blobs, on one core and 100 Mbit/s each.
func onLimitedMachines(validators, followers int) scenario {
	s := plain(1, validators, followers)
	s.limited, s.codec, s.lag, s.blobSize, s.latency = true, false, 0, chain.MaxBlobSize, 60*time.Millisecond
	s.retention = 5 * time.Second // Disks are in memory.
	return s
}

// asMeasured keeps a script at version 1. The order of the proposers follows from the genesis, and so from the version,
// and the script's scene or limits hold for the order with which it was measured. See journal/simulator-luck.md.
func asMeasured(s scenario) scenario {
	s.version = 0
	return s
}

// wiring is limited machines without replicas, each in a region of its own and connected to the first.
// What reaches a machine stays in its inbox.
type wiring struct{ *world }

func newWiring(machines int, latency time.Duration) wiring {
	s := onLimitedMachines(machines, 0)
	s.latency = latency
	w := &world{scenario: s, chain: s.network(), fate: s.diceFor(2), streams: map[source]dice{}, coverage: map[string]int{}}
	w.limits, w.meter, w.nodes = wire.LimitsOf(w.chain.Charter), newMeter(w), make([]*node, machines)
	for id := range w.nodes {
		n := newNode(w, id, fmt.Sprint("v", id))
		w.nodes[id], n.contact.Region = n, n.String()
		n.process = newProcess(n, n.disk)
		if n.process.pausedUntil = time.Hour; id > 0 {
			connect(w.nodes[0].process, n.process)
		}
	}
	for _, n := range w.nodes {
		n.process.loop.inbox = inbox{queues: make([]peerQueue, machines)}
	}
	return wiring{w}
}

func (w wiring) flow(from, to int) *flow {
	return w.nodes[from].process.peering(w.nodes[to]).socket.flow
}

func (w wiring) send(from, to int, m wire.Message) {
	w.nodes[from].process.sender.queue(parcel{w.frameOf(m), []*socket{w.flow(from, to).socket}})
}

func (w wiring) sendBlobs(from, to, count int) {
	m := &wire.Blob{Blob: chaintest.Blob(make([]byte, chain.MaxBlobSize))}
	for receiver := w.nodes[to].process; count > 0; count-- {
		receiver.loop.budgets.Sent(receiver.Now(), &wire.Want{}, 0, w.nodes[from].contact.Key) // Blobs that were not asked for would not be read.
		w.send(from, to, m)
	}
}

// take reads so many frames at a machine as they come, and returns them with the time that took.
func (w wiring) take(at, count int) (frames []*frame, took time.Duration) {
	began := w.now
	for len(frames) < count && w.now < began+time.Minute {
		if e, ok := w.nodes[at].process.loop.inbox.next(); ok {
			frames = append(frames, e.frame)
		} else {
			w.run(time.Millisecond)
		}
	}
	return frames, w.now - began
}

func within(t testing.TB, what string, got, least, most time.Duration) {
	t.Helper()
	if t.Logf("%s: %v", what, got); got < least || got > most {
		t.Errorf("%s: want %v to %v", what, least, most)
	}
}

// A blob is 91 packets, so from a window of ten it leaves in four flights.
func TestAnIdleConnectionStartsSlowly(t *testing.T) {
	const way = 100 * time.Millisecond
	w := newWiring(2, way)
	blob := func() time.Duration {
		w.sendBlobs(0, 1, 1)
		_, took := w.take(1, 1)
		return took
	}
	within(t, "on a new connection", blob(), 7*way, 8*way)
	w.run(way)
	within(t, "on a busy one", blob(), way, 2*way)
	w.run(3 * time.Second)
	within(t, "after a pause", blob(), 7*way, 8*way)
}

func TestAnUrgentFramePassesBulkOnes(t *testing.T) {
	w := newWiring(2, time.Millisecond)
	w.sendBlobs(0, 1, 20)
	w.send(0, 1, &wire.Heartbeat{})
	if frames, _ := w.take(1, 1); frames[0].kind.IsBulk() {
		t.Error("a blob came first")
	}
}

// A hundred blobs are 1.1 s of a link.
func TestFlowsShareALink(t *testing.T) {
	const peers, each = 50, 2
	t.Run("up", func(t *testing.T) {
		w := newWiring(1+peers, 10*time.Millisecond)
		for peer := range peers {
			w.sendBlobs(0, 1+peer, each)
		}
		_, took := w.take(peers/2, each) // The first few have had the link to themselves for the pacer's lead.
		within(t, "a peer has its blobs", took, time.Second, 1200*time.Millisecond)
	})
	t.Run("down", func(t *testing.T) {
		w := newWiring(1+peers, 10*time.Millisecond)
		for peer := range peers {
			w.sendBlobs(1+peer, 0, each)
		}
		_, took := w.take(0, peers*each)
		if within(t, "all have arrived", took, time.Second, 3*time.Second); w.coverage["downlink overflow"] == 0 {
			t.Error("the downlink dropped nothing")
		}
	})
}

func TestAPeerThatIsNotReadBacksUpAndKeepsItsSession(t *testing.T) {
	w := newWiring(2, time.Millisecond)
	w.sendBlobs(0, 1, 100)
	w.run(10 * time.Second)
	if held := w.nodes[1].process.loop.inbox.bytes; held > 1<<20 {
		t.Errorf("the inbox holds %d bytes", held)
	}
	if frames, _ := w.take(1, 100); len(frames) < 100 {
		t.Errorf("only %d blobs came once it was read again", len(frames))
	}
	s := w.flow(0, 1).socket
	for i := 0; i < 150 && !s.closed; i++ {
		w.sendBlobs(0, 1, 1)
		w.run(20 * time.Millisecond)
	}
	if queued := s.flow.outbox.Queued(); s.closed || queued > 16<<20 || w.coverage["outbox overflow"] == 0 {
		t.Errorf("of 19 MB that nobody read, %d bytes are queued; the session has ended: %t", queued, s.closed)
	}
}

func TestPeersTakeTurnsInAnInbox(t *testing.T) {
	w := newWiring(3, time.Millisecond)
	w.sendBlobs(1, 0, 3)
	w.run(time.Second)
	w.send(2, 0, &wire.Heartbeat{})
	w.run(time.Second)
	if frames, _ := w.take(0, 2); frames[1].kind.IsBulk() {
		t.Error("one peer had two turns in a row")
	}
}

// postSteadily posts full blobs at honest nodes in turn, and returns them at once.
func (w *world) postSteadily(perSecond, seconds int, entries []*node) (posts []*post) {
	for i := range perSecond * seconds {
		p := &post{namespace: chain.Namespace(fmt.Sprint("rollup-", i%10)), blobs: []chain.Blob{chaintest.Blob(w.fate.bytes(w.blobSize))}}
		posts = append(posts, p)
		w.after(time.Duration(i)*time.Second/time.Duration(perSecond), func() { w.clients.sendTo(entries[i%len(entries)], p) })
	}
	return posts
}

func unsaved(posts []*post) int {
	return len(slices.DeleteFunc(slices.Clone(posts), func(p *post) bool { return p.saved }))
}

func TestAFullBlockAmong120CostsAboutWhatItReallyDoes(t *testing.T) {
	t.Parallel()
	if largestReplayed < 120 {
		t.Skip("needs the tag long")
	}
	stage(t, onLimitedMachines(120, 0), func(w *world) {
		w.clients.quiet = true
		w.run(2 * time.Second)
		w.postSteadily(7, 7, w.nodes)
		w.run(3 * time.Second)
		spent := func() (all time.Duration) {
			for _, n := range w.nodes {
				all += n.process.loop.spent
			}
			return all
		}
		before := spent()
		w.run(4 * w.interval)
		within(t, "a validator's core for each block", (spent()-before)/120/4, 75*time.Millisecond, 125*time.Millisecond)
	})
}

func TestASlowCoreMakesItsNodeLate(t *testing.T) {
	stage(t, onLimitedMachines(4, 0), func(w *world) {
		w.clients.quiet = true
		slow := w.nodes[0]
		w.run(2 * time.Second)
		slow.core.slowness = 10_000
		w.run(20 * time.Second)
		if slow.tip()+3 > w.witness.height {
			w.fail("the slow validator is at height %d of %d", slow.tip(), w.witness.height)
		}
		slow.core.slowness = 1
		w.calm()
	})
}

func TestTheMeterPassesAHealthyNetworkAndCatchesASenderThatRepeatsItself(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for _, repeats := range []bool{false, true} {
		s := onLimitedMachines(7, 2)
		s.boundsWork = true
		result := play(s, nil, func(w *world) {
			blob, p := &wire.Blob{Blob: chaintest.Blob(make([]byte, chain.MaxBlobSize))}, w.nodes[0]
			w.run(time.Second)
			w.every(w.fate, 25*time.Millisecond, func() bool {
				p.process.do(func() { p.process.Send(blob, w.nodes[1].contact.Key) })
				return repeats
			})
			w.run(10 * time.Second)
			w.calm()
			t.Logf("%.0f%% of the bound was used", 100*w.meter.peak)
		})
		if caught := strings.Contains(fmt.Sprint(result.Err), "bound on work"); caught != repeats || !repeats && result.Err != nil {
			t.Errorf("with repeats %t: %v", repeats, result.Err)
		}
	}
}

func TestTheMeterAllowsOneCommitASessionAndOneRecoveryResponseAStart(t *testing.T) {
	t.Parallel()
	stage(t, onLimitedMachines(4, 0), func(w *world) {
		w.run(3 * time.Second)
		commit := w.chain.Block(w.chain.Anchor(), "a").Proof()
		polka, bloated := commit, commit
		polka.Certificate, bloated.Header = new(*commit.Certificate), new(*commit.Header)
		polka.Certificate.Step = chain.Prevote
		bloated.Header.Blobs = slices.Repeat([]chain.BlobRef{{Namespace: "a"}}, 100)
		to, from := w.nodes[0], w.nodes[1].process
		session := func(p *process) *socket { return &socket{owner: p, far: &socket{owner: from}} }
		first, restarted := session(to.process), &process{node: to}
		size := func(m wire.Message) int { return len(wire.Encode(m)) }
		for i, c := range []struct {
			socket  *socket
			message wire.Message
			allowed int
		}{
			{first, &wire.Quorum{Proof: polka}, 0},
			{first, &wire.Quorum{Proof: commit}, size(&wire.Quorum{Proof: commit})},
			{first, &wire.Quorum{Proof: commit}, 0},
			{session(to.process), &wire.Quorum{Proof: bloated}, w.meter.greetingCap[wire.KindQuorum]},
			{session(to.process), &wire.RecoveryResponse{Tip: &commit}, 0}, // This peer has answered since the start.
			{session(restarted), &wire.RecoveryResponse{Tip: &commit}, size(&wire.RecoveryResponse{Tip: &commit})},
			{session(restarted), &wire.RecoveryResponse{Tip: &commit}, 0},
		} {
			before := w.meter.accounts[to.id].greetings
			w.meter.received(c.socket, w.frameOf(c.message))
			if allowed := w.meter.accounts[to.id].greetings - before; allowed != c.allowed {
				t.Errorf("frame %d raised the bound by %d bytes, not %d", i, allowed, c.allowed)
			}
		}
	})
}

func TestLimitedMachinesReplayExactly(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	var traces [2]strings.Builder
	for i := range traces {
		s := onLimitedMachines(7, 2)
		s.stormLength, s.faultGap, s.faults = 8*time.Second, time.Second, []string{"weather", "pause", "kill", "reconnect"}
		if err := play(s, &traces[i], (*world).stormAndCalm).Err; err != nil {
			t.Fatal(err)
		}
	}
	if traces[0].String() != traces[1].String() {
		t.Error("two runs differ")
	}
}
