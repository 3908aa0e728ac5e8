package p2p

import (
	"sync/atomic"

	pool "github.com/libp2p/go-buffer-pool"

	"github.com/barge-chain/barge/internal/net/wire"
)

// class says what a frame waits for. Frames of one class reach a peer in order, but for the shards of different heights.
type class byte

const (
	passing   class = iota // nothing: votes, and all else that is small
	offering               // only those: offers, which may carry small posts
	spreading              // its share of the link, and the shards of earlier heights: a shard that is dealt or relayed
	supplying              // its share of the link: posts on their way to a proposer, lent shards, and all other bulk
	feeding                // likewise: slices for followers
	syncing                // what those leave
	classes
)

func classOf(kind wire.Kind) class {
	switch {
	case kind == wire.KindOffer:
		return offering
	case kind.IsSync():
		return syncing
	case kind == wire.KindShard:
		return spreading
	case kind == wire.KindSlice:
		return feeding
	case kind.IsBulk():
		return supplying
	}
	return passing
}

func (c class) lane() lane {
	switch c {
	case passing:
		return urgent
	case offering:
		return offers
	}
	return bulk
}

// shares divides a line among the classes of bulk. While all wait, each of the others gets twelve bytes for each one
// of sync, and so none can starve. It holds how far each class is ahead of its share.
type shares [classes]int

var bytePrices = [classes]int{spreading: 1, supplying: 1, feeding: 1, syncing: 12}

// next returns the class that is furthest behind among those that wait, or [passing] if none does.
func (s *shares) next(waits func(class) bool) class {
	next := passing
	for c := spreading; c < classes; c++ {
		if waits(c) && (next == passing || s[c] < s[next]) {
			next = c
		}
	}
	lead := s[next]
	for c := range s {
		s[c] = max(0, s[c]-lead) // A class that has not been waiting saves nothing up.
	}
	return next
}

func (s *shares) charge(c class, bytes int) { s[c] += bytes * bytePrices[c] }

// Frame is a message that is shared by the outboxes of all its receivers.
// It counts toward a total until the last of them lets go.
type Frame struct {
	Tag any // is the caller's

	kind    wire.Kind
	class   class
	size    int
	height  uint64 // of a shard that is spreading; zero for any other frame
	lapses  uint64 // unless it is zero, the frame is not begun once this node has committed that height
	draft   wire.Draft
	data    []byte // from the pool; nil until the first receiver's turn
	holders atomic.Int32
	total   *atomic.Int64
}

// newFrame returns a frame that the caller holds, of a message that is queued at some tip.
//
// A shard that still waits at its height's commit would only hold up those of the next height,
// and keep a slow session behind for good. Its receiver can borrow another.
func newFrame(m wire.Message, tip uint64, total *atomic.Int64) *Frame {
	draft := wire.NewDraft(m)
	f := &Frame{kind: draft.Kind, class: classOf(draft.Kind), size: draft.Size, draft: draft, total: total}
	if s, ok := m.(*wire.Shard); ok {
		if s.IsLent { // Byzantine nodes can borrow a whole block, which must not go before the shards of later heights.
			f.class = supplying
		} else {
			f.height = s.Label.Height
		}
		if s.Label.Height > tip {
			f.lapses = s.Label.Height
		}
	}
	f.holders.Store(1)
	total.Add(int64(f.cost()))
	return f
}

// bytes encodes the frame when it is first needed. Only the sender calls it, so whoever sends a message copies none of it.
func (f *Frame) bytes() []byte {
	if f.data == nil {
		f.data, f.draft = f.draft.Append(pool.Get(f.size)[:0]), wire.Draft{}
	}
	return f.data
}

func (f *Frame) isUseless(tip uint64) bool { return f.lapses != 0 && f.lapses <= tip }

func (f *Frame) cost() int { return QueuedCost(f.size) }

func (f *Frame) release() {
	if f.holders.Add(-1) == 0 {
		f.total.Add(-int64(f.cost()))
		pool.Put(f.data)
	}
}
