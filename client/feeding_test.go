package client_test

import (
	"context"
	"errors"
	"net"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/api/apitest"
)

// runWithSlots is [run] for a chain whose blocks take so many blobs.
func runWithSlots(t *testing.T, slots int, test func(context.Context, *apitest.Network), adjust ...func(*chain.Params)) {
	synctest.Test(t, func(t *testing.T) {
		defer awaitRenewals()
		n := apitest.New(append(adjust, func(p *chain.Params) { p.MaxBlobs = slots })...)
		defer n.Close()
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		test(ctx, n)
	})
}

func TestAFreshClientPostsASignedPayloadAfterBlocksHaveShrunk(t *testing.T) {
	runWithSlots(t, 12, func(ctx context.Context, n *apitest.Network) {
		node, key := n.Add(), chaintest.Key("writer")
		node.Enforce(&chain.Registry{Namespaces: []chain.Registration{{Name: "a", Writers: []chain.PublicKey{key.Public()}}}})
		n.Amend(func(m *chain.Motion) { m.MaxBlobs, m.BlockBytes = 3, 3*chain.MaxBlobSize })
		time.Sleep(3500 * time.Millisecond)
		_, err := must(startWith("", n, node, func(cfg *client.Config) { cfg.Key = &key })).PostPayload(ctx, "a", randomBytes(1<<20))
		if err != nil {
			t.Error(err)
		}
	})
}

// sharedUplink is a connection that shares 1 Mbit/s with all that have the same link.
type sharedUplink struct {
	net.Conn
	link chan struct{}
}

func (c sharedUplink) Write(data []byte) (sent int, _ error) {
	for packet := range slices.Chunk(data, 4096) {
		c.link <- struct{}{}
		time.Sleep(time.Duration(len(packet)) * 8 * time.Microsecond)
		<-c.link
		count, err := c.Conn.Write(packet)
		if sent += count; err != nil {
			return sent, err
		}
	}
	return sent, nil
}

// The link needs 67 s for the payload, which gets two minutes.
func TestAPayloadGetsThroughANarrowUplinkAlthoughBlocksAreLarge(t *testing.T) {
	runWithSlots(t, 64, func(ctx context.Context, n *apitest.Network) {
		node, link := n.Add(), make(chan struct{}, 1)
		narrow := &http.Client{Transport: &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) {
			conn, err := node.Dial("198.51.100.1")
			return sharedUplink{conn, link}, err
		}}}
		defer narrow.CloseIdleConnections()
		_, err := must(startWith("", n, node, func(cfg *client.Config) { cfg.HTTP = narrow })).PostPayload(ctx, "a", randomBytes(8<<20))
		if errors.Is(err, client.ErrPending) {
			t.Errorf("the payload was not saved in time: %v", err)
		} else if err != nil {
			t.Error(err)
		}
	})
}

func TestASavedSignedBatchGetsItsReceiptsAgainAfterTheLimitsShrank(t *testing.T) {
	runWithSlots(t, 12, func(ctx context.Context, n *apitest.Network) {
		node, key := n.Add(), chaintest.Key("writer")
		node.Enforce(&chain.Registry{Namespaces: []chain.Registration{{Name: "a", Writers: []chain.PublicKey{key.Public()}}}})
		post := func() ([]chain.Receipt, error) {
			c := must(startWith("", n, node, func(cfg *client.Config) { cfg.Key = &key }))
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Minute)
			defer cancel()
			must(c.Testified(ctx))
			return c.PostBatch(ctx, "a", []byte("1"), []byte("2"), []byte("3"), []byte("4"))
		}
		saved := must(post())
		n.Amend(func(m *chain.Motion) { m.MaxBlobs, m.BlockBytes = 3, 3*chain.MaxBlobSize })
		for n.CharterInForce().MaxBlobs != 3 {
			time.Sleep(time.Second)
		}
		time.Sleep(time.Second)
		if again, err := post(); !slices.Equal(again, saved) {
			t.Errorf("the repeat got %v, %v", again, err)
		}
		time.Sleep(n.RetryWindow())
		if _, err := post(); !errors.Is(err, client.ErrTooLarge) {
			t.Errorf("after the retry window: %v", err)
		}
		time.Sleep(2 * n.Retention.Duration)
		if _, err := post(); !errors.Is(err, client.ErrTooLarge) {
			t.Errorf("after the retention: %v", err)
		}
	}, func(p *chain.Params) { p.Retention.Duration = 5 * time.Minute })
}

func TestASignedBatchIsNotCalledTooLargeWhileNoNodeAnswers(t *testing.T) {
	runWithSlots(t, 2, func(ctx context.Context, n *apitest.Network) {
		node, key := n.Add(), chaintest.Key("writer")
		node.Enforce(&chain.Registry{Namespaces: []chain.Registration{{Name: "a", Writers: []chain.PublicKey{key.Public()}}}})
		n.Amend(func(m *chain.Motion) { m.MaxBlobs = 12 })
		for n.CharterInForce().MaxBlobs != 12 {
			time.Sleep(time.Second)
		}
		back := time.Now().Add(20 * time.Second)
		c := must(startWith("", n, node, func(cfg *client.Config) {
			cfg.Key, cfg.HTTP = &key, &http.Client{Transport: transport(func(r *http.Request) (*http.Response, error) {
				if time.Now().Before(back) {
					return nil, errors.New("connection refused")
				}
				return n.HTTP.Transport.RoundTrip(r)
			})}
		}))
		if _, err := c.PostBatch(ctx, "a", []byte("1"), []byte("2"), []byte("3")); err != nil {
			t.Error(err)
		}
	})
}

func TestWaitingForSlowBlocksIsNotTakenForANarrowUplink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer awaitRenewals()
		const interval = 12 * time.Second
		n := apitest.New(func(p *chain.Params) {
			p.MaxBlobs, p.BlockInterval.Duration, p.Retention.Duration = 128, interval, time.Hour
		})
		defer n.Close()
		began := time.Now()
		if _, err := must(startWith("", n, n.Add())).PostPayload(t.Context(), "a", randomBytes(8<<20)); err != nil || time.Since(began) > 4*interval {
			t.Errorf("the payload took %v: %v", time.Since(began), err)
		}
	})
}
