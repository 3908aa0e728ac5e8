//go:build long

package test

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/test/harness"
)

// answer is what became of a post that was sent once.
type answer struct {
	wait time.Duration
	err  error
}

type answers []answer

// sendEvery posts full blobs on a schedule, whatever the answers, and then waits for all of those.
func sendEvery(ctx context.Context, gap, length time.Duration, route func(i int) (*devnet.Process, chain.Namespace)) answers {
	var posts sync.WaitGroup
	all, began := make(answers, length/gap), time.Now()
	for i := range all {
		due := began.Add(time.Duration(i) * gap)
		time.Sleep(time.Until(due))
		posts.Go(func() {
			p, ns := route(i)
			_, err := harness.Client(p).Post(ctx, ns, harness.RandomBytes(chain.MaxBlobSize))
			all[i] = answer{time.Since(due), err}
		})
	}
	posts.Wait()
	return all
}

func postEvery(t *testing.T, p *devnet.Process, ns chain.Namespace, gap, length time.Duration) answers {
	return sendEvery(t.Context(), gap, length, func(int) (*devnet.Process, chain.Namespace) { return p, ns })
}

// waits fails the test unless every post was saved.
func (all answers) waits(t *testing.T) (waits []time.Duration) {
	t.Helper()
	var failed answers
	for _, a := range all {
		if waits = append(waits, a.wait); a.err != nil {
			failed = append(failed, a)
		}
	}
	if len(failed) > 0 {
		t.Errorf("%d of %d posts failed, the first after %v with %v", len(failed), len(all), failed[0].wait, failed[0].err)
	}
	return waits
}

func summarise(waits []time.Duration) string {
	if len(waits) == 0 {
		return "none"
	}
	return fmt.Sprintf("%d, p50 %v, p99 %v", len(waits), quantile(waits, 0.5).Round(time.Millisecond), quantile(waits, 0.99).Round(time.Millisecond))
}

// A flood of three times what the chain can take runs for a minute. Polite
// namespaces post at the first flooded follower, at another and at a validator.
//
// The commons is divided among entry nodes first. A flood at all seven leaves each of them less than
// one polite namespace posts, or that much for 41 namespaces, so there the polite ones have a reserved share.
func TestOverload(t *testing.T) {
	t.Parallel()
	const length, warmUp = time.Minute, 10 * time.Second
	for name, c := range map[string]struct {
		namespaces, entries int
		politeGap           time.Duration // under a fair share, and out of step with the blocks
	}{
		"one namespace at one node":   {1, 1, 970 * time.Millisecond},
		"one namespace at every node": {1, 7, 970 * time.Millisecond},
		"40 namespaces at one node":   {40, 1, 9300 * time.Millisecond},
		"40 namespaces at every node": {40, 7, 9300 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := harness.Start(t, harness.Size(4, 3), oneBlockASecond)
			entries := slices.Concat(n.Followers, n.Validators)[:c.entries]
			polite := []*devnet.Process{n.Followers[0], n.Followers[1], n.Validators[0]}
			if c.entries > 1 {
				reserve(n, polite, chain.Rate(int64(chain.BlobPerSecond)*int64(time.Second)/int64(c.politeGap)))
			}
			var flood answers
			var senders sync.WaitGroup
			defer senders.Wait()
			senders.Go(func() {
				flood = sendEvery(t.Context(), time.Second/18, warmUp+length, func(i int) (*devnet.Process, chain.Namespace) {
					return entries[i%len(entries)], chain.Namespace(fmt.Sprint("flood-", i%c.namespaces))
				})
			})
			time.Sleep(warmUp)
			for _, p := range polite {
				senders.Go(func() {
					waits := postEvery(t, p, chain.Namespace("polite-"+p.Name), c.politeGap, length).waits(t)
					if t.Logf("polite posts at %s: %s", p.Name, summarise(waits)); quantile(waits, 0.99) > 6*time.Second {
						t.Errorf("the flood has delayed the posts at %s", p.Name)
					}
				})
			}
			first := n.Status(entries[0]).Height
			memory := newWatch(t, n, n.All, residentMB)
			memory.run(length)
			expectFull(t, n, first, length)
			memory.judge()
			senders.Wait()
			expectPromptRefusals(t, flood)
		})
	}
}

// reserve gives the polite namespace of each of some nodes a share, with that node as its writer.
func reserve(n *harness.Network, nodes []*devnet.Process, share chain.Rate) {
	operator, err := home.ReadKey(filepath.Join(n.Dir, devnet.OperatorKeyFile))
	n.Must(err)
	c, err := client.New(client.Config{Genesis: n.Genesis, Nodes: []string{nodes[0].API}})
	n.Must(err)
	_, err = c.ChangeRegistry(n.Context(), operator, func(r chain.Registry) (chain.Registry, error) {
		for _, p := range nodes {
			r = r.With(chain.Registration{Name: chain.Namespace("polite-" + p.Name), Writers: []chain.PublicKey{n.Status(p).Key}, Share: share})
		}
		return r, nil
	})
	n.Must(err)
}

func expectFull(t *testing.T, n *harness.Network, first uint64, length time.Duration) {
	last, blobs := n.Status(n.All[0]).Height, 0
	for height := first + 1; height <= last; height++ {
		block, err := harness.Client(n.All[0]).Block(t.Context(), height)
		n.Must(err)
		blobs += len(block.Blobs)
	}
	t.Logf("%d blobs in %d blocks", blobs, last-first)
	if slots := int(max(last-first, uint64(length/time.Second))) * n.Genesis.MaxBlobs; blobs < slots*95/100 {
		t.Errorf("the chain had %d slots", slots)
	}
}

// expectPromptRefusals allows a flood two answers: a receipt, or a quick 429 that says when to try again.
func expectPromptRefusals(t *testing.T, flood answers) {
	var refused []time.Duration
	others := slices.DeleteFunc(flood, func(a answer) bool {
		problem, ok := errors.AsType[*client.Problem](a.err)
		if ok = ok && problem.Status == 429 && problem.RetryAfter > 0; ok {
			refused = append(refused, a.wait)
		}
		return ok
	})
	t.Logf("the flood's posts: saved %s; refused %s", summarise(others.waits(t)), summarise(refused))
	if len(refused) < len(flood)/2 || quantile(refused, 0.99) > time.Second {
		t.Error("the excess was not refused promptly")
	}
}

// The median is judged, since a few dozen posts say little about a p99.
func TestReadersAndASyncingPeerDoNotHoldUpPosts(t *testing.T) {
	t.Parallel()
	const phase = 20 * time.Second
	n := harness.New(t, oneBlockASecond, slowLinks, withHistory(400, "f001"), func(o *devnet.Options) {
		o.History.Blobs, o.History.BlobSize = 6, chain.MaxBlobSize
	})
	entry, late := n.Followers[0], n.Followers[1]
	n.Start(harness.Without(n.All, late)...)
	n.WaitReady(harness.Without(n.All, late)...)
	time.Sleep(2 * time.Second) // The chain is making up for its start.
	measure := func(name string) time.Duration {
		waits := postEvery(t, entry, "steady", 370*time.Millisecond, phase).waits(t)
		t.Logf("%s: %s", name, summarise(waits))
		return quantile(waits, 0.5)
	}
	limit := measure("alone") + 250*time.Millisecond

	stop := readHard(t, entry, n.Validators[0])
	withReaders := measure("beside readers")
	t.Logf("%.0f full blobs were read each second", float64(stop())/phase.Seconds())

	n.Start(late)
	withSync := measure("beside a sync")
	if s := n.Status(late); s.State != client.Filling || s.Filling.WholeFrom > 400 {
		t.Errorf("%s was meant to be syncing all the while: %+v", late.Name, s)
	}
	t.Logf("it has still to fetch %+v", n.Status(late).Filling)
	if max(withReaders, withSync) > limit {
		t.Error("the wait has moved")
	}
}

// readHard reads the blobs of the first hundred blocks without pause, until stop.
func readHard(t *testing.T, nodes ...*devnet.Process) (stop func() (reads int64)) {
	ctx, cancel := context.WithCancel(t.Context())
	var readers sync.WaitGroup
	var reads atomic.Int64
	for i := range 8 {
		readers.Go(func() {
			for node := (client.Node{URL: nodes[i%len(nodes)].API}); ctx.Err() == nil; {
				next := reads.Add(1)
				if _, err := node.BlobAt(ctx, 1+uint64(next/6%100), int(next%6)); err != nil && ctx.Err() == nil {
					t.Errorf("a read failed: %v", err)
					return
				}
			}
		})
	}
	return func() int64 { cancel(); readers.Wait(); return reads.Load() }
}
