package client_test

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/api/apitest"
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
	answers := map[string]client.Code{"a": client.ErrTooLarge, "b": client.ErrTooLarge, "c": client.ErrPending}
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
