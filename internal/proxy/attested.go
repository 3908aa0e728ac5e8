package proxy

import (
	"context"
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/reply"
)

func (s section) Era() (chain.Era, bool) { return s.Certificate().Era, !s.IsIndirect() }

func (b backend) Confirm(ctx context.Context) (chain.Proof, error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	last, err := b.client.Testified(ctx)
	if err != nil {
		return chain.Proof{}, reply.Refuse(client.ErrUnavailable, "No node has shown this proxy a quorum's word of how far the chain is. Ask again.")
	}
	return last.Proof(), nil
}

func (b backend) Prove(ctx context.Context, height uint64, blob chain.BlobRef) (proof chain.BlobProof, _ error) {
	ctx, cancel := context.WithTimeout(ctx, 2*readTimeout)
	defer cancel()
	s, err := b.client.Section(ctx, blob.Namespace, height)
	if i := slices.IndexFunc(s.Proof.Blobs, func(e chain.Entry) bool { return e.BlobRef == blob }); i >= 0 {
		proof, err = b.client.Prove(ctx, chain.Receipt{Height: height, Index: s.Proof.Blobs[i].Index, BlobRef: blob})
	} else if err == nil {
		err = client.ErrGivenUp
	}
	if err != nil {
		b.warn("a proof has failed", err)
		return proof, reply.Refuse(client.ErrUnavailable, "No node has given this proxy the attestation of block %d. Ask again, which is safe.", height)
	}
	return proof, nil
}
