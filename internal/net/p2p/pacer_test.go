package p2p

import (
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
)

// The setting would allow these bytes in two minutes.
func TestASettingThatIsFarTooLowHoldsNoBulkBack(t *testing.T) {
	t.Parallel()
	cfg := validator(0)
	cfg.UplinkMbit = 1
	a, b := start(t, cfg), start(t, validator(1))
	connect(a, b)
	const posts = 20
	for range posts {
		a.Send(fullPost, b.key)
	}
	for began, got := time.Now(), 0; got < posts; got++ {
		if b.expect(Message, a); time.Since(began) > patience {
			t.Fatalf("only %d have come", got)
		}
	}
}

// The peer never answers a mark, so the setting stands.
func TestBulkWaitsInsideTheNodeAndAVoteDoesNot(t *testing.T) {
	p := newPacer(1_000_000, time.Now, func() {})
	o := newOutbox(p, func() {})
	write := func() (b Batch) {
		b.Chunks = make([]byte, 0, largestBatch)
		o.Fill(&b)
		return b
	}
	enqueue(o, fullPost)
	began, written := time.Now(), 0
	for range 100 {
		written += len(write().Chunks)
		p.giveTurns()
	}
	if most := int((time.Since(began) + pacingLead + trialBurst).Microseconds()) + 2*BatchBytes; written == 0 || written > most {
		t.Errorf("it has written %d bytes, and the link has room for %d", written, most)
	}
	if enqueue(o, &wire.RecoveryRequest{}); write().frames != 1 {
		t.Error("the urgent frame waits")
	}
}

func enqueue(o *Outbox, m wire.Message) {
	f := newFrame(m, 0, &new(Outboxes).queued)
	o.push(f, rulesOf(testChain.Charter).room)
	f.release()
}

func TestShardsGoFirstAndTheOtherClassesKeepAMinimum(t *testing.T) {
	o := newOutbox(newPacer(0, time.Now, func() {}), func() {})
	shard := &wire.Shard{Fragment: wire.Fragment{Data: fullBlob.Bytes()}}
	for range 30 {
		enqueue(o, &wire.SyncReply{Intact: []chain.Blob{fullBlob}})
		enqueue(o, &wire.Slice{Blobs: []chain.Blob{fullBlob}})
		enqueue(o, &wire.Blob{Blob: fullBlob})
		enqueue(o, shard)
	}
	var order []class
	for b := (Batch{Chunks: make([]byte, 0, largestBatch)}); len(order) < 2*(3*12+1); b = (Batch{Chunks: b.Chunks[:0]}) {
		if o.Fill(&b); b.frames > 0 {
			order = append(order, o.sending)
		}
	}
	var sent [classes]int
	for _, c := range order {
		sent[c]++
	}
	if order[0] != spreading || sent != [classes]int{spreading: 24, supplying: 24, feeding: 24, syncing: 2} {
		t.Errorf("the frames left in the order %v", order)
	}
}

func TestTheGaugeFollowsItsNearestWitnessesAndNeverGoesBelowTheSetting(t *testing.T) {
	g, now := gauge{setting: setting}, time.Unix(1, 0)
	var line fifo[*Outbox]
	for range 2 * witnesses {
		line.push(&Outbox{wake: func() {}})
	}
	// trial has the witnesses answer in order, each with the time that a link of so many times the setting needs.
	trial := func(factors ...float64) float64 {
		now = now.Add(trialTime)
		g.beginIfDue(now, 1<<30, line)
		bytes := g.size
		g.count(bytes)
		for i, factor := range factors {
			m := mark{echoing, g.number, time.Duration(float64(bytes) / factor / setting * float64(time.Second))}
			g.echo(now, line[i], m)
			g.echo(now, line[i], m)
			g.echo(now, line[witnesses+i], m)
		}
		return float64(g.speed()) / setting
	}
	all := func(factor float64) []float64 { return slices.Repeat([]float64{factor}, witnesses) }
	for i, c := range []struct {
		answers []float64
		want    float64
	}{
		{all(1.2), 1}, {all(1.2), 1}, {all(0.01), 1}, {all(30), 1}, {[]float64{30, 30, 30}, 1}, {[]float64{30, 30, 1, 1, 30, 30}, 1},
		{all(10), 1}, {[]float64{10, 10, 10, 10, 10, 0.1, 0.1, 0.1}, 10}, {all(2), 10}, {all(2), 10}, {all(2), 2},
	} {
		if got := trial(c.answers...); got < 0.99*c.want || got > 1.01*c.want {
			t.Errorf("after trial %d the speed is %.2f times the setting, want %v", i, got, c.want)
		}
	}
}

func TestShardsLeaveByTheirHeightsAndNotAfterTheCommit(t *testing.T) {
	o := newOutbox(newPacer(0, time.Now, func() {}), func() {})
	var total Outboxes
	for _, height := range []uint64{5, 7, 5, 6, 7, 5, 4} {
		m := &wire.Shard{Label: wire.Label{Height: height}, Fragment: wire.Fragment{Data: fullBlob.Bytes()}}
		f := newFrame(m, 4, &total.queued) // The last is asked for after its commit.
		o.push(f, rulesOf(testChain.Charter).room)
		f.release()
	}
	var heights []uint64
	for _, f := range o.queues[spreading].frames {
		heights = append(heights, f.height)
	}
	sent := 0
	for o.Queued() > 0 {
		b := Batch{Chunks: make([]byte, 0, largestBatch)}
		o.Fill(&b)
		if sent += b.frames; sent == 1 && b.frames == 0 { // The second has been begun.
			o.pacer.tip.Store(5)
		}
	}
	if !slices.Equal(heights, []uint64{4, 5, 5, 5, 6, 7, 7}) || sent != 5 || total.queued.Load() != 0 {
		t.Errorf("of the heights %v it has sent %d, and keeps %d bytes", heights, sent, total.queued.Load())
	}
}

func TestLoansHoldUpNoLaterHeightAndEndWithTheirOwn(t *testing.T) {
	o := newOutbox(newPacer(0, time.Now, func() {}), func() {})
	for range 10 {
		enqueue(o, &wire.Shard{Label: wire.Label{Height: 5}, Fragment: wire.Fragment{Data: fullBlob.Bytes()}, IsLent: true})
		enqueue(o, &wire.Shard{Label: wire.Label{Height: 6}, Fragment: wire.Fragment{Data: fullBlob.Bytes()}})
	}
	sent := map[uint64]int{}
	for turns := 0; o.Queued() > 0 && turns < 1000; turns++ {
		o.Fill(&Batch{Chunks: make([]byte, 0, largestBatch), OnFrame: func(f *Frame) { sent[f.lapses]++ }})
		if sent[6] == 4 {
			o.pacer.tip.Store(5)
		}
	}
	if sent[5] != 3 || sent[6] != 10 {
		t.Errorf("it has lent %d shards, and relayed %d", sent[5], sent[6])
	}
}

// A proposer deals its own height while it relays shards of the one before, to other validators.
func TestTheLowestHeightGoesFirstAmongAllSessions(t *testing.T) {
	now := time.Unix(1, 0)
	p := newPacer(1_000_000, func() time.Time { return now }, func() {})
	p.gauge.due = now.Add(time.Hour)
	p.link.Charge(now, 2*pacingLead)
	outboxes, left := []*Outbox{newOutbox(p, func() {}), newOutbox(p, func() {}), newOutbox(p, func() {})}, []uint64(nil)
	fill := func(o *Outbox) {
		o.Fill(&Batch{Chunks: make([]byte, 0, largestBatch), OnFrame: func(f *Frame) { left = append(left, f.height) }})
	}
	for _, s := range []struct {
		to     int
		height uint64
	}{{0, 7}, {0, 7}, {1, 7}, {2, 6}, {2, 6}, {2, 7}, {1, 5}} { // The last finds its session in line already.
		enqueue(outboxes[s.to], &wire.Shard{Label: wire.Label{Height: s.height}, Fragment: wire.Fragment{Data: make([]byte, BatchBytes*3/4)}})
		fill(outboxes[s.to])
	}
	for range 1000 {
		now = now.Add(time.Millisecond)
		p.giveTurns()
		for _, o := range slices.Concat(outboxes, outboxes) {
			fill(o)
		}
	}
	if !slices.Equal(left, []uint64{5, 6, 6, 7, 7, 7, 7}) {
		t.Errorf("the shards left in the order %v", left)
	}
}

func TestTheLoadOfALinkFollowsItsLastTenthOfASecond(t *testing.T) {
	var l load
	now, bytes := time.Unix(1, 0), uint64(0)
	for _, percent := range []uint64{0, 90, 30, 0} {
		var got float64
		for range 20 {
			now, bytes = now.Add(10*time.Millisecond), bytes+percent
			got = l.at(now, bytes, 10_000)
		}
		if want := float64(percent) / 100; got < want-0.03 || got > want+0.03 {
			t.Errorf("at %d%% it is %.2f", percent, got)
		}
	}
}
