package proxy

import (
	"context"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/monotonic"
	"github.com/barge-chain/barge/internal/node/api"
	"github.com/barge-chain/barge/internal/node/api/fair"
)

const (
	// answerBytes is what the reads that hold no whole frame have together.
	answerBytes = 32 << 20
	// roomPoll is the pause between tries for a part of that.
	roomPoll = 50 * time.Millisecond
)

// Read has all the blobs before it gives any, so that a failure is a refusal and not a broken answer. If the
// memory for that is taken, it holds a few at a time, as a node does. So slow readers make nobody wait.
func (b backend) Read(ctx context.Context, blobs []chain.Receipt, use func(int, []byte) error) error {
	room := sizeOf(blobs)
	if release := b.wholeFrames.tryTake(room); release != nil {
		defer release()
	} else {
		claim, count := b.claimAnswer(ctx, min((room-1)/chain.MaxBlobSize+1, firstReads))
		if claim == nil {
			return errNoMemory
		}
		defer claim.Release()
		room = count * chain.MaxBlobSize
	}
	for first, atOnce := 0, 0; first < len(blobs); first += atOnce {
		atOnce = fitting(blobs[first:], room)
		data := make([][]byte, atOnce)
		err := paced(ctx, len(data), func(ctx context.Context, i int) (err error) {
			data[i], err = b.blob(ctx, blobs[first+i])
			return err
		})
		for i := 0; i < len(data) && err == nil; i++ {
			err = use(first+i, data[i])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// sizeOf counts at least a full blob, for the buffers that any request needs.
func sizeOf(blobs []chain.Receipt) (size int) {
	for _, blob := range blobs {
		size += blob.Size
	}
	return max(size, chain.MaxBlobSize)
}

// fitting returns how many of the first blobs fit into some room, and at least one.
func fitting(blobs []chain.Receipt, room int) int {
	for i, blob := range blobs {
		if room -= blob.Size; room < 0 {
			return max(i, 1)
		}
	}
	return len(blobs)
}

// claimAnswer returns room for as many blobs as are wanted while half of all room is free, and otherwise for one. It returns nil if there is none in time.
func (p *Proxy) claimAnswer(ctx context.Context, wanted int) (_ *fair.Claim, blobs int) {
	payer, evict := api.Payer(ctx)
	if !p.answers.Admits(payer, wanted*chain.MaxBlobSize+answerBytes/2) {
		wanted = 1
	}
	for began := time.Now(); ctx.Err() == nil && time.Since(began) < roomTimeout; monotonic.Sleep(ctx, roomPoll) {
		if claim := p.answers.Take(payer, wanted*chain.MaxBlobSize, evict); claim != nil {
			return claim, wanted
		}
	}
	return nil, 0
}
