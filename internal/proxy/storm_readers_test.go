package proxy

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/monotonic"
)

// entry is a blob or a manifest that a stream must bring.
type entry struct {
	block chain.Ancestor
	index int
}

func entryOf(r client.Record) entry {
	return entry{chain.Ancestor{Height: r.Height, Hash: r.BlockHash}, r.Index}
}

// entries returns a namespace's from a height on.
func (b *branch) entries(ns chain.Namespace, from uint64) (all []entry) {
	blocks := b.Blocks()
	for _, block := range blocks[min(max(from, 1)-1, uint64(len(blocks))):] {
		for i, ref := range block.Header().Blobs {
			if ref.Namespace == ns && client.IsWhole(ref) {
				all = append(all, entry{chain.Ancestor{Height: block.Header().Height, Hash: block.Hash()}, i})
			}
		}
	}
	return all
}

// reader is a rollup's node. All that it has been given must be, in order, the first entries of one branch.
type reader struct {
	*storm
	namespace chain.Namespace
	query     string

	from   uint64 // the height at which it begins
	events []sseEvent
	lastID string
}

func (r *reader) String() string { return fmt.Sprintf("the reader of %s?%s", r.namespace, r.query) }

// take judges the next event.
func (r *reader) take(e sseEvent) {
	follows := func(b *branch) bool {
		all, i := b.entries(r.namespace, r.from), len(r.events)
		return i < len(all) && all[i] == entryOf(e.Record) && (i == 0 || all[i-1] == entryOf(r.events[i-1].Record))
	}
	if !slices.ContainsFunc(r.allBranches(), follows) {
		r.t.Errorf("%v gets %+v as event %d, after the id %q", r, e.RecordReceipt, len(r.events)+1, r.lastID)
	} else if e.Number > 0 && !bytes.Equal(e.Data, r.dataOf(chain.Mark{Epoch: e.Epoch, Number: e.Number})) || !e.Manifest && chain.Sum(e.Data) != e.Commitment || len(e.Data) != e.Size {
		r.t.Errorf("%v gets wrong bytes for %+v", r, e.RecordReceipt)
	}
	r.events = append(r.events, e)
}

// undo is what a rollup does when it is told of a rollback, which must have happened.
func (r *reader) undo() {
	r.count("rollbacks that readers were told of", 1)
	if len(r.allBranches()) == 1 {
		r.t.Errorf("%v is told of a rollback, and there has been none", r)
	}
	now := r.chain()
	r.events, r.lastID = slices.DeleteFunc(r.events, func(e sseEvent) bool { return !now.has(entryOf(e.Record).block) }), ""
	if len(r.events) > 0 {
		r.lastID = r.events[len(r.events)-1].id
	}
}

// listen reads from a host until the stream or ctx ends, or the reader has so many events. It returns the last that it was told.
func (r *reader) listen(ctx context.Context, host string, until int) (said string) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	request := must(http.NewRequestWithContext(ctx, "GET", fmt.Sprintf("http://%s/v1/namespaces/%s/records?%s", host, r.namespace, r.query), nil))
	request.Header.Set("Last-Event-ID", r.lastID)
	response, err := r.RoundTrip(request)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	if r.count("streams", 1); response.StatusCode == http.StatusConflict {
		r.undo()
	}
	lines, e, hasData := bufio.NewScanner(response.Body), sseEvent{}, false
	for lines.Buffer(nil, chain.MaxPayloadSize); len(r.events) < until && lines.Scan(); {
		switch field, value, _ := strings.Cut(lines.Text(), ": "); {
		case field == "id":
			e.id = value
		case field == "data":
			hasData = json.Unmarshal([]byte(value), &e.Record) == nil // The stream may have been cut.
		case lines.Text() != "":
			said = lines.Text()
		case e.id != "":
			if r.query == "" && r.lastID == "" { // Its first id names the block after which it begins.
				fmt.Sscanf(e.id, "%d", &r.from)
				r.from++
			}
			if hasData {
				r.take(e)
			}
			r.lastID, e, hasData = e.id, sseEvent{}, false
		}
	}
	return said
}

// readInGo is listen for the Go client, which has the proxy as its archive. A call knows nothing of the last one,
// so the rollup compares its records with the chain, and begins again if that has changed before the call's first.
func (r *reader) readInGo(ctx context.Context, c *client.Client, until int) {
	now := r.chain()
	r.events = slices.DeleteFunc(r.events, func(e sseEvent) bool { return !now.has(entryOf(e.Record).block) })
	had := len(r.events)
	for record, err := range c.Records(ctx, r.namespace, uint64(had)+1) {
		if errors.Is(err, client.ErrGivenUp) {
			r.undo()
		}
		if err != nil || len(r.events) >= until || len(r.events) == had && r.chain() != now {
			return
		}
		r.take(sseEvent{Record: record})
	}
}

// startReaders starts some that reconnect at random, to the proxy or a node. At their end they may have to catch up with the chain.
func (s *storm) startReaders() (stop func(catchesUp bool)) {
	ctx, cancel := context.WithCancel(s.t.Context())
	var all sync.WaitGroup
	readers := []*reader{{namespace: "a", query: "from=1"}, {namespace: "a", query: "from_height=0"}, {namespace: "a"}, {namespace: "b", query: "from_height=1"}}
	inGo, c := &reader{namespace: "a", query: "in Go"}, must(client.New(client.Config{
		Genesis: s.Genesis.Copy(), Nodes: []string{"http://0", "http://1", "http://2"}, Archives: []string{"http://localhost"}, HTTP: &http.Client{Transport: s},
	}))
	for i, r := range append(readers, inGo) {
		r.storm = s
		random := rand.New(rand.NewPCG(s.seed, 20+uint64(i)))
		all.Go(func() {
			for ; ctx.Err() == nil && !s.t.Failed(); monotonic.Sleep(ctx, between(random, 0, 10*time.Second)) {
				visit, leave := context.WithTimeout(ctx, between(random, 0, 20*time.Second))
				if until := len(r.events) + 1 + random.IntN(30); r == inGo {
					r.readInGo(visit, c, until)
				} else {
					r.listen(visit, []string{"localhost", "localhost", "localhost", "0", "1", "2"}[random.IntN(6)], until)
				}
				leave()
			}
		})
	}
	return func(catchesUp bool) {
		cancel()
		all.Wait()
		for _, r := range readers {
			if catchesUp {
				r.catchUp(s.chain().tip())
				s.count("events", len(r.events))
			}
		}
	}
}

// catchUp fails unless the proxy brings the reader all entries through a height.
func (r *reader) catchUp(through uint64) {
	ctx, cancel := context.WithTimeout(r.t.Context(), time.Minute)
	defer cancel()
	now, said := r.chain(), ""
	for range 4 { // It may first have to be told of a rollback, and to learn where it begins.
		due := slices.DeleteFunc(now.entries(r.namespace, r.from), func(e entry) bool { return e.block.Height > through })
		if len(due) == 0 || r.query == "" && r.lastID == "" || len(r.events) >= len(due) && entryOf(r.events[len(due)-1].Record) == due[len(due)-1] {
			return
		}
		if ctx.Err() == nil {
			said = fmt.Sprintf("of %d, and was told %q", len(due), r.listen(ctx, "localhost", max(len(due), len(r.events)+1)))
		}
	}
	r.t.Errorf("through height %d, %v has only %d events %s", through, r, len(r.events), said)
}

// auditStreams reads a namespace through a height, by each kind of stream.
func (s *storm) auditStreams(ns chain.Namespace, through uint64) {
	queries := []string{"from_height=0", "from=1"}
	if ns != "a" {
		queries = []string{"from_height=1"}
	}
	for _, query := range queries {
		(&reader{storm: s, namespace: ns, query: query + "&stale=true"}).catchUp(through)
	}
}
