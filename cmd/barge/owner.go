package main

import (
	"cmp"
	"net/http"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/node/api"
	"github.com/barge-chain/barge/internal/node/home"
)

// askAsOwner has the requests to a home's node prove that they come from its owner. A user who cannot load the home asks as anybody does.
func (f *clientFlags) askAsOwner(dir home.Dir) {
	h, err := home.Load(dir)
	if err != nil {
		return
	}
	f.http = &http.Client{Transport: ownerTransport{h.Key, cmp.Or(cmp.Or(f.http, http.DefaultClient).Transport, http.DefaultTransport)}}
}

type ownerTransport struct {
	key  chain.PrivateKey
	next http.RoundTripper
}

func (t ownerTransport) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	r.Header.Set(api.HeaderOwner, api.OwnerProof(t.key, time.Now()))
	return t.next.RoundTrip(r)
}
