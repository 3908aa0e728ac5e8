package blobs_test

import (
	"slices"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/blobs/blobstest"
	"github.com/barge-chain/barge/internal/protocol/proposers"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// dialNet has 15 relays, of which ten rebuild a full row.
var dialNet = chaintest.New(16, func(p *chain.Params) { p.MaxBlobs = 60 })

func newDealer(t *testing.T) *node {
	return newNodeOf(t, dialNet, proposers.New(dialNet.Charter).Order(1).Proposer(0))
}

func (n *node) dealTo(row *chain.Row) (relays []int) {
	n.spreader.Deal(n.Heights.Current(), row)
	n.Host.FinishBackground()
	_, relays = blobstest.Take[*wire.Shard](n.Node)
	return relays
}

func TestFullRowsAreDealtToJustEnoughRelaysInRotationUntilOneValidatorIsShort(t *testing.T) {
	n, dealt := newDealer(t), map[int]int{}
	for serial := range 7 {
		relays := n.dealTo(fullRow(serial))
		if len(relays) != 11 {
			t.Fatalf("row %d went to %v", serial, relays)
		}
		for _, relay := range relays {
			dealt[relay]++
		}
	}
	for relay, count := range dealt {
		if count < 5 || count > 6 || relay == n.Heights.Next().Proposer() {
			t.Errorf("relay %d has had %d of 7 rows", relay, count)
		}
	}
	if relays := n.dealTo(rowOf(blob)); len(relays) != 15 {
		t.Errorf("a small row went to %v", relays)
	}
	n.spreader.OnShort(&wire.Short{Height: 3})
	blobstest.ExpectSent[*wire.Shard](n.Node)
	n.spreader.OnShort(&wire.Short{Height: 1})
	n.spreader.OnShort(&wire.Short{Height: 1})
	if _, rest := blobstest.Take[*wire.Shard](n.Node); len(rest) != 7*4 || len(n.dealTo(fullRow(7))) != 15 {
		t.Errorf("it has dealt the rest to %v, or still spares relays", rest)
	}
}

func TestRelaysThatAreGoneAreNotCountedOn(t *testing.T) {
	for gone, want := range map[int]int{2: 11, 5: 10} {
		n := newDealer(t)
		for _, p := range slices.Clone(n.Validators.All()[:gone]) {
			n.Disconnect(p.Index())
		}
		if relays := n.dealTo(fullRow(0)); len(relays) != want {
			t.Errorf("with %d gone a row went to %v", gone, relays)
		}
	}
}

func TestAValidatorSaysOnceThatItIsShortEvenIfLiarsKeepShardsComing(t *testing.T) {
	proposer := proposers.New(wideNet.Charter).Order(1).Proposer(0)
	for name, c := range map[string]struct{ relays, dribbled, reports int }{
		"enough have come": {4, 0, 0}, "none has come since": {3, 0, 6}, "those of other rows keep coming": {3, 9, 6},
	} {
		s := newWideScene(t)
		hear := func(row *chain.Row, relays ...int) {
			shards := dealtOn(wideNet, 1, 0, row, truly)
			for _, relay := range relays {
				s.Must(s.onShard(relay, shards[relay]))
			}
		}
		hear(fullRow(0), s.others[:c.relays]...)
		s.Wait(timing.Delay(0))
		s.tend()
		blobstest.ExpectSent[*wire.Short](s.Node)
		for serial := range 9 {
			if serial < c.dribbled {
				hear(rowOf(sized(serial, 4)), except(proposer, s.Env.Index)[0])
			}
			s.Wait(timing.Delay(0))
			s.tend()
		}
		if reports, _ := blobstest.Take[*wire.Short](s.Node); len(reports) != c.reports {
			t.Errorf("%s: it has sent %d reports", name, len(reports))
		}
	}
}

func TestThePauseGrowsWhileValidatorsStayShortAndShrinksWhenTheyDoNot(t *testing.T) {
	n, serial := newDealer(t), 0
	isSparing := func() bool {
		serial++
		return len(n.dealTo(rowOf(append(fullRow(0).Blobs()[:5:5], sized(serial+9, chain.MaxBlobSize))...))) <= 11
	}
	commit := func(count int) {
		for range count {
			n.Commit("a")
		}
		n.tend()
	}
	for _, c := range []struct{ calm, pause int }{{0, 8}, {0, 32}, {64, 32}, {128, 8}} {
		commit(c.calm)
		n.spreader.OnShort(&wire.Short{Height: n.Heights.Current().Number()})
		if commit(c.pause - 1); isSparing() {
			t.Fatalf("%+v: the pause was shorter", c)
		}
		if commit(1); !isSparing() {
			t.Fatalf("%+v: the pause was longer", c)
		}
	}
}
