// Package replica is one node's behaviour: how consensus, streams, posts and
// sync work together. It opens no socket or file, reads no clock and starts no
// goroutine, so the simulator runs exactly the code that a node does.
//
// A [Replica] is level-triggered. Its inputs record facts, and at most answer or
// relay a message. [Replica.Advance] looks at all the facts and does whatever
// they allow, so no order of arrival can make it miss a step. It writes to disk
// in place, so "durable before it is sent" is just the order of two lines.
//
// What every node does is in these files, and the rest starts from validator.go
// or follower.go:
//
//	height.go, early.go  the streams and decisions of heights that are not yet committed
//	blobs.go             their bytes, in memory and on their way to the disk
//	commit.go            the one way forward
//	posts.go             taking posts on
//	peers.go             sessions, and their rations
//	feeding.go           passing each height on to followers
//	sync.go, serving.go  catching up, and helping others to
//	status.go            what the node says of itself
package replica

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/cargo"
	"github.com/barge-chain/barge/internal/protocol/catchup"
	"github.com/barge-chain/barge/internal/protocol/feed"
	"github.com/barge-chain/barge/internal/protocol/pool"
	"github.com/barge-chain/barge/internal/protocol/rota"
	"github.com/barge-chain/barge/internal/storage/store"
	"github.com/barge-chain/barge/internal/storage/wal"
)

// idleTick is the longest sleep. Whatever is not urgent relies on it instead of a timer.
const idleTick = 250 * time.Millisecond

// longestTurn is how long Advance goes on committing before it lets messages and posts in.
const longestTurn = 50 * time.Millisecond

// Config is what a replica is made from.
type Config struct {
	Genesis *chain.Genesis
	Key     chain.PrivateKey // the replica is a validator if the genesis lists it
	Self    wire.Contact
	// Contacts is all the validators or, for a follower, any nodes to start from.
	Contacts []wire.Contact
	Store    *store.Store
	Log      *wal.Log // the signing record, with its Frames; followers need none
	Frames   [][]byte
	Archive  bool
	Keep     time.Duration
	Host     Host
	Logger   *slog.Logger
	Rand     *rand.Rand
}

// role is what differs between a validator and a follower.
type role interface {
	connected(*peer)
	disconnected(*peer)
	// receive takes the messages that only this role understands.
	receive(*peer, wire.Message) error
	// distrusts reports whether a re-proposal that another has passed on must not take the place of the proposer's own.
	distrusts(*wire.Seal) bool
	// streamed sees each verified statement of a stream, before it is kept.
	streamed(*peer, *height, chain.Statement)
	// decide works toward the current height's decision.
	decide()
	// committed sees each new block, and moved the tip after a run of them.
	committed(*chain.Header)
	moved(how arrival)
	// tend does what is left once nothing more can be committed.
	tend()

	// admits reports whether the network has room for a post.
	admits(ns chain.Namespace, blobs int) bool
	// rank adds the blobs that this role needs.
	rank(cargo.Ranks)
	// busy reports whether the uplink should be left to votes.
	busy() bool
	// lineage returns the nodes through which this one is fed, itself last.
	lineage() []chain.PublicKey
	// describe completes a status.
	describe(*Status)
}

// Replica is one node. All of its methods must be called on one goroutine.
type Replica struct {
	genesis *chain.Genesis
	self    wire.Contact
	host    Host
	store   *store.Store
	logger  *slog.Logger
	rand    *rand.Rand
	role    role

	tip       chain.Anchor
	tipProof  *chain.Proof // nil before the first block
	now, next *height      // the height being decided, and the one after it
	rota      *rota.Rota

	peers    []*peer
	byKey    map[chain.PublicKey]*peer
	children feed.Children
	hold     *cargo.Hold
	pool     *pool.Pool
	syncer   *catchup.Syncer
	server   syncServer
	caught   []uint64 // by validator, the last height at which it equivocated

	gained      uint64 // counts the arrivals of blobs, from peers and in posts
	fed, staged supply // as of the last look

	startedAt, committedAt, heartbeatAt time.Time
	receivedAt                          time.Time // when a blob last came from a peer
	resumedAt                           time.Time // when a commit last ended a long silence

	wake time.Time
	err  error // the first failure of the disk; nothing is done after it
}

// New restores a replica from its disk and starts dialing.
func New(c Config) (*Replica, error) {
	g := c.Genesis
	r := &Replica{
		genesis: g, self: c.Self, host: c.Host, store: c.Store, logger: c.Logger, rand: c.Rand,
		byKey: map[chain.PublicKey]*peer{}, hold: cargo.New(g), pool: pool.New(g),
		syncer: catchup.New(g, c.Archive, c.Keep), caught: make([]uint64, len(g.Validators)), startedAt: c.Host.Now(),
	}
	if r.anchor(); r.err != nil {
		return nil, r.err
	}
	if g.IndexOf(c.Key.Public()) < 0 {
		r.role = newFollower(r, c.Contacts)
		return r, nil
	}
	v, err := newValidator(r, c)
	if err != nil {
		return nil, err
	}
	r.role = v
	return r, nil
}

// Receive takes a message from a connected peer.
func (r *Replica) Receive(from chain.PublicKey, m wire.Message) {
	p := r.byKey[from]
	if p == nil || r.err != nil {
		return
	}
	p.heard = r.host.Now()
	if err := r.dispatch(p, m); err != nil {
		r.host.Ban(from, err)
	}
	r.hold.Trim(r.ranks)
}

// dispatch returns an error only for what no honest peer sends.
func (r *Replica) dispatch(p *peer, m wire.Message) error {
	switch m := m.(type) {
	case *wire.Open, *wire.Part, *wire.Seal:
		return r.onStream(p, m)
	case *wire.Quorum:
		if m.Proof.Certificate.Step == chain.Precommit {
			return r.onCommit(p, m.Proof)
		}
	case *wire.Blob:
		r.onBlob(m.Blob)
		return nil
	case *wire.Post:
		return r.onPost(p, m)
	case *wire.Follow:
		return r.onFollow(p, m)
	case *wire.SyncRequest:
		r.onSyncRequest(p, m)
		return nil
	case *wire.SyncReply:
		r.onSyncReply(p, m)
		return nil
	case *wire.Heartbeat:
		r.hint(p, m.Height)
		if !p.isValidator() {
			r.children.Heard(p.Key, m)
		}
		r.fed = supply{} // A child may have come near enough to be fed.
	}
	return r.role.receive(p, m)
}

// Advance does everything that has become possible. It must be called after
// any other method, and again by the time that it returns. An error means that
// the disk has failed, and the node must stop.
func (r *Replica) Advance() (wake time.Time, err error) {
	r.wake = r.host.Now().Add(idleTick)
	r.ok(r.store.Err())
	for began := r.host.Now(); r.err == nil; {
		r.role.decide()
		r.feedChildren()
		if !r.commitDecision() && !r.catchUp() {
			break
		}
		// A validator that is a quorum by itself, and behind its schedule, could go on for ever.
		if r.host.Now().Sub(began) > longestTurn {
			r.wake = r.host.Now()
			break
		}
	}
	for _, chore := range []func(){r.role.tend, r.sendHeartbeats, r.stageEarly, r.serveSync} {
		if r.err == nil {
			chore()
		}
	}
	return r.wake, r.err
}

func (r *Replica) isValidator() bool { return r.genesis.IndexOf(r.self.Key) >= 0 }

// reached reports whether a moment has come, and otherwise asks to be woken then.
func (r *Replica) reached(moment time.Time) bool {
	if !r.host.Now().Before(moment) {
		return true
	}
	if moment.Before(r.wake) {
		r.wake = moment
	}
	return false
}

// clockReached is [Replica.reached] for the wall clock.
func (r *Replica) clockReached(t chain.Time) bool {
	return r.reached(r.host.Now().Add(min(t.Sub(r.host.Clock()), 2*idleTick)))
}

// ok records a failure of the disk, and reports whether there has been none.
func (r *Replica) ok(err error) bool {
	if r.err == nil {
		r.err = err
	}
	return r.err == nil
}

func (r *Replica) notify(kind EventKind, hash chain.Hash) {
	r.host.Notify(Event{Kind: kind, Height: r.now.number, Round: r.now.streams.Round(), Hash: hash})
}
