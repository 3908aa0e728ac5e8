package client

import (
	"testing"

	"github.com/barge-chain/barge/chain/chaintest"
)

// No request to an archive would carry it today, but one that is added might.
func TestAnArchiveIsNotGivenTheToken(t *testing.T) {
	c, err := New(Config{Genesis: chaintest.New(1).Genesis, PlainTokens: true, Nodes: []string{"http://own"}, Archives: []string{"http://own", "http://other"}, Token: "secret"})
	if err != nil {
		t.Fatal(err)
	}
	for _, n := range c.nodes {
		if (n.Token != "") != (n.URL == "http://own") {
			t.Errorf("%s has the token %q", n.URL, n.Token)
		}
	}
}
