package catchup

import (
	"errors"
	"sort"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/storage/diskerr"
	"github.com/barge-chain/barge/internal/storage/store"
)

// Ledger is what [Serve] reads from. A [store.Store] is one.
type Ledger interface {
	Bounds() store.Bounds
	FirstHeld(from uint64) uint64
	Brief(height uint64) (*chain.Brief, error)
	Outline(height uint64, whole bool) (chain.Outline, error)
	Proof(height uint64) (chain.Proof, error)
	Blobs(height uint64) ([]chain.Blob, error)
	Row(height uint64, row int) ([]chain.Blob, error)
	Blob(height uint64, index int) (chain.Blob, error)
}

// within returns a ledger that has pruned what a request's asker would at once prune itself. So a node
// that keeps more offers each asker the edge of that asker's own window, and nobody fetches a whole history.
//
// A new archive could not jump over a gap among the older blocks, so it is shown them only if all have
// been filled in; see [backlog.filled]. Otherwise it asks for them after its jump.
func within(charter *chain.Charter, ledger Ledger, filled uint64, req *wire.SyncRequest) Ledger {
	bounds := ledger.Bounds()
	if req.Window == 0 && !req.Partial && req.From == 1 && bounds.Older.High > filled {
		return narrowed{ledger, bounds.Earliest}
	}
	isPast := func(window time.Duration, height uint64) bool {
		next, err := ledger.Brief(height + 1)
		return err == nil && charter.WindowLeft(window, next.Anchor(), bounds.Tip) < 0
	}
	if req.Window < charter.Retention.Duration || req.From == 0 || req.From >= bounds.Tip.Height ||
		req.Window > bounds.Tip.Elapsed || !isPast(req.Window+store.Grace(charter.Genesis, req.Window), req.From) {
		return ledger
	}
	edge := req.From + uint64(sort.Search(int(bounds.Tip.Height-req.From), func(i int) bool { return !isPast(req.Window, req.From+uint64(i)) }))
	return narrowed{ledger, edge}
}

// narrowed is a ledger without the blocks below an edge.
type narrowed struct {
	Ledger
	edge uint64
}

func (l narrowed) Bounds() store.Bounds {
	b := l.Ledger.Bounds()
	b.Earliest, b.Kept, b.Older.Low = max(b.Earliest, l.edge), max(b.Kept, l.edge), max(b.Older.Low, l.edge)
	return b
}

func (l narrowed) Proof(height uint64) (chain.Proof, error) {
	if height < l.edge {
		return chain.Proof{}, store.ErrPruned
	}
	return l.Ledger.Proof(height)
}

// Serve answers a request. It stops short at whatever it cannot read, so the
// asker turns to another peer. It may run on any goroutine.
func Serve(ledger Ledger, req *wire.SyncRequest) *wire.SyncReply {
	reply := &wire.SyncReply{ID: req.ID}
	if len(req.Rows) > 0 {
		reply.Intact, reply.Height = readRows(ledger, req.From, req.Rows), ledger.Bounds().Tip.Height
		return reply
	} else if req.HeadersOnly {
		reply.Headers = readHeaders(ledger, req.From, req.Count, req.Partial)
	} else {
		reply.Blocks = readBlocks(ledger, req.From, req.Count)
	}
	// Looking at the bounds after the read leaves no gap for the pruner to fall into.
	bounds := ledger.Bounds()
	reply.Height = bounds.Tip.Height
	reply.Withholds = len(reply.Headers) > 0 && reply.Headers[0].Height > req.From
	standing := bounds.Standing(req.From, ledger.FirstHeld)
	if len(reply.Blocks)+len(reply.Headers) == 0 && isOwed(bounds, standing, req) {
		reply.Withholds, reply.Owes = true, !req.HeadersOnly && (standing == store.Expired || ledger.FirstHeld(req.From) > req.From) // An unlinked block may be on its disk.
		return withTip(ledger, reply, req.WantTip)
	}
	// A block with a damaged blob counts as pruned once it has expired. The asker can then jump while the grace still holds those after it.
	lost := func() bool {
		if req.Partial || req.From <= bounds.Older.High || req.From >= bounds.Earliest {
			return false
		}
		return store.Repairable(checkRows(ledger, req.From))
	}
	if !req.HeadersOnly && len(reply.Blocks) == 0 && standing != store.AboveTip && (!standing.HasBlock() || lost()) {
		edge := bounds.Earliest
		if req.Partial && req.Window == 0 { // A repair has a use for the grace too.
			edge = ledger.FirstHeld(max(req.From+1, bounds.Kept))
		} else if req.Window > 0 && bounds.Older.High > 0 {
			edge = ledger.FirstHeld(max(req.From+1, bounds.Oldest()))
		}
		reply.Pruned, reply.Blocks = true, readBlocks(ledger, edge, maxBlocks)
		if len(reply.Blocks) == 0 && edge > req.From {
			reply.Headers = readHeaders(ledger, edge, 1, false) // It may have lost only the certificate.
		}
	}
	if req.Partial && !req.HeadersOnly && !reply.Pruned && len(reply.Blocks) == 0 {
		reply.Damaged, reply.Intact = readIntact(ledger, req.From)
	}
	return withTip(ledger, reply, req.WantTip || reply.Pruned)
}

func withTip(ledger Ledger, reply *wire.SyncReply, isWanted bool) *wire.SyncReply {
	if isWanted {
		if tip, err := ledger.Proof(reply.Height); err == nil {
			reply.Tip = &tip
		}
	}
	return reply
}

// isOwed reports whether a node has yet to fetch what a request begins with, or else the start of the window, which is its proof of pruning.
// It must not call that pruned, or an archive would take it for lost.
func isOwed(b store.Bounds, standing store.Standing, req *wire.SyncRequest) bool {
	if req.HeadersOnly {
		return b.Unlinked.Has(req.From)
	}
	return standing == store.Owed || standing == store.Unlinked || b.Whole() > b.Earliest && req.From < b.Earliest
}

// readHeaders begins at the first of those heights that is held. A store that rebuilds its index or has taken a base has only the higher ones.
func readHeaders(ledger Ledger, from uint64, count int, whole bool) (headers []chain.Outline) {
	for i, bytes, encoded := 0, 0, 0; i < min(count, maxHeaders) && bytes < replyBytes; i++ {
		h, err := ledger.Outline(from+uint64(i), whole)
		if len(headers) == 0 && (errors.Is(err, store.ErrNotFound) || errors.Is(err, store.ErrUnlinked)) {
			continue
		} else if err != nil {
			break
		} else if encoded += len(h.Append(nil)); bytes > 0 && encoded > frameBytes {
			break
		}
		headers, bytes = append(headers, h), bytes+outlineSize(h)
	}
	return headers
}

func readBlocks(ledger Ledger, from uint64, count int) (blocks []wire.Block) {
	for bytes := 0; len(blocks) < min(count, maxBlocks) && bytes < replyBytes; from++ {
		b, err := readBlock(ledger, from)
		if err != nil {
			break
		}
		size := blockSize(b)
		if isBare(b) {
			size -= chain.SizeOf(b.Proof.Header.Blobs)
		}
		if bytes > 0 && bytes+size > frameBytes {
			break
		}
		blocks, bytes = append(blocks, b), bytes+blockSize(b)
	}
	return blocks
}

// readBlock leaves a large one bare.
func readBlock(ledger Ledger, height uint64) (wire.Block, error) {
	proof, err := ledger.Proof(height)
	if err != nil || isLarge(proof.Header) {
		return wire.Block{Proof: proof}, err
	}
	blobs, err := ledger.Blobs(height)
	return wire.Block{Proof: proof, Blobs: blobs}, err
}

// readIntact returns the header of a block and, unless that is large, those of its blobs that can be read.
func readIntact(ledger Ledger, height uint64) (h *chain.Header, intact []chain.Blob) {
	o, err := ledger.Outline(height, true)
	if h = o.Whole(); err != nil || h == nil || isLarge(h) {
		return h, nil
	}
	for row := range o.RowSpans() {
		intact = append(intact, readRow(ledger, height, row)...)
	}
	return h, intact
}

// readRows returns what can be read of as many of some rows as fit a reply.
func readRows(ledger Ledger, height uint64, rows chain.Set) (intact []chain.Blob) {
	b, err := ledger.Brief(height)
	if err != nil {
		return nil
	}
	encoded := 0
	for row := range b.RowSpans() {
		if !rows.Has(row.Row) {
			continue
		}
		size := b.Rows[row.Row].Size
		if encoded += size; encoded > max(size, frameBytes) {
			break
		}
		intact = append(intact, readRow(ledger, height, row)...)
	}
	return intact
}

func readRow(ledger Ledger, height uint64, row chain.RowSpan) []chain.Blob {
	intact, err := ledger.Row(height, row.Row)
	for i := row.First; i < row.First+row.Count && store.Repairable(err); i++ {
		if b, err := ledger.Blob(height, i); err == nil {
			intact = append(intact, b)
		}
	}
	return intact
}

// checkRows reads all the blobs of a block, a row at a time.
func checkRows(ledger Ledger, height uint64) error {
	b, err := ledger.Brief(height)
	for i := 0; err == nil && i < len(b.Rows); i++ {
		_, err = ledger.Row(height, i)
	}
	return err
}

// suspect is a ledger with a block that awaits a repair. Its header is sent only if all its rows can be, as for a small one.
type suspect struct {
	Ledger
	height uint64
}

func (l suspect) Proof(height uint64) (chain.Proof, error) {
	proof, err := l.Ledger.Proof(height)
	if err == nil && height == l.height && isLarge(proof.Header) {
		err = checkRows(l.Ledger, height)
	}
	return proof, err
}

// watched is a ledger that notes whether a row was damaged, and whether a read has failed in a way that says nothing of the blobs.
type watched struct {
	Ledger
	damaged, offline *bool
}

func (l watched) Blobs(height uint64) ([]chain.Blob, error) {
	blobs, err := l.Ledger.Blobs(height)
	*l.offline = *l.offline || isOffline(err)
	return blobs, err
}

func (l watched) Row(height uint64, row int) ([]chain.Blob, error) {
	blobs, err := l.Ledger.Row(height, row)
	*l.damaged, *l.offline = *l.damaged || store.Repairable(err), *l.offline || isOffline(err)
	return blobs, err
}

// isOffline reports whether a cold folder has not answered, or the system has refused a read, as for lack of descriptors.
func isOffline(err error) bool {
	return errors.Is(err, store.ErrOffline) || diskerr.Is(err) && !store.Repairable(err)
}
