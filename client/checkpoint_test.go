package client_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/api"
	"github.com/barge-chain/barge/internal/node/api/apitest"
)

func startWith(checkpoint string, n *apitest.Network, node *apitest.Node, edit ...func(*client.Config)) (*client.Client, error) {
	cfg := client.Config{Genesis: n.Genesis.Copy(), Checkpoint: checkpoint, Nodes: []string{node.URL}, HTTP: n.HTTP}
	for _, change := range edit {
		change(&cfg)
	}
	return client.New(cfg)
}

func TestAClientKeepsItsNewestCharterForItsNextRun(t *testing.T) {
	file := filepath.Join(t.TempDir(), "checkpoint")
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		node, behind := n.Add(), n.Add()
		slower := must(startWith(file, n, behind))
		n.Amend(chaintest.ReplaceAll("a"))
		behind.CutOff(client.Stalled)
		n.Amend(chaintest.ReplaceAll("b"))
		must(must(startWith(file, n, node)).Post(ctx, "a", []byte("x")))
		must(0, slower.SyncCharters(ctx)) // It has seen no block of the last, and writes later.
		if begun := must(startWith(file, n, node)).Genesis().CharterBegun(); begun.ID != n.ID {
			t.Errorf("before any request, its next run goes by charter %d", begun.Number)
		}

		data := must(os.ReadFile(file))
		data[len(data)-1]++
		for _, damaged := range [][]byte{data, data[:len(data)/2], chain.Checkpoint{}.Append(nil)} {
			must(0, os.WriteFile(file, damaged, 0o600))
			if _, err := startWith(file, n, node); err == nil {
				t.Errorf("it starts with a false checkpoint of %d bytes", len(damaged))
			}
		}
	})
}

func TestOnlyASignedOrderTakesAKeptCharterBack(t *testing.T) {
	for _, told := range []chain.Era{0, 3} {
		file := filepath.Join(t.TempDir(), "checkpoint")
		run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
			node, other := n.Add(), &chaintest.Network{Charter: n.Genesis.Copy().CharterAt(1), Keys: n.Keys, OperatorKey: n.OperatorKey}
			blocks, void := other.Amend(other.Anchor(), chaintest.ReplaceAll("a"))
			void.Block(blocks[len(blocks)-1].Header().Anchor(), "")
			must(0, os.WriteFile(file, void.Checkpoint().Append(nil), 0o600))
			n.Enter(3)
			time.Sleep(3 * time.Second)
			for _, signer := range []chain.PrivateKey{n.Keys[0], n.OperatorKey} {
				c := must(startWith(file, n, node, func(cfg *client.Config) {
					cfg.Era, cfg.HTTP = told, &http.Client{Transport: transport(func(r *http.Request) (*http.Response, error) {
						if r.URL.Path != "/v1/status" {
							return n.HTTP.Transport.RoundTrip(r)
						}
						status := client.Status{Order: n.SignOrder(signer, chain.Order{Era: 3, Hash: n.Genesis.Hash()})}
						return reply(r, http.StatusOK, string(must(json.Marshal(status))))
					})}
				}))
				bounded, cancel := context.WithTimeout(ctx, 20*time.Second)
				_, err := c.Latest(bounded)
				cancel()
				isOrdered, kept := signer.Public() == n.Operator, must(startWith(file, n, node)).Genesis().NewestCharter()
				if (err == nil) != isOrdered || (kept.Number == 0) != isOrdered {
					t.Errorf("told of era %d, with the operator's order %t, it keeps charter %d: %v", told, isOrdered, kept.Number, err)
				}
			}
		})
	}
}

func TestAScanFromTheGenesisCrossesManyChartersWithOnePathForEachRun(t *testing.T) {
	run(t, func(_ context.Context, t *testing.T, n *apitest.Network) {
		ctx, node := t.Context(), n.Add(func(c *api.Config) { c.Archive = true })
		for i := range 20 {
			n.Amend(chaintest.ReplaceAll(fmt.Sprint("n", i)))
		}
		time.Sleep(5 * time.Second)
		var paths atomic.Int32
		c := connectAfresh(n, func(r *http.Request) (*http.Response, error) {
			if path.Base(r.URL.Path) == "headers" {
				paths.Add(1)
			}
			return n.HTTP.Transport.RoundTrip(r)
		}, node)
		if must(c.Block(ctx, n.From)); paths.Load() > 0 {
			t.Error("a block of the charter in force costs a path")
		}
		blocks := n.Blocks()
		for block, err := range c.Blocks(ctx, 1) {
			if err != nil || block.Hash() != blocks[0].Hash() {
				t.Fatalf("at block %d: %v", blocks[0].Header().Height, err)
			} else if blocks = blocks[1:]; len(blocks) == 0 {
				break
			}
		}
		if most := int32(n.From/chain.NearStride) + 1; paths.Load() > most {
			t.Errorf("it asks for %d paths, and %d would do", paths.Load(), most)
		}
	})
}

func TestACheckpointThatCouldNotBeWrittenIsWrittenLater(t *testing.T) {
	file := filepath.Join(t.TempDir(), "late", "checkpoint")
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		node := n.Add()
		c := must(startWith(file, n, node))
		n.Amend(chaintest.ReplaceAll("a"))
		must(c.Post(ctx, "a", []byte("x")))
		must(0, os.Mkdir(filepath.Dir(file), 0o700))
		time.Sleep(time.Second)
		must(c.Post(ctx, "a", []byte("y")))
		if begun := must(startWith(file, n, node)).Genesis().CharterBegun(); begun.ID != n.ID {
			t.Errorf("before any request, its next run goes by charter %d", begun.Number)
		}
	})
}
