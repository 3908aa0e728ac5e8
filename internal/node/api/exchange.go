package api

import (
	"errors"
	"io"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/barge-chain/barge/client"
)

// answerWriter and [bodyReader] are a handler's only ways to its client, and both end the request's turn first.
//
// Others wait for a turn, and it cannot be evicted, so it must never be held across a call that a client can delay.
// Ending it at the socket would be too late: TLS has a lock above the socket, which a client can keep held.
type answerWriter struct {
	http.ResponseWriter
	conn  *connection
	watch *hangupWatch
}

func (w answerWriter) Write(p []byte) (int, error) {
	w.conn.endTurn()
	w.watch.beginAnswer()
	return w.ResponseWriter.Write(p)
}

// FlushError and SetWriteDeadline are all that an [http.ResponseController] can reach.
func (w answerWriter) FlushError() error {
	w.conn.endTurn()
	w.watch.beginAnswer()
	return http.NewResponseController(w.ResponseWriter).Flush()
}

func (w answerWriter) SetWriteDeadline(deadline time.Time) error {
	return http.NewResponseController(w.ResponseWriter).SetWriteDeadline(deadline)
}

// bodyReader also gives back the room for an answer, since a request that is still reading has none yet.
type bodyReader struct {
	request *http.Request
	conn    *connection
}

func (r bodyReader) Read(p []byte) (int, error) {
	r.conn.rest()
	n, err := r.request.Body.Read(p)
	r.request.Trailer = nil // Nothing uses it, and its fields take as much memory as a header's.
	// The end of a chunked body hides the error of the socket.
	if errors.Is(err, os.ErrDeadlineExceeded) || err != nil && err != io.EOF && r.conn.timedOut.Load() {
		r.conn.late = true
	}
	return n, err
}

// UnlessLate replaces what a parser has made of a body that did not arrive in time. That says
// nothing about the body, since a link may have been cut or this node paused, so the refusal must not be final.
func UnlessLate(r *http.Request, err error) error {
	if c := connectionOf(r.Context()); c != nil && c.late || errors.Is(err, os.ErrDeadlineExceeded) {
		return refuse(client.ErrOverloaded, "The body took too long to arrive, and nothing of it was taken. Send it again.")
	}
	return err
}

// exchange returns what a handler gets in place of the server's own writer and request, whose
// context would end as soon as the client stops sending. end must be called when the handler has returned.
func exchange(w http.ResponseWriter, r *http.Request) (_ http.ResponseWriter, _ *http.Request, end func()) {
	// The mux would redirect a path with a doubled slash, such as one with an empty namespace.
	for strings.Contains(r.URL.Path, "//") {
		r.URL.Path = strings.ReplaceAll(r.URL.Path, "//", "/")
	}
	watch, end := watchHangup(r)
	c := connectionOf(r.Context())
	r.Trailer = nil                // The names that the header has announced.
	copied := r.WithContext(c.ctx) // The server needs its own body back, to see how much is unread.
	copied.Body = io.NopCloser(bodyReader{r, c})
	return answerWriter{w, c, watch}, copied, end
}
