package recorder

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/lab/audit"
	"github.com/barge-chain/barge/internal/lab/traffic"
	"github.com/barge-chain/barge/internal/monotonic"
)

// One seed gives unrelated numbers to each part of the load.
const (
	postStream = iota + 100
	readStream
	eventStream
	floodStream
	payloadStream
)

const (
	// maxSequencers bounds the posts being tried at once, so that a stall does not pile them up.
	maxSequencers = 64
	retryPause    = 500 * time.Millisecond
	// oddShare is the share of posts that is a batch, that is sent to two nodes at
	// once, and that is repeated later; and the share of reads of each odd kind.
	oddShare = 0.08
	// longestRepeat bounds the wait before a post is repeated, and so the blobs held for it.
	longestRepeat = 5 * time.Minute
	hotBlobs      = 200
	// A flood has floodBlocks' worth of posts, twice what one namespace may have waiting,
	// and takes floodLength block intervals. One begins every floodEvery intervals.
	floodBlocks, floodLength, floodEvery = 16, 2, 60
)

func (r *Recorder) anyNode(random *rand.Rand) *node { return r.nodes[random.IntN(len(r.nodes))] }

// sendPosts plays Tidewater's posts, with what careless and unlucky sequencers add to them.
func (r *Recorder) sendPosts(ctx context.Context) {
	joined, busy := time.Now(), make(chan struct{}, maxSequencers)
	seeds := rand.New(rand.NewPCG(r.Seed, postStream))
	send := func(due time.Time, ns chain.Namespace, blobs []chain.Blob) {
		random, first := rand.New(rand.NewPCG(seeds.Uint64(), postStream)), r.entry(seeds)
		if first == nil || r.Share != nil && due.Before(joined) {
			return
		}
		r.load.run(func(ctx context.Context) {
			if !monotonic.Sleep(ctx, time.Until(due)) {
				return
			}
			select {
			case busy <- struct{}{}:
				r.save(ctx, random, first, ns, blobs)
				<-busy
			default:
			}
		})
	}
	for p := range traffic.Tidewater(r.Seed, r.PostRate) {
		due := r.began.Add(p.At)
		if !monotonic.Sleep(ctx, time.Until(due)) {
			return
		}
		blobs := []chain.Blob{p.Blob(r.salt)}
		if seeds.Float64() < oddShare {
			for range min(1+seeds.IntN(3), r.Genesis.MaxBlobs-1) {
				blobs = append(blobs, r.note(seeds.Uint64()))
			}
		}
		send(due, p.Namespace, blobs)
		if r.Share != nil && due.After(joined) {
			r.askAround(blobs[0].Commitment())
		}
		if seeds.Float64() < oddShare {
			send(due, p.Namespace, blobs)
		}
		if seeds.Float64() < oddShare { // inside the retry window or after it
			send(due.Add(time.Duration(seeds.Int64N(int64(min(2*r.Genesis.RetryWindow(), longestRepeat))))), p.Namespace, blobs)
		}
	}
}

// sendFloods overfills the queue of one namespace now and then. Each node has room of its own, so every other flood goes to one node,
// which must refuse some of it, and the rest go to any. Each post is sent once, so that the chain shows whether one that was refused got in.
func (r *Recorder) sendFloods(ctx context.Context) {
	joined, common := time.Now(), rand.New(rand.NewPCG(r.Seed, floodStream))
	interval, size := r.Genesis.BlockInterval.Duration, floodBlocks*r.Genesis.MaxBlobs
	var n *node
	for i := 0; ; i++ {
		flood, within := time.Duration(i/size), time.Duration(i%size)
		due := r.began.Add(interval + flood*floodEvery*interval + within*floodLength*interval/time.Duration(size))
		if drawn := r.entry(common); flood%2 == 1 || within == 0 {
			n = drawn
		}
		if !monotonic.Sleep(ctx, time.Until(due)) {
			return
		}
		if n := n; n != nil && due.After(joined) {
			blobs := []chain.Blob{r.note(fmt.Sprint("flood ", i))}
			r.load.run(func(ctx context.Context) { r.send(ctx, n, traffic.FloodNamespace, blobs, audit.Post{Once: true}) })
			if int(within) == size/2 { // The queue is filling, so it may take one piece and refuse the other.
				data := append(r.fullPiece(fmt.Sprint("flood ", i)), r.note(fmt.Sprint("flood's end ", i)).Bytes()...)
				r.load.run(func(ctx context.Context) {
					r.postPayload(ctx, n, traffic.FloodNamespace, data, audit.PayloadPost{Once: true})
				})
			}
		}
	}
}

// note makes a small blob that is new to the chain.
func (r *Recorder) note(about any) chain.Blob {
	blob, _ := chain.NewBlob(fmt.Appendln(nil, r.salt, about)) // It is neither empty nor large.
	return blob
}

// save posts to one node after another until one answers. Then it asks others
// for the blob at once, which is when a false 404 is most likely.
func (r *Recorder) save(ctx context.Context, random *rand.Rand, first *node, ns chain.Namespace, blobs []chain.Blob) {
	for n := first; unsettled(r.post(ctx, n, ns, blobs).Answer); n = r.anyNode(random) {
		if !monotonic.Sleep(ctx, retryPause) {
			return
		}
	}
	commitment, other := blobs[0].Commitment(), r.anyNode(random)
	r.load.run(func(ctx context.Context) { r.lookUp(ctx, other, commitment) })
	for range 2 {
		n := r.anyNode(random)
		r.load.run(func(ctx context.Context) { r.read(ctx, n, audit.Read{Commitment: commitment}) })
	}
}

// sendReads asks any node for any saved blob, expired ones too, in every way that there is.
func (r *Recorder) sendReads(ctx context.Context) {
	own := chain.Sum([]byte(r.nodes[0].name)) // or all recorders of a share would read in step
	seed := r.Seed ^ binary.BigEndian.Uint64(own[:])
	reader, random := traffic.NewReader(seed), rand.New(rand.NewPCG(seed, readStream))
	for monotonic.Sleep(ctx, reader.Pause(r.ReadRate)) {
		r.mu.Lock()
		saved := r.saved
		r.mu.Unlock()
		if len(saved) == 0 {
			continue
		}
		receipt := saved[reader.Pick(min(hotBlobs, len(saved)), len(saved))]
		n, kind := r.anyNode(random), random.Float64()/oddShare
		r.load.run(func(ctx context.Context) {
			switch int(kind) {
			case 0:
				r.read(ctx, n, audit.Read{Commitment: r.note(kind).Commitment()}) // never posted
			case 1:
				r.lookUp(ctx, n, receipt.Commitment)
			case 2:
				r.list(ctx, n, receipt.Namespace, receipt.Height)
			case 3, 4:
				r.read(ctx, n, audit.Read{Height: receipt.Height, Index: receipt.Index})
			default:
				r.read(ctx, n, audit.Read{Commitment: receipt.Commitment})
			}
		})
	}
}
