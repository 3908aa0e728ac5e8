package client_test

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/api/apitest"
)

// save appends records in a new epoch, and waits for them.
func save(ctx context.Context, c *client.Client, records ...string) {
	a := must(c.OpenAppender(ctx, "log"))
	defer a.Close()
	var last *client.Ack
	for _, data := range records {
		last = a.Append(ctx, []byte(data))
	}
	must(last.Wait(ctx))
}

func TestAReceiptCountsOnlyOnceAllEarlierRecordsHaveTheirs(t *testing.T) {
	runLog(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		node := n.Add()
		firstIsSlow := transport(func(r *http.Request) (*http.Response, error) {
			if r.URL.Query().Get("number") == "1" || r.URL.Path == "/v1/namespaces/log/records/1/receipt" {
				sleep(r.Context(), 500*time.Millisecond)
			}
			return n.HTTP.Transport.RoundTrip(r)
		})
		c := must(client.New(client.Config{Genesis: n.Genesis, HTTP: &http.Client{Transport: firstIsSlow}, Key: &logWriter, Nodes: []string{node.URL}}))
		primary := must(c.OpenAppender(ctx, "log"))
		defer primary.Close()
		save(ctx, signerAt(n, node), "pay bob", "an empty block")
		differs, equal := primary.Append(ctx, []byte("pay alice")), primary.Append(ctx, []byte("an empty block"))
		for _, ack := range []*client.Ack{equal, differs} {
			if receipt, err := ack.Wait(ctx); !errors.Is(err, client.ErrFenced) {
				t.Errorf("record %d gets %+v, %v", ack.Number(), receipt, err)
			}
		}
	})
}

func TestEqualRecordsHaveBytesOfTheirOwn(t *testing.T) {
	runLog(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		c, heights := signerAt(n, n.Add()), map[uint64]bool{}
		save(ctx, c, "same", "same", "same", "same")
		for record, err := range c.Records(ctx, "log", 1) {
			if string(must(record, err).Data) != "same" {
				t.Errorf("record %d is %q", record.Number, record.Data)
			}
			clear(record.Data)
			if heights[record.Height] = true; record.Number == 4 {
				break
			}
		}
		if len(heights) == 4 {
			t.Error("no two records share a block")
		}
	})
}

func shortWindow(p *chain.Params) { p.Retention.Duration = time.Minute }

func TestAnExpiredRecordIsNotCalledFencedAndEndsItsAppender(t *testing.T) {
	runLog(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		node := n.Add()
		c := signerAt(n, node)
		primary := must(c.OpenAppender(ctx, "log")) // Its client knows of no record.
		defer primary.Close()
		must(signerAt(n, node).PostRecord(ctx, "log", primary.Epoch(), 1, []byte("saved")))
		must(signerAt(n, node).OpenEpoch(ctx, "log"))
		time.Sleep(2 * time.Minute)
		if _, err := primary.Append(ctx, []byte("saved")).Wait(ctx); !errors.Is(err, client.ErrExpired) {
			t.Errorf("the appender's repeat: %v", err)
		}
		if _, err := signerAt(n, node).PostRecord(ctx, "log", primary.Epoch(), 1, []byte("saved")); !errors.Is(err, client.ErrExpired) {
			t.Errorf("a new client's repeat: %v", err)
		}
	}, shortWindow)
}

func TestAReaderThatIsAwayForTheWindowEndsOnlyIfItsRecordHasExpired(t *testing.T) {
	for name, idle := range map[string]time.Duration{"fresh": 0, "expired": 2 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			runLog(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
				node := n.Add()
				writer, away := signerAt(n, node), n.Add()
				save(ctx, writer, "one")
				for record, err := range signerAt(n, away).Records(ctx, "log", 1) {
					if err != nil || record.Number == 2 {
						if errors.Is(err, client.ErrExpired) != (idle > 0) || idle == 0 && string(record.Data) != "two" {
							t.Errorf("it yields %q, %v", record.Data, err)
						}
						return
					}
					away.CutOff(client.Syncing)
					time.Sleep(2 * time.Minute)
					save(ctx, writer, "two")
					time.Sleep(idle)
					away.Heal()
				}
			}, shortWindow)
		})
	}
}

func TestANodeCannotLeaveARecordsMarkOutOfItsReceipt(t *testing.T) {
	runLog(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		liar, honest := n.Add(), n.Add()
		save(ctx, signerAt(n, honest), "a record")
		hidesMarks := rewriting(n, `"epoch":1,"number":1,`, "")
		c := connect(n, func(r *http.Request) (*http.Response, error) {
			if strings.HasSuffix(r.URL.Path, "/receipt") {
				return hidesMarks(r)
			}
			return n.HTTP.Transport.RoundTrip(r)
		}, liar, honest, n.Add())
		if r, err := c.Receipt(ctx, chain.Sum([]byte("a record"))); r.Number != 1 {
			t.Errorf("the receipt is %+v: %v", r, err)
		}
	})
}

func TestAPlainReceiptTakesNoSectionOnceTheRegistryIsKnown(t *testing.T) {
	runLog(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		var sections atomic.Int32
		c := connect(n, func(r *http.Request) (*http.Response, error) {
			if strings.HasPrefix(r.URL.Path, "/v1/blocks/") && r.URL.Query().Has("namespace") {
				sections.Add(1)
			}
			return n.HTTP.Transport.RoundTrip(r)
		}, n.Add())
		if must(c.Post(ctx, "plain", []byte("x"))); sections.Load() > 0 {
			t.Errorf("it has read %d sections", sections.Load())
		}
	})
}
