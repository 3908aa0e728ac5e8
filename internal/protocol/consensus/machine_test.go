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
//	new POWER...                             a watching machine; validator 0 has no turn
//	turn ROUND                               gives it one
//	start [ROUND STEP [ROUND BLOCK [bare]]]  with the last position signed, and a lock
//	propose BLOCK POLKA_ROUND [bad|early]
//	open|prevote|precommit ROUND BLOCK SIGNER...
//	report SIGNER ROUND BLOCK                its lock
//	lack|hold BLOCK                          its blobs, which are here unless told otherwise
//	expire TIMER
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
	turns   map[int]bool
	blocks  map[string]*chain.Header
	lacks   map[string]bool
	said    map[string]bool // what is printed only once
	out     strings.Builder
}

func (p *player) Proposer(round int) int {
	if p.turns[round] {
		return 0
	}
	return 1
}

func (p *player) Holds(h *chain.Header) bool { return !p.lacks[p.name(h.Hash())] }

var steps = map[string]chain.Step{"open": chain.Open, "prevote": chain.Prevote, "precommit": chain.Precommit}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func number(s string) int { return must(strconv.Atoi(s)) }

// header returns a block's header, which is built in the round that first names it.
func (p *player) header(block string, round int) *chain.Header {
	if p.blocks[block] == nil {
		draft := *p.net.Header(p.net.Anchor(), "demo", chaintest.Blob([]byte(block)))
		draft.Round, draft.Proposer = round, p.Proposer(round)
		p.blocks[block] = p.net.Extend(p.net.Anchor(), draft)
	}
	return p.blocks[block]
}

func (p *player) name(digest chain.Hash) string {
	for block, h := range p.blocks {
		if h.Hash() == digest {
			return block
		}
	}
	return "nil"
}

func (p *player) polka(block string, round int) chain.Polka {
	h := p.header(block, round)
	var votes []chain.Verified
	for signer := 1; signer < len(p.net.Keys); signer++ {
		votes = append(votes, p.sign(signer, chain.Position{Height: 1, Round: round, Step: chain.Prevote}, h.Hash()))
	}
	return must(must(p.net.Assemble(h, votes)).Polka())
}

func (p *player) sign(signer int, at chain.Position, digest chain.Hash) chain.Verified {
	return must(p.net.Authenticate(p.net.SignStatement(p.net.Keys[signer], at, digest)))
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
		p.machine = consensus.New(p.net.Charter, 0, 1)
		p.turns, p.blocks, p.lacks, p.said = map[int]bool{}, map[string]*chain.Header{}, map[string]bool{}, map[string]bool{}
	case "turn":
		p.turns[number(args[0])] = true
	case "start":
		last, lock := chain.Position{}, consensus.Unlocked
		if len(args) > 0 {
			last = at(args[0], args[1])
		}
		if len(args) > 2 {
			lock = consensus.LockOn(p.polka(args[3], number(args[2])))
		}
		if len(args) > 4 {
			lock.Polka = chain.Polka{}
		}
		p.machine.Start(last, lock)
	case "propose":
		p.propose(args)
	case "open", "prevote", "precommit":
		var digest chain.Hash
		if args[1] != "-" {
			digest = p.header(args[1], number(args[0])).Hash()
		}
		for _, signer := range args[2:] {
			if vote := p.sign(number(signer), at(args[0], command), digest); !p.machine.Votes().Wants(vote.Statement()) {
				fmt.Fprintf(&p.out, "not wanted from %s\n", signer)
			} else if first := p.machine.Add(vote); first != nil {
				fmt.Fprintf(&p.out, "evidence: %s also voted for %s\n", signer, p.name(first.Digest))
			}
		}
	case "report":
		p.machine.Report(number(args[0]), p.polka(args[2], number(args[1])))
	case "lack", "hold":
		p.lacks[args[0]] = command == "lack"
	case "expire":
		for timer := range consensus.Timers {
			if timer.String() == args[0] {
				p.machine.Expire(timer)
			}
		}
	default:
		panic("unknown command " + command)
	}
}

func (p *player) propose(args []string) {
	round := p.machine.Round()
	var polka *chain.Certificate
	if polkaRound := number(args[1]); polkaRound != chain.NoRound {
		polka = p.polka(args[0], polkaRound).Proof().Certificate
	}
	h, proposer := p.header(args[0], round), p.Proposer(round)
	seal := p.sign(proposer, chain.Position{Height: 1, Round: round, Step: chain.Seal}, chain.SealDigest(h, polka))
	verdict := consensus.Valid
	if len(args) > 2 {
		verdict = map[string]consensus.Verdict{"bad": consensus.Invalid, "early": consensus.Early}[args[2]]
	}
	p.machine.Add(seal)
	p.machine.Propose(must(p.net.VerifyProposal(proposer, seal.Statement(), h, polka)), verdict)
}

func (p *player) drain() {
	for action := p.machine.Next(p); action != nil; action = p.machine.Next(p) {
		switch a := action.(type) {
		case consensus.Enter:
			fmt.Fprintf(&p.out, "enter round %d\n", a.Round)
		case consensus.Wait:
			fmt.Fprintf(&p.out, "start timer: %s\n", a.Timer)
		case consensus.Sign:
			if a.At.Step == chain.Open {
				fmt.Fprintf(&p.out, "open round %d\n", a.At.Round)
			} else {
				fmt.Fprintf(&p.out, "%s %s in round %d\n", a.At.Step, p.name(a.Digest), a.At.Round)
			}
			p.machine.Add(p.sign(0, a.At, a.Digest))
		case consensus.Precommit:
			fmt.Fprintf(&p.out, "lock and precommit %s in round %d\n", p.name(a.Polka.Hash()), a.Polka.Round())
			p.machine.Add(p.sign(0, chain.Position{Height: 1, Round: a.Polka.Round(), Step: chain.Precommit}, a.Polka.Hash()))
		}
	}
	_, fetch := p.machine.Needs(p)
	for _, polka := range fetch {
		p.sayOnce("fetch %s", p.name(polka.Hash()))
	}
	if again, ok := p.machine.Turn(p); ok && again.IsZero() {
		p.sayOnce("propose a fresh block in round %d", p.machine.Round())
	} else if ok {
		p.sayOnce("propose %s again in round %d, with the polka of round %d", p.name(again.Hash()), p.machine.Round(), again.Round())
	}
	if votes := p.machine.Decision(); votes != nil {
		p.sayOnce("decide %s in round %d with %d signers", p.name(votes[0].Statement().Digest), votes[0].Statement().Round, len(votes))
	}
}

func (p *player) sayOnce(format string, args ...any) {
	if line := fmt.Sprintf(format, args...); !p.said[line] {
		p.said[line] = true
		p.out.WriteString(line + "\n")
	}
}

func TestEightyOf120IsNoQuorum(t *testing.T) {
	p := player{net: chaintest.New(120)}
	m := consensus.New(p.net.Charter, 0, 1)
	for signer := range 81 {
		if m.Decision() != nil {
			t.Fatalf("decided with %d precommits", signer)
		}
		m.Add(p.sign(signer, at("0", "precommit"), chain.Hash{1}))
	}
	if m.Decision() == nil {
		t.Fatal("81 precommits did not decide")
	}
}

func TestAFloodOfRoundsTakesNoMemory(t *testing.T) {
	p := &player{net: chaintest.New(4)}
	m := consensus.New(p.net.Charter, 0, 1)
	var flood []chain.Verified
	for round := 11; round <= 1011; round++ {
		flood = append(flood, p.sign(3, chain.Position{Height: 1, Round: round, Step: chain.Prevote}, chain.Hash{}))
	}
	allocs := testing.AllocsPerRun(1000, func() {
		m.Add(flood[0])
		flood = flood[1:]
	})
	if m.Next(p); m.Round() != 0 || len(m.Votes().Missing(1010, nil, nil, nil)) != 0 || allocs > 2 {
		t.Fatalf("one liar moved us to round %d, left old votes behind or cost %v allocations a vote", m.Round(), allocs)
	}
}
