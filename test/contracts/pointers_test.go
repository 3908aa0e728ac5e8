package contracts

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm/runtime"

	"github.com/barge-chain/barge/internal/node/connector/nitro"
)

// Promise L5.
func TestAPosterWithoutTheScopeHasNoSavedBatchSkipped(t *testing.T) {
	t.Parallel()
	r := launch(t)
	r.scoped(r.node).expect("a batch that was saved", r.dial(r.node, "").store([]byte("batch")), []byte("batch"))
}

func TestNoContractIsDeployedForANamespaceThatStillGetsPointers(t *testing.T) {
	t.Parallel()
	r := launch(t)
	for what, commitment := range map[string]string{
		"another namespace's declaration": r.Post(r.node, "rollup", []byte(nitro.Declaration))[0].Commitment.String(),
		"another blob":                    r.Post(r.node, "other", []byte("batch"))[0].Commitment.String(),
	} {
		made := compiled()["BargeNitroValidator.sol"]["BargeNitroValidator"]
		args := must(made.ABI.Pack("", r.verifier.address, "other", uint64(firstBatch), unhex(r.barge("contract", "proof", commitment))))
		if _, _, _, err := runtime.Create(append(common.FromHex(made.EVM.Bytecode.Object), args...), r.verifier.evm); err == nil {
			t.Errorf("%s will do", what)
		}
	}
}
