package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/api"
	"github.com/barge-chain/barge/internal/node/api/apitest"
	"github.com/barge-chain/barge/internal/node/token"
)

var logWriter = chaintest.Key("the log's writer")

// runLog is run for a chain whose namespace "log" is ordered.
func runLog(t *testing.T, test func(context.Context, *testing.T, *apitest.Network), adjust ...func(*chain.Params)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := apitest.New(append(adjust, apitest.Ordered("log", logWriter.Public()))...)
		defer awaitRenewals()
		defer n.Close()
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
		defer cancel()
		time.Sleep(time.Second / 2)
		test(ctx, t, n)
	})
}

func signerAt(n *apitest.Network, nodes ...*apitest.Node) *client.Client {
	cfg := client.Config{Genesis: n.Genesis, HTTP: n.HTTP, Key: &logWriter}
	for _, node := range nodes {
		cfg.Nodes = append(cfg.Nodes, node.URL)
	}
	return must(client.New(cfg))
}

// recordOf makes every fifth a payload.
func recordOf(number uint64) []byte {
	if number%5 == 0 {
		return bytes.Repeat(fmt.Appendf(nil, "%08d", number), chain.MaxBlobSize/7)
	}
	return fmt.Append(nil, "data ", number%10)
}

func appendMany(ctx context.Context, a *client.Appender, count int) (acks []*client.Ack) {
	for range count {
		acks = append(acks, a.Append(ctx, recordOf(a.Next())))
	}
	return acks
}

// wantLog checks that the records from some number on are those of some acks, which must all succeed.
func wantLog(ctx context.Context, t *testing.T, c *client.Client, acks []*client.Ack) {
	t.Helper()
	for record, err := range c.Records(ctx, "log", acks[0].Number()) {
		receipt, errAck := acks[0].Wait(ctx)
		if err != nil || errAck != nil || record.RecordReceipt != receipt || receipt.Number != acks[0].Number() || !bytes.Equal(record.Data, recordOf(receipt.Number)) {
			t.Fatalf("record %d was answered with %+v, %v, and is read as %+v, %v", acks[0].Number(), receipt, errAck, record.RecordReceipt, err)
		}
		if acks = acks[1:]; len(acks) == 0 {
			return
		}
	}
}

func TestAnAppenderKeepsItsOrderPastABadNode(t *testing.T) {
	onPosts := func(n *apitest.Network, match string, bad transport) transport {
		return func(r *http.Request) (*http.Response, error) {
			if r.Method == http.MethodPost && strings.Contains(r.URL.RawQuery, match) {
				return bad(r)
			}
			return n.HTTP.Transport.RoundTrip(r)
		}
	}
	frozen := func(r *http.Request) (*http.Response, error) { <-r.Context().Done(); return nil, r.Context().Err() }
	for name, bad := range map[string]func(*apitest.Network) transport{
		"freezes": func(*apitest.Network) transport { return frozen },
		"loses its answers": func(n *apitest.Network) transport {
			return onPosts(n, "", func(r *http.Request) (*http.Response, error) {
				if response, err := n.HTTP.Transport.RoundTrip(r); err == nil {
					response.Body.Close()
				}
				return nil, errors.New("connection reset")
			})
		},
		"withholds one": func(n *apitest.Network) transport { return onPosts(n, "number=22&", frozen) },
		"says fenced": func(n *apitest.Network) transport {
			return onPosts(n, "number", func(r *http.Request) (*http.Response, error) { return reply(r, 409, `{"code":"fenced"}`) })
		},
		"says gap": func(n *apitest.Network) transport {
			return onPosts(n, "number", func(r *http.Request) (*http.Response, error) { return reply(r, 504, `{"code":"pending","missing":1}`) })
		},
		"renumbers":   func(n *apitest.Network) transport { return rewriting(n, `"number":2(\d)`, `"number":3$1`) },
		"other epoch": func(n *apitest.Network) transport { return rewriting(n, `"epoch":1`, `"epoch":2`) },
		"other bytes": func(n *apitest.Network) transport { return rewriting(n, `data \d|00000025`, "data x") },
	} {
		t.Run(name, func(t *testing.T) {
			runLog(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
				var isBad atomic.Bool
				var met atomic.Int32
				c := connect(n, func(r *http.Request) (*http.Response, error) {
					if !isBad.Load() {
						return n.HTTP.Transport.RoundTrip(r)
					}
					met.Add(1)
					return bad(n)(r)
				}, n.Add(), n.Add(), n.Add())
				a := must(c.OpenAppender(ctx, "log"))
				acks := appendMany(ctx, a, 40)
				must(acks[0].Wait(ctx))
				isBad.Store(true)
				if wantLog(ctx, t, c, acks); must(c.Position(ctx, "log")) != (client.Position{Epoch: 1, Next: 41}) || met.Load() == 0 {
					t.Errorf("the position is %+v, after %d requests to the bad node", must(c.Position(ctx, "log")), met.Load())
				}
			})
		})
	}
}

func TestAStandbyFencesThePrimaryAndKnowsWhereItEnded(t *testing.T) {
	runLog(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		first, second := n.Add(), n.Add()
		primary := must(signerAt(n, first, second).OpenAppender(ctx, "log"))
		acks := appendMany(ctx, primary, 100)
		must(acks[6].Wait(ctx))
		c := signerAt(n, second)
		standby := must(c.OpenAppender(ctx, "log"))
		next := standby.Next()
		must(standby.Append(ctx, []byte("the standby's")).Wait(ctx))
		for _, ack := range append(acks, primary.Append(ctx, []byte("late"))) {
			if _, err := ack.Wait(ctx); (err == nil) != (0 < ack.Number() && ack.Number() < next) || err != nil && !errors.Is(err, client.ErrFenced) {
				t.Errorf("the standby began at %d, and the primary's record %d ends with %v", next, ack.Number(), err)
			}
		}
		if wantLog(ctx, t, c, acks[:next-1]); next > 50 || string(must(c.GetRecord(ctx, "log", next)).Data) != "the standby's" {
			t.Errorf("the standby's record %d is not there", next)
		}
		if _, err := c.GetRecord(ctx, "log", next+1); !errors.Is(err, client.ErrNotFound) {
			t.Errorf("after the standby's record: %v", err)
		}
	})
}

func TestAppendersThatOpenTogetherShareNoEpoch(t *testing.T) {
	runLog(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		epochs := make([]chain.Epoch, 6)
		var all sync.WaitGroup
		for i := range epochs {
			open := n.Add().OpenEpoch
			if i%2 == 0 {
				open = signerAt(n, n.Add()).OpenEpoch
			}
			all.Go(func() { epochs[i] = must(open(ctx, "log")).Epoch })
		}
		all.Wait()
		if slices.Sort(epochs); !slices.Equal(epochs, []chain.Epoch{1, 2, 3, 4, 5, 6}) {
			t.Errorf("the epochs are %v", epochs)
		}
	})
}

func TestAnAppenderBoundsWhatIsInFlightAndLeavesNoGap(t *testing.T) {
	for name, c := range map[string]struct{ size, fit int }{"records": {1, 1024}, "bytes": {chain.MaxPayloadSize, 4}} {
		t.Run(name, func(t *testing.T) {
			runLog(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
				a := must(signerAt(n, n.Add()).OpenAppender(ctx, "log"))
				n.Halt(time.Hour)
				brief, cancel := context.WithTimeout(ctx, time.Second)
				defer cancel()
				for data, want := range map[string]error{"": client.ErrInvalid, strings.Repeat("x", chain.MaxPayloadSize+1): client.ErrTooLarge} {
					if _, err := a.Append(brief, []byte(data)).Wait(ctx); !errors.Is(err, want) {
						t.Errorf("%d bytes: %v", len(data), err)
					}
				}
				var acks []*client.Ack
				for range c.fit + 1 {
					acks = append(acks, a.Append(brief, make([]byte, c.size)))
				}
				if _, err := acks[c.fit].Wait(ctx); !errors.Is(err, context.DeadlineExceeded) || acks[c.fit].Number() != 0 || a.Next() != uint64(c.fit)+1 {
					t.Errorf("the record beyond the bound has the number %d and %v, and the next is %d", acks[c.fit].Number(), err, a.Next())
				}
				a.Close()
				_, errSent := acks[0].Wait(ctx)
				_, errUnsent := acks[c.fit-1].Wait(ctx)
				if !errors.Is(errSent, client.ErrPending) || !errors.Is(errUnsent, client.ErrClosed) {
					t.Errorf("after Close, the first record has %v, and the last %v", errSent, errUnsent)
				}
			})
		})
	}
}

func TestAnAppenderOutlastsAnOutage(t *testing.T) {
	runLog(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		node := n.Add()
		c := signerAt(n, node)
		a := must(c.OpenAppender(ctx, "log"))
		brief, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		acks := appendMany(brief, a, 20)
		node.Stall()
		time.AfterFunc(3*time.Minute, node.Heal)
		wantLog(ctx, t, c, acks)
	})
}

func TestNoUseOfARecordsReceiptWaitsForAFollowersStore(t *testing.T) {
	runLog(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		node := n.AddLagging()
		c := connect(n, nil, node)
		a := must(c.OpenAppender(ctx, "log"))
		for _, ack := range appendMany(ctx, a, 5) {
			receipt, data := must(ack.Wait(ctx)), recordOf(ack.Number())
			began := time.Now()
			record := must(c.GetRecord(ctx, "log", receipt.Number))
			if record.RecordReceipt != receipt || !bytes.Equal(record.Data, data) || !bytes.Equal(must(node.Record(ctx, "log", receipt.Number)), data) ||
				must(node.PostRecord(ctx, "log", a.Epoch(), receipt.Number, data)) != receipt || must(node.Position(ctx, "log")).Next <= receipt.Number || time.Since(began) > time.Second/2 {
				t.Errorf("record %d is not at hand after %v", receipt.Number, time.Since(began))
			}
		}
		if tip := node.Store.Bounds().Tip.Height; tip > 0 {
			t.Errorf("the follower's store has reached height %d", tip)
		}
	})
}

func TestLaterRecordsCannotTakeATokensShareFromTheOneThatIsDue(t *testing.T) {
	runLog(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		tokens := token.Folder(t.TempDir())
		node := n.Add(func(c *api.Config) { c.Tokens = tokens })
		node.Token = must(tokens.Add(token.Grant{Name: "log", Namespaces: []chain.Namespace{"log"}, Share: 2}))
		at := must(node.OpenEpoch(ctx, "log"))
		var all sync.WaitGroup
		for _, number := range []uint64{3, 2, 1} {
			all.Go(func() {
				if _, err := node.PostRecord(ctx, "log", at.Epoch, number, []byte("x")); err != nil {
					t.Errorf("record %d: %v", number, err)
				}
			})
			synctest.Wait()
		}
		all.Wait()
	})
}

func TestLaterRecordsPiecesLeaveATokensShareToTheDueOnes(t *testing.T) {
	runLog(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		tokens := token.Folder(t.TempDir())
		node := n.Add(func(c *api.Config) { c.Tokens = tokens })
		secret := must(tokens.Add(token.Grant{Name: "log", Namespaces: []chain.Namespace{"log"}, Share: 2}))
		a := must(must(client.New(client.Config{Genesis: n.Genesis, Nodes: []string{node.URL}, Token: secret, PlainTokens: true, HTTP: n.HTTP})).OpenAppender(ctx, "log"))
		defer a.Close()
		const records, pieces = 12, 6
		var acks []*client.Ack
		for i := range records {
			data := make([]byte, pieces*chain.MaxBlobSize)
			for piece := range pieces {
				data[piece*chain.MaxBlobSize], data[piece*chain.MaxBlobSize+100] = byte(i), byte(piece)
			}
			acks = append(acks, a.Append(ctx, data))
		}
		first, saved := must(acks[0].Wait(ctx)), 0
		for _, block := range n.Blocks()[:first.Height] {
			saved += len(block.Blobs())
		}
		if saved > 5*pieces { // One or two later records may have had the share first.
			t.Errorf("%d blobs were saved before the first record, which has %d pieces", saved, pieces)
		}
		must(acks[records-1].Wait(ctx))
	}, func(p *chain.Params) { p.MaxBlobs = 32 })
}

func TestAKeySignsNothingForAWrongPlace(t *testing.T) {
	runLog(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		node, posts := n.Add(), 0
		at := must(node.OpenEpoch(ctx, "log"))
		must(node.PostRecord(ctx, "log", at.Epoch, 1, []byte("first")))
		c := must(client.New(client.Config{Genesis: n.Genesis, Nodes: []string{node.URL}, Key: &logWriter, HTTP: &http.Client{Transport: transport(func(r *http.Request) (*http.Response, error) {
			if client.IsSigned(r.Header) {
				posts++
			}
			return n.HTTP.Transport.RoundTrip(r)
		})}}))
		errOf := func(_ any, err error) error { return err }
		for what, got := range map[string][2]error{
			"a later epoch":       {errOf(c.PostRecord(ctx, "log", at.Epoch+1, 2, []byte("x"))), client.ErrInvalid},
			"a huge number":       {errOf(c.PostRecord(ctx, "log", at.Epoch, 1<<60, []byte("x"))), client.ErrInvalid},
			"other bytes":         {errOf(c.PostRecord(ctx, "log", at.Epoch, 1, []byte("x"))), client.ErrConflict},
			"a plain post":        {errOf(c.Post(ctx, "log", []byte("x"))), client.ErrInvalid},
			"an unordered stream": {errOf(c.OpenAppender(ctx, "other")), client.ErrInvalid},
		} {
			if !errors.Is(got[0], got[1]) || posts > 0 {
				t.Errorf("%s: %v, after %d signatures", what, got[0], posts)
			}
		}
	})
}
