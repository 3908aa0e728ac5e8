package client_test

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/known"
	"github.com/barge-chain/barge/internal/node/api/apitest"
)

// postThroughSockets posts eight blobs, the last of them late. Each body vanishes into its socket within a second, and then takes as long as drain says.
// It returns how many were sent, and how long it all took.
func postThroughSockets(ctx context.Context, t *testing.T, n *apitest.Network, status, late time.Duration, drain func(isFirstNode bool) time.Duration, meanwhile ...func(context.Context, *client.Client)) (sent int, took time.Duration) {
	var mu sync.Mutex
	first, began := n.Add(), time.Now()
	link := transport(func(r *http.Request) (*http.Response, error) {
		isFirstNode, delay := "http://"+r.URL.Host == first.URL, time.Duration(0)
		if r.Method == http.MethodPost {
			head := must(io.ReadAll(io.LimitReader(r.Body, 1)))
			if !isFirstNode || time.Since(began) < time.Second { // Later its sockets are warm, and take a body at once.
				time.Sleep(600 * time.Millisecond)
			}
			rest, err := io.ReadAll(r.Body)
			if err != nil {
				return nil, err
			}
			r = r.Clone(r.Context())
			r.Body = io.NopCloser(bytes.NewReader(append(head, rest...)))
			mu.Lock()
			sent, delay = sent+1, drain(isFirstNode)
			mu.Unlock()
		} else if isFirstNode {
			delay = status
		}
		if err := sleep(r.Context(), delay); err != nil {
			return nil, err
		}
		return n.HTTP.Transport.RoundTrip(r)
	})
	c := must(client.New(client.Config{Genesis: n.Genesis, Nodes: []string{first.URL, n.Add().URL, n.Add().URL}, HTTP: &http.Client{Transport: link}}))
	var others sync.WaitGroup
	defer others.Wait()
	posting, stop := context.WithCancel(ctx)
	defer stop()
	for _, work := range meanwhile {
		others.Go(func() { work(posting, c) })
	}
	var posts sync.WaitGroup
	for i := range 8 {
		posts.Go(func() {
			if i == 7 {
				time.Sleep(late)
			}
			if _, err := c.Post(ctx, "a", bytes.Repeat([]byte{byte(i)}, 1000)); err != nil {
				t.Error(err)
			}
		})
	}
	posts.Wait()
	took = time.Since(began)
	time.Sleep(time.Minute) // What was abandoned ends.
	mu.Lock()
	defer mu.Unlock()
	return sent, took
}

func TestBodiesThatDrainUnseenAreNotAllSentAgain(t *testing.T) {
	for name, link := range map[string]struct{ status, first, others time.Duration }{
		"statuses pass":         {0, 14 * time.Second, 14 * time.Second},
		"statuses queue":        {time.Second, 14 * time.Second, 14 * time.Second},
		"a copy wins by chance": {time.Second, 8500 * time.Millisecond, 6 * time.Second},
		"statuses time out":     {3 * time.Second, 14 * time.Second, 14 * time.Second}, // as behind the bodies on one HTTP/2 connection
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
				sent, _ := postThroughSockets(ctx, t, n, link.status, 3*time.Second, func(isFirstNode bool) time.Duration {
					if isFirstNode {
						return link.first
					}
					return link.others
				})
				if sent > 10 { // One copy, and another for the late post once that has ended.
					t.Errorf("8 posts were sent %d times", sent)
				}
			})
		})
	}
}

func TestReadsDoNotMakeAClientSendDrainingBodiesAgain(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		sent, _ := postThroughSockets(ctx, t, n, time.Second, 3*time.Second, func(isFirstNode bool) time.Duration {
			if isFirstNode {
				return 8500 * time.Millisecond
			}
			return 6 * time.Second
		}, func(ctx context.Context, c *client.Client) {
			for ; ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
				_, _ = c.Block(ctx, 1)
			}
		})
		if sent > 10 {
			t.Errorf("8 posts were sent %d times", sent)
		}
	})
}

// A small post passes a full link as easily as a read does.
func TestSmallPostsDoNotMakeAClientSendDrainingBodiesAgain(t *testing.T) {
	for _, size := range []int{1, 17 << 10, 64 << 10} {
		postAmidSmallPosts(t, size)
	}
}

func postAmidSmallPosts(t *testing.T, size int) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		first, began := n.Add(), time.Now()
		var sent atomic.Int32
		c := must(client.New(client.Config{Genesis: n.Genesis, Nodes: []string{first.URL, n.Add().URL, n.Add().URL}, HTTP: &http.Client{
			Transport: transport(func(r *http.Request) (*http.Response, error) {
				var delay time.Duration
				if r.ContentLength == chain.MaxBlobSize {
					sent.Add(1)
					r, delay = crawl(r), 14*time.Second
				} else if isFirstNode := "http://"+r.URL.Host == first.URL; isFirstNode && r.Method == http.MethodPost {
					return refusing(client.ErrOverloaded)(r)
				} else if isFirstNode {
					delay = time.Second
				}
				if err := sleep(r.Context(), delay); err != nil {
					return nil, err
				}
				return n.HTTP.Transport.RoundTrip(r)
			}),
		}}))
		var posts sync.WaitGroup
		for i := range 8 {
			posts.Go(func() { must(c.Post(ctx, "a", bytes.Repeat([]byte{byte(i)}, chain.MaxBlobSize))) })
		}
		for i := 0; time.Since(began) < 14*time.Second; i++ {
			must(c.Post(ctx, "a", bytes.Repeat([]byte{byte(i)}, size)))
		}
		if posts.Wait(); sent.Load() > 10 {
			t.Errorf("amid posts of %d bytes, 8 posts were sent %d times", size, sent.Load())
		}
		time.Sleep(time.Minute) // What was abandoned ends.
	})
}

// crawl takes over half a second to read a request's body, and returns a request that has it again.
func crawl(r *http.Request) *http.Request {
	head, _ := io.ReadAll(io.LimitReader(r.Body, 1))
	time.Sleep(600 * time.Millisecond)
	rest, _ := io.ReadAll(r.Body)
	r = r.Clone(r.Context())
	r.Body = io.NopCloser(bytes.NewReader(append(head, rest...)))
	return r
}

func TestATransferThatHasEndedHoldsBackNoLaterCopy(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		c := newTrio(n)
		c.replaceFirst(func(r *http.Request) (*http.Response, error) {
			if r.Method == http.MethodPost {
				r = crawl(r)
			}
			return n.HTTP.Transport.RoundTrip(r)
		})
		must(c.Post(ctx, "a", []byte("slow")))
		time.Sleep(time.Minute)
		c.replaceFirst(frozen)
		began := time.Now()
		if c.postMany(ctx, 4); time.Since(began) >= 3*time.Second {
			t.Errorf("a minute after one slow upload, a frozen node cost %v", time.Since(began))
		}
	})
}

func TestANodeThatCrawlsAndThenHoldsEveryPostIsSoonLeft(t *testing.T) {
	for status, most := range map[time.Duration]time.Duration{time.Hour: 6 * time.Second, 0: 10 * time.Second} { // Less than a second copy would take.
		run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
			_, took := postThroughSockets(ctx, t, n, status, 0, func(isFirstNode bool) time.Duration {
				if isFirstNode {
					return time.Hour
				}
				return 0
			})
			if took > most {
				t.Errorf("with statuses that take %v, the posts took %v", status, took)
			}
		})
	}
}

// Promise C3.
func TestANodeThatFreezesDuringSlowUploadsCostsUnderThreeSeconds(t *testing.T) {
	bug := known.Open(t, 7103, "the frozen node costs")
	took := map[time.Duration]time.Duration{}
	for _, frozenFor := range []time.Duration{0, time.Hour} {
		run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
			_, took[frozenFor] = postThroughSockets(ctx, t, n, frozenFor, 0, func(isFirstNode bool) time.Duration {
				if isFirstNode {
					return frozenFor + 5*time.Second
				}
				return 5 * time.Second
			})
		})
	}
	if cost := took[time.Hour] - took[0]; cost >= 3*time.Second {
		bug.Errorf("the frozen node costs %v", cost)
	}
}
