package validator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/blobs/shard"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// useNetwork changes the genesis for one test.
func useNetwork(t *testing.T, adjust func(*chain.Params)) {
	usual := network
	network = chaintest.New(len(usual.Validators), adjust)
	t.Cleanup(func() { network = usual })
}

// arrival is a post that is offered to a proposer some time into its round, and whose bytes take some time more.
type arrival struct {
	at, takes time.Duration
	blobs     int
	namespace chain.Namespace
}

// propose runs the validator's round, and tells when it named how many blobs, and when it sealed how many.
func (r *rig) propose(arrivals ...arrival) (story string) {
	ingress := r.others[0]
	for now := time.Duration(0); now < 3*time.Second; now += 10 * ms {
		for i, a := range arrivals {
			var blobs []chain.Blob
			for j := range a.blobs {
				blobs = append(blobs, chaintest.Blob(fmt.Append(nil, i, j)))
			}
			if a.at == now {
				signed := network.SignPost(network.Keys[ingress], nil, pool.Refs(a.namespace, blobs), 0)
				r.hear(ingress, &wire.Offer{Posts: []wire.Offered{{Signed: signed}}})
			}
			for _, blob := range blobs {
				if a.at+a.takes == now {
					r.hear(ingress, &wire.Blob{Blob: blob})
				}
			}
		}
		if parts := sentTo[*wire.Part](r, ingress); parts != nil {
			named := 0
			for _, part := range parts {
				named += part.Row.Blobs
				if _, staged := r.env.Store.StagedRow(part.Row); !staged {
					r.t.Error("it has named a row that is not on its disk")
				}
			}
			story += fmt.Sprintf("%d at %v, ", named, now)
			if sentTo[*wire.Shard](r, ingress) == nil {
				r.t.Error("it has named blobs and not spread them")
			}
		}
		if seals := sentTo[*wire.Seal](r, ingress); seals != nil {
			r.must(network.ValidateHeader(r.heights.Tip(), seals[0].Header))
			return story + fmt.Sprintf("a seal of %d at %v", len(seals[0].Header.Blobs), now)
		}
		r.wait(10 * ms)
	}
	return story
}

func TestWhenAProposerNamesPostsAndSeals(t *testing.T) {
	steady := func(*chain.Params) {}
	eager := func(p *chain.Params) { p.Pace = chain.Eager }
	large := func(p *chain.Params) { p.MaxBlobs = 12 }
	shares := func(p *chain.Params) {
		p.FirstRegistry = p.FirstRegistry.With(chain.Registration{Name: "other", Writers: []chain.PublicKey{writer.Public()}, Share: chain.BlobPerSecond})
		unshared := chain.Registration{Name: "spare"}
		for _, v := range p.Validators {
			unshared.Writers = append(unshared.Writers, v.Key)
		}
		p.FirstRegistry = p.FirstRegistry.With(unshared)
	}
	reserved := func(p *chain.Params) {
		shares(p)
		registration, _ := p.FirstRegistry.Lookup("spare")
		registration.Name, registration.Share = "rollup", chain.BlobPerSecond
		p.FirstRegistry = p.FirstRegistry.With(registration)
	}
	noShares := func(p *chain.Params) { shares(p); p.FirstRegistry = p.FirstRegistry.Without("other") }
	for name, c := range map[string]struct {
		network  func(*chain.Params)
		arrivals []arrival
		want     string
	}{
		"no posts":                       {steady, nil, "a seal of 0 at 1.25s"},
		"a full block":                   {steady, []arrival{{100 * ms, 0, 6, "a"}}, "6 at 100ms, a seal of 6 at 1s"},
		"a block with room stays open":   {steady, []arrival{{100 * ms, 0, 1, "a"}, {900 * ms, 0, 1, "a"}}, "1 at 500ms, 1 at 900ms, a seal of 2 at 1.25s"},
		"the last batch fills it":        {steady, []arrival{{500 * ms, 0, 1, "a"}, {850 * ms, 0, 5, "a"}}, "1 at 500ms, 5 at 850ms, a seal of 6 at 1s"},
		"a late batch fills a large one": {large, []arrival{{500 * ms, 0, 11, "a"}, {850 * ms, 0, 1, "a"}}, "11 at 500ms, 1 at 850ms, a seal of 12 at 1s"},
		"there is no hurry":              {steady, []arrival{{550 * ms, 0, 1, "a"}, {650 * ms, 0, 1, "a"}, {750 * ms, 0, 1, "a"}}, "1 at 550ms, 2 at 800ms, a seal of 3 at 1.25s"},
		"the tick is far off":            {steady, []arrival{{100 * ms, 0, 1, "a"}, {200 * ms, 0, 1, "a"}, {300 * ms, 0, 1, "a"}}, "3 at 500ms, a seal of 3 at 1.25s"},
		"there is near the seal":         {steady, []arrival{{1100 * ms, 0, 1, "a"}, {1110 * ms, 0, 1, "a"}}, "1 at 1.1s, 1 at 1.16s, a seal of 2 at 1.25s"},
		"one comes just before a seal":   {steady, []arrival{{1200 * ms, 0, 1, "a"}, {1210 * ms, 0, 1, "a"}}, "1 at 1.2s, 1 at 1.25s, a seal of 2 at 1.25s"},
		"bytes that are late":            {steady, []arrival{{1200 * ms, 100 * ms, 1, "a"}}, "a seal of 0 at 1.25s"},
		"batches of a large block":       {large, []arrival{{100 * ms, 0, 7, "a"}, {110 * ms, 0, 4, "a"}, {120 * ms, 0, 1, "a"}}, "7 at 100ms, 5 at 120ms, a seal of 12 at 1s"},
		"a share could still claim it":   {shares, []arrival{{100 * ms, 0, 6, "spare"}}, "6 at 1.25s, a seal of 6 at 1.25s"},
		"and a slot of the commons":      {shares, []arrival{{100 * ms, 0, 6, "a"}}, "6 at 750ms, a seal of 6 at 1s"},
		"a post within its share":        {reserved, []arrival{{100 * ms, 0, 1, "rollup"}}, "1 at 100ms, a seal of 1 at 1.25s"},
		"nobody has a share":             {noShares, []arrival{{100 * ms, 0, 6, "spare"}}, "6 at 100ms, a seal of 6 at 1s"},
		"and they fill it late":          {noShares, []arrival{{1100 * ms, 0, 6, "spare"}}, "6 at 1.1s, a seal of 6 at 1.1s"},
		"eager":                          {eager, []arrival{{500 * ms, 0, 1, "a"}}, "1 at 500ms, a seal of 1 at 500ms"},
		"eager, and more is coming":      {eager, []arrival{{400 * ms, 200 * ms, 1, "a"}, {500 * ms, 0, 1, "a"}}, "1 at 500ms, 1 at 600ms, a seal of 2 at 600ms"},
		"eager, and it does not come":    {eager, []arrival{{400 * ms, time.Hour, 1, "a"}, {500 * ms, 0, 1, "a"}}, "1 at 500ms, a seal of 1 at 750ms"},
	} {
		t.Run(name, func(t *testing.T) {
			useNetwork(t, c.network)
			if got := newRig(t, proposerOf(1, 0)).propose(c.arrivals...); got != c.want {
				t.Errorf("got %q, want %q", got, c.want)
			}
		})
	}
}

func TestAProposerSpreadsTheBlobsOfABlockThatItProposesAgain(t *testing.T) {
	r, blob := newRig(t, proposerOf(1, 1)), chaintest.Blob([]byte("locked"))
	r.open()
	h := r.header(blob.Ref("a"))
	r.seal(h, nil)
	r.hear(r.others[0], rowOf(blob))
	r.vote(0, chain.Prevote, h.Hash(), r.others[:4]...)
	r.vote(1, chain.Open, chain.Hash{}, r.others...)
	r.wait(timing.ReportsTimeout(1))
	if len(sentTo[*wire.Seal](r, r.others...)) != 6 || len(sentTo[*wire.Shard](r, r.others...)) != 6 {
		t.Error("it did not propose the block, or did not spread its blob")
	}
}

func TestAWholeRowIsTakenOnlyIfItIsNeeded(t *testing.T) {
	r, named, junk := newRig(t, bystander()), chaintest.Blob([]byte("named")), chaintest.Blob([]byte("junk"))
	r.open()
	r.seal(r.header(named.Ref("a")), nil)
	for _, blob := range []chain.Blob{junk, named} {
		r.hear(r.others[0], rowOf(blob))
	}
	if !r.inventory.Holds(r.header(named.Ref("a"))) || r.inventory.Holds(r.header(junk.Ref("a"))) {
		t.Fail()
	}
}

func TestRequestsAndTheirAnswersReachThePartsThatTheyAreFor(t *testing.T) {
	r, blob := newRig(t, bystander()), chaintest.Blob([]byte("held"))
	asker, ingress := r.others[0], r.others[1]
	r.supply.inventory.ReceiveRow(rowOf(blob).Row)
	stripe := &wire.Stripe{Piece: *firstStripe(blob)}
	stripe.For = asker
	r.hear(ingress, stripe)
	for _, form := range []wire.Form{wire.Relayed, wire.Whole, wire.Striped} {
		r.hear(asker, &wire.Want{Commitment: blob.Commitment(), Form: form, Ingress: ingress})
	}
	r.hear(asker, &wire.WantRow{Row: rowOf(blob).Row.Ref(), Pieces: shard.ForRepair(network.Charter).Places(r.env.Index)})
	pieces := sentTo[*wire.Piece](r, asker)
	if !slices.EqualFunc(pieces, []wire.Form{wire.Relayed, wire.Coded}, func(m *wire.Piece, form wire.Form) bool { return m.Form == form }) {
		t.Errorf("it sent the pieces %v", pieces)
	}
	if len(sentTo[*wire.Blob](r, asker)) != 2 || sentTo[*wire.Stripe](r, r.others...) != nil {
		t.Error("one who was offered nothing should get a whole blob in place of stripes")
	}
}

// moveFar has a validator connect again from another region.
func (r *rig) moveFar(validator int) {
	r.disconnect(validator)
	r.Connected(r.table.Add(wire.Contact{Key: keyOf(validator), Region: "far"}))
}

func TestAChainThatMakesUpLostTimeWaitsForNewsToReachAFarValidator(t *testing.T) {
	for _, c := range []struct {
		far, live bool
		want      string
	}{{true, true, "a seal of 0 at 170ms"}, {true, false, "a seal of 0 at 0s"}, {false, true, "a seal of 0 at 0s"}} {
		r := newRig(t, proposerOf(1+maxLead, 0))
		if c.far {
			r.moveFar(r.others[1])
		}
		if r.wait(8 * time.Second); c.live {
			r.peer(r.others[1]).Heard(r.env.Now())
		}
		for range maxLead {
			r.commit(r.header())
		}
		if got := r.propose(); got != c.want {
			t.Errorf("%+v: got %q", c, got)
		}
	}
}

func firstStripe(blob chain.Blob) *wire.Piece {
	root, fragments := shard.ForStripes(blob.Size()).Split(blob)
	return &wire.Piece{Commitment: blob.Commitment(), Form: wire.Relayed, Root: root, Fragment: fragments[0]}
}

func TestTheNextProposerCollectsAFarIngressesStripesOnceTheCurrentBlockIsSealed(t *testing.T) {
	r, blob := newRig(t, proposerOf(2, 0)), chaintest.Blob([]byte("far"))
	ingress, relay := r.except(proposerOf(1, 0))[0], r.except(proposerOf(1, 0))[1]
	r.moveFar(ingress)
	r.hear(ingress, &wire.Offer{Posts: []wire.Offered{{Signed: network.Post(0, blob.Ref("a")).Signed()}}})
	r.seal(r.header(), nil)
	if r.hear(relay, firstStripe(blob)); len(sentTo[*wire.Want](r, ingress)) != 1 || len(r.events(host.Fetched)) != 1 {
		t.Fail()
	}
}

func TestStripesAreDroppedAsBlocksAreCommitted(t *testing.T) {
	r, blob := newRig(t, bystander()), chaintest.Blob([]byte("old"))
	stripe := &wire.Stripe{Piece: *firstStripe(blob)}
	stripe.For = r.others[0]
	r.hear(r.others[1], stripe)
	for range 3 {
		r.commit(r.header())
	}
	if r.hear(r.others[0], &wire.Want{Commitment: blob.Commitment(), Form: wire.Relayed, Ingress: r.others[1]}); sentTo[*wire.Piece](r, r.others[0]) != nil {
		t.Fail()
	}
}

func TestAShardThatCameBeforeItsRoundIsRelayedInIt(t *testing.T) {
	proposer, r := newRig(t, proposerOf(1, 1)), newRig(t, bystander())
	blob := chaintest.Blob([]byte("early"))
	proposer.inventory.ReceiveRow(rowOf(blob).Row)
	proposer.openQuorum(1)
	proposer.supply.spreader.Deal(proposer.heights.Current(), rowOf(blob).Row)
	r.hear(proposer.env.Index, sentTo[*wire.Shard](proposer, bystander())[0])
	before := sentTo[*wire.Shard](r, r.others...)
	if r.openQuorum(1); before != nil || len(sentTo[*wire.Shard](r, r.others...)) != 5 {
		t.Fail()
	}
}

func TestAProposerGoesOnFetchingWhileItsDiskWrites(t *testing.T) {
	r := newRig(t, proposerOf(1, 0))
	r.diskHangs = true
	if story := r.propose(arrival{0, 0, 2, "a"}, arrival{300 * ms, 0, 1, "b"}); story != "" {
		t.Fatalf("with nothing on its disk it signed %s", story)
	}
	spread := slices.DeleteFunc(slices.Clone(r.host.Events), func(e host.Event) bool { return e.Kind != host.Spread })
	r.diskHangs = false
	if story := r.propose(); len(spread) != 3 || story != "3 at 10ms, a seal of 3 at 10ms" {
		t.Errorf("it spread %d blobs while it waited, and then signed %s", len(spread), story)
	}
}

func TestOnAnOverloadedNetworkOnlyAFullBatchLeavesBeforeTheSeal(t *testing.T) {
	r := newRig(t, proposerOf(1, 0))
	r.slowDown()
	if got := r.propose(arrival{100 * ms, 0, 1, "a"}); got != "1 at 1.25s, a seal of 1 at 1.25s" {
		t.Errorf("got %q", got)
	}
}

// The parent is dated a second after our clock, and 1.25 s after its commit the tick of its child has not come.
func TestAClockThatIsBehindKeepsNoBlockOpenBeyondItsTick(t *testing.T) {
	r := newRig(t, proposerOf(2, 0))
	r.commitNow(r.header())
	if got := r.propose(); got != "a seal of 0 at 2s" {
		t.Errorf("got %q", got)
	}
}

func TestOnlyTheFirstRoundsProposerLingersAsLongAsTheNetworkIsSlow(t *testing.T) {
	for round, want := range []time.Duration{4 * timing.Linger, timing.ReportsTimeout(1) + timing.FetchTimeout(1)} {
		r := newRig(t, proposerOf(1, round))
		r.slowDown()
		r.openQuorum(round)
		if got := r.proposer.lingerEnds().Sub(r.proposer.lingeringSince); got != want {
			t.Errorf("in round %d it lingers for %v", round, got)
		}
	}
}

func TestARowIsAnEighthOfWhatTheNetworkCarries(t *testing.T) {
	useNetwork(t, func(p *chain.Params) { p.MaxBlobs = 240 })
	if got := newRig(t, proposerOf(1, 0)).proposer.rowBytes(); got != 6*chain.MaxBlobSize {
		t.Errorf("a row has %d bytes", got)
	}
}

func TestWhenTheNextProposerSpreadsPostsAheadOfItsHeight(t *testing.T) {
	usual := func(*chain.Params) {}
	shares := func(p *chain.Params) {
		p.FirstRegistry = p.FirstRegistry.With(chain.Registration{Name: "other", Writers: []chain.PublicKey{writer.Public()}, Share: chain.BlobPerSecond})
		p.FirstRegistry = p.FirstRegistry.With(chain.Registration{Name: "a", Writers: []chain.PublicKey{p.Validators[0].Key}})
	}
	for name, c := range map[string]struct {
		network func(*chain.Params)
		late    time.Duration // the time from the current block's seal
		lacking bool          // that block's blob
		posts   int
		want    int
	}{
		"its block is nearly due":       {usual, 750 * ms, false, 6, 6},
		"it is not":                     {usual, 740 * ms, false, 6, 0},
		"the current block is not here": {usual, 750 * ms, true, 6, 0},
		"a share could claim the slots": {shares, 1100 * ms, false, 6, 0},
		"one batch follows another":     {usual, 1100 * ms, false, 2, 1},
	} {
		t.Run(name, func(t *testing.T) {
			useNetwork(t, c.network)
			r, current := newRig(t, proposerOf(2, 0)), chaintest.Blob([]byte("current"))
			if !c.lacking {
				r.inventory.ReceiveRow(chaintest.Row("b", current))
			}
			r.seal(r.header(current.Ref("b")), nil)
			r.wait(c.late)
			var offered []wire.Offered
			for i := range c.posts {
				blob := chaintest.Blob([]byte{byte(i)})
				r.inventory.ReceiveRow(rowOf(blob).Row)
				if offered = append(offered, wire.Offered{Signed: network.Post(0, blob.Ref("a")).Signed()}); c.posts < network.MaxBlobs || i == c.posts-1 {
					r.hear(r.others[0], &wire.Offer{Posts: offered})
				}
			}
			if got := len(r.events(host.Spread)); got != c.want {
				t.Errorf("it has spread %d blobs", got)
			}
		})
	}
}

func TestAHeaderCountsAThrottledValidatorAsHeardOnlyIfItHasSignedTheCommit(t *testing.T) {
	r := newRig(t, proposerOf(2, 0))
	last := r.others[5] // It does not sign the commit.
	r.commit(r.header())
	r.vote(0, chain.Open, chain.Hash{}, last)
	for _, throttled := range []bool{false, true} {
		r.host.Throttled = map[chain.PublicKey]bool{keyOf(last): throttled, keyOf(r.others[0]): throttled, keyOf(r.others[1]): throttled, keyOf(r.env.Index): throttled}
		if heard := r.proposer.heard(); heard.Has(last) == throttled || !heard.Has(r.others[0]) || !heard.Has(r.env.Index) {
			t.Errorf("throttled: %t; it has heard %v", throttled, slices.Collect(heard.All()))
		}
	}
	if delete(r.host.Throttled, keyOf(r.others[1])); r.proposer.heard().Has(r.others[0]) {
		t.Error("it has heard a throttled signer, although the others are a quorum")
	}
}

// The clock may step back between the decision to seal and the seal, which waits for the disk.
func TestAHeaderIsNeverDatedEarlierThanThePaceAllows(t *testing.T) {
	r := newRig(t, proposerOf(1, 0))
	if header := r.proposer.draft(nil, nil); header.Time != network.Earliest(r.heights.Tip(), 0) {
		t.Errorf("it is dated %v after the genesis", header.Time.Sub(network.Time))
	}
}

func TestABlockThatIsDueTakesNoMorePostsWhileItWaitsForTheDisk(t *testing.T) {
	r := newRig(t, proposerOf(1, 0))
	r.diskHangs = true
	r.propose(arrival{0, 0, 2, "a"}, arrival{1300 * ms, 0, 1, "b"})
	r.diskHangs = false
	if story := r.propose(); story != "2 at 10ms, a seal of 2 at 10ms" {
		t.Errorf("it signed %s", story)
	}
}

func TestAFarValidatorIsHeardWhileItsVoteOnAYoungBlockMayBeOnItsWay(t *testing.T) {
	useNetwork(t, func(p *chain.Params) { p.Pace, p.MaxBlobs = chain.Eager, 256 })
	r := newRig(t, proposerOf(3, 0))
	far := r.others[5] // It signs no commit.
	r.moveFar(far)
	r.vote(0, chain.Open, chain.Hash{}, far)
	r.commit(r.header())
	if r.commit(r.header()); !r.proposer.heard().Has(far) {
		t.Error("its vote on the block before does not count")
	}
	if r.commit(r.header()); r.proposer.heard().Has(far) {
		t.Error("it is heard after two blocks without its vote")
	}
}

func TestAFarValidatorIsHeardOnAQuickChainOfSmallBlocks(t *testing.T) {
	useNetwork(t, func(p *chain.Params) { p.Pace, p.MaxBlobs = chain.Eager, 48 })
	r := newRig(t, proposerOf(3, 0))
	far := r.others[5]
	r.moveFar(far)
	r.vote(0, chain.Open, chain.Hash{}, far)
	r.commit(r.header())
	if r.commit(r.header()); !r.proposer.heard().Has(far) {
		t.Error("its vote on the block before does not count")
	}
}
