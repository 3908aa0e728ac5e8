package archive

import (
	"context"
	"fmt"
	"sync"

	"github.com/barge-chain/barge/chain"
)

// An archive keeps the link of each charter beside its segments, whose certificates prove nothing without them.

// maxLink is more than any link takes.
const maxLink = 2 * chain.MaxBlobSize

// links is what is known of the archive's links.
type links struct {
	mu     sync.Mutex
	loaded bool
	stored map[chain.Hash]bool // by the charter's ID
}

func (a *Archive) linkKey(number uint64) string {
	return fmt.Sprintf("%s/charters/%07d", a.root, number)
}

// loadCharters has the genesis learn the archive's links, unless that has been done and need not be done again. One that is damaged comes from the nodes.
func (a *Archive) loadCharters(ctx context.Context, again bool) error {
	l, g := &a.links, a.client.Genesis()
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.loaded && !again {
		return nil
	}
	for {
		after := g.NewestCharter().Number
		data, err := a.get(ctx, a.linkKey(after+1), maxLink)
		if err != nil {
			return err
		}
		if link, err := chain.DecodeLink(data); err == nil {
			_, _ = g.Learn(link) // If it fails, the loop ends.
		}
		if g.NewestCharter().Number <= after && len(data) > 0 {
			_ = a.client.SyncCharters(ctx) // Without it, the later blocks count as lost until they are fetched again.
		}
		if g.NewestCharter().Number <= after {
			l.loaded = true
			return nil
		}
	}
}

// saveCharters must come before a block is saved. It writes each link once in a run, which also repairs it.
func (a *Archive) saveCharters(ctx context.Context) error {
	l := &a.links
	l.mu.Lock()
	defer l.mu.Unlock()
	for ch := a.client.Genesis().CharterNumbered(1); ch != nil; ch = ch.Successor() {
		if l.stored[ch.ID] {
			continue
		}
		if err := a.put(ctx, a.linkKey(ch.Number), ch.Link().Append(nil)); err != nil {
			return err
		}
		if l.stored == nil {
			l.stored = map[chain.Hash]bool{}
		}
		l.stored[ch.ID] = true
	}
	return nil
}
