package follow_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/internal/net/wire"
)

// crowded returns a world with far more followers than its validators admit.
func crowded(t *testing.T, validators, followers int) *world {
	t.Parallel()
	w := newWorld(t, validators, followers)
	w.places = 96
	return w
}

func allServed(s shape) bool { return allFed(s) && allCanPost(s) }

func TestEarlyFollowersKeepNoLaterOneOut(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for _, validators := range []int{1, 3, 4} {
		t.Run(fmt.Sprint(validators), func(t *testing.T) {
			w := crowded(t, validators, 200)
			w.expect("all are served", 30*time.Second, allServed)
			w.run(time.Minute)
			w.misses, w.refusals = 0, 0
			if w.run(time.Minute); w.misses > 0 || !allServed(w.shape()) {
				t.Errorf("%d blocks were missed, and the shape is %+v", w.misses, w.shape())
			}
			if validators >= 3 && w.refusals > 3*validators*len(w.followers) {
				t.Errorf("the validators refused %d calls in a minute", w.refusals)
			}
		})
	}
}

func TestStandInsThatFailAreReplaced(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for name, fail := range map[string]func(*node){"dead": kill, "frozen": freeze, "withholding": withhold} {
		t.Run(name, func(t *testing.T) {
			w := crowded(t, 4, 200)
			w.run(30 * time.Second)
			for _, n := range w.followers {
				if w.rand.IntN(3) == 0 {
					fail(n)
				}
			}
			w.expect("all can post", 5*time.Second, allCanPost)
			w.expect("all are served", 2*time.Minute, allServed)
		})
	}
}

func TestAFollowerReturnsToContactsThatHaveRoomAgain(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	w := crowded(t, 4, 200)
	w.run(30 * time.Second)
	w.places = 0
	w.run(2 * time.Minute)
	for _, n := range w.followers {
		keys, _ := n.seeker.Outlets(w.clock())
		if gateway := w.byKey[keys[0]]; gateway.seeker != nil && slices.ContainsFunc(w.validators, func(v *node) bool { return v.Region == n.Region }) {
			t.Fatalf("%s still hands its posts to %s", n.Name, gateway.Name)
		}
	}
}

// The liar names another accomplice each time, and says that it is near.
func TestALiarsNamesTakeNoPlaceButItsOwn(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for name, lie := range map[string]func(*node){"dead": kill, "withholding": withhold} {
		t.Run(name, func(t *testing.T) {
			w := crowded(t, 4, 200)
			var accomplices []*node
			for i := range 50 {
				accomplices = append(accomplices, w.add(fmt.Sprint("a", i), 0))
				lie(accomplices[i])
			}
			w.validators[0].refer = func() wire.Contact { return accomplices[w.rand.IntN(len(accomplices))].Contact }
			for range 60 {
				w.run(time.Second)
				for _, n := range w.followers {
					keys, _ := n.seeker.Outlets(w.clock())
					liars := 0
					for _, key := range keys {
						if slices.Contains(accomplices, w.byKey[key]) {
							liars++
						}
					}
					if liars > 1 {
						t.Fatalf("%d gateways of %s were named by the liar", liars, n.Name)
					}
				}
			}
			w.expect("all are served", time.Minute, allServed)
		})
	}
}
