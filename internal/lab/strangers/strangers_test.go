package strangers

import (
	"net/netip"
	"strings"
	"testing"
)

func TestOnlyLoopbackIsAttacked(t *testing.T) {
	local, remote := netip.MustParseAddrPort("127.0.0.1:1"), netip.MustParseAddrPort("192.0.2.1:7000")
	for _, a := range []Attack{{Peer: remote, API: local, Addresses: 1}, {Peer: local, API: remote, Addresses: 1}} {
		if _, err := a.Run(t.Context()); err == nil || !strings.Contains(err.Error(), "loopback") {
			t.Errorf("%+v: got %v", a, err)
		}
	}
}
