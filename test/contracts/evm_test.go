// Package contracts compiles contracts/ with solc, and runs it in go-ethereum's EVM.
package contracts

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm/runtime"
	"github.com/ethereum/go-ethereum/params"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

type artifact struct {
	ABI abi.ABI
	EVM struct{ Bytecode struct{ Object string } }
}

// compiled has the contracts by file and name. The settings are those of the guide, and a warning is a failure.
var compiled = sync.OnceValue(func() map[string]map[string]artifact {
	sources := map[string]any{}
	for _, path := range must(filepath.Glob(filepath.Join(harness.Root(), "contracts", "*.sol"))) {
		sources[filepath.Base(path)] = map[string]string{"content": string(must(os.ReadFile(path)))}
	}
	settings := `{"optimizer": {"enabled": true, "runs": 10000}, "viaIR": true, "evmVersion": "prague", "outputSelection": {"*": {"*": ["abi", "evm.bytecode.object"]}}}`
	solc := exec.Command(filepath.Join(harness.Root(), "bin/.solidity/node_modules/.bin/solcjs"), "--standard-json")
	solc.Stdin = bytes.NewReader(must(json.Marshal(map[string]any{"language": "Solidity", "sources": sources, "settings": json.RawMessage(settings)})))
	file := must(os.CreateTemp("", "solc")) // It exits without waiting for a full pipe to drain.
	defer os.Remove(file.Name())
	defer file.Close()
	solc.Stdout = file
	if err := solc.Run(); err != nil {
		panic(fmt.Sprint("cannot run solc, which .ci/install installs: ", err))
	}
	out := must(os.ReadFile(file.Name()))
	var result struct {
		Errors    []struct{ FormattedMessage string }
		Contracts map[string]map[string]artifact
	}
	if err := json.Unmarshal(out[bytes.IndexByte(out, '{'):], &result); err != nil || len(result.Errors) > 0 {
		panic(fmt.Sprint(err, result.Errors))
	}
	return result.Contracts
})

// What Ethereum lets one transaction have.
const maxTransactionSize, maxTransactionGas = 128 << 10, params.MaxTxGas

// contract is deployed on a chain that has mainnet's rules as of Osaka.
type contract struct {
	t       testing.TB
	evm     *runtime.Config
	abi     abi.ABI
	address common.Address
	gas     uint64 // of the last call, as a transaction of its own
}

func newEVM() *runtime.Config {
	return &runtime.Config{
		ChainConfig: params.MainnetChainConfig, BlockNumber: params.MainnetChainConfig.GrayGlacierBlock, Time: *params.MainnetChainConfig.OsakaTime,
		GasLimit: maxTransactionGas, State: must(state.New(types.EmptyRootHash, state.NewDatabaseForTesting())),
	}
}

func deploy(t testing.TB, evm *runtime.Config, name string, args ...any) *contract {
	t.Helper()
	return deployArtifact(t, evm, name, compiled()[name+".sol"][name], args...)
}

func deployArtifact(t testing.TB, evm *runtime.Config, name string, made artifact, args ...any) *contract {
	t.Helper()
	input := append(common.FromHex(made.EVM.Bytecode.Object), must(made.ABI.Pack("", args...))...)
	_, address, left, err := runtime.Create(input, evm)
	if err != nil || len(input) > params.MaxInitCodeSize {
		t.Fatalf("%s, of %d bytes, cannot be deployed: %v", name, len(input), err)
	}
	return &contract{t, evm, made.ABI, address, price(input, evm.GasLimit-left+32_000)}
}

// price adds what a transaction pays for itself and its data, with the floor of EIP-7623.
func price(input []byte, execution uint64) uint64 {
	tokens := uint64(4*len(input) - 3*bytes.Count(input, []byte{0}))
	return params.TxGas + max(4*tokens+execution, 10*tokens)
}

// try returns a method's first result, or else the name of its error.
func (c *contract) try(method string, args ...any) any {
	input := must(c.abi.Pack(method, args...))
	output, left, err := runtime.Call(c.address, input, c.evm)
	c.gas = price(input, c.evm.GasLimit-left)
	if err == nil {
		return append(must(c.abi.Unpack(method, output)), nil)[0]
	}
	for name, known := range c.abi.Errors {
		if bytes.HasPrefix(output, known.ID[:4]) {
			return name
		}
	}
	return fmt.Sprintf("%v: %x", err, output)
}

func (c *contract) expect(what string, want any, method string, args ...any) {
	c.t.Helper()
	if got := c.try(method, args...); fmt.Sprint(got) != fmt.Sprint(want) {
		c.t.Errorf("%s: %s gives %v, not %v", what, method, got, want)
	}
}

// The verdicts.
const invalid, valid, unknown, lacksOrder = 0, 1, 2, 3

func refOf(ref chain.BlobRef) any {
	return struct {
		Namespace  string
		Commitment [32]byte
		Size       uint32
		IsManifest bool
	}{string(ref.Namespace), ref.Commitment, uint32(ref.Size), ref.Manifest}
}

func (c *contract) expectVerdict(what string, want int, ref chain.BlobRef, proof chain.BlobProof) {
	c.t.Helper()
	c.expect(what, want, "judge", refOf(ref), proof.Append(nil))
}

// deployVerifier starts one at a genesis.
func deployVerifier(t testing.TB, g *chain.Genesis) *contract {
	return deployLate(t, g.CharterAt(1), 0, 1)
}

func unhex(text string) []byte { return common.FromHex(strings.TrimSpace(text)) }
