package test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/test/harness"
)

// expectRotation rotates the keys in a home, and has the chain need the validator before and after a restart.
func expectRotation(t *testing.T, n *harness.Network, p *devnet.Process, keys home.Dir) {
	t.Helper()
	load, stopPosting := n.Load(n.Validators[2:]...), postWithoutRetries(t, p)
	_, err := harness.Barge(t, "charter", "rotate", "--home", string(keys), "--node", n.Validators[3].API)
	n.Must(err)
	old := n.Genesis.Validators[0].Key
	n.WaitStatus(p, "votes under another key", func(s client.Status) bool { return isVoting(s) && s.Key != old })
	n.WaitBlocks(3, p)
	saved := append(load.Stop(), stopPosting()...)
	n.Kill(n.Validators[1])
	n.WaitBlocks(3, p)
	n.Kill(p)
	n.Start(p)
	n.WaitBlocks(3, n.Validators[2])
	links, err := harness.Client(p).Links(n.Context(), 0)
	if n.Must(err); len(links) != 1 {
		t.Fatalf("there are %d later charters", len(links))
	}
	_, err = n.Genesis.Learn(links[0])
	n.Must(err)
	n.Check(saved, p, n.Validators[2])
}

// postWithoutRetries always has a post waiting at a node, and fails the test if one gets no receipt.
func postWithoutRetries(t *testing.T, p *devnet.Process) (stop func() []chain.Receipt) {
	var saved []chain.Receipt
	var posting sync.WaitGroup
	ctx, cancel := context.WithCancel(t.Context())
	posting.Go(func() {
		for ctx.Err() == nil {
			receipt, err := harness.Client(p).Post(t.Context(), "unbroken", harness.RandomBytes(100))
			if err != nil {
				t.Errorf("a post at %s: %v", p.Name, err)
				return
			}
			saved = append(saved, receipt)
		}
	})
	t.Cleanup(posting.Wait)
	return func() []chain.Receipt {
		cancel()
		posting.Wait()
		return saved
	}
}

func withFastBlocks(o *devnet.Options) { o.BlockInterval = 100 * time.Millisecond }

func TestAValidatorRotatesBothItsKeysWhileItRuns(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, harness.Size(4, 1), withFastBlocks)
	p := n.Validators[0]
	expectRotation(t, n, p, p.Dir)
	if out, err := harness.Barge(t, "charter", "rotate", "--home", string(n.Followers[0].Dir), "--node", p.API); err == nil || !strings.Contains(out, "not a validator") {
		t.Errorf("a follower's rotation: %s", out)
	}
}

func TestAValidatorRestoredFromBeforeItsRotationSaysWhichKeyItLacks(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, harness.Size(4, 0), withFastBlocks)
	p := n.Validators[1]
	_, err := harness.Barge(t, "charter", "rotate", "--home", string(p.Dir)) // The home says where its node is.
	n.Must(err)
	n.WaitStatus(p, "votes under another key", func(s client.Status) bool { return isVoting(s) && s.Key != n.Genesis.Validators[1].Key })
	rotated, err := harness.Client(p).Status(n.Context())
	n.Must(err)

	n.Kill(p)
	n.Must(os.Rename(p.Dir.Path(home.KeysFolder), p.Dir.Path("lost")))
	n.WaitBlocks(chain.CharterDelay+1, n.Validators[0], n.Validators[2], n.Validators[3]) // Its old key is then a guest's.
	n.Start(p)
	file := home.Dir("").KeyPath(home.Network, rotated.Key)
	n.WaitStatus(p, "names "+file, func(s client.Status) bool { return s.State != client.Live && strings.Contains(s.Reason, file) })

	a, other := convene(t, n), n.Validators[0]
	if out, err := a.try(other, "post", "demo", "--key", p.Dir.Path(home.KeyFile), n.GenesisFile()); err == nil || !strings.Contains(out, "only a node's key") {
		t.Errorf("a post that the retired key has signed: %s", out)
	}
	if out := a.run(other, "charter", "show"); !strings.Contains(out, rotated.Key.String()) {
		t.Errorf("the charter does not show the network key: %s", out)
	}
	if out := a.run(other, "charter", "propose", "--operator-key", a.operator, "--remove", p.Name); !strings.Contains(out, "barge ticket revoke "+rotated.Key.Printed()) {
		t.Errorf("the proposal does not say which key to revoke: %s", out)
	}

	n.Kill(p)
	n.Must(os.Rename(p.Dir.Path("lost"), p.Dir.Path(home.KeysFolder)))
	n.Start(p)
	n.WaitStatus(p, "votes again", func(s client.Status) bool { return isVoting(s) && s.Reason == "" })
}

// It calls with its old key, and so is a guest until it has seen that the new one is in force.
func TestAValidatorThatMissesItsOwnRotationVotesAgain(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, harness.Size(4, 0), withFastBlocks)
	p, others := n.Validators[0], n.Validators[1:]
	n.Kill(p)
	convene(t, n).run(others[0], "charter", "rotate", "--home", string(p.Dir))
	n.WaitBlocks(chain.CharterDelay+1, others...)
	n.Start(p)
	n.WaitStatus(p, "votes under another key", func(s client.Status) bool { return isVoting(s) && s.Key != n.Genesis.Validators[0].Key })
}

func TestARotationThatIsNotWaitedForStillAsksForABackup(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, harness.Size(1, 0), func(o *devnet.Options) { o.BlockInterval = 500 * time.Millisecond })
	out, err := harness.Barge(t, "charter", "rotate", "--home", string(n.Validators[0].Dir), "--timeout", "8s") // 64 blocks take 32 s.
	if err == nil || !strings.Contains(out, "may still come into force: back up") {
		t.Errorf("%v: %s", err, out)
	}
}

func TestAfterARotationAtItsSignerANodeHasNoVotingKey(t *testing.T) {
	t.Parallel()
	n := harness.New(t, harness.Size(4, 0), withFastBlocks)
	p := n.Validators[0]
	signer := splitOffSigner(t, n, p)
	n.Must(signer.Start())
	n.Start(n.All...)
	n.WaitReady(n.All...)
	if out, err := harness.Barge(t, "charter", "rotate", "--home", string(p.Dir), "--node", p.API); err == nil || !strings.Contains(out, "run this on its home") {
		t.Errorf("a rotation at the node: %s", out)
	}
	expectRotation(t, n, p, signer.Dir)

	h, err := home.Load(p.Dir)
	n.Must(err)
	if member := h.Charter().Validators[0]; member.Key != h.Key.Public() {
		t.Errorf("the node's key is %s, and the charter has %s", h.Key.Public(), member.Key)
	} else if _, err := h.VotingKey(member.VotingKey); err == nil {
		t.Error("the node has the voting key")
	}
	n.Must(signer.Stop())
}

func TestAnEmptyNodeFindsAContactThatHasReplacedItsNetworkKey(t *testing.T) {
	t.Parallel()
	n := harness.New(t, harness.Size(1, 1), withFastBlocks)
	validator, follower := n.Validators[0], n.Followers[0]
	n.Start(validator)
	n.WaitReady(validator)
	a := convene(t, n)
	a.run(validator, "namespace", "set", "acme", "--share", "1", "--writer", n.Genesis.Validators[0].Key.String(), "--operator-key", a.operator)
	out, err := harness.Barge(t, "charter", "rotate", "--home", string(validator.Dir), "--node", validator.API, "--stop-writing")
	if n.Must(err); !strings.Contains(out, "a writer of acme") {
		t.Errorf("it does not say that a writer's key is replaced: %s", out)
	}
	n.WaitStatus(validator, "votes under another key", func(s client.Status) bool { return isVoting(s) && s.Key != n.Genesis.Validators[0].Key })
	n.Start(follower)
	n.WaitReady(follower)
	n.WaitBlocks(3, follower)
}

func TestARotationWaitsUntilTheNewKeyMayWriteWhereTheOldOneDid(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, harness.Size(1, 0), func(o *devnet.Options) { o.BlockInterval = 30 * time.Millisecond })
	validator, old, a := n.Validators[0], n.Genesis.Validators[0].Key, convene(t, n)
	register := []string{"namespace", "set", "acme", "--share", "1", "--operator-key", a.operator, "--writer", old.String()}
	a.run(validator, register...)
	rotated := make(chan error, 1)
	go func() {
		_, err := harness.Barge(t, "charter", "rotate", "--home", string(validator.Dir), "--node", validator.API)
		rotated <- err
	}()
	h, err := home.Load(validator.Dir)
	n.Must(err)
	var next chain.PrivateKey
	n.WaitStatus(validator, "has a new key", func(client.Status) (found bool) {
		next, found = h.SpareNetworkKey()
		return found
	})
	n.WaitBlocks(3*chain.CharterDelay, validator)
	_, err = harness.Client(validator).Post(n.Context(), "acme", []byte("before"))
	n.Must(err)

	a.run(validator, append(register, "--writer", next.Public().Printed())...)
	n.Must(<-rotated)
	n.WaitStatus(validator, "goes by the new key", func(s client.Status) bool { return isVoting(s) && s.Key == next.Public() })
	_, err = harness.Client(validator).Post(n.Context(), "acme", []byte("after"))
	n.Must(err)
}

func TestALeaverAndItsSignerEraseItsOnlyKeyWhileItFollows(t *testing.T) {
	t.Parallel()
	n := harness.New(t, harness.Size(2, 0), quickly, func(o *devnet.Options) { o.Retention = 2 * time.Second })
	a, stayer, leaver := convene(t, n), n.Validators[0], n.Validators[1]
	signer := splitOffSigner(t, n, leaver)
	n.Must(signer.Start())
	n.Start(n.All...)
	n.WaitReady(n.All...)
	id := a.propose(stayer, "--remove", leaver.Name)
	a.approve(id, stayer)
	a.run(stayer, "charter", "approve", id, "--home", string(signer.Dir), "--yes")
	a.awaitCharter(1, n.All...)
	for _, dir := range []home.Dir{leaver.Dir, signer.Dir} {
		n.Eventually("the key is erased", func() error {
			if _, err := os.Stat(dir.Path(home.KeyFile)); !os.IsNotExist(err) {
				return fmt.Errorf("it is in %s: %v", dir, err)
			}
			return nil
		})
	}
	n.Post(leaver, "a", []byte("it still follows"))
	n.Must(errors.Join(leaver.Stop(), signer.Stop()))
	if h, err := home.Load(leaver.Dir); err != nil || !strings.Contains(fmt.Sprint(h.CheckAdmission()), home.HowToFollow) {
		t.Fatalf("its next start does not ask for a ticket: %v", err)
	}

	a.run(stayer, "charter", "show", "--checkpoint")
	_, err := harness.Barge(t, "ticket", "--dir", n.Dir, "--operator-key", a.operator, leaver.Dir.Path(home.FollowerContactFile))
	n.Must(errors.Join(err, os.Link(filepath.Join(n.Dir, "tickets", leaver.Name+".json"), leaver.Dir.Path(home.TicketFile))))
	n.Start(leaver)
	n.WaitReady(leaver)
	n.Post(leaver, "a", []byte("it follows with its new key"))
}

func TestAnOrderReachesAValidatorWhoseNetworkKeyItVoids(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, harness.Size(4, 1), quickly)
	a, keeper, rotated := convene(t, n), n.Followers[0], n.Validators[0]
	n.Must(keeper.Stop())
	a.run(rotated, "charter", "rotate", "--home", string(rotated.Dir))
	a.awaitCharter(1, n.Validators...)
	n.Must(n.Validators.Stop())
	_, err := harness.Barge(t, "order", "--home", string(keeper.Dir), "--operator-key", a.operator, "--output", keeper.Dir.Path(home.OrderFile))
	for _, p := range n.Validators {
		n.Must(errors.Join(err, os.RemoveAll(p.Dir.Store())))
	}
	n.Start(n.All[1:]...)
	n.WaitReady(n.All[1:]...)
	n.Start(rotated)
	n.WaitReady(n.All...)
}

func TestAWaitingRotationTakesAnEarlierRunsKeyOnceThatIsRegistered(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, harness.Size(1, 0), func(o *devnet.Options) { o.BlockInterval = 30 * time.Millisecond })
	validator, a := n.Validators[0], convene(t, n)
	register := []string{"namespace", "set", "acme", "--share", "1", "--operator-key", a.operator, "--writer", n.Genesis.Validators[0].Key.String()}
	a.run(validator, register...)
	earlier, err := validator.Dir.AddKey(home.Network)
	n.Must(err)
	rotated := make(chan error, 1)
	go func() {
		_, err := harness.Barge(t, "charter", "rotate", "--home", string(validator.Dir), "--node", validator.API)
		rotated <- err
	}()
	n.WaitStatus(validator, "has another new key", func(client.Status) bool {
		keys, _ := filepath.Glob(filepath.Join(validator.Dir.Path(home.KeysFolder), "*.key"))
		return len(keys) > 1
	})
	a.run(validator, append(register, "--writer", earlier.Public().Printed())...)
	n.WaitStatus(validator, "goes by the earlier run's key", func(s client.Status) bool { return isVoting(s) && s.Key == earlier.Public() })
	n.Must(<-rotated)
}
