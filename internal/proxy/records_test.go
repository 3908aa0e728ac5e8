package proxy

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	mathrand "math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/api/apitest"
)

// pipedAnswer sends an answer while its handler runs.
type pipedAnswer struct {
	*io.PipeWriter
	response *http.Response
	begin    func()
}

func (a pipedAnswer) Header() http.Header         { return a.response.Header }
func (a pipedAnswer) WriteHeader(status int)      { a.response.StatusCode = status }
func (a pipedAnswer) Flush()                      { a.begin() }
func (a pipedAnswer) Write(p []byte) (int, error) { a.begin(); return a.PipeWriter.Write(p) }

type pipedBody struct {
	*io.PipeReader
	hangUp context.CancelFunc
}

func (b pipedBody) Close() error { b.hangUp(); return nil }

// RoundTrip lets a client use the proxy as the host localhost.
func (p *running) RoundTrip(r *http.Request) (*http.Response, error) {
	ctx, hangUp := context.WithCancel(context.WithValue(r.Context(), listenerKey{}, p.address))
	from, to := io.Pipe()
	context.AfterFunc(ctx, func() { from.CloseWithError(ctx.Err()) })
	begun := make(chan struct{})
	a := pipedAnswer{to, &http.Response{StatusCode: http.StatusOK, Header: http.Header{}, Body: pipedBody{from, hangUp}}, sync.OnceFunc(func() { close(begun) })}
	go func() {
		defer a.begin()
		defer func() {
			if aborted := recover(); aborted != nil && aborted != http.ErrAbortHandler {
				panic(aborted)
			}
			to.Close()
		}()
		r := r.WithContext(ctx)
		if r.Body == nil {
			r.Body = http.NoBody
		}
		p.serve.ServeHTTP(a, r)
	}()
	<-begun
	return a.response, nil
}

func (p *running) asNode() client.Node {
	return client.Node{URL: "http://localhost", HTTP: &http.Client{Transport: p}}
}

// atBoth plays a test at a node and at a proxy, on a chain where the namespace a is ordered.
func atBoth(t *testing.T, test func(w *world, host client.Node)) {
	t.Run("node", func(t *testing.T) {
		run(t, func(w *world) { test(w, w.links[0].node.Load().Node) }, apitest.Ordered("a"))
	})
	t.Run("proxy", func(t *testing.T) {
		run(t, func(w *world) { test(w, w.start().asNode()) }, apitest.Ordered("a"))
	})
}

// appendAll posts records from the first number on, side by side and the last first.
func appendAll(w *world, host client.Node, at client.Position, records ...[]byte) []client.RecordReceipt {
	receipts := make([]client.RecordReceipt, len(records))
	var all sync.WaitGroup
	for i, data := range slices.Backward(records) {
		all.Go(func() {
			var err error
			receipts[i], err = host.PostRecord(w.t.Context(), "a", at.Epoch, at.Next+uint64(i), data)
			check(w.t, err)
		})
		time.Sleep(10 * time.Millisecond)
	}
	all.Wait()
	return receipts
}

type sseEvent struct {
	id string
	client.Record
}

// listen yields the events of a stream. It fails the test if that is refused or ends.
func listen(w *world, host client.Node, path, lastID string) iter.Seq[sseEvent] {
	return func(yield func(sseEvent) bool) {
		w.t.Helper()
		response := request(w, host, "GET", path, lastID)
		defer response.Body.Close()
		lines, e := bufio.NewScanner(response.Body), sseEvent{}
		for lines.Buffer(nil, 2*chain.MaxPayloadSize); lines.Scan(); {
			switch field, value, _ := strings.Cut(lines.Text(), ": "); field {
			case "id":
				e = sseEvent{id: value}
			case "data":
				if must(0, json.Unmarshal([]byte(value), &e.Record)); !yield(e) {
					return
				}
			default:
				w.t.Log(lines.Text())
			}
		}
		w.t.Fatalf("the stream %s has ended with status %d: %v", path, response.StatusCode, lines.Err())
	}
}

// request ends after five minutes.
func request(w *world, host client.Node, method, path, lastID string) *http.Response {
	ctx, cancel := context.WithTimeout(w.t.Context(), 5*time.Minute)
	w.t.Cleanup(cancel)
	r := must(http.NewRequestWithContext(ctx, method, host.URL+"/v1/namespaces/"+path, strings.NewReader("x")))
	if method == "GET" {
		r.Body, r.ContentLength = nil, 0
	}
	r.Header.Set("Last-Event-ID", lastID)
	return must(host.HTTP.Do(r))
}

// untilItEnds reads a stream in the background. The result waits for all of it, and fails the test unless the host has ended it.
func untilItEnds(w *world, stream *http.Response) func() []byte {
	return begin(func() []byte {
		said, err := io.ReadAll(stream.Body)
		if err != nil {
			w.t.Errorf("the stream has not ended: %v", err)
		}
		return said
	})
}

func first(count int, events iter.Seq[sseEvent]) (all []sseEvent) {
	for e := range events {
		if all = append(all, e); len(all) == count {
			break
		}
	}
	return all
}

func wantEvents(w *world, events []sseEvent, receipts []client.RecordReceipt, records [][]byte) {
	w.t.Helper()
	for i, e := range events {
		if e.RecordReceipt != receipts[i] || !bytes.Equal(e.Data, records[i]) {
			w.t.Errorf("event %d has %d bytes and %+v, want %d bytes and %+v", i, len(e.Data), e.RecordReceipt, len(records[i]), receipts[i])
		}
	}
}

func someRecords() [][]byte {
	large := randomBytes(2*chain.MaxBlobSize + 1)
	return [][]byte{[]byte("same"), []byte("same"), large, large, randomBytes(chain.MaxBlobSize)}
}

func TestRecordsComeOutInOrderAndWhole(t *testing.T) {
	atBoth(t, func(w *world, host client.Node) {
		t, ctx, records := w.t, w.t.Context(), someRecords()
		live := begin(func() []sseEvent { return first(len(records), listen(w, host, "a/records?from=1", "")) })
		at := must(host.OpenEpoch(ctx, "a"))
		receipts := appendAll(w, host, at, records...)
		if now := must(host.Position(ctx, "a")); at != (client.Position{Epoch: 1, Next: 1}) || now != (client.Position{Epoch: 1, Next: 6}) {
			t.Errorf("opened at %+v, and then at %+v", at, now)
		}
		for i, r := range receipts {
			number := uint64(i + 1)
			if r.Number != number || r.Size != len(records[i]) || must(host.RecordReceipt(ctx, "a", number)) != r || !bytes.Equal(must(host.Record(ctx, "a", number)), records[i]) {
				t.Errorf("record %d has the receipt %+v, and reads otherwise", number, r)
			}
		}
		events := live()
		wantEvents(w, events, receipts, records)
		wantEvents(w, first(2, listen(w, host, "a/records?from=4", "")), receipts[3:], records[3:])
		wantEvents(w, first(5, listen(w, host, "a/records?from_height=0", "")), receipts, records)
		for _, query := range []string{"?from=1", "?from_height=1", ""} {
			wantEvents(w, first(4, listen(w, host, "a/records"+query, events[0].id)), receipts[1:], records[1:])
		}
		if listed := must(w.links[1].node.Load().List(ctx, "a", 0, 0)).Receipts; slices.ContainsFunc(listed, chain.Receipt.IsOpening) || len(listed) != 5+2*3 {
			t.Errorf("the list has an opening, or equal records share pieces: %+v", listed)
		}
	})
}

func TestAWrongRecordGetsAQuickClearErrorAndChangesNothing(t *testing.T) {
	atBoth(t, func(w *world, host client.Node) {
		t, ctx, records := w.t, w.t.Context(), someRecords()
		receipts := appendAll(w, host, must(host.OpenEpoch(ctx, "a")), records...)
		at := must(host.OpenEpoch(ctx, "a"))
		small, large := []byte("other"), randomBytes(chain.MaxBlobSize+1)
		for _, c := range []struct {
			epoch  chain.Epoch
			number uint64
			code   client.Code
			words  string
			within time.Duration
		}{
			{1, 6, client.ErrFenced, "ended epoch 1", 0},
			{1, 1, client.ErrFenced, "not saved", 0},
			{2, 1, client.ErrConflict, "next number is 6", 0},
			{2, 3, client.ErrConflict, "other bytes", 0},
			{3, 6, client.ErrInvalid, "the last is 2", 0},
			{2, 1 << 62, client.ErrInvalid, "is 6", 0},
			{2, 1 << 63, client.ErrInvalid, "below 2^63", 0},
			{2, 0, client.ErrInvalid, "at least 1", 0},
			{0, 6, client.ErrInvalid, "at least 1", 0},
			{2, 8, client.ErrPending, "before record 6", 6 * time.Second},
		} {
			for _, data := range [][]byte{small, large} {
				began := time.Now()
				_, err := host.PostRecord(ctx, "a", c.epoch, c.number, data)
				if took := time.Since(began); !errors.Is(err, c.code) || !strings.Contains(err.Error(), c.words) || took > c.within+time.Second {
					t.Errorf("%d bytes as record %d in epoch %d: %v after %v, want %s with %q", len(data), c.number, c.epoch, err, took, c.code, c.words)
				}
			}
		}
		for i, data := range records {
			for _, epoch := range []chain.Epoch{1, 2} {
				if again, err := host.PostRecord(ctx, "a", epoch, uint64(i+1), data); again != receipts[i] {
					t.Errorf("a repeat of record %d in epoch %d: %+v, %v, want %+v", i+1, epoch, again, err, receipts[i])
				}
			}
		}
		if now := must(host.Position(ctx, "a")); now != at || at != (client.Position{Epoch: 2, Next: 6}) {
			t.Errorf("opened at %+v, and now at %+v", at, now)
		}
		for asked, want := range map[string]int{
			"GET a/records/6": 404, "GET a/records/0": 400, "GET a/records/x": 400, "GET a/records?from=1&from_height=1": 400, "GET a/records?from=-1": 400,
			"POST a/records?epoch=2": 400, "POST a/records?epoch=2&number=6&number=7": 400,
			"GET b/position": 400, "GET b/records/1": 400, "GET b/records?from=1": 400, "POST b/epochs": 400, "POST b/records?epoch=1&number=1": 400,
		} {
			method, path, _ := strings.Cut(asked, " ")
			response := request(w, host, method, path, "")
			if body, _ := io.ReadAll(io.LimitReader(response.Body, 100)); response.StatusCode != want {
				t.Errorf("%s: %d %s, want %d", asked, response.StatusCode, body, want)
			}
			response.Body.Close()
		}
		plain := must(host.HTTP.Post(host.URL+"/altda/a/put", "", bytes.NewReader(records[0])))
		if body := must(io.ReadAll(plain.Body)); plain.StatusCode != 400 || !bytes.Contains(body, []byte("only records")) {
			t.Errorf("a plain post: %d %s", plain.StatusCode, body)
		}
		plain.Body.Close()
	})
}

func TestAListenerWhoseBlockWasGivenUpIsRefused(t *testing.T) {
	atBoth(t, func(w *world, host client.Node) {
		r := appendAll(w, host, must(host.OpenEpoch(w.t.Context(), "a")), []byte("x"))[0]
		for id, want := range map[string]int{
			fmt.Sprintf("%d-%s-0-1", r.Height, r.BlockHash):     200,
			fmt.Sprintf("%d-%s-0-1", r.Height, chain.Hash{1}):   409,
			fmt.Sprintf("%d-%s-0-1", r.Height+500, r.BlockHash): 409,
			fmt.Sprintf("%d-%s", r.Height, r.BlockHash):         400,
		} {
			response := request(w, host, "GET", "a/records?from=1", id)
			if response.Body.Close(); response.StatusCode != want {
				w.t.Errorf("resuming after %s: %d, want %d", id, response.StatusCode, want)
			}
		}
	})
}

func TestAStreamByNumberResumesAfterAnIdleSpellLongerThanTheRetention(t *testing.T) {
	atBoth(t, func(w *world, host client.Node) {
		at := must(host.OpenEpoch(w.t.Context(), "a"))
		appendAll(w, host, at, []byte("old"))
		last := first(1, listen(w, host, "a/records?from=1", ""))[0]
		unbroken := begin(func() []sseEvent { return first(1, listen(w, host, "a/records?from=2", "")) })
		w.prune()
		at.Next++
		receipts := appendAll(w, host, at, []byte("new"))
		wantEvents(w, unbroken(), receipts, [][]byte{[]byte("new")})
		wantEvents(w, first(1, listen(w, host, "a/records?from=1", last.id)), receipts, [][]byte{[]byte("new")})
	})
}

func TestAStreamByHeightHasTheBlobsAndWholePayloadsOfAnyNamespace(t *testing.T) {
	atBoth(t, func(w *world, host client.Node) {
		node, ctx, large := w.links[1].node.Load(), w.t.Context(), randomBytes(8*chain.MaxBlobSize+7)
		must(node.Post(ctx, "b", []byte("before")))
		payload := must(node.PostPayload(ctx, "b", large))
		must(node.Post(ctx, "b", []byte("after")))
		var got []client.Record
		for e := range listen(w, host, "b/records?from_height=1", "") {
			if got = append(got, e.Record); string(e.Data) == "after" {
				break
			}
		}
		if whole := got[len(got)-2]; string(got[0].Data) != "before" || !bytes.Equal(whole.Data, large) || whole.Commitment != payload.Commitment || whole.ExpiresAt != payload.ExpiresAt {
			w.t.Errorf("the payload %+v comes as %+v", payload, whole.RecordReceipt)
		}
	})
}

// viaProxy leads the host localhost to a proxy, and the others to the nodes.
type viaProxy struct {
	*world
	proxy *running
}

func (v viaProxy) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Host == "localhost" {
		return v.proxy.RoundTrip(r)
	}
	return v.world.RoundTrip(r)
}

func TestRecordsAreReadFromTheArchiveAfterTheWindow(t *testing.T) {
	run(t, func(w *world) {
		t, ctx, p, node, records := w.t, w.t.Context(), w.start(), w.links[0].node.Load().Node, someRecords()
		at := must(node.OpenEpoch(ctx, "a"))
		receipts := appendAll(w, node, at, records...)
		plain := must(node.Post(ctx, "b", []byte("plain")))
		time.Sleep(5 * time.Minute)
		w.Amend(func(m *chain.Motion) { m.MaxBlobs++ }) // The client then needs a path to each old block.
		at.Next += uint64(len(records))
		receipts, records = append(receipts, appendAll(w, node, at, []byte("recent"))...), append(records, []byte("recent"))
		if _, err := node.Record(ctx, "a", 3); !errors.Is(err, client.ErrExpired) {
			t.Fatalf("the node says of an expired record: %v", err)
		}
		wantEvents(w, first(len(records), listen(w, p.asNode(), "a/records?from=1", "")), receipts, records)

		config := client.Config{Genesis: must(chain.ParseGenesis(must(json.Marshal(w.Genesis)))), Nodes: []string{"http://0"}, HTTP: &http.Client{Transport: viaProxy{w, p}}}
		for _, err := range must(client.New(config)).Records(ctx, "a", 1) {
			if !errors.Is(err, client.ErrExpired) {
				t.Fatalf("without the archive: %v", err)
			}
		}
		config.Archives = []string{"http://localhost"}
		c, read := must(client.New(config)), []sseEvent{}
		for record, err := range c.Records(ctx, "a", 1) {
			if read = append(read, sseEvent{Record: must(record, err)}); len(read) == len(records) {
				break
			}
		}
		wantEvents(w, read, receipts, records)
		for blob, err := range c.Follow(ctx, "b", 1) {
			if must(blob, err).Receipt != plain || !bytes.Equal(must(c.Get(ctx, plain.Commitment)), blob.Data) {
				t.Errorf("a plain blob is read as %+v", blob)
			}
			break
		}
		if _, err := c.Get(ctx, chain.Hash{1}); !errors.Is(err, client.ErrNotFound) {
			t.Errorf("a blob that never was: %v", err)
		}

		time.Sleep(5 * time.Second)
		w.fail(dead, 0, 1, 2)
		time.Sleep(time.Minute)
		wantEvents(w, first(len(records)-1, listen(w, p.asNode(), "a/records?from=2&stale=true", "")), receipts[1:], records[1:])
		p.want(503, "quorum", p.do("GET", "/v1/namespaces/a/records/3", nil))
	}, apitest.Ordered("a"))
}

func TestAProxyPassesOnNoRefusalThatItsNodesCannotProve(t *testing.T) {
	run(t, func(w *world) {
		host := w.start().asNode()
		at := must(host.OpenEpoch(w.t.Context(), "a"))
		for _, code := range []client.Code{client.ErrFenced, client.ErrConflict, client.ErrInvalid} {
			w.fail(func(r *http.Request, honest func() (*http.Response, error)) (*http.Response, error) {
				if r.Method == "POST" {
					return refusing(code)(r, honest)
				}
				return honest()
			}, 0, 1, 2)
			if _, err := host.PostRecord(w.t.Context(), "a", at.Epoch, at.Next, []byte("x")); !errors.Is(err, client.ErrUnavailable) {
				w.t.Errorf("all nodes falsely say %s, and the proxy: %v", code, err)
			}
		}
	}, apitest.Ordered("a"))
}

func TestARollbackFencesTheAppenderAndEndsItsReadersAtAProxy(t *testing.T) {
	run(t, func(w *world) {
		t, ctx, kept := w.t, w.t.Context(), w.newChain(apitest.Ordered("a"))
		kept.Enter(1000)
		host := w.start().asNode()
		old := must(host.OpenEpoch(ctx, "a"))
		appendAll(w, host, old, []byte("given up"))
		last := first(1, listen(w, host, "a/records?from=1", ""))[0]
		open := request(w, host, "GET", "a/records?from=1", last.id)
		defer open.Body.Close()
		rest := untilItEnds(w, open)

		w.moveTo(kept)
		time.Sleep(20 * time.Second)
		if _, err := host.PostRecord(ctx, "a", old.Epoch, 1, []byte("given up")); !errors.Is(err, client.ErrFenced) {
			t.Errorf("a repeat of the record that was given up: %v", err)
		}
		at, records := must(host.OpenEpoch(ctx, "a")), [][]byte{[]byte("in its place"), []byte("the second")}
		receipts := appendAll(w, host, at, records...)
		if said := rest(); bytes.Contains(said, []byte("data:")) || !bytes.Contains(said, []byte("given it up")) {
			t.Errorf("the open stream ends with %q", said)
		}
		resumed := request(w, host, "GET", "a/records?from=1", last.id)
		if resumed.Body.Close(); resumed.StatusCode != http.StatusConflict || at.Next != 1 || at.Epoch <= old.Epoch {
			t.Errorf("resuming gets %d, and the stream is opened at %+v", resumed.StatusCode, at)
		}
		time.Sleep(5 * time.Second)
		wantEvents(w, first(2, listen(w, host, "a/records?from=1", "")), receipts, records)
	}, apitest.Ordered("a"))
}

func TestTheSearchFindsEveryRecord(t *testing.T) {
	for seed := range uint64(200) {
		random := mathrand.New(mathrand.NewPCG(seed, 0))
		blocks, heights := make([][]chain.Receipt, 2+random.IntN(300)), []uint64{0}
		for height := 1; height < len(blocks); height++ {
			for range random.IntN(3) * random.IntN(2) {
				r := chain.Receipt{Height: uint64(height)}
				if r.Piece = height > 20 && random.IntN(2) == 0; height > 20 && !r.Piece {
					r.Epoch, r.Number, heights = 1, uint64(len(heights)), append(heights, r.Height)
				}
				blocks[height] = append(blocks[height], r)
			}
		}
		next := func(from, to uint64) ([]chain.Receipt, error) {
			for ; from < to && len(blocks[from]) == 0; from++ {
			}
			return blocks[from], nil
		}
		for i, height := range append(heights[1:], 0) {
			if r, found, _ := searchRecord(uint64(i+1), 1, uint64(len(blocks)-1), i%2 == 0, next); r.Height != height || found != (height > 0) {
				t.Fatalf("seed %d: record %d is at height %d, and is found at %d", seed, i+1, height, r.Height)
			}
		}
	}
}

// A server notices that its caller has hung up only once the body has been read.
func TestAnOpeningsBodyIsReadBeforeAnythingIsPosted(t *testing.T) {
	atBoth(t, func(w *world, host client.Node) {
		ctx, cancel := context.WithTimeout(w.t.Context(), time.Minute)
		defer cancel()
		body, sending := io.Pipe()
		time.AfterFunc(5*time.Second, func() {
			if at := must(host.Position(ctx, "a")); at.Epoch != 0 {
				w.t.Error("the epoch is opened while its body is unread")
			}
			sending.Close()
		})
		response := must(host.HTTP.Do(must(http.NewRequestWithContext(ctx, "POST", host.URL+"/v1/namespaces/a/epochs", io.MultiReader(strings.NewReader("{}"), body)))))
		if response.Body.Close(); response.StatusCode != http.StatusOK {
			w.t.Errorf("the opening gets %d", response.StatusCode)
		}
		time.Sleep(5 * time.Second)
	})
}

// withALateProxy starts a proxy once the pieces of record 1 have expired, and neither its manifest nor record 2 has.
func withALateProxy(t *testing.T, play func(*world, *running)) {
	run(t, func(w *world) {
		node, ctx := w.links[0].node.Load(), w.t.Context()
		epoch, large := must(node.OpenEpoch(ctx, "a")).Epoch, randomBytes(2*chain.MaxBlobSize)
		for _, piece := range chain.NewRecordPayload(1, [][]byte{slices.Clone(large[:chain.MaxBlobSize]), slices.Clone(large[chain.MaxBlobSize:])}).Pieces {
			form := fmt.Sprintf("--b\r\n\r\n%s\r\n--b--\r\n", piece.Bytes())
			check(w.t, must(w.HTTP.Post(node.URL+"/v1/namespaces/a/pieces", "multipart/form-data; boundary=b", strings.NewReader(form))).Body.Close())
		}
		w.Amend(func(m *chain.Motion) { m.Retention.Duration = 20 * retention })
		time.Sleep(2 * time.Second)
		must(node.PostRecord(ctx, "a", epoch, 1, large))
		must(node.PostRecord(ctx, "a", epoch, 2, []byte("small")))
		time.Sleep(5 * retention)

		p := w.start()
		time.Sleep(retention)
		play(w, p)
	}, apitest.Ordered("a"), func(p *chain.Params) { p.Retention.Duration = 4 * retention })
}

// streamOf returns what a proxy's stream of records brings in ten seconds.
func streamOf(p *running, query string) string {
	stream := must((&http.Client{Transport: p, Timeout: 10 * time.Second}).Get("http://localhost/v1/namespaces/a/records?" + query))
	defer stream.Body.Close()
	events, _ := io.ReadAll(stream.Body) // The timeout ends a stream that works.
	return string(events)
}

func TestAProxyThatBeganAfterARecordsPiecesSaysSoAndStreamsTheRest(t *testing.T) {
	withALateProxy(t, func(w *world, p *running) {
		p.want(http.StatusGone, "The next number is 2", p.do(http.MethodGet, "/v1/namespaces/a/records/1", nil))
		for query, words := range map[string]string{"from=1": "The next number is 2", "from_height=0": `"number":2`} {
			if events := streamOf(p, query); !strings.Contains(events, words) {
				w.t.Errorf("%s gets %.300s", query, events)
			}
		}
	})
}

func TestALateProxyStreamsFromItsFirstHeightWhileItsNodesAreDown(t *testing.T) {
	withALateProxy(t, func(w *world, p *running) {
		w.fail(dead, 0, 1, 2)
		if events := streamOf(p, "from_height=0&stale=true"); !strings.Contains(events, `"number":2`) {
			w.t.Errorf("the stream brings no record: %.300s", events)
		}
	})
}

func TestALateProxyStreamsFromItsFirstHeightWhileOneNodeIsSilent(t *testing.T) {
	for name, f := range map[string]fault{"dead": dead, "frozen": frozen} {
		t.Run(name, func(t *testing.T) {
			withALateProxy(t, func(w *world, p *running) {
				w.fail(f, 1)
				if events := streamOf(p, "from_height=0"); !strings.Contains(events, `"number":2`) {
					w.t.Errorf("the stream brings no record: %.300s", events)
				}
				p.want(http.StatusServiceUnavailable, "", p.do(http.MethodGet, "/v1/namespaces/a/records/1", nil)) // That node may be an archive.
			})
		})
	}
}

func TestARecordWhosePiecesAreFarBeforeItHasOneExpiryEverywhere(t *testing.T) {
	run(t, func(w *world) {
		p, node, ctx := w.start(), w.links[0].node.Load(), w.t.Context()
		epoch, large := must(node.OpenEpoch(ctx, "a")).Epoch, randomBytes(2*chain.MaxBlobSize)
		for _, piece := range chain.NewRecordPayload(1, [][]byte{slices.Clone(large[:chain.MaxBlobSize]), slices.Clone(large[chain.MaxBlobSize:])}).Pieces {
			form := fmt.Sprintf("--b\r\n\r\n%s\r\n--b--\r\n", piece.Bytes())
			check(w.t, must(w.HTTP.Post(node.URL+"/v1/namespaces/a/pieces", "multipart/form-data; boundary=b", strings.NewReader(form))).Body.Close())
		}
		time.Sleep(300 * time.Second)
		want := must(node.PostRecord(ctx, "a", epoch, 1, large))
		if atProxy, inGo := must(p.asNode().RecordReceipt(ctx, "a", 1)), must(w.goClient().GetRecord(ctx, "a", 1)).RecordReceipt; atProxy != want || inGo != want {
			w.t.Errorf("it expires at %v, at a proxy at %v, and in Go at %v", want.ExpiresAt, atProxy.ExpiresAt, inGo.ExpiresAt)
		}
	}, apitest.Ordered("a"), func(p *chain.Params) { p.Retention.Duration = 24 * time.Hour })
}
