// Package rollups drives real networks with the software that rollups run:
// Optimism's op-alt-da client, and the JSON-RPC clients that Nitro and ev-node build on.
package rollups

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// rollup is one stack's way to use a node. Its errors wrap the [client.Code] that they carry.
type rollup struct {
	path string
	put  func(ctx context.Context, url string, data []byte) (commitment []byte, err error)
	get  func(ctx context.Context, url string, commitment []byte) ([]byte, error)
	// givesUp reports whether an error would make the stack treat the data as absent or empty.
	givesUp func(error) bool
}

func (r rollup) url(p *devnet.Process) string { return p.API + r.path + "/rollup" }

func forEachRollup(t *testing.T, test func(*testing.T, rollup)) {
	t.Parallel()
	for name, r := range map[string]rollup{"OP": opStack, "Nitro": nitro} {
		t.Run(name, func(t *testing.T) { t.Parallel(); test(t, r) })
	}
}

// save posts as a batcher does: again after any error.
func (r rollup) save(t *testing.T, n *harness.Network, p *devnet.Process, data []byte) (commitment []byte) {
	t.Helper()
	n.Eventually("the post is saved", func() (err error) {
		commitment, err = r.put(n.Context(), r.url(p), data)
		return err
	})
	return commitment
}

// await reads as a rollup's node does: again after "unavailable". Any other answer is the last.
func (r rollup) await(n *harness.Network, p *devnet.Process, commitment []byte) (data []byte, err error) {
	n.Eventually(p.Name+" gives an answer", func() error {
		if data, err = r.get(n.Context(), r.url(p), commitment); errors.Is(err, client.ErrUnavailable) && !r.givesUp(err) {
			return err
		}
		return nil
	})
	return data, err
}

func (r rollup) wantData(t *testing.T, n *harness.Network, p *devnet.Process, commitment, want []byte) {
	t.Helper()
	if data, err := r.await(n, p, commitment); err != nil || !bytes.Equal(data, want) {
		t.Fatalf("%s gave %d other bytes for %x, %v", p.Name, len(data), commitment, err)
	}
}

func TestPostAndReadBackWhileANodeIsKilled(t *testing.T) {
	forEachRollup(t, func(t *testing.T, r rollup) {
		n := harness.Start(t)
		entry, victim := n.Followers[0], n.Validators[1]
		others := harness.Without(n.All, victim)
		load := n.Load(others...)
		killed := make(chan struct{})
		saved := map[string][]byte{}
		for i := range 12 {
			if i == 3 { // While this post is on its way.
				time.AfterFunc(20*time.Millisecond, func() { victim.Kill(); close(killed) })
			}
			data := harness.RandomBytes([]int{chain.MaxBlobSize, 120_001, 32}[i%3])
			commitment := r.save(t, n, entry, data)
			r.wantData(t, n, entry, commitment, data)
			r.wantData(t, n, others[i%len(others)], commitment, data)
			saved[string(commitment)] = data
		}
		<-killed
		n.Start(victim)
		for commitment, data := range saved {
			r.wantData(t, n, victim, []byte(commitment), data)
			if again := r.save(t, n, victim, data); string(again) != commitment {
				t.Errorf("a retry gave %x, not %x", again, commitment)
			}
		}
		n.Check(load.Stop(), n.All...)
	})
}

func TestAFrameOfMegabytesIsReadAtAnotherNode(t *testing.T) {
	forEachRollup(t, func(t *testing.T, r rollup) {
		n := harness.Start(t)
		entry, other, data := n.Followers[0], n.Followers[1], harness.RandomBytes(2_000_000)
		commitment, err := r.put(n.Context(), r.url(entry), data)
		n.Must(err)
		r.wantData(t, n, other, commitment, data)
		if again := r.save(t, n, other, data); !bytes.Equal(again, commitment) {
			t.Errorf("a retry gave %x, not %x", again, commitment)
		}
		if _, err := r.get(n.Context(), r.url(other)+"-other", commitment); !errors.Is(err, client.ErrInvalid) || r.givesUp(err) {
			t.Errorf("in another namespace: %v", err)
		}
	})
}

func TestUnknownData(t *testing.T) {
	forEachRollup(t, func(t *testing.T, r rollup) {
		n := harness.Start(t, harness.Size(4, 1))
		node := n.Followers[0]
		real := r.save(t, n, node, []byte("real"))

		unknown, future := slices.Clone(real), slices.Clone(real)
		unknown[len(unknown)-1]++
		if _, err := r.await(n, node, unknown); !errors.Is(err, client.ErrNotFound) {
			t.Errorf("what was never posted: %v", err)
		}
		// A pointer that meant nothing still does once somebody has posted its bytes.
		later := r.save(t, n, node, []byte("later"))
		if _, err := r.await(n, node, slices.Concat(real[:len(real)-32], later[len(later)-32:])); !errors.Is(err, client.ErrNotFound) {
			t.Errorf("what was posted at a later height: %v", err)
		}
		if _, err := r.get(n.Context(), r.url(node)+"-other", real); !errors.Is(err, client.ErrInvalid) || r.givesUp(err) {
			t.Errorf("what was posted in another namespace: %v", err)
		}
		future[len(future)-40] = 1 // The height's highest byte.
		if _, err := r.get(n.Context(), r.url(node), future); !errors.Is(err, client.ErrUnavailable) || r.givesUp(err) {
			t.Errorf("a height still to come: %v", err)
		}
		if _, err := r.get(n.Context(), r.url(node), real[:20]); !errors.Is(err, client.ErrInvalid) || r.givesUp(err) {
			t.Errorf("a malformed commitment: %v", err)
		}
	})
}

func TestLaggingData(t *testing.T) {
	forEachRollup(t, func(t *testing.T, r rollup) {
		n := harness.Start(t, harness.Size(4, 1))
		lagging, data := n.Followers[0], harness.RandomBytes(1000)
		n.Kill(lagging)
		commitment := r.save(t, n, n.Validators[0], data)
		n.Kill(n.Validators...)

		n.Start(lagging)
		if _, err := r.get(n.Context(), r.url(lagging), commitment); !errors.Is(err, client.ErrUnavailable) || r.givesUp(err) {
			t.Errorf("a node that is behind and alone: %v", err)
		}
		n.Start(n.Validators...)
		r.wantData(t, n, lagging, commitment, data)
	})
}

func TestExpiredData(t *testing.T) {
	forEachRollup(t, func(t *testing.T, r rollup) {
		n := harness.New(t, func(o *devnet.Options) { o.Retention = 3 * time.Second })
		early, late := n.Followers[0], n.Followers[1]
		n.Start(harness.Without(n.All, late)...)
		commitment := r.save(t, n, early, harness.RandomBytes(1000))
		height := n.Status(early).Height
		n.WaitStatus(early, "is well past the window", func(s client.Status) bool { return s.EarliestHeight > height+20 })

		n.Start(late) // It never held the bytes.
		for _, p := range n.Followers {
			n.WaitStatus(p, "has left the blob behind", func(s client.Status) bool { return s.EarliestHeight > height })
			if _, err := r.await(n, p, commitment); !errors.Is(err, client.ErrExpired) || r.givesUp(err) {
				t.Errorf("%s: %v", p.Name, err)
			}
		}
	})
}

func TestATokenInTheURL(t *testing.T) {
	forEachRollup(t, func(t *testing.T, r rollup) {
		n := harness.Start(t, harness.Size(1, 0))
		node, data := n.All[0], []byte("guarded")
		withToken := func(name, namespace string) string {
			secret, err := harness.Barge(t, "token", "add", name, "--namespace", namespace, "--home", string(node.Dir))
			n.Must(err)
			u, err := url.Parse(r.url(node))
			n.Must(err)
			u.User = url.UserPassword("batcher", string(bytes.TrimSpace([]byte(secret))))
			return u.String()
		}
		refused := func(url string, want client.Code) {
			t.Helper()
			if _, err := r.put(n.Context(), url, data); !errors.Is(err, want) {
				t.Errorf("got %v, want %s", err, want)
			}
		}
		right, wrong := withToken("right", "rollup"), withToken("wrong", "other")
		refused(r.url(node), client.ErrUnauthorized)
		refused(wrong, client.ErrForbidden)
		commitment, err := r.put(n.Context(), right, data)
		n.Must(err)
		r.wantData(t, n, node, commitment, data)

		_, err = harness.Barge(t, "token", "revoke", "right", "--home", string(node.Dir))
		n.Must(err)
		refused(right, client.ErrUnauthorized)
	})
}

// withStatus adds the code that goes with an HTTP status to err.
func withStatus(err error, status int) error {
	for _, code := range []client.Code{
		client.ErrInvalid, client.ErrUnauthorized, client.ErrForbidden, client.ErrNotFound, client.ErrExpired, client.ErrUnavailable,
	} {
		if code.Status() == status {
			return fmt.Errorf("%w: %w", code, err)
		}
	}
	return err
}
