package bench

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/lab/traffic"
)

const (
	// patience is how long a request may go unanswered before its node counts as down.
	patience = 15 * time.Second
	// saturatingBlocks is how many blocks' worth of posts a saturated run keeps waiting.
	saturatingBlocks = 6
	// preparation is how long before a post is due its bytes are made.
	preparation Seconds = 0.25
)

func (r *run) startPosts(ctx context.Context) {
	r.load.Go(func() { r.play(ctx, slices.Values(r.plan.Schedule())) })
	r.load.Go(func() { r.play(ctx, r.plan.floodSchedule()) })
	if !r.plan.Saturate {
		return
	}
	// Lanes begin during the lead-in, so that the first block that counts is full.
	for lane := range saturatingBlocks * r.Genesis.MaxBlobs {
		r.load.Go(func() {
			for post := range traffic.Backlog(r.plan.Seed, lane) {
				if r.entryOf[post.Sequencer] < 0 || r.now() >= r.length || ctx.Err() != nil {
					return
				}
				post.At = r.now().Duration()
				r.post(ctx, post, chain.Mark{})
			}
		})
	}
}

// play sends each of this host's posts when it is due, whatever became of the earlier ones.
func (r *run) play(ctx context.Context, schedule iter.Seq[traffic.Post]) {
	for post := range schedule {
		if r.entryOf[post.Sequencer] < 0 {
			continue
		}
		if !r.sleepUntil(ctx, secondsOf(post.At)-preparation) {
			return
		}
		place := r.streams.take(post.Namespace)
		r.load.Go(func() { r.post(ctx, post, place) })
	}
}

// sending is a post on its way.
type sending struct {
	*run
	post  traffic.Post
	tries attempts
}

// post makes a post's bytes, sends them when they are due, and reads them back once they are saved. A post with a place is a record.
func (r *run) post(ctx context.Context, post traffic.Post, at chain.Mark) {
	s := &sending{run: r, post: post}
	fate := Post{Namespace: post.Namespace, Class: post.Class, Size: post.Size, Due: secondsOf(post.At)}
	defer r.notePost(&fate)
	var send func() ([]stored, error)
	if salt := uint64(r.plan.Start); at.IsRecord() {
		send = s.prepareRecord(ctx, at, post.Bytes(salt))
	} else if post.Class == traffic.Payload {
		data := post.Bytes(salt)
		send = func() ([]stored, error) { return s.payloads(ctx, data) }
	} else {
		blobs := post.Blobs(salt)
		fate.Blob, send = idOf(blobs[0].Commitment()), func() ([]stored, error) { return s.blobs(ctx, blobs) }
	}
	r.sleepUntil(ctx, fate.Due)
	fate.Sent = r.now()
	saved, err := send()
	fate.Answered = r.now()
	if fate.Attempts, fate.Node, fate.Error = s.tries.read(); err != nil {
		fate.Error = cmp.Or(fate.Error, reason(err))
		return
	}
	fate.Blob = idOf(saved[len(saved)-1].commitment)
	for _, part := range saved {
		fate.Height = max(fate.Height, part.height)
	}
	if post.Class != "" {
		fate.Read = r.readBack(ctx, fate.Node, saved)
		return
	}
	place := slices.IndexFunc(r.entries, func(l *local) bool { return l.log.Name == fate.Node })
	other := place + 1 + rand.IntN(max(len(r.entries)-1, 1))
	r.startRead(ctx, r.entries[other%len(r.entries)], saved[0])
}

func (s *sending) isFlood() bool { return s.post.Namespace == traffic.FloodNamespace }

func (s *sending) blobs(ctx context.Context, blobs []chain.Blob) (saved []stored, _ error) {
	receipts, err := s.batch(ctx, blobs)
	for i, receipt := range receipts {
		saved = append(saved, stored{commitment: receipt.Commitment, expires: receipt.ExpiresAt, height: receipt.Height, data: blobs[i].Bytes()})
	}
	return saved, err
}

// batch returns a receipt for each blob, and keeps them for [run.checkReceipts].
func (s *sending) batch(ctx context.Context, blobs []chain.Blob) (receipts []chain.Receipt, err error) {
	name := s.post.Namespace
	if s.plan.Clients && !s.isFlood() {
		err = s.throughClient(ctx, func(ctx context.Context, c *client.Client) (err error) {
			receipts, err = postBlobs(ctx, c, name, blobs)
			return err
		})
	} else {
		err = s.insist(ctx, patience, func(ctx context.Context, node *local) (err error) {
			receipts, err = s.send(ctx, node, name, blobs...)
			return err
		})
	}
	if err != nil {
		return nil, err
	}
	if !slices.EqualFunc(receipts, blobs, func(r chain.Receipt, b chain.Blob) bool { return r.BlobRef == b.Ref(name) }) {
		return nil, s.wrongf("the answer to %d blobs, from %v on, is about %v", len(blobs), blobs[0].Ref(name), receipts)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.receipts = append(s.receipts, receipts...)
	return receipts, nil
}

// payloads sends data as one payload, or if the chain takes none so large as several at once.
func (s *sending) payloads(ctx context.Context, data []byte) ([]stored, error) {
	parts := slices.Collect(slices.Chunk(data, s.maxPayload()))
	saved := make([]stored, len(parts))
	var all errgroup.Group
	for i, part := range parts {
		all.Go(func() error {
			receipt, err := s.payload(ctx, part)
			if err != nil {
				return err
			}
			if receipt.Namespace != s.post.Namespace || receipt.Size != len(part) {
				return s.wrongf("the answer to a payload of %d bytes in %s is about %v", len(part), s.post.Namespace, receipt)
			}
			saved[i] = stored{commitment: receipt.Commitment, expires: receipt.ExpiresAt, height: receipt.Height, data: part, isPayload: true}
			s.mu.Lock()
			defer s.mu.Unlock()
			s.manifests = append(s.manifests, receipt)
			return nil
		})
	}
	return saved, all.Wait()
}

// maxPayload returns the size of the largest payload that the nodes take, which may be of an earlier release.
func (r *run) maxPayload() int {
	if r.ledger.last().Version < 1 {
		return chain.MaxPlacedSize
	}
	return chain.MaxPayloadSize
}

// payload has the node cut the bytes, unless the sender signs, which a node cannot do for it.
func (s *sending) payload(ctx context.Context, data []byte) (receipt chain.PayloadReceipt, err error) {
	name := s.post.Namespace
	switch _, signs := s.Writers[name]; {
	case s.plan.Clients:
		err = s.throughClient(ctx, func(ctx context.Context, c *client.Client) (err error) {
			receipt, err = c.PostPayload(ctx, name, data)
			return err
		})
	case signs:
		feeder := client.Feeder{Genesis: s.Genesis, Send: s.batch, Line: &s.line}
		if s.ledger.last().Version >= 1 { // Earlier releases know no marks.
			feeder.Namespace = name
		}
		return feeder.Post(ctx, chain.NewPayload(cut(data)))
	default:
		err = s.insist(ctx, payloadTimeout, func(ctx context.Context, node *local) (err error) {
			receipt, err = node.PostPayload(ctx, name, data)
			return err
		})
	}
	return receipt, err
}

// cut copies a payload into its pieces.
func cut(data []byte) (pieces [][]byte) {
	for piece := range slices.Chunk(data, chain.MaxBlobSize) {
		pieces = append(pieces, bytes.Clone(piece))
	}
	return pieces
}

// insist does what a sequencer would: it repeats a request until it succeeds, and
// moves to the next node when one is down. Only the flood takes no for an answer.
func (s *sending) insist(ctx context.Context, timeout time.Duration, request func(context.Context, *local) error) error {
	if s.isFlood() { // To hang up would free its place in the node's queue, and so hide how deep that is.
		timeout = time.Until(s.end)
	}
	for place, tries := s.entryOf[s.post.Sequencer], 1; ; tries++ {
		node := s.entries[place%len(s.entries)]
		attempt, cancel := context.WithTimeout(ctx, timeout)
		err := request(attempt, node)
		cancel()
		if s.tries.note(node.log.Name, tries, err); err == nil {
			return nil
		}
		pause := retryPause
		switch refusal, _ := errors.AsType[*client.Problem](err); {
		case refusal == nil || refusal.Code == client.ErrUnavailable:
			// After a few nodes it is the chain that is down, and to send the blob ten times a second would only load them.
			if place++; refusal != nil && tries >= clientNodes {
				pause = max(pause, refusal.RetryAfter)
			}
		case refusal.Code == client.ErrOverloaded || refusal.Code == client.ErrPending:
			pause = max(pause, refusal.RetryAfter)
		default:
			return s.wrongf("%s refused a valid post: %v", node.log.Name, err)
		}
		if s.isFlood() || !sleep(ctx, pause) {
			return err
		}
	}
}

// wrongf records a wrong answer, and returns it as an error.
func (r *run) wrongf(format string, args ...any) error {
	r.failf(format, args...)
	return fmt.Errorf(format, args...)
}

func (r *run) notePost(fate *Post) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if fate.Namespace == traffic.FloodNamespace {
		r.record.Flood = append(r.record.Flood, *fate)
	} else {
		r.record.Posts = append(r.record.Posts, *fate)
	}
}

// checkReceipts compares every receipt with the block that it names.
func (r *run) checkReceipts(ctx context.Context) {
	ctx, cancel := r.bePatient(ctx)
	defer cancel()
	check := func(height uint64, commitment chain.Hash, isBorneOut func(client.Block) bool) {
		for r.ledger.last().Height < height && sleep(ctx, retryPause) {
		}
		if !r.obtain(ctx, height) {
			r.failf("the receipt for %s cannot be checked, since no node has shown block %d", commitment, height)
		} else if !isBorneOut(r.ledger.at(height)) {
			r.failf("block %d does not bear out the receipt for %s", height, commitment)
		}
	}
	for _, receipt := range r.receipts {
		check(receipt.Height, receipt.Commitment, func(b client.Block) bool {
			return b.Hash == receipt.BlockHash && slices.Contains(b.Blobs, client.Entry{Index: receipt.Index, BlobRef: receipt.BlobRef})
		})
	}
	for _, receipt := range r.manifests {
		check(receipt.Height, receipt.Commitment, func(b client.Block) bool {
			manifest := chain.BlobRef{Namespace: receipt.Namespace, Commitment: receipt.Commitment}
			return slices.ContainsFunc(b.Blobs, func(e client.Entry) bool {
				return e.Namespace == manifest.Namespace && e.Commitment == manifest.Commitment
			})
		})
	}
}

// reason sorts errors into a few kinds that can be counted.
func reason(err error) string {
	if code, ok := errors.AsType[client.Code](err); ok {
		return string(code)
	}
	if errors.Is(err, context.DeadlineExceeded) {
		return "timeout"
	}
	return "unreachable"
}
