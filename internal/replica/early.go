package replica

import (
	"slices"

	"github.com/barge-chain/barge/internal/wire"
)

// A chain that makes up lost time commits heights in a burst, and messages from
// different peers then overtake each other by more than the two heights that we
// work on. Dropping them would cost a round trip of sync, and perhaps our turn.
const (
	earlyHeights  = 8  // beyond those two
	earlyMessages = 64 // for each peer
)

type earlyMessage struct {
	height  uint64
	message wire.Message
}

// postpone keeps a small message, unverified, if its height is nearly due.
func (r *Replica) postpone(p *peer, height uint64, m wire.Message) {
	if len(p.early) == earlyMessages {
		// Parts only announce, and those of one large block would crowd out its seal and the votes.
		p.early = slices.DeleteFunc(p.early, func(e earlyMessage) bool { _, part := e.message.(*wire.Part); return part })
	}
	if height > r.next.number && height <= r.next.number+earlyHeights && len(p.early) < earlyMessages {
		p.early = append(p.early, earlyMessage{height, m})
	}
}

// receivePostponed takes the messages whose height has come.
func (r *Replica) receivePostponed() {
	for _, p := range r.peers {
		var due []wire.Message
		p.early = slices.DeleteFunc(p.early, func(e earlyMessage) bool {
			if r.heightAt(e.height) != nil {
				due = append(due, e.message)
			}
			return e.height <= r.next.number
		})
		for _, m := range due {
			if err := r.dispatch(p, m); err != nil {
				r.host.Ban(p.Key, err)
				break
			}
		}
	}
}
