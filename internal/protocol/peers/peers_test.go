package peers_test

import (
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/host/hosttest"
	"github.com/barge-chain/barge/internal/protocol/peers"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

func TestAPeersBudgetsAllowABurstAndThenTheirRate(t *testing.T) {
	n := chaintest.New(2)
	env, host := hosttest.New(t, n, n.Validators[0].Key)
	p := peers.NewTable(env).Add(wire.Contact{Key: n.Validators[1].Key})
	for name, c := range map[string]struct {
		take  func(time.Time) bool
		every time.Duration
		burst int
	}{
		"answers":    {p.TakeAnswer, timing.AnswerEvery, 20},
		"follows":    {p.TakeFollow, timing.SearchEvery, 2},
		"registries": {p.TakeDocument, timing.DocumentEvery, 2},
	} {
		taken := func(periods time.Duration) (count int) {
			for count < 100 && c.take(host.Now().Add(periods*c.every)) {
				count++
			}
			return count
		}
		if got := []int{taken(0), taken(0), taken(1), taken(1000)}; !slices.Equal(got, []int{c.burst, 0, 1, c.burst}) {
			t.Errorf("it allowed %v %s", got, name)
		}
	}
}

// postponed has a peer leave a message for each of some heights, while 1 and 2 are open. It returns the heights of those that are kept.
func postponed(heights ...uint64) (kept []uint64) {
	var p peers.Peer
	for _, height := range heights {
		p.Postpone(&wire.Heartbeat{Height: height}, height, 2)
	}
	for _, m := range p.TakePostponed(0, 1000) {
		kept = append(kept, m.(*wire.Heartbeat).Height)
	}
	return kept
}

func TestAPeerCanPostponeOnlySoMuch(t *testing.T) {
	const most, near, far = 64, 2 + timing.MaxLag, 3 + timing.MaxLag
	if got := postponed(1, 2, 3); !slices.Equal(got, []uint64{3}) {
		t.Errorf("of two open heights and a later one it kept %v", got)
	}
	// What is about to be needed stays. What is far off gives way, since sync will pass it.
	for height, last := range map[uint64]uint64{near: near, far: 100} {
		if got := postponed(append(slices.Repeat([]uint64{height}, most), 100)...); len(got) != most || got[most-1] != last {
			t.Errorf("of a flood for height %d it kept %v", height, got)
		}
	}
}

func TestALargeMessageTakesThePlacesOfPartsAndOfWhatIsFarOff(t *testing.T) {
	const near, far = 3, 3 + timing.MaxLag
	for name, c := range map[string]struct {
		filler wire.Message
		height uint64
	}{"parts": {&wire.Part{}, near}, "far off": {&wire.Heartbeat{}, far}} {
		var p peers.Peer
		for range 63 {
			p.Postpone(c.filler, c.height, 2)
		}
		p.PostponeIn(5, &wire.Heartbeat{}, near+1, 2)
		if got := p.TakePostponed(near+1, near+1); len(got) != 1 {
			t.Errorf("%s: it kept %d messages of the large one's height", name, len(got))
		}
	}
}

func TestAPostponedMessageIsTakenOnceWhileItsHeightIsOpen(t *testing.T) {
	var p peers.Peer
	for height := range uint64(4) {
		p.Postpone(&wire.Heartbeat{}, 3+height, 2)
	}
	if got := []int{len(p.TakePostponed(4, 5)), len(p.TakePostponed(3, 5)), len(p.TakePostponed(5, 6))}; !slices.Equal(got, []int{2, 0, 1}) {
		t.Errorf("it gave %v messages", got)
	}
}

func TestHelpIsAskedOfANearValidatorThatKeepsUp(t *testing.T) {
	n := chaintest.New(5)
	env, host := hosttest.New(t, n, n.Validators[0].Key)
	table := peers.NewTable(env)
	far := table.Add(wire.Contact{Key: n.Validators[1].Key, Region: "far"})
	late, near := table.Add(wire.Contact{Key: n.Validators[2].Key}), table.Add(wire.Contact{Key: n.Validators[3].Key})
	table.Add(wire.Contact{Key: n.Validators[4].Key}) // It falls silent.
	follower := table.Add(wire.Contact{Key: chain.PublicKey{1}})
	validators := peers.NewValidators(env, table, func(index int) bool { return index != late.Index() })
	host.Time = host.Time.Add(time.Minute)
	for _, p := range []*peers.Peer{far, late, near, follower} {
		p.Heard(host.Now())
	}
	for _, want := range []*peers.Peer{near, far} {
		validators.Refresh()
		for range 20 {
			if got := validators.PickNeighbour(); got != want {
				t.Fatalf("it picked validator %d, not %d", got.Index(), want.Index())
			}
		}
		table.Remove(near)
	}
}
