package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/api"
	"github.com/barge-chain/barge/internal/node/api/apitest"
)

func TestNoNodeCanPassOffAReceiptThatHasRunOutAsTheNewest(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		liar, honest, other := n.Add(func(c *api.Config) { c.Archive = true }), n.Add(), n.Add()
		once, old := must(liar.Post(ctx, "a", []byte("once"))), must(liar.Post(ctx, "a", []byte("x")))
		time.Sleep(2 * n.Retention.Duration)
		newest := must(honest.Post(ctx, "a", []byte("x")))
		if got := must(connect(n, func(r *http.Request) (*http.Response, error) {
			if strings.HasSuffix(r.URL.Path, "/receipt") {
				return reply(r, http.StatusOK, string(must(json.Marshal(old))))
			}
			return n.HTTP.Transport.RoundTrip(r)
		}, liar, honest, other).Receipt(ctx, old.Commitment)); got != newest {
			t.Errorf("the blob was last committed at height %d, and the client says %d", newest.Height, got.Height)
		}
		// An archive's receipt stands if the others have no later one, and a frozen node does not hold it up.
		began := time.Now()
		if got := must(connect(n, frozen, other, liar, honest).Receipt(ctx, once.Commitment)); got != once || time.Since(began) >= 3*time.Second {
			t.Errorf("got %+v after %v", got, time.Since(began))
		}
	})
}

// withSlowClock returns a client whose clock is a minute behind the chain's, and the registry in force. Its first
// node replays the answers of 30 s ago, from before that registry, and the others take a second to answer.
func withSlowClock(ctx context.Context, t *testing.T) (c *client.Client, inForce *chain.Registry, height uint64) {
	n := apitest.New(func(p *chain.Params) { p.Time = p.Time.Add(time.Minute) })
	t.Cleanup(n.Close)
	liar, honest, other := n.Add(), n.Add(), n.Add()
	time.Sleep(1500 * time.Millisecond)
	lie, inForce := replaying(ctx, n, liar), n.SignRegistry(n.OperatorKey, must(revoking("x")(n.FirstRegistry)))
	enact(ctx, honest, inForce)
	other.Enforce(inForce)
	time.Sleep(30 * time.Second)
	return must(client.New(client.Config{Genesis: n.Genesis, Nodes: []string{liar.URL, honest.URL, other.URL}, HTTP: &http.Client{
		Transport: transport(func(r *http.Request) (*http.Response, error) {
			if "http://"+r.URL.Host == liar.URL {
				return lie(r)
			}
			sleep(r.Context(), time.Second)
			return n.HTTP.Transport.RoundTrip(r)
		}),
	}})), inForce, must(honest.Latest(ctx)).Height
}

func TestASlowClockLetsNoLiarPassOffAnOldRegistry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, want, _ := withSlowClock(t.Context(), t)
		if got := must(c.Registry(t.Context())).Sequence; got != want.Sequence {
			t.Errorf("got registry %d", got)
		}
	})
}

func TestASlowClockLetsNoLiarPassOffAnOldBlockAsTheLatest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, _, height := withSlowClock(t.Context(), t)
		if got := must(c.Latest(t.Context())).Header().Height; got < height {
			t.Errorf("the chain has reached block %d, and the client says %d", height, got)
		}
	})
}

// Each node has its own tokens, and is a writer or not, so the others' refusal says nothing of the first.
func TestNoNodesRefusalOfATokenSpeaksForAnother(t *testing.T) {
	killed := func(*http.Request) (*http.Response, error) {
		return nil, &net.OpError{Op: "dial", Err: errors.New("connection refused")}
	}
	for name, c := range map[string]struct {
		away      transport
		hasServed bool
		want      error
	}{
		"killed":                   {killed, false, client.ErrUnavailable},
		"killed after it served":   {killed, true, nil},
		"starting":                 {refusing(client.ErrUnavailable), false, nil},
		"busy":                     {refusing(client.ErrOverloaded), false, nil},
		"refusing like the others": {refusing(client.ErrUnauthorized), false, client.ErrUnauthorized},
	} {
		run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
			private := func(c *api.Config) { c.OpenPosts = false }
			var awayUntil atomic.Int64
			sequencer := connect(n, func(r *http.Request) (*http.Response, error) {
				if time.Now().UnixNano() < awayUntil.Load() {
					return c.away(r)
				}
				return n.HTTP.Transport.RoundTrip(r)
			}, n.Add(), n.Add(private), n.Add(private))
			if c.hasServed {
				must(sequencer.Post(ctx, "a", []byte("first")))
			}
			began := time.Now()
			awayUntil.Store(began.Add(10 * time.Second).UnixNano())
			_, err := sequencer.Post(ctx, "a", []byte("x"))
			if !errors.Is(err, c.want) || errors.Is(err, client.ErrUnauthorized) != (c.want == client.ErrUnauthorized) || err != nil && time.Since(began) >= 3*time.Second {
				t.Errorf("with the one node that takes posts %s, the post ended after %v with: %v", name, time.Since(began), err)
			}
		})
	}
}

// The newest copy has expired too. The archive, which is a little slower, has it, and the liar gives the first.
func TestALiarAndA410DoNotOutvoteAnArchive(t *testing.T) {
	outvoteArchive(t, true, 200*time.Millisecond)
	outvoteArchive(t, false, 200*time.Millisecond)
}

func TestALiarAndA410DoNotOutvoteAFrozenArchiveThatIsNotNamed(t *testing.T) {
	outvoteArchive(t, false, 5*time.Second)
}

// The only node that gives a receipt gives the first copy's, and the others know of a second.
func TestAReceiptIsNotTheNewestWhileMostNodesKnowOfALaterCopy(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		liar, honest, other := n.Add(func(c *api.Config) { c.Archive = true }), n.Add(), n.Add()
		old := must(liar.ReceiptAt(ctx, must(liar.Post(ctx, "a", []byte("x"))).Height, 0))
		time.Sleep(2 * n.Retention.Duration)
		must(honest.Post(ctx, "a", []byte("x")))
		time.Sleep(2 * n.Retention.Duration)
		began := time.Now()
		if got, err := connect(n, func(r *http.Request) (*http.Response, error) {
			if strings.HasSuffix(r.URL.Path, "/receipt") {
				return reply(r, http.StatusOK, string(must(json.Marshal(old))))
			}
			return n.HTTP.Transport.RoundTrip(r)
		}, liar, honest, other).Receipt(ctx, old.Commitment); !errors.Is(err, client.ErrExpired) || time.Since(began) >= 3*time.Second {
			t.Errorf("after %v the client says %d, %v", time.Since(began), got.Height, err)
		}
	})
}

func TestOneNodesTaleOfALaterCopyHoldsUpNoReceipt(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		liar, window, archive := n.Add(), n.Add(), n.Add(func(c *api.Config) { c.Archive = true })
		want := must(archive.Post(ctx, "a", []byte("x")))
		time.Sleep(3 * n.Retention.Duration)
		if got, err := connect(n, func(r *http.Request) (*http.Response, error) {
			return reply(r, http.StatusGone, `{"code":"expired","height":99}`)
		}, liar, window, archive).Receipt(ctx, want.Commitment); got != want {
			t.Errorf("the client says %d, %v", got.Height, err)
		}
	})
}

func outvoteArchive(t *testing.T, named bool, delay time.Duration) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		keep := func(c *api.Config) { c.Archive = true }
		liar, window, archive := n.Add(keep), n.Add(), n.Add(keep)
		old := must(liar.Post(ctx, "a", []byte("x")))
		time.Sleep(2 * n.Retention.Duration)
		newest := must(archive.Post(ctx, "a", []byte("x")))
		time.Sleep(2 * n.Retention.Duration)
		nodes, archives := []string{liar.URL, window.URL, archive.URL}, []string(nil)
		if named {
			nodes, archives = nodes[:2], nodes[2:]
		}
		c := must(client.New(client.Config{Genesis: n.Genesis, Nodes: nodes, Archives: archives, HTTP: &http.Client{Transport: transport(func(r *http.Request) (*http.Response, error) {
			switch "http://" + r.URL.Host {
			case liar.URL:
				if strings.HasSuffix(r.URL.Path, "/receipt") {
					return reply(r, http.StatusOK, string(must(json.Marshal(old))))
				}
			case archive.URL:
				sleep(r.Context(), delay)
			}
			return n.HTTP.Transport.RoundTrip(r)
		})}}))
		if got, err := c.Receipt(ctx, old.Commitment); got != newest {
			t.Errorf("last committed at %d; the client says %d, %v", newest.Height, got.Height, err)
		}
	})
}

func TestNoNodesShareForATokenSpeaksForAnother(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		own, back := n.Add(), time.Now().Add(5*time.Second)
		c := must(client.New(client.Config{Genesis: n.Genesis, Nodes: []string{own.URL, n.Add().URL, n.Add().URL}, HTTP: &http.Client{Transport: transport(func(r *http.Request) (*http.Response, error) {
			switch isOwn := "http://"+r.URL.Host == own.URL; {
			case isOwn && time.Now().Before(back):
				return nil, &net.OpError{Op: "dial", Err: errors.New("connection refused")}
			case !isOwn && r.Method == http.MethodPost:
				return refusing(client.ErrTooLarge)(r)
			}
			return n.HTTP.Transport.RoundTrip(r)
		})}}))
		if _, err := c.PostBatch(ctx, "a", []byte("x"), []byte("y")); errors.Is(err, client.ErrTooLarge) {
			t.Error(err)
		}
	})
}

func TestATokenThatIsUnknownAtOneNodeAndForbiddenAtTheOtherIsRefused(t *testing.T) {
	for second, isDenial := range map[client.Code]bool{client.ErrForbidden: true, client.ErrInvalid: false} {
		run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
			private := n.Add(func(c *api.Config) { c.OpenPosts = false })
			_, err := connect(n, refusing(second), n.Add(), private).Post(ctx, "a", []byte("x"))
			if err == nil || errors.Is(err, client.ErrUnauthorized) != isDenial || errors.Is(err, second) != isDenial {
				t.Errorf("after a 401 and a %d, the post ended with: %v", second.Status(), err)
			}
		})
	}
}

// The manifest is posted again, and then to another namespace, where it does not count. The first node, an archive, gives the first copy's receipt.
func TestNoNodeCanPassOffAnEarlierReceiptOfAPayloadAsTheNewest(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	const retention, between = 90 * time.Minute, 70 * time.Minute
	for name, c := range map[string]struct {
		marked bool // Such a manifest is committed again only with its pieces.
		after  time.Duration
	}{
		"inside the window":                  {false, 0},
		"the pieces have expired":            {false, retention / 2},
		"all has expired":                    {false, retention + time.Minute},
		"marked, inside the window":          {true, 0},
		"marked, the first copy has expired": {true, retention / 2},
		"marked, all has expired":            {true, retention + time.Minute},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, n := t.Context(), apitest.New(func(p *chain.Params) { p.Retention.Duration, p.BlockInterval.Duration = retention, 10*time.Second })
			defer n.Close()
			keep := func(c *api.Config) { c.Archive = true }
			liar, window, archive := n.Add(keep), n.Add(), n.Add(keep)
			manifest := chain.NewPayload([][]byte{[]byte("x")}).ManifestIn("a").Blob()
			if !c.marked {
				manifest = chain.NewManifest(must(liar.PostBatch(ctx, "a", []byte("x")))).Blob()
			}
			post := func(node *apitest.Node) (height uint64) {
				if c.marked {
					return must(connect(n, nil, node).PostPayload(ctx, "a", []byte("x"))).Height
				}
				return must(node.Post(ctx, "a", manifest.Bytes())).Height
			}
			old := post(liar)
			resp := must(n.HTTP.Get(liar.URL + "/v1/payloads/" + manifest.Commitment().String() + "/receipt?pieces=true"))
			claim := must(io.ReadAll(resp.Body))
			time.Sleep(between)
			newest := post(archive)
			if must(archive.Post(ctx, "other", manifest.Bytes())); resp.StatusCode != http.StatusOK || newest == old {
				t.Fatalf("%s: there are no two copies", name)
			}
			time.Sleep(c.after)
			ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
			defer cancel()
			lied := must(client.New(client.Config{Genesis: n.Genesis, Nodes: []string{liar.URL, window.URL, archive.URL}, HTTP: &http.Client{Transport: transport(func(r *http.Request) (*http.Response, error) {
				if url := "http://" + r.URL.Host; url == liar.URL && strings.HasSuffix(r.URL.Path, "/receipt") {
					return reply(r, http.StatusOK, string(claim))
				} else if url == archive.URL {
					sleep(r.Context(), 100*time.Millisecond)
				}
				return n.HTTP.Transport.RoundTrip(r)
			})}}))
			if got, err := lied.PayloadReceipt(ctx, manifest.Commitment()); got.Height != newest {
				t.Errorf("%s: last committed at %d; the client says %d, %v", name, newest, got.Height, err)
			}
			if got, err := connect(n, frozen, liar, window, archive).PayloadReceipt(ctx, manifest.Commitment()); got.Height != newest {
				t.Errorf("%s: beside a frozen node the client says %d, %v", name, got.Height, err)
			}
		})
	}
}
