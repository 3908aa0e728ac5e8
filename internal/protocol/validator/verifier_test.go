package validator

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/consensus"
	"github.com/barge-chain/barge/internal/protocol/host/hosttest"
	"github.com/barge-chain/barge/internal/protocol/peers"
	"github.com/barge-chain/barge/internal/protocol/signer"
	"github.com/barge-chain/barge/internal/protocol/timing"
	"github.com/barge-chain/barge/internal/protocol/voter"
	"github.com/barge-chain/barge/internal/storage/wal"
)

// crowd is the verifier of the last of 64 validators, of whom 43 are a quorum.
type crowd struct {
	*verifier
	network   *chaintest.Network
	host      *hosttest.Host
	table     *peers.Table
	conflicts int
}

func newCrowd(t *testing.T) *crowd {
	n := chaintest.New(64)
	env, h := hosttest.New(t, n, n.Validators[63].Key)
	log, _, _ := wal.Open(vfs.NewMem(), "signing.log")
	record, err := signer.Open(n.Charter, n.Keys[63], log, nil)
	if err != nil {
		t.Fatal(err)
	}
	c := &crowd{network: n, host: h, table: peers.NewTable(env)}
	c.verifier = &verifier{env: env, voter: voter.New(n.Charter, record, 1, voter.Start{}), receive: func(_ *peers.Peer, v chain.Verified) {
		if c.voter.Add(v) != nil {
			c.conflicts++
		}
	}}
	for _, v := range n.Validators {
		c.table.Add(wire.Contact{Key: v.Key})
	}
	return c
}

func (c *crowd) precommit(validator int, block byte) chain.Statement {
	return c.network.SignStatement(c.network.Keys[validator], chain.Position{Height: 1, Step: chain.Precommit}, chain.Hash{block})
}

// hear returns how many precommits count afterwards.
func (c *crowd) hear(votes ...chain.Statement) int {
	for _, vote := range votes {
		c.add(c.table.Get(c.network.Validators[vote.Signer].Key), vote)
	}
	c.verifyIfDue()
	return c.voter.Current().Votes().Voters(chain.Precommit).Len()
}

func TestVotesWaitForABatchButAQuorumNeverWaits(t *testing.T) {
	c := newCrowd(t)
	for i := 1; i < 43; i++ {
		if counted := c.hear(c.precommit(i, 1)); counted != i/batchVotes*batchVotes {
			t.Fatalf("%d of %d votes count", counted, i)
		}
		if c.hasJoined(c.precommit(i, 1)) != (i%batchVotes > 1) {
			t.Fatalf("vote %d: only the first and the last of a batch need the replica to act", i)
		}
	}
	if c.add(c.table.All()[0], c.precommit(0, 1)); c.hasJoined(c.precommit(0, 1)) {
		t.Fatal("the replica would not act on a quorum")
	}
	if c.hear(); c.voter.Current().Decision() == nil {
		t.Fatal("the vote that completes the quorum waits")
	}
	if c.hear(c.precommit(50, 1)) != 43 {
		t.Error("a vote beyond the quorum is checked alone")
	}
	if c.host.Time = c.host.Time.Add(timing.Jitter); c.hear() != 44 {
		t.Error("a vote waits for too long")
	}
}

func TestVotesForAnotherBlockDelayNeitherTheTimerNorTheDecision(t *testing.T) {
	c, counted := newCrowd(t), 0
	for i := range 43 {
		counted = c.hear(c.precommit(i, byte(1+i/40)))
	}
	if counted != 43 {
		t.Errorf("a quorum has voted, and %d votes count", counted)
	}
	if c.hear(c.precommit(43, 1), c.precommit(44, 1), c.precommit(45, 1)); c.voter.Current().Decision() == nil {
		t.Error("the votes that complete the quorum wait")
	}
}

func TestABatchHidesNeitherAForgedVoteNorAnEquivocation(t *testing.T) {
	c := newCrowd(t)
	forged := c.precommit(0, 1)
	forged.Digest[0]++
	c.hear(c.precommit(1, 1), forged, c.precommit(2, 1), c.precommit(1, 2))
	c.host.Time = c.host.Time.Add(timing.Jitter)
	if counted := c.hear(); counted != 2 || c.conflicts != 1 {
		t.Errorf("%d votes count, and %d conflicts were noticed", counted, c.conflicts)
	}
	if len(c.host.Banned) != 1 || c.host.Banned[0] != c.network.Validators[0].Key {
		t.Errorf("it banned %v", c.host.Banned)
	}
}

func TestRelayedVotesCountAtOnceAndTheirForgerCostsOneBatch(t *testing.T) {
	c, m := newCrowd(t), &wire.Votes{}
	for i := range 40 {
		m.Votes = append(m.Votes, c.precommit(i, 1))
	}
	if c.take(c.table.All()[50], m, m.Votes[:3]); c.voter.Current().Votes().Voters(chain.Precommit).Len() != 3 {
		t.Error("relayed votes wait")
	}
	m.Votes[3].Signature[0]++
	if c.take(c.table.All()[51], m, m.Votes[3:]); c.hear() != 3+batchVotes-1 || len(c.host.Banned) != 1 || c.host.Banned[0] != c.table.All()[51].Key {
		t.Errorf("%d votes count, and it banned %v", c.hear(), c.host.Banned)
	}
}

// say has a validator send a vote of its own.
func (c *crowd) say(validator int, step chain.Step, digest chain.Hash) {
	m := &wire.Votes{Votes: []chain.Statement{c.network.SignStatement(c.network.Keys[validator], chain.Position{Height: 1, Step: step}, digest)}}
	c.take(c.table.Get(c.network.Validators[validator].Key), m, m.Votes)
	c.verifyIfDue()
}

func TestANilVoteWaitsForNoOther(t *testing.T) {
	c := newCrowd(t)
	if c.say(1, chain.Precommit, chain.Hash{}); c.hear() != 1 {
		t.Error("it waits")
	}
}

// lock gives the machine a polka, and returns its block.
func (c *crowd) lock(t *testing.T) chain.Hash {
	h := c.network.Header(c.network.Anchor(), "")
	polka, err := c.network.CertifyPolka(chain.Proof{Header: h, Certificate: c.network.Certificate(h, 0, chain.Prevote)})
	if err != nil {
		t.Fatal(err)
	}
	c.voter.Current().Relock(consensus.Lock{Digest: h.Hash(), Polka: polka})
	return h.Hash()
}

func TestAPrevoteAfterItsPolkaIsVerifiedUnlessItsPrecommitFollows(t *testing.T) {
	c := newCrowd(t)
	block := c.lock(t)
	const usual, equivocator, silent = 1, 2, 3
	for _, validator := range []int{usual, equivocator, silent} {
		c.say(validator, chain.Prevote, block)
	}
	c.say(usual, chain.Precommit, block)
	if c.say(equivocator, chain.Prevote, chain.Hash{}); c.conflicts != 1 || c.voter.Observed(silent).Step != 0 {
		t.Errorf("%d conflicts were noticed, and the spare vote is %s", c.conflicts, c.voter.Observed(silent).Position)
	}
	c.host.Time = c.host.Time.Add(timing.VotesGrace)
	c.hear()
	if prevotes := c.voter.Current().Votes().Voters(chain.Prevote); prevotes.Has(usual) || !prevotes.Has(silent) || c.voter.Observed(usual).Step != chain.Precommit {
		t.Errorf("the prevotes of %v were verified", c.network.Names(prevotes))
	}
}

func TestASparePrevoteIsEvidenceInEveryOrderOfArrival(t *testing.T) {
	// P is the prevote for the block, C its precommit, and n a prevote for something else.
	for _, other := range []chain.Hash{{}, {1}} {
		for _, order := range []string{"PnC", "PCn", "nPC", "nCP", "CPn", "CnP"} {
			c := newCrowd(t)
			block := c.lock(t)
			for _, vote := range order {
				switch vote {
				case 'P':
					c.say(1, chain.Prevote, block)
				case 'C':
					c.say(1, chain.Precommit, block)
				case 'n':
					c.say(1, chain.Prevote, other)
				}
			}
			c.host.Time = c.host.Time.Add(timing.VotesGrace)
			if c.hear(); c.conflicts != 1 {
				t.Errorf("%s, with n for %.2s: %d conflicts were noticed", order, other, c.conflicts)
			}
		}
	}
}
