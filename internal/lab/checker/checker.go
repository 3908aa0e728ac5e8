// Package checker is a model checker that runs the real voting code: package
// voter, with consensus and signer beneath it. It visits every state that four
// validators can reach at one height, within the bounds of a [Config], and checks:
//
//   - agreement: no two blocks can both get a quorum of precommits;
//   - single signing: a validator only ever signs past all that it has signed;
//   - progress: from every state, once the network is timely, the first round that
//     begins with an honest proposer decides, whatever the liar goes on to do.
//
// The search is breadth-first, so a failure comes with a shortest trace.
// README.md says which reductions it relies on, and what it leaves out.
//
//	checker.go  the search
//	local.go    one move of one validator, by the real code
//	batches.go  the messages that it may be given, the liar's among them
//	timely.go   what is sure to happen once the network is timely
//	faults.go   restarts, lost disks and handshakes
//	restores.go whole machines that are put back
//	message.go  small names for messages, and the real ones behind them
//	trace.go    a failure in words
//	copy.go     copying and comparing Voters and pools
//
// [CheckCrossing], in crossing.go, follows one restored validator across a change of the charter.
//
// [CheckLogs], in logs.go, searches the rule of ordered namespaces.
//
// [CheckPosts] is another search, of a post's life at a follower and its gateways:
//
//	posts.go    its steps, and the promises that it checks
//	pools.go    one event at one pool, by the real code
package checker

import (
	"cmp"
	"fmt"
	"iter"
	"slices"

	"github.com/barge-chain/barge/chain"
)

// The validators have equal power.
const validators, quorum = 4, 3

// Nobody fills a part of a Config that no validator plays.
const Nobody = -1

// Config is the bounds of one search.
type Config struct {
	// Proposers has whose turn each round is, and repeats.
	Proposers []int
	// Rounds is how many rounds can begin before the network turns timely. The search goes on past them from there.
	Rounds int
	// Liar may sign anything, show any polka that honest prevotes allow, and withhold headers and blobs.
	Liar int
	// Restarts lets every validator restart, any number of times.
	Restarts bool
	// Wiped may lose its disk, or the blobs of its lock, once. Its operator then runs barge recover.
	Wiped int
	// Boundary makes the height the first of a charter, under which one validator is new and the others have new indexes.
	Boundary bool
	// Restored may be put back from backups, beside no liar. Only agreement and single signing are checked then.
	Restored []Restore
	// Resumes has the operator run barge resume at every validator that waits. HasNotes has each restore leave its note.
	Resumes, HasNotes bool
	// Recovers has the operator run barge recover there too. FromBackup makes the notes those of barge restore.
	Recovers, FromBackup bool
	// Mortal dies for good, at any time before the network turns timely.
	Mortal int
	// SpareRounds is how many honest proposers' rounds that begin on a timely network may fail.
	SpareRounds int
}

func (c Config) proposer(round int) int { return c.Proposers[round%len(c.Proposers)] }

// Result is what a search found.
type Result struct {
	States int // of the whole network
	Timely int // those of them in which the network has turned timely
	Locals int // of single validators
	Runs   int // of the real code
	// Failure is a shortest trace that breaks a promise, or empty.
	Failure string
}

// state is a state of the whole network.
type state struct {
	locals [validators]localID
	// sent is what may arrive at any time, any number of times, or never. sure is what must arrive.
	sent, sure setID
	target     int8 // the round that must decide; zero until the network is timely
	recovered  bool
}

func (at state) isTimely() bool { return at.target != 0 }

// step leads from one state to the next. Without a move, the network turns timely and the validator dies.
type step struct {
	validator int
	move      *move
}

// visitor is shown each step from a state, with where it leads and the promise that it breaks, if any.
type visitor func(by step, to state, failure string)

// inbox is a validator's state, and the messages that matter to it.
type inbox struct {
	id       localID
	messages setID
}

type search struct {
	*runner
	sets     *sets
	possible map[inbox][]*move
	answers  map[[2]localID][]message
	resends  map[localID][]message

	states  []state // in the order in which they were found
	parents []int32
}

func newSearch(c Config) *search {
	s := &search{
		runner: newRunner(c), sets: newSets(),
		possible: map[inbox][]*move{}, answers: map[[2]localID][]message{}, resends: map[localID][]message{},
	}
	var first state
	var said []message
	for self := range int8(validators) {
		if int(self) != c.Liar {
			m := s.start(self)
			first.locals[self], said = m.to, append(said, m.said...)
		}
	}
	s.states, s.parents = []state{s.record(first, said, nil)}, []int32{0}
	return s
}

// Check searches until it has visited every state or found a failure.
func Check(c Config) (r Result) {
	s := newSearch(c)
	seen := map[state]struct{}{s.states[0]: {}}
	for i := 0; i < len(s.states) && r.Failure == ""; i++ {
		halt := s.expand(s.states[i], func(by step, to state, failure string) {
			if failure != "" && r.Failure == "" {
				r.Failure = s.trace(failure, i, s.describe(s.states[i], by, to))
			}
			if _, ok := seen[to]; !ok {
				seen[to], s.states, s.parents = struct{}{}, append(s.states, to), append(s.parents, int32(i))
			}
		})
		if halt != "" {
			r.Failure = s.trace(halt, i)
		}
		if s.states[i].isTimely() {
			r.Timely++
		}
	}
	r.States, r.Locals, r.Runs = len(s.states), len(s.locals)-1, len(s.moves)
	return r
}

// expand visits all that can follow a state. It returns a failure if the height has halted there.
func (s *search) expand(at state, visit visitor) (failure string) {
	if s.putBack(at, visit) || s.catchUp(at, visit) {
		return ""
	}
	if at.isTimely() {
		return s.expandTimely(at, visit)
	}
	if s.Wiped == Nobody && s.Restored == nil || at.recovered { // Progress without a recovery is left to the other searches.
		visit(step{validator: s.Mortal}, s.turnTimely(at), "")
	}
	for self := range s.living(at) {
		id := at.locals[self]
		moves := slices.Clip(s.possibleMoves(id, at.sent))
		if s.Restored != nil {
			moves = append(moves, s.vouchings(at, self)...)
		} else if s.locals[id].voter.Handshake().Asking() {
			moves = append(moves, s.handshakes(at, self, handshake)...)
		}
		if s.Restarts {
			moves = append(moves, s.restarts(id)...)
		}
		if int(self) == s.Wiped && !at.recovered {
			moves = slices.Concat(moves, s.handshakes(at, self, wipe), s.handshakes(at, self, loseBlobs))
		}
		for _, m := range moves {
			s.apply(at, self, m, visit)
		}
	}
	return ""
}

func (s *search) living(at state) iter.Seq[int8] {
	return func(yield func(int8) bool) {
		for self, id := range at.locals {
			if id != 0 && !yield(int8(self)) {
				return
			}
		}
	}
}

// apply visits the state to which a move leads, if that is within the bounds.
//
// A decision is checked and not followed. For safety, a validator that has decided is like
// one that is slow. For progress, it shows the others its commit, which ends the height.
func (s *search) apply(at state, self int8, m *move, visit visitor) {
	by := step{int(self), m}
	switch {
	case m.fault != "":
		visit(by, at, m.fault)
	case m.decided != 0 && !slices.Contains(s.sets.members[at.sent], message{kind: commit, block: m.decided}):
		visit(by, at, fmt.Sprintf("v%d decides %s without a quorum", self, m.decided))
	case m.to == 0 || s.isBesideRestores(s.locals[m.to]):
	case at.isTimely() && s.locals[m.to].round() > at.target:
		visit(by, at, fmt.Sprintf("progress is broken: round %d had to decide, and has ended", at.target))
	case !at.isTimely() && int(s.locals[m.to].round()) >= s.Rounds:
	default:
		at.locals[self], at.recovered = m.to, at.recovered || m.event >= wipe
		at = s.record(at, m.said, m.said)
		visit(by, at, s.disagreement(at))
	}
}

// catchUp has a validator that is behind the horizon follow the others' opens, and reports whether one has.
func (s *search) catchUp(at state, visit visitor) bool {
	horizon := s.horizon(at)
	for self := range s.living(at) {
		if s.locals[at.locals[self]].round() < horizon {
			opens := s.sets.filter(cmp.Or(at.sure, at.sent), func(m message) bool { return m.kind == statement && m.step == chain.Open })
			if m := s.move(at.locals[self], s.sets.members[opens], nothing); m.acts() {
				s.apply(at, self, m, visit)
				return true
			}
		}
	}
	return false
}

// horizon returns the earliest round in which anybody may still sign.
//
// Once two validators have left a round, a third follows them before anything else happens. Whatever it might do
// there it could have done before the second left, and the search tries that order too. With a recovery and a
// liar the order matters, because a validator can answer first and lock afterwards, so there the slowest sets the horizon. So it does after a restore.
func (s *search) horizon(at state) int8 {
	rounds := make([]int8, 0, validators)
	for self := range s.living(at) {
		if int(self) != s.Mortal {
			rounds = append(rounds, s.locals[at.locals[self]].round())
		}
	}
	slices.Sort(rounds)
	if s.Wiped != Nobody && s.Liar != Nobody && !at.isTimely() || s.hasRestored(at) {
		return rounds[0]
	}
	return rounds[len(rounds)-2]
}

// record adds new messages to a state, with the quorums that they complete, and drops those from before the horizon.
func (s *search) record(at state, said, sure []message) state {
	sent := s.sets.copyOf(at.sent)
	for _, m := range said {
		if m.kind != report && !slices.Contains(sent, m) { // A report may be lost, and its polka may arrive in any case.
			sent = append(sent, m)
			sent = append(sent, s.quorumWith(m, sent)...)
		}
	}
	horizon := s.horizon(at)
	isPast := func(m message) bool { return m.round < horizon && !m.isQuorum() }
	at.sent = s.sets.intern(slices.DeleteFunc(sent, isPast))
	if at.isTimely() {
		at.sure = s.sets.intern(slices.DeleteFunc(append(s.sets.copyOf(at.sure), sure...), isPast))
	}
	return at
}

// quorumWith returns the quorum that a vote is part of, if the liar's vote is all that it may lack.
// Too few votes for a block count as well, if the real code would take them for a certificate.
func (s *search) quorumWith(vote message, sent []message) []message {
	var signers chain.Set
	if s.Liar != Nobody {
		signers.Add(s.Liar)
	}
	for _, m := range sent {
		if m.kind == statement && m.round == vote.round && m.step == vote.step && m.block == vote.block {
			signers.Add(int(m.from))
		}
	}
	switch votes := signers.Len(); {
	case !vote.step.IsVote():
	case votes < quorum && (vote.block == 0 || !s.forge.certifies(ballot{vote.step, votes})):
	case vote.step == chain.Prevote && vote.block == 0:
		return []message{{kind: nilQuorum, round: vote.round}}
	case vote.step == chain.Prevote:
		return []message{{kind: polka, round: vote.round, block: vote.block}}
	case vote.block != 0:
		return []message{{kind: commit, block: vote.block}}
	}
	return nil
}

func (s *search) disagreement(at state) string {
	var first block
	for _, m := range s.sets.members[at.sent] {
		if m.kind == commit && first != 0 {
			return fmt.Sprintf("agreement is broken: both %s and %s have a quorum of precommits", first, m.block)
		} else if m.kind == commit {
			first = m.block
		}
	}
	return ""
}
