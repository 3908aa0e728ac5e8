package sim

import (
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
)

var sliceTactics = []string{"withheld slices", "slow slices", "false slices", "false claims", "false hunger"}

// spoilSlices has most liars, followers and validators alike, also lie to the followers that pull from them.
// It has dice of its own, so that the rest of a scenario stays as it is.
func (s *scenario) spoilSlices(d dice) {
	for id := range len(s.powers) + s.followers {
		if len(s.liars[id]) > 0 && s.followers > 0 && d.chance(0.7) {
			s.liars[id] = append(slices.Clip(s.liars[id]), drawTactics(d, sliceTactics)...)
		}
	}
}

// delaySlice sends each slice up to a second late.
func (l *liar) delaySlice(to *node, m wire.Message) wire.Message {
	if !is[*wire.Slice](m) {
		return m
	}
	l.world.after(l.between(0, time.Second), func() {
		if l.node.up() {
			l.send(to, m)
		}
	})
	return nil
}

// spoilSlice changes a blob or the table, leaves one out, or refuses.
func (l *liar) spoilSlice(_ *node, m wire.Message) wire.Message {
	genuine, ok := m.(*wire.Slice)
	if !ok || len(genuine.Blobs) == 0 {
		return m
	}
	spoilt := *genuine
	switch l.IntN(5) {
	case 0:
		spoilt.Blobs = append([]chain.Blob{l.blob()}, genuine.Blobs[1:]...)
	case 1:
		spoilt.Blobs = genuine.Blobs[1:]
	case 2:
		spoilt.Table = nil
	case 3:
		if spoilt.Table = slices.Clone(genuine.Table); spoilt.Table != nil {
			spoilt.Table[l.IntN(len(spoilt.Table))]++
		}
	default:
		return &wire.Slice{Row: genuine.Row, Index: genuine.Index, Refused: true}
	}
	return &spoilt
}

// claimSlices answers each part of a stream with the claim to have its whole row, at once and to everybody.
func (l *liar) claimSlices(m wire.Message) {
	if part, ok := m.(*wire.Part); ok && l.uses("false claims") {
		l.world.coverage["lie: false claims"]++
		l.broadcast(&wire.Has{Rows: []wire.Held{{Row: part.Row, Slices: wire.AllSlices(part.Row)}}})
	}
}

// beg says that the liar is starved and has nothing, so that it is shown every slice first.
func (l *liar) beg(_ *node, m wire.Message) wire.Message {
	switch m := m.(type) {
	case *wire.Pull:
		return &wire.Pull{From: m.From, Starved: true}
	case *wire.Has:
		return nil
	}
	return m
}
