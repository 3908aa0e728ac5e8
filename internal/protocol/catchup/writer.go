package catchup

import (
	"errors"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/timing"
	"github.com/barge-chain/barge/internal/storage/store"
)

// storing is what has been fetched below the tip, and is on its way to the disk.
type storing struct {
	heights heights // of blocks
	bytes   int     // of their blobs
	headers int     // runs of them

	// A write that finds its cold folder offline is dropped. Nothing is fetched for a moment, and its neighbours not for longer, so that others get their turn.
	pausedUntil, offlineUntil time.Time
	offline                   heights
}

// offlineRun is how many heights around such a write are put off with it. They share its file.
const offlineRun = 256

// isWriterBusy holds back requests, which bounds the memory.
func (b *backlog) isWriterBusy() bool {
	return b.storing.bytes >= max(windowBytes, min(2*b.syncer.pipeline.blockBytes, largeWindowBytes)) || !b.syncer.clock.due(b.storing.pausedUntil)
}

// storable returns some heights without those that are put off.
func (b *backlog) storable(h heights) heights {
	if len(b.storing.offline) == 0 || b.syncer.clock.due(b.storing.offlineUntil) {
		b.storing.offline = nil
		return h
	}
	return h.without(b.storing.offline)
}

// writer stores those in the background, one write at a time, since the node votes meanwhile. The blocks that come during one write share the next.
// It also has the store go on with its past by itself: see [store.Store.LinkOwn] and [store.Store.AddHints].
type writer struct {
	env    *host.Env
	syncer *Syncer

	blocks  []chain.Block
	headers [][]chain.Outline
	// Repairs go first.
	repairs  []chain.Block
	salvages []salvaging
	repaired func([]chain.Block)
	isBusy   bool

	settling bool      // the reserve, in the background
	settleAt time.Time // when to try that again
	pastAt   time.Time // when it may go on with the past
}

// salvaging is blobs for [store.Store.PutSome], and what follows.
type salvaging struct {
	Salvage
	then func(store.Outcome)
}

// Fill writes the blocks of [Actions.Older] and the headers of [Actions.Linked]. It must follow each [Syncer.Step].
func (m *Repairer) Fill(blocks []chain.Block, headers []chain.Outline) {
	w := &m.writer
	if w.blocks = append(w.blocks, w.begin(blocks)...); len(headers) > 0 {
		w.headers = append(w.headers, headers)
		w.syncer.backlog.storing.headers++
	}
	w.next()
}

func (w *writer) repair(blocks []chain.Block) {
	w.repairs = append(w.repairs, w.begin(blocks)...)
	w.next()
}

// salvage writes a block above the tip at once. That is never cold, and nothing goes on until it is stored.
func (w *writer) salvage(s Salvage, then func(store.Outcome)) {
	if s.Height <= w.env.Store.Bounds().Tip.Height {
		w.salvages = append(w.salvages, salvaging{s, then})
		w.syncer.backlog.storing.bytes += sizeOf(s.Blobs)
		w.next()
		return
	}
	outcome, err := w.env.Store.PutSome(s.Height, s.Header, s.Blobs)
	w.hasStored(err)
	then(outcome)
}

// isIdle reports whether no blob is on its way to the disk.
func (w *writer) isIdle() bool {
	return w.syncer.backlog.storing.bytes == 0 && len(w.syncer.backlog.storing.heights) == 0
}

func sizeOf(blobs []chain.Blob) (bytes int) {
	for _, b := range blobs {
		bytes += b.Size()
	}
	return bytes
}

// begin counts blocks as on their way.
func (w *writer) begin(blocks []chain.Block) []chain.Block {
	storing := &w.syncer.backlog.storing
	for _, b := range blocks {
		storing.heights.add(span{b.Header().Height, b.Header().Height})
		storing.bytes += chain.SizeOf(b.Header().Blobs)
	}
	return blocks
}

// end is the inverse, and reports whether they are stored. If not, they go back on their list.
func (w *writer) end(blocks []chain.Block, err error, list *heights) bool {
	storing, stored := &w.syncer.backlog.storing, w.hasStored(err)
	w.syncer.backlog.news.hasDropped = true // A block that was found damaged meanwhile has not been listed.
	for _, b := range blocks {
		height := b.Header().Height
		storing.heights.remove(span{height, height})
		if storing.bytes -= chain.SizeOf(b.Header().Blobs); !stored {
			list.add(span{height, height})
			storing.offline.add(span{height - height%offlineRun, height - height%offlineRun + offlineRun - 1})
		}
	}
	return stored
}

// hasStored stops the node for any error but that of a cold folder.
func (w *writer) hasStored(err error) bool {
	if !errors.Is(err, store.ErrOffline) {
		return w.env.Check(err)
	}
	storing := &w.syncer.backlog.storing
	if storing.pausedUntil = w.env.Now().Add(timing.SyncTimeout); len(storing.offline) == 0 {
		storing.offlineUntil = w.env.Now().Add(4 * timing.SyncTimeout)
		w.env.Logger.Warn("cannot store older blocks, and fetches them again later", "error", err)
	}
	return false
}

// settleReserve reports whether the store has filled in the blocks that it held over a jump. If they go to a cold folder, that takes the background.
func (w *writer) settleReserve() bool {
	if w.settling || !w.settleAt.IsZero() && !w.env.DueOrWake(w.settleAt) {
		return false
	}
	err := w.env.Store.SettleReserve()
	if w.settling = errors.Is(err, store.ErrOffline); !w.settling {
		return w.env.Check(err)
	}
	w.env.Background(func() func() {
		err := w.env.Store.AwaitReserve()
		return func() {
			if w.settling = false; !w.hasStored(err) {
				w.settleAt = w.env.Now().Add(timing.SyncTimeout)
			}
		}
	})
	return false
}

func (w *writer) next() {
	backlog := w.syncer.backlog
	switch {
	case w.isBusy:
	case len(w.repairs) > 0:
		blocks := w.repairs
		w.repairs = nil
		w.run(func() error { return w.env.Store.Put(blocks...) }, func(err error) {
			if w.end(blocks, err, &backlog.damaged) {
				w.repaired(blocks)
			}
		})
	case len(w.salvages) > 0:
		s, outcome := w.salvages[0], store.Outcome{}
		w.salvages = w.salvages[1:]
		w.run(func() (err error) {
			outcome, err = w.env.Store.PutSome(s.Height, s.Header, s.Blobs)
			return err
		}, func(err error) {
			if backlog.storing.bytes -= sizeOf(s.Blobs); w.hasStored(err) {
				s.then(outcome)
			} else { // Their sender had more of the block than this node has now.
				backlog.inquiry.forget(span{s.Height, s.Height})
			}
		})
	case len(w.blocks) > 0 || w.isPastDue():
		w.fill()
	}
}

// slackLook is how soon the writer looks again whether the index has room for more of the past.
const slackLook = 50 * time.Millisecond

func (w *writer) isPastDue() bool {
	b := w.env.Store.Bounds()
	hasWork := len(w.headers) > 0 || b.Unlinked.High > 0 && !w.syncer.backlog.debt.asks || b.Unhinted.High > 0 && !b.IsFilling()
	return hasWork && w.env.DueOrWake(w.pastAt)
}

// fill writes the waiting blocks, and a piece of the past unless the index is too busy.
func (w *writer) fill() {
	s, backlog, earliest := w.env.Store, w.syncer.backlog, w.syncer.fastForward.earliest
	blocks, headers, isDue := w.blocks, w.headers, w.isPastDue()
	w.blocks, w.headers = nil, nil
	var hasTurn, hadCopy bool
	var untaken heights // The store has taken another base, and lacks the headers that give them their places.
	w.run(func() (err error) {
		if hasTurn = isDue && s.HasSlack(); hasTurn {
			hadCopy, err = writePast(s, headers, earliest)
		}
		if err != nil || len(blocks) == 0 {
			return err
		}
		err = s.Put(blocks...)
		for _, b := range blocks {
			if height := b.Header().Height; s.FirstHeld(height) > height {
				untaken.add(span{height, height})
			}
		}
		return err
	}, func(err error) {
		for _, run := range untaken {
			backlog.gaps.add(span{max(run.first, backlog.older.first), run.last})
		}
		if w.end(blocks, err, &backlog.gaps); hasTurn {
			backlog.storing.headers, backlog.debt.asks = backlog.storing.headers-len(headers), !hadCopy
		} else if w.headers = append(headers, w.headers...); isDue {
			w.pastAt = w.env.Now().Add(slackLook)
		}
	})
}

func (w *writer) run(write func() error, then func(error)) {
	w.isBusy = true
	w.env.Background(func() func() {
		err := write()
		return func() {
			w.isBusy, w.syncer.clock.changed = false, true
			if then(err); w.env.Err() == nil {
				w.next()
			}
		}
	})
}

// writePast links fetched headers and then the store's own copies of further ones. Once none is missing, it adds hints.
func writePast(s *store.Store, headers [][]chain.Outline, earliest uint64) (hadCopy bool, err error) {
	if s.Bounds().Unlinked.High == 0 {
		return false, s.AddHints()
	}
	for _, run := range headers {
		if err := s.Link(run); err != nil {
			return false, err
		}
	}
	if hadCopy, err = s.LinkOwn(); err != nil {
		return false, err
	}
	return hadCopy, s.SettleDebt(earliest)
}
