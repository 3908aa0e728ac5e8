package p2p

import (
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
)

func TestSyncGetsWhatOtherMessagesLeave(t *testing.T) {
	const speed, seconds = 12_500_000, 10
	for otherPercent, want := range map[int]int{0: 85, 30: 55, 60: 25, 90: 21, 500: 21} {
		link, began, synced := NewUplink(speed), time.Unix(1, 0), 0
		for now := began; now.Sub(began) < seconds*time.Second; now = now.Add(time.Millisecond) {
			link.Add(now, speed/1000*otherPercent/100, false)
			for ; link.FreeAt().Sub(now) <= pacingLead; synced += BatchBytes {
				link.Add(now, BatchBytes, true)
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

// The node sends less than its setting allows, so only sending more shows that to be false.
func TestASettingThatIsOnlyJustTooLowLetsSyncOutrunTheChain(t *testing.T) {
	expectToOutrun(t, 23*chain.MaxBlobSize)
}

func expectToOutrun(t *testing.T, chainRate int) {
	if got := syncRate(chainRate, 3*chainRate, 60); got <= chainRate {
		t.Errorf("sync got %d bytes a second, and the chain grows by %d", got, chainRate)
	}
}

const setting = 12_500_000

// syncRate returns how many bytes a second sync gets of an idle link, at a node that commits and sends so many.
func syncRate(committed, other, seconds int) int {
	link, now, synced := NewUplink(setting), time.Unix(1, 0), 0
	for ms := range seconds * 1000 {
		if now = now.Add(time.Millisecond); ms%1000 == 500 {
			link.Committed([]chain.BlobRef{{Size: committed}})
		}
		link.Add(now, other/1000, false)
		for ; link.FreeAt().Sub(now) <= pacingLead; synced += BatchBytes {
			link.Add(now, BatchBytes, true)
		}
	}
	return synced / seconds
}

// A follower sends a copy of the chain to each child, so it may send fewer than a validator.
func TestNoSettingKeepsSyncBelowTheChainsRate(t *testing.T) {
	for copies := 1; copies <= 3; copies++ {
		for _, percent := range []int{24, 32, 46, 90} {
			if rate := setting / 100 * percent; syncRate(rate, copies*rate, 150) <= rate {
				t.Errorf("sync is slower than a chain of %d%% of the setting, at a node that sends %d copies", percent, copies)
			}
		}
	}
}

// The first 20 s are a trial, and the one that its result governs.
func TestSyncHardlyExceedsASettingThatMayBeTrue(t *testing.T) {
	for name, c := range map[string]struct{ committed, other, most int }{
		"a relay with a full link":       {60, 60, (usablePercent + probePercent) / 2},
		"a node that is catching up":     {500, 20, usablePercent},
		"a validator with room to spare": {15, 45, usablePercent},
	} {
		if got := c.other + syncRate(setting/100*c.committed, setting/100*c.other, 20)*100/setting; got > c.most+1 {
			t.Errorf("%s sends %d%% of its setting", name, got)
		}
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
			for ; link.FreeAt().Sub(now) <= pacingLead; synced += BatchBytes {
				link.Add(now, BatchBytes, true)
			}
		}
		if got := 100 * synced / seconds / speed; got < phase.want-1 || got > phase.want+1 {
			t.Errorf("with %d%% of the link taken, sync got %d%%; want %d%%", phase.otherPercent, got, phase.want)
		}
	}
}

func TestSyncRepliesShareTheUplinkAndOtherMessagesPassThem(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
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

func TestThePacerIsToldOfEachCommit(t *testing.T) {
	cfg := validator(0)
	cfg.UplinkMbit = 100
	n := start(t, cfg)
	n.Committed(&chain.Header{Blobs: []chain.BlobRef{{Size: chain.MaxBlobSize}}})
	n.outboxes.pacer.mu.Lock()
	defer n.outboxes.pacer.mu.Unlock()
	if n.outboxes.pacer.queued.trial.chain == 0 || n.outboxes.pacer.written.trial.chain == 0 {
		t.Error("the pacer does not know how fast the chain grows")
	}
}
