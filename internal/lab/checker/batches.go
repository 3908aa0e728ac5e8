package checker

import (
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/consensus"
)

// batcher finds all that a validator could do next, given what has been sent.
//
// It does not try every subset of the messages. A rule of the protocol reads the statements of one step,
// and besides them at most a proposal or a polka, and a timer, so it tries the batches of that shape.
// TestLargerBatchesCauseNothingNew checks that against the real code.
type batcher struct {
	*runner
	id          localID
	self, round int8
	sent        []message
	idle        *move // what it does with no message at all
	found       []*move
}

// possibleMoves returns what a validator could do with any part of what has been sent.
func (s *search) possibleMoves(id localID, sent setID) []*move {
	l := s.locals[id]
	sent = s.sets.filter(sent, func(m message) bool {
		return m.isQuorum() && m.kind != commit || m.round >= l.round() && (m.from != l.self || m.round == l.round())
	})
	moves, ok := s.possible[inbox{id, sent}]
	if !ok {
		b := batcher{runner: s.runner, id: id, self: l.self, round: l.round(), sent: s.sets.members[sent]}
		b.tryAll()
		moves, s.possible[inbox{id, sent}] = b.found, b.found
	}
	return moves
}

func (b *batcher) tryAll() {
	b.idle = b.try(nothing)
	headers := append(b.proposals(), polkasIn(b.sent)...)
	for _, m := range headers {
		b.try(nothing, m)
	}
	b.try(giveUpEarly)
	if nils := b.earlierNils(); nils != nil {
		b.tryWithPolkas(nothing, nils)
	}
	for _, step := range []chain.Step{chain.Open, chain.Prevote, chain.Precommit} {
		var choices [][]message
		for peer := range int8(validators) {
			if peer != b.self {
				choices = append(choices, b.statementsOf(peer, step))
			}
		}
		b.tryStatements(nil, choices, headers)
	}
}

// tryStatements tries a batch, and all that add at most one statement from each of the choices.
// A batch that has an effect of its own is not extended, since the rest can come with the next move.
func (b *batcher) tryStatements(batch []message, choices [][]message, headers []message) {
	m := b.try(nothing, batch...)
	if m.acts() && !m.equals(b.idle) {
		return
	}
	for timer, armed := range m.armed {
		if armed && timer == int(consensus.Reports) {
			b.tryWithPolkas(event(timer), batch)
		} else if armed {
			b.try(event(timer), batch...)
		}
	}
	for _, header := range headers {
		votesForIt := func(vote message) bool { return vote.step == chain.Prevote && vote.block == header.block }
		if header.blobs && slices.ContainsFunc(batch, votesForIt) {
			b.try(nothing, append(slices.Clip(batch), header)...)
		}
	}
	for i, statements := range choices {
		for _, s := range statements {
			b.tryStatements(append(slices.Clip(batch), s), choices[i+1:], headers)
		}
	}
}

func (b *batcher) tryWithPolkas(e event, batch []message) {
	b.try(e, batch...)
	for _, p := range polkasIn(b.sent) {
		b.try(e, append(slices.Clip(batch), p)...)
	}
}

func (b *batcher) try(e event, batch ...message) *move {
	m := b.move(b.id, batch, e)
	if m.acts() && !slices.ContainsFunc(b.found, m.equals) {
		b.found = append(b.found, m)
	}
	return m
}

// equals reports whether two moves have the same effect, and are allowed at the same times.
func (m *move) equals(other *move) bool {
	return m.to == other.to && m.event == other.event && m.decided == other.decided && m.fault == other.fault &&
		slices.Equal(m.said, other.said) && m.rejects() == other.rejects()
}

func (m *move) rejects() bool {
	return slices.ContainsFunc(m.batch, func(given message) bool { return given.invalid })
}

// statementsOf returns a peer's statement for a step of our round, or else one that
// shows it past that step. For the open, it adds those of the later rounds. A restored peer may have both voted and passed.
func (b *batcher) statementsOf(peer int8, step chain.Step) (choices []message) {
	if int(peer) == b.Liar {
		return b.lies(step)
	}
	for _, m := range b.sent { // They are in the order of their positions.
		if m.kind == statement && m.from == peer && (m.round > b.round || m.step >= step) &&
			(choices == nil || step == chain.Open && m.step == chain.Open || (b.Restored != nil || b.Rebooted != nil) && step != chain.Open && m.step == chain.Pass && m.round == b.round) {
			choices = append(choices, m)
		}
	}
	return choices
}

// lies returns what the liar can sign for a step. Blocks that no honest validator has voted for are all alike, and so are later rounds.
func (b *batcher) lies(step chain.Step) []message {
	lie := func(round int8, digest block) message {
		return message{kind: statement, from: int8(b.Liar), round: round, step: step, block: digest}
	}
	if step == chain.Open {
		return []message{lie(b.round, 0), lie(maxRounds, 0)}
	}
	lies := []message{lie(b.round, 0), lie(b.round, unknown)}
	for _, m := range b.sent {
		if m.kind == statement && m.round == b.round && m.step == step && !slices.Contains(lies, lie(b.round, m.block)) {
			lies = append(lies, lie(b.round, m.block))
		}
	}
	return lies
}

// proposals returns the seals that can arrive in our round, each with its blobs, without them, and judged invalid.
func (b *batcher) proposals() (choices []message) {
	offer := func(m message) {
		for _, how := range [][2]bool{{true, false}, {false, false}, {false, true}} {
			m.blobs, m.invalid = how[0], how[1]
			choices = append(choices, m)
		}
	}
	sealed := message{kind: proposal, from: int8(b.proposer(int(b.round))), round: b.round, block: freshBlock(b.round), since: chain.NoRound}
	lying := int(sealed.from) == b.Liar
	if i := slices.IndexFunc(b.sent, func(m message) bool { return m.kind == proposal && m.round == b.round }); i >= 0 {
		sealed = b.sent[i]
	} else if !lying {
		return nil
	}
	offer(sealed)
	// The liar's two headers are alike unless one is junk, so the second is needed only once the first has a vote. Searches with reboots leave it out.
	if second := sealed; lying && b.Rebooted == nil && (b.Junk || slices.ContainsFunc(b.sent, func(m message) bool { return m.kind == statement && m.block == sealed.block })) {
		second.block++
		offer(second)
	}
	for _, p := range b.sent {
		again := sealed
		again.block, again.since = p.block, p.round
		switch {
		case p.kind != polka || p.round >= b.round || again == sealed || b.Liar == Nobody:
		case lying:
			offer(again)
		case p.block == sealed.block && !b.forge.proposal(again, sealed.since).IsZero():
			offer(again) // The liar passes an honest seal on with another polka, and verification lets it.
		}
	}
	return choices
}

// earlierNils returns nil prevotes for every earlier round: a quorum if the round had one, and otherwise one vote less.
// It does not ask whether those few were cast. Sound code does nothing with them, and to remember them would more than double the states.
func (b *batcher) earlierNils() (nils []message) {
	for round := range b.round {
		m := message{kind: nilQuorum, round: round}
		if !slices.Contains(b.sent, m) {
			m.kind = shortNils
		}
		nils = append(nils, m)
	}
	return nils
}

// polkasIn returns the polkas among some messages, each without its blobs and with them.
func polkasIn(messages []message) (polkas []message) {
	for _, m := range messages {
		if m.kind == polka {
			with := m
			with.blobs = true
			polkas = append(polkas, m, with)
		}
	}
	return polkas
}
