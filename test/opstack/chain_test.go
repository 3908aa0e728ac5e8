package opstack

import (
	"context"
	"fmt"
	"math/big"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/ethclient"

	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/test/harness"
)

// opChain is an L1, a sequencer and a batcher, on a Barge network.
type opChain struct {
	*harness.Network
	t         *testing.T
	dir       string
	guide     guide
	parts     devnet.Fleet // none of which may exit
	l1        geth
	sequencer geth
	batcher   *devnet.Process
	sent      atomic.Uint64 // transactions
}

type geth struct {
	*ethclient.Client
	name, url, engine string
}

func local(port int) string { return fmt.Sprint("http://127.0.0.1:", port) }

// startChain has the sequencer and the batcher use one proxy.
func startChain(t *testing.T, n *harness.Network, proxy *devnet.Process, batcherFlags ...string) *opChain {
	c := &opChain{Network: n, t: t, dir: t.TempDir(), guide: readGuide(t)}
	c.writeGenesis(c.guide.altDA())
	c.l1 = c.startGeth("l1", "l1", "l1.json")
	var rollupURL string
	c.sequencer, rollupURL = c.startNode("sequencer", proxy, "--sequencer.enabled", "--sequencer.l1-confs=1")
	c.batcher = c.startPart("op-batcher", "batcher", append(append(c.guide.flags("op-batcher", proxy.API), batcherFlags...),
		"--l1-eth-rpc="+c.l1.url, "--l2-eth-rpc="+c.sequencer.url, "--rollup-rpc="+rollupURL, fmt.Sprintf("--private-key=%x", crypto.FromECDSA(batcherKey)),
		"--rpc.addr=127.0.0.1", fmt.Sprint("--rpc.port=", harness.Ports(t, 1)),
		// These only suit an L1 with a block every two seconds.
		"--poll-interval=1s", "--num-confirmations=1", "--txmgr.receipt-query-interval=500ms", "--max-channel-duration=2", "--max-pending-tx=10")...)
	return c
}

func (c *opChain) startPart(part, name string, args ...string) *devnet.Process {
	self, err := os.Executable()
	c.Must(err)
	p := harness.Program(c.t, name, append([]string{self}, args...)...)
	p.Env, c.parts = []string{partVariable + "=" + part}, append(c.parts, p)
	c.Must(p.Start())
	return p
}

func (c *opChain) startGeth(part, name, genesis string) geth {
	port := harness.Ports(c.t, 1)
	c.startPart(part, name+"-geth", c.file(genesis), c.file("jwt"), strconv.Itoa(port))
	return geth{c.dial(name, local(port), "eth_chainId"), name, local(port), local(port + 1)}
}

// dial waits until a server answers a method.
func (c *opChain) dial(name, url, method string) *ethclient.Client {
	client, err := ethclient.Dial(url)
	c.Must(err)
	c.t.Cleanup(client.Close)
	c.await(name+" serves", func(ctx context.Context) error { return client.Client().CallContext(ctx, new(any), method) })
	return client
}

// startNode starts an op-node and its op-geth. They have no peers, so all that they learn comes from L1 and a proxy.
func (c *opChain) startNode(name string, proxy *devnet.Process, flags ...string) (_ geth, rollupURL string) {
	g, port := c.startGeth("op-geth", name, "l2.json"), harness.Ports(c.t, 1)
	c.startPart("op-node", name, append(append(c.guide.flags("op-node", proxy.API), flags...),
		"--rollup.config="+c.file("rollup.json"), "--rollup.l1-chain-config="+c.file("l1-config.json"), "--p2p.disable",
		"--l1="+c.l1.url, "--l1.beacon="+c.l1.url, "--l1.beacon.ignore", "--l1.http-poll-interval=1s", "--l1.epoch-poll-interval=5s",
		"--l2="+g.engine, "--l2.enginekind=geth", "--l2.jwt-secret="+c.file("jwt"), "--rpc.addr=127.0.0.1", fmt.Sprint("--rpc.port=", port))...)
	c.dial(name, local(port), "optimism_syncStatus")
	return g, local(port)
}

// await is [harness.Eventually], but fails at once if a part of the chain has exited.
func (c *opChain) await(what string, check func(context.Context) error) {
	c.t.Helper()
	ctx := c.Context()
	c.Eventually(what, func() error {
		for _, p := range c.parts {
			if !p.Running() {
				c.t.Fatalf("%s has exited: %v", p.Name, p.Wait())
			}
		}
		err := check(ctx)
		if err != nil {
			time.Sleep(200 * time.Millisecond)
		}
		return err
	})
}

// load sends two transactions a second until stop is called. Every ten seconds it sends a burst that is larger than a blob.
func (c *opChain) load() (stop func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	var sender sync.WaitGroup
	sender.Go(func() {
		for i, tick := 0, time.Tick(500*time.Millisecond); ctx.Err() == nil; i++ {
			count := 1
			if i%20 == 0 {
				count = 8
			}
			if err := c.send(count); err != nil {
				c.t.Errorf("the sequencer refuses transaction %d: %v", c.sent.Load(), err)
				return
			}
			<-tick
		}
	})
	stop = func() { cancel(); sender.Wait() }
	c.t.Cleanup(stop)
	return stop
}

const transactionBytes = 20_000

// send sends transactions that do not compress.
func (c *opChain) send(count int) error {
	for range count {
		tx := types.MustSignNewTx(userKey, types.LatestSignerForChainID(big.NewInt(l2ChainID)), &types.DynamicFeeTx{
			Nonce: c.sent.Load(), To: &user, Gas: 900_000, GasTipCap: big.NewInt(1e9), GasFeeCap: big.NewInt(1e11), Data: harness.RandomBytes(transactionBytes),
		})
		if err := c.sequencer.SendTransaction(context.Background(), tx); err != nil {
			return err
		}
		c.sent.Add(1)
	}
	return nil
}

func (c *opChain) head(g geth) *types.Header {
	c.t.Helper()
	head, err := g.HeaderByNumber(c.Context(), nil)
	c.Must(err)
	return head
}

// awaitDerived waits until a node has so many transactions, and checks that its head is the sequencer's block. Equal hashes mean equal histories.
func (c *opChain) awaitDerived(g geth, transactions uint64, when string) {
	c.t.Helper()
	began := time.Now()
	c.await(fmt.Sprintf("%s derives %d transactions %s", g.name, transactions, when), func(ctx context.Context) error {
		count, err := g.NonceAt(ctx, user, nil)
		if err == nil && count < transactions {
			err = fmt.Errorf("it has %d", count)
		}
		return err
	})
	head := c.head(g)
	original, err := c.sequencer.HeaderByNumber(c.Context(), head.Number)
	if c.Must(err); head.Hash() != original.Hash() {
		c.t.Fatalf("%s, block %d is %s at %s, and %s at the sequencer", when, head.Number, head.Hash(), g.name, original.Hash())
	}
	c.t.Logf("%s: after %.0f s the %s has derived %d transactions, and its block %d is the sequencer's, %.10s…",
		when, time.Since(began).Seconds(), g.name, transactions, head.Number, head.Hash().Hex())
}

// published returns what the batcher has sent to L1, without the byte that says Alt-DA.
func (c *opChain) published() (pointers [][]byte) {
	c.t.Helper()
	for number := range c.head(c.l1).Number.Int64() {
		block, err := c.l1.BlockByNumber(c.Context(), big.NewInt(number+1))
		c.Must(err)
		for _, tx := range block.Transactions() {
			if *tx.To() != inbox || len(tx.Data()) < 2 || len(tx.Data()) > 100 || tx.Data()[0] != 1 {
				c.t.Fatalf("L1 has a transaction of %d bytes that is no commitment", len(tx.Data()))
			}
			pointers = append(pointers, tx.Data()[1:])
		}
	}
	return pointers
}
