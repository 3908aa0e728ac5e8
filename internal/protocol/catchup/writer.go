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
type writer struct {
	env    *host.Env
	syncer *Syncer

	blocks  []chain.Block
	headers [][]chain.Outline
	// If the store has cold folders, repairs wait here too, and go first.
	repairs  []chain.Block
	salvages []salvaging
	repaired func([]chain.Block)
	isBusy   bool

	settling bool      // the reserve, in the background
	settleAt time.Time // when to try that again
}

// salvaging is blobs for [store.Store.PutSome], and what follows.
type salvaging struct {
	Salvage
	then func(store.Outcome)
}

// Fill writes the blocks of [Actions.Older] and the headers of [Actions.Linked].
func (m *Repairer) Fill(blocks []chain.Block, headers []chain.Outline) {
	w := &m.writer
	if w.blocks = append(w.blocks, w.begin(blocks)...); len(headers) > 0 {
		w.headers = append(w.headers, headers)
		w.syncer.backlog.storing.headers++
	}
	w.next()
}

// repair writes in place unless that could wait for a cold disk.
func (w *writer) repair(blocks []chain.Block) {
	if w.env.Store.HasCold() {
		w.repairs = append(w.repairs, w.begin(blocks)...)
		w.next()
	} else if w.env.Check(w.env.Store.Put(blocks...)) {
		w.repaired(blocks)
	}
}

// salvage does likewise. A block above the tip is never cold, and nothing goes on until it is stored.
func (w *writer) salvage(s Salvage, then func(store.Outcome)) {
	if w.env.Store.HasCold() && s.Height <= w.env.Store.Bounds().Tip.Height {
		w.salvages = append(w.salvages, salvaging{s, then})
		w.syncer.backlog.storing.bytes += sizeOf(s.Blobs)
		w.next()
		return
	}
	outcome, err := w.env.Store.PutSome(s.Height, s.Header, s.Blobs)
	w.hasStored(err)
	then(outcome)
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
			}
		})
	case len(w.blocks)+len(w.headers) > 0:
		blocks, headers, earliest := w.blocks, w.headers, w.syncer.fastForward.earliest
		w.blocks, w.headers = nil, nil
		w.run(func() error { return w.write(blocks, headers, earliest) }, func(err error) {
			backlog.storing.headers -= len(headers)
			w.end(blocks, err, &backlog.gaps)
		})
	}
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

func (w *writer) write(blocks []chain.Block, headers [][]chain.Outline, earliest uint64) error {
	for _, run := range headers {
		if err := w.env.Store.Link(run); err != nil {
			return err
		} else if err := w.env.Store.SettleDebt(earliest); err != nil {
			return err
		}
	}
	if len(blocks) == 0 {
		return nil
	}
	return w.env.Store.Put(blocks...)
}
