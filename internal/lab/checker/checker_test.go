package checker

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"strings"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/consensus"
)

var (
	size = flag.String("size", "quick", "which searches to run: quick, short or long")
	more = flag.Int("more", 0, "rounds to add to the bounds of every search")
)

var inTurn = []int{0, 1, 2, 3}

func withLiar(rounds, liar int, proposers []int) Config {
	return Config{Proposers: proposers, Rounds: rounds, Liar: liar, Wiped: Nobody, Mortal: Nobody}
}

func withRestarts(rounds, liar int) Config {
	return Config{Proposers: inTurn, Rounds: rounds, Liar: liar, Wiped: Nobody, Mortal: Nobody, Restarts: true}
}

// A recovered lock can get its polka back just after the proposer has sealed another block, which costs one round.
func withRecovery(rounds, wiped, liar, mortal int) Config {
	return Config{Proposers: inTurn, Rounds: rounds, Liar: liar, Wiped: wiped, Mortal: mortal, SpareRounds: 1}
}

func withRestores(rounds int, restored ...Restore) Config {
	return Config{Proposers: inTurn, Rounds: rounds, Liar: Nobody, Wiped: Nobody, Mortal: Nobody, Restored: restored}
}

func atBoundary(c Config) Config {
	c.Boundary = true
	return c
}

func searches(t *testing.T) []Config {
	switch *size {
	case "quick":
		return []Config{withRestarts(1, 3)}
	case "short":
		return []Config{
			withRecovery(2, 0, 2, Nobody), withRecovery(2, 2, 1, Nobody), withLiar(3, 1, inTurn), withLiar(3, 2, inTurn), withRestarts(2, 0), withRestarts(2, 1),
			withRecovery(1, 2, 0, Nobody), withRecovery(1, 2, Nobody, 0), withRestores(2, Restore{0, 1}, Restore{1, 0}), atBoundary(withRestarts(2, 1)),
		}
	case "long":
		all := []Config{withLiar(3, 0, []int{0, 1, 0, 2, 0, 3}), withLiar(3, 0, []int{1, 0, 2, 0, 3, 0})}
		// In the last, the second that is put back relies on the word of the first.
		all = append(all, withRestores(2, Restore{0, 1}, Restore{1, 0}), withRestores(2, Restore{2, 3}, Restore{3, 2}), withRestores(2, Restore{0, 1}, Restore{1, 2}))
		for faulty := range validators {
			all = append(all, withLiar(3, faulty, inTurn), withRestarts(2, faulty), atBoundary(withRestarts(2, faulty)))
			for wiped := range validators {
				if wiped != faulty {
					all = append(all, withRecovery(2, wiped, faulty, Nobody), withRecovery(2, wiped, Nobody, faulty))
				}
			}
		}
		return all
	}
	t.Fatalf("there is no size %q", *size)
	return nil
}

func nameOf(c Config) string {
	name := fmt.Sprintf("rounds-%d", c.Rounds)
	for i, seat := range []int{c.Liar, c.Wiped, c.Mortal} {
		if seat != Nobody {
			name += fmt.Sprintf("-%s-%d", [...]string{"liar", "wiped", "mortal"}[i], seat)
		}
	}
	if r := c.Restored; r != nil {
		name += fmt.Sprintf("-restored-%d-%d-without-%d-%d", r[0].Validator, r[1].Validator, r[0].Unheard, r[1].Unheard)
	}
	if c.Boundary {
		name += "-boundary"
	}
	if c.Restarts {
		name += "-restarts"
	}
	if !slices.Equal(c.Proposers, inTurn) {
		name += "-turns-" + strings.NewReplacer("[", "", " ", "", "]", "").Replace(fmt.Sprint(c.Proposers))
	}
	return name
}

func TestEveryState(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	debug.SetGCPercent(200)
	for _, c := range searches(t) {
		c.Rounds += *more
		t.Run(nameOf(c), func(t *testing.T) {
			t.Parallel()
			r := Check(c)
			t.Logf("%d states, %d of them timely; %d local states, %d runs of the real code", r.States, r.Timely, r.Locals, r.Runs)
			if r.Failure != "" {
				t.Fatal(r.Failure)
			}
		})
	}
}

// Two of the three that have precommitted a block are restored, and the third is away. The operator lets them go on without it.
func TestOnlyTheNotesOfRestoresKeepTheOperatorFromForkingTheChain(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	kinds := []bool{true}
	if *size == "long" { // The fork is a million states away.
		kinds = append(kinds, false)
	}
	for _, hasNotes := range kinds {
		t.Run(fmt.Sprint("notes ", hasNotes), func(t *testing.T) {
			t.Parallel()
			c := withRestores(2, Restore{0, 2}, Restore{1, 2})
			c.Resumes, c.HasNotes = true, hasNotes
			r := Check(c)
			if t.Logf("%d states: %s", r.States, r.Failure); hasNotes && r.Failure != "" || !hasNotes && !strings.HasPrefix(r.Failure, "agreement") {
				t.Error("the search does not end as it should")
			}
		})
	}
}

// Three that have precommitted a block are restored. All four answer, and the operator runs both commands.
func TestValidatorsFromBackupsSignNothingAgainBesideAWitness(t *testing.T) {
	for _, fromBackup := range []bool{true, false} {
		t.Run(fmt.Sprint("from backups ", fromBackup), func(t *testing.T) {
			t.Parallel()
			c := withRestores(1, Restore{0, Nobody}, Restore{1, Nobody}, Restore{2, Nobody})
			c.Resumes, c.Recovers, c.HasNotes, c.FromBackup = true, true, true, fromBackup
			r := Check(c)
			if t.Logf("%d states: %s", r.States, r.Failure); fromBackup != (r.Failure == "") {
				t.Error("the search does not end as it should")
			}
		})
	}
}

// Two that have precommitted a block are restored, and may recover. Nobody remembers their votes, and any of those may still arrive.
func TestTwoValidatorsFromBackupsRecoverWithoutAFork(t *testing.T) {
	c := withRestores(1+*more, Restore{0, Nobody}, Restore{1, Nobody})
	c.Resumes, c.Recovers, c.HasNotes, c.FromBackup = true, true, true, true
	r := Check(c)
	if t.Logf("%d states", r.States); r.Failure != "" {
		t.Error(r.Failure)
	}
}

// The search tries only small batches. Here validators get any mixture of what has been sent and what the liar
// could sign, as one that forgets nothing would hold it, and must do nothing that the search has not found.
func TestLargerBatchesCauseNothingNew(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	walks := 30
	if *size != "quick" {
		walks = 500
	}
	for _, liar := range []int{0, 1} {
		s, random, acted := newSearch(withLiar(3, liar, inTurn)), rand.New(rand.NewPCG(1, 2)), 0
		for range walks {
			for at := s.states[0]; ; {
				for self := range s.living(at) {
					id := at.locals[self]
					m := s.move(id, randomBatch(s, at, self, random), event(random.IntN(int(consensus.Timers)+1)))
					if m.to == 0 {
						continue
					}
					if acted++; !reaches(s, id, m.to, at.sent) {
						t.Fatalf("the search misses this move:\n%s", s.describe(at, step{int(self), m}, at))
					}
				}
				var next []state
				s.expand(at, func(_ step, to state, _ string) {
					if !to.isTimely() {
						next = append(next, to)
					}
				})
				if next == nil {
					break
				}
				at = next[random.IntN(len(next))]
			}
		}
		if acted < walks {
			t.Fatalf("only %d batches had any effect", acted)
		}
	}
}

// reaches reports whether the search takes a validator to a state in one move, apart from opens on the way.
// A large batch can carry it through a round without one, and the search then sends one open more.
func reaches(s *search, from, to localID, sent setID) bool {
	return slices.ContainsFunc(s.possibleMoves(from, sent), func(m *move) bool {
		return m.to == to || m.to != 0 && s.locals[m.to].round() > s.locals[from].round() && reaches(s, m.to, to, sent)
	})
}

func randomBatch(s *search, at state, self int8, random *rand.Rand) (batch []message) {
	b := batcher{runner: s.runner, self: self, round: s.locals[at.locals[self]].round(), sent: s.sets.members[at.sent]}
	share := random.Float64()
	for _, m := range slices.Concat(b.sent, polkasIn(b.sent)) {
		if random.Float64() < share && (m.isQuorum() && m.kind != commit || m.kind == statement && m.from != self) {
			batch = append(batch, m)
		}
	}
	for range random.IntN(5) {
		lie := message{kind: statement, from: int8(s.Liar), round: b.round + int8(random.IntN(5)/3), step: chain.Open}
		if random.IntN(5) > 0 {
			lie.step, lie.block = chain.Prevote+chain.Step(random.IntN(2)), block(random.IntN(int(freshBlock(b.round))+2))
		}
		batch = append(batch, lie)
	}
	if proposals := b.proposals(); proposals != nil && random.Float64() < share {
		batch = append(batch, proposals[random.IntN(len(proposals))])
	}
	random.Shuffle(len(batch), func(i, j int) { batch[i], batch[j] = batch[j], batch[i] })
	return batch
}

func TestEveryCrossing(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	runs, failure := CheckCrossing()
	if t.Logf("%d runs", runs); failure != "" {
		t.Fatal(failure)
	}
}
