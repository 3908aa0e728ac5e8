package replica_test

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/catchup"
	"github.com/barge-chain/barge/internal/protocol/forks"
	"github.com/barge-chain/barge/internal/protocol/host/hosttest"
	"github.com/barge-chain/barge/internal/protocol/replica"
	"github.com/barge-chain/barge/internal/storage/durable"
	"github.com/barge-chain/barge/internal/storage/store"
)

// soloNetwork has one validator, and a window of 20 blocks.
var soloNetwork = chaintest.New(1, func(p *chain.Params) { p.Retention.Duration = 17 * time.Second }) // With its margin the window lasts 20 blocks.

// lone is a follower whose one contact is that validator. The test plays it, and answers sync from its store.
type lone struct {
	*replica.Replica
	t         *testing.T
	host      *hosttest.Host
	disk      vfs.FS
	own, peer *store.Store
	upstream  wire.Contact
}

func newLone(t *testing.T) *lone {
	env, host := hosttest.New(t, soloNetwork, soloNetwork.Validators[0].Key)
	l := &lone{t: t, host: host, disk: vfs.NewMem(), peer: env.Store, upstream: wire.Contact{Key: env.Self.Key, Name: "v000"}}
	l.start()
	return l
}

func (l *lone) must(err error) {
	l.t.Helper()
	if err != nil {
		l.t.Fatal(err)
	}
}

func (l *lone) start() {
	own, err := store.Open(l.disk, "store", soloNetwork.Genesis, store.Options{})
	l.must(err)
	l.t.Cleanup(func() { own.Close() })
	key := chaintest.Key("f000")
	l.own, l.host.Work = own, nil
	l.Replica, err = replica.New(replica.Config{
		Charter: soloNetwork.Charter, Key: key, Self: wire.Contact{Key: key.Public()}, Contacts: []wire.Contact{l.upstream},
		Store: own, Host: l.host, Logger: slog.New(slog.DiscardHandler), Rand: rand.New(rand.NewPCG(1, 2)),
	})
	l.must(err)
	_, err = l.Advance()
	l.must(err)
	l.Connected(l.upstream)
}

// advance runs the follower and its background work until it has nothing to do, or has stopped.
func (l *lone) advance() error {
	for {
		if _, err := l.Advance(); err != nil || !l.host.RunBackground() {
			return err
		}
	}
}

func (l *lone) wait(d time.Duration) {
	l.t.Helper()
	l.host.Time = l.host.Time.Add(d)
	l.must(l.advance())
}

func (l *lone) hear(m wire.Message) {
	l.t.Helper()
	l.Receive(l.upstream.Key, m)
	l.wait(0)
}

// grow adds empty blocks to the validator's chain, moves the clock to the date of the last, and returns its commit.
func (l *lone) grow(count int) *wire.Quorum {
	var b chain.Block
	for range count {
		b = soloNetwork.Block(l.peer.Bounds().Tip, "")
		l.must(l.peer.Commit(b))
	}
	l.host.Time = max(l.host.Time, b.Header().Time)
	return &wire.Quorum{Proof: b.Proof()}
}

// serve answers the requests for sync that have been sent, and returns them.
func (l *lone) serve() (requests []*wire.SyncRequest, err error) {
	for _, m := range l.host.Take(l.upstream.Key) {
		if request, ok := m.(*wire.SyncRequest); ok {
			requests = append(requests, request)
			l.Receive(l.upstream.Key, catchup.Serve(l.peer, request))
		}
	}
	return requests, l.advance()
}

// catchUp answers requests until there are no more, or the follower has stopped.
func (l *lone) catchUp() error {
	for {
		if requests, err := l.serve(); err != nil || len(requests) == 0 {
			return err
		}
	}
}

// join has the validator accept the follower as its child.
func (l *lone) join() {
	l.hear(&wire.Heartbeat{Lineage: []chain.PublicKey{l.upstream.Key}})
	l.hear(&wire.FollowReply{Accepted: true})
}

func (l *lone) count(kind replica.EventKind) int {
	return len(slices.DeleteFunc(slices.Clone(l.host.Events), func(e replica.Event) bool { return e.Kind != kind }))
}

func (l *lone) wantStatus(state replica.State, reason string) {
	l.t.Helper()
	if s := l.Status(); s.State != state || !regexp.MustCompile("^"+reason+"$").MatchString(s.Reason) {
		l.t.Errorf("it is %s (%s), not %s (%s)", s.State, s.Reason, state, reason)
	}
}

// With a block a second, a block is stale after 4 s.
func TestANodeIsLiveOnlyWhileItCommitsFreshBlocks(t *testing.T) {
	const stale, ms = 4 * time.Second, time.Millisecond
	l := newLone(t)
	l.wait(stale - ms)
	l.wantStatus(replica.Syncing, "just started.*block")
	l.wait(ms)
	l.wantStatus(replica.Stalled, "no block has been committed lately.*; no upstream feeds this follower")

	l = newLone(t)
	l.hear(l.grow(1))
	l.wantStatus(replica.Live, "")
	l.wait(stale)
	l.wantStatus(replica.Live, "")
	l.wait(ms)
	l.join()
	l.wantStatus(replica.Stalled, "no block has been committed lately.*Z")

	late := l.grow(1)
	l.host.Time = late.Proof.Header.Time.Add(stale + soloNetwork.ClockBound.Duration)
	l.hear(late)
	l.wantStatus(replica.Live, "")
	l.wait(ms)
	l.wantStatus(replica.Stalled, "the latest block is 5s old.*clock")

	l.hear(l.grow(5))
	l.wantStatus(replica.Syncing, "5 heights behind")
}

func TestANodeThatCrossesExpiredHeightsSaysSo(t *testing.T) {
	l := newLone(t)
	l.hear(l.grow(100))
	_, err := l.serve()
	l.must(err)
	l.wantStatus(replica.Syncing, "checking headers.*; 78 are left")
	if l.must(l.catchUp()); l.Status().Height != 100 || l.count(replica.FastForwarded) != 1 {
		t.Errorf("it fast-forwarded %d times: %+v", l.count(replica.FastForwarded), l.Status())
	}
}

func TestHeadersThatLeadToAnotherBranchStopANode(t *testing.T) {
	l := newLone(t)
	h := soloNetwork.Header(soloNetwork.Anchor(), "")
	h.Time++
	l.hear(&wire.Quorum{Proof: soloNetwork.Commit(soloNetwork.Extend(soloNetwork.Anchor(), *h)).Proof()})
	l.hear(l.grow(100))
	if _, forked := errors.AsType[*forks.Evidence](l.catchUp()); !forked || l.Status().Height != 1 || l.count(replica.FastForwarded) > 0 {
		t.Errorf("it went on: %+v", l.Status())
	}
}

func TestABlockThatCannotBeWrittenIsNotReported(t *testing.T) {
	for name, deliver := range map[string]func(*lone){
		"by the stream": func(l *lone) { l.Receive(l.upstream.Key, l.grow(1)) },
		"by sync":       func(l *lone) { l.hear(l.grow(2)) },
	} {
		l := newLone(t)
		deliver(l)
		l.must(l.own.Close())
		if err := l.catchUp(); !errors.Is(err, store.ErrClosed) || l.count(replica.Committed)+l.count(replica.Synced) > 0 {
			t.Errorf("%s: it reported %v, and says %v", name, l.host.Events, err)
		}
	}
}

func TestANodeThatRebuildsItsIndexSaysWhatItWaitsFor(t *testing.T) {
	l := newLone(t)
	l.hear(l.grow(100))
	l.must(errors.Join(l.catchUp(), l.own.Close(), store.DiscardIndex(l.disk, "store"), l.disk.RemoveAll("store/headers")))
	l.start()
	l.wantStatus(replica.Syncing, "rebuilding its index")
	l.wait(0)
	l.wantStatus(replica.Syncing, "rebuilding its index; no peer has shown that it has header 78")
	l.hear(l.grow(1))
	if l.must(l.catchUp()); l.count(replica.Rebuilt) != 1 || l.Status().Height < 100 {
		t.Errorf("it has not finished: %+v", l.Status())
	}
}

// The peer has only the header whose copy is damaged, as it may if it is rebuilding too.
func TestARebuildGoesBackToItsOwnCopiesAfterAPeerHasBridgedAGap(t *testing.T) {
	const damaged, tip = 3*1024 - 1, 3*1024 + 100 // The first ends the third file of headers.
	l := newLone(t)
	var blocks []chain.Block
	for at := soloNetwork.Anchor(); at.Height < tip; at = blocks[at.Height].Header().Anchor() {
		blocks = append(blocks, soloNetwork.Block(at, ""))
	}
	l.must(errors.Join(l.own.Commit(blocks...), l.own.Prune(), l.own.Close(), store.DiscardIndex(l.disk, "store")))
	names, err := l.disk.List("store/headers")
	l.must(err)
	path, header := "store/headers/"+slices.Max(names), blocks[damaged-1].Header()
	data, err := durable.ReadFile(l.disk, path)
	l.must(err)
	data[len(data)-20] ^= 1
	file, err := durable.Replace(l.disk, path, data)
	l.must(err)
	l.must(file.Close())

	l.start()
	l.host.Time = blocks[tip-1].Header().Time
	l.hear(&wire.Quorum{Proof: blocks[tip-1].Proof()})
	l.wantStatus(replica.Syncing, "rebuilding its index.*")
	for _, m := range l.host.Take(l.upstream.Key) {
		if request, ok := m.(*wire.SyncRequest); ok {
			l.hear(&wire.SyncReply{ID: request.ID, Headers: chaintest.Outlines([]*chain.Header{header}), Withholds: true})
		}
	}
	if l.wait(0); l.count(replica.Rebuilt) != 1 || l.Status().Height != tip {
		t.Errorf("it has not finished: %+v", l.Status())
	}
}

func TestANodeFetchesARegistryThatItHasLostAndThenDropsThoseWhomItRevokes(t *testing.T) {
	l, revoked := newLone(t), wire.Contact{Key: chain.PublicKey{1}}
	document := chaintest.Blob(soloNetwork.SignRegistry(soloNetwork.OperatorKey, soloNetwork.FirstRegistry.Revoking(revoked.Key)).Append(nil))
	l.must(l.peer.Commit(soloNetwork.Block(soloNetwork.Anchor(), chain.RegistryNamespace, document)))
	l.hear(l.grow(100)) // The block with the registry has expired.
	l.must(l.catchUp())
	l.Connected(revoked)
	l.wantStatus(replica.Syncing, replica.LacksRegistry)
	l.wait(time.Second)
	if !slices.ContainsFunc(l.host.Take(l.upstream.Key), func(m wire.Message) bool { _, ok := m.(*wire.Want); return ok }) || l.count(replica.RegistryChanged) > 0 {
		t.Fatal("it has not asked for the registry")
	}
	l.hear(&wire.Blob{Blob: document})
	if l.wantStatus(replica.Live, ""); l.Status().Peers != 1 {
		t.Error("the revoked follower is still a peer")
	}
	if l.Connected(revoked); l.Status().Peers != 1 || l.count(replica.RegistryChanged) != 1 {
		t.Errorf("it has %d peers, and reported %d changes", l.Status().Peers, l.count(replica.RegistryChanged))
	}
}

func TestANodeThatIsBehindDropsThoseWhomTheRegistryOfAKnownCommitRevokes(t *testing.T) {
	l, revoked := newLone(t), wire.Contact{Key: chain.PublicKey{1}}
	revoking := func(key chain.PublicKey) chain.Blob {
		return chaintest.Blob(soloNetwork.SignRegistry(soloNetwork.OperatorKey, soloNetwork.FirstRegistry.Revoking(key)).Append(nil))
	}
	document := revoking(revoked.Key)
	l.must(l.peer.Commit(soloNetwork.Block(soloNetwork.Anchor(), chain.RegistryNamespace, document)))
	l.Connected(revoked)
	l.hear(l.grow(15))
	l.wait(time.Second)
	asks := func() bool {
		return slices.ContainsFunc(l.host.Take(l.upstream.Key), func(m wire.Message) bool { _, ok := m.(*wire.Want); return ok })
	}
	if !asks() {
		t.Fatal("it has not asked for the registry")
	}
	if l.hear(&wire.Blob{Blob: revoking(l.upstream.Key)}); l.Status().Admitting.Sequence != soloNetwork.FirstRegistry.Sequence {
		t.Fatal("it has taken a registry that no commit names")
	}
	l.hear(&wire.Blob{Blob: document})
	if s := l.Status(); s.Height > 0 || s.Peers != 1 || !s.Admitting.IsRevoked(revoked.Key) || s.Registry.IsRevoked(revoked.Key) {
		t.Errorf("it should have dropped the follower, and still judge blocks by the first registry: %+v", s)
	}
	l.Connected(revoked)
	if l.wait(time.Second); l.Status().Peers != 1 || asks() {
		t.Errorf("it has %d peers, or goes on asking", l.Status().Peers)
	}
}

// The registry may change faster than a node that is behind can fetch it, or all who have it may be gone.
func TestANodeThatLacksALaterRegistryStillServesTheBlocksThatItHas(t *testing.T) {
	l, lawful := newLone(t), wire.Contact{Key: chain.PublicKey{2}}
	document := chaintest.Blob(soloNetwork.SignRegistry(soloNetwork.OperatorKey, soloNetwork.FirstRegistry.Revoking(chain.PublicKey{1})).Append(nil))
	next := l.grow(1)
	l.must(l.peer.Commit(soloNetwork.Block(l.peer.Bounds().Tip, chain.RegistryNamespace, document)))
	l.hear(l.grow(100))
	l.join()
	tip := l.Status().Height
	l.Connected(lawful)
	l.Receive(lawful.Key, &wire.Follow{Feed: true, Height: tip})
	l.Receive(lawful.Key, &wire.SyncRequest{ID: 1, From: tip + 1, Count: 1})
	l.hear(next)
	if !slices.ContainsFunc(l.host.Take(lawful.Key), func(m wire.Message) bool {
		reply, isReply := m.(*wire.SyncReply)
		return isReply && len(reply.Blocks) > 0
	}) {
		t.Errorf("at height %d it has not served block %d", l.Status().Height, tip+1)
	}
}

// audience is a follower that the chain revokes, and a lawful one. Both are children of a node that has only its key.
type audience struct {
	*lone
	revoked, lawful wire.Contact
	document        chain.Blob
}

func newAudience(t *testing.T) audience {
	a := audience{lone: newLone(t), revoked: wire.Contact{Key: chain.PublicKey{1}}, lawful: wire.Contact{Key: chain.PublicKey{2}}}
	a.document = chaintest.Blob(soloNetwork.SignRegistry(soloNetwork.OperatorKey, soloNetwork.FirstRegistry.Revoking(a.revoked.Key)).Append(nil))
	return a
}

func (a audience) revoke() {
	a.must(a.peer.Commit(soloNetwork.Block(a.peer.Bounds().Tip, chain.RegistryNamespace, a.document)))
}

func (a audience) gather() {
	a.wait(3 * time.Second) // A node that has just fetched a block takes no child.
	a.join()
	for _, c := range []wire.Contact{a.revoked, a.lawful} {
		a.Connected(c)
		a.Receive(c.Key, &wire.Follow{Feed: true, Height: a.Status().Height})
	}
}

// ask has a follower ask for blocks, and returns the reply.
func (a audience) ask(c wire.Contact, from uint64) *wire.SyncReply {
	a.Receive(c.Key, &wire.SyncRequest{ID: 1, From: from, Count: 10})
	a.wait(0)
	for _, m := range a.host.Take(c.Key) {
		if reply, ok := m.(*wire.SyncReply); ok {
			return reply
		}
	}
	return &wire.SyncReply{}
}

// fedUpTo returns the highest commit that has been passed on to a follower.
func (a audience) fedUpTo(c wire.Contact) (height uint64) {
	for _, m := range a.host.Take(c.Key) {
		if commit, ok := m.(*wire.Quorum); ok {
			height = max(height, commit.Proof.Header.Height)
		}
	}
	return height
}

func TestANodeThatHasSkippedARevocationSendsFollowersNoLaterBlockUntilItHasTheRegistry(t *testing.T) {
	a := newAudience(t)
	a.revoke()
	a.hear(a.grow(99))
	a.must(a.catchUp())
	a.gather()
	if a.hear(a.grow(1)); a.Status().Height != 101 || a.fedUpTo(a.revoked) > 100 {
		t.Errorf("at height %d it has fed the revoked follower", a.Status().Height)
	}
	for _, from := range []uint64{1, 95} {
		if reply := a.ask(a.revoked, from); len(reply.Blocks) > 0 || reply.Pruned || !reply.Withholds {
			t.Errorf("from %d on it has served %d blocks, or has not said that it withholds them", from, len(reply.Blocks))
		}
	}
	a.hear(&wire.Blob{Blob: a.document})
	if a.hear(a.grow(1)); a.fedUpTo(a.lawful) != 102 || len(a.ask(a.lawful, 95).Blocks) != 8 {
		t.Error("with the registry it does not serve the lawful follower")
	}
}

// No peer sends the registry of the blocks to which it jumps, since that has been replaced.
func TestANodeThatHasJumpedServesItsBlocksByALaterRegistry(t *testing.T) {
	a := newAudience(t)
	a.revoke()
	a.grow(99)
	first, err := chain.DecodeRegistry(a.document.Bytes())
	a.must(err)
	a.document = chaintest.Blob(soloNetwork.SignRegistry(soloNetwork.OperatorKey, first.Revoking(chain.PublicKey{3})).Append(nil))
	a.revoke()
	a.hear(a.grow(chain.RegistryDelay))
	for range 5 {
		for _, m := range a.host.Take(a.upstream.Key) {
			if request, ok := m.(*wire.SyncRequest); ok && a.Status().Height == 0 { // Only the block to which it jumps ever comes.
				reply := catchup.Serve(a.peer, request)
				reply.Blocks = reply.Blocks[:min(1, len(reply.Blocks))]
				a.hear(reply)
			}
		}
	}
	a.Connected(a.lawful)
	a.Connected(a.revoked)
	tip := a.Status().Height
	if reply := a.ask(a.revoked, tip); tip == 0 || tip > 100 || !reply.Withholds {
		t.Fatalf("at height %d it has served %d blocks without any registry", tip, len(reply.Blocks))
	}
	a.hear(&wire.Blob{Blob: a.document})
	if len(a.ask(a.lawful, tip).Blocks) == 0 || len(a.ask(a.revoked, tip).Blocks) > 0 {
		t.Errorf("it does not serve block %d to just the lawful follower", tip)
	}
}

func TestBlocksThatAreFetchedTogetherWithARevocationAreNotPassedOnToThatFollower(t *testing.T) {
	a := newAudience(t)
	a.hear(a.grow(15)) // From these it learns that many blocks fit in a reply.
	a.must(a.catchUp())
	a.gather()
	a.revoke()
	const inForce = 16 + chain.RegistryDelay
	a.grow(chain.RegistryDelay)
	a.hear(&wire.Heartbeat{Height: inForce, Lineage: []chain.PublicKey{a.upstream.Key}})
	a.wait(time.Second)
	a.must(a.catchUp())
	if fed := a.fedUpTo(a.revoked); a.Status().Height != inForce || fed != inForce-1 {
		t.Errorf("at height %d it has fed the revoked follower up to %d", a.Status().Height, fed)
	}
}

func TestAFollowerReportsItsUpstreamOnceAndLosesItWithTheSession(t *testing.T) {
	l := newLone(t)
	l.join()
	if l.wait(0); l.Status().Upstream != "v000" || l.count(replica.UpstreamChanged) != 1 {
		t.Errorf("it reported %d changes: %+v", l.count(replica.UpstreamChanged), l.Status())
	}
	l.Disconnected(l.upstream.Key)
	if l.wait(0); l.Status().Upstream != "" || l.count(replica.UpstreamChanged) != 1 {
		t.Errorf("it reported %d changes: %+v", l.count(replica.UpstreamChanged), l.Status())
	}
}

func TestAFollowerMovesToALaterRoundOnlyWithItsUpstream(t *testing.T) {
	l, other := newLone(t), wire.Contact{Key: chain.PublicKey{1}}
	l.join()
	l.Connected(other)
	for _, c := range []struct {
		from                    wire.Contact
		height                  uint64
		round, reaches, streams int
	}{{other, 1, 3, 0, 0}, {l.upstream, 1, 3, 3, 1}, {l.upstream, 1, 2, 3, 2}, {l.upstream, 2, 9, 3, 3}} {
		at := chain.Position{Height: c.height, Round: c.round, Step: chain.Open}
		l.Receive(c.from.Key, &wire.Open{Statement: soloNetwork.SignStatement(soloNetwork.Keys[0], at, chain.Hash{})})
		if s := l.Status(); s.Round != c.reaches || s.Streams != c.streams {
			t.Errorf("%+v: it is in round %d, with %d streams", c, s.Round, s.Streams)
		}
	}
}

func TestAFollowerLeavesAnUpstreamForBlocksThatItHadToFetchOnlyOnceItHasCaughtUp(t *testing.T) {
	l := newLone(t)
	l.join()
	fetch := func(blocks int, upstream string) {
		t.Helper()
		l.grow(blocks)
		l.host.Time = l.host.Time.Add(2 * time.Second)
		l.hear(&wire.Heartbeat{Height: l.peer.Bounds().Tip.Height, Lineage: []chain.PublicKey{l.upstream.Key}})
		l.wait(time.Second / 4)
		if l.must(l.catchUp()); l.Status().Upstream != upstream || l.Status().Height != l.peer.Bounds().Tip.Height {
			t.Fatalf("%+v", l.Status())
		}
	}
	fetch(1, "v000")
	sixth := soloNetwork.Block(l.peer.Bounds().Tip, "")
	for sixth.Header().Height < 6 {
		sixth = soloNetwork.Block(sixth.Header().Anchor(), "")
	}
	l.Receive(l.upstream.Key, &wire.Quorum{Proof: sixth.Proof()})
	fetch(1, "v000")
	fetch(1, "v000")
	fetch(3, "v000")
	fetch(1, "")
}

func TestEachCommitIsAnnouncedAtOnce(t *testing.T) {
	l := newLone(t)
	commit := l.grow(1)
	l.wait(0)
	clear(l.host.Sent)
	l.hear(commit)
	if !slices.ContainsFunc(l.host.Take(l.upstream.Key), func(m wire.Message) bool { beat, ok := m.(*wire.Heartbeat); return ok && beat.Height == 1 }) {
		t.Error("there was no heartbeat")
	}
}
