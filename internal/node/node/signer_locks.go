package node

import (
	"log/slog"

	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/protocol/signer"
)

// lockNoter is a link to a signer that notes the signer's locks in the node's home. No vote waits for that.
type lockNoter struct {
	signer.Link
	frames chan *recordPart // nil ends them
	done   chan struct{}
}

// recordPart is a frame that the signer has added to its record, or all of that.
type recordPart struct {
	frame   []byte
	isWhole bool
}

func newLockNoter(link signer.Link, dir home.Dir, log *slog.Logger) *lockNoter {
	l := &lockNoter{link, make(chan *recordPart, 64), make(chan struct{})}
	go func() {
		defer close(l.done)
		failing := false
		for part := <-l.frames; part != nil; part = <-l.frames {
			if locks := signer.Locks([][]byte{part.frame}); len(locks) > 0 || part.isWhole {
				err := dir.NoteSignerLocks(locks)
				if err != nil && !failing {
					log.Warn("cannot note the signer's lock, so an order may not keep it", "error", err)
				}
				failing = err != nil
			}
		}
	}()
	return l
}

func (l *lockNoter) Call(request *signer.Request) (*signer.Reply, error) {
	reply, err := l.Link.Call(request)
	if err != nil || reply.Refusal != "" || request.Open == nil && request.Frame == nil {
		return reply, err
	}
	part := &recordPart{frame: request.Frame}
	if request.Open != nil {
		part = &recordPart{reply.Record, true}
	}
	select {
	case l.frames <- part:
	default: // The disk hangs.
	}
	return reply, nil
}

// close returns once the locks of all earlier calls are noted.
func (l *lockNoter) close() {
	l.frames <- nil
	<-l.done
}
