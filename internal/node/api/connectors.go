package api

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/connector"
	"github.com/barge-chain/barge/internal/storage/store"
)

// connectorBackend is the node as a [connector.Backend], under the same limits and access rules as its own routes.
type connectorBackend struct{ s *server }

func (s *server) newHost() *connector.Host {
	return &connector.Host{
		Backend: connectorBackend{s}, Genesis: s.Genesis, Logger: s.Logger, ReadWith: s.readWith,
		LastStored: func() uint64 { return s.Store.Head().Height },
		Known: func(ctx context.Context, height uint64) []connector.Block {
			if !s.Store.Lacks(height) || s.mayAnswer(ctx, fromIndex) != nil {
				return nil
			}
			header, err := s.brief(height)
			if err != nil {
				return nil
			}
			return []connector.Block{storedBlock{s, ctx, "", header}}
		},
		BeginRead: func(r *http.Request) error {
			ChargeAsRead(r)
			return connectionOf(r.Context()).work()
		},
		Unreadable: func(r *http.Request, err error) error { return UnlessLate(r, unreadable(err)) },
		AllowCaching: func(w http.ResponseWriter, r *http.Request, expiresAt chain.Time) {
			s.cacheUntilExpiry(w, r, expiresAt.Add(-s.Genesis.ShortestRetention()))
		},
	}
}

func (b connectorBackend) Post(w http.ResponseWriter, r *http.Request, how connector.Upload) (posted connector.Posted, err error) {
	var payload chain.Payload
	read := func(u *upload) ([]chain.Blob, error) {
		var body io.Reader = u.request.Body
		if how.Buffers {
			body = &heldBody{from: body, charged: u}
		}
		frame, atMost := how.Decode(body, u.atMost)
		pieces, err := u.readPieces(frame, atMost, chain.FullPiece(how.Narrow))
		if len(pieces) == 1 {
			blob, err := newBlob(pieces[0])
			return []chain.Blob{blob}, err
		}
		payload = chain.NewPayload(pieces)
		return payload.Pieces, err
	}
	err = b.s.receive(w, r, how.Limit, read, func(u *upload, pieces []chain.Blob) error {
		commit := func(payload chain.Payload) error {
			receipt, _, err := b.s.commitPayload(u, payload)
			posted = connector.Posted{Height: receipt.Height, Commitment: receipt.Commitment, FirstPiece: payload.Pieces[0].Commitment()}
			return err
		}
		if len(pieces) > 1 {
			if err := commit(payload); err != nil {
				return err
			}
		} else if receipts, err := b.s.commitBatch(u, pieces); err != nil {
			return err
		} else {
			posted = connector.Posted{Height: receipts[0].Height, Commitment: receipts[0].Commitment}
		}
		if again, isNeeded := how.Again(posted, pieces, payload); isNeeded {
			return b.s.host.AfterCommit(commit(again))
		}
		return nil
	})
	return posted, err
}

// heldBody reserves memory for a body that its reader keeps, a blob's worth at a time. The pieces that are made of it take that memory over.
type heldBody struct {
	from    io.Reader
	charged *upload
	room    int // reserved and not yet read
}

func (b *heldBody) Read(p []byte) (int, error) {
	if b.room == 0 {
		b.room = min(b.charged.atMost+1, chain.MaxBlobSize)
		if err := b.charged.reserve(b.room); err != nil {
			return 0, err
		}
		b.charged.prepaid += b.room
	}
	n, err := b.from.Read(p[:min(len(p), b.room)])
	b.room -= n
	return n, err
}

func (b connectorBackend) Block(ctx context.Context, ns chain.Namespace, height uint64) (connector.Block, error) {
	if err := b.s.awaitHeader(ctx, height); err != nil {
		return nil, err
	}
	header, err := b.s.brief(height)
	return storedBlock{b.s, ctx, ns, header}, err
}

func (b connectorBackend) Vouch(ctx context.Context) error { return b.s.mayAnswer(ctx, byHeight) }

// storedBlock answers from the index, which also knows the blobs that have expired.
type storedBlock struct {
	s         *server
	request   context.Context
	namespace chain.Namespace
	header    *chain.Header
}

func (b storedBlock) Header() *chain.Header { return b.header }

func (b storedBlock) Find(ref chain.BlobRef) (chain.Receipt, bool, error) {
	place, found, err := b.s.Store.NewestOf(ref, b.header.Height)
	if !found || place.Height != b.header.Height {
		return chain.Receipt{}, false, err
	}
	stored, err := b.s.Store.Ref(place.Height, place.Index)
	if store.IsUnfetched(err) && place.Height >= b.s.bounds().Earliest { // It is owed, and is fetched.
		receipt, err := b.s.receiptAt(b.request, place)
		return receipt, err == nil, err
	}
	if store.IsAbsent(err) {
		stored, err = ref, nil // Its size is forgotten, and reading it will fail.
	}
	return b.s.Genesis.ReceiptsOf(b.header, chain.Entry{Index: place.Index, BlobRef: stored})[0], err == nil, err
}

func (b storedBlock) Receipts() ([]chain.Receipt, error) {
	places, err := b.s.Store.List(b.namespace, b.header.Height, 0, b.header.Height, chain.MaxBlobsPerBlock)
	if len(places) == 0 {
		return nil, err
	}
	if err := b.s.mayAnswer(b.request, wholeBlock(b.header.Height)); err != nil {
		return nil, err
	}
	connectionOf(b.request).carry(len(places))
	return b.s.receiptsAt(places)
}

// Pieces takes the copies that the validators checked. One that is committed later would bring back a payload that has expired.
func (b connectorBackend) Pieces(_ context.Context, m chain.Manifest, at chain.Receipt) ([]chain.Receipt, error) {
	receipts, header := make([]chain.Receipt, len(m.Pieces)), new(chain.Header)
	for i := range m.Pieces {
		place, found, err := b.s.Store.NewestOf(m.PieceRef(i), at.Height)
		if err == nil && !found {
			err = fmt.Errorf("the index lacks piece %d of the payload %s", i, at.Commitment)
		}
		if err == nil && header.Height != place.Height {
			header, err = b.s.brief(place.Height)
		}
		if err != nil {
			return nil, err
		}
		receipts[i] = b.s.Genesis.ReceiptsOf(header, chain.Entry{Index: place.Index, BlobRef: m.PieceRef(i)})[0]
	}
	return receipts, nil
}

func (b connectorBackend) Latest(ctx context.Context) (*chain.Header, error) {
	if err := b.s.mayAnswer(ctx, atTip); err != nil {
		return nil, err
	}
	height := max(1, b.s.Store.Bounds().Tip.Height)
	if err := b.s.awaitHeight(ctx, height); err != nil {
		return nil, err
	}
	return b.s.brief(height)
}

// Read makes each blob a read of its own, which waits for its turn.
func (b connectorBackend) Read(ctx context.Context, blobs []chain.Receipt, use func(int, []byte) error) error {
	places, err := b.s.placesOfKept(ctx, blobs)
	if err != nil {
		return err
	}
	b.s.prefetch(places)
	return inTurns(ctx, len(places), func(i int) error {
		return b.s.withBlob(ctx, places[i], func(data []byte, _ chain.Hash, _ chain.Time) error { return use(i, data) })
	})
}

// checkPieces goes by the window of one block alone. Older blobs stay on the disk for a while after their own.
func (s *server) checkPieces(ctx context.Context, height uint64, blobs []chain.Receipt) error {
	header, err := s.brief(height)
	if err != nil {
		return err
	}
	if err := s.mayAnswer(ctx, bytesAt(store.PlacementIn(header, 0))); err != nil {
		return err
	}
	lacking := slices.DeleteFunc(slices.Clone(blobs), func(blob chain.Receipt) bool {
		standing := s.Store.Standing(blob.Height)
		return standing != store.Expired && standing != store.Skipped
	})
	if len(lacking) > 0 {
		return s.lacksPiece(height, slices.MinFunc(lacking, func(a, b chain.Receipt) int { return cmp.Compare(a.Height, b.Height) }).Height)
	}
	return nil
}

func (s *server) readWith(ctx context.Context, height uint64, blobs []chain.Receipt, use func(int, []byte) error) error {
	if err := s.checkPieces(ctx, height, blobs); err != nil {
		return err
	}
	places := make([]store.Placement, len(blobs))
	for i, blob := range blobs {
		places[i] = store.Placement{Height: blob.Height, Index: blob.Index}
	}
	s.prefetch(places)
	return inTurns(ctx, len(blobs), func(i int) error {
		_, err := loadHeld(ctx, s, blobs[i].Height, func(uint64) (none struct{}, _ error) {
			err := s.peek(ctx, places[i], func(data []byte, _ chain.Hash) error { return use(i, data) })
			if store.IsAbsent(err) && blobs[i].Height < s.Store.Bounds().Earliest { // A later one is owed, and is fetched.
				return none, s.lacksPiece(height, blobs[i].Height)
			}
			return none, err
		})
		return err
	})
}

// lacksPiece refuses a payload in a block of the window, whose piece is in an earlier one that this node does not hold.
// That is final once the other nodes have given it up too, and none of this one's contacts has it.
func (s *server) lacksPiece(height, piece uint64) error {
	next, err := s.Store.Brief(piece + 1)
	withGrace := func(retention time.Duration) time.Duration { return retention + store.Grace(s.Genesis, retention) }
	if err != nil || !s.isGone(piece, s.bounds()) || s.Genesis.WindowLeftBy(withGrace, next.Anchor(), s.Store.Bounds().Tip) >= 0 {
		return refuse(client.ErrUnavailable, "A payload of block %d has older pieces that this node does not hold. Ask another node, or a proxy.", height)
	}
	p := refuse(client.ErrExpired, "A payload of block %d has expired with its piece in block %d. Only an archive node or a proxy may still have it.", height, piece)
	p.Height, p.EarliestHeight = piece, s.start()
	return p
}

func inTurns(ctx context.Context, count int, read func(i int) error) error {
	c := connectionOf(ctx)
	for i := range count {
		if i > 0 {
			c.endTurn()
		}
		if err := c.goOn(); err != nil {
			return err
		}
		if err := read(i); err != nil {
			return err
		}
	}
	return nil
}

// placesOfKept returns the places of one or more blobs, if all of them are inside the window.
func (s *server) placesOfKept(ctx context.Context, blobs []chain.Receipt) ([]store.Placement, error) {
	places := make([]store.Placement, len(blobs))
	var header *chain.Header
	for i, blob := range blobs {
		err := s.mayAnswer(ctx, inWindow(blob.Height)) // A node may have skipped any of them.
		if err == nil && (header == nil || header.Height != blob.Height) {
			header, err = s.brief(blob.Height)
		}
		if err != nil {
			return nil, err
		}
		places[i] = store.PlacementIn(header, blob.Index)
	}
	return places, s.mayAnswer(ctx, bytesAt(slices.MinFunc(places, func(a, b store.Placement) int { return cmp.Compare(a.Height, b.Height) })))
}

// Reposted learns of an order from the last block's certificate, since whatever was posted after an order was committed under it.
func (b connectorBackend) Reposted(ctx context.Context, ns chain.Namespace, commitment chain.Hash) ([]chain.Receipt, error) {
	if err := b.s.mayAnswer(ctx, fromIndex); err != nil {
		return nil, err
	}
	place, found, err := b.s.Store.NewestIn(ns, commitment)
	if !found {
		return nil, err
	}
	tip := b.s.Store.Head().Height
	if last, err := b.s.Store.BriefProof(tip); err != nil || last.Certificate.Era == 0 {
		return nil, err
	}
	page, err := b.s.page(ctx, ns, place.Height, tip)
	connectionOf(ctx).carry(len(page.Receipts))
	return page.Receipts, err
}

func (b connectorBackend) Seek(_ context.Context, ns chain.Namespace, commitment chain.Hash) (bool, func() (bool, error)) {
	look := func() (bool, error) {
		_, found, err := b.s.Store.NewestIn(ns, commitment)
		return found, err
	}
	isKnown, _ := look() // The second look reports the error.
	return isKnown, look
}

// StalledFor does not count the age of the last block: that may be the age of the node's disk, or the error of its clock.
func (b connectorBackend) StalledFor() time.Duration {
	if b.s.Backend.Status().CannotCommit == "" {
		return 0
	}
	return b.s.Backend.StalledFor()
}
