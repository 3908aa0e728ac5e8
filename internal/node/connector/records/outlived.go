package records

import (
	"context"
	"errors"
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/connector"
	"github.com/barge-chain/barge/internal/node/reply"
)

// A payload ends with its oldest piece, which can be long before its manifest does: after a raise of the retention, or at a host
// that began in between. A stream from the host's first height begins after such payloads, and any other ends at one, and says so.

// findExpired reports for each of some receipts whether it is the manifest of a payload that has expired, by some test.
func (s server) findExpired(ctx context.Context, receipts []chain.Receipt, test func(context.Context, connector.Frame) bool) (isExpired []bool) {
	check := func(i int) (bool, error) {
		if !receipts[i].Manifest {
			return false, nil
		}
		frame, err := s.frameOf(ctx, receipts[i])
		return err == nil && test(ctx, frame), nil // The read reports any failure.
	}
	for found := range connector.Ahead(s.Host, len(receipts), check) {
		isExpired = append(isExpired, found)
	}
	return isExpired
}

// withoutExpired is for the first receipts of a stream. A log begins after the last such payload, so that it has no hole.
func (s server) withoutExpired(ctx context.Context, receipts []chain.Receipt) (kept []chain.Receipt) {
	for i, isExpired := range s.findExpired(ctx, receipts, s.log.BeginsEarlier) {
		if !isExpired {
			kept = append(kept, receipts[i])
		} else if receipts[i].IsRecord() {
			kept = nil
		}
	}
	return kept
}

// sendUntilExpired is [stream.send], with an error that says where to go on if it has met such a payload.
func (t *stream) sendUntilExpired(ctx context.Context, receipts []chain.Receipt) error {
	err := t.send(ctx, receipts)
	if !mayHaveExpired(err) || t.event != nil && t.event.data != nil {
		return err
	}
	left := slices.DeleteFunc(slices.Clone(receipts), t.hasSent)
	i := slices.Index(t.findExpired(ctx, left, t.log.HasExpired), true)
	if i < 0 {
		return err
	} else if err := t.send(ctx, left[:i]); err != nil { // A distant host reads several together.
		return err
	}
	return refuseExpired(left[i], err)
}

// mayHaveExpired takes the failure of a read. A proxy's reads never say that anything has expired.
func mayHaveExpired(err error) bool {
	return errors.Is(err, client.ErrExpired) || errors.Is(err, client.ErrUnavailable)
}

// refuseExpired takes a manifest, and the failure of its payload's read.
func refuseExpired(r chain.Receipt, failure error) error {
	p, isRefusal := errors.AsType[*client.Problem](failure)
	switch {
	case isRefusal && p.Code == client.ErrExpired && p.Height >= r.Height: // The manifest has expired too.
		return failure
	case r.IsRecord():
		return reply.Refuse(client.ErrExpired, "Record %d has expired with its oldest piece. Only an archive may still have it. The next number is %d.", r.Number, r.Number+1)
	}
	return reply.Refuse(client.ErrExpired, "The payload %s has expired with its oldest piece. Only an archive may still have it. To go on without it, resume with the id %s.", r.Commitment, placeOf(r))
}

func (t *stream) hasSent(r chain.Receipt) bool {
	return r.Height < t.at.anchor.Height || t.passesOver(r)
}

func placeOf(r chain.Receipt) place {
	return place{anchor: chain.Ancestor{Height: r.Height, Hash: r.BlockHash}, index: r.Index, number: r.Number}
}
