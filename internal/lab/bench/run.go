package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/lab/traffic"
	"github.com/barge-chain/barge/internal/lab/wan"
	"github.com/barge-chain/barge/internal/node/home"
)

const (
	maxFailures = 20
	// One application in neighbourEvery shares the large rollup's node, however many nodes there are.
	neighbourEvery = 20
	// lastWord is how long after the drain one host among several still waits for an answer.
	lastWord = time.Second
	// retryPause follows a request that reached no node, or one that could not help.
	retryPause = 100 * time.Millisecond
)

// Site is the network as one host sees it.
type Site struct {
	*devnet.Network
	// Host names the machine whose nodes this run drives, over loopback. If it is
	// empty, the run drives every node at the address that the network lists.
	Host    string
	Token   string
	Writers Writers      // may be empty
	Fleet   devnet.Fleet // the processes of those nodes; needed only for faults
	Links   devnet.Links // needed only for partitions and loss
	Router  *wan.Router  // needed only for one-way cuts and slow links
}

// Local returns the nodes that the run drives.
func (s Site) Local() []devnet.Node {
	if s.Host == "" {
		return s.Nodes
	}
	return s.On(s.Host)
}

// local is a node of this host.
type local struct {
	client.Node
	admin  string // empty if out of reach
	log    *Log
	reader string // see [devnet.Node.Reader]
	// hashes means that it is the reader of another host's node, which answers with hashes in place of bytes.
	hashes bool
}

// run is one host playing its share of a plan.
type run struct {
	Site
	plan   Plan
	length Seconds
	start  time.Time // carries the monotonic clock
	end    time.Time // of the drain

	nodes   []*local
	entries []*local // those of nodes that take posts and reads
	// seats has each sequencer's node. entryOf has its place in entries, or -1 if it is at another host.
	seats     []devnet.Node
	entryOf   []int
	readShare float64
	// readers are the entry nodes of all hosts at which posts are read back.
	readers  []*local
	regionOf map[string]string // every node's, by its name

	ledger  ledger
	streams streams
	line    client.Line    // of the payloads that their senders cut and sign
	load    sync.WaitGroup // posts, reads and faults
	reading chan struct{}  // holds a token for each read in flight

	outOfFiles sync.Once

	mu        sync.Mutex
	record    Record
	receipts  []chain.Receipt
	manifests []chain.PayloadReceipt
	clients   map[clientKey]*client.Client
}

// Run plays this host's share of a valid plan. Wrong answers are not errors:
// they are in the record.
func Run(ctx context.Context, plan Plan, site Site) (*Record, error) {
	transport := &http.Transport{MaxIdleConnsPerHost: maxReadsInFlight, DisableCompression: true}
	defer transport.CloseIdleConnections()
	r := newRun(plan, site, &http.Client{Transport: transport})
	transport.DialContext = r.dial
	if r.now() > -plan.Harbor.Warmup {
		return nil, fmt.Errorf("the start, %s, has passed; choose a later --start-at", plan.Start)
	}
	readsForOthers, stopReaders, err := r.serveReaders()
	defer stopReaders()
	if err != nil {
		return nil, err
	}
	r.sleepUntil(ctx, -secondsOf(plan.LeadIn(site.Genesis)))
	r.lose(plan.Loss, plan.LocalLoss)
	defer r.lose(0, 0)

	watching, stopWatching := context.WithCancel(ctx)
	defer stopWatching()
	var watchers sync.WaitGroup
	for i, node := range r.nodes {
		var from uint64
		if i == 0 { // The first posts can be committed before any stream has begun, and the ledger needs their block.
			from = nextHeight(ctx, node)
		}
		watchers.Go(func() { r.watch(watching, node, from) })
		watchers.Go(func() { r.sample(watching, node) })
	}

	loading, stopLoading := context.WithDeadline(ctx, r.end)
	defer stopLoading()
	r.openStreams(loading)
	r.startPosts(loading)
	r.startScanners(loading)
	r.load.Go(func() { r.measureCores(loading) })
	r.load.Go(func() { r.readAll(loading) })
	r.load.Go(func() { r.killForGood(loading) })
	r.load.Go(func() { r.causeOutage(loading) })
	r.load.Go(func() { r.repeatFault(loading) })
	r.load.Go(func() { r.slowDown(loading) })
	r.load.Go(func() { r.roll(loading) })
	r.load.Go(func() { r.wipe(loading) })
	r.load.Go(func() { r.replaceValidators(loading) })
	r.load.Wait()
	r.awaitEmptyQueue(loading)
	r.checkReceipts(ctx)
	r.checkProcesses()
	stopWatching()
	watchers.Wait()
	if plan.HasLoss() && site.Host != "" || readsForOthers { // Other hosts may be measuring to the very end.
		sleep(ctx, time.Until(r.end))
	}
	r.restartValidators(ctx)

	if site.Router != nil {
		r.record.LatePackets = site.Router.LateShare()
	}
	r.record.Blocks, r.record.MaxPayload = r.ledger.summary(plan.Start), r.maxPayload()
	return &r.record, ctx.Err()
}

func newRun(plan Plan, site Site, httpClient *http.Client) *run {
	r := &run{
		Site: site, plan: plan, length: plan.Length(), end: plan.End(),
		start:   time.Now().Add(time.Until(plan.Start.Std())),
		ledger:  ledger{genesis: site.Genesis, blocks: map[uint64]client.Block{}, placed: map[chain.BlobRef]chain.Time{}},
		reading: make(chan struct{}, maxReadsInFlight),
		clients: map[clientKey]*client.Client{}, regionOf: map[string]string{},
		record: Record{
			Plan: plan, Host: site.Host, AllNodes: len(site.Nodes), Pace: site.Genesis.Pace,
			Interval: secondsOf(site.Genesis.BlockInterval.Duration), MaxBlobs: site.Genesis.MaxBlobs,
			Retention: secondsOf(site.Genesis.Retention.Duration), Signed: len(site.Writers) > 0,
			Reads: Reads{Micros: map[int64]int{}, Unanswered: map[string]int{}},
		},
	}
	for _, node := range site.Local() {
		l := &local{
			Node:   client.Node{URL: node.API, Token: site.Token, HTTP: httpClient},
			log:    &Log{Name: node.Name, Role: node.Role, Region: node.Region},
			reader: node.Reader,
		}
		if site.Host != "" && !home.IsLoopback(node.P2P) {
			l.URL = strings.Replace(node.API, "//"+node.Host()+":", "//127.0.0.1:", 1)
		}
		if site.Host != "" || home.IsLoopback(node.P2P) || site.Routed() {
			l.admin = node.Admin
		}
		r.nodes, r.record.Nodes = append(r.nodes, l), append(r.record.Nodes, l.log)
	}
	for _, node := range site.Nodes {
		r.regionOf[node.Name] = node.Region
	}
	r.seatSequencers(httpClient)
	return r
}

// dial fails the run if this process has no file left, since the waits would then be its own.
func (r *run) dial(ctx context.Context, network, address string) (net.Conn, error) {
	dial := new(net.Dialer).DialContext
	if r.Router != nil {
		dial = r.Router.DialExposed
	}
	conn, err := dial(ctx, network, address)
	if errors.Is(err, syscall.EMFILE) {
		r.outOfFiles.Do(func() {
			r.failf("the benchmark ran out of files at %v s, so later waits mean little: raise ulimit -n", r.now())
		})
	}
	return conn, err
}

// entryNodes returns the nodes of all hosts that take posts and reads: the followers, or for lack of any the validators.
func (r *run) entryNodes() []devnet.Node {
	if len(r.Followers()) == 0 {
		return r.Validators()
	}
	return r.Followers()
}

// seatSequencers deals the sequencers to the entry nodes. If the chain can go on without the regions that
// will be cut off, none sits there, so that the chain carries the whole load and those regions miss all of it.
func (r *run) seatSequencers(httpClient *http.Client) {
	all := r.entryNodes()
	r.entries = slices.DeleteFunc(slices.Clone(r.nodes), func(l *local) bool { return l.log.Role != all[0].Role })
	r.readShare = float64(len(r.entries)) / float64(len(all))
	order := r.plan.shuffled(all)
	if cut := r.plan.inCut(all); len(r.plan.inCut(r.Validators())) < r.third() && len(cut) < len(all) {
		order = slices.DeleteFunc(order, func(n devnet.Node) bool { return slices.Contains(cut, n) })
	}
	placeOf := func(node devnet.Node) int {
		return slices.IndexFunc(r.entries, func(l *local) bool { return l.log.Name == node.Name })
	}
	for i, sender := range r.plan.Senders() {
		seat := order[i%len(order)]
		if sender.Class == traffic.Small && i%neighbourEvery == 0 {
			seat = order[0]
		}
		r.seats, r.entryOf = append(r.seats, seat), append(r.entryOf, placeOf(seat))
	}
	for _, node := range order {
		reader := &local{Node: client.Node{URL: node.API, HTTP: httpClient}, log: &Log{Name: node.Name, Region: node.Region}}
		if place := placeOf(node); place >= 0 {
			reader = r.entries[place]
		} else if node.Reader != "" {
			reader.URL, reader.hashes = "http://"+node.Reader, true
		}
		r.readers = append(r.readers, reader)
	}
}

// shuffled returns nodes in the same random order on every host.
func (p Plan) shuffled(nodes []devnet.Node) (order []devnet.Node) {
	for _, i := range p.commonRandom().Perm(len(nodes)) {
		order = append(order, nodes[i])
	}
	return order
}

// commonRandom draws the same numbers on every host.
func (p Plan) commonRandom() *rand.Rand { return rand.New(rand.NewPCG(p.Seed, p.Seed)) }

// awaitEmptyQueue waits for a block with room that was sealed after the load
// ended. That is how a host knows that the others' posts are through as well.
func (r *run) awaitEmptyQueue(ctx context.Context) {
	end := r.plan.Start.Add((r.length + r.record.Interval).Duration())
	for sleep(ctx, retryPause) {
		if tip := r.ledger.last(); tip.Time > end && len(tip.Blobs) < r.Genesis.MaxBlobs {
			return
		}
	}
}

// bePatient returns a context for a read or a check that may outlast the drain. One host among several
// waits only a moment longer: the others' nodes and readers are gone by then, and its own record is due.
func (r *run) bePatient(ctx context.Context) (context.Context, context.CancelFunc) {
	if r.Host == "" {
		return context.WithTimeout(ctx, patience)
	}
	return context.WithTimeout(ctx, min(patience, time.Until(r.end)+lastWord))
}

// failf records a wrong answer.
func (r *run) failf(format string, args ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.record.Failures) < maxFailures {
		r.record.Failures = append(r.record.Failures, fmt.Sprintf(format, args...))
	}
}

func (r *run) now() Seconds { return secondsOf(time.Since(r.start)) }

func (r *run) sleepUntil(ctx context.Context, at Seconds) bool {
	return sleep(ctx, (at - r.now()).Duration())
}

// sleep reports whether ctx is still alive afterwards.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}
