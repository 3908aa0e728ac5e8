package node

import (
	"log/slog"
	"os"
	"os/signal"
	"syscall"
)

// ignoreHangups keeps SIGHUP, which log rotation often sends, from ending the process, until stop is called.
func ignoreHangups(log *slog.Logger) (stop func()) {
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	go func() {
		for range hangups {
			log.Info("ignoring SIGHUP: a node reads config.toml only when it starts, and SIGTERM stops it")
		}
	}()
	return func() { signal.Stop(hangups); close(hangups) }
}
