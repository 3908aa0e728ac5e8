package api

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/barge-chain/barge/internal/monotonic"
)

// A connection whose client has stopped sending is checked for a reset after firstHangupPoll. The pause
// then doubles up to lastHangupPoll, because a client can stay so for good, and pays nothing for the checks.
const firstHangupPoll, lastHangupPoll = 20 * time.Millisecond, 2 * time.Second

// halfClosesWithin is how soon after its request a client closes its sending half, if it does. An opening by HTTP/1.0 cannot
// be probed, and would fence its caller's next one if it went on. So a later close counts as a hang-up.
const halfClosesWithin = 250 * time.Millisecond

// hangupWatch ends a connection's context if its client has gone, and not if it has only closed its sending half.
//
// Both look the same to a reader, and [net/http] takes both for a hang-up. They differ only when something is written, because a
// client that has gone answers with a reset. So if the answer is slow to come, the watch sends an interim response, which HTTP/1.1 clients skip.
type hangupWatch struct {
	conn   *connection
	served chan struct{}
	// mayProbe holds a token until the answer begins. The watch borrows it while it writes.
	mayProbe  chan struct{}
	answering bool          // only the handler uses it
	paused    time.Duration // the last time
}

// watchHangup watches until stop is called.
func watchHangup(r *http.Request) (w *hangupWatch, stop func()) {
	w = &hangupWatch{conn: connectionOf(r.Context()), served: make(chan struct{}), mayProbe: make(chan struct{}, 1)}
	if w.answering = !r.ProtoAtLeast(1, 1); !w.answering { // HTTP/1.0 has no interim responses.
		w.mayProbe <- struct{}{}
	}
	began, fences := monotonic.Now(), w.answering && strings.HasSuffix(r.URL.Path, "/epochs")
	unwatch := context.AfterFunc(r.Context(), func() {
		if fences && time.Since(began) > halfClosesWithin || w.clientHasGone() {
			w.conn.cancel()
		}
	})
	return w, func() {
		unwatch()
		close(w.served)
		w.beginAnswer()
	}
}

// beginAnswer must be called before any of the answer is sent.
func (w *hangupWatch) beginAnswer() {
	if !w.answering {
		<-w.mayProbe
		w.answering = true
	}
}

// clientHasGone is called once the client has stopped sending. It returns false when the request has been served.
func (w *hangupWatch) clientHasGone() bool {
	tcp, isTCP := w.conn.Conn.(*net.TCPConn)
	for probed := false; w.pause(); probed = true {
		if !probed && w.probe() != nil {
			return true
		}
		if isTCP {
			// A write of nothing sends no packet, and returns the socket's error.
			if _, err := tcp.Write(nil); err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
				return true
			}
		}
	}
	return false
}

func (w *hangupWatch) pause() (unserved bool) {
	w.paused = min(max(firstHangupPoll, 2*w.paused), lastHangupPoll)
	select {
	case <-time.After(w.paused):
		return true
	case <-w.served:
		return false
	}
}

// probe sends nothing once the answer has begun, since that provokes the reset as well.
func (w *hangupWatch) probe() (err error) {
	select {
	case <-w.mayProbe:
		_, err = io.WriteString(w.conn.outer, "HTTP/1.1 100 Continue\r\n\r\n")
		w.mayProbe <- struct{}{}
	default:
	}
	return err
}
