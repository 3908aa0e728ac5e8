package checker

import (
	"fmt"
	"slices"
	"strings"
)

// trace describes a failure, and the steps that lead to a state and on from it.
func (s *search) trace(failure string, index int, lines ...string) string {
	for ; index != 0; index = int(s.parents[index]) {
		from, found := s.states[s.parents[index]], false
		s.expand(from, func(by step, to state, failure string) {
			if to == s.states[index] && failure == "" && !found {
				lines, found = append(lines, s.describe(from, by, to)), true
			}
		})
	}
	slices.Reverse(lines)
	text := failure + "\n"
	if s.Liar != Nobody {
		text += fmt.Sprintf("v%d lies. ", s.Liar)
	}
	text += fmt.Sprintf("The proposers are %v. A0 is a header built in round 0, and B0 a second one.\n", s.Proposers)
	for i, line := range lines {
		text += fmt.Sprintf("%3d. %s\n", i+1, line)
	}
	return text
}

func (s *search) describe(from state, by step, to state) string {
	if by.move == nil {
		text := fmt.Sprintf("THE NETWORK TURNS TIMELY, so round %d must decide", to.target)
		if by.validator != Nobody {
			text += fmt.Sprintf(", and v%d dies", by.validator)
		}
		return text
	}
	var causes, effects []string
	for _, m := range s.essentials(from.locals[by.validator], by.move) {
		if m.kind != recalled {
			causes = append(causes, "gets "+m.String())
		}
	}
	if e := by.move.event; e != nothing && !(e.isTimer() && s.move(from.locals[by.validator], by.move.batch, nothing).acts()) {
		causes = append(causes, by.move.event.String())
	}
	for _, m := range by.move.said {
		effects = append(effects, "sends "+strings.TrimPrefix(m.String(), fmt.Sprintf("v%d's ", by.validator)))
	}
	if effects = slices.Concat(by.move.notes, effects); effects == nil && by.move.to != 0 && s.locals[by.move.to].voter.Handshake().Asking() {
		effects = []string{"asks for the others' locks"}
	}
	text := fmt.Sprintf("v%d %s", by.validator, strings.Join(effects, ", "))
	for _, cause := range causes {
		text += "\n          <- " + cause
	}
	return text
}

// essentials returns a move's batch without the messages that make no difference to it. A handshake keeps all its answers.
func (s *search) essentials(from localID, m *move) []message {
	batch := m.batch
	for i := len(batch) - 1; i >= 0 && m.event < handshake; i-- {
		if fewer := slices.Delete(slices.Clone(batch), i, i+1); s.move(from, fewer, m.event).equals(m) {
			batch = fewer
		}
	}
	return batch
}
