package catchup

import (
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// Sizes. What a Syncer holds and has asked for stays near windowBytes, and one
// batch on its way to the disk comes on top.
const (
	replyBytes       = 1280 << 10                  // a reply ends with the block or header that reaches this
	frameBytes       = wire.MaxSyncBytes * 15 / 16 // only a lone block may pass this; sizes here are estimates
	maxBlocks        = wire.MaxSyncBlocks          // in a reply
	maxHeaders       = wire.MaxSyncHeaders         // in a reply
	overshoot        = 16                          // heights asked for beyond a peer's claim
	windowBytes      = 12 << 20
	largeWindowBytes = 128 << 20 // takes its place for blocks that come by rows, or the next block if that is larger
	largeAhead       = 12        // blocks of those, if they are smaller
	batchBytes       = 4 << 20   // of headers, handed to the store in one Step, which blocks the caller
	commitBytes      = 64 << 20  // of blocks. A commit takes three fsyncs, so this keeps up with 30 MB/s while each takes up to 0.7 s.

	// The pipeline deepens while replies are prompt, so it fills a fast link and
	// does not bury live traffic on a slow one.
	minDepth, maxDepth = 2, 12
	peerDepth          = 3 // requests under way to one peer; twice as many for rows, so that a few far peers can fill a fast link

	maxRepairs   = 4096 // single blocks, beyond which the oldest is left for the scrub to find again
	backlogDepth = 4    // requests under way for blocks that no peer need have
)

// transit is what a row or block larger than a usual reply adds to the waits of sync: the rest of it at 100 Mbit/s.
// To ask again for what is still under way would only take the link from it.
func transit(blockBytes int) time.Duration {
	return time.Duration(max(0, blockBytes-replyBytes)) * timing.PerByte
}

// headerSize and blockSize estimate bytes, on the wire and in memory alike. The
// asker and the server must agree on them, to agree on when a reply is full.
func headerSize(blobs int) int { return 200 + 72*blobs }

func outlineSize(o chain.Outline) int {
	return headerSize(o.Count()+o.Skips.Len()) + 72*max(0, len(o.Rows)-1)
}

// blockSize goes by the header, so it is the same for a block that comes bare.
func blockSize(b wire.Block) int {
	h := b.Proof.Header
	return outlineSize(h.Outline()) + len(b.Proof.Certificate.Signatures)*len(chain.Signature{}) + chain.SizeOf(h.Blobs)
}

// isLarge reports whether a block's blobs are sent only by rows.
func isLarge(h *chain.Header) bool { return chain.SizeOf(h.Blobs) > replyBytes }

func isBare(b wire.Block) bool { return len(b.Blobs) == 0 && isLarge(b.Proof.Header) }
