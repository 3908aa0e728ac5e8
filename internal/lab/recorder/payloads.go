package recorder

import (
	"bytes"
	"context"
	"crypto/subtle"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/lab/audit"
	"github.com/barge-chain/barge/internal/monotonic"
)

const (
	payloadNamespace = "payloads"
	// One payload is posted at a time, and the next payloadPause block intervals after it was saved.
	payloadPause = 8
	// rereads is how often each payload is read, at random times until well after its window.
	rereads = 12
)

// sendPayloads has nodes cut payloads and put them together again, and posts false manifests for the same pieces.
// In a share only the recorder of the first node does, so that the load does not grow with the network.
func (r *Recorder) sendPayloads(ctx context.Context) {
	if r.Share != nil && r.node(r.Share.All[0].Name) == nil {
		return
	}
	random := rand.New(rand.NewPCG(r.Seed, payloadStream))
	for {
		data := r.composePayload(random)
		twin := r.anyNode(random) // The same payload at two nodes at once.
		r.load.run(func(ctx context.Context) { r.postPayload(ctx, twin, payloadNamespace, data, audit.PayloadPost{}) })
		var saved audit.PayloadPost
		for saved.Answer != audit.OK {
			if saved = r.postPayload(ctx, r.anyNode(random), payloadNamespace, data, audit.PayloadPost{}); saved.Answer != audit.OK && !monotonic.Sleep(ctx, retryPause) {
				return
			}
		}
		r.reread(random, audit.PayloadRead{Commitment: saved.Receipt.Commitment})
		r.forge(ctx, random, saved.Receipt)
		// A retry about the end of the retry window finds some pieces inside it, and others not.
		if window, n := r.Genesis.RetryWindow(), r.anyNode(random); window < longestRepeat && random.IntN(3) == 0 {
			due := saved.Began.Add(window + time.Duration(random.Int64N(int64(3*r.Genesis.BlockInterval.Duration))))
			r.load.run(func(ctx context.Context) {
				if monotonic.Sleep(ctx, time.Until(due)) {
					if again := r.postPayload(ctx, n, payloadNamespace, data, audit.PayloadPost{}); again.Answer == audit.OK {
						r.readPayload(ctx, n, audit.PayloadRead{Commitment: again.Receipt.Commitment})
					}
				}
			})
		}
		if !monotonic.Sleep(ctx, payloadPause*r.Genesis.BlockInterval.Duration) {
			return
		}
	}
}

// composePayload makes bytes that are new to the chain: up to a block's worth of full pieces, of which some repeat, and a short one.
func (r *Recorder) composePayload(random *rand.Rand) (data []byte) {
	seed, count := random.Uint64(), 1+random.IntN(min(r.Genesis.MaxBlobs, 12))
	for range count {
		data = append(data, r.fullPiece(fmt.Sprint(seed, random.IntN(2*count)))...)
	}
	return append(data, r.note(seed).Bytes()...)
}

func (r *Recorder) fullPiece(about string) []byte {
	note := r.note(about).Bytes()
	return bytes.Repeat(note, chain.MaxBlobSize/len(note)+1)[:chain.MaxBlobSize]
}

// forge posts, without the mark, a manifest that differs from a true one in one point, and has it read as a payload.
func (r *Recorder) forge(ctx context.Context, random *rand.Rand, of chain.PayloadReceipt) {
	ctx, cancel := context.WithTimeout(ctx, postTimeout)
	defer cancel()
	n := r.anyNode(random)
	data, _ := n.api.Blob(ctx, of.Commitment)
	m, err := chain.DecodeManifest(data)
	if err != nil { // The node is down. Wrong bytes would show in the reads of the payload.
		return
	}
	switch random.IntN(4) {
	case 0:
		m.Size--
	case 1:
		m.Namespace = "audit"
	case 2:
		m.Salt--
	case 3:
		slices.Reverse(m.Pieces)
	}
	plain, _ := chain.NewBlob(m.Blob().Bytes())
	r.post(ctx, n, of.Namespace, []chain.Blob{plain})
	// The chain must never commit one with the mark that lacks a piece. The checker would find a blob that nobody posted.
	lacking := m
	lacking.Namespace, lacking.Pieces = of.Namespace, slices.Clone(m.Pieces)
	lacking.Pieces[0].Commitment[0]++
	r.load.run(func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, 3*r.Genesis.BlockInterval.Duration)
		defer cancel()
		_, _ = n.api.PostManifest(ctx, lacking)
	})
	r.reread(random, audit.PayloadRead{Commitment: m.Blob().Commitment(), Forged: true})
}

// reread asks some nodes at once, which is when a false 404 is most likely, and others later.
func (r *Recorder) reread(random *rand.Rand, o audit.PayloadRead) {
	for i := range rereads {
		n, wait := r.anyNode(random), time.Duration(random.Int64N(int64(min(2*r.Genesis.Retention.Duration, longestRepeat))))
		r.load.run(func(ctx context.Context) {
			if i < rereads/4 || monotonic.Sleep(ctx, wait) {
				r.readPayload(ctx, n, o)
			}
		})
	}
}

// postPayload fills in and records a post.
func (r *Recorder) postPayload(ctx context.Context, n *node, ns chain.Namespace, data []byte, o audit.PayloadPost) audit.PayloadPost {
	ctx, cancel := context.WithTimeout(ctx, postTimeout)
	defer cancel()
	o.Size, o.Sum = len(data), chain.Sum(data)
	for plain := range slices.Chunk(data, chain.MaxBlobSize) {
		piece := make([]byte, max(len(plain), len(o.Sum)))
		copy(piece, plain)
		subtle.XORBytes(piece, piece, o.Sum[:])
		o.Pieces = append(o.Pieces, chain.BlobRef{Namespace: ns, Commitment: chain.Sum(piece), Size: len(piece)})
	}
	o.Began, o.Node = time.Now(), n.name
	receipt, err := n.api.PostPayload(ctx, ns, data)
	if o.Ended, o.Answer, o.Receipt = time.Now(), answerOf(err), receipt; errors.Is(err, client.ErrOverloaded) {
		o.Answer = audit.Refused
	}
	r.Observe(o)
	if o.Answer == audit.OK {
		r.lastPayload.Store(&receipt.Commitment)
	}
	return o
}

// readPayload fills in and records a request that names a payload.
func (r *Recorder) readPayload(ctx context.Context, n *node, o audit.PayloadRead) audit.Answer {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	o.Began, o.Node = time.Now(), n.name
	data, err := n.api.Payload(ctx, o.Commitment)
	if o.Ended, o.Answer = time.Now(), answerOf(err); err == nil {
		o.Got = chain.Sum(data)
	}
	r.Observe(o)
	return o.Answer
}
