//go:build linux

package main

// Appenders race for one ordered namespace over plain HTTP, at the nodes and at the proxy. check_records.go judges them.

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

const (
	ordered     = "log"
	orderedPath = "/v1/namespaces/" + ordered
	inFlight    = 8 // records of one appender
)

// entry is what an appender wants saved under a number.
type entry struct {
	epoch, number uint64
	data          []byte
	bad           string    // why it must be refused
	expiresAt     time.Time // once it has a receipt
}

// Event is one of a stream of records. Sum is the SHA-256 of its bytes.
type Event struct {
	Receipt
	Sum string `json:"sum"`
}

// pickServer is pick, but now and then returns the proxy.
func (r *run) pickServer() *node { return oneOf(r.proxy, r.pick(), r.pick(), r.pick()) }

// open asks for a new epoch.
func (r *run) open(n *node, tag string) *Line {
	l := &Line{Kind: "open", Tag: tag}
	l.notePosition(r.ask(l, n, orderedPath+"/epochs", []byte{}, nil, 8*time.Second))
	return r.add(l)
}

func (l *Line) notePosition(text []byte) {
	json.Unmarshal(text, &struct{ Epoch, Next *uint64 }{&l.Epoch, &l.Next})
}

func (e entry) path() string {
	if e.bad == "unordered" {
		return orderedPath + "/blobs"
	}
	return fmt.Sprintf("%s/records?epoch=%d&number=%d", orderedPath, e.epoch, e.number)
}

// append sends a record once. Its receipt is used at once, where it was given and at another node.
func (r *run) append(e entry, n *node, patience time.Duration) *Line {
	l := &Line{Kind: "append", NS: ordered, Epoch: e.epoch, Number: e.number, Bad: e.bad, Sum: sum(e.data), Size: len(e.data)}
	l.Key, l.Blobs = recordBlobs(e.number, e.data)
	l.noteReceipt(r.ask(l, n, e.path(), e.data, nil, patience))
	r.add(l)
	for _, receipt := range l.Receipts {
		e.expiresAt = receipt.ExpiresAt
		r.appended.add(e)
		for _, at := range []*node{n, r.pickServer()} {
			r.busy.Go(func() { r.readLog(at, oneOf("bytes", "bytes", "receipt", "position"), e.number) })
		}
	}
	return l
}

// appender takes the namespace over again and again, and keeps several records in flight. It ends a turn when it
// is fenced, and now and then stands still or dies, which leaves a gap. Its rival's bytes for every fifth number are the same.
func (r *run) appender(rate float64, stopped *atomic.Bool) {
	rest := func(seconds float64) {
		until(time.Duration(seconds*float64(time.Second)), stopped.Load)
	}
	for ; !stopped.Load(); rest(oneOf(0, 2, 4, 6, 8.0) * (0.5 + rand.Float64())) {
		home := r.pickServer()
		if rand.IntN(4) == 0 { // A third appender opens at the same moment, and dies.
			r.busy.Go(func() { r.open(oneOf(home, r.pickServer()), "") })
		}
		opened := r.open(home, "")
		var over atomic.Bool
		var waiting atomic.Int64
		e := entry{epoch: opened.Epoch, number: opened.Next, data: fresh(1)}
		for ; opened.Code == 200 && !over.Load() && !stopped.Load(); e.number++ {
			switch dice := rand.IntN(100); {
			case e.number%5 == 0:
				e.data = fmt.Append(nil, "block ", e.number)
			case dice < 6:
				e.data = fresh(maxBlobSize + 1 + rand.IntN(maxBlobSize+100))
			case dice < 8 && r.Large:
				e.data = fresh(1<<20 + rand.IntN(15<<20))
			case dice < 85: // The others have the bytes of the number before.
				e.data = r.newPost("", "", 1).blobs[0]
			}
			r.attempted.add(e)
			waiting.Add(1)
			sent := e
			r.busy.Go(func() {
				defer waiting.Add(-1)
				for sleep(oneOf(0, 0, 0, 0.7)); !stopped.Load(); sleep(0.3) {
					code := r.append(sent, oneOf(home, r.pickServer()), oneOf(time.Second/2, 8*time.Second, 8*time.Second)).Code
					if code == 409 || code == 400 || code == 410 {
						over.Store(true)
					}
					if code == 200 || over.Load() {
						return
					}
				}
			})
			switch rand.IntN(40) {
			case 0:
				over.Store(true)
			case 1:
				rest(5)
			}
			rest(2 * rand.Float64() / rate)
			until(time.Hour, func() bool { return waiting.Load() < inFlight || stopped.Load() })
		}
	}
}

// appenders starts two, and a client that sends their records again, or spoils them.
func (r *run) appenders(rate float64) (stop func()) {
	var stopped atomic.Bool
	r.busy.Go(func() { r.appender(rate, &stopped) })
	r.busy.Go(func() { sleep(4 * rand.Float64()); r.appender(rate, &stopped) })
	stopStrays := r.every(2*rate, r.appendAgain)
	return func() { stopped.Store(true); stopStrays() }
}

func (r *run) appendAgain() {
	e, ok := oneOf(&r.appended, &r.appended, &r.attempted).draw()
	if !ok {
		return
	}
	if other, ok := r.appended.draw(); ok && !e.expiresAt.IsZero() {
		e.epoch = oneOf(e.epoch, other.epoch, r.appended.last().epoch)
		if rand.IntN(3) == 0 {
			e.data = fresh(oneOf(100, 100, maxBlobSize+1))
		}
	} else if rand.IntN(3) == 0 {
		switch e.data, e.bad = fresh(100), oneOf("unopened", "far", "unordered"); e.bad {
		case "unopened":
			e.epoch += 100_000
		case "far":
			e.number += oneOf[uint64](100_000, 1<<62)
		}
	}
	r.append(e, r.pickServer(), 4*time.Second)
}

// readLog asks for the position, or for the bytes or the receipt of a record.
func (r *run) readLog(n *node, what string, number uint64) *Line {
	l := &Line{Kind: "record", What: what}
	get := func(path string) []byte { return r.ask(l, n, orderedPath+path, nil, nil, 8*time.Second) }
	switch what {
	case "position":
		l.notePosition(get("/position"))
	case "receipt":
		l.Number = number
		l.noteReceipt(get(fmt.Sprint("/records/", number, "/receipt")))
	case "bytes":
		l.Number = number
		if data := get(fmt.Sprint("/records/", number)); data != nil {
			l.Got = sum(data)
		}
	}
	return r.add(l)
}

// streamLog notes the records from a line's number on, or after an event's id, up to a time and a number. It returns the last id.
func (r *run) streamLog(l *Line, n *node, id string, length time.Duration, through uint64) string {
	l.Kind, l.What, l.Node, l.T0 = "record", "stream", n.Name, r.now()
	ctx, cancel := context.WithTimeout(context.Background(), length)
	defer cancel()
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprint(n.API, orderedPath, "/records?from=", l.Number), nil)
	if id != "" {
		request.URL.RawQuery = "from=1"
		request.Header.Set("Last-Event-ID", id)
	}
	response, err := web.Do(request)
	if err != nil {
		return id
	}
	defer response.Body.Close()
	l.Code, l.Cache = response.StatusCode, response.Header.Get("Cache-Control")
	var nextID, data []byte
	for lines := bufio.NewReader(response.Body); l.Number+uint64(len(l.Events)) <= through; {
		line, err := lines.ReadBytes('\n')
		if l.Code != 200 {
			l.noteProblem(line)
		}
		if err != nil || l.Code != 200 {
			break
		}
		if text, ok := bytes.CutPrefix(line, []byte("id: ")); ok {
			nextID = bytes.TrimSpace(text)
		} else if text, ok := bytes.CutPrefix(line, []byte("data: ")); ok {
			data = text
		} else if len(line) == 1 && data != nil { // An event counts only once it has ended.
			var event struct {
				Receipt
				Data []byte
			}
			json.Unmarshal(data, &event)
			l.Events, id, data = append(l.Events, Event{event.Receipt, sum(event.Data)}), string(nextID), nil
		}
	}
	return id
}

// followLog reads records here and there, and follows their stream from one server to the next.
func (r *run) followLog() (stop func()) {
	var stopped atomic.Bool
	stopReading := r.every(readsPerSecond/8, func() {
		e, ok := r.attempted.draw()
		if what := oneOf("bytes", "bytes", "bytes", "receipt", "receipt", "position", "position", "stream"); ok && what != "stream" {
			r.readLog(r.pickServer(), what, e.number)
		} else if ok {
			l := &Line{Number: e.number}
			r.streamLog(l, r.pickServer(), "", time.Second, e.number+5)
			r.add(l)
		}
	})
	r.busy.Go(func() {
		for next, id := uint64(1), ""; !stopped.Load(); sleep(0.1) {
			l := &Line{Number: next}
			id = r.streamLog(l, r.pickServer(), id, rand.N(2*time.Second), next+1000)
			if next += uint64(len(r.add(l).Events)); l.Code == 410 {
				next, id = next+1, ""
			}
		}
	})
	return func() { stopped.Store(true); stopReading() }
}

// readWholeLog asks a server for all confirmed records that it must still have.
func (r *run) readWholeLog(n *node, end time.Time) {
	var next, through uint64
	r.appended.has(func(e entry) bool {
		if through = max(through, e.number); (n == r.proxy || e.expiresAt.After(time.Now())) && (next == 0 || e.number < next) {
			next = e.number
		}
		return false
	})
	for next > 0 && next <= through && time.Now().Before(end) {
		l := &Line{Number: next, Tag: "final"}
		r.streamLog(l, n, "", time.Until(end), through)
		if next += uint64(len(r.add(l).Events)); l.Code == 410 {
			next++
		} else if next <= through {
			sleep(0.1)
		}
	}
}

// ghost is an appender and a reader in blocks that will be given up.
type ghost struct {
	entries []entry // the last of which was not sent
	eventID string
}

// appendHidden opens an epoch at hidden nodes, and saves two records in it.
func (r *run) appendHidden(nodes []*node) (g ghost) {
	hidden := func() *node { n := oneOf(nodes...); return &node{Name: n.Name, API: n.hiddenAPI()} }
	var opened *Line
	if !until(deadline*time.Second, func() bool { opened = r.open(hidden(), "givenup"); sleep(0.1); return opened.Code == 200 }) {
		must(fmt.Errorf("the hidden nodes opened no epoch in a minute: %v", opened))
	}
	for i := range uint64(3) {
		g.entries = append(g.entries, entry{epoch: opened.Epoch, number: opened.Next + i, data: fresh(1000), bad: "givenup"})
	}
	if !until(deadline*time.Second, func() bool {
		for _, e := range g.entries[:2] {
			r.askHidden(oneOf(nodes...), e.path(), e.data)
		}
		l := &Line{Number: opened.Next}
		g.eventID = r.streamLog(l, hidden(), "", time.Second, opened.Next+1)
		return len(l.Events) == 2
	}) {
		must(fmt.Errorf("the hidden nodes saved no two records in a minute: %v", opened))
	}
	return g
}

// haunt has an appender and a reader of blocks that were given up go on at every server.
func (r *run) haunt(g ghost) {
	for _, n := range r.servers() {
		r.busy.Go(func() {
			for _, e := range g.entries {
				r.append(e, n, 8*time.Second)
			}
		})
		r.busy.Go(func() {
			l := &Line{Number: g.entries[2].number, Tag: "givenup"}
			r.streamLog(l, n, g.eventID, 8*time.Second, l.Number)
			r.add(l)
		})
	}
}

// race has the appenders at full speed while proposers, other validators, followers and the proxy fail.
// One follower's downlink is too narrow for the blocks, so that its receipts come before them.
func (r *run) race(dice *rand.Rand) {
	defer r.appenders(3)()
	defer r.every(1, func() {
		r.try(&post{route: "blob", ns: "beta", blobs: [][]byte{fresh(maxBlobSize)}, client: int(r.clients.Add(1))}, r.pick(), 8*time.Second)
	})()
	var all sync.WaitGroup
	lane := func(nodes []*node, faults ...string) {
		dice := rand.New(rand.NewPCG(dice.Uint64(), 0))
		all.Go(func() {
			for end := r.now() + 40; r.now() < end && !r.gaveUp.Load(); {
				r.deal(chosen(dice, faults), shuffled(dice, nodes), 1+4*dice.Float64(), false)
			}
		})
	}
	lane(r.nodes[:validators/2], "proposer", "kill", "pause", "cut")
	lane(r.nodes[validators/2:validators], "proposer", "pause", "mute", "deaf", "wipe")
	lane(r.nodes[validators+1:], "kill", "pause", "cut", "wipe", "unindex")
	for _, what := range shuffled(dice, []string{"kill", "pause", "kill"}) {
		widen := r.fail("narrow", r.follower(0))
		sleep(6 + 4*dice.Float64())
		heal := r.failAll(what, r.proxy, r.follower(0))
		sleep(2)
		widen()
		heal()
	}
	all.Wait()
	r.settle(r.nodes...)
}

// recordBlobs returns the commitment of a record's blob or manifest, and those of its pieces.
func recordBlobs(number uint64, data []byte) (commitment string, all []string) {
	if len(data) <= maxBlobSize {
		return sum(data), nil
	}
	mask := sha256.Sum256(encode(unhex(sum(data)), number))
	manifest := encode("barge/3/manifest\x00", name(ordered), uint32(len(data)), uint64(0), mask)
	all = maskedPieces(data, mask)
	for _, piece := range all {
		manifest = append(manifest, unhex(piece)...)
	}
	return sum(manifest), all
}
