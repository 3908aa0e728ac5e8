package consensus_test

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/protocol/consensus"
)

// TestTranscripts plays the scenarios in testdata as validator 0. Blocks are
// single letters and "-" is nil. Run it with -rewrite to regenerate the answers.
//
//	new POWER...                       a watching machine
//	start [ROUND STEP [ROUND BLOCK]]   with the last position signed, and a lock
//	propose BLOCK POLKA_ROUND [bad]
//	prevote|precommit ROUND BLOCK SIGNER...
//	polka ROUND BLOCK                  a certificate from a peer
//	hold                               the latest polka's blobs are here
//	expire STEP
func TestTranscripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		var p player
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			var args []string
			for _, arg := range d.CmdArgs {
				args = append(args, arg.Key)
			}
			p.out.Reset()
			p.apply(d.Cmd, args)
			p.drain()
			return p.out.String()
		})
	})
}

type player struct {
	net     *chaintest.Network
	machine *consensus.Machine
	decided bool
	out     strings.Builder
}

var steps = map[string]chain.Step{"seal": chain.Seal, "prevote": chain.Prevote, "precommit": chain.Precommit}

func number(s string) int {
	n, err := strconv.Atoi(s)
	if err != nil {
		panic(err)
	}
	return n
}

func digest(block string) (h chain.Hash) {
	if block != "-" {
		h[0] = block[0]
	}
	return h
}

func block(h chain.Hash) string {
	if h.IsZero() {
		return "nil"
	}
	return string(h[:1])
}

func at(round, step string) chain.Position {
	return chain.Position{Height: 1, Round: number(round), Step: steps[step]}
}

func (p *player) apply(command string, args []string) {
	switch command {
	case "new":
		p.net = chaintest.New(len(args), func(g *chain.Params) {
			for i, power := range args {
				g.Validators[i].Power = uint64(number(power))
			}
		})
		p.machine, p.decided = consensus.New(p.net.Genesis, 1), false
	case "start":
		last, lock := chain.Position{}, consensus.Unlocked
		if len(args) > 0 {
			last = at(args[0], args[1])
		}
		if len(args) > 2 {
			lock = consensus.Lock{Round: number(args[2]), Digest: digest(args[3])}
		}
		p.machine.Start(last, lock)
	case "propose":
		p.machine.Propose(consensus.Proposal{Digest: digest(args[0]), PolkaRound: number(args[1]), Acceptable: len(args) == 2})
	case "prevote", "precommit":
		for _, signer := range args[2:] {
			vote := chain.Statement{Position: at(args[0], command), Digest: digest(args[1]), Signer: number(signer)}
			if !p.machine.Wants(vote) {
				fmt.Fprintf(&p.out, "not wanted from %s\n", signer)
			} else if first := p.machine.AddVote(vote); first != nil {
				fmt.Fprintf(&p.out, "evidence: %s also voted for %s\n", signer, block(first.Digest))
			}
		}
	case "polka":
		c := &chain.Certificate{Position: at(args[0], "prevote"), Digest: digest(args[1]), Signatures: make([]chain.Signature, 3)}
		for signer := range 3 {
			c.Signers.Add(signer + 1)
		}
		p.machine.AddCertificate(c)
	case "hold":
		p.machine.Hold(p.machine.Polka())
	case "expire":
		p.machine.Expire(steps[args[0]])
	default:
		panic("unknown command " + command)
	}
}

func (p *player) drain() {
	for action := p.machine.Next(); action != nil; action = p.machine.Next() {
		switch a := action.(type) {
		case consensus.Enter:
			fmt.Fprintf(&p.out, "enter round %d\n", a.Round)
		case consensus.Wait:
			fmt.Fprintf(&p.out, "wait for more %ss\n", a.Step)
		case consensus.Cast:
			fmt.Fprintf(&p.out, "%s %s in round %d\n", a.At.Step, block(a.Digest), a.At.Round)
			p.machine.AddVote(chain.Statement{Position: a.At, Digest: a.Digest})
		}
	}
	if c := p.machine.Decision(); c != nil && !p.decided {
		p.decided = true
		fmt.Fprintf(&p.out, "decide %s in round %d with %d signers\n", block(c.Digest), c.Round, c.Signers.Len())
	}
}

func TestEightyOf120IsNoQuorum(t *testing.T) {
	m := consensus.New(chaintest.New(120).Genesis, 1)
	for signer := range 81 {
		if m.Decision() != nil {
			t.Fatalf("decided with %d precommits", signer)
		}
		m.AddVote(chain.Statement{Position: at("0", "precommit"), Digest: digest("A"), Signer: signer})
	}
	if m.Decision() == nil {
		t.Fatal("81 precommits did not decide")
	}
}

func TestAFloodOfRoundsTakesNoMemory(t *testing.T) {
	m := consensus.New(chaintest.New(4).Genesis, 1)
	round := 10
	allocs := testing.AllocsPerRun(1000, func() {
		round++
		m.AddVote(chain.Statement{Position: chain.Position{Height: 1, Round: round, Step: chain.Prevote}, Signer: 3})
	})
	if m.Next(); m.Round() != 0 || len(m.Missing(round-1, nil, nil)) != 0 || allocs > 2 {
		t.Fatalf("one liar moved us to round %d, left old votes behind or cost %v allocations a vote", m.Round(), allocs)
	}
}
