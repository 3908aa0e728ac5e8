package main

import (
	"os"
	"sync"
	"time"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"
)

// newProgressBar shows long work on standard error, if that is a terminal.
func newProgressBar(label string, total int64) *progressbar.ProgressBar {
	return progressbar.NewOptions64(total,
		progressbar.OptionSetDescription(label),
		progressbar.OptionSetWriter(os.Stderr),
		progressbar.OptionSetVisibility(term.IsTerminal(int(os.Stderr.Fd()))),
		progressbar.OptionShowCount(),
		progressbar.OptionThrottle(100*time.Millisecond),
		progressbar.OptionClearOnFinish())
}

// showSeconds shows a bar for work that lasts until a known time. Call stop when the work ends.
func showSeconds(label string, end time.Time) (stop func()) {
	bar := newProgressBar(label, max(1, int64(time.Until(end).Seconds())))
	done := make(chan struct{})
	var ticking sync.WaitGroup
	ticking.Go(func() {
		for tick := time.Tick(time.Second); ; {
			select {
			case <-tick:
				_ = bar.Add(1)
			case <-done:
				_ = bar.Finish()
				return
			}
		}
	})
	return func() { close(done); ticking.Wait() }
}

// showBytes counts those of work whose size is not known. Call finish when the work ends.
func showBytes(label string) (add func(bytes int64), finish func()) {
	bar := newProgressBar(label, -1)
	progressbar.OptionShowBytes(true)(bar)
	return func(bytes int64) { _ = bar.Add64(bytes) }, func() { _ = bar.Finish() }
}
