package sim

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"runtime/debug"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/lab/wan"
	"github.com/barge-chain/barge/internal/net/budget"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/host/hosttest"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
	"github.com/barge-chain/barge/internal/protocol/replica"
	"github.com/barge-chain/barge/internal/protocol/signer"
	"github.com/barge-chain/barge/internal/storage/wal"
)

// Opponent plays all the liars of an [Arena]. It sees everything as it happens.
type Opponent interface {
	// Sent sees each message of an honest validator once, before it leaves.
	Sent(from int, m wire.Message, to []chain.PublicKey)
	// Intercepts is asked about each copy, and takes it off the network by returning
	// true. It may put it back later with [Arena.Transmit].
	Intercepts(from, to int, m wire.Message) bool
	// Arrived sees each message that an honest validator receives.
	Arrived(from, to int, m wire.Message)
	// Claims returns the region, as an index of [wan.Regions], in which a liar tells a validator that it is.
	Claims(liar, validator int) int
	// Noticed sees each event of an honest validator.
	Noticed(validator int, e replica.Event)
}

// ArenaConfig describes an [Arena].
type ArenaConfig struct {
	Network  *chaintest.Network
	Liars    chain.Set
	Opponent Opponent
	Seed     uint64
	// BlobWeight is how many bytes of a link each byte of a blob takes, so that
	// small blobs, which are cheap to hash and keep, can stand in for large ones.
	BlobWeight int
	Spares     *Spares   // may be nil
	Trace      io.Writer // may be nil
}

// Arena is the simulator without its faults: honest validators that never fail, spread over
// the five regions of package wan on links of 100 Mbit/s, and liars that have no replica at all.
// The liars are everywhere at once, so their messages take bandwidth but travel no distance.
// It checks that the honest validators agree, sign nothing twice and do not ban each other.
type Arena struct {
	agenda
	config  ArenaConfig
	seats   []*seat
	dice    dice
	signed  map[claim]bool // without their digests
	sent    map[claim]bool
	commits map[uint64]chain.Hash
	stopped bool
	err     error
}

// seat is one validator of an arena. If it is honest, it is its replica's [replica.Host].
type seat struct {
	arena   *Arena
	index   int
	contact wire.Contact
	store   *arenaStore
	replica *replica.Replica // nil for a liar
	wake    time.Duration
	cut     []bool // by liar, whether the session is down
	// By liar, until when it counts as over its budget.
	throttled []time.Duration

	uplink, downlink pipe
	// When it will next be free. Small messages have a lane of their own, as in package p2p.
	smallUplink time.Duration
	syncRoom    time.Duration // when the uplink will have carried the sync replies
}

const (
	byteTime = 80 * time.Nanosecond // at 100 Mbit/s
	// smallBytes is what a message without blobs or a certificate takes of a link.
	smallBytes = 200
	// reactionTime is how long a replica gathers messages before it acts on them.
	reactionTime = 500 * time.Microsecond
	arenaBanTime = time.Minute
)

// NewArena returns an arena in which nothing has happened yet.
func NewArena(c ArenaConfig) *Arena {
	a := &Arena{config: c, dice: newDice(c.Seed, 1), signed: map[claim]bool{}, sent: map[claim]bool{}, commits: map[uint64]chain.Hash{}}
	for i, v := range c.Network.Validators {
		n := len(c.Network.Validators)
		newPipe := func() pipe { return pipe{agenda: &a.agenda, sessions: make([]fifo[*transfer], n)} }
		a.seats = append(a.seats, &seat{
			arena: a, index: i, wake: never, cut: make([]bool, n), throttled: make([]time.Duration, n), uplink: newPipe(), downlink: newPipe(),
			contact: wire.Contact{Key: v.Key, Name: v.Name, Region: wan.Regions[RegionOf(i)]},
		})
	}
	return a
}

// RegionOf returns where a validator of an arena is, as an index of [wan.Regions].
func RegionOf(validator int) int { return validator % len(wan.Regions) }

// Run starts the honest validators and plays until [Arena.Stop] or a broken rule, which it returns.
func (a *Arena) Run() (err error) {
	defer func() {
		if r := recover(); r != nil {
			a.fail("panic: %v\n%s", r, debug.Stack())
		}
		for _, s := range a.seats {
			if s.store != nil {
				a.err = errors.Join(a.err, a.config.Spares.giveBack(a.config.Network.Charter, s.store))
			}
		}
		err = a.err
	}()
	for _, s := range a.seats {
		if !a.config.Liars.Has(s.index) {
			s.boot()
		}
	}
	for !a.stopped && a.step(never) {
	}
	return nil
}

// Stop ends the run.
func (a *Arena) Stop() { a.stopped = true }

// Now returns the time since the genesis.
func (a *Arena) Now() time.Duration { return a.now }

// After calls f a while from now.
func (a *Arena) After(d time.Duration, f func()) { a.after(d, f) }

// Log adds a line to the trace, if one was asked for.
func (a *Arena) Log(format string, args ...any) {
	if a.config.Trace != nil {
		fmt.Fprintf(a.config.Trace, "%9.4f %s\n", a.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

// BlobBytes returns how many bytes of blobs, whole or coded, a message has.
func BlobBytes(m wire.Message) int { return blobBytes(m) }

// Describe puts a message on one line.
func Describe(m wire.Message) string { return describe(m) }

func (a *Arena) fail(format string, args ...any) {
	a.Log("FAILED: "+format, args...)
	a.err, a.stopped = errors.Join(a.err, fmt.Errorf("at %.3f s: %s", a.now.Seconds(), fmt.Sprintf(format, args...))), true
}

// Post hands a blob to an honest validator, as its client would.
func (a *Arena) Post(validator int, ns chain.Namespace, blob chain.Blob, done func(error)) {
	s := a.seats[validator]
	s.replica.Post(ns, []chain.Blob{blob}, func(_ []chain.Receipt, err error) { done(err) })
	s.wakeAt(a.now)
}

// PostSigned is [Arena.Post] by a client that has a key of its own.
func (a *Arena) PostSigned(validator int, signed chain.SignedPost, blob chain.Blob, done func(error)) {
	s := a.seats[validator]
	s.replica.Submit(pool.SignedRequest(must(a.config.Network.VerifyPost(signed)), []chain.Blob{blob}), func(_ []chain.Receipt, err error) { done(err) })
	s.wakeAt(a.now)
}

// Transmit puts a message on the network.
func (a *Arena) Transmit(from, to int, m wire.Message) {
	sender, receiver := a.seats[from], a.seats[to]
	if sender.cut[to] || receiver.cut[from] {
		return
	}
	var distance time.Duration
	if sender.replica != nil {
		distance = wan.RoundTrip(RegionOf(from), RegionOf(to)) / 2
	}
	deliver := func() {
		if !receiver.cut[from] {
			a.config.Opponent.Arrived(from, to, m)
			receiver.replica.Receive(sender.contact.Key, m)
			receiver.wakeAt(a.now + reactionTime)
		}
	}
	bulk := blobBytes(m) * a.config.BlobWeight
	if bulk == 0 {
		if sender.replica != nil {
			sender.smallUplink = max(sender.smallUplink, a.now) + byteTime*time.Duration(smallBytes+signatureBytes(m))
			distance += sender.smallUplink - a.now
		}
		if receiver.replica != nil {
			a.after(distance, deliver)
		}
		return
	}
	length := byteTime * time.Duration(wan.WithHeaders(bulk))
	if _, ok := m.(*wire.SyncReply); ok {
		sender.syncRoom = max(sender.syncRoom, a.now) + length
	}
	sender.uplink.carry(to, length, func() {
		if receiver.replica != nil {
			a.after(distance, func() { receiver.downlink.carry(from, length, deliver) })
		}
	})
}

// signatureBytes is what makes some messages without blobs much larger than the rest.
func signatureBytes(m wire.Message) int {
	count := len(wire.Statements(m))
	if q, ok := m.(*wire.Quorum); ok {
		count = len(q.Proof.Certificate.Signatures)
	} else if s, ok := m.(*wire.Seal); ok && s.Polka != nil {
		count = len(s.Polka.Signatures)
	}
	return count * len(chain.Signature{})
}

// Cut ends a liar's session with an honest validator, and opens a new one a while later.
func (a *Arena) Cut(liar, validator int, lasts time.Duration) {
	s := a.seats[validator]
	contact := s.sees(a.seats[liar])
	if s.cut[liar] {
		return
	}
	s.cut[liar] = true
	a.after(0, func() {
		s.replica.Disconnected(contact.Key)
		s.wakeAt(a.now)
	})
	a.after(lasts, func() {
		s.cut[liar] = false
		s.replica.Connected(contact)
		s.wakeAt(a.now)
	})
}

// Throttle has an honest validator take a liar to be over its budget for a while. The
// liar's messages still arrive at once, which leaves it every choice that a real one has.
func (a *Arena) Throttle(liar, validator int, lasts time.Duration) {
	s := a.seats[validator]
	s.throttled[liar] = a.now + lasts
	s.wakeAt(a.now)
}

// sees returns what another validator says of itself to this one.
func (s *seat) sees(other *seat) wire.Contact {
	contact := other.contact
	if c := s.arena.config; c.Liars.Has(other.index) {
		contact.Region = wan.Regions[c.Opponent.Claims(other.index, s.index)]
	}
	return contact
}

func (s *seat) boot() {
	a, g := s.arena, s.arena.config.Network
	s.store = a.config.Spares.take(g.Charter)
	log, _, err := wal.Open(vfs.NewMem(), logPath)
	check(err)
	logger := slog.New(slog.DiscardHandler)
	if a.config.Trace != nil {
		untimed := func(_ []string, attr slog.Attr) slog.Attr {
			if attr.Key == slog.TimeKey {
				return slog.Attr{}
			}
			return attr
		}
		logger = slog.New(slog.NewTextHandler(a.config.Trace, &slog.HandlerOptions{Level: slog.LevelWarn, ReplaceAttr: untimed})).With("node", s.contact.Name)
	}
	s.replica = must(replica.New(replica.Config{
		Charter: g.Charter, Key: g.Keys[s.index], Self: s.contact, Store: s.store.Store, Vault: signer.Keep(hosttest.ProvedLog{Log: log}, nil, g.Keys[s.index]), Host: s,
		Logger: logger, Rand: newDice(a.dice.Uint64(), 0).Rand,
	}))
	a.after(0, func() {
		for _, other := range a.seats {
			if other != s {
				s.replica.Connected(s.sees(other))
			}
		}
		s.wakeAt(a.now)
	})
}

func (s *seat) wakeAt(t time.Duration) {
	if t >= s.wake {
		return
	}
	s.wake = t
	s.arena.after(t-s.arena.now, func() {
		if s.wake == t {
			s.wake = never
			s.wakeAt(t + max(must(s.replica.Advance()).Sub(s.Now()), 100*time.Microsecond))
		}
	})
}

// Send checks the validator's own statements, and lets the opponent at each copy.
func (s *seat) Send(m wire.Message, to ...chain.PublicKey) {
	a := s.arena
	for _, statement := range wire.Statements(m) {
		if c := (claim{s.index, statement.Position, statement.Digest}); statement.Signer == s.index && !a.sent[c] {
			a.sent[c], c.digest = true, chain.Hash{}
			if a.signed[c] {
				a.fail("%s signed %s twice", s.contact.Name, statement.Position)
			}
			a.signed[c] = true
		}
	}
	a.config.Opponent.Sent(s.index, m, to)
	for _, key := range to {
		if i := a.config.Network.IndexOf(key); !a.config.Opponent.Intercepts(s.index, i, m) {
			a.Transmit(s.index, i, m)
		}
	}
}

// Notify checks that each height has one block.
func (s *seat) Notify(e replica.Event) {
	a := s.arena
	if e.Kind == replica.Committed {
		if first, ok := a.commits[e.Height]; ok && first != e.Hash {
			a.fail("the chain has forked at height %d", e.Height)
		}
		a.commits[e.Height] = e.Hash
	}
	if a.config.Trace != nil {
		a.Log("%s: %s %d/%d %s", s.contact.Name, e.Kind, e.Height, e.Round, short(e.Hash))
	}
	a.config.Opponent.Noticed(s.index, e)
}

// Ban cuts a liar off for a while.
func (s *seat) Ban(key chain.PublicKey, reason error) {
	a := s.arena
	if other := a.seats[a.config.Network.IndexOf(key)]; other.replica != nil {
		a.fail("%s banned %s, which is honest: %v", s.contact.Name, other.contact.Name, reason)
	} else {
		a.Log("%s bans %s: %v", s.contact.Name, other.contact.Name, reason)
		a.Cut(other.index, s.index, arenaBanTime)
	}
}

// Background takes no time.
func (s *seat) Background(work func() (then func())) {
	s.arena.after(0, func() {
		if then := work(); then != nil {
			then()
			s.wakeAt(s.arena.now)
		}
	})
}

func (s *seat) Now() time.Time    { return s.arena.config.Network.Time.Std().Add(s.arena.now) }
func (s *seat) Clock() chain.Time { return chain.TimeOf(s.Now()) }
func (s *seat) Dial(wire.Contact) {} // All are connected from the start.

// SyncRoomAt matters although nobody is far behind, since liars can show a commit to only some.
func (s *seat) CanSend(wire.Kind, chain.PublicKey) bool { return true }
func (s *seat) SyncRoomAt() time.Time                   { return s.Now().Add(s.syncRoom - s.arena.now) }

func (*seat) HasLowDisk() bool { return false }

// Prepay sets no limit, since an arena has no budgets.
func (*seat) Prepay(chain.PublicKey) wire.Credit { return budget.Unlimited }

// IsThrottled is true only of liars. See [Arena.Throttle].
func (s *seat) IsThrottled(key chain.PublicKey) bool {
	return s.arena.now < s.throttled[s.arena.config.Network.IndexOf(key)]
}

func (s *seat) Hangup(chain.PublicKey) { panic("a validator hung up on another") }

func (s *seat) Silence(chain.PublicKey) time.Duration { return 0 }

func (*seat) DownlinkLoad() float64 { return 0 }

func (*seat) LinkSpeed() int { return 0 }

func (*seat) Downloaded() uint64 { return 0 }
