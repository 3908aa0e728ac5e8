package harness

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	mathrand "math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/lab/devnet"
)

// A connection is never reused, so that one to a killed node cannot fail a request to its successor.
var httpClient = &http.Client{Timeout: Patience, Transport: &http.Transport{DisableKeepAlives: true}}

// Get fetches a URL.
func Get(url string) (status int, body string, err error) {
	response, err := httpClient.Get(url)
	if err != nil {
		return 0, "", err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	return response.StatusCode, string(text), err
}

// RandomBytes returns a blob that was never posted before, if size is not tiny.
func RandomBytes(size int) []byte {
	data := make([]byte, size)
	rand.Read(data)
	return data
}

// Post saves a blob, or a batch, with one request that must succeed. It returns once that node holds the block, which a follower may not when it answers.
func (n *Network) Post(p *devnet.Process, ns chain.Namespace, blobs ...[]byte) []chain.Receipt {
	n.t.Helper()
	var receipts []chain.Receipt
	var held uint64
	var err error
	if len(blobs) == 1 {
		receipts = make([]chain.Receipt, 1)
		receipts[0], err = Client(p).Post(n.t.Context(), ns, blobs[0])
	} else {
		receipts, err = Client(p).PostBatch(n.t.Context(), ns, blobs...)
	}
	if err != nil || !slices.EqualFunc(receipts, blobs, func(r chain.Receipt, data []byte) bool { return r.BlobRef == refOf(ns, data) }) {
		n.t.Fatalf("%s answered a post of %d blobs with %+v, %v", p.Name, len(blobs), receipts, err)
	}
	for _, r := range receipts {
		if r.Height > held {
			held = n.WaitStatus(p, "holds the block of its receipt", func(s client.Status) bool { return s.Height >= r.Height }).Height
		}
	}
	return receipts
}

// Read fetches a blob with one request that must succeed.
func (n *Network) Read(p *devnet.Process, commitment chain.Hash) []byte {
	n.t.Helper()
	data, err := Client(p).Blob(n.t.Context(), commitment)
	if err != nil || chain.Sum(data) != commitment {
		n.t.Fatalf("%s answered a read of %s with %d other bytes, %v", p.Name, commitment, len(data), err)
	}
	return data
}

func refOf(ns chain.Namespace, data []byte) chain.BlobRef {
	return chain.BlobRef{Namespace: ns, Commitment: chain.Sum(data), Size: len(data)}
}

// Load is sequencers that post without pause, and a reader that asks any node
// for blobs that were saved. Nodes may fail meanwhile, but no answer may be wrong.
type Load struct {
	n       *Network
	nodes   devnet.Fleet
	cancel  context.CancelFunc
	workers sync.WaitGroup

	mu    sync.Mutex
	saved []chain.Receipt
}

// Load starts posting and reading at nodes, until Stop or the end of the test.
func (n *Network) Load(nodes ...*devnet.Process) *Load {
	return n.load(nodes, 4, func() int {
		if mathrand.N(2) == 0 {
			return 16 + mathrand.N(chain.MaxBlobSize-16)
		}
		return chain.MaxBlobSize
	})
}

// FullLoad is a Load that keeps four blocks' worth of full blobs waiting.
func (n *Network) FullLoad(nodes ...*devnet.Process) *Load {
	return n.load(nodes, 4*n.Genesis.MaxBlobs, func() int { return chain.MaxBlobSize })
}

func (n *Network) load(nodes devnet.Fleet, sequencers int, size func() int) *Load {
	ctx, cancel := context.WithCancel(n.t.Context())
	l := &Load{n: n, nodes: nodes, cancel: cancel}
	for i := range sequencers {
		l.workers.Go(func() {
			for ctx.Err() == nil {
				l.save(ctx, chain.Namespace(fmt.Sprint("load-", i)), RandomBytes(size()))
			}
		})
	}
	l.workers.Go(func() { l.read(ctx) })
	n.t.Cleanup(func() { l.Stop() })
	return l
}

// Saved returns the receipts so far.
func (l *Load) Saved() []chain.Receipt {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.saved)
}

// WaitSaved waits until so many more blobs have been saved.
func (l *Load) WaitSaved(more int) {
	l.n.t.Helper()
	want := len(l.Saved()) + more
	Eventually(l.n.t, fmt.Sprintf("%d blobs are saved", want), func() error {
		if got := len(l.Saved()); got < want {
			return fmt.Errorf("%d are", got)
		}
		return nil
	})
}

// Stop abandons the posts in flight, and returns the receipts.
func (l *Load) Stop() []chain.Receipt {
	l.cancel()
	l.workers.Wait()
	return l.Saved()
}

// save tries one node after another until one gives a receipt.
func (l *Load) save(ctx context.Context, ns chain.Namespace, data []byte) {
	for ; ctx.Err() == nil; pause(ctx) {
		node := pick(l.nodes)
		attempt, cancel := context.WithTimeout(ctx, 5*time.Second)
		receipt, err := Client(node).Post(attempt, ns, data)
		cancel()
		switch {
		case err == nil && receipt.BlobRef == refOf(ns, data):
			l.mu.Lock()
			l.saved = append(l.saved, receipt)
			l.mu.Unlock()
			return
		case err == nil || isFinal(err):
			l.n.t.Errorf("%s answered a post of %s with %+v, %v", node.Name, chain.Sum(data), receipt, err)
			return
		}
	}
}

// read favours the newest receipt, which the node asked may not yet have heard of.
func (l *Load) read(ctx context.Context) {
	for ; ctx.Err() == nil; pause(ctx) {
		saved := l.Saved()
		if len(saved) == 0 {
			continue
		}
		receipt, node := saved[len(saved)-1], pick(l.nodes)
		if mathrand.N(2) == 0 {
			receipt = pick(saved)
		}
		attempt, cancel := context.WithTimeout(ctx, 5*time.Second)
		data, err := Client(node).Blob(attempt, receipt.Commitment)
		cancel()
		expired := errors.Is(err, client.ErrExpired) && time.Now().After(receipt.ExpiresAt.Std())
		if err == nil && chain.Sum(data) != receipt.Commitment || isFinal(err) && !expired {
			l.n.t.Errorf("%s answered a read of %+v with %d other bytes, %v", node.Name, receipt, len(data), err)
		}
	}
}

// isFinal reports whether err is an answer after which a client would not ask again.
func isFinal(err error) bool {
	code, refused := errors.AsType[client.Code](err)
	return refused && code != client.ErrUnavailable && code != client.ErrPending && code != client.ErrOverloaded
}

func pick[T any](from []T) T { return from[mathrand.N(len(from))] }

func pause(ctx context.Context) {
	select {
	case <-ctx.Done():
	case <-time.After(25 * time.Millisecond):
	}
}

// Check waits until nodes hold every saved blob, and then reads their whole
// chains. These must be one chain from height 1, certified and linked, in which
// no post has two slots, every receipt is true and every blob has its exact bytes.
func (n *Network) Check(saved []chain.Receipt, nodes ...*devnet.Process) {
	n.t.Helper()
	n.check(Client, saved, nodes)
}

// CheckStale is [Network.Check] for nodes that are meant to have no quorum.
func (n *Network) CheckStale(saved []chain.Receipt, nodes ...*devnet.Process) {
	n.t.Helper()
	n.check(StaleClient, saved, nodes)
}

func (n *Network) check(clientOf func(*devnet.Process) client.Node, saved []chain.Receipt, nodes []*devnet.Process) {
	n.t.Helper()
	var top uint64
	for _, receipt := range saved {
		top = max(top, receipt.Height)
	}
	for _, p := range nodes {
		top = max(top, n.Status(p).Height)
	}
	var first []*chain.Header
	for _, p := range nodes {
		n.WaitStatus(p, fmt.Sprint("reaches height ", top), func(s client.Status) bool { return s.Height >= top && s.Filling == nil })
		headers := n.readChain(p, clientOf(p), top)
		if first == nil {
			first = headers
		}
		if !slices.EqualFunc(first, headers, func(a, b *chain.Header) bool { return bytes.Equal(a.Append(nil), b.Append(nil)) }) {
			n.t.Fatalf("%s and %s have committed different chains", nodes[0].Name, p.Name)
		}
	}
	slots := map[chain.BlobRef]chain.Receipt{}
	for _, header := range first {
		for i, ref := range header.Blobs {
			if earlier, repeated := slots[ref]; repeated {
				n.t.Errorf("%+v took a second slot at height %d", earlier, header.Height)
			}
			slots[ref] = n.Genesis.Receipt(header, i)
		}
	}
	for _, receipt := range saved {
		if slots[receipt.BlobRef] != receipt {
			n.t.Errorf("the receipt %+v was given, but the chain has %+v", receipt, slots[receipt.BlobRef])
		}
	}
}

func (n *Network) readChain(p *devnet.Process, node client.Node, top uint64) (headers []*chain.Header) {
	n.t.Helper()
	ctx, parent := n.t.Context(), n.Genesis.Anchor()
	for height := uint64(1); height <= top; height++ {
		block, err := node.Block(ctx, height)
		if err != nil {
			n.t.Fatalf("%s, block %d: %v", p.Name, height, err)
		}
		certified, err := block.Verify(n.Genesis)
		n.Must(err)
		header := certified.Header()
		n.Must(n.Genesis.ValidateHeader(parent, header))
		for _, ref := range header.Blobs {
			n.Read(p, ref.Commitment)
		}
		headers, parent = append(headers, header), header.Anchor()
	}
	return headers
}
