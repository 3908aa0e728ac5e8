package main

import (
	"cmp"
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
)

// getAsSaved takes bytes that look like a manifest, as any blob's may, and goes by how they were last saved.
func (f *getFlags) getAsSaved(ctx context.Context, cmd *cobra.Command, c *client.Client, data []byte) (err error) {
	commitment := chain.Sum(data)
	if !f.wasLastPlain(ctx, c, data) {
		err = f.getPayload(ctx, cmd, c, commitment)
	} else if _, err = c.PayloadReceipt(ctx, commitment); err == nil || errors.Is(err, client.ErrExpired) {
		return usageErrorf("that commitment names both a payload and a plain blob: add --payload or --blob")
	}
	if !errors.Is(err, client.ErrNotFound) {
		return err
	}
	newest, unknown := c.Receipt(ctx, commitment)
	if unknown != nil || !isPlain(newest, data) {
		return cmp.Or(unknown, err)
	}
	return f.printBlob(cmd, client.Blob{Receipt: newest, Data: data})
}

// wasLastPlain reports whether the newest copy is proved to be no manifest. The proof takes a quorum, and a payload
// must be readable without one. So it is sought only if the first node that answers says so, and not for long.
func (f *getFlags) wasLastPlain(ctx context.Context, c *client.Client, data []byte) bool {
	ctx, cancel := context.WithTimeout(ctx, 2*askTimeout)
	defer cancel()
	claims := make(chan bool, len(f.nodes))
	for _, node := range f.nodes {
		go func() {
			if newest, err := f.node(node).Receipt(ctx, chain.Sum(data)); err == nil || errors.As(err, new(*client.Problem)) {
				claims <- err == nil && isPlain(newest, data)
			}
		}()
	}
	select {
	case isClaimed := <-claims:
		if isClaimed {
			newest, err := c.Receipt(ctx, chain.Sum(data))
			return err == nil && isPlain(newest, data)
		}
	case <-ctx.Done():
	}
	return false
}

func isPlain(r chain.Receipt, data []byte) bool {
	_, err := chain.ManifestAt(r.BlobRef, data)
	return err != nil
}
