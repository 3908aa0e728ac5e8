package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"strconv"
	"strings"

	"github.com/barge-chain/barge/chain"
)

// MaxSeveral is how many blobs one read can have.
const MaxSeveral = 512

// Several cuts some blobs of one block into runs that [Client.GetSeveral] takes.
func Several(blobs []chain.Entry) iter.Seq[[]chain.Entry] {
	return func(yield func([]chain.Entry) bool) {
		for rest := blobs; len(rest) > 0; {
			count, size := 1, rest[0].Size
			for ; count < min(len(rest), MaxSeveral) && size+rest[count].Size <= chain.MaxBlobSize; count++ {
				size += rest[count].Size
			}
			if !yield(rest[:count]) {
				return
			}
			rest = rest[count:]
		}
	}
}

// GetSeveral is [Client.Get] for small blobs of the block at a height. A node counts it as one read. Nodes of earlier releases refuse it.
// The first refusal ends the call, and is only that node's word. Get the blobs one by one then.
func (c *Client) GetSeveral(ctx context.Context, height uint64, blobs []chain.Entry) (map[chain.Hash][]byte, error) {
	type answer struct {
		found   map[chain.Hash][]byte
		refusal error
	}
	a, err := ask(ctx, c, c.readTimeout(), func(ctx context.Context, n Node) (answer, error) {
		found, err := n.several(ctx, height, blobs)
		if isFinal(err) { // To hear all nodes would cost each call a wait for a frozen one.
			return answer{refusal: fmt.Errorf("a node does not give these blobs together: %v", err)}, nil
		}
		return answer{found: found}, err
	})
	return a.found, cmp.Or(err, a.refusal)
}

// several checks the bytes against the commitments.
func (n Node) several(ctx context.Context, height uint64, blobs []chain.Entry) (map[chain.Hash][]byte, error) {
	var indexes []string
	for _, blob := range blobs {
		indexes = append(indexes, strconv.Itoa(blob.Index))
	}
	rest, err := readAll(n.get(ctx, fmt.Sprintf("/v1/blobs/of/block/%d?indexes=%s", height, strings.Join(indexes, ","))))
	if err != nil {
		return nil, err
	}
	found := make(map[chain.Hash][]byte, len(blobs))
	for _, blob := range blobs {
		if blob.Size < 0 || len(rest) < blob.Size || chain.Sum(rest[:blob.Size]) != blob.Commitment {
			return nil, errors.New("the bytes do not match the commitments")
		}
		found[blob.Commitment], rest = rest[:blob.Size:blob.Size], rest[blob.Size:]
	}
	return found, nil
}
