// Package recorder puts a real network under load, and writes down for package
// audit what it asked and what each node answered.
//
// It knows nothing about faults, and any node may be down at any time. It never
// judges an answer: it only decides what to ask next.
package recorder

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/lab/audit"
	"github.com/barge-chain/barge/internal/lab/devnet"
)

// Config says what to record.
type Config struct {
	Genesis *chain.Genesis
	Nodes   []devnet.Node
	Token   string // for posting, if the nodes ask for one
	Seed    uint64
	// PostRate and ReadRate are for all of Nodes together, or all of a Share, a second. Both must be positive.
	PostRate, ReadRate float64
	Share              *Share // nil if the load is this recorder's alone
	// Observe is called from many goroutines.
	Observe func(audit.Observation)
}

// Recorder watches and loads some nodes, from Start until Finish.
type Recorder struct {
	Config
	nodes  []*node
	began  time.Time
	salt   uint64 // makes this run's blobs new to the chain
	blocks sync.Map

	mu    sync.Mutex
	saved []chain.Receipt // in the order of their answers

	lastPayload atomic.Pointer[chain.Hash] // the commitment that was last saved, if any

	load, watchers *crew
}

// node is one node, and what it last said of itself.
type node struct {
	name string
	api  client.Node
	// status is nil while the node does not answer.
	status atomic.Pointer[client.Status]
	// outages counts the times that it did not, each of which may have been a restart.
	outages atomic.Int64
}

// crew is a group of goroutines that end together.
type crew struct {
	sync.WaitGroup
	ctx    context.Context
	cancel context.CancelFunc
}

func newCrew() *crew {
	ctx, cancel := context.WithCancel(context.Background())
	return &crew{ctx: ctx, cancel: cancel}
}

func (c *crew) run(work func(context.Context)) { c.Go(func() { work(c.ctx) }) }

func (c *crew) stop() {
	c.cancel()
	c.Wait()
}

// Start begins to watch and load the nodes.
func Start(cfg Config) *Recorder {
	r := &Recorder{Config: cfg, began: time.Now(), load: newCrew(), watchers: newCrew()}
	if cfg.Share != nil {
		r.began = cfg.Share.Start
		r.ReadRate *= float64(len(cfg.Nodes)) / float64(len(cfg.Share.All))
	}
	r.salt = uint64(r.began.UnixNano())
	web := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 16, IdleConnTimeout: 10 * time.Second}}
	for _, n := range cfg.Nodes {
		r.nodes = append(r.nodes, &node{name: n.Name, api: client.Node{URL: n.API, Token: cfg.Token, HTTP: web}})
	}
	for _, n := range r.nodes {
		r.watchers.run(func(ctx context.Context) { r.poll(ctx, n) })
		r.load.run(func(ctx context.Context) { r.walk(ctx, n) })
	}
	r.load.run(r.sendPosts)
	r.load.run(r.sendFloods)
	r.load.run(r.sendPayloads)
	r.load.run(r.sendReads)
	r.load.run(r.subscribe)
	return r
}

// Status returns what a node last said of itself, or nil if it did not answer.
func (r *Recorder) Status(name string) *client.Status {
	if n := r.node(name); n != nil {
		return n.status.Load()
	}
	return nil
}

func (r *Recorder) node(name string) *node {
	for _, n := range r.nodes {
		if n.name == name {
			return n
		}
	}
	return nil
}

// Height returns the highest height among the nodes that answer.
func (r *Recorder) Height() uint64 {
	var height uint64
	for _, n := range r.nodes {
		if s := n.status.Load(); s != nil {
			height = max(height, s.Height)
		}
	}
	return height
}

// Saved returns how many different blobs got a receipt.
func (r *Recorder) Saved() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	blobs := map[chain.Hash]bool{}
	for _, receipt := range r.saved {
		blobs[receipt.Commitment] = true
	}
	return len(blobs)
}
