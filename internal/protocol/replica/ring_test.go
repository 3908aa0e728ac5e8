package replica_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/replica"
)

// ring is some followers of one region. Each has a session with a far validator, and with the followers on either side.
type ring struct {
	g     *chaintest.Network
	nodes []*scene
	tip   chain.Anchor
}

func (r *ring) far(i int) wire.Contact {
	return wire.Contact{Key: r.g.Validators[i].Key, Name: r.g.Validators[i].Name, Region: "far"}
}

func (r *ring) near(i int) wire.Contact {
	name := fmt.Sprint("f00", i%len(r.nodes))
	return wire.Contact{Key: chaintest.Key(name).Public(), Name: name}
}

// run lets time go by. The followers' messages to each other cross on the way.
func (r *ring) run(d time.Duration) {
	const step = 50 * time.Millisecond
	for range d / step {
		var deliveries []func()
		for _, from := range r.nodes {
			from.wait(step)
			for _, to := range r.nodes {
				for _, m := range from.sent[to.self] {
					deliveries = append(deliveries, func() { to.Receive(from.self, m) })
				}
				delete(from.sent, to.self)
			}
		}
		for _, deliver := range deliveries {
			deliver()
		}
		for _, s := range r.nodes {
			s.wait(0)
		}
	}
}

// announce has the validators say that they are at some height.
func (r *ring) announce(height uint64) {
	for i, s := range r.nodes {
		s.hear(i, &wire.Heartbeat{Height: height, Lineage: []chain.PublicKey{r.far(i).Key}})
	}
}

func (r *ring) nextBlock() chain.Proof {
	h := r.g.Header(r.tip, "demo")
	r.tip = h.Anchor()
	return chain.Proof{Header: h, Certificate: r.g.Certificate(h, 0, chain.Precommit)}
}

// newRing returns followers that were fed from afar, and have each moved to the next at the same time.
// They have then fetched a block before a heartbeat was due, so none has stated its new lineage.
func newRing(t *testing.T, size int) *ring {
	g := chaintest.New(max(4, size))
	r := &ring{g: g, nodes: make([]*scene, size), tip: g.Anchor()}
	for i := range r.nodes {
		s := newSceneOn(t, vfs.NewMem(), g, asFollower, 2, func(c *replica.Config) {
			c.Key, c.Self, c.Contacts = chaintest.Key(r.near(i).Name), r.near(i), []wire.Contact{r.far(i), r.near(i + 1)}
		})
		for _, v := range g.Validators {
			s.Disconnected(v.Key)
		}
		s.wait(0)
		s.Connected(r.far(i))
		s.hear(i, &wire.Heartbeat{Lineage: []chain.PublicKey{r.far(i).Key}})
		s.hear(i, &wire.FollowReply{Accepted: true})
		r.nodes[i] = s
	}
	r.run(850 * time.Millisecond)
	r.announce(0)
	commit := &wire.Quorum{Proof: r.nextBlock()}
	for i, s := range r.nodes {
		s.hear(i, commit)
		if s.Connected(r.near(i + 1)); size > 2 {
			s.Connected(r.near(i + size - 1))
		}
	}
	r.run(150 * time.Millisecond)
	for i, s := range r.nodes {
		if upstream := s.Status().Upstream; upstream != r.near(i+1).Name {
			t.Fatalf("follower %d of %d is fed by %q", i, size, upstream)
		}
	}
	block := r.nextBlock()
	r.announce(r.tip.Height)
	for range 14 {
		r.run(50 * time.Millisecond)
		for i, s := range r.nodes {
			for _, m := range take[*wire.SyncRequest](s, r.far(i).Key) {
				s.hear(i, &wire.SyncReply{ID: m.ID, Height: r.tip.Height, Blocks: []wire.Block{{Proof: block}}})
			}
		}
	}
	return r
}

func TestFollowersThatHaveJoinedEachOtherDoNotVouchForEachOther(t *testing.T) {
	for size := 2; size <= 4; size++ {
		r := newRing(t, size)
		for i, s := range r.nodes {
			s.Disconnected(r.far(i).Key)
		}
		r.run(4 * time.Second)
		for i, s := range r.nodes {
			if s.Status().CannotCommit == "" {
				t.Errorf("after 4 s without a validator, follower %d of %d still takes posts", i, size)
			}
		}
	}
}

// No member of these rings is named by the nearest keys of its upstream's route. Each hop takes 50 ms.
func TestARingThatIsLongerThanARouteDoesNotVouchForItself(t *testing.T) {
	for _, size := range []int{wire.MaxRoute + 1, 2 * wire.MaxRoute} {
		r := newRing(t, size)
		for i, s := range r.nodes {
			s.Disconnected(r.far(i).Key)
		}
		r.run(4 * time.Second)
		for i, s := range r.nodes {
			if s.Status().CannotCommit == "" {
				t.Errorf("after 4 s without a validator, follower %d of %d still takes posts", i, size)
			}
		}
	}
}

// The upstream's word rested on this follower's for a moment, and it has since found a validator.
func TestAFollowerThatWasInARingTakesPostsAgain(t *testing.T) {
	g, upstream := chaintest.New(4), wire.Contact{Key: chaintest.Key("f001").Public(), Name: "f001"}
	s := newSceneOn(t, vfs.NewMem(), g, asFollower, 2, func(c *replica.Config) { c.Contacts = []wire.Contact{upstream} })
	beat := func(route ...chain.PublicKey) {
		for _, m := range take[*wire.Follow](s, upstream.Key) {
			if m.Feed {
				s.Receive(upstream.Key, &wire.FollowReply{Accepted: true})
			}
		}
		s.Receive(upstream.Key, &wire.Heartbeat{Lineage: []chain.PublicKey{g.Validators[0].Key, upstream.Key}, Route: route})
		s.wait(time.Second)
	}
	s.wait(0)
	s.Connected(upstream)
	beat()
	beat()
	beat(s.self)
	for range 5 {
		beat()
	}
	if status := s.Status(); status.Upstream != upstream.Name || status.CannotCommit != "" {
		t.Errorf("it is fed by %q, and says: %s", status.Upstream, status.CannotCommit)
	}
}

// The follower has no session with a validator. Whichever of its two contacts it joins first says that it is cut off.
func TestAnUpstreamThatAloneSaysThatItIsCutOffIsLeft(t *testing.T) {
	for name, c := range map[string]struct {
		relents, outage bool
	}{"always": {}, "but for a moment each second": {relents: true}, "but not if the other does too": {outage: true}} {
		t.Run(name, func(t *testing.T) {
			g, r := chaintest.New(4), ring{nodes: make([]*scene, 3)}
			contacts := []wire.Contact{r.near(1), r.near(2)}
			s := newSceneOn(t, vfs.NewMem(), g, asFollower, 2, func(c *replica.Config) { c.Contacts = contacts })
			for _, v := range g.Validators {
				s.Disconnected(v.Key)
			}
			s.wait(0)
			s.Connected(contacts[0])
			s.Connected(contacts[1])
			var first string
			for step := range 80 {
				for _, p := range contacts {
					for _, m := range take[*wire.Follow](s, p.Key) {
						if m.Feed {
							s.Receive(p.Key, &wire.FollowReply{Accepted: true})
						}
					}
					first = cmp.Or(first, s.Status().Upstream)
					cutOff := c.outage || p.Name == first && (!c.relents || step%10 > 0)
					s.Receive(p.Key, &wire.Heartbeat{Lineage: []chain.PublicKey{g.Validators[0].Key, p.Key}, CutOff: cutOff})
				}
				s.wait(100 * time.Millisecond)
			}
			if status := s.Status(); (status.Upstream == first) != c.outage || (status.CannotCommit != "") != c.outage {
				t.Errorf("it was fed by %q, is fed by %q, and says: %s", first, status.Upstream, status.CannotCommit)
			}
		})
	}
}

// The ring has closed on a word that came from a liar. Each hop takes 50 ms.
func TestARingFindsItselfWhateverHopsALiarHasClaimed(t *testing.T) {
	for _, hops := range []uint32{129, 1<<31 + 1} {
		r := newRing(t, 12)
		for i, s := range r.nodes {
			s.Disconnected(r.far(i).Key)
			clear(s.sent)
			lineage := []chain.PublicKey{r.far(0).Key, r.near(i + 1).Key}
			s.Receive(r.near(i+1).Key, &wire.Heartbeat{Height: r.tip.Height, Lineage: lineage, Hops: hops, Route: make([]chain.PublicKey, wire.MaxRoute)})
		}
		r.run(10 * time.Second)
		for i, s := range r.nodes {
			if s.Status().CannotCommit == "" {
				t.Errorf("10 s after a claim of %d hops, follower %d still takes posts", hops, i)
			}
		}
	}
}

// newIsland returns followers that each list a validator and the next follower, and have no upstream. A caller brings them blocks.
func newIsland(t *testing.T, size int) *ring {
	g := chaintest.New(max(4, size))
	r := &ring{g: g, nodes: make([]*scene, size), tip: g.Anchor()}
	for i := range r.nodes {
		s := newSceneOn(t, vfs.NewMem(), g, asFollower, 2, func(c *replica.Config) {
			c.Key, c.Self, c.Contacts = chaintest.Key(r.near(i).Name), r.near(i), []wire.Contact{r.far(i), r.near(i + 1)}
		})
		for _, v := range g.Validators {
			s.Disconnected(v.Key)
		}
		s.wait(0)
		for _, c := range []wire.Contact{r.far(i), r.near(i + 1), r.near(i + size - 1), {Key: caller}} {
			s.Connected(c)
		}
		r.nodes[i] = s
	}
	r.announce(0)
	return r
}

// caller is a follower that has dialed the node under test.
var caller = chaintest.Key("caller").Public()

// runFed is [ring.run] with a block from the caller after every half second.
func (r *ring) runFed(d time.Duration) {
	for range d / (time.Second / 2) {
		r.run(time.Second / 2)
		commit := &wire.Quorum{Proof: r.nextBlock()}
		for _, s := range r.nodes {
			s.Receive(caller, commit)
			if s.wait(0); s.Status().Height != r.tip.Height {
				s.t.Fatalf("block %d is not committed", r.tip.Height)
			}
		}
	}
}

func TestFollowersThatCanHandTheirPostsOnlyToEachOtherSaySoWithinFourSeconds(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for _, size := range []int{2, 3, 5, wire.MaxRoute + 2} {
		for _, apart := range []time.Duration{0, time.Second / 2, 2 * time.Second, 5 * time.Second} {
			r := newIsland(t, size)
			for i, s := range r.nodes[1:] {
				s.Disconnected(r.far(i + 1).Key)
			}
			r.runFed(apart)
			r.nodes[0].Disconnected(r.far(0).Key)
			r.runFed(4 * time.Second)
			for step := range 10 {
				if i := slices.IndexFunc(r.nodes, func(s *scene) bool { return s.Status().CannotCommit == "" }); i >= 0 {
					t.Errorf("cut off %v apart, follower %d of %d takes posts after %v", apart, i, size, 4*time.Second+time.Duration(step)*time.Second/2)
					break
				}
				r.runFed(time.Second / 2)
			}
		}
	}
}

func TestFollowersThatListEachOtherSendNoClientAwayWhileOneHearsAValidator(t *testing.T) {
	for _, size := range []int{2, 3, 5} {
		r := newIsland(t, size)
		for i, s := range r.nodes[1:] {
			s.Disconnected(r.far(i + 1).Key)
		}
		for range 20 {
			r.runFed(time.Second / 2)
			if i := slices.IndexFunc(r.nodes, func(s *scene) bool { return s.Status().CannotCommit != "" }); i >= 0 {
				t.Fatalf("at height %d follower %d of %d sends clients away", r.tip.Height, i, size)
			}
		}
	}
}

// The follower's only gateway hands its posts back. The upstream is one that the gateway has named.
func TestAFollowerHandsItsPostsToThePeerWhoseWordItTakes(t *testing.T) {
	for name, lineage := range map[string][]chain.PublicKey{"its upstream": {{1}, {2}}, "an upstream that it has left": nil} {
		t.Run(name, func(t *testing.T) {
			g, r := chaintest.New(4), ring{nodes: make([]*scene, 3)}
			gateway, upstream := r.near(1), r.near(2)
			s := newSceneOn(t, vfs.NewMem(), g, asFollower, 2, func(c *replica.Config) {
				c.Contacts, c.Ticket = []wire.Contact{gateway}, g.Ticket("f000")
			})
			for _, v := range g.Validators {
				s.Disconnected(v.Key)
			}
			s.wait(0)
			s.Connected(gateway)
			s.Connected(upstream)
			s.wait(0)
			s.Receive(gateway.Key, &wire.FollowReply{})
			s.Receive(gateway.Key, &wire.Neighbours{Contacts: []wire.Contact{upstream}})
			s.Receive(upstream.Key, &wire.Heartbeat{Lineage: []chain.PublicKey{{1}, {2}}})
			s.wait(0)
			s.Receive(upstream.Key, &wire.FollowReply{Accepted: true})
			for step := range 10 {
				if step == 8 {
					s.Post("demo", []chain.Blob{chaintest.Blob([]byte("x"))}, func(_ []chain.Receipt, err error) { t.Errorf("the post got %v", err) })
				}
				s.Receive(gateway.Key, &wire.Heartbeat{Route: []chain.PublicKey{s.self}})
				s.Receive(upstream.Key, &wire.Heartbeat{Lineage: lineage})
				s.wait(time.Second / 2)
			}
			if len(take[*wire.Post](s, upstream.Key)) == 0 {
				t.Errorf("it takes posts, and hands none to %s", name)
			}
		})
	}
}

// Blocks go on coming. The witness loses its validator, and is killed just before it would have said that it is cut off.
func TestAFollowerWhoseWitnessIsCutOffAndKilledSaysSoWithinFourSeconds(t *testing.T) {
	r := newIsland(t, 3)
	r.nodes[0].Disconnected(r.far(0).Key)
	r.runFed(3 * time.Second)
	r.nodes[1].Disconnected(r.far(1).Key)
	r.nodes[1].Disconnected(r.near(2).Key)
	r.runFed(2 * time.Second)
	r.nodes[0].Disconnected(r.near(1).Key)
	if r.runFed(2 * time.Second); r.nodes[0].Status().CannotCommit == "" {
		t.Error("after 4 s without a way to a validator the follower still takes posts")
	}
}
