package api

import (
	"context"
	"net/http"
	"strconv"
	"time"

	"github.com/barge-chain/barge/client"
)

// oldestClaim is the most that a client's word adds to a post's age. It covers a failover, and no more,
// since a false claim goes before the posts of the node's other clients for as long.
const oldestClaim = 4 * time.Second

type ageKey struct{}

// withAge notes in a request's context how long its client says that the post has waited elsewhere, and whether it is pieces of a payload.
func withAge(r *http.Request) (*http.Request, error) {
	if r.Header.Get(client.HeaderPieces) == "true" {
		r = r.WithContext(client.AsPieces(r.Context()))
	}
	text := r.Header.Get(client.HeaderWaited)
	if text == "" {
		return r, nil
	}
	millis, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		return nil, refuse(client.ErrInvalid, "%s must be a number of milliseconds.", client.HeaderWaited)
	}
	return r.WithContext(context.WithValue(r.Context(), ageKey{}, min(time.Duration(millis)*time.Millisecond, oldestClaim))), nil
}

// Waited returns how long the post that a [Backend] is given with a context has waited before it came here.
func Waited(ctx context.Context) time.Duration {
	waited, _ := ctx.Value(ageKey{}).(time.Duration)
	return waited
}
