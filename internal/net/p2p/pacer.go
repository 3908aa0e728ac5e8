package p2p

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/limit"
)

// payloadPercent of a link is left by the headers of packets, and the acknowledgements for the other direction.
const payloadPercent = 94

// pacer keeps bulk inside the node until the uplink has room for it, so that votes can pass it. Sessions take turns, a batch each,
// and among those with shards the lowest height goes first.
// It works where bytes leave, because a peer can stop reading and then take all that is queued at once.
type pacer struct {
	now  func() time.Time
	wake func() // asks for a call of giveTurns
	tip  atomic.Uint64

	mu              sync.Mutex
	gauge           gauge
	downlink        load
	link            limit.Bucket // is full when all that has been allowed has left
	queued, written Uplink       // pace sync; they are told of the bytes as those enter the outboxes, and as they leave
	waiting         [classes]fifo[*Outbox]
	backlog         int // of the outboxes that wait for any class but sync
	shares          shares
}

// turn is an outbox's place at the pacer, and is under the pacer's lock.
type turn struct {
	wanted  int    // zero if it has no place
	height  uint64 // the lowest of its shards, if it asks for those
	backlog int    // of all but sync, when it asked
	granted int
}

// newPacer returns the pacer of a link that carries at least so many bytes a second, or any number if that is 0.
func newPacer(setting int, now func() time.Time, wake func()) *pacer {
	link := NewUplink(setting)
	return &pacer{now: now, wake: wake, gauge: gauge{setting: setting * payloadPercent / 100}, queued: link, written: link}
}

func (p *pacer) noteQueued(bytes int, isSync bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.queued.Add(p.now(), bytes, isSync)
}

// noteWritten is told of each batch: its urgent bytes, and those that had been granted.
func (p *pacer) noteWritten(urgent, granted int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	wasTrying := p.gauge.size > 0
	if p.gauge.count(urgent + granted); wasTrying && p.gauge.size == 0 { // Any queue that it has left must drain.
		p.link.Charge(p.now(), trialBurst)
	}
	if urgent > 0 {
		p.charge(p.now(), passing, urgent)
	}
}

func (p *pacer) noteCommitted(blobs []chain.BlobRef) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.queued.Committed(blobs)
	p.written.Committed(blobs)
}

// noteEcho takes a peer's word on how long a trial's bytes took.
func (p *pacer) noteEcho(from *Outbox, m mark) {
	p.mu.Lock()
	defer p.mu.Unlock()
	before := p.gauge.speed()
	p.gauge.echo(p.now(), from, m)
	if speed := p.gauge.speed(); speed != before {
		perByte := NewUplink(speed * 100 / payloadPercent).nanosPerByte
		p.link, p.queued.nanosPerByte, p.written.nanosPerByte = limit.Bucket{}, perByte, perByte
		p.wake()
	}
}

func (p *pacer) queuedUntil() time.Time {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.queued.FreeAt()
}

// admit returns how many of the bytes that it wants of a class an outbox may write now.
// If that is none, it is woken when its turn has come, and asks again.
func (p *pacer) admit(o *Outbox, c class, t turn) (granted int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if o.turn != (turn{}) {
		granted, o.turn.granted = o.turn.granted, 0
		return granted
	}
	now := p.now()
	if p.backlog == 0 && len(p.waiting[c]) == 0 && p.waitFor(now, c) <= 0 {
		return p.grant(now, c, t.wanted)
	}
	if o.turn = t; c != syncing {
		p.backlog += t.backlog
	}
	if p.line(o, c); len(p.waiting[c]) == 1 {
		p.wake()
	}
	return 0
}

// line puts an outbox behind those of its class that wait with the same height or a lower one.
func (p *pacer) line(o *Outbox, c class) {
	i := len(p.waiting[c])
	for i > 0 && p.waiting[c][i-1].turn.height > o.turn.height {
		i--
	}
	p.waiting[c] = slices.Insert(p.waiting[c], i, o)
}

// moveUp says that an outbox, which may wait to spread, has got a shard of some height.
func (p *pacer) moveUp(o *Outbox, height uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if height >= o.turn.height {
		return
	}
	i := slices.Index(p.waiting[spreading], o)
	o.turn.height, p.waiting[spreading] = height, slices.Delete(p.waiting[spreading], i, i+1)
	p.line(o, spreading)
}

func (p *pacer) grant(now time.Time, c class, wanted int) int {
	most := largestBatch
	if speed := p.gauge.speed(); speed > 0 {
		most = min(max(BatchBytes, speed/1000), largestBatch)
	}
	bytes := min(wanted, most-2*chunkHeader)
	p.charge(now, c, bytes)
	return bytes
}

func (p *pacer) charge(now time.Time, c class, bytes int) {
	p.written.Add(now, bytes, c == syncing)
	// Urgent frames never wait, so they must not run up a debt that shuts out bulk for long.
	p.link.Charge(now, min(p.gauge.charge(bytes), otherMemory-p.link.Spent(now)))
}

// waitFor returns how long it is until the link has room for a class.
func (p *pacer) waitFor(now time.Time, c class) time.Duration {
	if c == syncing {
		return p.written.FreeAt().Sub(now.Add(pacingLead))
	}
	return p.link.Spent(now) - pacingLead
}

// giveTurns returns how soon there is room for some more turns, or 0 if nobody waits.
func (p *pacer) giveTurns() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := p.now()
	p.gauge.beginIfDue(now, p.backlog, p.waiting[spreading], p.waiting[supplying], p.waiting[feeding])
	for c := p.next(now); c != passing; c = p.next(now) {
		if wait := p.waitFor(now, c); wait > 0 {
			return wait + pacingLead/4
		}
		o := p.waiting[c].pop()
		bytes := p.grant(now, c, o.turn.wanted)
		if c != syncing {
			p.backlog -= o.turn.backlog
			p.shares.charge(c, bytes)
		}
		o.turn = turn{granted: bytes}
		o.wake()
	}
	return 0
}

// next returns the class whose turn comes first, or [passing] if nobody waits. Sync's comes only with room to spare, or for its minimum.
func (p *pacer) next(now time.Time) class {
	c := p.shares.next(func(c class) bool { return c != syncing && len(p.waiting[c]) > 0 })
	if len(p.waiting[syncing]) > 0 && (c == passing || p.waitFor(now, syncing) <= max(0, p.waitFor(now, c))) {
		return syncing
	}
	return c
}
