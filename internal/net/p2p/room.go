package p2p

import "github.com/barge-chain/barge/internal/net/wire"

// Room is how many bytes may wait to be sent, in each lane of a session and in all sessions together.
//
// A sender that has much to send, and can keep it, stops when [Room.Invites] says so. That leaves room
// for the largest frame, so its message always fits. Any other message that does not fit is left out, as if the network had lost it,
// and its receiver asks again. No session ends for want of room.
type Room struct {
	lanes, invited [lanes]int
	all            int
}

// RoomOf returns the room that suits some limits on frames.
func RoomOf(limits wire.Limits) Room {
	all := max(outboxTotalBytes, min(outboxTotalBlocks*limits.Block(), max(hugeOutboxes, hugeOutboxBlocks*limits.Block())))
	r := Room{all: all, lanes: [lanes]int{
		urgent: max(outboxUrgentBytes, outboxUrgentSeals*limits.Size(wire.KindSeal)), // A seal grows with the block's list of blobs.
		offers: invitedOfferBytes + QueuedCost(limits.Size(wire.KindOffer)),
		bulk:   max(outboxBulkBytes, min(outboxBulkBlocks*limits.Block(), all*3/4)),
	}}
	r.invited = [lanes]int{urgent: r.lanes[urgent] / 2, offers: invitedOfferBytes, bulk: r.lanes[bulk] / 2}
	return r
}

// QueuedCost returns how much room a frame takes.
func QueuedCost(size int) int { return size + 64 }

// Fits reports whether a frame can join the bytes that are queued in its lane.
func (r Room) Fits(kind wire.Kind, size, queued int) bool {
	return queued+QueuedCost(size) <= r.lanes[laneOf(kind)]
}

// Invites reports whether a sender may go on, with so many bytes queued in the lane and in all sessions.
// When the common room runs short, it stops only those who hold much of it, so that slow peers cannot hold up the others.
func (r Room) Invites(kind wire.Kind, queued, total int) bool {
	return queued < r.invited[laneOf(kind)] && (total < r.all/2 || queued < r.all/16)
}
