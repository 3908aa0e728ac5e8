package browser

import (
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/chromedp"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/test/harness"
)

// secondBlocks keeps a block on the page for long enough on a busy machine.
func secondBlocks(o *devnet.Options) { o.BlockInterval = time.Second }

func TestAPostArrivesAndCanBeFoundAndDownloaded(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, harness.Size(4, 1), secondBlocks)
	b := open(t, n.Followers[0])
	b.sees("#node", `follower of v00\d.*Streams \d.*Disk free`)

	const hostile = `<img src=x onerror="console.log('ran')">`
	r := n.Post(n.Followers[0], "demo", []byte(hostile))[0]
	b.yields(`document.querySelector('#convoy i')?.title`, "demo, 40 B")
	b.sees("#blobs", "%d / 0 demo %s 40 B", r.Height, r.Commitment)
	b.sees("#figures", "mean of 1 post here")
	b.sees("#throughput .bar", "Block %d: 40 B", r.Height)
	b.yields(`document.querySelector('#wait .p99').getAttribute('d')`, `^M[\d.]+ [\d.]+h`)

	b.search(r.BlockHash)
	b.sees("#page", "^Block %d .* 1 blob, 40 B .*%s", r.Height, r.Commitment)
	b.search("demo")
	b.sees("#page", "^Namespace demo Not registered.* Committed 1 blob, 40 B .* 1 blob in .*%s", r.Commitment)
	b.search(r.Height)
	b.sees("#page", "^Block %d .*%s", r.Height, r.BlockHash)
	b.click("#page .row")
	b.sees("#page", "not before %s UTC: kept 18 days more .*bytes match .*%s",
		r.ExpiresAt.Std().UTC().Format(time.DateTime), regexp.QuoteMeta(hostile))

	b.downloads(r.Commitment.String()+".bin", []byte(hostile))

	b.search(chain.Sum([]byte("never posted")))
	b.sees("#page", "^Not found")
	b.search(999999)
	b.sees("#page", "^This node cannot know yet")
	b.search("no such thing!")
	b.sees("#page", "Search for a height")
	b.search("0x" + strings.ToUpper(r.Commitment.String()))
	b.sees("#page", "^Blob %d / 0", r.Height)
}

func TestAPayloadIsShownAsOneAndItsPiecesAreNamed(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, harness.Size(1, 0), secondBlocks)
	node, data := harness.Client(n.All[0]), harness.RandomBytes(2*chain.MaxBlobSize+1024)
	b := open(t, n.All[0])
	r, err := node.PostPayload(t.Context(), "demo", data)
	n.Must(err)
	bytes, err := node.Blob(t.Context(), r.Commitment)
	n.Must(err)
	manifest, err := chain.DecodeManifest(bytes)
	n.Must(err)
	namesAll := func(list string) { // Pieces are committed in any order.
		b.sees(list+" .row", "payload of 257 KiB %s", r.Commitment)
		for i, piece := range manifest.Pieces {
			b.sees(list+" .row", "piece %d/3 of %.8s %s", i+1, r.Commitment, piece.Commitment)
		}
		b.sees(list+" .role", `^payload of 257 KiB( piece \S+ of \w+){3}$`)
	}
	namesAll("#blobs")

	// Neither a copy of the manifest in another namespace nor a false manifest is a payload.
	manifest.Size++
	for _, fake := range append(n.Post(n.All[0], "copy", bytes), n.Post(n.All[0], "demo", manifest.Blob().Bytes())...) {
		b.search(fmt.Sprint(fake.Height, "/0"))
		b.sees("#page", "^Blob %d / 0", fake.Height)
	}
	b.search("demo")
	namesAll("#page")

	// A piece leads to its payload, though that may be in a later block, and the payload to its pieces.
	first, err := node.Receipt(t.Context(), manifest.Pieces[0].Commitment)
	n.Must(err)
	b.search(first.Height)
	b.sees("#page .row", "piece 1/3 of %.8s %s", r.Commitment, first.Commitment)
	b.search(first.Commitment)
	b.sees("#page", "^Blob .* piece 1 of 3 of the payload %s", r.Commitment)
	b.click("#page dd a code")
	b.sees("#page", "^Payload of 257 KiB .* 263,168 bytes .* 3 pieces %d piece 1 %s 128 KiB .* piece 3 .* 1 KiB$", first.Height, first.Commitment)
	b.downloads(r.Commitment.String()+".bin", data)
}

func TestANamespaceIsListedNewestFirstAndOldBlocksHaveExpired(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, harness.Size(1, 0), secondBlocks, func(o *devnet.Options) {
		o.Retention, o.History.Blocks, o.History.Blobs = 10*time.Minute, 900, 6
	})
	var posted []chain.Receipt
	for range 6 {
		posted = append(posted, n.Post(n.All[0], "paged", randomBlobs(6)...)...)
	}
	newestFirst := func(receipts []chain.Receipt) (pattern string) {
		for _, r := range receipts {
			pattern = " " + r.Commitment.String() + pattern
		}
		return "^" + pattern[1:] + "$"
	}
	b := open(t, n.All[0])
	b.search("paged")
	b.sees("#page code", "%s", newestFirst(posted[11:])) // The page ends inside a block.
	b.click("#page .pager a[href]")
	b.sees("#page code", "%s", newestFirst(posted[:11]))

	b.search(1)
	b.sees("#page", "^Expired Block 1 has left the retention window")
}

func TestARegisteredNamespaceShowsItsUsage(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, harness.Size(1, 0), secondBlocks)
	node := n.All[0]
	operator, err := home.ReadKey(filepath.Join(n.Dir, devnet.OperatorKeyFile))
	n.Must(err)
	writer := n.Status(node).Key
	c, err := client.New(client.Config{Genesis: n.Genesis, Nodes: []string{node.API}})
	n.Must(err)
	_, err = c.ChangeRegistry(t.Context(), operator, func(r chain.Registry) (chain.Registry, error) {
		return r.With(chain.Registration{Name: "acme", Writers: []chain.PublicKey{writer}, Share: 2 * chain.BlobPerSecond}), nil
	})
	n.Must(err)
	n.Post(node, "acme", randomBlobs(3)...)
	n.Post(node, "other", randomBlobs(1)...)
	if _, err := (client.Node{URL: node.API}).Post(t.Context(), "acme", nil); err == nil {
		t.Fatal("an empty post was saved")
	}
	b := open(t, node)
	b.search("acme")
	b.sees("#page", `^Namespace acme Usage .* Share 2 blobs a second .* [1-9]\d%% of the share Committed 3 blobs, 300 B `+
		`Saved here 1 post, lately in .* Refused here 1 invalid Writers %s 3 blobs in`, writer)
}

func TestAnOrderedNamespaceShowsItsPosition(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, harness.Size(1, 0), secondBlocks)
	operator, err := home.ReadKey(filepath.Join(n.Dir, devnet.OperatorKeyFile))
	n.Must(err)
	c, err := client.New(client.Config{Genesis: n.Genesis, Nodes: []string{n.All[0].API}})
	n.Must(err)
	_, err = c.ChangeRegistry(t.Context(), operator, func(r chain.Registry) (chain.Registry, error) {
		return r.With(chain.Registration{Name: "log", Writers: []chain.PublicKey{n.Status(n.All[0]).Key}}).Ordering("log"), nil
	})
	n.Must(err)
	a, err := c.OpenAppender(n.Context(), "log")
	n.Must(err)
	a.Append(t.Context(), []byte("one"))
	_, err = a.Append(t.Context(), []byte("two")).Wait(n.Context())
	n.Must(err)
	b := open(t, n.All[0])
	b.search("log")
	b.sees("#page", `^Namespace log Ordered stream Epoch 1 Last record 2 Next number 3 .* 2 blobs in blocks .* record 2 .* record 1 \w+ 3 B$`)
	// Lists leave openings out, so only its block shows that one.
	for height := uint64(1); ; height++ {
		block, err := c.Block(n.Context(), height)
		if n.Must(err); slices.ContainsFunc(block.Header().Blobs, chain.BlobRef.IsOpening) {
			b.search(height)
			b.sees("#page", `log opening of epoch 1`)
			return
		}
	}
}

func randomBlobs(count int) (blobs [][]byte) {
	for range count {
		blobs = append(blobs, harness.RandomBytes(100))
	}
	return blobs
}

func TestItIsHonestAboutFailures(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, harness.Size(4, 0))
	own := n.Validators[0]
	b := open(t, own)
	b.sees("#state, #quorum", "^live 4 of 4 heard")

	n.Kill(n.Validators[3])
	b.sees("#state, #quorum, #validators .down .name", "^live 3 of 4 heard.* thirds. v003$")

	n.Kill(n.Validators[2])
	b.sees("#state, #notice", "^stalled This node has seen no new block .*only 2 of 4 validators can be reached")
	b.sees("#notice, #quorum, #validators .down .name", "Down: v002, v003 .* 2 are down now. v002 v003$")
	b.sees("#absent", `^v002 down for .* last at \d+ · \S+ v003 down for`)
	b.sees("#node", "Version %s", regexp.QuoteMeta(n.Status(own).Version))
	b.yields(`['#validators', '.wide .legend'].map(e => getComputedStyle(document.querySelector(e)).filter)`, "^none,none$")
	b.screenshot("stalled")
	b.click("#notice a")
	b.sees("#page", `^Validator v002 .* State down for `)
	b.click(".brand")
	b.sees("#figures", "Block time – Throughput – Post to saved –")
	b.search(chain.Sum([]byte("never posted")))
	b.sees("#page", "^This node cannot know yet")
	b.click(".brand")

	// A frozen node refuses nothing and closes nothing: only a timeout can tell.
	own.Pause()
	b.sees("#state, #notice", "^unreachable This node does not answer")
	b.sees("#quorum", "Who is up now is not known")
	own.Resume()
	b.sees("#state", "stalled")
	n.Kill(own)
	b.sees("#state", "unreachable")

	n.Start(own, n.Validators[2], n.Validators[3])
	b.sees("#state, #notice, #quorum", "^live 4 of 4 heard")
	r := n.Post(own, "demo", []byte("after the storm"))[0]
	b.sees("#blobs", "%s", r.Commitment)
}

func TestItShowsCatchingUp(t *testing.T) {
	t.Parallel()
	for name, notice := range map[string]string{
		"follower": `^filling This node has joined at the tip, and is filling: it holds every block from \d+`,
		"archive":  `^syncing This node is catching up: block \d+ of \d+`, // It takes no base.
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// Over emulated links, 100 MB take long enough to be seen.
			n := harness.New(t, harness.Size(1, 1), func(o *devnet.Options) {
				o.Proxied = true
				o.History.Blocks, o.History.BlobSize, o.History.Behind = 800, chain.MaxBlobSize, []string{"f000"}
			})
			n.Configure(n.Followers[0], func(c *home.Config) { c.Storage.Archive = name == "archive" })
			n.Start(n.Followers...)
			b := open(t, n.Followers[0])
			b.sees("#notice", "This node has seen no block yet")
			n.Start(n.Validators...)
			b.sees("#state, #notice", "%s", notice)
			n.WaitStatus(n.Followers[0], "is live", func(s client.Status) bool { return s.State == client.Live })
			b.sees("#state, #notice, #quorum", "^live 1 of 1 heard")
		})
	}
}

func TestManyValidatorsFitAPhoneInLightAndDark(t *testing.T) {
	t.Parallel()
	// One node can show a made-up past by itself.
	n := harness.New(t, harness.Size(120, 0), func(o *devnet.Options) { o.History.Blocks = 20 })
	n.Start(n.All[0])
	b := open(t, n.All[0])
	b.do(chromedp.EmulateViewport(360, 740, chromedp.EmulateMobile))
	const overflow = "document.documentElement.scrollWidth - 360"
	b.sees("#quorum", "120 of 120 heard")
	b.sees("#absent dt", `^v001 (v\d\d\d ){117}v119$`)
	b.screenshot("phone")
	b.sees("#validators .name", `^(v\d\d\d ){119}v119$`)
	b.yields(`[...document.querySelectorAll('#validators .name')].some(e => e.scrollWidth > e.clientWidth)`, "false")
	b.yields(overflow, "^0$")
	b.sees("#quorum", "119 are down now")
	b.click(`#sections a[href="#/validators"]`)
	b.sees("#page", `^Validators Down 119, with 99%% of the power.* Page 1 of 5 .* v001 down for .* v025 down for [\d.]+ \w+ 100%%$`)
	b.screenshot("phone-validators")
	b.yields(`[...document.querySelectorAll('#sections, .table a > span')].some(e => e.scrollWidth > e.clientWidth)`, "false")
	b.yields(overflow, "^0$")
	b.click(`.pager [title="Last page"]`)
	b.sees("#page .table a > :first-child", `^v101 (v\d\d\d ){18}v000$`)
	for _, page := range [][2]string{{"V119", "^Validator v119 .* Heard in 20 of the last 20 blocks.* Blocks 1 to 20"}, {"20", "^Block 20"}, {"20/0", "^Blob 20 / 0"}, {strings.Repeat("w", 32), "^Namespace"}} {
		b.search(page[0])
		b.sees("#page", "%s", page[1])
		b.yields(overflow, "^0$")
	}

	for scheme, background := range map[string]string{"light": `^rgb\(2\d\d, `, "dark": `^rgb\(\d\d?, `} {
		_, err := chromedp.Call(b.ctx, emulation.SetEmulatedMedia, emulation.SetEmulatedMediaParams{
			Features: []*emulation.MediaFeature{{Name: "prefers-color-scheme", Value: scheme}},
		})
		n.Must(err)
		b.yields("getComputedStyle(document.body).backgroundColor", background)
	}
}
