package proxy

import (
	"context"
	"errors"
	"io"
	"math"
	"net/http"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/api"
	"github.com/barge-chain/barge/internal/node/connector"
	"github.com/barge-chain/barge/internal/node/connector/records"
	"github.com/barge-chain/barge/internal/node/reply"
	"github.com/barge-chain/barge/internal/proxy/archive"
)

const (
	// postTimeout is how long a post may take on a chain that moves, besides a block interval for each of its blobs.
	postTimeout = 30 * time.Second
	// stallTimeout is how long one may take in a stall. A batcher that may fall back to its parent chain must get an answer.
	stallTimeout = 5 * time.Second
)

var errNeverCarried = reply.Refuse(client.ErrTooLarge, "This chain cannot carry so much within its retry window. Send smaller frames, or have the operator raise the retention or the block size.")

func (b backend) Post(w http.ResponseWriter, r *http.Request, u connector.Upload) (connector.Posted, error) {
	pieces, release, err := b.receive(w, r, u, nil)
	if err != nil {
		return connector.Posted{}, err
	}
	defer release()
	ctx, cancel := b.whilePosting(r.Context(), len(pieces))
	defer cancel()
	ns, era := chain.Namespace(r.PathValue("namespace")), b.client.Era()
	posted, blobs, err := b.commit(ctx, ns, u, pieces)
	if err != nil {
		return connector.Posted{}, b.frameFailure(ctx, ns, err)
	}
	b.watch.noteCommitted(posted.Height)
	if ns != b.namespace { // It is a challenger's note, which is no part of the rollup's archive.
		return posted, nil
	}
	return posted, b.secure(r.Context(), archive.Post{Era: era, Height: posted.Height, Commitment: posted.Commitment, Blobs: blobs})
}

// whilePosting ends when a post of so many blobs has had its time.
func (p *Proxy) whilePosting(ctx context.Context, blobs int) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithTimeout(ctx, postTimeout+time.Duration(blobs)*p.watch.interval)
	go p.cancelInStall(ctx, cancel)
	return ctx, cancel
}

// secure returns once the archive has a post. The rollup goes on without a store that has failed. The height then counts as missing until it has been fetched.
func (b backend) secure(ctx context.Context, post archive.Post) error {
	ctx, cancel := context.WithTimeout(ctx, postTimeout)
	defer cancel()
	if err := b.archive.Secure(ctx, post); err != nil && !errors.Is(err, archive.ErrUnusable) {
		b.warn("a post is not archived", err)
		return reply.Refuse(client.ErrUnavailable, "The frame was committed, but is not in this proxy's archive yet. Send the same bytes again.")
	}
	return nil
}

// receive reads a frame into memory that it has set aside.
func (b backend) receive(w http.ResponseWriter, r *http.Request, u connector.Upload, seat *records.Seat) (pieces [][]byte, release func(), refusal error) {
	defer func() {
		if refusal != nil { // Many clients look for the answer only after sending everything, and would see a reset instead.
			_, _ = io.CopyN(io.Discard, r.Body, 2*int64(u.Limit))
		}
	}()
	if err := b.authorize(r); err != nil {
		return nil, nil, err
	}
	if err := api.RefuseWrapped(r); err != nil {
		return nil, nil, err
	}
	tooLarge, length := reply.Refuse(client.ErrTooLarge, "Send at most %d bytes.", u.Limit), u.Limit
	if r.ContentLength > int64(u.Limit) {
		return nil, nil, tooLarge
	} else if r.ContentLength >= 0 {
		length = int(r.ContentLength)
	}
	body := &chargedBody{from: http.MaxBytesReader(w, r.Body, int64(u.Limit)), proxy: b.Proxy, ctx: r.Context(), seat: seat, step: math.MaxInt}
	frame, atMost := u.Decode(body, length)
	if body.cost = atMost; u.Buffers {
		body.cost += length
	}
	if r.ContentLength < 0 && body.cost > chain.MaxBlobSize {
		body.step, body.cost = int(int64(length)*chain.MaxBlobSize/int64(body.cost)), chain.MaxBlobSize
	}
	if err := body.reserve(); err != nil {
		return nil, nil, err
	}
	for piece, err := range connector.Cut(chain.FullPiece(u.Narrow), frame, atMost) {
		if err == nil {
			pieces = append(pieces, piece)
			continue
		}
		body.release()
		err = api.UnlessLate(r, err)
		if _, isLarge := errors.AsType[*http.MaxBytesError](err); isLarge {
			return nil, nil, tooLarge
		} else if _, refused := errors.AsType[*client.Problem](err); refused {
			return nil, nil, err
		}
		return nil, nil, reply.Refuse(client.ErrInvalid, "The body is malformed or cut short.")
	}
	return pieces, body.release, nil
}

// commit also returns the frame's blob, or its pieces as they were posted.
func (b backend) commit(ctx context.Context, ns chain.Namespace, u connector.Upload, pieces [][]byte) (posted connector.Posted, blobs []chain.Blob, err error) {
	var payload chain.Payload
	if len(pieces) == 1 {
		var r chain.Receipt
		r, err = b.client.Post(ctx, ns, pieces[0])
		blob, _ := chain.NewBlob(pieces[0]) // Post has checked it.
		posted, blobs = connector.Posted{Height: r.Height, Commitment: r.Commitment}, []chain.Blob{blob}
	} else {
		payload = chain.NewPayload(pieces)
		posted, blobs, err = b.commitPayload(ctx, ns, payload)
	}
	if err != nil {
		return posted, blobs, err
	} else if again, isNeeded := u.Again(posted, blobs, payload); isNeeded {
		return b.commitPayload(ctx, ns, again)
	}
	return posted, blobs, nil
}

func (b backend) commitPayload(ctx context.Context, ns chain.Namespace, payload chain.Payload) (connector.Posted, []chain.Blob, error) {
	r, err := b.client.PostMasked(ctx, ns, payload)
	if errors.Is(err, client.ErrTooLarge) && b.client.Genesis().CharterInForce().CheckCarries(payload) != nil { // The nodes' word alone may be false.
		err = errNeverCarried
	}
	return connector.Posted{Height: r.Height, Commitment: r.Commitment, FirstPiece: payload.Pieces[0].Commitment()}, payload.Pieces, err
}

func (p *Proxy) cancelInStall(ctx context.Context, cancel context.CancelFunc) {
	for wait := stallTimeout; ; wait = p.watch.interval {
		select {
		case <-ctx.Done():
			return
		case <-time.After(wait):
			if p.watch.stalledFor() > 0 {
				cancel()
			}
		}
	}
}

// frameFailure is postFailure for a rollup's frame. The registry, and not the nodes' word, says whether the namespace takes none.
func (b backend) frameFailure(ctx context.Context, ns chain.Namespace, err error) error {
	if errors.Is(err, client.ErrInvalid) {
		if registry, err := b.client.Registry(ctx); err == nil && registry.IsOrdered(ns) {
			return client.OnlyRecords(ns)
		}
	}
	return b.postFailure(ns, err)
}

// postFailure says "unavailable" of all but a refusal of the proxy's own key or token, since that code allows that the frame may yet be committed.
func (b backend) postFailure(ns chain.Namespace, err error) error {
	b.warn("a post has failed", err)
	switch isRefused := errors.Is(err, client.ErrUnauthorized) || errors.Is(err, client.ErrForbidden); {
	case err == errNeverCarried:
		return err
	case isRefused && b.cfg.Client.Key != nil:
		return reply.Refuse(client.ErrForbidden, "The nodes refuse this proxy's key. Have %s registered as a writer of %s.", b.cfg.Client.Key.Public().Printed(), ns)
	case isRefused:
		return reply.Refuse(client.ErrForbidden, "The nodes refuse this proxy's posts to %s. Start it with a writer's --key, or with their token in $BARGE_TOKEN.", ns)
	}
	return reply.Refuse(client.ErrUnavailable, "The frame is not known to be committed, but it may yet be. Send the same bytes again. The proxy's log says what the nodes answered.")
}

func (b backend) StalledFor() time.Duration { return b.watch.stalledFor() }
