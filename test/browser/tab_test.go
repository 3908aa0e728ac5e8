// Package browser tests the explorer in Chromium, against real nodes.
// It is a module of its own, so that the other tests need only Go.
package browser

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"sync"
	"testing"

	"github.com/chromedp/cdproto/browser"
	"github.com/chromedp/chromedp"

	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// tab is a browser that shows one node's explorer. The test fails if the page
// throws, or tries anything that its security policy forbids.
type tab struct {
	t   *testing.T
	ctx context.Context
}

func open(t *testing.T, p *devnet.Process) tab {
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.WindowSize(1280, 1000),
		chromedp.Flag("disable-component-update", true),
		chromedp.Flag("force-prefers-reduced-motion", true),
		chromedp.Flag("no-sandbox", os.Geteuid() == 0)) // Chromium's sandbox refuses root.
	ctx, closeBrowser := chromedp.NewExecAllocator(context.Background(), options...)
	ctx, closeTab := chromedp.NewContext(ctx)
	var console sync.WaitGroup
	t.Cleanup(func() { closeTab(); closeBrowser(); console.Wait() })
	messages := chromedp.Console(ctx)
	console.Go(func() {
		for m, err := range messages {
			if err == nil && m.Source != "network" { // Tests make nodes refuse and vanish.
				t.Errorf("the page's console says: %s", m)
			}
		}
	})
	b := tab{t, ctx}
	b.do(chromedp.Navigate(p.API))
	return b
}

func (b tab) do(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	ctx, cancel := context.WithTimeout(b.ctx, harness.Patience)
	defer cancel()
	if err := chromedp.Do(ctx, steps...); err != nil {
		b.t.Fatal(err)
	}
}

func (b tab) search(query any) {
	b.t.Helper()
	b.do(chromedp.SendKeys(chromedp.CSS("#search input"), fmt.Sprint(query, "\r")))
}

func (b tab) click(selector string) {
	b.t.Helper()
	b.do(chromedp.Click(chromedp.CSS(selector)))
}

var screenshots = flag.String("screenshots", "", "save pictures of some pages in this `folder`")

func (b tab) screenshot(name string) {
	b.t.Helper()
	if *screenshots == "" {
		return
	}
	picture, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
	if err == nil {
		err = os.WriteFile(filepath.Join(*screenshots, name+".png"), picture, 0o644)
	}
	if err != nil {
		b.t.Fatal(err)
	}
}

// downloads clicks the page's Download button, and waits for a file with these bytes.
func (b tab) downloads(name string, want []byte) {
	b.t.Helper()
	dir := b.t.TempDir()
	if _, err := chromedp.CallBrowser(b.ctx, browser.SetDownloadBehavior, browser.SetDownloadBehaviorParams{Behavior: "allow", DownloadPath: dir}); err != nil {
		b.t.Fatal(err)
	}
	b.click("#page .primary[download]")
	harness.Eventually(b.t, name+" is downloaded", func() error {
		if data, err := os.ReadFile(filepath.Join(dir, name)); !bytes.Equal(data, want) {
			return fmt.Errorf("the file holds %.100q, %v", data, err)
		}
		return nil
	})
}

// sees waits until the text of the visible elements that a selector finds,
// with single spaces between its words, matches a pattern.
func (b tab) sees(selector, pattern string, args ...any) {
	b.t.Helper()
	b.yields(fmt.Sprintf(`[...document.querySelectorAll(%q)].filter(e => e.checkVisibility())
		.map(e => e.innerText ?? e.textContent).join(' ').replace(/\s+/g, ' ')`, selector), fmt.Sprintf(pattern, args...))
}

// yields waits until the value of a JavaScript expression matches a pattern.
func (b tab) yields(expression, pattern string) {
	b.t.Helper()
	harness.Eventually(b.t, "the page shows "+pattern, func() error {
		got, err := chromedp.Run(b.ctx, chromedp.Evaluate[string]("String("+expression+")"))
		if err == nil && !regexp.MustCompile(pattern).MatchString(got) {
			err = fmt.Errorf("%s is %q", expression, got)
		}
		return err
	})
}
