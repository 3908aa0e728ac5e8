package api

import (
	"cmp"
	"net/http"
	"strconv"
	"time"

	"github.com/barge-chain/barge/client"
)

// oldestClaim is the most that a client's word adds to a post's age. It covers a failover, and no more,
// since a false claim goes before the posts of the node's other clients for as long.
const oldestClaim = 4 * time.Second

// claims is what a client says of its post, beyond the signature.
type claims struct {
	waited time.Duration // at other nodes
	pieces bool          // of a payload
}

func claimsOf(header http.Header) (claims, error) {
	millis, err := strconv.ParseUint(cmp.Or(header.Get(client.HeaderWaited), "0"), 10, 32)
	if err != nil {
		return claims{}, refuse(client.ErrInvalid, "%s must be a number of milliseconds.", client.HeaderWaited)
	}
	return claims{min(time.Duration(millis)*time.Millisecond, oldestClaim), header.Get(client.HeaderPieces) == "true"}, nil
}
