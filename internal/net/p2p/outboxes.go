package p2p

import (
	"iter"
	"slices"
	"sync/atomic"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/limit"
	"github.com/barge-chain/barge/internal/net/wire"
)

// Outboxes decides what a node sends when: it is the [Outbox] of each session, their common bound, and the pacer that they share.
// It has no socket, goroutine or clock of its own, so the simulator runs the same code as a [Network].
type Outboxes struct {
	pacer  *pacer
	queued atomic.Int64 // bytes in all outboxes, counting a shared frame once
}

// NewOutboxes returns those of a link that carries at least so many bytes a second, or any number if that is 0.
// They call wake, which must not call back, to ask for a call of [Outboxes.GiveTurns].
func NewOutboxes(bytesPerSecond int, now func() time.Time, wake func()) *Outboxes {
	return &Outboxes{pacer: newPacer(bytesPerSecond, now, wake)}
}

// Add returns the outbox of a new session. It calls wake, which must not call back, to ask for a call of [Outbox.Fill].
func (all *Outboxes) Add(wake func()) *Outbox { return newOutbox(all.pacer, wake) }

// GiveTurns wakes the outboxes whose bulk may leave now. It returns how soon it must be called again, or 0 if nobody waits.
func (all *Outboxes) GiveTurns() time.Duration { return all.pacer.giveTurns() }

// NewFrame prepares a message. It must be passed to [Outboxes.Send].
func (all *Outboxes) NewFrame(m wire.Message) *Frame {
	return newFrame(m, all.pacer.tip.Load(), &all.queued)
}

// Send queues a frame in some outboxes, and returns those that have no room for it. Call [Outboxes.Shed] afterwards.
func (all *Outboxes) Send(f *Frame, room Room, to ...*Outbox) (full []*Outbox) {
	for _, o := range to {
		if !o.push(f, room) {
			full = append(full, o)
		}
	}
	all.pacer.noteQueued((len(to)-len(full))*f.size, f.class == syncing)
	f.release()
	return full
}

// Invites is [Room.Invites] for an outbox that is about to get some more bytes of that lane.
func (all *Outboxes) Invites(room Room, o *Outbox, kind wire.Kind, coming int) bool {
	return room.Invites(kind, o.queuedIn(laneOf(kind))+coming, int(all.queued.Load())+coming)
}

// Committed tells the pacing of sync how fast the chain grows, and ends the use of the block's shards.
func (all *Outboxes) Committed(h *chain.Header) {
	all.pacer.noteCommitted(h.Blobs)
	all.pacer.tip.Store(h.Height)
}

// SyncRoomAt returns when the uplink will have carried the sync replies that have been sent, if their peers read them.
func (all *Outboxes) SyncRoomAt() time.Time { return all.pacer.queuedUntil() }

// DownlinkLoad returns how full the downlink has been in the last moments, given all the bytes that have arrived. It takes that to be as fast as the uplink.
func (all *Outboxes) DownlinkLoad(received uint64) float64 {
	p := all.pacer
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.downlink.at(p.now(), received, p.gauge.speed())
}

// LinkSpeed returns how many bytes the uplink carries in a second, by its setting or as measured, or 0 for any number.
func (all *Outboxes) LinkSpeed() int {
	p := all.pacer
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.gauge.speed()
}

// Shed drops what waits in some outboxes until all fit their common bound, and returns those. The sequence has each, and whether its peer is a validator.
//
// Followers give way while they hold more than half of it, and validators otherwise, so neither kind can take the other's half.
// Of that kind it is the key with the most usage, as in [memory]. Who holds the most at this moment says nothing:
// that is an honest peer whose sync reply has just been queued, amid Byzantine nodes who have each held a little less for minutes.
func (all *Outboxes) Shed(room Room, each iter.Seq2[*Outbox, bool]) (shed []*Outbox) {
	for all.queued.Load() > int64(room.all) {
		var validators, followers holders
		for o, isValidator := range each {
			if isValidator {
				validators.add(o)
			} else {
				followers.add(o)
			}
		}
		kind := validators
		if followers.bytes > room.all/2 || validators.bytes == 0 {
			kind = followers
		}
		if kind.bytes == 0 {
			break
		}
		o := kind.heaviest()
		o.giveWay()
		shed = append(shed, o)
	}
	return shed
}

// holders is what some outboxes hold at one moment.
type holders struct {
	each  []holder
	bytes int
}

type holder struct {
	outbox *Outbox
	bytes  int
	usage  limit.Usage
}

func (hs *holders) add(o *Outbox) {
	bytes, usage := o.holding()
	hs.each, hs.bytes = append(hs.each, holder{o, bytes, usage}), hs.bytes+bytes
}

// heaviest returns the outbox with the most usage. It leaves out those that hold under half
// the mean, since they would free little. The others hold at least half of all the bytes.
func (hs *holders) heaviest() *Outbox {
	large := slices.DeleteFunc(slices.Clone(hs.each), func(h holder) bool { return 2*h.bytes*len(hs.each) < hs.bytes })
	return slices.MaxFunc(large, func(a, b holder) int { return a.usage.Compare(b.usage) }).outbox
}
