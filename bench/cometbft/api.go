package main

import (
	"context"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/node"
	"github.com/cometbft/cometbft/rpc/core"
	"github.com/cometbft/cometbft/types"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
)

// patience is how long a post or a read waits for its blob to be committed here.
const patience = 10 * time.Second

// api is the part of Barge's HTTP API that "barge bench" uses.
type api struct {
	*app
	node      *node.Node
	consensus core.Consensus
}

func (a api) routes(metrics http.Handler) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("POST /v1/namespaces/{ns}/blobs", a.post)
	mux.HandleFunc("GET /v1/blobs/{commitment}", a.get)
	mux.HandleFunc("GET /v1/events", a.events)
	mux.HandleFunc("GET /v1/status", a.status)
	mux.HandleFunc("GET /readyz", a.ready)
	mux.Handle("GET /metrics", metrics)
	return mux
}

func refuse(w http.ResponseWriter, code client.Code, why error) {
	w.WriteHeader(code.Status())
	_ = json.NewEncoder(w).Encode(client.Problem{Status: code.Status(), Code: code, Detail: why.Error()})
}

func (a api) post(w http.ResponseWriter, r *http.Request) {
	ns := chain.Namespace(r.PathValue("ns"))
	data, err := io.ReadAll(io.LimitReader(r.Body, chain.MaxBlobSize+1))
	blob, errBlob := chain.NewBlob(data)
	if err := errors.Join(err, errBlob, ns.Validate()); err != nil {
		refuse(w, client.ErrInvalid, err)
		return
	}
	err = a.node.Mempool().CheckTx(encodeTx(ns, data), nil, mempool.TxInfo{})
	if err != nil && !errors.Is(err, mempool.ErrTxInCache) {
		refuse(w, client.ErrOverloaded, err)
		return
	}
	ctx, cancel := context.WithTimeout(r.Context(), patience)
	defer cancel()
	if receipt, ok := a.awaitReceipt(ctx, blob.Commitment()); ok {
		_ = json.NewEncoder(w).Encode(receipt)
	} else {
		refuse(w, client.ErrPending, ctx.Err())
	}
}

// get never says that there is no such blob, since a CometBFT node cannot know that it is current.
func (a api) get(w http.ResponseWriter, r *http.Request) {
	commitment, err := chain.ParseHash(r.PathValue("commitment"))
	if err != nil {
		refuse(w, client.ErrInvalid, err)
		return
	}
	ctx, cancel := context.WithTimeout(r.Context(), patience)
	defer cancel()
	receipt, ok := a.awaitReceipt(ctx, commitment)
	if !ok {
		refuse(w, client.ErrUnavailable, ctx.Err())
		return
	}
	block, _ := a.awaitBlock(ctx, receipt.Height)
	w.Header().Set("Content-Length", strconv.Itoa(receipt.Size))
	const partSize = int(types.BlockPartSizeBytes)
	end := a.blobEnd(block, receipt.Index)
	for at := end - receipt.Size; at < end; {
		part := a.node.BlockStore().LoadBlockPart(int64(block.Height), at/partSize).Bytes[at%partSize:]
		part = part[:min(len(part), end-at)]
		_, _ = w.Write(part)
		at += len(part)
	}
}

// blobEnd finds where a blob ends in its block's protobuf, which begins with the
// header and then the transactions. Decoding the whole block for each read would be unfair.
func (a api) blobEnd(b client.Block, index int) int {
	field := func(size int) int { return 1 + len(binary.AppendUvarint(nil, uint64(size))) + size }
	var all, after int
	for i, blob := range b.Blobs {
		size := field(1 + len(blob.Namespace) + blob.Size)
		if all += size; i > index {
			after += size
		}
	}
	header := a.node.BlockStore().LoadBlockMeta(int64(b.Height)).Header
	return field(header.ToProto().Size()) + field(all) - after
}

func (a api) events(w http.ResponseWriter, r *http.Request) {
	next, _ := strconv.ParseUint(r.FormValue("from"), 10, 63)
	if next == 0 {
		next = a.height() + 1
	}
	for ; ; next++ {
		block, ok := a.awaitBlock(r.Context(), next)
		if !ok {
			return
		}
		if commit := a.node.BlockStore().LoadSeenCommit(int64(next)); commit != nil {
			block.Certificate.Round = int(commit.Round)
		}
		data, _ := json.Marshal(block) // It has nothing that could fail.
		fmt.Fprintf(w, "data: %s\n\n", data)
		if http.NewResponseController(w).Flush() != nil {
			return
		}
	}
}

func (a api) status(w http.ResponseWriter, _ *http.Request) {
	var round struct{ Proposer struct{ Address string } }
	text, err := a.consensus.GetRoundStateSimpleJSON()
	if err := errors.Join(err, json.Unmarshal(text, &round)); err != nil {
		refuse(w, client.ErrUnavailable, err)
		return
	}
	address, _ := hex.DecodeString(round.Proposer.Address)
	_ = json.NewEncoder(w).Encode(client.Status{Name: a.node.Config().Moniker, Height: a.height(), Proposer: a.names[string(address)]})
}

// ready waits out the first blocks, which come before the schedule is set.
func (a api) ready(w http.ResponseWriter, _ *http.Request) {
	if a.node.ConsensusReactor().WaitSync() || a.height() < 3 {
		refuse(w, client.ErrUnavailable, errors.New("catching up"))
	}
}
