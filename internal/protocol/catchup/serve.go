package catchup

import (
	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/storage/store"
)

// Ledger is what [Serve] reads from. A [store.Store] is one.
type Ledger interface {
	Bounds() store.Bounds
	Header(height uint64) (*chain.Header, error)
	Proof(height uint64) (chain.Proof, error)
	Blobs(height uint64) ([]chain.Blob, error)
}

// Serve answers a request. It stops short at whatever it cannot read, so the
// asker turns to another peer. It may run on any goroutine.
func Serve(ledger Ledger, req *wire.SyncRequest) *wire.SyncReply {
	reply := &wire.SyncReply{ID: req.ID}
	if req.HeadersOnly {
		reply.Headers = readHeaders(ledger, req.From, req.Count)
	} else {
		reply.Blocks = readBlocks(ledger, req.From, req.Count)
	}
	// Looking at the bounds after the read leaves no gap for the pruner to fall into.
	bounds := ledger.Bounds()
	reply.Height = bounds.Tip.Height
	if !req.HeadersOnly && len(reply.Blocks) == 0 && req.From > 0 && req.From < bounds.Kept {
		reply.Pruned, reply.Blocks = true, readBlocks(ledger, bounds.Earliest, maxBlocks)
	}
	if req.WantTip || reply.Pruned {
		if tip, err := ledger.Proof(reply.Height); err == nil {
			reply.Tip = &tip
		}
	}
	return reply
}

func readHeaders(ledger Ledger, from uint64, count int) (headers []*chain.Header) {
	for bytes := 0; len(headers) < min(count, maxHeaders) && bytes < replyBytes; from++ {
		h, err := ledger.Header(from)
		if err != nil {
			break
		}
		headers, bytes = append(headers, h), bytes+headerSize(len(h.Blobs))
	}
	return headers
}

func readBlocks(ledger Ledger, from uint64, count int) (blocks []wire.Block) {
	for bytes := 0; len(blocks) < min(count, maxBlocks) && bytes < replyBytes; from++ {
		b, err := readBlock(ledger, from)
		if err != nil || bytes > 0 && bytes+blockSize(b) > frameBytes {
			break
		}
		blocks, bytes = append(blocks, b), bytes+blockSize(b)
	}
	return blocks
}

func readBlock(ledger Ledger, height uint64) (wire.Block, error) {
	proof, err := ledger.Proof(height)
	if err != nil {
		return wire.Block{}, err
	}
	blobs, err := ledger.Blobs(height)
	return wire.Block{Proof: proof, Blobs: blobs}, err
}
