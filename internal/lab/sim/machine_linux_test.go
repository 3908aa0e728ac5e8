package sim

import (
	"cmp"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/lab/wan"
	"github.com/barge-chain/barge/internal/net/budget"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/host/hosttest"
	"github.com/barge-chain/barge/internal/protocol/replica"
	"github.com/barge-chain/barge/internal/protocol/signer"
	"github.com/barge-chain/barge/internal/storage/store"
	"github.com/barge-chain/barge/internal/storage/wal"
)

const (
	// socketTime is an estimate for each end of a message: half of what journal/transport.md measured for both.
	socketTime = 23 * time.Microsecond
	turnTime   = 500 * time.Microsecond // as in the node's loop
)

// machine is a [replica.Host] that never fails but, unlike a process, has no list of prices:
// its one core is busy for as long as the code really took, and every byte takes its link.
type machine struct {
	*fleet
	contact wire.Contact
	region  int
	store   *store.Store
	replica *replica.Replica

	chores []chore
	outbox []packet
	turnAt time.Duration
	// When each will next be free.
	core, uplink, downlink time.Duration
	reports                []replica.Event // of this turn
}

// chore is work for the core, and the account that it is charged to.
type chore struct {
	account string
	run     func()
}

type packet struct {
	account string
	frame   []byte
	to      *machine
}

func (m *machine) boot(key chain.PrivateKey) {
	disk := vfs.NewMem()
	m.store = must(store.Open(disk, storeDir, m.charter.Genesis, store.Options{SegmentBytes: 1 << 20}))
	log, _, err := wal.Open(disk, logPath)
	check(err)
	m.replica = must(replica.New(replica.Config{
		Charter: m.charter, Key: key, Self: m.contact, Store: m.store, Vault: signer.Keep(hosttest.ProvedLog{Log: log}, nil, key), Host: m,
		Logger: slog.New(slog.DiscardHandler), Rand: newDice(m.dice.Uint64(), 0).Rand,
	}))
	m.turnAt = never
}

func (m *machine) do(account string, run func()) {
	m.chores = append(m.chores, chore{account, run})
	m.turnBy(m.now)
}

func (m *machine) turnBy(at time.Duration) {
	if at = max(at, m.core); at < m.turnAt {
		m.turnAt = at
		m.after(at-m.now, func() {
			if m.turnAt == at {
				m.turn()
			}
		})
	}
}

// turn takes in what has piled up, lets the replica act, and sends what that gave.
func (m *machine) turn() {
	for m.core = m.now; len(m.chores) > 0 && m.core < m.now+turnTime; m.chores = m.chores[1:] {
		m.timed(m.chores[0])
		m.chores[0] = chore{}
	}
	var wake time.Time
	m.timed(chore{"other", func() { wake = must(m.replica.Advance()) }})
	for _, e := range m.reports {
		m.observe(e, m.core)
	}
	for _, p := range m.outbox {
		m.transmit(p)
	}
	if m.reports, m.outbox, m.turnAt = nil, nil, never; len(m.chores) > 0 {
		wake = m.Now()
	}
	m.turnBy(m.now + wake.Sub(m.Now()))
}

func (m *machine) timed(c chore) {
	began := threadTime()
	c.run()
	m.charge(c.account, threadTime()-began)
}

func (m *machine) charge(account string, d time.Duration) {
	m.totals[account+"-ms"] += d.Seconds() * 1000
	m.core += time.Duration(float64(d) * *slowdown)
}

// threadTime does not count what else the host runs, nor the garbage collector's own threads.
func threadTime() time.Duration {
	var t unix.Timespec
	check(unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t))
	return time.Duration(t.Nano())
}

// transmit queues a packet on the sender's link, and then on the receiver's.
func (m *machine) transmit(p packet) {
	size, to := wan.WithHeaders(len(p.frame)+recordBytes), p.to
	m.totals[p.account+"-msgs"]++
	m.totals[p.account+"-kB"] += float64(size) / 1000
	m.charge("sockets", socketTime)
	length, leaves := time.Duration(8*size)*time.Microsecond/time.Duration(*linkSpeed), max(m.uplink, m.core)
	m.uplink = leaves + length
	m.after(leaves+wan.RoundTrip(m.region, to.region)/2-m.now, func() {
		to.downlink = max(to.downlink, m.now) + length
		m.after(to.downlink-m.now, func() {
			to.do(p.account, func() {
				to.charge("sockets", socketTime)
				to.replica.Receive(m.contact.Key, must(m.limits.Decode(p.frame)))
			})
		})
	})
}

func (m *machine) Send(message wire.Message, to ...chain.PublicKey) {
	account, frame := "other", wire.Encode(message)
	switch message.(type) {
	case *wire.Votes:
		account = "votes"
	case *wire.Shard, *wire.Stripe, *wire.Piece, *wire.Blob:
		account = "blobs"
	}
	m.noteProposer(message, len(frame)*len(to))
	for _, key := range to {
		m.outbox = append(m.outbox, packet{account, frame, m.machines[m.charter.IndexOf(key)]})
	}
}

// noteProposer counts the bytes of blobs that leave or reach a proposer. It is the
// first to send a shard of a batch, and unless blobs are pulled nobody else is sent a blob or a piece.
func (m *machine) noteProposer(message wire.Message, bytes int) {
	kB := float64(bytes*len(m.machines)) / 1000 // The totals are divided among all validators.
	switch message := message.(type) {
	case *wire.Piece, *wire.Blob:
		m.totals["proposer-in-kB"] += kB
	case *wire.Shard:
		root := message.Label.Root
		if m.spreadBy[root] = cmp.Or(m.spreadBy[root], m); m.spreadBy[root] == m {
			m.totals["proposer-out-kB"] += kB
		}
	}
}

func (m *machine) Background(work func() (then func())) {
	m.chores = append(m.chores, chore{"other", func() {
		if then := work(); then != nil {
			then()
		}
	}})
}

func (m *machine) Now() time.Time                          { return m.charter.Time.Std().Add(m.now) }
func (m *machine) Clock() chain.Time                       { return chain.TimeOf(m.Now()) }
func (m *machine) Notify(e replica.Event)                  { m.reports = append(m.reports, e) }
func (m *machine) Dial(wire.Contact)                       {} // All are connected from the start.
func (m *machine) CanSend(wire.Kind, chain.PublicKey) bool { return true }
func (m *machine) SyncRoomAt() (at time.Time)              { return at }
func (*machine) HasLowDisk() bool                          { return false }
func (*machine) Prepay(chain.PublicKey) wire.Credit        { return budget.Unlimited }
func (m *machine) IsThrottled(chain.PublicKey) bool        { return false }
func (m *machine) Silence(chain.PublicKey) time.Duration   { return 0 }
func (m *machine) Hangup(chain.PublicKey)                  { panic("a validator hung up on another") }
func (m *machine) Ban(_ chain.PublicKey, why error)        { panic(why) }

func (*machine) DownlinkLoad() float64 { return 0 }

func (*machine) LinkSpeed() int { return 0 }

func (*machine) Downloaded() uint64 { return 0 }
