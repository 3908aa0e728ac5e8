package contracts

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/node/connector/nitro"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/test/harness"
)

// rollBackTo returns once the validators have gone on from the blocks of a stopped follower, under the order whose file it returns.
func (r *rollup) rollBackTo(keeper *devnet.Process) string {
	r.Must(r.Validators.Stop())
	order, nodes := keeper.Dir.Path(home.OrderFile), append(devnet.Fleet{keeper}, r.Validators...)
	_, err := harness.Barge(r.t, "order", "--home", string(keeper.Dir), "--operator-key", r.operator(), "--output", order)
	for _, p := range r.Validators {
		r.Must(errors.Join(err, os.RemoveAll(p.Dir.Store())))
	}
	r.Start(nodes...)
	r.WaitBlocks(2, nodes...)
	r.WaitReady(nodes...)
	return order
}

// withKeepers starts a chain with some followers, and deploys nothing.
func withKeepers(t *testing.T, count int, interval time.Duration) *rollup {
	compiled()
	n := harness.Start(t, harness.Size(4, count), func(o *devnet.Options) { o.BlockInterval = interval })
	return &rollup{Network: n, t: t, node: n.Validators[0], namespace: "rollup"}
}

// It tests something only if the verifier is deployed before the charter begins.
func TestANewVerifierTakesACharterThatWasAnnouncedBeforeAnOrder(t *testing.T) {
	t.Parallel()
	r := withKeepers(t, 1, 150*time.Millisecond)
	id := regexp.MustCompile(`(?m)^[0-9a-f]{64}$`).FindString(r.barge("charter", "propose", "--set", "max_blobs=8", "--operator-key", r.operator()))
	for _, p := range r.Validators[1:] {
		r.barge("charter", "approve", id, "--home", string(p.Dir), "--yes")
	}
	r.Eventually("the follower has the announcement", func() error {
		shown, err := harness.Client(r.Followers[0]).Charters(r.Context())
		if err == nil && shown.Pending == nil && shown.InForce.Number == 0 {
			err = errors.New("it has none")
		}
		return err
	})
	r.WaitBlocks(1, r.All...)
	r.Must(r.Followers[0].Stop())
	r.rollBackTo(r.Followers[0])
	var start string
	r.Eventually("a verifier may start", func() (err error) {
		start, err = harness.Barge(t, "contract", "start", "--node", r.node.API, "--genesis", filepath.Join(r.Dir, home.GenesisFile))
		return err
	})
	verifier := deploy(t, newEVM(), "BargeVerifier", unhex(start))
	if fmt.Sprint(verifier.try("nextCharter")) != "1" {
		return
	}
	r.WaitBlocks(chain.CharterDelay, r.node)
	if refusal := verifier.try("handOver", unhex(r.barge("contract", "handover", "1"))); refusal != nil {
		t.Errorf("the true hand-over gets %v", refusal)
	}
}

func TestTheHandoverCommandDropsAVoidCharterFromItsCheckpoint(t *testing.T) {
	t.Parallel()
	r := withKeepers(t, 1, 50*time.Millisecond)
	genesis := filepath.Join(t.TempDir(), home.GenesisFile) // No other command then shares the checkpoint.
	r.Must(os.WriteFile(genesis, must(os.ReadFile(filepath.Join(r.Dir, home.GenesisFile))), 0o644))
	handover := func(timeout string) (string, error) {
		return harness.Barge(t, "contract", "handover", "1", "--node", r.node.API, "--genesis", genesis, "--timeout", timeout)
	}
	r.Must(r.Followers[0].Stop())
	r.amend("--set", "max_blobs=8", "--operator-key", r.operator())
	must(handover("90s"))
	givenUp := r.Status(r.node).Height
	r.rollBackTo(r.Followers[0])
	r.amend("--set", "max_blobs=9", "--operator-key", r.operator())
	r.WaitStatus(r.node, "the new branch is the longer", func(s client.Status) bool { return s.Height > givenUp })
	want := r.barge("contract", "handover", "1")
	var got string
	var err error
	r.Eventually("a node answers the command in time", func() error {
		if got, err = handover("2s"); strings.Contains(got, "is not about header") {
			return nil
		}
		return err
	})
	if got != want {
		t.Errorf("the command prints %.300s", got)
	}
}

// It tests something only if the contracts start below the batch's height.
func TestTheContractAndANodeAgreeOnABatchThatASecondOrderBroughtBack(t *testing.T) {
	t.Parallel()
	r := withKeepers(t, 2, 50*time.Millisecond)
	short, long := r.Followers[0], r.Followers[1]
	r.Must(short.Stop())
	r.WaitBlocks(120, r.node)
	certificate := r.dial(r.node, "?scope="+nitro.Scope(r.Genesis, r.namespace, 1, firstBatch).String()).store([]byte("a batch"))
	r.WaitBlocks(2, r.node, long)
	r.Must(long.Stop())

	r.rollBackTo(short)
	r.deploy()
	r.Must(short.Stop())
	r.verifier.expect("the second order", nil, "obey", unhex(must(harness.Barge(t, "contract", "order", r.rollBackTo(long)))))
	if earlier := r.Status(r.node).EarlierOrders; len(earlier) != 1 || r.Genesis.VerifyOrder(earlier[0]) != nil {
		t.Errorf("after its restart the node shows the earlier orders %+v", earlier)
	}
	host := r.scoped(r.node)
	var batch []byte
	r.Eventually("the node gives a verdict", func() (err error) {
		batch, err = host.recover(firstBatch, certificate)
		return err
	})
	proof := enhanced(certificate, host.prove("CertificateValidity", hexutil.Bytes(certificate)))
	if verdict := r.validator.try("validateCertificate", proof); verdict != (batch != nil) {
		t.Errorf("the contract says %v, and the node serves the batch: %t", verdict, batch != nil)
	}
}
