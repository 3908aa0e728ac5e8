package p2p

import (
	"strings"
	"testing"

	"github.com/barge-chain/barge/chain"
)

// Promise E1.
func TestAContactWithAForgedTicketDoesNotGetIn(t *testing.T) {
	t.Parallel()
	outsider, cfg := start(t, follower(0)), validator(0)
	outsider.hello.Contact.Name = "f1"
	cfg.Contacts = []chain.PublicKey{outsider.Self().Key}
	v := start(t, cfg)
	v.Dial(outsider.Self())
	eventually(t, "a refusal", func() bool {
		if e, ok := v.Next(); ok {
			t.Fatalf("it got in as %s", e.Peer.Name)
		}
		return strings.Contains(v.logs.String(), string(stranger))
	})
}
