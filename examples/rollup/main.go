// Rollup is a toy rollup on an ordered namespace: a sequencer, a standby and a full node. docs/streams.md explains it.
//
//	go run ./examples/rollup -genesis genesis.json -key writer.key -nodes URL,URL,URL -namespace my-rollup sequencer
package main

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
)

const blockTime, patience = 100 * time.Millisecond, 3 * time.Second

// rollup is the whole state: each block names the hash of the one before it.
type rollup struct {
	barge  *client.Client
	name   chain.Namespace
	number uint64
	hash   [sha256.Size]byte
}

func (r *rollup) build() []byte {
	return fmt.Appendf(nil, "%x made by process %d at %d", r.hash, os.Getpid(), time.Now().UnixNano())
}

func (r *rollup) apply(block []byte) error {
	if !bytes.HasPrefix(block, fmt.Appendf(nil, "%x ", r.hash)) {
		return fmt.Errorf("block %d does not follow its parent", r.number+1)
	}
	r.number, r.hash = r.number+1, sha256.Sum256(block)
	return nil
}

// follow applies the saved blocks, for as long as goOn says.
func (r *rollup) follow(ctx context.Context, goOn func() bool) error {
	for record, err := range r.barge.Records(ctx, r.name, r.number+1) {
		if err != nil {
			return err
		} else if err := r.apply(record.Data); err != nil {
			return err
		}
		if fmt.Printf("applied %d %x\n", r.number, r.hash); !goOn() {
			break
		}
	}
	return nil
}

// sequence takes over, applies what its predecessor has saved, and makes blocks until it is fenced.
func (r *rollup) sequence(ctx context.Context) error {
	a, err := r.barge.OpenAppender(ctx, r.name)
	if err != nil {
		return err
	}
	defer a.Close()
	if isBehind := func() bool { return r.number+1 < a.Next() }; isBehind() {
		if err := r.follow(ctx, isBehind); err != nil {
			return err
		}
	}
	waits, ctx := errgroup.WithContext(ctx)
	for tick := time.Tick(blockTime); ctx.Err() == nil; <-tick {
		block := r.build()
		if err := r.apply(block); err != nil {
			return err
		}
		ack := a.Append(ctx, block) // The next block does not wait for this one.
		waits.Go(func() error {
			receipt, err := ack.Wait(ctx)
			if err == nil {
				fmt.Printf("saved %d %x\n", receipt.Number, sha256.Sum256(block))
			}
			return err
		})
	}
	return waits.Wait()
}

// standBy follows until no block has come for a while, and then takes over.
func (r *rollup) standBy(ctx context.Context) error {
	following, stop := context.WithCancel(ctx)
	silence := time.AfterFunc(patience, stop)
	err := r.follow(following, func() bool { return silence.Reset(patience) })
	if err != nil && !errors.Is(err, context.Canceled) {
		return err
	}
	return r.sequence(ctx)
}

func main() {
	genesisFile := flag.String("genesis", "genesis.json", "the chain's genesis")
	keyFile := flag.String("key", "", "the writer's key; a full node needs none")
	nodes := flag.String("nodes", "http://127.0.0.1:7001", "URLs, with commas between")
	name := flag.String("namespace", "my-rollup", "an ordered namespace")
	flag.Parse()

	config := client.Config{Genesis: must(chain.ParseGenesis(must(os.ReadFile(*genesisFile)))), Nodes: strings.Split(*nodes, ",")}
	if *keyFile != "" {
		config.Key = new(must(chain.ParsePrivateKey(must(os.ReadFile(*keyFile)))))
	}
	r, ctx := &rollup{barge: must(client.New(config)), name: chain.Namespace(*name)}, context.Background()
	switch flag.Arg(0) {
	case "sequencer":
		log.Fatal(r.sequence(ctx))
	case "standby":
		log.Fatal(r.standBy(ctx))
	case "node":
		log.Fatal(r.follow(ctx, func() bool { return true }))
	}
	log.Fatal("name a role: sequencer, standby or node")
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
