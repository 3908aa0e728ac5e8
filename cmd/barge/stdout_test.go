package main

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spf13/cobra"
)

func TestWatchEndsOnASignalWhileNobodyReadsItsOutput(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		unread, out := io.Pipe()
		defer unread.Close()
		ctx, signal := context.WithCancel(t.Context())
		time.AfterFunc(time.Minute, signal)
		cmd, flags := &cobra.Command{}, clientFlags{}
		cmd.SetOut(out)
		cmd.SetContext(ctx)
		oneLine := func(yield func(string, error) bool) { yield("a line", nil) }
		if err := printEach(cmd, oneLine, 0, func(line string) error { return flags.printLine(cmd, line, line) }); err != nil {
			t.Error(err)
		}
	})
}
