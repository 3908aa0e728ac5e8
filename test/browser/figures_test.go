package browser

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"regexp"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/test/harness"
)

// text returns that of the element which a selector finds, with single spaces between its words.
func (b tab) text(selector string) string {
	b.t.Helper()
	text, err := chromedp.Run(b.ctx, chromedp.Evaluate[string](fmt.Sprintf("document.querySelector(%q).innerText", selector)))
	if err != nil {
		b.t.Fatal(err)
	}
	return strings.Join(strings.Fields(text), " ")
}

func TestALiveNodeThatRefusesEveryPostSaysWhy(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, harness.Size(1, 0))
	node, err := url.Parse(n.All[0].API)
	n.Must(err)
	// A relay reports full disks, since real ones need the right to mount.
	relay := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/v1/status" {
			httputil.NewSingleHostReverseProxy(node).ServeHTTP(w, r)
		} else if status, err := harness.Client(n.All[0]).Status(r.Context()); err != nil {
			w.WriteHeader(http.StatusBadGateway)
		} else {
			status.NoRoom = "the disks of too many validators are nearly full: v000"
			_ = json.NewEncoder(w).Encode(status) // The browser may have left.
		}
	}))
	t.Cleanup(relay.Close)
	b := open(t, &devnet.Process{Node: devnet.Node{API: relay.URL}})
	b.sees("#state", "live")
	if !strings.Contains(b.text("body"), "nearly full") {
		t.Error("the page does not say that the disks are nearly full")
	}
}

func TestNarrowPiecesAreShownWithTheirSizes(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, harness.Size(1, 0))
	node := n.All[0]
	m := chain.Manifest{Namespace: "demo", Mask: chain.Sum(nil), Narrow: true, Marked: true}
	for _, r := range n.Post(node, "demo", harness.RandomBytes(chain.NarrowPieceSize), harness.RandomBytes(100)) {
		m.Size, m.Pieces = m.Size+r.Size, append(m.Pieces, chain.Piece{Commitment: r.Commitment})
	}
	answer, err := http.Post(node.API+"/v1/namespaces/demo/manifests", "", bytes.NewReader(m.Blob().Bytes()))
	n.Must(err)
	if answer.Body.Close(); answer.StatusCode != http.StatusOK {
		t.Fatalf("the manifest got %s", answer.Status)
	}
	b := open(t, node)
	b.sees("#state", "live")
	b.search(chain.Sum(m.Blob().Bytes()))
	b.sees("#page", "piece 2")
	if page := b.text("#page .rows"); !regexp.MustCompile(`piece 1 \w+ 96(\.0)? KiB .*piece 2 \w+ 100 B`).MatchString(page) {
		t.Errorf("pieces of 96 KiB and 100 B have the sizes: %s", page)
	}
}
