package contracts

import (
	"fmt"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm/runtime"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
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
		if canDeployValidator(r.verifier, "other", firstBatch, unhex(r.barge("contract", "proof", commitment)), chain.Hash{}) {
			t.Errorf("%s will do", what)
		}
	}
}

func TestARollupKeepsItsHistoryWhenItMovesToANewContract(t *testing.T) {
	t.Parallel()
	r := withKeepers(t, 0, 50*time.Millisecond)
	pointer := r.dial(r.node, "").store([]byte("batch"))
	r.deploy()
	earlier, declared := r.validator.try("scope"), unhex(r.barge("contract", "proof", chain.Sum([]byte(nitro.Declaration)).String()))
	next := deploy(t, r.verifier.evm, "BargeNitroValidator", r.verifier.address, string(r.namespace), uint64(firstBatch+1), declared, earlier)
	host := r.dial(r.node, fmt.Sprintf("?scope=none,%#x,%#x", earlier, next.try("scope")))
	for number, want := range map[uint64]string{firstBatch - 1: "batch", firstBatch: "", firstBatch + 1: ""} {
		if got, err := host.recover(number, pointer); err != nil || string(got) != want {
			t.Errorf("as batch %d, a pointer gives %q: %v", number, got, err)
		}
	}
}

func canDeployValidator(verifier *contract, namespace string, first uint64, declared []byte, earlierScope [32]byte) bool {
	made := compiled()["BargeNitroValidator.sol"]["BargeNitroValidator"]
	args := must(made.ABI.Pack("", verifier.address, namespace, first, declared, earlierScope))
	_, _, _, err := runtime.Create(append(common.FromHex(made.EVM.Bytecode.Object), args...), verifier.evm)
	return err == nil
}

func TestANewContractsFirstBatchMustRise(t *testing.T) {
	t.Parallel()
	n := chaintest.New(1, chaintest.WithBLSKeys)
	v, declared := deployVerifier(t, n.Genesis), n.BlobProof(n.Header(n.Anchor(), "a", chaintest.Blob([]byte(nitro.Declaration))), 0)
	for first, want := range map[uint64]bool{0: false, firstBatch: false, firstBatch + 1: true} {
		if got := canDeployValidator(v, "a", first, declared.Append(nil), nitro.Scope(n.Genesis, "a", 100, firstBatch)); got != want {
			t.Errorf("with the first batch %d after %d, it is deployed: %t", first, firstBatch, got)
		}
	}
}
