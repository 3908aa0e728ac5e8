package main

import (
	"context"
	"sync"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/types"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/trace"
	"github.com/barge-chain/barge/internal/protocol/replica"
)

// creditIntervals is how far the schedule may trail block time, as in Barge.
const creditIntervals = 10

// app indexes the committed blobs, in memory only: after a restart CometBFT replays the blocks.
type app struct {
	abci.BaseApplication
	genesis *chain.Genesis
	timing  *config.ConsensusConfig
	names   map[string]string // of validators, by address
	trace   trace.Ring

	mu       sync.Mutex
	blocks   []client.Block // from height 1
	receipts map[chain.Hash]chain.Receipt
	grown    chan struct{} // closed and replaced with each block
}

func newApp(g *chain.Genesis, timing *config.ConsensusConfig) *app {
	a := &app{
		genesis: g, timing: timing, names: map[string]string{},
		receipts: map[chain.Hash]chain.Receipt{}, grown: make(chan struct{}),
	}
	for _, v := range g.Validators {
		a.names[string(ed25519.PubKey(v.Key[:]).Address())] = v.Name
	}
	return a
}

// A transaction is: length u8 | namespace | blob.
func encodeTx(ns chain.Namespace, data []byte) types.Tx {
	return append(append([]byte{byte(len(ns))}, ns...), data...)
}

func decodeTx(tx []byte) (chain.Namespace, []byte) {
	return chain.Namespace(tx[1 : 1+tx[0]]), tx[1+tx[0]:]
}

func (*app) CheckTx(context.Context, *abci.RequestCheckTx) (*abci.ResponseCheckTx, error) {
	return &abci.ResponseCheckTx{GasWanted: 1}, nil
}

func (a *app) PrepareProposal(_ context.Context, req *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
	a.trace.Add(replica.Sealed.String(), uint64(req.Height), 0, chain.Hash{})
	return &abci.ResponsePrepareProposal{Txs: req.Txs}, nil
}

// FinalizeBlock is called once the block is durable, which is the first moment to say "saved".
func (a *app) FinalizeBlock(ctx context.Context, req *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	b := client.Block{
		Height: uint64(req.Height), Hash: chain.Hash(req.Hash), Time: chain.TimeOf(req.Time),
		Proposer: a.names[string(req.ProposerAddress)],
	}
	for i, tx := range req.Txs {
		ns, data := decodeTx(tx)
		b.Blobs = append(b.Blobs, client.Entry{Index: i, BlobRef: chain.BlobRef{Namespace: ns, Commitment: chain.Sum(data), Size: len(data)}})
	}
	slot := a.add(b)
	a.trace.Add(replica.Committed.String(), b.Height, 0, b.Hash)
	// A fixed timeout_commit would drift with the time that consensus takes. Aim at
	// the next tick instead, as later versions let an application do with next_block_delay.
	a.timing.TimeoutCommit = max(time.Until(slot.Add(a.genesis.BlockInterval.Duration).Std()), 0)
	return a.BaseApplication.FinalizeBlock(ctx, req)
}

// add links a block to the chain, and returns its place in the schedule.
func (a *app) add(b client.Block) chain.Time {
	a.mu.Lock()
	defer a.mu.Unlock()
	interval := a.genesis.BlockInterval.Duration
	b.Slot = b.Time
	if len(a.blocks) > 0 {
		parent := a.blocks[len(a.blocks)-1]
		b.ParentHash = parent.Hash
		if b.Height > 2 { // The first block has the time of the genesis.
			b.Slot = parent.Slot.Add(interval)
			b.Slot = b.Slot.Add(max(b.Time.Sub(b.Slot)-creditIntervals*interval, 0).Truncate(interval))
		}
	}
	a.blocks = append(a.blocks, b)
	for _, blob := range b.Blobs {
		a.receipts[blob.Commitment] = chain.Receipt{
			Height: b.Height, Index: blob.Index, BlobRef: blob.BlobRef,
			BlockHash: b.Hash, ExpiresAt: b.Time.Add(a.genesis.Retention.Duration),
		}
	}
	close(a.grown)
	a.grown = make(chan struct{})
	return b.Slot
}

func (a *app) height() uint64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	return uint64(len(a.blocks))
}

func (a *app) awaitReceipt(ctx context.Context, commitment chain.Hash) (r chain.Receipt, ok bool) {
	a.await(ctx, func() bool { r, ok = a.receipts[commitment]; return ok })
	return r, ok
}

func (a *app) awaitBlock(ctx context.Context, height uint64) (b client.Block, ok bool) {
	a.await(ctx, func() bool {
		if ok = height <= uint64(len(a.blocks)); ok {
			b = a.blocks[height-1]
		}
		return ok
	})
	return b, ok
}

// await calls done under the lock, now and after each block, until it returns true or ctx ends.
func (a *app) await(ctx context.Context, done func() bool) {
	for {
		a.mu.Lock()
		finished, grown := done(), a.grown
		a.mu.Unlock()
		if finished {
			return
		}
		select {
		case <-grown:
		case <-ctx.Done():
			return
		}
	}
}
