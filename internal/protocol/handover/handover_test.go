package handover_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/forks"
	"github.com/barge-chain/barge/internal/protocol/handover"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/host/hosttest"
	"github.com/barge-chain/barge/internal/protocol/replica"
	"github.com/barge-chain/barge/internal/protocol/signer"
	"github.com/barge-chain/barge/internal/storage/charterdir"
	"github.com/barge-chain/barge/internal/storage/wal"
)

// follower is one that has only the genesis and some blocks, and a session with each of two peers.
type follower struct {
	*handover.Replica
	*hosttest.Host
	t            *testing.T
	genesis      *chain.Genesis
	honest, liar chain.PublicKey
	hungUp       []chain.PublicKey
}

func start(t *testing.T, n *chaintest.Network, blocks ...chain.Block) *follower {
	return startUnder(t, n, forks.Order{}, vfs.NewMem(), blocks...)
}

// startUnder is start for a follower that goes by an order, and has its charters on some disk.
func startUnder(t *testing.T, n *chaintest.Network, order forks.Order, disk vfs.FS, blocks ...chain.Block) *follower {
	own, key := &chaintest.Network{Charter: n.Copy().CharterAt(1)}, chaintest.Key("follower")
	for _, b := range blocks {
		if link, announces := b.Link(); announces {
			if _, err := own.Learn(link); err != nil {
				t.Fatal(err)
			}
		}
	}
	env, h := hosttest.New(t, own, key.Public(), blocks...)
	f := &follower{Host: h, t: t, genesis: own.Genesis, honest: chaintest.Key("honest").Public(), liar: chaintest.Key("liar").Public()}
	charters, err := charterdir.Open(disk, own.Genesis, "charters")
	if err != nil {
		t.Fatal(err)
	}
	f.Replica, err = handover.New(handover.Config{Config: replica.Config{
		Charter: own.Charter, Key: key, Ticket: n.Ticket("follower"), Self: env.Self, Contacts: []wire.Contact{{Key: f.honest}},
		Store: env.Store, Vault: signer.Keep(nil, nil), Host: hangups{h, &f.hungUp}, Logger: env.Logger, Rand: env.Rand,
		Fork: order, Tenure: replica.Tenure{Charters: charters},
	}})
	if err != nil {
		t.Fatal(err)
	}
	f.Connected(wire.Contact{Key: f.liar})
	f.Connected(wire.Contact{Key: f.honest})
	return f
}

func (f *follower) hears(from chain.PublicKey, m wire.Message) error {
	f.Receive(from, m)
	_, err := f.Advance()
	if f.FinishBackground(); err == nil {
		_, err = f.Advance()
	}
	return err
}

func (f *follower) mustHear(from chain.PublicKey, m wire.Message) {
	f.t.Helper()
	if err := f.hears(from, m); err != nil {
		f.t.Fatal(err)
	}
}

func count[M wire.Message](sent []wire.Message) (n int) {
	for _, m := range sent {
		if _, is := m.(M); is {
			n++
		}
	}
	return n
}

func standingOf(ch *chain.Charter, version uint64) *wire.Standing {
	return &wire.Standing{Charter: ch.ID, Newest: ch.Number, NewestID: ch.ID, Version: version}
}

func tipOf(blocks []chain.Block) chain.Anchor { return blocks[len(blocks)-1].Header().Anchor() }

func TestAClaimHoldsNobodyBackAndAnUnknownCharterBansNobody(t *testing.T) {
	first := chaintest.New(4)
	f := start(t, first)
	blocks, n := first.Amend(first.Anchor(), chaintest.ReplaceAll("a", "b"))
	commit := &wire.Quorum{Proof: n.Block(tipOf(blocks), "").Proof()}
	f.mustHear(f.liar, &wire.Standing{Charter: chain.Hash{1}, Newest: 1 << 40, Version: 1})
	f.mustHear(f.honest, standingOf(n.Charter, 1))
	f.mustHear(f.honest, commit)
	for tries := 0; count[*wire.CharterQuery](f.Take(f.honest)) == 0; tries++ {
		if tries == 2 {
			t.Fatal("only the liar is asked")
		}
		f.Time = f.Time.Add(time.Second)
		f.mustHear(f.honest, &wire.Heartbeat{})
	}
	f.mustHear(f.honest, &wire.Charters{Links: []chain.Link{n.Link()}})
	f.mustHear(f.honest, commit)
	if f.Charter().ID != n.ID || len(f.Banned) > 0 {
		t.Errorf("it is under charter %d, and has banned %v", f.Charter().Number, f.Banned)
	}
}

func TestAForgedLinkGetsItsSenderBannedAndAnUnaskedOneIsNotRead(t *testing.T) {
	first := chaintest.New(4)
	f := start(t, first)
	_, n := first.Amend(first.Anchor(), chaintest.ReplaceAll("a"))
	forged, certificate := n.Link(), *n.Link().Certificate
	certificate.Signatures = slices.Clone(certificate.Signatures)
	certificate.Signatures[0][0]++
	forged.Certificate = &certificate
	if f.mustHear(f.liar, &wire.Charters{Links: []chain.Link{forged}}); len(f.Banned) > 0 {
		t.Error("it checks what it has not asked for")
	}
	f.mustHear(f.liar, standingOf(n.Charter, 1))
	if f.mustHear(f.liar, &wire.Charters{Links: []chain.Link{forged}}); !slices.Equal(f.Banned, []chain.PublicKey{f.liar}) || f.genesis.NewestCharter().Number > 0 {
		t.Errorf("it has banned %v, and knows charter %d", f.Banned, f.genesis.NewestCharter().Number)
	}
}

func TestAPeerGetsOnlySoManyLinksAndGreetings(t *testing.T) {
	first := chaintest.New(4)
	blocks, n := first.Amend(first.Anchor(), chaintest.ReplaceAll("a"))
	f := start(t, first, blocks...)
	if sent := f.Take(f.liar); count[*wire.Standing](sent) != len(sent) {
		t.Errorf("a peer that lacks the charter is sent %T", sent[len(sent)-1])
	}
	for i := range uint64(100) {
		standing := standingOf(n.Charter, 1+i)
		standing.Replica = i
		f.mustHear(f.liar, standing)
		f.mustHear(f.liar, &wire.CharterQuery{})
		f.mustHear(f.liar, &wire.CharterQuery{After: 1 << 63})
	}
	sent := f.Take(f.liar)
	for what, n := range map[string]int{"links": count[*wire.Charters](sent), "greetings": count[*wire.Quorum](sent)} {
		if n == 0 || n > 10 {
			t.Errorf("it is sent %d %s", n, what)
		}
	}
}

func TestANodeStopsBeforeAVersionThatItDoesNotKnow(t *testing.T) {
	first := chaintest.New(4)
	blocks, n := first.Amend(first.Anchor(), func(m *chain.Motion) { m.Version, m.Release = chain.CurrentVersion+1, "v9.9" })
	n.Amend(tipOf(blocks), func(*chain.Motion) {})
	links := n.LinksAfter(0, wire.MaxLinks, wire.MaxLinkBytes)
	if _, err := chain.DecodeLink(links[len(links)-1].Append(nil)); err != nil {
		t.Errorf("it cannot read what it is sent: %v", err)
	}
	f := start(t, first)
	f.mustHear(f.honest, standingOf(n.NewestCharter(), 1))
	err := f.hears(f.honest, &wire.Charters{Links: links})
	if !errors.Is(err, chain.ErrNewerVersion) || !strings.Contains(err.Error(), "v9.9") {
		t.Errorf("got %v", err)
	}
}

func TestARivalOfRetiredKeysStopsANodeOnlyWithinTheirWindow(t *testing.T) {
	for _, since := range []int{10, 3 * chain.CharterDelay} {
		first := chaintest.New(4, func(p *chain.Params) { p.Retention.Duration = 10 * time.Second })
		rival := first.Block(first.Anchor(), "rival", chaintest.Blob([]byte("x")))
		first.Era = 5
		invented := first.Block(first.Anchor(), "")
		first.Era = 0
		blocks, n := first.Amend(first.Anchor(), chaintest.ReplaceAll("a"))
		for range since {
			blocks = append(blocks, n.Block(tipOf(blocks), ""))
		}
		f := start(t, first, blocks...)
		f.mustHear(f.liar, standingOf(n.Charter, 1))
		err := f.hears(f.liar, &wire.Quorum{Proof: rival.Proof()})
		if _, stops := errors.AsType[*forks.Evidence](err); stops != (since == 10) {
			t.Fatalf("%d blocks after their end: %v", since, err)
		} else if stops {
			continue
		}
		f.mustHear(f.liar, &wire.Quorum{Proof: invented.Proof()})
		if !f.Status().OnChosenBranch || !slices.ContainsFunc(f.Events, func(e host.Event) bool { return e.Kind == host.RetiredRival && e.Hash == rival.Hash() }) {
			t.Errorf("its status is %+v, or it has kept no evidence", f.Status())
		}
	}
}

// Blocks expire in order, so those of the short charter last as long as those of the long one before it.
func TestARivalOfRetiredKeysStopsANodeWhileAnEarlierAndLongerWindowLasts(t *testing.T) {
	first := chaintest.New(4, func(p *chain.Params) { p.Retention.Duration = 10 * time.Second })
	blocks, long := first.Amend(first.Anchor(), func(m *chain.Motion) { m.Retention.Duration = 24 * time.Hour })
	more, short := long.Amend(tipOf(blocks), func(m *chain.Motion) { m.Retention = first.Retention })
	blocks = append(blocks, more...)
	rival := short.Block(tipOf(blocks), "rival", chaintest.Blob([]byte("x")))
	later, n := short.Amend(tipOf(blocks), chaintest.ReplaceAll("a"))
	blocks = append(blocks, later...)
	for range 3 * chain.CharterDelay {
		blocks = append(blocks, n.Block(tipOf(blocks), ""))
	}
	if tip := tipOf(blocks); !short.HasExpiredBy(tip.Height, tip.Uptime) {
		t.Fatal("the short window has not passed")
	}
	f := start(t, first, blocks...)
	f.mustHear(f.liar, standingOf(n.Charter, 1))
	err := f.hears(f.liar, &wire.Quorum{Proof: rival.Proof()})
	if _, stops := errors.AsType[*forks.Evidence](err); !stops {
		t.Errorf("it goes on past a fork inside its window: %v", err)
	}
}

// The other branch's later commits name a charter that this node does not know, so only the link can show the fork.
func TestACharterOfAnotherBranchIsEvidenceOfAFork(t *testing.T) {
	first := chaintest.New(4)
	f := start(t, first, first.Block(first.Anchor(), ""))
	_, n := first.Amend(first.Anchor(), chaintest.ReplaceAll("a"))
	f.mustHear(f.honest, standingOf(n.Charter, 1))
	err := f.hears(f.honest, &wire.Charters{Links: []chain.Link{n.Link()}})
	if _, stops := errors.AsType[*forks.Evidence](err); !stops || f.genesis.NewestCharter().Number > 0 {
		t.Errorf("it knows charter %d: %v", f.genesis.NewestCharter().Number, err)
	}
}

// hangups notes whom a node hangs up on.
type hangups struct {
	*hosttest.Host
	keys *[]chain.PublicKey
}

func (h hangups) Hangup(key chain.PublicKey) { *h.keys = append(*h.keys, key) }

// On a fast link a follower that hung up at each standing would never get as far as the charters.
func TestAPeersFirstStandingIsNoReasonToHangUp(t *testing.T) {
	first := chaintest.New(4)
	blocks, n := first.Amend(first.Anchor(), chaintest.ReplaceAll("a"))
	for _, f := range []*follower{start(t, first), start(t, first, blocks...)} {
		f.mustHear(f.honest, &wire.Heartbeat{})
		f.mustHear(f.honest, standingOf(n.Charter, 1))
		if f.mustHear(f.honest, &wire.Heartbeat{}); len(f.hungUp) > 0 {
			t.Errorf("under charter %d it hangs up", f.Charter().Number)
		}
	}
}

func TestAnOrderBackToRetiredKeysStopsANodeOnlyWithinTheirWindow(t *testing.T) {
	for _, since := range []int{10, 3 * chain.CharterDelay} {
		first := chaintest.New(4, func(p *chain.Params) { p.Retention.Duration = 10 * time.Second })
		blocks, n := first.Amend(first.Anchor(), chaintest.ReplaceAll("a"))
		for range since {
			blocks = append(blocks, n.Block(tipOf(blocks), ""))
		}
		f := start(t, first, blocks...)
		f.mustHear(f.honest, standingOf(n.Charter, 1))
		f.mustHear(f.honest, &wire.Quorum{Proof: n.Block(tipOf(blocks), "").Proof()})
		err := f.hears(f.honest, &wire.Order{Order: first.SignOrder(first.OperatorKey, chain.Order{Era: 1, Hash: first.Hash()})})
		if _, obeys := errors.AsType[*forks.Superseded](err); obeys != (since == 10) || len(f.Banned) > 0 {
			t.Errorf("%d blocks after their end: %v, and it bans %v", since, err, f.Banned)
		}
	}
}

// startValidator starts the first validator of a network, which knows the charters of own.
func startValidator(t *testing.T, first, own *chaintest.Network, blocks ...chain.Block) *follower {
	env, h := hosttest.New(t, own, first.Keys[0].Public(), blocks...)
	log, frames, err := wal.OpenMirror(wal.MirrorConfig{FS: vfs.NewMem(), Paths: [2]string{"a", "b"}, Choose: signer.Newer(own.Genesis, "v000"), Serial: true})
	if err != nil {
		t.Fatal(err)
	}
	validator, err := handover.New(handover.Config{Nonce: func() chain.Hash { return chain.Hash{1} }, Config: replica.Config{
		Charter: own.Charter, Key: first.Keys[0], Self: env.Self, Store: env.Store, Vault: signer.Keep(log, frames, first.Keys[0]), Host: h, Logger: env.Logger, Rand: env.Rand,
	}})
	if err != nil {
		t.Fatal(err)
	}
	return &follower{Replica: validator, Host: h, t: t}
}

func TestAVoteThatOvertakesItsSendersCharterBansNobody(t *testing.T) {
	first := chaintest.New(4)
	blocks, n := first.Amend(first.Anchor(), chaintest.ReplaceAll("a", "b"))
	own := &chaintest.Network{Charter: first.Copy().CharterAt(1)}
	if _, err := own.Learn(n.Link()); err != nil {
		t.Fatal(err)
	}
	v, peer := startValidator(t, first, own, blocks[0]), first.Keys[1].Public()
	vote := &wire.Votes{Votes: []chain.Statement{n.SignStatement(n.Keys[1], chain.Position{Height: n.From, Step: chain.Pass}, chain.Hash{})}}
	v.Connected(wire.Contact{Key: peer})
	if v.mustHear(peer, vote); len(v.Banned) > 0 {
		t.Error("its sender is banned")
	}
	v.mustHear(peer, &wire.Standing{Charter: first.ID, Newest: 1, NewestID: n.ID, Version: 1})
	if v.mustHear(peer, vote); len(v.Banned) == 0 {
		t.Error("one that has stated the first charter is not banned for it")
	}
}

func TestAnEmptiedValidatorBansNobodyForAVoteOfACharterThatItHasLost(t *testing.T) {
	first := chaintest.New(4)
	own := &chaintest.Network{Charter: first.Copy().CharterAt(1)}
	_, n := first.Amend(first.Anchor(), chaintest.ReplaceAll("a", "b"))
	for height, bans := range map[uint64]bool{1: true, n.From: false} {
		v, peer := startValidator(t, first, own), first.Keys[1].Public()
		v.Connected(wire.Contact{Key: peer})
		v.mustHear(peer, &wire.Votes{Votes: []chain.Statement{n.SignStatement(n.Keys[1], chain.Position{Height: height, Step: chain.Pass}, chain.Hash{})}})
		if len(v.Banned) > 0 != bans {
			t.Errorf("after a vote of height %d it has banned %v", height, v.Banned)
		}
	}
}
