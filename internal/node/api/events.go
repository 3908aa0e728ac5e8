package api

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/monotonic"
)

// keepAlive is how often a quiet stream carries a comment, so that proxies leave it open.
const keepAlive = 15 * time.Second

// getEvents streams blocks from the store, so a slow listener costs no buffer
// and misses nothing. The stream ends rather than skip a block.
func (s *server) getEvents(w http.ResponseWriter, r *http.Request) error {
	link, err := parseLost(r)
	if err != nil {
		return err
	}
	var ns chain.Namespace
	if text := r.URL.Query().Get("namespace"); text != "" {
		if ns, err = parseNamespace(text); err != nil {
			return err
		}
	}
	height, err := s.firstEvent(r)
	if err != nil {
		return err
	}

	w.Header().Set("Content-Type", typeEvents)
	w.Header().Set("X-Accel-Buffering", "no") // Otherwise nginx holds events back.
	for ok := push(w, nil) && r.Method != http.MethodHead; ok && s.awaitEvent(r.Context(), w, height); height++ {
		event, err := s.event(r.Context(), height, ns, link)
		ok = err == nil && push(w, event)
	}
	return nil
}

// firstEvent prefers the header, with which a browser resumes the URL that it first asked for.
func (s *server) firstEvent(r *http.Request) (uint64, error) {
	fromText, lastText := r.URL.Query().Get("from"), r.Header.Get("Last-Event-ID")
	from, errFrom := parseNumber("from", fromText)
	last, errLast := parseNumber("Last-Event-ID", lastText)
	switch err := cmp.Or(errFrom, errLast); {
	case err != nil:
		return 0, err
	case lastText != "":
		return last + 1, s.requireHeld(last + 1)
	case from > 0:
		return from, s.requireHeld(from)
	case fromText != "":
		from = s.start() // Zero means the start, as in a list.
		if err := s.requireHeld(from); !errors.Is(err, client.ErrExpired) {
			return from, err
		}
		return s.start(), nil // The window has moved meanwhile.
	}
	return s.Store.Bounds().Tip.Height + 1, s.requireLive()
}

// awaitEvent reports whether a height was committed while the listener was still there.
// It then takes a turn, so each event is charged like a read of its block.
func (s *server) awaitEvent(ctx context.Context, w http.ResponseWriter, height uint64) bool {
	c := connectionOf(ctx)
	c.rest()
	for tick := time.Tick(keepAlive); ctx.Err() == nil; {
		commit := s.Backend.NextCommit()
		if s.Store.Bounds().Tip.Height >= height {
			return c.work() == nil
		}
		select {
		case <-commit:
		case <-ctx.Done():
		case <-tick:
			if !push(w, []byte(": waiting\n\n")) {
				return false
			}
		}
	}
	return false
}

func (s *server) event(ctx context.Context, height uint64, ns chain.Namespace, link bool) ([]byte, error) {
	block, err := s.block(ctx, height, link)
	if err != nil {
		return nil, err
	}
	if ns != "" {
		block.Blobs = slices.DeleteFunc(block.Blobs, func(e client.Entry) bool { return e.Namespace != ns })
	}
	data, err := json.Marshal(block)
	return fmt.Appendf(nil, "id: %d\ndata: %s\n\n", height, data), err
}

// push reports whether the listener took data in time.
func push(w http.ResponseWriter, data []byte) bool {
	control := http.NewResponseController(w)
	_ = control.SetWriteDeadline(monotonic.Now().Add(sendTimeout))
	_, err := w.Write(data)
	return err == nil && control.Flush() == nil
}
