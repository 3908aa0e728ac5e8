package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spf13/cobra"

	"github.com/barge-chain/barge/internal/known"
	"github.com/barge-chain/barge/internal/node/api/apitest"
)

// withFiles runs a test at a node whose namespace "log" is ordered, in a folder with so many small files.
func withFiles(t *testing.T, count int, test func(t *testing.T, n *apitest.Network, post string)) {
	t.Chdir(t.TempDir())
	defer func(usual http.RoundTripper) { http.DefaultClient.Transport = usual }(http.DefaultClient.Transport)
	var names []string
	for i := range count {
		names = append(names, fmt.Sprint("block-", i))
		if err := os.WriteFile(names[i], []byte(names[i]), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	synctest.Test(t, func(t *testing.T) {
		n := apitest.New(apitest.Ordered("log"))
		defer time.Sleep(time.Minute) // for the client's renewals
		defer n.Close()
		http.DefaultClient.Transport = n.HTTP.Transport
		test(t, n, fmt.Sprintf("post log %s --node %s", strings.Join(names, " "), n.Add().URL))
	})
}

func TestPostGoesOnForAsLongAsReceiptsCome(t *testing.T) {
	withFiles(t, 400, func(t *testing.T, _ *apitest.Network, post string) {
		began := time.Now()
		if out, _, err := typeLine("%s --take-over", post); err != nil || strings.Count(out, "\n") != 400 || time.Since(began) <= time.Minute {
			t.Errorf("%d receipts after %v: %v", strings.Count(out, "\n"), time.Since(began), err)
		}
	})
}

func TestAFailedTakeOverSaysHowToRepeatIt(t *testing.T) {
	withFiles(t, 30, func(t *testing.T, n *apitest.Network, post string) {
		time.AfterFunc(3500*time.Millisecond, func() { n.Halt(90 * time.Second) })
		if _, _, err := typeLine("%s --take-over", post); !strings.Contains(fmt.Sprint(err), "--epoch 1 --number 1 in place") {
			t.Fatalf("in a stall: %v", err)
		}
		out, _, err := typeLine("%s --epoch 1 --number 1", post)
		if err != nil || !strings.Contains(out, "record 30 ") || strings.Contains(out, "record 31 ") {
			t.Errorf("the repeat prints %q: %v", out, err)
		}
	})
}

func TestARepeatedTakeOverSavesNoFileTwice(t *testing.T) {
	withFiles(t, 30, func(t *testing.T, n *apitest.Network, post string) {
		node := post[strings.Index(post, "--node"):]
		if _, _, err := typeLine("post log block-1 block-0 %s --take-over", node); err != nil {
			t.Fatal(err)
		}
		time.AfterFunc(3500*time.Millisecond, func() { n.Halt(90 * time.Second) })
		// The log ends with the first file, but no take-over began with that record.
		if _, _, err := typeLine("%s --take-over", post); exitCodeOf(err) != exitTryAgain {
			t.Fatalf("in a stall: %v", err)
		}
		out, _, err := typeLine("%s --take-over", post)
		if out != "" || exitCodeOf(err) != exitUsage || !strings.Contains(err.Error(), "finish that post, give --epoch 3 --number 3 ") {
			t.Fatalf("the repeat prints %q: %v", out, err)
		}
		if out, _, err := typeLine("%s --epoch 3 --number 3", post); err != nil || !strings.Contains(out, "record 32 ") || strings.Contains(out, "record 33 ") {
			t.Fatalf("the advice gives %q: %v", out, err)
		}
		if _, _, err := typeLine("%s --take-over", post); !strings.Contains(fmt.Sprint(err), "again, give --epoch 4 --number 33") {
			t.Errorf("once all are saved: %v", err)
		}
	})
}

// See bug 13423.
func TestATakeOverComparesEveryFile(t *testing.T) {
	withFiles(t, 4, func(t *testing.T, _ *apitest.Network, post string) {
		for _, between := range []string{"block-1", "block-2"} {
			if out, _, err := typeLine("post log block-0 %s block-3 %s --take-over", between, post[strings.Index(post, "--node"):]); err != nil || strings.Count(out, "\n") != 3 {
				t.Errorf("with %s it prints %q: %v", between, out, err)
			}
		}
	})
}

// withholding fails the requests that it picks.
type withholding struct {
	http.RoundTripper
	picks func(*http.Request) bool
}

func (w withholding) RoundTrip(r *http.Request) (*http.Response, error) {
	if w.picks(r) {
		return nil, errors.New("no answer")
	}
	return w.RoundTripper.RoundTrip(r)
}

func readsRecord(r *http.Request) bool {
	return r.Method == http.MethodGet && strings.Contains(r.URL.Path, "/log/records/")
}

// See bug 13422.
func TestATakeOverGoesOnAfterARecordThatCannotBeRead(t *testing.T) {
	withFiles(t, 2, func(t *testing.T, n *apitest.Network, post string) {
		node := post[strings.Index(post, "--node"):]
		if _, _, err := typeLine("post log block-0 %s --take-over", node); err != nil {
			t.Fatal(err)
		}
		http.DefaultClient.Transport = withholding{n.HTTP.Transport, readsRecord}
		began := time.Now()
		out, said, err := typeLine("post log block-1 %s --take-over", node)
		if err != nil || !strings.Contains(out, "record 2 ") || !strings.Contains(said, "Record 1 cannot be read") || time.Since(began) > 20*time.Second {
			t.Errorf("after %v it prints %q and %q: %v", time.Since(began), out, said, err)
		}
	})
}

func TestARepeatedTakeOverWhoseRecordsDoNotArriveSavesNoFileTwice(t *testing.T) {
	bug := known.Open(t, 13455, "saves the file again")
	withFiles(t, 1, func(t *testing.T, n *apitest.Network, post string) {
		if _, _, err := typeLine("%s --take-over", post); err != nil {
			t.Fatal(err)
		}
		http.DefaultClient.Transport = withholding{n.HTTP.Transport, readsRecord}
		if out, _, _ := typeLine("%s --take-over", post); out != "" {
			bug.Errorf("the repeat saves the file again: %s", out)
		}
	})
}

func TestAnOutageAfterTheOpeningHidesNoRepeat(t *testing.T) {
	withFiles(t, 1, func(t *testing.T, n *apitest.Network, post string) {
		if _, _, err := typeLine("%s --take-over", post); err != nil {
			t.Fatal(err)
		}
		var until atomic.Int64
		http.DefaultClient.Transport = withholding{n.HTTP.Transport, func(r *http.Request) bool {
			if readsRecord(r) {
				until.CompareAndSwap(0, time.Now().Add(30*time.Second).Unix())
			}
			return time.Now().Unix() < until.Load()
		}}
		if out, _, err := typeLine("%s --take-over", post); out != "" || exitCodeOf(err) != exitUsage {
			t.Errorf("the repeat prints %q: %v", out, err)
		}
	})
}

func TestWatchFailsIfItsWorkIsAbandonedWithoutASignal(t *testing.T) {
	cmd := &cobra.Command{}
	cmd.SetContext(t.Context())
	abandoned := func(yield func(string, error) bool) { yield("", context.Canceled) }
	if err := printEach(cmd, abandoned, 0, func(string) error { return nil }); !errors.Is(err, context.Canceled) {
		t.Errorf("it ends with %v", err)
	}
}
