package archive

import (
	"context"
	"errors"
	"path"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/flow"
)

// An archive keeps the link of each charter and each signed order beside its segments, whose certificates prove nothing without them:
//
//	charters/known/HASH     a [chain.Checkpoint] with one of them, named by its SHA-256
//
// Earlier releases wrote these, which are only read:
//
//	charters/NUMBER         a link
//	charters/given-up/HASH  one whose number another charter has taken
//	charters/order          an order, and the brief header of its block if that was needed

// maxLink is more than any link takes.
const maxLink = 2 * chain.MaxBlobSize

// links is what is known of those objects.
type links struct {
	loaded  atomic.Bool
	turn    chan struct{} // has a value while one worker reads them
	read    map[string]chain.Checkpoint
	written sync.Map // the charters and orders, in this run
}

// loadCharters has the client learn the archive's links and orders, unless that has been done and need not be done again.
func (a *Archive) loadCharters(ctx context.Context, again bool) error {
	l := &a.links
	if l.loaded.Load() && !again {
		return nil
	}
	select {
	case l.turn <- struct{}{}:
		defer func() { <-l.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if l.loaded.Load() && !again {
		return nil
	}
	stored, damage, err := a.readCharters(ctx)
	if err != nil {
		return err
	}
	if damage = errors.Join(damage, a.client.Recall(stored)); damage != nil && !l.loaded.Load() {
		asking, cancel := context.WithTimeout(ctx, a.patience())
		defer cancel()
		// Without the link, the later blocks count as lost until they are fetched again. What cannot be read may be an order.
		if a.client.SyncCharters(asking) != nil && errors.Is(damage, errUnreadable) {
			return damage
		}
		_ = a.client.Recall(stored) // Others may follow from what was damaged.
	}
	l.loaded.Store(true)
	return nil
}

// readCharters joins all of the objects, and says why it leaves any out. It verifies nothing.
func (a *Archive) readCharters(ctx context.Context) (all chain.Checkpoint, damage, err error) {
	keys, err := a.list(ctx, a.root+"/charters")
	if err != nil {
		return all, nil, err
	}
	found, damages := make([]chain.Checkpoint, len(keys)), make([]error, len(keys))
	reads := flow.NewWindow(reading).Group(ctx)
	for i, key := range keys {
		if c, isRead := a.links.read[key]; isRead || strings.Contains(path.Base(key), ".") { // a temporary file
			found[i] = c
			continue
		}
		reads.Go(typicalObject, func(ctx context.Context) error {
			data, err := a.get(ctx, key, maxLink)
			if err == nil {
				found[i], damages[i] = decodeCharters(key, data)
			} else if errors.Is(err, errUnreadable) {
				damages[i], err = err, nil
			}
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return all, nil, err
	}
	all.Genesis = a.client.Genesis().Hash()
	var keptBy chain.Era
	for i, c := range found {
		if damages[i] != nil {
			continue
		}
		a.links.read[keys[i]] = c
		all.Links, all.Void, all.Orders = append(all.Links, c.Links...), append(all.Void, c.Void...), append(all.Orders, c.Orders...)
		if c.Kept != nil && len(c.Orders) > 0 && c.Orders[0].Era >= keptBy {
			all.Kept, keptBy = c.Kept, c.Orders[0].Era
		}
	}
	return all, errors.Join(damages...), nil
}

func decodeCharters(key string, data []byte) (c chain.Checkpoint, _ error) {
	switch folder := path.Base(path.Dir(key)); {
	case folder == "known":
		return chain.DecodeCheckpoint(data)
	case folder == "given-up":
		link, err := chain.DecodeLink(data)
		return chain.Checkpoint{Void: []chain.Link{link}}, err
	case path.Base(key) == "order":
		size := min(len(data), len(chain.Order{}.Append(nil)))
		order, err := chain.DecodeOrder(data[:size])
		if brief, damage := chain.DecodeBrief(data[size:]); damage == nil {
			c.Kept = brief.Header()
		}
		c.Orders = chain.Orders{order}
		return c, err
	}
	link, err := chain.DecodeLink(data)
	return chain.Checkpoint{Links: []chain.Link{link}}, err
}

// saveCharters must come before a block is saved. It writes each link and the order once in a run and once for each sweep of the window, which also repairs them.
func (a *Archive) saveCharters(ctx context.Context) error {
	err, g := a.loadCharters(ctx, false), a.client.Genesis()
	save := func(what any, c chain.Checkpoint) {
		if _, isWritten := a.links.written.Load(what); err == nil && !isWritten {
			c.Genesis = g.Hash()
			data := c.Append(nil)
			if err = a.put(ctx, a.root+"/charters/known/"+chain.Sum(data).String(), data); err == nil {
				a.links.written.Store(what, nil)
			}
		}
	}
	for ch := g.CharterNumbered(1); ch != nil; ch = ch.Successor() {
		save(ch, chain.Checkpoint{Links: []chain.Link{ch.Link()}})
	}
	if order, kept := g.Obeyed(); order.IsSigned() {
		save([2]any{order, kept}, chain.Checkpoint{Orders: chain.Orders{order}, Kept: kept})
	}
	return err
}
