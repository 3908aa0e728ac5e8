package pool_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
)

func TestAStandbyIsSentAPostThatItDoesNotConfirm(t *testing.T) {
	standbys := []chain.PublicKey{{0}, {1}, {2}}
	for name, c := range map[string]struct {
		// A letter for each standby. c confirms always, s once it is sent the post, r refuses it, and - is silent.
		answers string
		want    []string
	}{
		"all see it in the queue":      {"ccc", []string{"0 at 0s"}},
		"two liars vouch for it":       {"ccs", []string{"0 at 0s", "2 at 400ms"}},
		"two are silent":               {"--s", []string{"0 at 0s", "1 at 400ms", "2 at 800ms", "0 at 1.2s", "1 at 1.6s", "0 at 2.8s"}},
		"two refuse, and say no more":  {"rrs", []string{"0 at 0s", "1 at 10ms", "2 at 20ms", "0 at 800ms", "1 at 1.2s", "0 at 2.4s", "1 at 2.8s"}},
		"one denies what the rest see": {"c-c", []string{"0 at 0s", "1 at 400ms", "1 at 1.2s", "1 at 2.8s"}},
	} {
		var d pool.Deliveries
		var got []string
		var sent [3]bool
		for now := start; now.Sub(start) < 3*time.Second; now = now.Add(10 * time.Millisecond) {
			if peer, due, _ := d.Next(standbys, now); !now.Before(due) {
				d.Send(peer, now)
				got, sent[peer[0]] = append(got, fmt.Sprint(peer[0], " at ", now.Sub(start))), true
			}
			d.Next(standbys, now)
			for i, answer := range c.answers {
				switch {
				case answer == 'c', answer == 's' && sent[i]:
					d.Confirm(standbys[i], now)
				case answer == 'r':
					d.Refuse(standbys[i])
				}
			}
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: sent to %q, want %q", name, got, c.want)
		}
	}
}
