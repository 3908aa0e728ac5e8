package main

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/node/api/apitest"
)

// freezing is a network in which one node never answers.
type freezing struct {
	*apitest.Network
	url string
}

func (f freezing) RoundTrip(r *http.Request) (*http.Response, error) {
	if "http://"+r.URL.Host == f.url {
		<-r.Context().Done()
		return nil, r.Context().Err()
	}
	return f.HTTP.Transport.RoundTrip(r)
}

func TestInAStallAFrozenNodeCostsAllStepsOfAGetLessThanThreeSeconds(t *testing.T) {
	t.Chdir(t.TempDir())
	defer func(usual http.RoundTripper) { http.DefaultClient.Transport = usual }(http.DefaultClient.Transport)
	for frozen := range 3 {
		synctest.Test(t, func(t *testing.T) {
			n := apitest.New()
			defer n.Close()
			nodes := []*apitest.Node{n.Add(), n.Add(), n.Add()}
			r, err := nodes[0].PostPayload(t.Context(), "a", make([]byte, chain.MaxBlobSize+1))
			if err != nil {
				t.Fatal(err)
			}
			saveGenesisOf(t, nodes[0])
			var flags string
			for _, node := range nodes {
				node.Stall()
				flags += " --node " + node.URL
			}
			http.DefaultClient.Transport = freezing{n, nodes[frozen].URL}
			for _, what := range []string{r.Commitment.String(), fmt.Sprint(r.Height, "/0 --allow-stale")} {
				for _, trust := range []string{" --genesis genesis.json", ""} {
					root, out, began := newRoot(), new(bytes.Buffer), time.Now()
					root.SetArgs(strings.Fields("get " + what + trust + flags))
					root.SetOut(out)
					root.SetErr(io.Discard)
					if err := root.Execute(); err != nil || out.Len() == 0 || time.Since(began) >= 3*time.Second {
						t.Errorf("with node %d frozen, get %s%s gives %d bytes after %v: %v", frozen, what, trust, out.Len(), time.Since(began), err)
					}
				}
			}
		})
	}
}

func saveGenesisOf(t *testing.T, node *apitest.Node) {
	genesis, err := node.HTTP.Get(node.URL + "/v1/genesis")
	if err != nil {
		t.Fatal(err)
	}
	defer genesis.Body.Close()
	if file, err := io.ReadAll(genesis.Body); err != nil || os.WriteFile("genesis.json", file, 0o644) != nil {
		t.Fatal("cannot save the genesis")
	}
}

func TestGetPrintsNoPayloadsPlaceThatNobodyHasVouchedFor(t *testing.T) {
	t.Chdir(t.TempDir())
	defer func(usual http.RoundTripper) { http.DefaultClient.Transport = usual }(http.DefaultClient.Transport)
	synctest.Test(t, func(t *testing.T) {
		n := apitest.New()
		defer n.Close()
		node, frozen := n.Add(), n.Add()
		r, err := node.PostPayload(t.Context(), "a", []byte("x"))
		if err != nil {
			t.Fatal(err)
		}
		saveGenesisOf(t, node)
		node.Stall()
		http.DefaultClient.Transport = freezing{n, frozen.URL}
		root, out := newRoot(), new(bytes.Buffer)
		root.SetArgs(strings.Fields(fmt.Sprintf("get %s --payload --json --allow-stale --genesis genesis.json --node %s,%s", r.Commitment, node.URL, frozen.URL)))
		root.SetOut(out)
		root.SetErr(io.Discard)
		if err := root.Execute(); out.Len() > 0 || !strings.Contains(fmt.Sprint(err), "stalled") {
			t.Errorf("it prints %s: %v", out, err)
		}
	})
}
