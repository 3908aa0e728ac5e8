package api

import (
	"io"
	"net/http"
	"time"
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
	body io.Reader
	conn *connection
}

func (r bodyReader) Read(p []byte) (int, error) {
	r.conn.rest()
	return r.body.Read(p)
}

// exchange returns what a handler gets in place of the server's own writer and request, whose
// context would end as soon as the client stops sending. end must be called when the handler has returned.
func exchange(w http.ResponseWriter, r *http.Request) (_ http.ResponseWriter, _ *http.Request, end func()) {
	watch, end := watchHangup(r)
	c := connectionOf(r.Context())
	copied := r.WithContext(c.ctx) // The server needs its own body back, to see how much is unread.
	copied.Body = io.NopCloser(bodyReader{r.Body, c})
	return answerWriter{w, c, watch}, copied, end
}
