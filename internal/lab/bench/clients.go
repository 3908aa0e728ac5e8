package bench

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strings"
	"sync"

	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/lab/traffic"
)

// clientNodes is how many nodes a sequencer's client is given.
const clientNodes = 3

// clientKey names one of a sequencer's clients.
type clientKey struct{ sequencer, generation int }

// throughClient leaves retries and failing over to package client, which also has the receipt proved.
func (s *sending) throughClient(ctx context.Context, call func(context.Context, *client.Client) error) error {
	c, err := s.clientOf(s.post)
	if err != nil {
		return s.wrongf("%v", err)
	}
	if err = call(context.WithValue(ctx, attemptsKey{}, &s.tries), c); err != nil && ctx.Err() == nil {
		s.failf("the client gave up on a valid post: %v", err)
	}
	return err
}

// clientOf returns the client that sends a post. A client stays with the last node that served it, and so would
// meet only the first of several faults. Each sequencer therefore gets a new one halfway between two faults.
func (r *run) clientOf(post traffic.Post) (_ *client.Client, err error) {
	key := clientKey{sequencer: post.Sequencer}
	if r.plan.EntryFault != "" {
		key.generation = int(max(0, secondsOf(post.At))/r.plan.FaultEvery + 0.75)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.clients[key] == nil {
		entry := r.entries[r.entryOf[post.Sequencer]]
		counter := attemptCounter{entry.HTTP.Transport, map[string]string{entry.URL: entry.log.Name}}
		config := client.Config{Genesis: r.Genesis, Nodes: []string{entry.URL}, Token: r.Token, PlainTokens: true, HTTP: &http.Client{Transport: counter}}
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

// attempts are the requests for one post. Those of a client travel in the post's context.
type attempts struct {
	mu      sync.Mutex
	count   int    // a client's requests, or else the most tries that any part of the post took
	node    string // the first that told a client of a success, or else the last that was tried
	failure string // the last one
}

type attemptsKey struct{}

// note takes the outcome of a try that did not go through a client.
func (a *attempts) note(node string, try int, err error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.count, a.node = max(a.count, try), node; err != nil {
		a.failure = reason(err)
	}
}

func (a *attempts) read() (count int, node, failure string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.count, a.node, a.failure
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
		tries.node = cmp.Or(tries.node, c.names[url])
		tries.mu.Unlock()
	}
	return response, err
}
