package proxy

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"iter"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/api/apitest"
	"github.com/barge-chain/barge/internal/proxy/objects"
)

// A storm puts a proxy through stalls, kills, rollbacks, copies and a bucket that fails for minutes, while rollups write and read.
// This file has the faults, storm_writers_test.go the posts and the audits of them, and storm_readers_test.go the streams.
// The seed fixes the faults and the data, and not the order of goroutines.

var (
	firstStorm = flag.Uint64("from", 1, "the seed of the first storm")
	storms     = flag.Uint64("storms", defaultStorms, "how many storms a proxy is put through")
	logsStorms = flag.Bool("trace", false, "log the proxy's own messages in a storm")
)

const (
	stormWindow = 3 * time.Minute
	stormRounds = 5
	// healsWithin is how long a proxy gets to be whole once all faults have ended. Its pauses between tries grow to the length of an outage.
	healsWithin = 5 * time.Minute
)

func TestAProxyThatReportsNoGapServesAllThatItHasConfirmed(t *testing.T) {
	for seed := *firstStorm; seed < *firstStorm+*storms; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			playStorm(t, seed, func() objects.Store { return must(objects.OpenFolder(vfs.NewMem(), "archive")) })
		})
	}
}

type storm struct {
	*world
	seed     uint64
	random   *rand.Rand // of the faults
	newStore func() objects.Store
	bucket   *moodyStore
	folder   string // with the checkpoint

	isCopied     bool // The proxy has not been whole since the move to a copy,
	isRolledBack bool // or since a rollback.
	hasLied      bool // The bucket has denied objects, which makes false gaps.
	mayHaveLost  bool // The bucket has failed for longer than the window.

	alive     atomic.Pointer[life]
	isRestful atomic.Bool // The rollups post seldom.

	mu       sync.Mutex
	branches []*branch // the chain's last
	posts    []*post
	counts   map[string]int
}

// branch is the chain of one era.
type branch struct {
	*apitest.Network
	kept uint64 // how many blocks it shares with the branch before it
}

// life is one run of the proxy. From its kill on, nothing that it does has any effect.
type life struct {
	*running
	store    objects.Store
	isKilled atomic.Bool
}

func playStorm(t *testing.T, seed uint64, newStore func() objects.Store) {
	run(t, func(w *world) {
		s := &storm{world: w, seed: seed, random: rand.New(rand.NewPCG(seed, 0)), newStore: newStore, counts: map[string]int{}}
		s.branches, s.folder = []*branch{{Network: w.Network}}, filepath.Join(w.t.TempDir(), "0")
		must(0, os.Mkdir(s.folder, 0o700))
		s.use(newStore())
		s.startProxy()
		stopWriters, stopReaders := s.startWriters(), s.startReaders()
		defer stopReaders(false)
		defer stopWriters()
		outage := s.random.IntN(2 * stormRounds)
		for round := 0; round < stormRounds && !w.t.Failed(); round++ {
			if round == outage {
				s.longOutage()
			} else {
				s.round()
			}
			s.awaitWhole()
		}
		if w.t.Failed() {
			return
		}
		for end := time.Now().Add(time.Minute); len(s.standing()) < 10 && time.Now().Before(end); { // A rollback may have left none.
			time.Sleep(time.Second)
		}
		stopWriters()
		s.awaitWhole()
		stopReaders(!s.mayHaveLost && !w.t.Failed())
		if served := s.audit(true); !s.mayHaveLost && (served == 0 || served < len(s.standing())) {
			w.t.Errorf("the last audit has read only %d of %d posts", served, len(s.standing()))
		}
		w.t.Logf("counts: %v", s.counts)
	}, apitest.Ordered("a"), func(p *chain.Params) { p.Retention.Duration = stormWindow })
}

// note logs and counts something that has happened.
func (s *storm) note(what string, details ...any) {
	s.count(what, 1)
	s.t.Logf("%s, height %d: %s %v", time.Now().Format("04:05.000"), s.chain().tip(), what, details)
}

func (s *storm) count(what string, n int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.counts[what] += n
}

func (s *storm) allBranches() []*branch {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clip(s.branches)
}

func (s *storm) chain() *branch {
	all := s.allBranches()
	return all[len(all)-1]
}

func (b *branch) tip() uint64 { return uint64(len(b.Blocks())) }

func (b *branch) has(block chain.Ancestor) bool {
	blocks := b.Blocks()
	return block.Height <= uint64(len(blocks)) && blocks[block.Height-1].Hash() == block.Hash
}

func between(random *rand.Rand, least, most time.Duration) time.Duration {
	return least + time.Duration(random.Int64N(int64(most-least))).Truncate(time.Millisecond)
}

func (s *storm) pause(most time.Duration) { time.Sleep(between(s.random, 0, most)) }

func (s *storm) use(store objects.Store) {
	s.bucket = &moodyStore{Store: store, t: s.t, random: rand.New(rand.NewPCG(s.seed, 1))}
}

func (s *storm) startProxy() {
	l := &life{store: s.bucket}
	l.running = s.launch(func(c *Config) {
		c.Archive, c.Client.HTTP = l, &http.Client{Transport: l.linkTo(s.world)}
		c.Client.Genesis, c.Client.Checkpoint = s.Genesis.Copy(), filepath.Join(s.folder, "checkpoint")
		if !*logsStorms {
			c.Logger = slog.New(slog.DiscardHandler)
		}
	})
	s.alive.Store(l)
}

// kill moves the checkpoint's folder out of the proxy's reach. Its files stay the same ones.
func (s *storm) kill() {
	l, old := s.alive.Load(), s.folder
	s.note("kill")
	l.isKilled.Store(true)
	s.folder += "0"
	must(0, os.Rename(old, s.folder))
	go l.stop()
}

var errKilled = errors.New("the process has been killed")

func (l *life) Get(ctx context.Context, key string, from, limit int) ([]byte, error) {
	if l.isKilled.Load() {
		return nil, errKilled
	}
	return l.store.Get(ctx, key, from, limit)
}

func (l *life) Put(ctx context.Context, key string, data []byte) error {
	if l.isKilled.Load() {
		return errKilled
	}
	return l.store.Put(ctx, key, data)
}

func (l *life) List(ctx context.Context, folder, after string) iter.Seq2[string, error] {
	return l.store.List(ctx, folder, after)
}

func (l *life) Address() string { return fmt.Sprintf("%p", l.store) }

type transportFunc func(*http.Request) (*http.Response, error)

func (f transportFunc) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

func (l *life) linkTo(to http.RoundTripper) transportFunc {
	return func(r *http.Request) (*http.Response, error) {
		if l.isKilled.Load() {
			return dead(r, nil)
		}
		return to.RoundTrip(r)
	}
}

// RoundTrip leads the host localhost to the proxy that runs now, and the others to the nodes.
func (s *storm) RoundTrip(r *http.Request) (*http.Response, error) {
	if l := s.alive.Load(); r.URL.Host == "localhost" {
		return l.linkTo(l.running).RoundTrip(r)
	}
	return s.world.RoundTrip(r)
}

// round plays up to three events while a node, the bucket or both are in trouble, and often audits the proxy amid that.
func (s *storm) round() {
	defer s.bucketRecovers()
	defer s.troubleNode()()
	m, share := mood(s.random.IntN(int(moods))), []float64{0.1, 0.4, 1}[s.random.IntN(3)]
	s.note("mood", m, share)
	s.hasLied = s.hasLied || m == lying
	s.bucket.set(m, share)
	events := []func(){s.stall, s.loseNodes, s.withholdBlobs, s.restart, s.restart, s.rollBack, s.moveToCopy}
	for range 1 + s.random.IntN(3) {
		s.pause(6 * time.Second)
		events[s.random.IntN(len(events))]()
	}
	if s.pause(6 * time.Second); s.random.IntN(2) == 0 {
		s.audit(s.random.IntN(3) > 0)
	}
}

func (s *storm) bucketRecovers() { s.bucket.set(calm, 0) }

func (s *storm) troubleNode() (heal func()) {
	i, kind := s.random.IntN(len(s.links)), s.random.IntN(6)
	if kind > 3 {
		return func() {}
	}
	s.note("trouble at a node", i, kind)
	if node := s.links[i].node.Load(); kind == 3 {
		node.CutOff(client.Live)
		return node.Heal
	}
	s.fail([]fault{dead, frozen, garbling}[kind], i)
	return func() { s.fail(nil, i) }
}

func (s *storm) stall() {
	d := between(s.random, 3*time.Second, 25*time.Second)
	s.note("stall", d)
	s.chain().Halt(d)
	for i := range s.links {
		node := s.links[i].node.Load()
		node.Stall()
		defer node.Heal()
	}
	if time.Sleep(d / 2); s.random.IntN(3) == 0 {
		s.kill()
		s.startProxy()
	}
	time.Sleep(d / 2)
}

// failAll returns the function that gives each node its earlier fault back.
func (s *storm) failAll(f fault) func() {
	var before [len(s.links)]*fault
	for i := range s.links {
		before[i] = s.links[i].fault.Load()
	}
	s.fail(f, 0, 1, 2)
	return func() {
		for i := range s.links {
			s.links[i].fault.Store(before[i])
		}
	}
}

func (s *storm) loseNodes() {
	s.note("nodes gone")
	defer s.failAll(dead)()
	s.pause(12 * time.Second)
}

// withholdBlobs lasts for longer than the archive waits for one.
func (s *storm) withholdBlobs() {
	s.note("blobs withheld")
	defer s.failAll(func(r *http.Request, honest func() (*http.Response, error)) (*http.Response, error) {
		if r.Method == http.MethodGet && strings.Contains(r.URL.Path, "/blobs/") {
			return dead(r, honest)
		}
		return honest()
	})()
	time.Sleep(between(s.random, 8*time.Second, 18*time.Second))
}

func (s *storm) restart() {
	s.kill()
	s.pause(8 * time.Second)
	s.startProxy()
}

func (s *storm) rollBack() {
	old := s.chain()
	old.Halt(time.Hour)
	s.pause(5 * time.Second)
	kept := old.tip() - min(old.tip(), uint64(s.random.IntN(40)))
	s.note("rollback", kept)
	next := &branch{old.RollBack(kept, chain.Era(1000*len(s.allBranches()))), kept}
	s.t.Cleanup(next.Close)
	s.mu.Lock()
	s.branches = append(s.branches, next)
	s.mu.Unlock()
	s.connect(next.Network)
	s.isRolledBack = true
}

// moveToCopy copies the store by name while the proxy runs, as a backup does, and restarts the proxy on the copy with its own checkpoint.
func (s *storm) moveToCopy() {
	s.note("copy")
	from, to := s.bucket.Store, s.newStore()
	for _, ns := range []string{"a", "b"} {
		root := fmt.Sprintf("%s-%.16s/%s", s.Genesis.ChainID, s.Genesis.Hash().String(), ns)
		for _, kind := range []string{"blobs", "charters", "headers", "progress.json", "stamp"} {
			keys := []string{root + "/" + kind}
			if !strings.Contains("progress.json stamp", kind) {
				keys = nil
				for key, err := range from.List(s.t.Context(), root+"/"+kind, "") {
					keys = append(keys, must(key, err))
				}
			}
			for _, key := range keys {
				if data, err := from.Get(s.t.Context(), key, 0, 1<<24); !errors.Is(err, objects.ErrMissing) {
					must(0, to.Put(s.t.Context(), key, must(data, err)))
				}
			}
			s.pause(2 * time.Second)
		}
	}
	s.kill()
	s.use(to)
	s.isCopied = true
	s.startProxy()
}

// longOutage has the bucket fail for minutes, and in one case of three for longer than the window.
func (s *storm) longOutage() {
	d := between(s.random, time.Minute+30*time.Second, 2*time.Minute)
	if s.random.IntN(3) == 0 {
		d, s.mayHaveLost = stormWindow+30*time.Second, true
	}
	m, share := []mood{failing, hanging, late}[s.random.IntN(3)], []float64{0.6, 1}[s.random.IntN(2)]
	s.note("long outage", d, m, share)
	s.bucket.set(m, share)
	defer s.bucketRecovers()
	s.isRestful.Store(true)
	defer s.isRestful.Store(false)
	if time.Sleep(d / 2); s.random.IntN(2) == 0 {
		s.restart()
	}
	if time.Sleep(d / 2); s.random.IntN(2) == 0 {
		s.audit(s.random.IntN(2) == 0)
	}
}

// awaitWhole fails unless the proxy soon reports every height of the chain, and has checked them.
func (s *storm) awaitWhole() {
	tip := s.chain().tip()
	lacks := func(r report) bool {
		return r.Failure != "" || r.Behind > 0 || r.Through <= tip || r.Through > s.chain().tip() || r.Unchecked > 0 || len(r.Gaps) > 0 && !s.mayHaveLost
	}
	for began := time.Now(); !s.t.Failed(); time.Sleep(time.Second) {
		all := s.alive.Load().reports()
		if !lacks(all["a"]) && !lacks(all["b"]) {
			s.isCopied, s.isRolledBack = false, false
			return
		} else if time.Since(began) > healsWithin {
			s.t.Fatalf("%v after the last fault, at height %d, the proxy reports %+v", healsWithin, s.chain().tip(), all)
		}
	}
}
