package p2p

import (
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/known"
	"github.com/barge-chain/barge/internal/net/wire"
)

func TestSyncGetsWhatOtherMessagesLeave(t *testing.T) {
	const speed, seconds = 12_500_000, 10
	for otherPercent, want := range map[int]int{0: 85, 30: 55, 60: 25, 90: 21, 500: 21} {
		link, began, synced := NewUplink(speed), time.Unix(1, 0), 0
		for now := began; now.Sub(began) < seconds*time.Second; now = now.Add(time.Millisecond) {
			link.Add(now, speed/1000*otherPercent/100, false)
			for ; link.FreeAt().Sub(now) <= pacingLead; synced += batchBytes {
				link.Add(now, batchBytes, true)
			}
		}
		if got := 100 * synced / seconds / speed; got < want-1 || got > want+1 {
			t.Errorf("with %d%% of the link taken, sync got %d%%; want %d%%", otherPercent, got, want)
		}
	}
}

// A validator sends about three times what the chain carries. If it does so, then a setting below that is false.
func TestASettingThatIsTooLowLetsSyncOutrunTheChain(t *testing.T) {
	expectToOutrun(t, 80*chain.MaxBlobSize)
}

// The node sends less than its setting allows, so nothing shows that to be false.
func TestASettingThatIsOnlyJustTooLowLetsSyncOutrunTheChain(t *testing.T) {
	if known.Open(t, 102, "sync got") {
		return
	}
	expectToOutrun(t, 23*chain.MaxBlobSize)
}

func expectToOutrun(t *testing.T, chainRate int) {
	const setting, seconds = 12_500_000, 60
	link, began, synced := NewUplink(setting), time.Unix(1, 0), 0
	for now := began; now.Sub(began) < seconds*time.Second; now = now.Add(time.Millisecond) {
		link.Add(now, 3*chainRate/1000, false)
		for ; link.FreeAt().Sub(now) <= pacingLead; synced += batchBytes {
			link.Add(now, batchBytes, true)
		}
	}
	if synced/seconds <= chainRate {
		t.Errorf("sync got %d bytes a second, and the chain grows by %d", synced/seconds, chainRate)
	}
}

func TestSyncGetsMoreOnlyWhileTheSettingIsShownToBeFalse(t *testing.T) {
	const speed, seconds = 12_500_000, 30
	link, now := NewUplink(speed), time.Unix(1, 0)
	for _, phase := range []struct{ otherPercent, want int }{{75, 21}, {300, 300}, {60, 25}} {
		synced := 0
		for ms := range 2 * seconds * 1000 {
			if now = now.Add(time.Millisecond); ms == seconds*1000 {
				synced = 0
			}
			link.Add(now, speed/1000*phase.otherPercent/100, false)
			for ; link.FreeAt().Sub(now) <= pacingLead; synced += batchBytes {
				link.Add(now, batchBytes, true)
			}
		}
		if got := 100 * synced / seconds / speed; got < phase.want-1 || got > phase.want+1 {
			t.Errorf("with %d%% of the link taken, sync got %d%%; want %d%%", phase.otherPercent, got, phase.want)
		}
	}
}

func TestSyncRepliesShareTheUplinkAndOtherMessagesPassThem(t *testing.T) {
	t.Parallel()
	cfg := validator(0)
	cfg.UplinkMbit = 8
	server, askers := start(t, cfg), []*node{start(t, follower(0)), start(t, follower(1))}
	block := testChain.Block(testChain.Anchor(), "a", fullBlob)
	reply := wire.Block{Proof: block.Proof(), Blobs: block.Blobs()}
	for _, asker := range askers {
		connect(asker, server)
	}
	began := time.Now()
	for _, asker := range askers {
		server.Send(&wire.SyncReply{Blocks: []wire.Block{reply, reply, reply, reply}}, asker.key)
	}
	const least = 8 * chain.MaxBlobSize * time.Microsecond // at 8 Mbit/s
	if room := server.SyncRoomAt().Sub(began); room < least {
		t.Errorf("there is said to be room for more after %v", room)
	}
	for _, asker := range askers {
		talk(server, asker)
	}
	// They take turns, so even the first reply takes about as long as both.
	for _, asker := range askers {
		if asker.expect(Message, server); time.Since(began) < least*3/4 {
			t.Errorf("a reply came after %v", time.Since(began))
		}
	}
}
