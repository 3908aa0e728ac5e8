package browser

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"regexp"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/barge-chain/barge/test/harness"
)

func TestTheAPIsReferenceIsShownWithoutAnotherHost(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, harness.Size(1, 0))
	b := open(t, n.All[0])
	// The footer jumps when the first blocks arrive, so a click at its place can miss.
	b.do(chromedp.SendKeys(chromedp.CSS(`footer a[href="docs"]`), "\r"))
	b.sees(".opblock-summary", "GET /v1/peers See which validators are up")
	b.screenshot("docs")
	b.click("#operations-Node-getPeers button")
	b.click(".try-out__btn")
	b.click(".execute")
	b.sees(".live-responses-table", `200 .*"name": "v000"`)
	b.screenshot("docs-tried")
	b.yields(`[...new Set(performance.getEntriesByType('resource').map(e => new URL(e.name).origin))]`, "^"+regexp.QuoteMeta(n.All[0].API)+"$")
}

func TestAnotherSitesPageCanReadAndCannotPost(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, harness.Size(1, 0))
	node := n.All[0]
	r := n.Post(node, "demo", []byte("for everybody"))[0]
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `<!doctype html><p id="blob"></p><p id="refusal"></p><p id="event"></p><p id="peers"></p><p id="post"></p><script type="module">
			const node = %q, show = (id, text) => document.getElementById(id).textContent = text;
			const blob = await fetch(node + '/v1/blobs/%s', {headers: {'Barge-Genesis': '%s', Authorization: 'Bearer x'}});
			show('blob', await blob.text() + ', ' + blob.headers.get('Barge-Keeps'));
			show('refusal', (await (await fetch(node + '/v1/blobs/nonsense')).json()).code);
			show('peers', (await (await fetch(node + '/v1/peers')).json()).validators.map(v => v.name + ' at ' + v.address));
			new EventSource(node + '/v1/events').onmessage = e => show('event', JSON.parse(e.data).proposer);
			await fetch(node + '/v1/namespaces/demo/blobs', {method: 'POST', body: 'x', mode: 'no-cors'});
			show('post', 'answered');
		</script>`, node.API, r.Commitment, n.Genesis.Hash())
	}))
	defer site.Close()
	b := open(t, node)
	b.do(chromedp.Navigate(site.URL))
	b.sees("p", `^for everybody, window invalid v000 v000 at undefined answered$`)
	if saved := n.Metric(node, "barge_committed_blobs_total"); saved != 1 {
		t.Errorf("%v blobs were saved", saved)
	}
}
