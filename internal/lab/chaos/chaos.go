// Package chaos runs a network of real processes through storms of faults.
//
// A storm deals one shuffled deck of faults, which overlap. Then all heal, and
// every node must catch up before the next storm. The seed fixes each fault's
// kind, victims and length; what the nodes are doing at the time is up to them.
// Package recorder supplies the load and the record, and package audit the verdict.
package chaos

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/lab/audit"
	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/lab/recorder"
	"github.com/barge-chain/barge/internal/monotonic"
)

// startTimeout is how long a new network has to become ready.
const startTimeout = 2 * time.Minute

// Config describes a run.
type Config struct {
	// Network must be new, and proxied or routed. Its last validator is not run: the witness takes its place, and needs a proxy.
	Network *devnet.Network
	Binary  string
	// Storms begin until Duration has passed, with a mean time of Gap between their faults.
	Duration, Gap time.Duration
	// Load's Genesis and Nodes are filled in. Its Seed also draws the faults.
	Load recorder.Config
	// Log gets a line for each fault.
	Log io.Writer
}

// Outcome is what a run did, apart from the record.
type Outcome struct {
	Faults  map[string]int // by kind
	Heights uint64
	Blobs   int
	// Rebuilds counts the times that a node rebuilt its index.
	Rebuilds int
	// Incidents are failures that the record cannot show, such as a node that crashed by itself.
	Incidents []error

	revoked []chain.PublicKey // by the changes to the registry that came into force
}

type run struct {
	Config
	members  []*member // validators first
	links    *links
	recorder *recorder.Recorder
	quorum   *quorum

	mu      sync.Mutex
	outcome Outcome
}

// Run starts the network, passes what happens to cfg.Load.Observe, and stops it again.
func Run(ctx context.Context, cfg Config) (_ Outcome, err error) {
	r := &run{Config: cfg, outcome: Outcome{Faults: map[string]int{}}}
	validators := cfg.Network.Validators()
	witness, voters := validators[len(validators)-1], len(validators)-1
	r.Load.Genesis = cfg.Network.Genesis
	r.Load.Nodes = append(validators[:voters:voters], cfg.Network.Followers()...)
	if r.quorum, err = newQuorum(cfg.Network.Genesis, voters); err != nil {
		return Outcome{}, err
	}
	if r.links, err = newLinks(cfg.Network); err != nil {
		return Outcome{}, err
	}
	defer r.links.Close()
	var stopWitness func() error
	if err := cfg.Network.Inside(witness, func() (err error) {
		stopWitness, err = recorder.Witness(cfg.Network.Home(witness), r.Load.Observe)
		return err
	}); err != nil {
		return Outcome{}, err
	}
	defer func() { err = errors.Join(err, stopWitness()) }()

	fleet := cfg.Network.Fleet(cfg.Binary, r.Load.Nodes)
	defer fleet.Kill()
	for _, p := range fleet {
		m := &member{run: r, Process: p, downs: 1, disk: audit.EmptyDisk}
		r.members = append(r.members, m)
		m.revive()
	}
	ready, cancel := context.WithTimeout(ctx, startTimeout)
	go cfg.Network.ResumeWithout(ready, fleet, validators[voters:])
	err = fleet.WaitReady(ready)
	if cancel(); err == nil {
		r.storms(ctx)
	}
	r.each(r.members, (*member).retire)
	return r.outcome, errors.Join(err, context.Cause(ctx))
}

func (r *run) storms(ctx context.Context) {
	r.recorder = recorder.Start(r.Load)
	random := rand.New(rand.NewPCG(r.Load.Seed, 0))
	for end := time.Now().Add(r.Duration); ; {
		r.storm(ctx, random)
		if ctx.Err() != nil || time.Now().After(end) {
			break
		}
		r.recorder.Settle(ctx)
		r.checkRegistries(ctx)
		r.logf("calm at height %d, with %d blobs saved", r.recorder.Height(), r.recorder.Saved())
	}
	r.testShares(ctx, random)
	r.recorder.Finish(ctx)
	r.checkRegistries(ctx)
	r.outcome.Heights, r.outcome.Blobs = r.recorder.Height(), r.recorder.Saved()
}

// storm returns once each fault of one deck has struck and healed.
func (r *run) storm(ctx context.Context, random *rand.Rand) {
	raging, calm := context.WithCancel(ctx)
	var faults sync.WaitGroup
	for _, c := range shuffledDeck(random) {
		f := &fault{run: r, kind: c.kind, ctx: ctx, raging: raging, random: rand.New(rand.NewPCG(random.Uint64(), 0))}
		faults.Go(func() { c.strike(f) })
		if !monotonic.Sleep(ctx, time.Duration(random.ExpFloat64()*float64(r.Gap))) {
			break
		}
	}
	monotonic.Sleep(ctx, 2*r.Gap)
	calm()
	faults.Wait()
}

func (r *run) each(members []*member, work func(*member)) {
	var group sync.WaitGroup
	for _, m := range members {
		group.Go(func() { work(m) })
	}
	group.Wait()
}

func (r *run) logf(format string, args ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	fmt.Fprintln(r.Log, time.Now().UTC().Format("15:04:05.000"), fmt.Sprintf(format, args...))
}

func (r *run) note(change func(*Outcome)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change(&r.outcome)
}

// incident fails the run unless err is nil, and lets it go on.
func (r *run) incident(err error) {
	if err != nil {
		r.logf("INCIDENT: %v", err)
		r.note(func(o *Outcome) { o.Incidents = append(o.Incidents, err) })
	}
}
