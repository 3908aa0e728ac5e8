package recorder

import (
	"context"
	"errors"
	"io"
	"net"
	"net/url"
	"strings"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/lab/audit"
	"github.com/barge-chain/barge/internal/node/connector"
)

// Each function of this file makes one request and records it.

const (
	statusTimeout = 2 * time.Second
	readTimeout   = 10 * time.Second
	postTimeout   = 20 * time.Second
)

func answerOf(err error) audit.Answer {
	switch {
	case err == nil:
		return audit.OK
	case errors.Is(err, client.ErrNotFound):
		return audit.NotFound
	case errors.Is(err, client.ErrExpired):
		return audit.Expired
	case errors.Is(err, client.ErrUnavailable), errors.Is(err, client.ErrPending), errors.Is(err, client.ErrOverloaded):
		return audit.Unavailable
	case errors.As(err, new(*url.Error)), errors.As(err, new(net.Error)),
		errors.Is(err, io.ErrUnexpectedEOF), errors.Is(err, context.Canceled):
		return audit.Silent
	default:
		return audit.Unclear
	}
}

// unsettled reports whether a client would ask again after an answer.
func unsettled(a audit.Answer) bool {
	return a == audit.Silent || a == audit.Unavailable || a == audit.Refused
}

func (r *Recorder) post(ctx context.Context, n *node, ns chain.Namespace, blobs []chain.Blob) audit.Post {
	return r.send(ctx, n, ns, blobs, audit.Post{})
}

// send fills in and records a post.
func (r *Recorder) send(ctx context.Context, n *node, ns chain.Namespace, blobs []chain.Blob, o audit.Post) audit.Post {
	ctx, cancel := context.WithTimeout(ctx, postTimeout)
	defer cancel()
	o.Began, o.Node = time.Now(), n.name
	var data [][]byte
	for _, blob := range blobs {
		o.Blobs, data = append(o.Blobs, blob.Ref(ns)), append(data, blob.Bytes())
	}
	var err error
	if len(blobs) == 1 {
		o.Receipts = make([]chain.Receipt, 1)
		o.Receipts[0], err = n.api.Post(ctx, ns, data[0])
	} else {
		o.Receipts, err = n.api.PostBatch(ctx, ns, data...)
	}
	if o.Ended, o.Answer = time.Now(), answerOf(err); err != nil {
		o.Receipts = nil
	}
	if errors.Is(err, client.ErrOverloaded) {
		o.Answer = audit.Refused
	}
	r.Observe(o)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.saved = append(r.saved, o.Receipts...)
	return o
}

// read fills in and records a request that names a blob. Without a quorum's word, a node owes
// a blob by its place only to a reader that takes stale answers. So such a request then follows.
func (r *Recorder) read(ctx context.Context, n *node, o audit.Read) audit.Answer {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	asked := o
	o.Began, o.Node, o.Stale = time.Now(), n.name, n.api.AllowStale
	var data []byte
	var err error
	if o.Height == 0 {
		data, err = n.api.Blob(ctx, o.Commitment)
	} else {
		data, err = n.api.BlobAt(ctx, o.Height, o.Index)
	}
	if o.Ended, o.Answer = time.Now(), answerOf(err); err == nil {
		o.Got = chain.Sum(data)
	} else if p, ok := errors.AsType[*client.Problem](err); ok {
		o.LacksWord = strings.Contains(p.Detail, connector.StaleAdvice)
	}
	if r.Observe(o); o.LacksWord && !o.Stale {
		r.read(ctx, n.stale(), asked)
	}
	return o.Answer
}

// stale returns the same node, for requests that take an answer without a quorum's word.
func (n *node) stale() *node {
	other := &node{name: n.name, api: n.api}
	other.api.AllowStale = true
	return other
}

func (r *Recorder) lookUp(ctx context.Context, n *node, commitment chain.Hash) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	began := time.Now()
	receipt, err := n.api.Receipt(ctx, commitment)
	r.Observe(audit.Lookup{Began: began, Ended: time.Now(), Node: n.name, Commitment: commitment, Answer: answerOf(err), Receipt: receipt})
}

func (r *Recorder) list(ctx context.Context, n *node, ns chain.Namespace, from uint64) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	if page, err := n.api.List(ctx, ns, from, 0); err == nil {
		r.Observe(audit.Listing{Node: n.name, Namespace: ns, From: from, Through: page.Through, Receipts: page.Receipts})
	}
}

// block returns the header at a height if the node served it with a valid certificate.
func (r *Recorder) block(ctx context.Context, n *node, height uint64) (*chain.Header, audit.Answer) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	began := time.Now()
	block, err := n.api.Block(ctx, height)
	return r.verify(audit.BlockRead{Began: began, Node: n.name, Height: height}, block, err)
}

// verify completes and records the request for a block. Most certificates say
// the same, so only the first of each round is kept, and in a share none.
func (r *Recorder) verify(o audit.BlockRead, block client.Block, err error) (*chain.Header, audit.Answer) {
	o.Ended = time.Now()
	var certified chain.Certified
	if err == nil {
		certified, err = block.Verify(r.Genesis)
	}
	if o.Answer = answerOf(err); err == nil {
		o.Got = certified.Hash()
		type decision struct {
			hash  chain.Hash
			round int
		}
		if _, known := r.blocks.LoadOrStore(decision{o.Got, certified.Certificate().Round}, true); !known {
			if r.Share == nil {
				r.Observe(audit.Block{Proof: certified.Proof()})
			} else {
				r.learn(certified.Header())
			}
		}
	}
	r.Observe(o)
	return certified.Header(), o.Answer
}

// refresh asks a node for its status, and records its range if that may be news.
func (r *Recorder) refresh(ctx context.Context, n *node) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	began := time.Now()
	s, err := n.api.Status(ctx)
	if err != nil {
		n.outages.Add(1)
		n.status.Store(nil)
		return
	}
	was := n.status.Load()
	news := was == nil || was.Height != s.Height || was.Hash != s.Hash || was.EarliestHeight != s.EarliestHeight || wholeFrom(*was) != wholeFrom(s)
	if news && s.Rebuild == nil { // A node that rebuilds its index states no range.
		r.Observe(audit.Range{Began: began, Ended: time.Now(), Node: n.name, Earliest: s.EarliestHeight, Height: s.Height, Hash: s.Hash, WholeFrom: wholeFrom(s)})
	}
	n.status.Store(&s)
}

// wholeFrom is that of an [audit.Range].
func wholeFrom(s client.Status) uint64 {
	if s.Filling == nil {
		return 0
	}
	return s.Filling.WholeFrom
}
