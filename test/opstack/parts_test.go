// Package opstack runs a whole OP Stack chain on Barge: op-batcher, op-node and op-geth, each imported unpatched and run as a process.
// It deploys no contract. With generic commitments, sequencing, batching and derivation need none.
package opstack

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strconv"
	"testing"
	"time"

	"github.com/ethereum-optimism/optimism/op-batcher/batcher"
	batcherflags "github.com/ethereum-optimism/optimism/op-batcher/flags"
	opnode "github.com/ethereum-optimism/optimism/op-node"
	nodeflags "github.com/ethereum-optimism/optimism/op-node/flags"
	"github.com/ethereum-optimism/optimism/op-node/metrics"
	rollupnode "github.com/ethereum-optimism/optimism/op-node/node"
	"github.com/ethereum-optimism/optimism/op-service/cliapp"
	"github.com/ethereum-optimism/optimism/op-service/ctxinterrupt"
	"github.com/ethereum/go-ethereum/beacon/engine"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/eth"
	"github.com/ethereum/go-ethereum/eth/catalyst"
	"github.com/ethereum/go-ethereum/eth/ethconfig"
	"github.com/ethereum/go-ethereum/log"
	"github.com/ethereum/go-ethereum/node"
	"github.com/ethereum/go-ethereum/p2p"
	"github.com/urfave/cli/v2"

	"github.com/barge-chain/barge/test/harness"
)

// partVariable makes the test's own binary run as one of the parts.
const partVariable = "OPSTACK_PART"

var parts = map[string]func() error{
	"op-batcher": func() error { return runService(batcherflags.Flags, batcher.Main("test")) },
	"op-node":    func() error { return runService(nodeflags.Flags, newNode) },
	"op-geth":    func() error { return runGeth(catalyst.Register) },
	"l1":         func() error { return runGeth(beL1) },
}

func TestMain(m *testing.M) {
	part := parts[os.Getenv(partVariable)]
	if part == nil {
		harness.Main(m)
		return
	}
	log.SetDefault(log.NewLogger(log.LogfmtHandlerWithLevel(os.Stderr, log.LevelInfo)))
	log.Crit("stopped", "err", part())
}

func runService(flags []cli.Flag, service cliapp.LifecycleAction) error {
	app := cli.App{Flags: cliapp.ProtectFlags(flags), Action: cliapp.LifecycleCmd(service)}
	return app.RunContext(ctxinterrupt.WithSignalWaiterMain(context.Background()), os.Args)
}

func newNode(c *cli.Context, stop context.CancelCauseFunc) (cliapp.Lifecycle, error) {
	cfg, err := opnode.NewConfig(c, log.Root())
	if err != nil {
		return nil, err
	}
	cfg.Cancel = stop
	return rollupnode.New(c.Context, cfg, log.Root(), "test", metrics.NewMetrics("default", nil), nil)
}

// runGeth runs an execution client in memory, with no peers. Its arguments are a genesis file, the
// file with the engine API's secret, and a port. The engine API is at the next port.
func runGeth(register func(*node.Node, *eth.Ethereum) error) error {
	cfg := ethconfig.Defaults
	genesis, errFile := os.ReadFile(os.Args[1])
	port, errPort := strconv.Atoi(os.Args[3])
	if err := errors.Join(errFile, errPort, json.Unmarshal(genesis, &cfg.Genesis)); err != nil {
		return err
	}
	cfg.SyncMode, cfg.NetworkId = ethconfig.FullSync, cfg.Genesis.Config.ChainID.Uint64()
	stack, err := node.New(&node.Config{
		HTTPHost: "127.0.0.1", HTTPPort: port, HTTPModules: []string{"eth", "debug", "miner", "net"},
		AuthAddr: "127.0.0.1", AuthPort: port + 1, JWTSecret: os.Args[2], P2P: p2p.Config{NoDiscovery: true, NoDial: true},
	})
	if err != nil {
		return err
	}
	backend, err := eth.New(stack, &cfg)
	if err == nil {
		err = errors.Join(register(stack, backend), stack.Start())
	}
	if err == nil {
		stack.Wait()
	}
	return err
}

// beL1 stands in for Ethereum's consensus layer. Geth's own simulated one can stop for good on a busy machine.
func beL1(stack *node.Node, backend *eth.Ethereum) error {
	stack.RegisterHandler("beacon", "/eth/v1/node/version", http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, `{"data":{"version":"none"}}`) // Otherwise op-node retries for 15 s at each start.
	}))
	api := catalyst.NewConsensusAPI(backend)
	go func() {
		for range time.Tick(2 * time.Second) {
			if err := makeL1Block(api, backend); err != nil {
				log.Error("cannot make a block", "err", err)
			}
		}
	}()
	return nil
}

func makeL1Block(api *catalyst.ConsensusAPI, backend *eth.Ethereum) error {
	const finalAfter = 8
	ctx, head, beaconRoot := context.Background(), backend.BlockChain().CurrentBlock(), new(common.Hash)
	final := backend.BlockChain().GetCanonicalHash(max(head.Number.Uint64(), finalAfter) - finalAfter)
	state := engine.ForkchoiceStateV1{HeadBlockHash: head.Hash(), SafeBlockHash: final, FinalizedBlockHash: final}
	next := engine.PayloadAttributes{Timestamp: max(uint64(time.Now().Unix()), head.Time+1), Withdrawals: []*types.Withdrawal{}, BeaconRoot: beaconRoot}
	building, err := api.ForkchoiceUpdatedV3(ctx, state, &next)
	if err != nil || building.PayloadID == nil {
		return fmt.Errorf("%s: %w", building.PayloadStatus.Status, err)
	}
	time.Sleep(300 * time.Millisecond) // Geth first has an empty block, and fills it meanwhile.
	built, err := api.GetPayloadV4(*building.PayloadID)
	if err != nil {
		return err
	}
	if _, err := api.NewPayloadV4(ctx, *built.ExecutionPayload, []common.Hash{}, beaconRoot, []hexutil.Bytes{}); err != nil {
		return err
	}
	state.HeadBlockHash = built.ExecutionPayload.BlockHash
	_, err = api.ForkchoiceUpdatedV3(ctx, state, nil)
	return err
}
