package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/barge-chain/barge/chain"
)

// CutRecord is a record as it is posted. The same number and bytes always give the same blobs, whoever cuts them.
type CutRecord struct {
	// Blob is the record, or the manifest of one that is larger than a blob. It has the epoch and the number as its mark.
	Blob chain.Blob
	// Payload is zero for a record of one blob.
	Payload chain.Payload
}

// NewCutRecord takes ownership of the pieces that [chain.CutBytes] gave.
func NewCutRecord(ns chain.Namespace, epoch chain.Epoch, number uint64, pieces [][]byte) CutRecord {
	if len(pieces) == 1 {
		blob, _ := chain.NewBlob(pieces[0]) // A piece fits.
		return CutRecord{Blob: blob.AsRecord(epoch, number)}
	}
	payload := chain.NewRecordPayload(number, pieces)
	return CutRecord{payload.ManifestIn(ns).Blob().AsRecord(epoch, number), payload}
}

// IsPayload reports whether the record is larger than a blob.
func (r CutRecord) IsPayload() bool { return len(r.Payload.Pieces) > 0 }

// cutBytes copies data into pieces.
func cutBytes(data []byte) (pieces [][]byte, _ error) {
	for piece, err := range chain.CutBytes(bytes.NewReader(data), len(data)) {
		if errors.Is(err, chain.ErrPayloadTooLarge) {
			return nil, fmt.Errorf("%w: %w", ErrTooLarge, err)
		} else if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
		}
		pieces = append(pieces, piece)
	}
	return pieces, nil
}

// isRuledOut reports whether an error says that a record is not saved, and never will be.
func isRuledOut(err error) bool { return errors.Is(err, ErrFenced) || errors.Is(err, ErrConflict) }

// MaxAhead is how far a record's number may be beyond the last that is saved.
const MaxAhead = 1 << 14

// RefuseRecord returns the answer to a record at a current position in an era, or nil if it may be committed or wait for that.
// If its number is saved already, saved is the reference of that record, or zero if that has expired. Nil then means that the post repeats it.
func RefuseRecord(ref chain.BlobRef, at chain.NamespacePosition, era chain.Era, saved chain.BlobRef) *Problem {
	hasExpired := ref.IsRecord() && ref.Number <= at.Last && !saved.IsRecord()
	switch _, never := at.Judge(ref.Mark, era); {
	case saved.IsRecord() && saved.IsSameRecord(ref):
		return nil
	case ref.IsOpening() && never != nil:
		return newProblem(ErrFenced, "Another opening or a rollback has ended epoch %d of %s. Make a new opening that replaces epoch %d.", ref.Replaces, ref.Namespace, at.Epoch)
	case ref.IsOpening() && (ref.Replaces != at.Epoch || ref.Epoch != at.Epoch.Next(era)):
		return newProblem(ErrInvalid, "An opening of %s must replace epoch %d with epoch %d.", ref.Namespace, at.Epoch, at.Epoch.Next(era))
	case ref.IsOpening():
		return nil
	case errors.Is(never, chain.ErrFenced) && hasExpired: // To call it fenced would say that it was never saved.
		return newProblem(ErrExpired, "Record %d of %s was saved, and has expired, so nobody can tell whether it had these bytes. Epoch %d is over.", ref.Number, ref.Namespace, ref.Epoch)
	case errors.Is(never, chain.ErrFenced):
		return newProblem(ErrFenced, "A later appender or a rollback has ended epoch %d of %s, and this record is not saved. To take over again, open a new epoch and go on at its next number.", ref.Epoch, ref.Namespace)
	case ref.Epoch > at.Epoch:
		return newProblem(ErrInvalid, "Epoch %d of %s has not been opened: the last is %d. Give the epoch that your opening returned.", ref.Epoch, ref.Namespace, at.Epoch)
	case hasExpired:
		return newProblem(ErrExpired, "Record %d of %s was saved, and has expired. The next number is %d.", ref.Number, ref.Namespace, at.Next())
	case never != nil:
		return newProblem(ErrConflict, "Record %d of %s is saved with other bytes. The next number is %d.", ref.Number, ref.Namespace, at.Next())
	case ref.Number-at.Last > MaxAhead:
		return newProblem(ErrInvalid, "The next number of %s is %d, and a record may be less than %d beyond it. Record %d is not saved.", ref.Namespace, at.Next(), MaxAhead, ref.Number)
	}
	return nil
}

// BehindGap returns the answer to a record that has waited in vain for an earlier one.
func BehindGap(ref chain.BlobRef, missing uint64) *Problem {
	p := newProblem(ErrPending, "Record %d of %s cannot be committed before record %d, which is missing. Post that, and then this one again.", ref.Number, ref.Namespace, missing)
	p.Missing = missing
	return p
}

// PostRecord saves up to [chain.MaxPayloadSize] bytes as the record with a number, in an epoch from [Client.OpenEpoch]. Calls may run side by side and in any order.
// A saved record's repeat gets its receipt, at any epoch. Most programs want an [Appender], which numbers the records and repeats their posts.
//
// [ErrFenced] and [ErrConflict] are proved by a block: the record is not saved, and never will be. If an earlier number
// stays missing for some seconds, the error is [ErrPending] with [Problem.Missing]. Other errors are as for [Client.Post].
func (c *Client) PostRecord(ctx context.Context, ns chain.Namespace, epoch chain.Epoch, number uint64, data []byte) (RecordReceipt, error) {
	pieces, err := cutBytes(data)
	if err != nil {
		return RecordReceipt{}, err
	}
	return c.PostCutRecord(ctx, ns, NewCutRecord(ns, epoch, number, pieces))
}

// PostCutRecord is [Client.PostRecord] for a caller that has cut the bytes as they arrived.
func (c *Client) PostCutRecord(ctx context.Context, ns chain.Namespace, r CutRecord) (none RecordReceipt, _ error) {
	ref := r.Blob.Ref(ns)
	if _, err := describe(ns, nil); err != nil {
		return none, err
	} else if ref.Epoch == 0 || ref.Number == 0 {
		return none, fmt.Errorf("%w: epochs and numbers start at 1", ErrInvalid)
	}
	// Nothing is signed or uploaded for a place that is known to be wrong, or not known to be right.
	era := c.Era()
	if RefuseRecord(ref, c.positions.of(ns, era), era, chain.BlobRef{}) != nil {
		if receipt, isSettled, err := c.settleRecord(ctx, ref); isSettled || err != nil {
			return receipt, err
		}
	}
	if err := c.checkCarries(ctx, r.Payload); err != nil {
		return none, err
	}
	var confirmed eras
	receipt, own, err := c.feederFor(ns, &confirmed).PostRecord(context.WithValue(ctx, erasKey{}, &confirmed), r)
	if err != nil {
		return none, err
	}
	c.positions.learn(ns, era, chain.NamespacePosition{Epoch: own.Epoch, Last: own.Number})
	return receipt, nil
}

// settleRecord gives a record its receipt or its refusal, if the current position decides that.
func (c *Client) settleRecord(ctx context.Context, ref chain.BlobRef) (receipt RecordReceipt, isSettled bool, _ error) {
	at, err := c.currentPosition(ctx, ref.Namespace)
	if err != nil {
		return receipt, false, err
	}
	saved, refusal, err := c.judgeRecord(ctx, ref, at)
	if err != nil {
		return receipt, false, err
	} else if refusal != nil {
		return receipt, true, refusal
	} else if receipt = RecordReceipt(saved.own); saved.own.Manifest {
		_, receipt, err = c.manifestOf(ctx, saved.block.Certified, saved.own, []Section{saved.block})
	}
	return receipt, saved.isSaved, err
}

// judgeRecord is [RefuseRecord] at a position that is proved. It looks up the record that has the number, if there is one.
func (c *Client) judgeRecord(ctx context.Context, ref chain.BlobRef, at standingAt) (saved foundRecord, _ *Problem, err error) {
	if ref.IsRecord() && ref.Number <= at.Last {
		if saved, err = c.findRecord(ctx, ref.Namespace, ref.Number); err == nil && !saved.isSaved {
			return saved, nil, fmt.Errorf("%w: the operator has just given record %d up", ErrUnavailable, ref.Number)
		} else if err != nil && !errors.Is(err, ErrExpired) {
			return saved, nil, err
		}
	}
	return saved, RefuseRecord(ref, at.NamespacePosition, eraOf(at.block), saved.own.BlobRef), nil
}

// proved is the cause that ends a post's context once a block has borne a node's refusal out.
type proved struct{ error }

func (p proved) Unwrap() error { return p.error }

// fillsGapsKey is in the context of a record whose sender is posting all the earlier ones.
type fillsGapsKey struct{}

// checkRefusal takes the failure of an attempt at a record or an opening. One node that can prove its refusal ends the call, and no number of nodes that cannot.
func (c *Client) checkRefusal(ctx context.Context, n Node, ref chain.BlobRef, failure error, prove context.CancelCauseFunc) error {
	if p, ok := errors.AsType[*Problem](failure); ok && p.Missing > 0 && ctx.Value(fillsGapsKey{}) == nil {
		if at, err := c.currentPosition(ctx, ref.Namespace); err == nil && at.Epoch == ref.Epoch && at.Next() == p.Missing && p.Missing < ref.Number {
			prove(proved{BehindGap(ref, p.Missing)})
		}
	}
	isExpiry := ref.IsRecord() && errors.Is(failure, ErrExpired)
	if !isRuledOut(failure) && !isExpiry {
		return failure
	}
	at, err := c.positionFrom(ctx, n, ref.Namespace, 0)
	var refusal *Problem
	if err == nil {
		_, refusal, err = c.judgeRecord(ctx, ref, at)
	}
	if err != nil {
		return fmt.Errorf("cannot prove its refusal (%v): %v", failure, err)
	} else if refusal != nil && (isRuledOut(refusal) || refusal.Code == ErrExpired) {
		prove(proved{refusal})
	}
	return fmt.Errorf("block %d does not bear out its refusal: %v", at.block.Header().Height, failure)
}
