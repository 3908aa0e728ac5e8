package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/known"
	"github.com/barge-chain/barge/internal/net/wire"
)

// The follower's one near gateway passes every post on. It never gives credit, or only a little every 0.4 s. See bug 13201.
func TestAGatewayThatWithholdsCreditHoldsUpNoPayload(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	for _, answersLate := range []bool{false, true} {
		s := onAWideChain(1, 4, 1)
		s.pace, s.blockBytes, s.bandwidth, s.liars[0] = chain.Steady, 4<<20, 125_000_000, []string{}
		s.retention = 10 * time.Minute
		stage(t, s, func(w *world) {
			c, follower, withheld := w.clients, w.nodes[4], 0
			c.quiet = true
			for _, n := range w.nodes {
				n.contact.Region = n.String()
			}
			follower.contact.Region = w.nodes[0].contact.Region
			follower.contacts = w.contactsOf(follower)
			w.nodes[0].liar.script = func(l *liar, m wire.Message) wire.Message {
				answer, ok := m.(*wire.Refusal)
				if !ok || answer.Question == 0 {
					return m
				}
				if withheld++; answersLate {
					w.after(400*time.Millisecond, func() {
						l.send(follower, &wire.Refusal{Question: answer.Question, Credit: wire.Credit{Work: 1, Bytes: 1}})
					})
				}
				return nil
			}
			w.run(5 * time.Second)
			began := w.now
			var pieces []*post
			for range 16 {
				pieces = append(pieces, &post{namespace: "large", blobs: c.randomBlobs(4, chain.MaxBlobSize), pieces: true})
				c.sendTo(follower, pieces[len(pieces)-1])
			}
			w.until("the pieces are saved", func() bool { return unsaved(pieces) == 0 })
			if within(t, "the wait of two blocks' worth", w.now-began, 0, healthyWait+4*w.interval); withheld == 0 {
				t.Error("the liar was never asked for credit")
			}
		})
	}
}

// Pieces flood the chain, and two of seven validators take no offer of a rollup's posts. See bug 13202.
func TestProposersThatLeaveOutARollupMakeNoOtherPassItOver(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	for _, pace := range []chain.Pace{chain.Eager, chain.Steady} {
		t.Run(string(pace), func(t *testing.T) {
			t.Parallel()
			const length = 30 * time.Second
			s := onAWideChain(2, 7, 2)
			s.latency = 20 * time.Millisecond
			s.pace, s.blockBytes, s.bandwidth, s.retention, s.sharesDisks = pace, 4<<20, 125_000_000, 10*time.Minute, true
			s.registered = []chain.Registration{{Name: modestNamespace, Writers: []chain.PublicKey{modestWriter.Public()}, Share: 4 * chain.BlobPerSecond}}
			s.liars[0], s.liars[3] = []string{}, []string{}
			stage(t, s, func(w *world) {
				w.clients.quiet = true
				for _, l := range w.plot.liars {
					l.hears = withoutOffersOf(modestNamespace)
				}
				w.run(5 * time.Second)
				until := w.now + length
				w.floodWithPieces(length, 96, w.nodes[7], w.nodes[7], w.nodes[1], w.nodes[8], w.nodes[6])
				w.run(5 * time.Second)
				r := newRollup(newCrowd(w, until-w.now), modestWriter, modestNamespace)
				r.size = chain.MaxBlobSize
				began := w.now
				r.postSteadily(time.Second/2, func(post int) *node { return w.nodes[[]int{7, 7, 8, 1}[post%4]] })
				w.run(until - w.now + 5*time.Second)
				r.promised(began).check(t)
			})
		})
	}
}

// withoutOffersOf has a liar hear no offer of a namespace's posts.
func withoutOffersOf(ns chain.Namespace) func(wire.Message) wire.Message {
	return func(m wire.Message) wire.Message {
		offer, ok := m.(*wire.Offer)
		if !ok {
			return m
		}
		rest := *offer
		rest.Posts = slices.DeleteFunc(slices.Clone(offer.Posts), func(p wire.Offered) bool { return p.Signed.Refs[0].Namespace == ns })
		return &rest
	}
}

// Heights take about a second, so the flood's pieces are dealt ahead and use up each turn. See bug 13207.
func TestAFloodThatIsDealtAheadLeavesRoomForSmallPosts(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	const length = 20 * time.Second
	s := onAWideChain(1, 4, 1)
	s.maxBlobs, s.blockBytes, s.latency, s.bandwidth, s.retention, s.sharesDisks = 4096, 4<<20, 20*time.Millisecond, 125_000_000, 10*time.Minute, true
	s.registered = []chain.Registration{{Name: modestNamespace, Writers: []chain.PublicKey{modestWriter.Public()}, Share: 4 * chain.BlobPerSecond}}
	stage(t, s, func(w *world) {
		w.clients.quiet = true
		for _, n := range w.validators() {
			n.syncTime = 100 * time.Millisecond
		}
		w.run(5 * time.Second)
		w.floodWithPieces(length, 64, w.nodes...)
		w.run(5 * time.Second)
		r, began := newRollup(newCrowd(w, length-5*time.Second), modestWriter, modestNamespace), w.now
		r.postSteadily(time.Second/40, func(post int) *node { return w.nodes[post%len(w.nodes)] })
		w.run(length)
		r.promised(began).check(t)
	})
}

// As above, but the rollup posts full blobs, at half of its share.
func TestAFloodThatIsDealtAheadLeavesRoomForFullBlobs(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	const length = 25 * time.Second
	s := onAWideChain(1, 7, 2)
	s.maxBlobs, s.blockBytes, s.latency, s.bandwidth, s.retention, s.sharesDisks = 4096, 8<<20, 20*time.Millisecond, 125_000_000, 10*time.Minute, true
	s.registered = []chain.Registration{{Name: modestNamespace, Writers: []chain.PublicKey{modestWriter.Public()}, Share: 20 * chain.BlobPerSecond}}
	stage(t, s, func(w *world) {
		w.clients.quiet = true
		for _, n := range w.validators() {
			n.syncTime = 100 * time.Millisecond
		}
		w.run(5 * time.Second)
		w.floodWithPieces(length, 200, w.nodes[7], w.nodes[7], w.nodes[1], w.nodes[8], w.nodes[6])
		w.run(5 * time.Second)
		r, began := newRollup(newCrowd(w, length-5*time.Second), modestWriter, modestNamespace), w.now
		r.size = chain.MaxBlobSize
		r.postSteadily(time.Second/10, func(post int) *node { return w.nodes[[]int{7, 7, 8, 1}[post%4]] })
		w.run(length)
		if v := r.promised(began); v.worst == 4 && v.refusals == 0 {
			known.Sometimes(t, 13208, "passed over").Errorf("%v", v)
		} else {
			v.check(t)
		}
	})
}

// floodWithPieces has so many clients post pieces in the commons for some time, each as soon as its last are saved.
func (w *world) floodWithPieces(length time.Duration, clients int, entries ...*node) {
	until := w.now + length
	var flood func(entry *node)
	flood = func(entry *node) {
		if w.now < until {
			w.clients.sendTo(entry, &post{namespace: "large", blobs: w.clients.randomBlobs(4, chain.MaxBlobSize), pieces: true, then: func(*process, chain.Receipt) { flood(entry) }})
		}
	}
	for i := range clients {
		flood(entries[i%len(entries)])
	}
}
