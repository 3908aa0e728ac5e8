package connector

import (
	"context"
	"net/http"

	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/reply"
)

// StaleAdvice ends the refusal of a read for which a host has no quorum's word.
const StaleAdvice = "Ask again, or elsewhere. With stale=true in the URL you get the answer anyway, also if the operator has given its block up."

type staleKey struct{}

// NoteStale returns a request whose context says whether its URL has stale=true.
func NoteStale(r *http.Request) (*http.Request, error) {
	switch values := r.URL.Query()["stale"]; {
	case len(values) == 0, len(values) == 1 && values[0] == "false":
		return r, nil
	case len(values) == 1 && values[0] == "true":
		return r.WithContext(context.WithValue(r.Context(), staleKey{}, true)), nil
	}
	return nil, reply.Refuse(client.ErrInvalid, "Give stale=true once, or leave it out.")
}

// TakesStale reports whether a request's caller takes an answer that no quorum has vouched for.
func TakesStale(ctx context.Context) bool { return ctx.Value(staleKey{}) != nil }
