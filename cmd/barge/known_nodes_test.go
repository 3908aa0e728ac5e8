package main

import (
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/node/api/apitest"
)

// See bug 13400. A test network is launched anew at one address all the time.
func TestWithoutAGenesisANodeMustKeepToItsChain(t *testing.T) {
	defer func(usual http.RoundTripper) { http.DefaultClient.Transport = usual }(http.DefaultClient.Transport)
	for id, wantRefusal := range map[string]bool{"tidewater": true, "devnet-abcdef": false} {
		t.Setenv("HOME", t.TempDir())
		t.Setenv("XDG_CACHE_HOME", t.TempDir())
		synctest.Test(t, func(t *testing.T) {
			n := apitest.New(func(p *chain.Params) { p.ChainID = id })
			forged := apitest.NewOf(1, func(p *chain.Params) { p.ChainID = "devnet-forged" })
			defer time.Sleep(time.Minute) // for the client's renewals
			defer n.Close()
			defer forged.Close()
			node, liar := n.Add(), forged.Add() // They have one address.
			go liar.Post(t.Context(), "demo", []byte("false"))
			r, err := node.Post(t.Context(), "demo", []byte("true"))
			if err != nil {
				t.Fatal(err)
			}
			http.DefaultClient.Transport = n.HTTP.Transport
			for range 2 {
				if out, _, err := typeLine("get %d/0 --node %s", r.Height, node.URL); out != "true" {
					t.Fatalf("%s: it prints %q: %v", id, out, err)
				}
			}
			http.DefaultClient.Transport = forged.HTTP.Transport
			out, _, err := typeLine("get %d/0 --node %s/", r.Height, node.URL)
			if isRefused := out == "" && exitCodeOf(err) == exitUsage && strings.Contains(err.Error(), "another chain before"); isRefused != wantRefusal {
				t.Errorf("%s: after the node has changed its chain, it prints %q: %v", id, out, err)
			}
		})
	}
}
