package p2p

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/barge-chain/barge/chain"
)

const (
	// A trial goes at overdrive times the speed, until a link of just that speed has a queue of trialBurst. At worst it delays a vote by that much.
	// A burst that left all at once would put both marks into one packet, or one read.
	overdrive, trialBurst = 3, 40 * time.Millisecond
	// witnesses is how many peers are asked to time a trial.
	witnesses = 8
	// A trial that shows over surprisePercent of the speed is followed by another at once, and any other
	// after trialTime. Less than noisePercent of the setting is put down to noise.
	surprisePercent, noisePercent = 125, 150
)

// gauge finds out whether the uplink is faster than its setting. While bulk waits it now and then lets
// a burst through between two marks, and some of the receivers say how far apart those have arrived.
//
// It never goes below the setting, so false or late answers cannot slow a node below that.
// Answers that are too good only move the queue from the node into the link.
type gauge struct {
	setting int    // in bytes of payload a second; 0 for no limit
	shown   [4]int // by the latest trials, likewise
	due     time.Time

	number  byte      // of the latest trial
	asked   []*Outbox // those of its witnesses that have not answered
	size    int       // of its burst, or zero once that has left
	written int       // since its first marks, up to its last
	took    []time.Duration
}

// speed returns the bytes of payload that the link carries in a second, or 0 for any number.
func (g *gauge) speed() int {
	// Marks that wait behind a lost packet, or for a busy reader, arrive together. So a speed counts only if two trials in a row show it.
	if best := max(min(g.shown[0], g.shown[1]), min(g.shown[1], g.shown[2]), min(g.shown[2], g.shown[3])); best > g.setting*noisePercent/100 {
		return best
	}
	return g.setting
}

func (g *gauge) timeFor(bytes int) time.Duration {
	if g.setting == 0 {
		return 0
	}
	return time.Duration(bytes) * time.Second / time.Duration(g.speed())
}

// charge returns for how long some bytes hold up the next.
func (g *gauge) charge(bytes int) time.Duration {
	if g.size > 0 {
		return g.timeFor(bytes) / overdrive
	}
	return g.timeFor(bytes)
}

// beginIfDue begins a trial if the outboxes in some lines have enough for its burst.
func (g *gauge) beginIfDue(now time.Time, backlog int, lines ...fifo[*Outbox]) {
	const length = trialBurst * overdrive / (overdrive - 1)
	if now.Before(g.due) || g.timeFor(backlog) < length {
		return
	}
	all := slices.Concat(lines...)
	g.asked, g.took, g.written = all[:min(len(all), witnesses)], nil, 0
	g.number, g.due = g.number+1, now.Add(trialTime/10) // in case they do not answer
	g.size = int(float64(g.speed()) * length.Seconds())
	g.send(beginning)
}

// count is told of all bytes as they are written, and ends the burst.
func (g *gauge) count(bytes int) {
	if g.size == 0 {
		return
	}
	if g.written += bytes; g.written >= g.size {
		g.size = 0
		g.send(ending)
	}
}

func (g *gauge) send(kind markKind) {
	for _, o := range g.asked {
		o.marks.own.Store(&mark{kind: kind, trial: g.number})
		o.wake()
	}
}

// echo takes an answer. The second slowest of the first two thirds decides.
func (g *gauge) echo(now time.Time, from *Outbox, m mark) {
	i := slices.Index(g.asked, from)
	if i < 0 || m.trial != g.number || g.size > 0 {
		return
	}
	if g.asked, g.took = slices.Delete(g.asked, i, i+1), append(g.took, m.took); len(g.took) < 2*len(g.asked) {
		return
	}
	slices.Sort(g.took)
	shown := int(float64(g.written) / max(g.took[max(len(g.took)/2, len(g.took)-2)], time.Millisecond).Seconds())
	if g.asked, g.due = nil, now; shown <= g.speed()*surprisePercent/100 {
		g.due = now.Add(trialTime)
	}
	g.shown = [...]int{shown, g.shown[0], g.shown[1], g.shown[2]}
}

// A mark is a chunk that belongs to no frame:
//
//	markLane u8 | markBytes u16 | kind u8 | trial u8 | took u32, in microseconds
type mark struct {
	kind  markKind
	trial byte
	took  time.Duration // in an echo: from the beginning's arrival to the ending's
}

type markKind byte

const (
	beginning markKind = iota
	ending
	echoing

	markLane, markBytes = lanes, 6
)

// marks holds those that wait for one peer. A later one takes the place of an earlier.
type marks struct {
	own, echo atomic.Pointer[mark]
	// The peer's last beginning. Only the session's reader uses these.
	trial   byte
	beganAt time.Time
}

func (ms *marks) addDue(b *Batch) {
	for _, m := range [...]*mark{ms.own.Swap(nil), ms.echo.Swap(nil)} {
		if m == nil {
			continue
		}
		b.Chunks = append(appendChunkHeader(b.Chunks, markLane, markBytes), byte(m.kind), m.trial)
		b.Chunks = binary.BigEndian.AppendUint32(b.Chunks, uint32(min(m.took.Microseconds(), math.MaxUint32)))
		if b.OnMark != nil {
			b.OnMark(b.Chunks[len(b.Chunks)-markBytes:])
		}
	}
}

// TakeMark takes the bytes of a mark that the peer has sent. An error means that it is malformed.
func (o *Outbox) TakeMark(data []byte) error {
	ms, now := &o.marks, o.pacer.now()
	switch m := (mark{markKind(data[0]), data[1], time.Duration(binary.BigEndian.Uint32(data[2:])) * time.Microsecond}); m.kind {
	case beginning:
		ms.trial, ms.beganAt = m.trial, now
	case ending:
		if ms.trial == m.trial && !ms.beganAt.IsZero() {
			ms.echo.Store(&mark{echoing, m.trial, now.Sub(ms.beganAt)})
			o.wake()
		}
		ms.beganAt = time.Time{}
	case echoing:
		o.pacer.noteEcho(o, m)
	default:
		return fmt.Errorf("%w mark: there is no kind %d", chain.ErrMalformed, m.kind)
	}
	return nil
}
