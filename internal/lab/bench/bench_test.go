package bench_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/lab/bench"
	"github.com/barge-chain/barge/internal/lab/bench/report"
	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/node/home"
)

const interval = 50 * time.Millisecond

// toyChain commits what is posted, with no consensus, and serves it as any number of nodes.
type toyChain struct {
	*chaintest.Network
	mu       sync.Mutex
	changed  *sync.Cond
	queue    []chain.BlobRef
	blocks   []client.Block
	blobs    map[string][]byte
	receipts map[chain.BlobRef]chain.Receipt
}

// lie may answer a request in place of the honest node, or change the node's answer.
type lie func(w http.ResponseWriter, r *http.Request, honest http.Handler)

// newToyNetwork starts a validator, and two followers that tell a lie, on a host each.
func newToyNetwork(t testing.TB, first, second lie, rules ...func(*chain.Params)) *devnet.Network {
	c := &toyChain{blobs: map[string][]byte{}, receipts: map[chain.BlobRef]chain.Receipt{}}
	c.changed = sync.NewCond(&c.mu)
	c.Network = chaintest.New(1, func(p *chain.Params) {
		p.Time, p.BlockInterval.Duration = chain.TimeOf(time.Now()), interval
		for _, rule := range rules {
			rule(p)
		}
	})
	mux := http.NewServeMux()
	mux.HandleFunc("POST /v1/namespaces/{ns}/blobs", c.post)
	mux.HandleFunc("GET /v1/blobs/{commitment}", c.get)
	mux.HandleFunc("POST /v1/namespaces/{ns}/batches", c.postBatch)
	mux.HandleFunc("POST /v1/namespaces/{ns}/payloads", c.postPayload)
	mux.HandleFunc("GET /v1/payloads/{commitment}", c.getPayload)
	mux.HandleFunc("GET /v1/blocks/{height}/blobs/{index}", c.getAt)
	mux.HandleFunc("GET /v1/blocks/{height}", c.getBlock)
	mux.HandleFunc("GET /v1/events", c.events)
	stop := make(chan struct{})
	t.Cleanup(func() { close(stop) })
	go c.tick(stop)

	network := new(devnet.Network)
	network.Genesis = c.Genesis
	for i, lie := range []lie{honest, first, second} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { lie(w, r, mux) }))
		t.Cleanup(server.Close)
		name, role := []string{"v000", "f000", "f001"}[i], []home.Role{home.Validator, home.Follower, home.Follower}[i]
		network.Nodes = append(network.Nodes, devnet.Node{Name: name, Role: role, API: server.URL, P2P: name + ":1"})
	}
	return network
}

func honest(w http.ResponseWriter, r *http.Request, node http.Handler) { node.ServeHTTP(w, r) }

func (c *toyChain) tick(stop <-chan struct{}) {
	for tip := c.Anchor(); ; {
		select {
		case <-stop:
			return
		case <-time.After(time.Until(tip.Time.Add(interval).Std())):
		}
		c.mu.Lock()
		header, n := c.Header(tip, ""), min(len(c.queue), c.MaxBlobs)
		header.Blobs, c.queue = c.queue[:n], c.queue[n:]
		for i, ref := range header.Blobs {
			c.receipts[ref] = c.Receipt(header, i)
		}
		proof := chain.Proof{Header: header, Certificate: c.Certificate(header, 0, chain.Precommit)}
		c.blocks, tip = append(c.blocks, client.NewBlock(c.Genesis, proof)), header.Anchor()
		c.changed.Broadcast()
		c.mu.Unlock()
	}
}

func (c *toyChain) post(w http.ResponseWriter, r *http.Request) {
	data, err := io.ReadAll(r.Body)
	if err != nil {
		return
	}
	_ = json.NewEncoder(w).Encode(c.commit(r, data)[0])
}

// commit waits for the receipts of some blobs in the namespace of a request.
func (c *toyChain) commit(r *http.Request, blobs ...[]byte) (receipts []chain.Receipt) {
	var refs []chain.BlobRef
	for _, data := range blobs {
		refs = append(refs, chaintest.Blob(data).Ref(chain.Namespace(r.PathValue("ns"))))
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for i, ref := range refs {
		c.blobs[ref.Commitment.String()], c.queue = blobs[i], append(c.queue, ref)
	}
	for _, ref := range refs {
		for c.receipts[ref].Height == 0 {
			c.changed.Wait()
		}
		receipts = append(receipts, c.receipts[ref])
	}
	return receipts
}

func (c *toyChain) get(w http.ResponseWriter, r *http.Request) { c.serve(w, r.PathValue("commitment")) }

func (c *toyChain) serve(w http.ResponseWriter, name string) {
	c.mu.Lock()
	data := c.blobs[name]
	c.mu.Unlock()
	w.Header().Set("Content-Length", fmt.Sprint(len(data)))
	_, _ = w.Write(data)
}

func (c *toyChain) events(w http.ResponseWriter, r *http.Request) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for next := len(c.blocks); r.Context().Err() == nil; c.changed.Wait() {
		for ; next < len(c.blocks); next++ {
			data, _ := json.Marshal(c.blocks[next])
			fmt.Fprintf(w, "data: %s\n\n", data)
			_ = http.NewResponseController(w).Flush()
		}
	}
}

func refuse(w http.ResponseWriter, code client.Code) {
	w.WriteHeader(code.Status())
	_ = json.NewEncoder(w).Encode(client.Problem{Code: code})
}

// on tells a lie about the requests whose path has a prefix.
func on(prefix string, tell lie) lie {
	return func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		if strings.HasPrefix(r.URL.Path, prefix) {
			tell(w, r, node)
		} else {
			node.ServeHTTP(w, r)
		}
	}
}

func refusing(prefix string, code client.Code) lie {
	return on(prefix, func(w http.ResponseWriter, _ *http.Request, _ http.Handler) { refuse(w, code) })
}

// rewriting changes the digit that follows a text in each answer.
func rewriting(prefix, text string) lie {
	return on(prefix, func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		node.ServeHTTP(rewriter{w, text}, r)
	})
}

type rewriter struct {
	http.ResponseWriter
	text string
}

func (w rewriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w rewriter) Write(data []byte) (int, error) {
	data = slices.Clone(data)
	at := strings.Index(string(data), w.text) + len(w.text)
	if data[at] == '1' {
		data[at] = '2'
	} else {
		data[at] = '1'
	}
	return w.ResponseWriter.Write(data)
}

const posts = 30

// measure plays a short plan.
func measure(t *testing.T, network *devnet.Network, drain bench.Seconds, hosts ...string) *report.Report {
	t.Helper()
	r, _ := play(t, bench.Plan{Seed: 1, Rate: 40, Posts: posts, Reads: 100, Drain: drain}, network, hosts...)
	return r
}

// play runs a plan on the hosts at once, and merges their records by way of files.
func play(t testing.TB, plan bench.Plan, network *devnet.Network, hosts ...string) (*report.Report, []*bench.Record) {
	t.Helper()
	plan.Start = chain.TimeOf(time.Now().Add(plan.LeadIn(network.Genesis)))
	records := make([]*bench.Record, len(hosts))
	var all sync.WaitGroup
	for i, host := range hosts {
		path := filepath.Join(t.TempDir(), "record")
		all.Go(func() {
			record, err := bench.Run(t.Context(), plan, bench.Site{Network: network, Host: host})
			if err == nil {
				err = record.Save(path)
			}
			if err == nil {
				records[i], err = bench.LoadRecord(path)
			}
			if err != nil {
				t.Error(err)
			}
		})
	}
	if all.Wait(); t.Failed() {
		t.FailNow()
	}
	r, err := report.New(records)
	if err != nil {
		t.Fatal(err)
	}
	return r, records
}

func TestHostsPlayEachPostOnce(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	r := measure(t, newToyNetwork(t, honest, honest), 30, "v000", "f000", "f001")
	if len(r.Failures) > 0 || r.Wait.Count != posts || r.Unsaved > 0 || r.Reads.Count < posts {
		t.Errorf("an honest network gave:\n%s", r.Text())
	}
}

func TestEveryLieFailsTheRun(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	for want, lie := range map[string]lie{
		"returned wrong bytes":       rewriting("/v1/blobs/", ""),
		"not_found":                  refusing("/v1/blobs/", client.ErrNotFound),
		"expired":                    refusing("/v1/blobs/", client.ErrExpired),
		"refused a valid post":       refusing("/v1/namespaces/", client.ErrInvalid),
		"is about":                   rewriting("/v1/namespaces/", `"commitment":"`),
		"does not bear out":          rewriting("/v1/namespaces/", `"block_hash":"`),
		"committed different blocks": rewriting("/v1/events", `"hash":"`),
	} {
		t.Run(want, func(t *testing.T) {
			t.Parallel()
			r := measure(t, newToyNetwork(t, honest, lie), 30, "v000", "f000", "f001")
			if !strings.Contains(strings.Join(r.Failures, "\n"), want) {
				t.Errorf("the failures are %q", r.Failures)
			}
		})
	}
}

func TestAMissingHostFailsTheRun(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	r := measure(t, newToyNetwork(t, honest, honest), 30, "v000", "f000")
	if len(r.Failures) != 2 {
		t.Errorf("the failures are %q, and should name the missing nodes and posts", r.Failures)
	}
}

func TestAPostMovesOnFromANodeThatIsDown(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	r := measure(t, newToyNetwork(t, honest, refusing("/v1/namespaces/", client.ErrUnavailable)), 30, "")
	if len(r.Failures) > 0 || r.Unsaved > 0 || r.Retried == 0 {
		t.Errorf("with one of two followers down:\n%s", r.Text())
	}
}

func TestTheClockRunsThroughRefusals(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	const outage = 2 * time.Second
	var began atomic.Pointer[time.Time]
	busy := on("/v1/namespaces/", func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		if began.CompareAndSwap(nil, new(time.Now())); time.Since(*began.Load()) < outage {
			refuse(w, client.ErrOverloaded)
		} else {
			node.ServeHTTP(w, r)
		}
	})
	if r := measure(t, newToyNetwork(t, busy, busy), 30, ""); r.Unsaved > 0 || r.Wait.Max.Duration() < outage {
		t.Errorf("after refusals for %v:\n%s", outage, r.Text())
	}
}

func TestAnUnsavedPostWaitsForEver(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	r := measure(t, newToyNetwork(t, honest, refusing("/v1/namespaces/", client.ErrOverloaded)), 1, "")
	if r.Unsaved == 0 || r.Wait.P99 != bench.Never || !strings.Contains(r.JSON(), `"p99_above_ideal": null`) {
		t.Errorf("with a follower that takes nothing:\n%s", r.Text())
	}
	if err := r.Write(t.TempDir()); err != nil {
		t.Error(err)
	}
}
