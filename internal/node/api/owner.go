package api

import (
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/netip"
	"strconv"
	"strings"
	"time"

	"github.com/barge-chain/barge/chain"
)

// HeaderOwner shows that the sender can read the node's home. It opens no route that posts.
//
// A command cannot know what listens at the node's port, so it sends no secret. The header has the time, and a MAC of that under the node's key.
// It is good for [ownerProofLife], and only at a run of the node that began before it. So what reaches a stopped node's port is worth nothing.
const HeaderOwner = "Barge-Owner"

const ownerProofLife = 10 * time.Second

// OwnerProof returns the value of [HeaderOwner] for a request that is sent at a given time.
func OwnerProof(key chain.PrivateKey, at time.Time) string {
	seed := key.Seed()
	mac := hmac.New(sha256.New, seed[:])
	fmt.Fprint(mac, "barge/api/owner/", at.UnixNano())
	return fmt.Sprintf("%d.%x", at.UnixNano(), mac.Sum(nil))
}

// isOwner reports whether a request is from whoever runs this node. On a test network that is any program on its machine, except another site's page.
func (s *server) isOwner(r *http.Request) bool {
	from, _ := netip.ParseAddrPort(r.RemoteAddr)
	if s.TestNetwork && from.Addr().IsLoopback() && IsLocal(r) && r.Header.Get("Origin") == "" {
		return true
	}
	proof := r.Header.Get(HeaderOwner)
	date, _, _ := strings.Cut(proof, ".")
	nanoseconds, err := strconv.ParseInt(date, 10, 64)
	at := time.Unix(0, nanoseconds)
	if age := time.Since(at); err != nil || s.Key == nil || at.Before(s.started) || age < 0 || age > ownerProofLife {
		return false
	}
	return hmac.Equal([]byte(proof), []byte(OwnerProof(s.Key(), at)))
}
