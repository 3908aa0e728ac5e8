package p2p

import (
	"context"
	"sync"
)

// sender writes for all sessions, a batch for each in turn. A goroutine for each
// session would have to be woken for every vote, which costs a third as much as sending it.
type sender struct {
	wake chan struct{}

	mu   sync.Mutex
	line []*session // that may have something to write
}

// buffers holds a batch before and after TLS.
type buffers struct{ plain, sealed []byte }

func newSender() *sender { return &sender{wake: make(chan struct{}, 1)} }

func (w *sender) enlist(s *session) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.line = append(w.line, s); len(w.line) == 1 {
		signal(w.wake)
	}
}

func (w *sender) run(ctx context.Context) {
	buffer := &buffers{make([]byte, 0, largestBatch), make([]byte, 0, 2*largestBatch)}
	for turns := []*session(nil); ; clear(turns) {
		select {
		case <-ctx.Done():
			return
		case <-w.wake:
		}
		w.mu.Lock()
		turns, w.line = w.line, turns[:0]
		w.mu.Unlock()
		for _, s := range turns {
			s.takeTurn(buffer)
		}
	}
}
