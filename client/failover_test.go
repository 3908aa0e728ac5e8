package client_test

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/api"
	"github.com/barge-chain/barge/internal/node/api/apitest"
)

func refusing(code client.Code) transport {
	return func(r *http.Request) (*http.Response, error) {
		return reply(r, code.Status(), `{"code":"`+string(code)+`"}`)
	}
}

func TestARefusalThatCannotBeTrueDoesNotEndAFollow(t *testing.T) {
	for _, code := range []client.Code{client.ErrNotFound, client.ErrInvalid, client.ErrExpired} {
		t.Run(string(code), func(t *testing.T) {
			run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
				liar, honest := n.Add(), n.Add()
				must(honest.Post(ctx, "a", []byte("x")))
				honest.CutOff(client.Stalled)
				time.AfterFunc(10*time.Second, honest.Heal)
				for block, err := range connect(n, refusing(code), liar, honest).Blocks(ctx, 1) {
					if err != nil {
						t.Fatalf("with nothing expired: %v", err)
					}
					if block.Header().Height == 5 {
						break
					}
				}
			})
		})
	}
}

func TestABlobIsNotExpiredBeforeItsBlockSays(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		liar, honest := n.Add(), n.Add()
		honest.CutOff(client.Syncing)
		r := must(liar.Post(ctx, "a", []byte("x")))
		time.AfterFunc(time.Second, honest.Heal)
		lie := func(r *http.Request) (*http.Response, error) {
			if strings.Contains(r.URL.Path, "/blobs/") {
				return refusing(client.ErrExpired)(r)
			}
			return n.HTTP.Transport.RoundTrip(r)
		}
		if _, err := connect(n, lie, liar, honest).GetAt(ctx, r.Height, 0); err != nil {
			t.Errorf("%v before expires_at: %v", time.Until(r.ExpiresAt.Std()), err)
		}
	})
}

func TestOneNodeCannotDenyABlobWhileTheOtherCatchesUp(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		liar, honest := n.Add(), n.Add()
		honest.CutOff(client.Syncing)
		r := must(liar.Post(ctx, "a", []byte("x")))
		time.AfterFunc(50*time.Millisecond, honest.Heal)
		defer time.Sleep(time.Second)
		if _, err := connect(n, refusing(client.ErrNotFound), liar, honest).Get(ctx, r.Commitment); err != nil {
			t.Error(err)
		}
	})
}

func TestAPostThatIsPendingAtOneNodeIsNotCalledRefused(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		strict, slow := n.Add(), n.Add()
		slow.CutOff(client.Live)
		time.AfterFunc(40*time.Second, slow.Heal)
		// An honest node says this of a batch that is larger than its token's share.
		if _, err := connect(n, refusing(client.ErrTooLarge), strict, slow).PostBatch(ctx, "a", []byte("x"), []byte("y")); err != nil {
			t.Errorf("the other node said that it may still commit, and the caller heard: %v", err)
		}
	})
}

func TestAPostThatOneNodeTookIsPendingEvenIfMostRefuseIt(t *testing.T) {
	for _, code := range []client.Code{client.ErrPending, client.ErrUnavailable} {
		expectPending(t, map[string]client.Code{"a": client.ErrTooLarge, "b": client.ErrTooLarge, "c": code})
	}
}

func expectPending(t *testing.T, answers map[string]client.Code) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		c := must(client.New(client.Config{
			Genesis: n.Genesis, Nodes: []string{"http://a", "http://b", "http://c"},
			HTTP: &http.Client{Transport: transport(func(r *http.Request) (*http.Response, error) { return refusing(answers[r.URL.Host])(r) })},
		}))
		if _, err := c.Post(ctx, "a", []byte("x")); !errors.Is(err, client.ErrPending) || errors.Is(err, client.ErrTooLarge) {
			t.Error(err)
		}
	})
}

func TestARedirectDoesNotTurnAPostIntoARead(t *testing.T) {
	node := client.Node{URL: "http://a", HTTP: &http.Client{Transport: transport(func(r *http.Request) (*http.Response, error) {
		if r.URL.Scheme == "https" {
			return reply(r, http.StatusOK, `{"receipts":[]}`)
		}
		moved, _ := reply(r, http.StatusMovedPermanently, "")
		moved.Header = http.Header{"Location": {"https://a" + r.URL.Path}}
		return moved, nil
	})}}
	if receipt, err := node.Post(t.Context(), "a", []byte("x")); err == nil {
		t.Errorf("nothing was posted, and the receipt is %+v", receipt)
	}
}

func TestNodesThatWereOverloadedAndThenDieAreLeft(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		good, start := n.Add(), time.Now()
		c := must(client.New(client.Config{
			Genesis: n.Genesis, Nodes: []string{"http://a", "http://b", "http://c", good.URL},
			HTTP: &http.Client{Transport: transport(func(r *http.Request) (*http.Response, error) {
				switch {
				case len(r.URL.Host) > 1:
					return n.HTTP.Transport.RoundTrip(r)
				case time.Since(start) < 10*time.Second:
					return refusing(client.ErrOverloaded)(r)
				}
				return nil, errors.New("connection refused")
			})},
		}))
		if _, err := c.Post(ctx, "a", []byte("x")); err != nil {
			t.Error(err)
		}
	})
}

func TestANodeThatDripsEventsDoesNotKeepAFollower(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		liar, honest := n.Add(), n.Add()
		drip := func(r *http.Request) (*http.Response, error) {
			resp, err := n.HTTP.Transport.RoundTrip(r)
			if err != nil || r.URL.Path != "/v1/events" {
				return resp, err
			}
			body := resp.Body
			reader, writer := io.Pipe()
			resp.Body = reader
			lines := make(chan string, 10000)
			go func() {
				defer close(lines)
				defer body.Close()
				for s := bufio.NewScanner(body); s.Scan(); {
					lines <- s.Text()
				}
			}()
			go func() {
				defer writer.Close()
				for line := range lines {
					if !strings.HasPrefix(line, "data: ") {
						continue
					}
					select {
					case <-time.After(3900 * time.Millisecond):
						io.WriteString(writer, line+"\n")
					case <-r.Context().Done():
						return
					}
				}
			}()
			return resp, nil
		}
		for block, err := range connect(n, drip, liar, honest).Blocks(ctx, 1) {
			if err != nil {
				t.Fatal(err)
			}
			if lag := time.Since(block.Header().Time.Std()); lag > n.Retention.Duration {
				t.Fatalf("block %d came %v late, after it had left the honest node", block.Header().Height, lag)
			}
			if block.Header().Height == 100 {
				break
			}
		}
	})
}

func TestAReadDoesNotShowTheToken(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		node := n.Add().Node
		node.Token = "acme.secret"
		node.HTTP = &http.Client{Transport: transport(func(r *http.Request) (*http.Response, error) {
			if sent := r.Header.Get("Authorization"); (sent != "") != (r.Method == http.MethodPost) {
				t.Errorf("%s %s carried %q", r.Method, r.URL.Path, sent)
			}
			return n.HTTP.Transport.RoundTrip(r)
		})}
		must(node.Blob(ctx, must(node.Post(ctx, "a", []byte("x"))).Commitment))
	})
}

func TestAnErrorDoesNotQuoteATokenInAURL(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		c := must(client.New(client.Config{
			Genesis: n.Genesis, Nodes: []string{"https://batcher:secret@a"}, HTTP: &http.Client{Transport: refusing(client.ErrUnavailable)},
		}))
		if _, err := c.Post(ctx, "a", []byte("x")); strings.Contains(err.Error(), "secret") {
			t.Error(err)
		}
	})
}

func TestAPostWhoseAnswerWasLostIsNotCalledRefused(t *testing.T) {
	for name, lost := range map[string]string{"receipt": http.MethodPost, "proof": http.MethodGet} {
		t.Run(name, func(t *testing.T) {
			run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
				node := n.Add()
				c := must(client.New(client.Config{
					Genesis: n.Genesis, Nodes: []string{node.URL, "http://b", "http://c"},
					HTTP: &http.Client{Transport: transport(func(r *http.Request) (*http.Response, error) {
						if "http://"+r.URL.Host != node.URL {
							return refusing(client.ErrTooLarge)(r) // The token's share is smaller there.
						}
						resp, err := n.HTTP.Transport.RoundTrip(r)
						if err == nil && r.Method == lost {
							resp.Body.Close()
							return nil, io.ErrUnexpectedEOF
						}
						return resp, err
					})},
				}))
				_, err := c.PostBatch(ctx, "a", []byte("x"), []byte("y"))
				time.Sleep(3 * time.Second)
				if r := must(node.Receipt(ctx, chain.Sum([]byte("x")))); !errors.Is(err, client.ErrPending) {
					t.Errorf("committed at height %d, and the caller heard: %v", r.Height, err)
				}
			})
		})
	}
}

func TestOneNodeCannotCallAReadPending(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		c := connect(n, refusing(client.ErrPending), n.Add(), n.Add(), n.Add(), n.Add())
		if _, err := c.Get(ctx, chain.Sum([]byte("never posted"))); !errors.Is(err, client.ErrNotFound) {
			t.Error(err)
		}
	})
}

func TestFollowingLeavesPostsAtANearNodeThatDidNoWrong(t *testing.T) {
	for name, stall := range map[string]time.Duration{"the follow is cancelled": 0, "the chain pauses": 5 * time.Second} {
		t.Run(name, func(t *testing.T) {
			run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
				near, far := n.Add(), n.Add()
				var posts atomic.Int32
				c := connect(n, func(r *http.Request) (*http.Response, error) {
					if r.Method == http.MethodPost {
						posts.Add(1)
					}
					return n.HTTP.Transport.RoundTrip(r)
				}, near, far)
				following, cancel := context.WithTimeout(ctx, 20*time.Second)
				defer cancel()
				if stall > 0 {
					time.AfterFunc(3*time.Second, func() { n.Halt(stall) })
				}
				for block, err := range c.Blocks(following, 1) {
					if err != nil || stall > 0 && block.Header().Height == 15 {
						break
					}
				}
				if must(c.Post(ctx, "a", []byte("x"))); posts.Load() == 0 {
					t.Error("the post went to the far node")
				}
			})
		})
	}
}

func TestAPauseOfTheChainDoesNotSendPostsToAFrozenNode(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		near := n.Add()
		c := must(client.New(client.Config{
			Genesis: n.Genesis, Nodes: []string{near.URL, "http://frozen"},
			HTTP: &http.Client{Transport: transport(func(r *http.Request) (*http.Response, error) {
				if r.URL.Host == "frozen" {
					<-r.Context().Done()
					return nil, r.Context().Err()
				}
				return n.HTTP.Transport.RoundTrip(r)
			})},
		}))
		following, cancel := context.WithCancel(ctx)
		defer cancel()
		go func() {
			for range c.Blocks(following, 1) {
			}
		}()
		time.Sleep(3 * time.Second)
		n.Halt(4 * time.Second)
		time.Sleep(4 * time.Second)
		start := time.Now()
		if must(c.Post(ctx, "a", []byte("x"))); time.Since(start) > time.Second {
			t.Errorf("the post took %v", time.Since(start))
		}
	})
}

func TestATransportNeedNotEchoTheRequest(t *testing.T) {
	node := client.Node{URL: "http://a", HTTP: &http.Client{Transport: transport(func(*http.Request) (*http.Response, error) {
		return &http.Response{StatusCode: http.StatusBadGateway, Body: http.NoBody}, nil
	})}}
	if _, err := node.Status(t.Context()); err == nil {
		t.Error("no error")
	}
}

func TestAPostStillUnderWayIsNotCalledRefused(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		node := n.Add()
		var tries atomic.Int32
		c := must(client.New(client.Config{
			Genesis: n.Genesis, Nodes: []string{node.URL, "http://b", "http://c"},
			HTTP: &http.Client{Transport: transport(func(r *http.Request) (*http.Response, error) {
				if "http://"+r.URL.Host != node.URL {
					time.Sleep(200 * time.Millisecond)
					return refusing(client.ErrTooLarge)(r)
				}
				if tries.Add(1) == 1 {
					return refusing(client.ErrUnavailable)(r)
				}
				return n.HTTP.Transport.RoundTrip(r)
			})},
		}))
		_, err := c.PostBatch(ctx, "a", []byte("x"), []byte("y"))
		time.Sleep(3 * time.Second)
		if r := must(node.Receipt(ctx, chain.Sum([]byte("x")))); err != nil && !errors.Is(err, client.ErrPending) {
			t.Errorf("committed at height %d, and the caller heard: %v", r.Height, err)
		}
	})
}

func TestAPostThatTimesOutIsPendingOnlyIfANodeMayHaveIt(t *testing.T) {
	for first, pending := range map[client.Code]bool{client.ErrUnavailable: true, client.ErrOverloaded: false} {
		run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
			var tries atomic.Int32
			c := connect(n, func(r *http.Request) (*http.Response, error) {
				if r.Method != http.MethodPost {
					return n.HTTP.Transport.RoundTrip(r)
				}
				if tries.Add(1) == 1 {
					return refusing(first)(r)
				}
				return refusing(client.ErrOverloaded)(r)
			}, n.Add())
			ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
			defer cancel()
			_, err := c.Post(ctx, "a", []byte("x"))
			if errors.Is(err, client.ErrPending) != pending || errors.Is(err, client.ErrOverloaded) || !errors.Is(err, context.DeadlineExceeded) {
				t.Errorf("after %s and then only refusals: %v", first, err)
			}
		})
	}
}

func TestAPostIsDoneWithTheCallersBytesWhenItReturns(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		ctx, cancel := context.WithCancel(ctx)
		reused, uploaded, frame := make(chan struct{}), make(chan []byte), []byte("first frame")
		c := connect(n, func(r *http.Request) (*http.Response, error) {
			if r.Method != http.MethodPost {
				return n.HTTP.Transport.RoundTrip(r)
			}
			cancel()
			<-reused
			uploaded <- must(io.ReadAll(r.Body))
			return nil, r.Context().Err()
		}, n.Add())
		_, _ = c.Post(ctx, "a", frame)
		copy(frame, "other")
		close(reused)
		if got := string(<-uploaded); got != "first frame" {
			t.Errorf("the node was sent %q", got)
		}
	})
}

func TestAPostForAnotherChainIsRefusedBeforeItIsTaken(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		node, other := n.Add(), chaintest.New(5)
		c := must(client.New(client.Config{Genesis: other.Genesis, Nodes: []string{node.URL}, HTTP: n.HTTP}))
		if _, err := c.Post(ctx, "a", []byte("x")); !errors.Is(err, client.ErrInvalid) {
			t.Errorf("the post ended with: %v", err)
		}
		if _, err := node.Blob(ctx, chain.Sum([]byte("x"))); !errors.Is(err, client.ErrNotFound) {
			t.Errorf("a read of it ended with: %v", err)
		}
	})
}

// slowLink carries 1 Mbit/s, which the bodies that are read through it share, 8 KiB at a time.
type slowLink struct {
	mu     sync.Mutex
	freeAt time.Time
	bytes  int
}

type slowBody struct {
	io.ReadCloser
	link *slowLink
}

func (b slowBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p[:min(len(p), 8<<10)])
	b.link.mu.Lock()
	wait := max(0, time.Until(b.link.freeAt)) + time.Duration(n)*8*time.Microsecond
	b.link.freeAt, b.link.bytes = time.Now().Add(wait), b.link.bytes+n
	b.link.mu.Unlock()
	time.Sleep(wait)
	return n, err
}

func TestASlowLinkIsNotFilledWithCopies(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		var up, down slowLink
		c, data := newTrio(n, func(cfg *client.Config) {
			cfg.HTTP = &http.Client{Transport: transport(func(r *http.Request) (*http.Response, error) {
				body, err := io.ReadAll(slowBody{cmp.Or[io.ReadCloser](r.Body, http.NoBody), &up})
				if err != nil {
					return nil, err
				}
				r = r.Clone(r.Context())
				r.Body = io.NopCloser(bytes.NewReader(body))
				resp, err := n.HTTP.Transport.RoundTrip(r)
				if err == nil {
					resp.Body = slowBody{resp.Body, &down}
				}
				return resp, err
			})}
		}), randomBytes(2<<20)
		ctx, cancel := context.WithTimeout(ctx, time.Minute)
		defer cancel()
		receipt, err := c.PostPayload(ctx, "a", data)
		if err == nil {
			_, err = c.GetPayload(ctx, receipt.Commitment)
		}
		cancel()
		time.Sleep(time.Minute) // What was abandoned ends.
		up.mu.Lock()
		down.mu.Lock()
		if most := len(data) * 3 / 2; err != nil || up.bytes > most || down.bytes > most {
			t.Errorf("for %d bytes it sent %d and received %d: %v", len(data), up.bytes, down.bytes, err)
		}
	})
}

// readFromAPausedArchive reads an expired blob through an archive and two other nodes, while the archive is frozen for a while.
func readFromAPausedArchive(t *testing.T, isNamed bool) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		archive := n.Add()
		r, thaws := must(archive.Post(ctx, "a", []byte("x"))), time.Now()
		block, data := must(json.Marshal(must(archive.Block(ctx, r.Height)))), "x"
		receipt := must(json.Marshal(must(archive.ReceiptAt(ctx, r.Height, r.Index))))
		cfg := client.Config{Genesis: n.Genesis, Nodes: []string{archive.URL, n.Add().URL, n.Add().URL}}
		cfg.HTTP = &http.Client{Transport: transport(func(request *http.Request) (*http.Response, error) {
			switch path := request.URL.Path; {
			case "http://"+request.URL.Host != archive.URL:
				return n.HTTP.Transport.RoundTrip(request)
			case time.Now().Before(thaws):
				return frozen(request)
			case strings.HasSuffix(path, "/receipt"):
				return reply(request, http.StatusOK, string(receipt))
			case strings.Contains(path, "/blobs/"):
				return reply(request, http.StatusOK, data)
			}
			return reply(request, http.StatusOK, string(block))
		})}
		if isNamed {
			cfg.Archives = []string{archive.URL}
		}
		c := must(client.New(cfg))
		time.Sleep(2 * n.Retention.Duration)
		thaws = time.Now().Add(5 * time.Second)
		_, err := c.GetAt(ctx, r.Height, r.Index)
		for !isNamed && isExpiredButAt(archive.URL, err) {
			_, err = c.GetAt(ctx, r.Height, r.Index)
		}
		if err != nil {
			t.Error(err)
		}
	})
}

func TestAPausedArchiveIsWaitedFor(t *testing.T) { readFromAPausedArchive(t, true) }

func TestAPausedArchiveThatNobodyHasNamedIsNotOutvoted(t *testing.T) {
	readFromAPausedArchive(t, false)
}

func TestANodeThatHasSaidThatItKeepsMoreIsWaitedForHoweverItFails(t *testing.T) {
	killed := func(*http.Request) (*http.Response, error) { return nil, errors.New("connection refused") }
	for _, keeps := range []func(*api.Config){func(c *api.Config) { c.Archive = true }, func(c *api.Config) { c.Keep = time.Hour }} {
		for name, failure := range map[string]transport{"frozen": frozen, "killed": killed, "rebuilding": refusing(client.ErrUnavailable)} {
			run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
				fails := time.Now().Add(2 * n.Retention.Duration)
				c := connect(n, func(r *http.Request) (*http.Response, error) {
					if down := time.Since(fails); down >= 0 && down < 5*time.Second {
						return failure(r)
					}
					return n.HTTP.Transport.RoundTrip(r)
				}, n.Add(keeps), n.Add(), n.Add())
				r := must(c.Post(ctx, "a", []byte("x")))
				time.Sleep(time.Until(fails))
				if _, err := c.Get(ctx, r.Commitment); err != nil {
					t.Errorf("%s: %v", name, err)
				}
			})
		}
	}
}

func TestANodeThatHasBecomeAnArchiveUnseenIsNotOutvoted(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		before, after := n.Add(), n.Add(func(c *api.Config) { c.Archive = true })
		pauses := time.Now().Add(2 * n.Retention.Duration)
		c := connect(n, func(r *http.Request) (*http.Response, error) {
			if paused := time.Since(pauses); paused >= 5*time.Second {
				r = r.Clone(r.Context())
				r.URL.Host = strings.TrimPrefix(after.URL, "http://")
			} else if paused >= 0 {
				return frozen(r)
			}
			return n.HTTP.Transport.RoundTrip(r)
		}, before, n.Add(), n.Add())
		r := must(c.Post(ctx, "a", []byte("x")))
		time.Sleep(time.Until(pauses))
		_, err := c.Get(ctx, r.Commitment)
		for isExpiredButAt(before.URL, err) {
			_, err = c.Get(ctx, r.Commitment)
		}
		if err != nil {
			t.Error(err)
		}
	})
}

// isExpiredButAt reports whether an error names a node as the one that may still have a blob, and cannot be taken for "expired".
func isExpiredButAt(url string, err error) bool {
	e, ok := errors.AsType[*client.ExpiredElsewhere](err)
	return ok && len(e.Silent) == 1 && e.Silent[0] == url && errors.Is(err, client.ErrUnavailable) && !errors.Is(err, client.ErrExpired)
}

func TestASilentNodeHoldsUpNoFollowOfWhatHasExpired(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		c := newTrio(n)
		time.Sleep(2 * n.Retention.Duration)
		c.replaceFirst(frozen)
		began := time.Now()
		for _, err := range c.Follow(ctx, "a", 1) {
			if !isExpiredButAt(c.nodes[0].URL, err) || time.Since(began) >= 3*time.Second {
				t.Errorf("after %v: %v", time.Since(began), err)
			}
		}
	})
}

func TestAFollowThatWaitsForAnArchiveSaysSoOnce(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		var awaited []string
		c := newTrio(n, func(cfg *client.Config) {
			cfg.Archives, cfg.AwaitsArchive = cfg.Nodes[:1], func(url string) { awaited = append(awaited, url) }
		})
		time.Sleep(2 * n.Retention.Duration)
		c.replaceFirst(frozen)
		ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
		defer cancel()
		for _, err := range c.Follow(ctx, "a", 1) {
			if !errors.Is(err, context.DeadlineExceeded) || len(awaited) != 1 || awaited[0] != c.nodes[0].URL {
				t.Errorf("it waited for %q, and ended with: %v", awaited, err)
			}
		}
	})
}

func TestANodeThatIsCutOffHoldsUpNoExpiredRead(t *testing.T) {
	for _, state := range []client.State{client.Live, client.Stalled, client.Syncing} {
		run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
			nodes := []*apitest.Node{n.Add(), n.Add(), n.Add()}
			nodes[0].CutOff(state)
			r := must(nodes[1].Post(ctx, "a", []byte("x")))
			time.Sleep(2 * n.Retention.Duration)
			ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
			defer cancel()
			if _, err := connect(n, nil, nodes...).Get(ctx, r.Commitment); !errors.Is(err, client.ErrExpired) {
				t.Errorf("%s: %v", state, err)
			}
		})
	}
}

func TestAPostThatIsMadeAgainSaysHowLongItHasWaited(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		var ages []string
		c := connect(n, func(r *http.Request) (*http.Response, error) {
			if r.Method == http.MethodPost {
				if ages = append(ages, r.Header.Get(client.HeaderWaited)); len(ages) == 1 {
					time.Sleep(300 * time.Millisecond)
					return nil, errors.New("the node has failed")
				}
			}
			return n.HTTP.Transport.RoundTrip(r)
		}, n.Add())
		must(c.Post(ctx, "a", []byte("again")))
		if waited, _ := time.ParseDuration(ages[len(ages)-1] + "ms"); ages[0] != "" || waited < 300*time.Millisecond || waited > time.Second {
			t.Errorf("its tries said %q", ages)
		}
	})
}

func TestANodeThatOnceServedWhatHadExpiredHoldsUpNoRefusal(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		c := newTrio(n)
		r := must(c.Post(ctx, "a", []byte("x")))
		n.Halt(2 * n.Retention.Duration) // Nothing expires in a stall.
		time.Sleep(2 * n.Retention.Duration)
		must(c.GetAt(ctx, r.Height, r.Index))
		time.Sleep(2 * n.Retention.Duration)
		c.replaceFirst(frozen)
		began := time.Now()
		if _, err := c.GetAt(ctx, r.Height, r.Index); !isExpiredButAt(c.nodes[0].URL, err) || time.Since(began) >= 3*time.Second {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
	})
}

func TestANodeThatOnceServedWhatHadExpiredIsNotTakenForAnArchive(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		c := newTrio(n)
		r := must(c.Post(ctx, "a", []byte("x")))
		n.Halt(2 * n.Retention.Duration)
		time.Sleep(2 * n.Retention.Duration)
		must(c.GetAt(ctx, r.Height, r.Index))
		c.nodes[0].Stall()
		time.Sleep(2 * n.Retention.Duration)
		began := time.Now()
		if _, err := c.GetAt(ctx, r.Height, r.Index); !errors.Is(err, client.ErrExpired) || time.Since(began) >= 3*time.Second {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
	})
}

// The archives would refuse the post, and are a majority. The client's own node is away for a while.
func TestAnArchiveGetsNeitherAPostNorTheToken(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		own, back := n.Add(), time.Now().Add(20*time.Second)
		c := must(client.New(client.Config{
			Genesis: n.Genesis, Nodes: []string{own.URL}, Archives: []string{n.Add().URL, n.Add().URL}, Token: "secret", PlainTokens: true,
			HTTP: &http.Client{Transport: transport(func(r *http.Request) (*http.Response, error) {
				switch isOwn := "http://"+r.URL.Host == own.URL; {
				case isOwn && time.Now().Before(back):
					return nil, &net.OpError{Op: "dial", Err: errors.New("connection refused")}
				case !isOwn && (r.Method == http.MethodPost || r.Header.Get("Authorization") != ""):
					t.Errorf("an archive was sent %s %s with %q", r.Method, r.URL.Path, r.Header.Get("Authorization"))
					return reply(r, http.StatusForbidden, `{"status":403,"code":"`+string(client.ErrForbidden)+`"}`)
				}
				r = r.Clone(r.Context())
				r.Header.Del("Authorization")
				return n.HTTP.Transport.RoundTrip(r)
			})},
		}))
		must(c.Latest(ctx)) // An archive answers, and so becomes the node that is asked first.
		if _, err := c.Post(ctx, "a", []byte("x")); err != nil {
			t.Error(err)
		}
	})
}
