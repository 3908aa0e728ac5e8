package contracts

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/test/harness"
)

// A charter replaces all validators by two newcomers, of which one has a signer. An order undoes it, and no operator's key signs that.
func TestTheVerifierTakesAnOrderOnTheWordOfTheCharterThatItUndoes(t *testing.T) {
	t.Parallel()
	r := withKeepers(t, 3, 50*time.Millisecond)
	keeper, newcomers, signerDir := r.Followers[0], r.Followers[1:], home.Dir(filepath.Join(t.TempDir(), "signer"))
	r.deploy()
	kept := r.save()
	r.WaitBlocks(2, r.All...)
	r.Must(keeper.Stop())
	r.Must(newcomers[0].Stop())
	must(harness.Barge(t, "signer", "init", "--home", string(newcomers[0].Dir), "--to", string(signerDir), "--address", fmt.Sprint("127.0.0.1:", harness.Ports(t, 1))))
	signer := harness.Program(t, "signer", harness.Binary(t), "signer", "--home", string(signerDir))
	r.Must(signer.Start())
	r.Start(newcomers[0])
	change := []string{"--operator-key", r.operator(), "--add", newcomers[0].Dir.Path(home.ContactFile), "--add", newcomers[1].Dir.Path(home.ContactFile)}
	for _, p := range r.Validators {
		change = append(change, "--remove", p.Name)
	}
	r.amend(change...)
	r.verifier.expect("the charter", nil, "handOver", unhex(r.barge("contract", "handover", "1")))
	lost := r.save()
	lost("before the order", true)

	others := harness.Without(r.All, keeper)
	r.Must(others.Stop())
	r.Must(signer.Stop())
	file, order := keeper.Dir.Path(home.OrderFile), chain.Order{}
	must(harness.Barge(t, "order", "--home", string(keeper.Dir), "--output", file))
	unsigned := must(os.ReadFile(file))
	r.Must(json.Unmarshal(unsigned, &order))
	for _, p := range others {
		r.Must(os.RemoveAll(p.Dir.Store()))
		r.Must(os.WriteFile(p.Dir.Path(home.OrderFile), unsigned, 0o600))
	}
	r.Must(signer.Start())
	r.Start(r.All...)
	endorsement := func() (string, error) {
		return harness.Barge(t, "contract", "endorsement", file, "1", "--node", keeper.API, "--node", r.node.API)
	}
	r.WaitBlocks(2, r.All...)
	r.Eventually("the command names the node whose signer lacks the order", func() error {
		if out, err := endorsement(); err == nil {
			t.Fatalf("a signer has endorsed an unsigned order on its node's word: %s", out)
		} else if !strings.Contains(out, "start "+newcomers[0].Name+" with") {
			return err
		}
		return nil
	})

	r.Must(signer.Stop())
	r.Must(os.WriteFile(signerDir.Path(home.OrderFile), unsigned, 0o600))
	r.Must(signer.Start())
	var printed string
	r.Eventually("the charter has endorsed the order", func() (err error) {
		printed, err = endorsement()
		return err
	})
	argument := unhex(must(harness.Barge(t, "contract", "order", file, "--endorsed")))
	r.verifier.expect("the order alone", "NotByTheOperator", "obey", argument)
	r.verifier.expect("the endorsement", nil, "endorse", unhex(printed))
	r.verifier.expect("the order", nil, "obey", argument)
	lost("given up", false)
	kept("kept", true)
	r.era = order.Era
	checkpoint := filepath.Join(r.Dir, fmt.Sprintf("%.16s.checkpoint", r.Genesis.Hash()))
	if out, _ := harness.Barge(t, "contract", "start", "--node", r.node.API, "--genesis", r.GenesisFile(), "--settled-through", fmt.Sprint(r.era)); !strings.Contains(out, "delete "+checkpoint) {
		t.Errorf("with the void charter in its checkpoint, a command says: %s", out)
	}
	r.Must(os.Remove(checkpoint))
	r.save()("the new branch", true)

	for _, dir := range []home.Dir{signerDir, newcomers[1].Dir} {
		r.Must(os.Remove(dir.Path(home.OrderFile)))
		if last, err := must(home.Load(dir)).ObeyLastOrder(); err != nil || last.Order != order {
			t.Errorf("without its order.json, %s goes by order %d: %v", dir, last.Era, err)
		}
	}
}

func TestNoCommandHangsAfterAnUnsignedOrder(t *testing.T) {
	t.Parallel()
	r := withKeepers(t, 0, 50*time.Millisecond)
	r.WaitBlocks(2, r.All...)
	r.orderAll()
	r.era = r.Status(r.node).Order.Era
	id := regexp.MustCompile(`(?m)^[0-9a-f]{64}$`).FindString(r.barge("charter", "propose", "--set", "max_blobs=8", "--operator-key", r.operator()))
	if out, err := harness.Barge(t, "charter", "approve", id, "--home", string(r.node.Dir), "--yes", "--timeout", "30s"); err != nil {
		t.Errorf("a validator whose home has the order cannot approve: %s", out)
	}
	out, _ := harness.Barge(t, "contract", "start", "--node", r.node.API, "--genesis", r.GenesisFile(), "--timeout", "30s")
	if !strings.Contains(out, fmt.Sprint("add --settled-through ", r.era)) {
		t.Errorf("a command that is not told of the order says: %s", out)
	}
}
