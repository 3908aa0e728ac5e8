package swarm

import (
	"slices"

	"github.com/barge-chain/barge/internal/limit"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// A gateway cannot tell a starved follower from one that only says so, and each needs a copy of its own. So their requests
// wait, and are answered in turns: first with what seeding has left of the gateway's two copies, and then with the part
// of its uplink that nothing else wants, not even sync. However many beg, they delay no vote, shard or other follower.

// petitioner is a member as a starved follower of this gateway.
type petitioner struct {
	waiting []*wire.WantSlice // oldest first
	served  limit.Usage       // in bytes
}

// feedStarved answers the waiting requests for which there is room, first those of the follower that has lately had the least.
func (s *Swarm) feedStarved() {
	for {
		var next *member
		for _, m := range s.members.all {
			if len(m.waiting) == 0 || next != nil && m.served.Compare(next.served) >= 0 {
				continue
			}
			if s.env.CanSend(wire.KindSlice, m.Key) {
				next = m
			} else {
				s.env.WakeAt(s.env.Now().Add(timing.RoomLook))
			}
		}
		isSpare := s.seeder.credit <= 0
		if next == nil || isSpare && !s.env.DueOrWake(s.env.SyncRoomAt()) {
			return
		}
		reply := s.answer(next, next.waiting[0], true)
		if next.waiting = slices.Delete(next.waiting, 0, 1); !reply.Refused {
			size := sliceSize(reply.Row)
			if reply.Spare = isSpare; !isSpare {
				s.seeder.credit -= size
			}
			next.served.Charge(s.env.Now(), float64(size), timing.SearchEvery)
		}
		s.env.Send(reply, next.Key)
	}
}
