package api

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/node/connector"
	"github.com/barge-chain/barge/internal/storage/store"
)

// connectorBackend is the node as a [connector.Backend], under the same limits and access rules as its own routes.
type connectorBackend struct{ s *server }

func (s *server) newHost() *connector.Host {
	return &connector.Host{
		Backend: connectorBackend{s}, Genesis: s.Genesis, Logger: s.Logger,
		BeginRead: func(r *http.Request) error {
			c := connectionOf(r.Context())
			c.chargeTo(c.caller, reading)
			return c.work()
		},
		Unreadable: func(r *http.Request, err error) error { return unlessLate(r, unreadable(err)) },
		AllowCaching: func(w http.ResponseWriter, r *http.Request, expiresAt chain.Time) {
			s.cacheUntilExpiry(w, r, expiresAt.Add(-s.Genesis.NewestCharter().Retention.Duration))
		},
	}
}

func (b connectorBackend) Post(w http.ResponseWriter, r *http.Request, how connector.Upload) (posted connector.Posted, err error) {
	read := func(u *upload) ([]chain.Blob, error) {
		var body io.Reader = u.request.Body
		if how.Buffers {
			held := &heldBody{from: body, atMost: u.atMost, charged: upload{conn: u.conn, releaseShare: func() {}}}
			defer held.charged.release()
			body = held
		}
		return u.readPieces(how.Decode(body, u.atMost))
	}
	err = b.s.receive(w, r, how.Limit, read, func(u *upload, pieces []chain.Blob) error {
		if len(pieces) > 1 {
			receipt, err := b.s.commitPayload(u, pieces) // It masks them in place.
			posted = connector.Posted{Height: receipt.Height, Commitment: receipt.Commitment, FirstPiece: pieces[0].Commitment()}
			return err
		}
		receipts, err := b.s.commitBatch(u, pieces)
		if err == nil {
			posted = connector.Posted{Height: receipts[0].Height, Commitment: receipts[0].Commitment}
		}
		return err
	})
	return posted, err
}

// heldBody reserves memory for a body that its reader keeps, a blob's worth at a time.
type heldBody struct {
	from    io.Reader
	atMost  int
	charged upload
	room    int // reserved and not yet read
}

func (b *heldBody) Read(p []byte) (int, error) {
	if b.room == 0 {
		b.room = min(b.atMost+1, chain.MaxBlobSize)
		if err := b.charged.reserve(b.room); err != nil {
			return 0, err
		}
	}
	n, err := b.from.Read(p[:min(len(p), b.room)])
	b.room -= n
	return n, err
}

func (b connectorBackend) Header(ctx context.Context, height uint64) (*chain.Header, error) {
	if err := b.s.awaitHeight(ctx, height); err != nil {
		return nil, err
	}
	return b.s.Store.Header(height)
}

func (b connectorBackend) Latest(ctx context.Context) (*chain.Header, error) {
	if err := b.s.requireLive(); err != nil {
		return nil, err
	}
	return b.Header(ctx, max(1, b.s.Store.Bounds().Tip.Height))
}

// Read makes each blob a read of its own, which waits for its turn.
func (b connectorBackend) Read(ctx context.Context, blobs []chain.Receipt, use func(int, []byte) error) error {
	places, err := b.s.requireAllKept(ctx, blobs)
	if err != nil {
		return err
	}
	c := connectionOf(ctx)
	for i, place := range places {
		if i > 0 || c.turn == nil {
			if err := c.work(); err != nil {
				return err
			}
		}
		if err := b.s.withBlob(ctx, place, func(data []byte, _ chain.Hash, _ chain.Time) error { return use(i, data) }); err != nil {
			return err
		}
	}
	return nil
}

// requireAllKept returns the places of one or more blobs, if all of them are inside the window.
func (s *server) requireAllKept(ctx context.Context, blobs []chain.Receipt) ([]store.Placement, error) {
	places := make([]store.Placement, len(blobs))
	var header *chain.Header
	for i, blob := range blobs {
		err := s.requireWindow(blob.Height) // A node may have skipped any of them.
		if err == nil && (header == nil || header.Height != blob.Height) {
			header, err = s.Store.Header(blob.Height)
		}
		if err != nil {
			return nil, err
		}
		places[i] = store.PlacementIn(header, blob.Index)
	}
	return places, s.requireKept(ctx, slices.MinFunc(places, func(a, b store.Placement) int { return cmp.Compare(a.Height, b.Height) }))
}

// Reposted learns of an order from the last block's certificate, since whatever was posted after an order was committed under it.
func (b connectorBackend) Reposted(_ context.Context, ns chain.Namespace, commitment chain.Hash) ([]chain.Receipt, error) {
	if err := b.s.requireIndex(); err != nil {
		return nil, err
	}
	place, found, err := b.s.Store.NewestIn(ns, commitment)
	if !found {
		return nil, err
	}
	tip := b.s.Store.Bounds().Tip.Height
	if last, err := b.s.Store.Proof(tip); err != nil || last.Certificate.Era == 0 {
		return nil, err
	}
	page, err := b.s.page(ns, place.Height, tip)
	return page.Receipts, err
}

// StalledFor does not count the age of the last block: that may be the age of the node's disk, or the error of its clock.
func (b connectorBackend) StalledFor() time.Duration {
	if b.s.Backend.Status().CannotCommit == "" {
		return 0
	}
	return b.s.Backend.StalledFor()
}
