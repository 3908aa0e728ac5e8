package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spf13/cobra"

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

func TestWatchFailsIfItsWorkIsAbandonedWithoutASignal(t *testing.T) {
	cmd := &cobra.Command{}
	cmd.SetContext(t.Context())
	abandoned := func(yield func(string, error) bool) { yield("", context.Canceled) }
	if err := printEach(cmd, abandoned, 0, func(string) error { return nil }); !errors.Is(err, context.Canceled) {
		t.Errorf("it ends with %v", err)
	}
}
