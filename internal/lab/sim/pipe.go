package sim

import "time"

// pipe is one direction of a validator's link in an [Arena]. The sessions that have
// bytes to carry share it equally, a segment each in turn, as their TCP connections would.
type pipe struct {
	agenda   *agenda
	sessions []fifo[*transfer] // by peer
	turns    fifo[int]         // the peers whose sessions wait; the first is being served
}

type transfer struct {
	left time.Duration
	done func()
}

// carry calls done once the pipe has spent some time on a peer's session, after what that has waiting.
func (p *pipe) carry(peer int, length time.Duration, done func()) {
	if p.sessions[peer].push(&transfer{length, done}); len(p.sessions[peer]) > 1 {
		return
	}
	if p.turns.push(peer); len(p.turns) == 1 {
		p.serve()
	}
}

func (p *pipe) serve() {
	session := &p.sessions[p.turns[0]]
	segment := min((*session)[0].left, maxSegmentBytes*byteTime)
	p.agenda.after(segment, func() {
		peer, t := p.turns.pop(), (*session)[0]
		if t.left -= segment; t.left == 0 {
			defer session.pop().done()
		}
		if len(*session) > 0 {
			p.turns.push(peer)
		}
		if len(p.turns) > 0 {
			p.serve()
		}
	})
}
