package devnet

import (
	"strings"
	"testing"
)

func TestAFirewallDropsWhatCrossesTheCutAndLosesWhatComesFromAfar(t *testing.T) {
	nodes := []Node{
		{P2P: "a:7000", Region: "europe"}, {P2P: "a:7004", Region: "europe"},
		{P2P: "b:7008", Region: "europe"}, {P2P: "c:7012", Region: "tokyo"},
	}
	f := &firewall{self: nodes[0], nodes: nodes, addresses: map[string]string{"a": "192.0.2.1", "b": "192.0.2.2", "c": "192.0.2.3"}}
	for _, c := range []struct {
		side  []Node
		loss  float64
		drops string
	}{
		{nodes[3:], 0, "ip saddr { 192.0.2.3 } drop\n"},
		{nodes[1:2], 0, "ip saddr { 192.0.2.2, 192.0.2.3 } drop\n"},
		{nodes[2:3], 0.01, "ip saddr { 192.0.2.2 } drop\nip saddr { 192.0.2.3 } numgen random mod 1000000 < 10000 drop\n"},
	} {
		f.side, f.loss = c.side, c.loss
		for _, want := range []string{"chain peers {\n" + c.drops + "}", "sport { 7000, 7004, 7008, 7012 }", "dport { 7000, 7004, 7008, 7012 }"} {
			if !strings.Contains(f.rules(), want) {
				t.Errorf("want %q in:\n%s", want, f.rules())
			}
		}
	}
	if f.side, f.loss = nil, 0; !strings.HasSuffix(f.rules(), "delete table ip barge\n") {
		t.Errorf("healed links leave:\n%s", f.rules())
	}
}
