package client_test

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
)

// runGiveUps runs a test with one node and with three, and with a new branch that is shorter than the old and one that is longer.
// The branches part at once. The nodes get the order when the test calls order.
func runGiveUps(t *testing.T, test func(ctx context.Context, t *testing.T, b *branches, order func())) {
	for hosts, nodes := range map[int]string{1: "one node", 3: "three nodes"} {
		for halt, length := range map[time.Duration]string{0: "longer", 130 * time.Second: "shorter"} {
			t.Run(nodes+", "+length, func(t *testing.T) {
				runBranches(t, time.Hour, func(ctx context.Context, t *testing.T, b *branches) {
					b.hosts = b.hosts[:hosts]
					b.kept.Halt(halt)
					b.kept.Enter(1000)
					time.Sleep(130 * time.Second)
					ctx, cancel := context.WithTimeout(ctx, time.Minute)
					defer cancel()
					test(ctx, t, b, func() { b.order("a", "b", "c") })
				})
			})
		}
	}
}

func TestAStreamThatAwaitsABlockEndsOnceItsLastIsGivenUp(t *testing.T) {
	runGiveUps(t, func(ctx context.Context, t *testing.T, b *branches, order func()) {
		must(b.nodes["a"][0].Post(ctx, "a", []byte("lost")))
		time.AfterFunc(5*time.Second, order)
		began := time.Now()
		for _, err := range b.connect(nil).Blocks(ctx, 0) {
			if err != nil && (!errors.Is(err, client.ErrGivenUp) || time.Since(began) > 15*time.Second) {
				t.Errorf("after %v it ends with: %v", time.Since(began), err)
			}
		}
	})
}

func TestAFollowerEndsOnceTheBlockThatItReadsIsGivenUp(t *testing.T) {
	runGiveUps(t, func(ctx context.Context, t *testing.T, b *branches, order func()) {
		lost := must(b.nodes["a"][0].PostBatch(ctx, "a", []byte("first"), []byte("second")))
		for blob, err := range b.connect(nil).Follow(ctx, "a", lost[0].Height) {
			if blob.Receipt == lost[0] {
				order()
				time.Sleep(20 * time.Second)
			} else if !errors.Is(err, client.ErrGivenUp) {
				t.Errorf("it yields %q, %v", blob.Data, err)
			}
		}
	})
}

func TestAFollowerReadsTheRestOfABlockThatAnOrderKeeps(t *testing.T) {
	for _, hosts := range []int{1, 3} {
		runBranches(t, time.Hour, func(ctx context.Context, t *testing.T, b *branches) {
			b.hosts = b.hosts[:hosts]
			b.order("a", "b", "c")
			saved := must(b.nodes["a"][1].PostBatch(ctx, "a", []byte("first"), []byte("second")))
			for blob, err := range b.connect(nil).Follow(ctx, "a", saved[0].Height) {
				if err != nil {
					t.Fatal(err)
				} else if blob.Receipt == saved[1] {
					break
				}
				b.kept.Enter(1000)
				time.Sleep(20 * time.Second)
			}
		})
	}
}

func TestAReadBeginsAgainIfItsBlockIsGivenUp(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	// orderAt has the order given just before the request for a blob that follows so many others.
	orderAt := func(b *branches, others int32, order func()) {
		var reads atomic.Int32
		once := sync.OnceFunc(order)
		b.before = func(r *http.Request) {
			if strings.Contains(r.URL.Path, "/blobs/") && reads.Add(1) > others {
				once()
			}
		}
	}
	runGiveUps(t, func(ctx context.Context, t *testing.T, b *branches, order func()) {
		lost := must(b.nodes["a"][0].Post(ctx, "a", []byte("lost")))
		orderAt(b, 0, order)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute) // It waits for the new block at that height.
		defer cancel()
		if _, err := b.connect(nil).GetAt(ctx, lost.Height, lost.Index); !errors.Is(err, client.ErrNotFound) {
			t.Errorf("the blob at that place: %v", err)
		}
	})
	runGiveUps(t, func(ctx context.Context, t *testing.T, b *branches, order func()) {
		lost := must(b.connect(nil).PostPayload(ctx, "a", make([]byte, chain.MaxBlobSize+1)))
		orderAt(b, 1, order)
		if _, err := b.connect(nil).GetPayload(ctx, lost.Commitment); !errors.Is(err, client.ErrNotFound) {
			t.Errorf("the payload: %v", err)
		}
	})
}

func TestAPayloadThatWaitsThroughAnOrderIsPostedAgain(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	runGiveUps(t, func(ctx context.Context, t *testing.T, b *branches, order func()) {
		var posts atomic.Int32
		once, data := sync.OnceFunc(order), randomBytes(20*chain.MaxBlobSize)
		b.before = func(r *http.Request) {
			if r.Method == http.MethodPost && posts.Add(1) > 8 {
				once()
			}
		}
		r := must(b.connect(nil).PostPayload(ctx, "a", data))
		if got, err := b.connect(nil).GetPayload(ctx, r.Commitment); err != nil || !bytes.Equal(got.Data, data) {
			t.Errorf("the payload of its receipt: %v", err)
		}
	})
}

// The liar is the only node. It holds back one answer until the order has been given, and then tells what was true before.
func TestAReceiptThatIsHeldBackUntilAnOrderConfirmsNothing(t *testing.T) {
	for name, path := range map[string]string{"the receipt": "/v1/namespaces/a/blobs", "its block": "/v1/blocks/"} {
		t.Run(name, func(t *testing.T) {
			runBranches(t, time.Hour, func(ctx context.Context, t *testing.T, b *branches) {
				b.hosts = b.hosts[:1]
				b.kept.Enter(1000)
				must(b.nodes["a"][0].Post(ctx, "a", []byte("lost")))
				once := sync.OnceFunc(func() {
					time.Sleep(15 * time.Second)
					b.isOver.Store(true)
				})
				b.before = func(r *http.Request) {
					if strings.HasPrefix(r.URL.Path, path) {
						once()
					}
				}
				ctx, cancel := context.WithTimeout(ctx, time.Minute)
				defer cancel()
				if r, err := b.connect(nil).Post(ctx, "a", []byte("lost")); !errors.Is(err, client.ErrPending) {
					t.Errorf("it is saved in block %d: %v", r.Height, err)
				}
			})
		})
	}
}

func TestAChangeThatWaitsThroughAnOrderDoesNotWaitForTheBranchToGrow(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	runGiveUps(t, func(ctx context.Context, t *testing.T, b *branches, order func()) {
		must(b.nodes["a"][0].Post(ctx, "a", []byte("lost")))
		once := sync.OnceFunc(order)
		b.before = func(r *http.Request) {
			if r.Method == http.MethodPost {
				once()
			}
		}
		if _, err := b.connect(nil).ChangeRegistry(ctx, b.old.OperatorKey, revoking("ours")); err != nil {
			t.Error(err)
		}
	})
}

// The first node gives a copy that has run out, so the others are asked too. They answer only after the order, which keeps an earlier copy.
func TestALookupThatWaitsThroughAnOrderGivesNoCopyThatWasGivenUp(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	lookups := map[string]func(context.Context, *client.Client, chain.Hash) (uint64, error){
		"a blob": func(ctx context.Context, c *client.Client, commitment chain.Hash) (uint64, error) {
			r, err := c.Receipt(ctx, commitment)
			return r.Height, err
		},
		"a payload": func(ctx context.Context, c *client.Client, commitment chain.Hash) (uint64, error) {
			r, err := c.PayloadReceipt(ctx, commitment)
			return r.Height, err
		},
	}
	for what, lookUp := range lookups {
		for who, ordered := range map[string][]string{"all have the order": {"a", "b", "c"}, "the others have it": {"b", "c"}, "none has it": nil} {
			t.Run(what+", "+who, func(t *testing.T) {
				runBranches(t, time.Minute, func(ctx context.Context, t *testing.T, b *branches) {
					old := b.nodes["a"][0]
					go func() { must(old.PostPayload(ctx, "a", []byte("twice"))) }()
					kept := must(b.nodes["a"][1].PostPayload(ctx, "a", []byte("twice")))
					time.Sleep(2 * time.Minute)
					lost := must(old.Post(ctx, "a", must(old.Blob(ctx, kept.Commitment))))
					b.kept.Enter(1000)
					time.Sleep(2 * time.Minute)

					time.AfterFunc(2*time.Second, func() { b.order(ordered...) })
					back := time.Now().Add(20 * time.Second)
					b.before = func(r *http.Request) {
						if r.URL.Host != "a" && strings.HasSuffix(r.URL.Path, "/receipt") {
							sleep(r.Context(), time.Until(back))
						}
					}
					ctx, cancel := context.WithTimeout(ctx, time.Minute)
					defer cancel()
					if height, err := lookUp(ctx, b.connect(nil), kept.Commitment); height == lost.Height || ordered != nil && height != kept.Height {
						t.Errorf("block %d is kept and block %d given up, and it says %d: %v", kept.Height, lost.Height, height, err)
					}
				})
			})
		}
	}
}

// The bytes are held back until the client has learned of the order in another call.
func TestAReadGivesNoPlaceThatItsClientKnowsToBeGivenUp(t *testing.T) {
	runBranches(t, time.Hour, func(ctx context.Context, t *testing.T, b *branches) {
		b.kept.Enter(1000)
		lost, c := must(b.nodes["a"][0].Post(ctx, "a", []byte("lost"))), b.connect(nil)
		once := sync.OnceFunc(func() {
			b.order("b", "c")
			must(c.Latest(ctx))
		})
		b.before = func(r *http.Request) {
			if strings.Contains(r.URL.Path, "/blobs/") {
				once()
			}
		}
		if blob, err := c.GetAt(ctx, lost.Height, lost.Index); !errors.Is(err, client.ErrNotFound) {
			t.Errorf("it gives %q: %v", blob.Data, err)
		}
	})
}

// The order comes between the change's two tries.
func TestAChangeThatLostBeforeAnOrderDoesNotWaitForTheBranchToGrow(t *testing.T) {
	runBranches(t, time.Hour, func(ctx context.Context, t *testing.T, b *branches) {
		b.hosts = b.hosts[:1]
		b.kept.Halt(130 * time.Second)
		b.kept.Enter(1000)
		time.Sleep(130 * time.Second)
		var hasLost atomic.Bool
		b.before = func(r *http.Request) {
			if r.Method == http.MethodPost && !hasLost.Swap(true) {
				enact(ctx, b.nodes["a"][0], b.old.SignRegistry(b.old.OperatorKey, must(revoking("rival")(b.old.FirstRegistry))))
			} else if r.URL.Path == "/v1/namespaces" && hasLost.Load() {
				b.order("a")
			}
		}
		ctx, cancel := context.WithTimeout(ctx, time.Minute)
		defer cancel()
		if _, err := b.connect(nil).ChangeRegistry(ctx, b.old.OperatorKey, revoking("ours")); err != nil {
			t.Error(err)
		}
	})
}

// The liar is the only node. It holds back one answer until the order has been given, and then tells what was true before.
func TestNoBlockThatWasGivenUpConfirmsAChange(t *testing.T) {
	for name, path := range map[string]string{"the receipt": "/v1/registry", "its block": "/v1/blocks/4"} {
		t.Run(name, func(t *testing.T) {
			runBranches(t, time.Hour, func(ctx context.Context, t *testing.T, b *branches) {
				b.hosts = b.hosts[:1]
				b.kept.Enter(1000)
				once := sync.OnceFunc(func() {
					b.isOver.Store(true)
					time.Sleep(15 * time.Second) // The operator waits so long between the stop and the start.
				})
				b.before = func(r *http.Request) {
					if r.URL.Path == path {
						once()
					}
				}
				ctx, cancel := context.WithTimeout(ctx, time.Minute)
				defer cancel()
				if _, err := b.connect(nil).ChangeRegistry(ctx, b.old.OperatorKey, revoking("ours")); !errors.Is(err, client.ErrPending) {
					t.Errorf("it ends with: %v", err)
				}
			})
		})
	}
}
