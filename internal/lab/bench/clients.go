package bench

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strings"
	"sync"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/lab/traffic"
)

// clientNodes is how many nodes a sequencer's client is given.
const clientNodes = 3

// clientKey names one of a sequencer's clients.
type clientKey struct{ sequencer, generation int }

// postThroughClient leaves retries and failing over to package client, which also has the receipt proved.
func (r *run) postThroughClient(ctx context.Context, post traffic.Post, blob chain.Blob, fate *Post) {
	c, err := r.clientOf(post)
	if err != nil {
		r.failf("%v", err)
		return
	}
	tries := new(attempts)
	receipt, err := c.Post(context.WithValue(ctx, attemptsKey{}, tries), post.Namespace, blob.Bytes())
	fate.Answered = r.now()
	fate.Attempts, fate.Node = tries.read()
	if err == nil {
		fate.Height = receipt.Height
		r.saved(ctx, blob.Ref(post.Namespace), receipt, r.entryOf[post.Sequencer])
	} else if fate.Error = reason(err); ctx.Err() == nil {
		r.failf("the client gave up on a valid post: %v", err)
	}
}

// clientOf returns the client that sends a post. A client stays with the last node that served it, and so would
// meet only the first of several faults. Each sequencer therefore gets a new one halfway between two faults.
func (r *run) clientOf(post traffic.Post) (_ *client.Client, err error) {
	key := clientKey{sequencer: post.Sequencer}
	if r.plan.EntryFault != "" {
		key.generation = int(secondsOf(post.At)/r.plan.FaultEvery + 0.75)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.clients[key] == nil {
		entry := r.entries[r.entryOf[post.Sequencer]]
		counter := attemptCounter{entry.HTTP.Transport, map[string]string{entry.URL: entry.log.Name}}
		config := client.Config{Genesis: r.Genesis, Nodes: []string{entry.URL}, Token: r.Token, HTTP: &http.Client{Transport: counter}}
		for _, node := range r.fallbacks(r.seats[post.Sequencer]) {
			config.Nodes, counter.names[node.API] = append(config.Nodes, node.API), node.Name
		}
		if writer, ok := r.Writers[post.Namespace]; ok {
			config.Key = &writer
		}
		r.clients[key], err = client.New(config)
	}
	return r.clients[key], err
}

// fallbacks returns the nodes that a client has besides its own: the next ones that are on other machines, and near.
func (r *run) fallbacks(own devnet.Node) []devnet.Node {
	all := r.entryNodes()
	place := slices.Index(all, own)
	others := slices.Concat(all[place+1:], all[:place])
	drawback := func(n devnet.Node) int {
		switch {
		case r.Host != "" && n.Host() == own.Host():
			return 2
		case n.Region != own.Region:
			return 1
		}
		return 0
	}
	slices.SortStableFunc(others, func(a, b devnet.Node) int { return cmp.Compare(drawback(a), drawback(b)) })
	return others[:min(clientNodes-1, len(others))]
}

// attempts are the requests that a client made for one post. They travel in the post's context.
type attempts struct {
	mu    sync.Mutex
	count int
	saved string // the first node to say so
}

type attemptsKey struct{}

func (a *attempts) read() (count int, saved string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.count, a.saved
}

// attemptCounter is a transport that fills in each post's [attempts].
type attemptCounter struct {
	http.RoundTripper
	names map[string]string // of nodes, by their URLs
}

func (c attemptCounter) RoundTrip(request *http.Request) (*http.Response, error) {
	tries, ok := request.Context().Value(attemptsKey{}).(*attempts)
	if !ok || request.Method != http.MethodPost {
		return c.RoundTripper.RoundTrip(request)
	}
	tries.mu.Lock()
	tries.count++
	tries.mu.Unlock()
	response, err := c.RoundTripper.RoundTrip(request)
	if err == nil && response.StatusCode < http.StatusMultipleChoices {
		url, _, _ := strings.Cut(request.URL.String(), "/v1/")
		tries.mu.Lock()
		tries.saved = cmp.Or(tries.saved, c.names[url])
		tries.mu.Unlock()
	}
	return response, err
}
