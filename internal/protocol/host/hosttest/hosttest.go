// Package hosttest gives one part of the protocol a world of its own, for tests.
package hosttest

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/budget"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/timing"
	"github.com/barge-chain/barge/internal/storage/charterdir"
	"github.com/barge-chain/barge/internal/storage/store"
	"github.com/barge-chain/barge/internal/storage/wal"
)

// Host records what it is asked to do. Its time moves only when the test sets it.
type Host struct {
	Load      float64   // of the downlink
	SyncRoom  time.Time // when the uplink has room to spare
	Time      chain.Time
	Sent      map[chain.PublicKey][]wire.Message
	Banned    []chain.PublicKey
	Throttled map[chain.PublicKey]bool // is for the test to set
	Budgets   *budget.Budgets
	Full      map[chain.PublicKey]bool // likewise: the peers whose queues have no room
	Events    []host.Event
	Work      []func() (then func()) // for the background
}

// New returns the Env of the node that has a key, with some blocks in its store, and the Host behind it.
func New(t testing.TB, n *chaintest.Network, key chain.PublicKey, blocks ...chain.Block) (*host.Env, *Host) {
	s, err := store.Open(vfs.NewMem(), "store", n.Genesis, store.Options{})
	if err == nil {
		t.Cleanup(func() { s.Close() })
		err = s.Commit(blocks...)
	}
	if err != nil {
		t.Fatal(err)
	}
	h := &Host{Time: n.Time, Sent: map[chain.PublicKey][]wire.Message{}}
	return &host.Env{
		Charters: new(charterdir.Dir),
		Host:     h, Alarm: timing.NewAlarm(h), Charter: n.Charter, Self: wire.Contact{Key: key}, Index: n.IndexOf(key),
		Store: s, Logger: slog.New(slog.DiscardHandler), Rand: rand.New(rand.NewPCG(1, 2)),
	}, h
}

// Now returns Time.
func (h *Host) Now() time.Time { return h.Time.Std() }

// Clock returns Time.
func (h *Host) Clock() chain.Time { return h.Time }

// Send adds to Sent.
func (h *Host) Send(m wire.Message, to ...chain.PublicKey) {
	for _, key := range to {
		h.Sent[key] = append(h.Sent[key], m)
	}
}

// CanSend looks in Full.
func (h *Host) CanSend(_ wire.Kind, to chain.PublicKey) bool { return !h.Full[to] }

// Prepay asks Budgets, if a test has set it.
func (h *Host) Prepay(key chain.PublicKey) wire.Credit {
	if h.Budgets == nil {
		return budget.Unlimited
	}
	return h.Budgets.Prepay(h.Now(), key)
}

// IsThrottled looks in Throttled.
func (h *Host) IsThrottled(key chain.PublicKey) bool { return h.Throttled[key] }

// Silence says that every peer is heard.
func (*Host) Silence(chain.PublicKey) time.Duration { return 0 }

// DownlinkLoad returns Load.
func (h *Host) DownlinkLoad() float64 { return h.Load }

// LinkSpeed sets no limit.
func (*Host) LinkSpeed() int { return 0 }

// Downloaded returns zero.
func (*Host) Downloaded() uint64 { return 0 }

// Dial does nothing.
func (*Host) Dial(wire.Contact) {}

// Hangup does nothing.
func (*Host) Hangup(chain.PublicKey) {}

// Ban adds to Banned.
func (h *Host) Ban(key chain.PublicKey, _ error) { h.Banned = append(h.Banned, key) }

// Take returns what a peer has been sent, and removes it from Sent.
func (h *Host) Take(key chain.PublicKey) []wire.Message {
	defer delete(h.Sent, key)
	return h.Sent[key]
}

// Background adds to Work.
func (h *Host) Background(work func() (then func())) { h.Work = append(h.Work, work) }

// RunBackground does the oldest Work, and reports whether there was any.
func (h *Host) RunBackground() bool {
	if len(h.Work) == 0 {
		return false
	}
	work := h.Work[0]
	h.Work = h.Work[1:]
	if then := work(); then != nil {
		then()
	}
	return true
}

// FinishBackground does all the Work, and any that follows from it.
func (h *Host) FinishBackground() {
	for h.RunBackground() {
	}
}

// Notify adds to Events.
func (h *Host) Notify(e host.Event) { h.Events = append(h.Events, e) }

// HasLowDisk is false: the disk always has room.
func (*Host) HasLowDisk() bool { return false }

// SyncRoomAt returns SyncRoom.
func (h *Host) SyncRoomAt() time.Time { return h.SyncRoom }

// ProvedLog is a signing log in one file, on a machine that is never rebooted or put back.
type ProvedLog struct{ *wal.Log }

// Proved reports true.
func (ProvedLog) Proved() bool { return true }

// Prove does nothing.
func (ProvedLog) Prove() error { return nil }

// KeepNote does nothing.
func (ProvedLog) KeepNote() error { return nil }

// WasPutBack reports false.
func (ProvedLog) WasPutBack() bool { return false }

// Note returns nil.
func (ProvedLog) Note() []byte { return nil }

// SetNote does nothing.
func (ProvedLog) SetNote([]byte) {}
