package main

import (
	"context"
	"io"
	"time"

	"github.com/spf13/cobra"
)

// stdout returns a command's output. A reader that has stopped reading cannot keep the command from ending on a signal.
func stdout(cmd *cobra.Command) io.Writer { return interruptible{cmd.Context(), cmd.OutOrStdout()} }

// lastWriteWithin lets a write end whole after a signal, if its reader is only slow.
const lastWriteWithin = time.Second

type interruptible struct {
	ctx context.Context
	to  io.Writer
}

// Write may leave data in use if it fails with the context's error. The command must then end.
func (w interruptible) Write(data []byte) (int, error) {
	var n int
	done := make(chan error, 1)
	go func() {
		var err error
		n, err = w.to.Write(data)
		done <- err
	}()
	var abandon <-chan time.Time
	for signal := w.ctx.Done(); ; {
		select {
		case err := <-done:
			return n, err
		case <-signal:
			signal, abandon = nil, time.After(lastWriteWithin)
		case <-abandon:
			return 0, w.ctx.Err()
		}
	}
}
