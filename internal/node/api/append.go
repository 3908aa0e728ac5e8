package api

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"math"
	"net/http"
	"path"
	"strings"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/connector"
	"github.com/barge-chain/barge/internal/node/connector/records"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
)

// markOf returns the mark that a post's URL gives its blobs.
func markOf(r *http.Request) (chain.Mark, error) {
	switch route, query := path.Base(r.URL.Path), r.URL.Query(); {
	case !strings.HasPrefix(r.URL.Path, "/v1/"): // A connector's path may end with any namespace.
		return chain.Mark{}, nil
	case route == "records", route == "manifests" && (query.Has("epoch") || query.Has("number")):
		return records.ParsePlace(r)
	case route == "openings":
		return records.ParseOpening(r)
	default:
		return chain.Mark{Piece: route == "pieces"}, nil
	}
}

// forMarked lets the record that is due pass the later ones, which wait for it: it has a share of its own, and the pool makes way for it.
// Pieces do not say which record they are of. They wait for none, so they have another share.
func (s *server) forMarked(p permit, r *http.Request) permit {
	mark, _ := markOf(r) // The route has checked it.
	if mark.IsRecord() {
		at, err := s.standingOf(p.namespace)
		p.isDue = err == nil && mark.Number <= at.Next()
	}
	if p.isDue && p.holder != "" {
		p.holder += "/due"
	} else if mark.Piece && p.holder != "" {
		p.holder += "/pieces"
	}
	return p
}

// refuseKind returns nil unless an error says that a post does not suit its namespace.
func refuseKind(ns chain.Namespace, err error) error {
	switch {
	case errors.Is(err, chain.ErrOrdered):
		return client.OnlyRecords(ns)
	case errors.Is(err, chain.ErrNotOrdered):
		return client.NotOrdered(ns)
	}
	return nil
}

func (b recordBackend) Append(w http.ResponseWriter, r *http.Request, how connector.Upload, place chain.Mark) (answer client.ProvenRecord, err error) {
	s := b.s
	var record client.CutRecord
	read := func(u *upload) ([]chain.Blob, error) {
		pieces, err := u.readPieces(u.request.Body, u.atMost, chain.MaxBlobSize)
		if err != nil {
			return nil, err
		} else if record = client.NewCutRecord(u.namespace, place.Epoch, place.Number, pieces); !record.IsPayload() {
			return []chain.Blob{record.Blob}, nil
		} else if !u.signed.IsZero() {
			return nil, refuse(client.ErrTooLarge, "A signed record has at most %d bytes. Cut a larger one into pieces and a manifest, as 'barge post --key' does.", chain.MaxBlobSize)
		}
		return record.Payload.Pieces, nil
	}
	err = s.receive(w, r, how.Limit, read, func(u *upload, _ []chain.Blob) error {
		receipt, own, err := s.commitRecord(u, record)
		if err != nil {
			return err
		}
		proven := s.prove(own)[0]
		if answer = (client.ProvenRecord{RecordReceipt: receipt, Path: proven.Path}); own.Manifest {
			answer.Path, answer.Own = nil, &proven
		}
		return nil
	})
	return answer, err
}

// commitRecord also returns the receipt of the record's blob or manifest. It posts no piece of one that is saved, or never can be.
func (s *server) commitRecord(u *upload, record client.CutRecord) (none client.RecordReceipt, own chain.Receipt, err error) {
	ctx := u.request.Context()
	if record.IsPayload() {
		own, err = s.settle(ctx, record.Blob.Ref(u.namespace), false)
		if err := cmp.Or(err, s.checkCarries(ctx, record.Payload)); err != nil {
			return none, own, err
		}
	}
	if own.Height == 0 {
		receipt, own, err := s.feederFor(u).PostRecord(ctx, record)
		return receipt, own, refuseUnfed(err)
	}
	m := record.Payload.ManifestIn(u.namespace)
	pieces, err := connectorBackend{s}.Pieces(ctx, m, own)
	if err == nil {
		err = s.restoreRepeats(math.MaxUint64, append(pieces, own), append(record.Payload.Pieces, record.Blob))
	}
	return client.NewRecordReceipt(own, m.Receipt(own, pieces)), own, err
}

// IsMisplaced reports whether an error of the pool says that a record or an opening does not fit its namespace's position.
func IsMisplaced(err error) bool {
	_, isGap := errors.AsType[*pool.GapError](err)
	return isGap || errors.Is(err, pool.ErrFenced) || errors.Is(err, pool.ErrConflict) || errors.Is(err, pool.ErrExpired) || errors.Is(err, pool.ErrUnopened)
}

// commitOrdered commits a record or an opening, unless the position settles it.
func (s *server) commitOrdered(ctx context.Context, p permit, blob chain.Blob) ([]chain.Receipt, error) {
	ref, blobs := blob.Ref(p.namespace), []chain.Blob{blob}
	saved, err := s.settle(ctx, ref, false)
	if err == nil && saved.Height == 0 {
		receipts, failure := s.commitNew(ctx, p, blobs)
		if !IsMisplaced(failure) {
			return receipts, failure
		}
		if saved, err = s.settle(ctx, ref, true); err == nil && saved.Height == 0 {
			err = s.stillWaits(ref)
		} else if err != nil && !errors.Is(err, client.ErrFenced) && !errors.Is(err, client.ErrConflict) { // The post may have left.
			err = s.stillWaits(ref)
		}
	}
	if err != nil {
		return nil, err
	}
	return []chain.Receipt{saved}, s.restoreRepeats(math.MaxUint64, []chain.Receipt{saved}, blobs)
}

// stillWaits is the answer to a record or an opening that the pool has let go of, and that may yet be committed.
func (s *server) stillWaits(ref chain.BlobRef) error {
	if at, err := s.standingOf(ref.Namespace); err == nil && ref.Epoch == at.Epoch && ref.Number > at.Next() {
		return client.BehindGap(ref, at.Next())
	}
	return refuse(client.ErrUnavailable, "This node cannot tell now what has become of the post. Post it again, which is safe, here or to another node.")
}

// settle returns the receipt of a record or an opening that is saved, or the refusal of one that cannot be. Both need a quorum's word,
// which it asks for only if the post does not fit the position or is in doubt. It returns a zero receipt for one that is to be posted.
func (s *server) settle(ctx context.Context, ref chain.BlobRef, isInDoubt bool) (saved chain.Receipt, _ error) {
	at, err := s.standingOf(ref.Namespace)
	if err != nil || !isInDoubt && client.RefuseRecord(ref, at.NamespacePosition, at.era, chain.BlobRef{}) == nil {
		return saved, err
	}
	if err := cmp.Or(s.confirmHeaders(ctx), s.mayAnswer(ctx, fromIndex)); err != nil {
		return saved, err
	}
	if at, err = s.orderedStanding(ref.Namespace); err != nil {
		return saved, err
	}
	if ref.IsOpening() {
		if place, found, err := s.Store.NewestOf(ref, at.height); err != nil {
			return saved, err
		} else if found && !s.isGone(place.Height, s.bounds()) {
			if saved, err = s.Store.Receipt(place.Height, place.Index); err != nil || saved.BlobRef == ref {
				return saved, err
			}
		}
		saved = chain.Receipt{}
	} else if ref.Number <= at.Last {
		if saved, err = s.savedRecord(ctx, ref.Namespace, ref.Number); errors.Is(err, client.ErrExpired) {
			saved = chain.Receipt{}
		} else if err != nil {
			return saved, err
		}
	}
	if refusal := client.RefuseRecord(ref, at.NamespacePosition, at.era, saved.BlobRef); refusal != nil {
		return chain.Receipt{}, refusal
	}
	return saved, nil
}

// postOpening is for a client that makes its own, so that it can sign it and send it to several nodes.
func (s *server) postOpening(w http.ResponseWriter, r *http.Request) error {
	mark, err := markOf(r)
	if err != nil {
		return err
	}
	receipts, err := s.post(w, r, len(chain.Hash{}), func(r *http.Request) ([]chain.Blob, error) {
		nonce, err := readBlob(r.Body, int(r.ContentLength))
		if err == nil && nonce.Size() != len(chain.Hash{}) {
			err = refuse(client.ErrInvalid, "The body of an opening is 32 random bytes.")
		}
		return []chain.Blob{nonce.As(chain.BlobRef{Mark: mark})}, err
	})
	if err != nil {
		return err
	}
	return writeJSON(w, s.prove(receipts...)[0])
}

// Open begins with the position that the node has. An opening that replaces an older epoch is refused, which makes the node current.
func (b recordBackend) Open(w http.ResponseWriter, r *http.Request, ns chain.Namespace) (opened client.Position, err error) {
	s := b.s
	read := func(u *upload) ([]chain.Blob, error) {
		u.onlyRepeat = false
		return nil, cmp.Or(u.reserve(0), records.DropBody(u.request.Body))
	}
	err = s.receive(w, r, chain.MaxBlobSize, read, func(u *upload, _ []chain.Blob) error {
		ctx, cancel := context.WithTimeout(u.request.Context(), postTimeout)
		defer cancel()
		for own, tried := chain.Epoch(0), false; ; tried = true {
			at, err := s.standingOf(ns)
			if err != nil || own > 0 && at.Epoch == own {
				opened = client.NewPosition(at.NamespacePosition)
				return err
			}
			if _, err := s.authorize(u.request); err != nil && tried { // An earlier opening may be committed, which a 401 would deny.
				return refuse(client.ErrUnavailable, "Another opening came first, and this request may make no further one. (%v)", err)
			} else if err != nil {
				return err
			}
			var nonce chain.Hash
			rand.Read(nonce[:])
			receipts, err := s.commit(ctx, u.permit, []chain.Blob{chain.NewOpening(at.Epoch, at.era, nonce)})
			if err == nil {
				own = receipts[0].Epoch
			} else if !errors.Is(err, client.ErrFenced) {
				return err
			}
		}
	})
	return opened, err
}
