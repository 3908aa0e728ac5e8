package proxy

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/node/api"
)

// busy is a chain that takes 30 blobs a second, and keeps them for 20 s.
func busy(p *chain.Params) { p.MaxBlobs, p.Retention.Duration = 30, 20*time.Second }

// limitReads replaces the first node, and returns the adjustment for a proxy that uses only that.
func (w *world) limitReads(perSecond int) func(*Config) {
	w.links[0].node.Store(w.Add(func(c *api.Config) { c.ReadsPerSecond = perSecond }))
	return func(c *Config) { c.Client.Nodes, c.Namespaces = c.Client.Nodes[:1], c.Namespaces[:1] }
}

// slowAt answers the paths that have one of some prefixes just before a client would move on.
func slowAt(prefixes ...string) fault {
	return func(r *http.Request, honest func() (*http.Response, error)) (*http.Response, error) {
		if slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(r.URL.Path, prefix) }) {
			time.Sleep(2500 * time.Millisecond)
		}
		return honest()
	}
}

// keepsUp fills the blocks for a minute, and fails unless the archive has all their blobs once they have expired.
func (w *world) keepsUp(p *running) error {
	receipts := w.postFor(time.Minute)
	w.prune()
	if stored := len(w.packed()); stored < len(receipts) {
		return fmt.Errorf("%d of %d blobs expired unarchived", len(receipts)-stored, len(receipts))
	}
	return nil
}

func TestAnArchiveKeepsUpWithMoreBlobsThanItsNodeAllowsReads(t *testing.T) {
	run(t, func(w *world) { check(t, w.keepsUp(w.start(w.limitReads(10)))) }, busy)
}

func TestAnArchiveKeepsUpBesideOneSlowNode(t *testing.T) {
	run(t, func(w *world) {
		w.fail(slowAt("/v1/blobs/"), 0)
		check(t, w.keepsUp(w.start()))
	}, busy)
}

func TestOneSlowNodeCostsAReadUnderThreeSeconds(t *testing.T) {
	run(t, func(w *world) {
		w.store.isDown.Store(true)
		p := w.start()
		payload := p.putSome()[2]
		w.fail(slowAt("/v1/blobs/", "/v1/blocks/"), 0)
		a := p.get(payload)
		if p.want(200, "", a); a.took >= 3*time.Second {
			t.Errorf("the read took %v", a.took)
		}
	})
}

// withoutCertificates sends each section without its certificate, once the next block is there to prove it.
func (w *world) withoutCertificates(r *http.Request, honest func() (*http.Response, error)) (*http.Response, error) {
	response, err := honest()
	if err != nil || response.StatusCode != http.StatusOK || !r.URL.Query().Has("namespace") || strings.HasSuffix(r.URL.Path, "/latest") {
		return response, err
	}
	strip := func(text []byte) []byte {
		var block map[string]json.RawMessage
		if json.Unmarshal(text, &block) != nil || block["certificate"] == nil {
			return text
		}
		if string(block["height"]) == fmt.Sprint(len(w.Blocks())) {
			time.Sleep(w.BlockInterval.Duration + time.Millisecond)
		}
		delete(block, "certificate")
		return append(must(json.Marshal(block)), '\n')
	}
	changed := *response
	body, out := io.Pipe()
	changed.Body, changed.ContentLength = body, -1
	go func() {
		defer response.Body.Close()
		defer out.Close()
		if r.URL.Path != "/v1/events" {
			whole, _ := io.ReadAll(response.Body)
			out.Write(strip(whole))
			return
		}
		for lines := bufio.NewScanner(response.Body); lines.Scan(); {
			if data, isData := strings.CutPrefix(lines.Text(), "data: "); isData {
				fmt.Fprintf(out, "data: %s", strip([]byte(data+"\n")))
			} else {
				fmt.Fprintln(out, lines.Text())
			}
		}
	}()
	return &changed, nil
}

func TestANodeThatLeavesCertificatesOutDoesNotStopTheArchive(t *testing.T) {
	run(t, func(w *world) {
		w.fail(w.withoutCertificates, 0)
		p := w.start()
		f := p.put(100)
		w.prune()
		check(t, w.restartAlone(p).serves(f))
	})
}

func TestAbandonedReadsDoNotHoldUpAPut(t *testing.T) {
	run(t, func(w *world) {
		p := w.start(w.limitReads(20))
		future := p.put(100).pointer
		future[len(future)-35]++ // The height comes before the commitment.
		flooding, stop := context.WithCancel(w.t.Context())
		defer stop()
		go func() {
			for flooding.Err() == nil {
				ctx, hangUp := context.WithTimeout(flooding, 20*time.Millisecond)
				p.do("GET", fmt.Sprintf("/altda/a/get/%#x", future), nil, func(r *http.Request) { *r = *r.WithContext(ctx) })
				<-ctx.Done()
				hangUp()
			}
		}()
		for range 30 {
			if a := p.do("POST", "/altda/a/put", randomBytes(100)); a.took > 3*time.Second {
				t.Errorf("a put is held up: %v", a)
				return
			} else {
				p.want(200, "", a)
			}
		}
	})
}
