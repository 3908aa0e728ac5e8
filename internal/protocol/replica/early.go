package replica

import (
	"slices"

	"github.com/barge-chain/barge/internal/net/wire"
)

// A chain that makes up lost time commits heights in a burst, and messages from
// different peers then overtake each other by more than the two heights that we
// work on. Dropping them would cost a round trip of sync, and perhaps our turn.
const (
	earlyHeights  = 8  // beyond those two, are nearly due
	earlyMessages = 64 // for each peer
)

type earlyMessage struct {
	height  uint64
	message wire.Message
}

// postpone keeps a small message, unverified, until its height is due. Of those
// that are far off it keeps the newest, which carry on where sync will end.
func (r *Replica) postpone(p *peer, height uint64, m wire.Message) {
	if height <= r.next.number {
		return
	}
	if len(p.early) == earlyMessages {
		// Parts only announce, and those of one large block would crowd out its seal and the votes.
		p.early = slices.DeleteFunc(p.early, func(e earlyMessage) bool { _, part := e.message.(*wire.Part); return part })
	}
	if len(p.early) == earlyMessages && p.early[0].height > r.next.number+earlyHeights {
		p.early = slices.Delete(p.early, 0, 1)
	}
	if len(p.early) < earlyMessages {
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
