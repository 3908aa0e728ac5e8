package peers

import (
	"slices"

	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// A chain that makes up lost time commits heights in a burst, and messages from
// different peers then overtake each other by more than the two heights that are
// open. Dropping them would cost a round trip of sync, and perhaps our turn, so
// each peer has maxPostponed places for them with us.
const maxPostponed = 64

type postponed struct {
	height  uint64
	places  int
	message wire.Message
}

// Postpone keeps a small message, unverified, if its height is beyond the last
// open one. Of those that are far off it keeps the newest, which carry on where sync will end.
func (p *Peer) Postpone(m wire.Message, height, lastOpen uint64) {
	p.PostponeIn(1, m, height, lastOpen)
}

// PostponeIn is [Peer.Postpone] for a message that is as large as some number of small ones.
func (p *Peer) PostponeIn(places int, m wire.Message, height, lastOpen uint64) {
	if height <= lastOpen || places > maxPostponed {
		return
	}
	if p.freePlaces() < places {
		// Parts only announce, and those of one large block would crowd out its seal and the votes.
		p.postponed = slices.DeleteFunc(p.postponed, func(e postponed) bool { _, part := e.message.(*wire.Part); return part })
	}
	for p.freePlaces() < places && p.postponed[0].height > lastOpen+timing.MaxLag {
		p.postponed = slices.Delete(p.postponed, 0, 1)
	}
	if p.freePlaces() >= places {
		p.postponed = append(p.postponed, postponed{height, places, m})
	}
}

func (p *Peer) freePlaces() int {
	free := maxPostponed
	for _, e := range p.postponed {
		free -= e.places
	}
	return free
}

// TakePostponed removes and returns the messages about the open heights, and drops those about earlier ones.
func (p *Peer) TakePostponed(firstOpen, lastOpen uint64) (due []wire.Message) {
	p.postponed = slices.DeleteFunc(p.postponed, func(e postponed) bool {
		if firstOpen <= e.height && e.height <= lastOpen {
			due = append(due, e.message)
		}
		return e.height <= lastOpen
	})
	return due
}
