package attest

import (
	"sync"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
)

// sessions carries their starts and ends to the attester's goroutine. Unlike a message, none may be dropped.
type sessions struct {
	mu      sync.Mutex
	changes map[chain.PublicKey]*wire.Contact // nil for one that has ended
}

func (s *sessions) note(c wire.Contact, isOpen bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.changes == nil {
		s.changes = map[chain.PublicKey]*wire.Contact{}
	}
	if s.changes[c.Key] = nil; isOpen {
		s.changes[c.Key] = &c
	}
}

func (s *sessions) show(a *Attester) {
	s.mu.Lock()
	changes := s.changes
	s.changes = nil
	s.mu.Unlock()
	for key, c := range changes {
		if c != nil {
			a.Connected(*c)
		} else {
			a.Disconnected(key)
		}
	}
}
