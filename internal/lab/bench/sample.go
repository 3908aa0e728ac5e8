package bench

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/node/trace"
	"github.com/barge-chain/barge/internal/protocol/replica"
)

const (
	// samplePeriod is long enough to cost a node little, and short enough that its trace is still there.
	samplePeriod Seconds = 15
	// harborSamplePeriod is the same amid thousands of events a second.
	harborSamplePeriod Seconds = 3
	sampleTimeout              = 3 * time.Second
)

// sample reads a node's metrics and trace from the start of the load to its
// end, and the rest of the trace when ctx ends. A node that is down just leaves a gap.
func (r *run) sample(ctx context.Context, node *local) {
	early := Seconds(rand.Float64()) // so that a host's nodes are not all asked at once
	period := samplePeriod
	if r.plan.IsHarbor() {
		period = harborSamplePeriod
	}
	periods := math.Ceil(float64(r.length / period))
	traced := time.Now().UnixNano()
	for i := 0.0; i <= periods && r.sleepUntil(ctx, r.length*Seconds(i/periods)-early); i++ {
		if text, ok := node.fetch(node.URL + "/metrics"); ok {
			node.log.Samples = append(node.log.Samples, parseSample(r.now(), string(text)))
		}
		traced = r.collectTrace(node, traced)
	}
	<-ctx.Done()
	r.collectTrace(node, traced)
	if process := r.Fleet.Get(node.log.Name); process != nil {
		node.log.PeakRSS = process.PeakMemory()
	}
}

// measureCores notes what this process and the nodes cost from the start of the load to its end. It misses threads that end before then.
func (r *run) measureCores(ctx context.Context) {
	useAt := func(at Seconds) (own time.Duration, threads map[string]map[string]devnet.CoreUse, machine machineReading) {
		r.sleepUntil(ctx, at)
		var usage syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for bad arguments.
		threads = map[string]map[string]devnet.CoreUse{}
		for _, node := range r.nodes {
			if p := r.Fleet.Get(node.log.Name); p != nil {
				threads[node.log.Name] = p.CoreUse()
			}
		}
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), threads, readMachine()
	}
	cores := func(d time.Duration) float64 { return d.Seconds() / max(float64(r.length), 1e-3) }
	ownBefore, before, machineBefore := useAt(0)
	own, threads, machine := useAt(r.length)
	r.record.DriverCores = cores(own - ownBefore)
	for _, node := range r.nodes {
		node.log.Machine = machine.since(machineBefore)
		for id, use := range threads[node.log.Name] {
			earlier := before[node.log.Name][id]
			r.record.NodeCores += cores(use.Ran - earlier.Ran)
			r.record.CoresAwaited += cores(use.Waited - earlier.Waited)
			node.log.Queued += (use.Waited - earlier.Waited).Seconds()
		}
	}
}

// collectTrace keeps the events after a time that end a stage of a wait, and returns the time of the last.
func (r *run) collectTrace(node *local, after int64) int64 {
	if node.admin == "" {
		return after
	}
	for _, e := range node.traceAfter(after) {
		after = e.At
		kept := Event{At: secondsOf(time.Unix(0, e.At).Sub(r.plan.Start.Std())), Kind: replica.EventKind(e.Kind), Height: e.Height, Round: e.Round}
		switch kept.Kind {
		case replica.Posted, replica.Offered, replica.Fetched, replica.Spread, replica.PartSigned:
			kept.Hash = idOf(e.Hash)
		case replica.Sealed, replica.SealSeen, replica.Prevoted, replica.Precommitted, replica.Decided, replica.Committed:
			if node.log.Role != home.Validator {
				continue
			}
		default:
			continue
		}
		node.log.Trace = append(node.log.Trace, kept)
	}
	return after
}

// traceAfter returns nothing if the node is down.
func (l *local) traceAfter(after int64) (events []trace.Event) {
	if text, ok := l.fetch(fmt.Sprintf("http://%s/debug/trace?after=%d", l.admin, after)); !ok || json.Unmarshal(text, &events) != nil {
		return nil
	}
	return events
}

func (l *local) fetch(url string) ([]byte, bool) {
	impatient := *l.HTTP
	impatient.Timeout = sampleTimeout
	response, err := impatient.Get(url)
	if err != nil {
		return nil, false
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return body, err == nil && response.StatusCode == http.StatusOK
}

// parseSample picks a few series out of Prometheus's text, each summed over its labels.
func parseSample(at Seconds, text string) Sample {
	s := Sample{At: at}
	fields := map[string]*float64{
		"process_start_time_seconds":     &s.Started,
		"process_cpu_seconds_total":      &s.CPU,
		"barge_loop_busy_seconds_total":  &s.Loop,
		"process_resident_memory_bytes":  &s.RSS,
		"barge_p2p_received_bytes_total": &s.Received,
		"barge_p2p_sent_bytes_total":     &s.Sent,
		"barge_disk_written_bytes_total": &s.Written,
	}
	for line := range strings.Lines(text) {
		if field := fields[line[:max(strings.IndexAny(line, "{ "), 0)]]; field != nil {
			value, _ := strconv.ParseFloat(strings.TrimSpace(line[strings.LastIndexByte(line, ' ')+1:]), 64)
			*field += value
		}
	}
	return s
}
