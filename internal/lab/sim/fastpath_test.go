package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
)

// checkFastPath plays Tidewater's posts on a healthy network, and returns what shows that it has needed a slower path.
// The limits are a little above what twenty shifts measure.
func checkFastPath(t *testing.T, loses func(from, to *node, kind wire.Kind) bool) (err error) {
	const length = 10 * time.Second
	s := onLimitedMachines(10, 10)
	s.pace, s.retention = chain.Eager, 20*time.Second
	stage(t, s, func(w *world) {
		if loses != nil {
			w.after(5*time.Second, func() { w.loses = loses })
			w.after(6*time.Second+length, func() { w.loses = nil })
		}
		r := w.runHealthy(tidewaterPosts(s.seed, 1.5, length), length)
		t.Logf("%s\n%s", r.describe(w), tableOfStages(r.posts))
		atMost := func(what string, got, most float64) {
			if got > most {
				err = errors.Join(err, fmt.Errorf("%s: %.3f, and not %v at most", what, got, most))
			}
		}
		mean := func(from, to int) float64 {
			return figuresBy(r.posts, func(p timedPost) time.Duration { return p.reached[to] - p.reached[from] }).mean.Seconds()
		}
		validator, _ := r.toValidators.per(r.bytes * len(w.powers))
		follower, _ := r.toFollowers.per(r.bytes * w.followers)
		atMost("lost rounds", float64(r.rounds-r.blocks), 1) // The last may be under way.
		atMost("syncs", float64(r.synced), 0)
		atMost("seconds for a post", figuresBy(r.posts, timedPost.wait).mean.Seconds(), 1.3)
		atMost("seconds from the seal to the first commit", mean(blockSealed, firstCommit), 0.55)
		atMost("seconds from there to the receipt", mean(firstCommit, receiptGiven), 0.09)
		atMost("copies for a validator", validator, 2.8)
		atMost("copies for a follower", follower, 1.15)
	})
	return err
}

func TestAHealthyNetworkNeedsNoSlowPath(t *testing.T) {
	t.Parallel()
	if err := checkFastPath(t, nil); err != nil {
		t.Error(err)
	}
}

// Pulls, repairs and sync make up for each of these, so no promise is broken.
func TestABrokenFastPathIsNoticed(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	isBulk := func(kind wire.Kind) bool { return kind.IsBulk() && !kind.IsSync() }
	for name, loses := range map[string]func(from, to *node, kind wire.Kind) bool{
		"no shards":             func(_, _ *node, kind wire.Kind) bool { return kind == wire.KindShard },
		"no bytes to followers": func(_, to *node, kind wire.Kind) bool { return !to.validates() && isBulk(kind) },
		"few votes across regions": func(from, to *node, kind wire.Kind) bool {
			return kind == wire.KindVotes && (from.id+to.id)%3 != 0 && from.contact.Region != to.contact.Region
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if err := checkFastPath(t, loses); err == nil {
				t.Error("nothing shows it")
			} else {
				t.Log(err)
			}
		})
	}
}
