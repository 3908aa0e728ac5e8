package archive

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"slices"
	"sync/atomic"

	"github.com/barge-chain/barge/chain"
)

// An archive keeps the link of each charter beside its segments, whose certificates prove nothing without them:
//
//	charters/NUMBER         a link, which may be of a branch that was given up
//	charters/given-up/HASH  one whose number another charter has taken, named by its SHA-256
//	charters/order          the operator's last signed order, and the brief header of its block if that was needed

// maxLink is more than any link takes.
const maxLink = 2 * chain.MaxBlobSize

// links is what is known of the archive's links.
type links struct {
	turn   chan struct{} // has a value while one worker reads or writes them
	loaded atomic.Bool
	// These have been written in this run.
	stored map[uint64]*chain.Charter // by number
	order  chain.Order
	kept   *chain.Header
}

func (a *Archive) linkKey(number uint64) string {
	return fmt.Sprintf("%s/charters/%07d", a.root, number)
}

func (a *Archive) givenUpFolder() string { return a.root + "/charters/given-up" }

func (a *Archive) orderKey() string { return a.root + "/charters/order" }

// loadCharters has the client learn the archive's links and order, unless that has been done and need not be done again.
func (a *Archive) loadCharters(ctx context.Context, again bool) error {
	l := &a.links
	if l.loaded.Load() && !again {
		return nil
	}
	l.turn <- struct{}{}
	defer func() { <-l.turn }()
	if l.loaded.Load() && !again {
		return nil
	} else if l.loaded.Load() {
		return a.loadLinks(ctx, a.client.Genesis().NewestCharter().Number+1, nil, chain.Order{})
	}
	givenUp, err := a.readGivenUp(ctx)
	if err != nil {
		return err
	}
	order, kept, err := a.readOrder(ctx)
	if err == nil {
		err = a.loadLinks(ctx, 1, givenUp, order)
	}
	if err == nil && order.IsSigned() {
		_ = a.client.RecallOrder(order, kept) // The nodes have it too.
	}
	l.loaded.Store(err == nil)
	return err
}

// loadLinks reads the links from a number on. One that is damaged comes from the nodes.
//
// If an operator has signed an order after the link that replaced its key, that link is void, and must not decide who may sign.
// So the client gets the order first. A store gains nothing by that which it would not by hiding the link.
func (a *Archive) loadLinks(ctx context.Context, from uint64, givenUp []chain.Link, order chain.Order) error {
	g := a.client.Genesis()
	ahead := g.Copy()
	var links []chain.Link
	for number := from; ; number++ {
		data, err := a.get(ctx, a.linkKey(number), maxLink)
		if err != nil {
			return err
		}
		if link, err := chain.DecodeLink(data); err == nil {
			if link.Certificate.Era < order.Era {
				if _, err := ahead.Learn(link); err == nil && ahead.VerifyOrder(order) != nil {
					_ = a.client.RecallOrder(order, nil) // It may be a later operator's.
				}
			}
			if links = append(links, link); a.client.RecallLink(link) == nil {
				continue
			}
		}
		if len(data) > 0 && number == g.NewestCharter().Number+1 {
			_ = a.client.SyncCharters(ctx) // Without it, the later blocks count as lost until they are fetched again.
		} else if len(data) == 0 && number > g.NewestCharter().Number {
			break
		}
	}
	// A link that is still under its number may follow one that has been replaced.
	links = append(links, givenUp...)
	slices.SortStableFunc(links, func(a, b chain.Link) int { return cmp.Compare(a.Header.Height, b.Header.Height) })
	for _, link := range links {
		_ = g.Remember(link) // One that is damaged is a missing one.
	}
	return nil
}

func (a *Archive) readGivenUp(ctx context.Context) (links []chain.Link, _ error) {
	keys, err := a.list(ctx, a.givenUpFolder())
	if err != nil {
		return nil, err
	}
	for _, key := range keys {
		data, err := a.get(ctx, key, maxLink)
		if err != nil {
			return nil, err
		}
		if link, err := chain.DecodeLink(data); err == nil {
			links = append(links, link)
		}
	}
	return links, nil
}

// readOrder returns zero for a part that is missing or damaged. It verifies nothing.
func (a *Archive) readOrder(ctx context.Context) (_ chain.Order, kept *chain.Header, _ error) {
	data, err := a.get(ctx, a.orderKey(), maxLink)
	size := min(len(data), len(chain.Order{}.Append(nil)))
	order, damage := chain.DecodeOrder(data[:size])
	if damage != nil {
		return chain.Order{}, nil, err
	}
	if brief, damage := chain.DecodeBrief(data[size:]); damage == nil {
		kept = brief.Header()
	}
	return order, kept, err
}

// saveCharters must come before a block is saved. It writes each link and the order once in a run, which also repairs them.
func (a *Archive) saveCharters(ctx context.Context) error {
	if err := a.loadCharters(ctx, false); err != nil {
		return err
	}
	l := &a.links
	l.turn <- struct{}{}
	defer func() { <-l.turn }()
	for ch := a.client.Genesis().CharterNumbered(1); ch != nil; ch = ch.Successor() {
		if l.stored[ch.Number] == ch {
			continue
		}
		if err := a.saveLink(ctx, ch); err != nil {
			return err
		}
		if l.stored == nil {
			l.stored = map[uint64]*chain.Charter{}
		}
		l.stored[ch.Number] = ch
	}
	return a.saveOrder(ctx)
}

// saveLink first sets aside any other branch's link of the same number.
func (a *Archive) saveLink(ctx context.Context, ch *chain.Charter) error {
	data, err := a.get(ctx, a.linkKey(ch.Number), maxLink)
	if old, damage := chain.DecodeLink(data); damage == nil && old.Header.Hash() != ch.Link().Header.Hash() {
		err = a.put(ctx, path.Join(a.givenUpFolder(), chain.Sum(data).String()), data)
	}
	if err != nil {
		return err
	}
	return a.put(ctx, a.linkKey(ch.Number), ch.Link().Append(nil))
}

func (a *Archive) saveOrder(ctx context.Context) error {
	order, kept := a.client.Genesis().Obeyed()
	if order == a.links.order && kept == a.links.kept {
		return nil
	}
	data := order.Append(nil)
	if kept != nil {
		data = kept.Brief().Append(data)
	}
	err := a.put(ctx, a.orderKey(), data)
	if err == nil {
		a.links.order, a.links.kept = order, kept
	}
	return err
}
