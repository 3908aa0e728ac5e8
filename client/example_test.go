package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/api/apitest"
)

// testNetwork stands in for a real one, whose Config would be:
//
//	genesis, err := chain.ParseGenesis(contentsOfGenesisJSON)
//	cfg := client.Config{Genesis: genesis, Nodes: []string{"https://a.example", "https://b.example"}, Token: token}
func testNetwork() (cfg client.Config, stop func()) {
	n := apitest.New(func(p *chain.Params) {
		p.BlockInterval.Duration, p.ClockBound.Duration = 20*time.Millisecond, 10*time.Millisecond
	})
	return client.Config{Genesis: n.Genesis, Nodes: []string{n.Add().URL, n.Add().URL}, HTTP: n.HTTP}, n.Close
}

// A sequencer posts a blob, and anyone reads it back.
func Example() {
	cfg, stop := testNetwork()
	defer stop()
	c, err := client.New(cfg)
	if err != nil {
		log.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()

	receipt, err := c.Post(ctx, "my-rollup", []byte("a frame"))
	if err != nil {
		log.Fatal(err)
	}
	data, err := c.Get(ctx, receipt.Commitment)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("%s, %d bytes\n", data, receipt.Size)

	_, err = c.Get(ctx, chain.Sum([]byte("never posted")))
	fmt.Println(errors.Is(err, client.ErrNotFound))
	// Output:
	// a frame, 7 bytes
	// true
}

// A rollup's node reads all of its blobs, in order, from where it left off.
func ExampleClient_Follow() {
	cfg, stop := testNetwork()
	defer stop()
	c, err := client.New(cfg)
	if err != nil {
		log.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	if _, err := c.PostBatch(ctx, "my-rollup", []byte("first"), []byte("second"), []byte("last")); err != nil {
		log.Fatal(err)
	}

	for blob, err := range c.Follow(ctx, "my-rollup", 1) {
		if err != nil {
			log.Fatal(err)
		}
		fmt.Println(blob.Index, string(blob.Data))
		if string(blob.Data) == "last" {
			break
		}
	}
	// Output:
	// 0 first
	// 1 second
	// 2 last
}
