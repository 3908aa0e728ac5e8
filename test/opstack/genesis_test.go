package opstack

import (
	"encoding/json"
	"math/big"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
)

const l2ChainID = 901

var (
	batcherKey, userKey = crypto.ToECDSAUnsafe(crypto.Keccak256([]byte("batcher"))), crypto.ToECDSAUnsafe(crypto.Keccak256([]byte("user")))
	user                = crypto.PubkeyToAddress(userKey.PublicKey)
	inbox, systemConfig = common.Address{0xff, 1}, common.Address{0x5c}
)

type object = map[string]any

// writeGenesis writes the files of an L1 and of a rollup that has every fork through Isthmus. altDA is the rollup's member of that name.
func (c *opChain) writeGenesis(altDA json.RawMessage) {
	now, batcher := uint64(time.Now().Unix()), crypto.PubkeyToAddress(batcherKey.PublicKey)
	// op-node proves a slot of two contracts, which must therefore have storage.
	contract := types.Account{Balance: new(big.Int), Code: []byte{0}, Storage: map[common.Hash]common.Hash{{1}: {1}}}

	l1 := core.DeveloperGenesisBlock(30_000_000, &batcher)
	l1.Timestamp, l1.Config.OsakaTime, l1.Alloc[systemConfig] = now, nil, contract

	fees := object{"eip1559Elasticity": 2, "eip1559Denominator": 250, "eip1559DenominatorCanyon": 250}
	l2Config := object{"chainId": l2ChainID, "terminalTotalDifficulty": 0, "optimism": fees, "shanghaiTime": 0, "cancunTime": 0, "pragueTime": 0}
	rollup := object{
		"block_time": 1, "max_sequencer_drift": 600, "seq_window_size": 3600, "channel_timeout": 300, "delta_time": 0,
		"l1_chain_id": l1.Config.ChainID, "l2_chain_id": l2ChainID, "chain_op_config": fees, "alt_da": altDA,
		"batch_inbox_address": inbox, "deposit_contract_address": common.Address{0xde}, "l1_system_config_address": systemConfig,
	}
	for fork := range strings.FieldsSeq("homestead eip150 eip155 eip158 byzantium constantinople petersburg istanbul muirGlacier berlin london arrowGlacier grayGlacier mergeNetsplit bedrock") {
		l2Config[fork+"Block"] = 0
	}
	for fork := range strings.FieldsSeq("regolith canyon ecotone fjord granite holocene isthmus") {
		l2Config[fork+"Time"], rollup[fork+"_time"] = 0, 0
	}
	l2 := &core.Genesis{
		Config: new(params.ChainConfig), Timestamp: now, GasLimit: 200_000_000, BaseFee: big.NewInt(1e6), Difficulty: new(big.Int),
		ExtraData: []byte{0, 0, 0, 0, 250, 0, 0, 0, 2}, // Holocene's encoding of those fees
		Alloc:     types.GenesisAlloc{user: {Balance: new(big.Int).Lsh(big.NewInt(1), 120)}, params.OptimismL2ToL1MessagePasser: contract},
	}
	c.Must(json.Unmarshal(c.encode(l2Config), l2.Config))
	rollup["genesis"] = object{
		"l1": object{"hash": l1.ToBlock().Hash(), "number": 0}, "l2": object{"hash": l2.ToBlock().Hash(), "number": 0}, "l2_time": now,
		"system_config": object{"batcherAddr": batcher, "overhead": common.Hash{}, "scalar": common.Hash{0: 1, 31: 1}, "gasLimit": l2.GasLimit},
	}
	for name, value := range map[string]any{"l1.json": l1, "l1-config.json": l1.Config, "l2.json": l2, "rollup.json": rollup} {
		c.Must(os.WriteFile(c.file(name), c.encode(value), 0o600))
	}
	c.Must(os.WriteFile(c.file("jwt"), []byte(strings.Repeat("33", 32)), 0o600))
}

func (c *opChain) encode(value any) []byte {
	data, err := json.Marshal(value)
	c.Must(err)
	return data
}

func (c *opChain) file(name string) string { return filepath.Join(c.dir, name) }
