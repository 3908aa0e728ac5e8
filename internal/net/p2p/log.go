package p2p

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/barge-chain/barge/internal/limit"
	"github.com/barge-chain/barge/internal/monotonic"
)

const quietTime = 10 * time.Second

// quietLogger repeats a message only every quietTime, so that peers cannot fill the log.
type quietLogger struct {
	*slog.Logger
	mu     sync.Mutex
	topics map[string]topic
}

type topic struct {
	lines   limit.Bucket
	skipped int
}

func newQuietLogger(log *slog.Logger) *quietLogger {
	return &quietLogger{Logger: cmp.Or(log, slog.New(slog.DiscardHandler)), topics: map[string]topic{}}
}

func (l *quietLogger) warn(message string, args ...any) { l.rarely(slog.LevelWarn, message, args...) }

// rarely takes a message from a fixed set: each is remembered for good.
func (l *quietLogger) rarely(level slog.Level, message string, args ...any) {
	l.mu.Lock()
	last := l.topics[message]
	if !last.lines.Take(monotonic.Now(), quietTime, quietTime) {
		l.topics[message] = topic{last.lines, last.skipped + 1}
		l.mu.Unlock()
		return
	}
	l.topics[message] = topic{lines: last.lines}
	l.mu.Unlock()
	if last.skipped > 0 {
		args = append(args, "similar", last.skipped)
	}
	l.Log(context.Background(), level, message, args...)
}
