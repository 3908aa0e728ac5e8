package sim

import (
	"errors"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/store"
)

// Spares keeps the stores that an [Arena] never wrote to for the next one, since opening
// a store takes longer than a short run does. It is safe for concurrent use. A nil one keeps nothing.
type Spares struct {
	mu     sync.Mutex
	stores map[*chain.Charter][]*arenaStore
}

type arenaStore struct {
	*store.Store
	written bool
}

func (s *Spares) take(charter *chain.Charter) *arenaStore {
	if spare := s.pop(charter); spare != nil {
		return spare
	}
	fresh := &arenaStore{}
	disk := &mount{FS: vfs.NewMem(), hook: func(_ string, write func() error) error {
		fresh.written = true
		return write()
	}}
	fresh.Store = must(store.Open(disk, storeDir, charter.Genesis, store.Options{}))
	fresh.written = false
	return fresh
}

func (s *Spares) pop(charter *chain.Charter) (spare *arenaStore) {
	if s == nil {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if last := len(s.stores[charter]) - 1; last >= 0 {
		spare, s.stores[charter] = s.stores[charter][last], s.stores[charter][:last]
	}
	return spare
}

func (s *Spares) giveBack(charter *chain.Charter, used *arenaStore) error {
	if s == nil || used.written {
		return used.Close()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.stores == nil {
		s.stores = map[*chain.Charter][]*arenaStore{}
	}
	s.stores[charter] = append(s.stores[charter], used)
	return nil
}

// Close closes the stores that it keeps.
func (s *Spares) Close() (err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, stores := range s.stores {
		for _, spare := range stores {
			err = errors.Join(err, spare.Close())
		}
	}
	s.stores = nil
	return err
}
