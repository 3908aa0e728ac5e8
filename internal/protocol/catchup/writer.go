package catchup

import (
	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/host"
)

// storing is what has been fetched below the tip, and is on its way to the disk.
type storing struct {
	heights heights // of blocks
	bytes   int     // of their blobs
	headers int     // runs of them
}

// isWriterBusy holds back requests, which bounds the memory.
func (b *backlog) isWriterBusy() bool {
	return b.storing.bytes >= max(windowBytes, min(2*b.syncer.pipeline.blockBytes, largeWindowBytes))
}

// writer stores those in the background, one write at a time, since the node votes meanwhile. The blocks that come during one write share the next.
type writer struct {
	env    *host.Env
	syncer *Syncer

	blocks  []chain.Block
	headers [][]chain.Outline
	isBusy  bool
}

// Fill writes the blocks of [Actions.Older] and the headers of [Actions.Linked].
func (m *Repairer) Fill(blocks []chain.Block, headers []chain.Outline) {
	w, storing := &m.writer, &m.syncer.backlog.storing
	for _, b := range blocks {
		storing.heights.add(span{b.Header().Height, b.Header().Height})
		w.blocks, storing.bytes = append(w.blocks, b), storing.bytes+chain.SizeOf(b.Header().Blobs)
	}
	if len(headers) > 0 {
		w.headers, storing.headers = append(w.headers, headers), storing.headers+1
	}
	w.next()
}

func (w *writer) next() {
	if w.isBusy || len(w.blocks)+len(w.headers) == 0 {
		return
	}
	blocks, headers, earliest := w.blocks, w.headers, w.syncer.fastForward.earliest
	w.blocks, w.headers, w.isBusy = nil, nil, true
	w.env.Background(func() func() {
		err := w.write(blocks, headers, earliest)
		return func() {
			storing := &w.syncer.backlog.storing
			for _, b := range blocks {
				storing.heights.remove(span{b.Header().Height, b.Header().Height})
				storing.bytes -= chain.SizeOf(b.Header().Blobs)
			}
			storing.headers -= len(headers)
			if w.isBusy, w.syncer.clock.changed = false, true; w.env.Check(err) {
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
