package p2p

import (
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
)

func TestHowTheLimitsOfOutboxesRelate(t *testing.T) {
	for _, c := range []struct{ validators, blobs, bytes int }{{4, 1, 0}, {120, 6, 0}, {120, 60, 0}, {7, 4096, 4 << 20}, {7, 4096, 64 << 20}, {120, 4096, 256 << 20}} {
		limits := wire.LimitsOf(chaintest.New(c.validators, func(p *chain.Params) { p.MaxBlobs, p.BlockBytes = c.blobs, c.bytes }).Charter)
		room := RoomOf(limits)
		for kind := range wire.Kind(64) {
			size, invited := limits.Size(kind), room.invited[laneOf(kind)]-1
			switch {
			case !room.Invites(kind, invited, invited) && invited < room.all/2, room.Invites(kind, invited+1, 0):
				t.Errorf("%+v: a %s is not invited up to its limit, or is beyond it", c, kind)
			case !room.Fits(kind, size, invited):
				t.Errorf("%+v: a %s of %d bytes is invited, and does not fit", c, kind, size)
			case !room.Invites(kind, 0, room.all):
				t.Errorf("%+v: other peers can keep a %s waiting", c, kind)
			}
		}
		if one := room.lanes[urgent] + room.lanes[offers] + room.lanes[bulk]; one > room.all {
			t.Errorf("%+v: one peer may hold %d bytes, and all together %d", c, one, room.all)
		}
	}
}

var fullOffer = &wire.Offer{Posts: []wire.Offered{{Signed: fullPost.Signed, Blobs: []chain.Blob{chaintest.Blob(make([]byte, wire.MaxCarried))}}}}

func TestAFullLaneSlowsItsSenderAndEndsNoSession(t *testing.T) {
	for kind, m := range map[wire.Kind]wire.Message{wire.KindRecoveryRequest: &wire.RecoveryRequest{}, wire.KindOffer: fullOffer, wire.KindPost: fullPost} {
		n, peer := start(t, validator(0)), testChain.Validators[1].Key
		silentSessions(n, peer)
		invited := 0
		for ; n.CanSend(kind, peer); invited++ {
			n.Send(m, peer)
		}
		if got := int(n.outboxes.queued.Load()); invited == 0 || got != invited*QueuedCost(len(wire.Encode(m))) {
			t.Errorf("of %d invited %s frames, %d bytes are queued", invited, kind, got)
		}
		for range 3 * invited {
			n.Send(m, peer)
		}
		if got := int(n.outboxes.queued.Load()); n.session(peer) == nil || got > n.rules.Load().room.lanes[laneOf(kind)] {
			t.Errorf("after too many %s frames the session is %p, and %d bytes are queued", kind, n.session(peer), got)
		}
	}
}

func TestAVotePassesAnOfferThatIsHalfSent(t *testing.T) {
	o := newOutbox(newPacer(0, time.Now, func() {}), func() {})
	for range 10 {
		enqueue(o, fullOffer)
	}
	o.Fill(&Batch{Chunks: make([]byte, 0, BatchBytes)})
	enqueue(o, &wire.Votes{})
	b := Batch{Chunks: make([]byte, 0, BatchBytes)}
	if o.Fill(&b); b.frames != 1 || lane(b.Chunks[0]) != urgent {
		t.Errorf("the next write ends %d frames, and begins in lane %d", b.frames, b.Chunks[0])
	}
}

func TestASessionOutlivesAFrameThatGaveWay(t *testing.T) {
	t.Parallel()
	slow := validator(0)
	slow.UplinkMbit = 1
	n, peer := start(t, slow), start(t, validator(1))
	connect(n, peer)
	n.Send(fullPost, peer.key)
	eventually(t, "the post has begun to arrive", func() bool { return peer.Counters().BytesReceived > BatchBytes/2 })
	n.session(peer.key).outbox.giveWay()
	n.Send(&wire.Blob{Blob: chaintest.Blob([]byte("next"))}, peer.key)
	if m := peer.expect(Message, n).Message; wire.NewDraft(m).Kind != wire.KindBlob {
		t.Errorf("a %T has arrived", m)
	}
	peer.largeFrames.mu.Lock()
	defer peer.largeFrames.mu.Unlock()
	if len(peer.largeFrames.holding) > 0 {
		t.Error("the receiver still holds memory for the post")
	}
}
