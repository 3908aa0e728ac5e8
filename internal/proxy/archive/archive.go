// Package archive keeps one namespace's blobs for good, with the brief headers, sections and certificates that prove them.
//
// The store is not trusted: everything is checked against the genesis each time that it is read from there. Its objects are
//
//	CHAIN/NAMESPACE/blobs/packs/…     a pack of blobs, or a copy of a segment's sections; see pack.go and sections.go
//	CHAIN/NAMESPACE/headers/…/HEIGHT… the [parts] of a [segment], named by its first height
//	CHAIN/NAMESPACE/progress.json     the heights that are complete
//	CHAIN/NAMESPACE/stamp             random text, by which the running process knows its store
//
// They are written in that order, so a crash costs only work. Nothing is ever deleted, not even a block that the operator has given up.
// No read depends on the progress. It tells which heights to fetch, and where the gaps are. It is only a cache:
// a start checks all that it claims, in the background, except for what its [bookmark] says has been checked.
//
// CHAIN/NAMESPACE/blobs/abc/abc… is a loose blob, named by its SHA-256. Earlier releases stored each so; see [Archive.KeepLoose].
//
// CHAIN/NAMESPACE/absent/COMMITMENT has an [Absence], which the genesis cannot bear out.
//
// A pack has up to 8 MiB, and is written once. Reading a blob takes one get, and each block in which the proxy posts costs further
// requests. If a server's ETags are not MD5 sums, each put is read back.
//
// A height is a gap unless every route can read it. The check reads back what the nodes still have three times in each retention
// window, and each time as many older heights. After an order, or if the archive or the checkpoint is a copy, it reads everything,
// newest first.
package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/flow"
	"github.com/barge-chain/barge/internal/proxy/objects"
)

// ErrLacks says that the store works, and that the thing is absent from it or damaged.
var ErrLacks = errors.New("the archive lacks it")

// Archive is safe for concurrent use. Only one at a time may run on a namespace's objects.
type Archive struct {
	*ledger
	*shelf
	links   links
	written recent
	tip     tip
	reach   reach
	ahead   ahead
	walks   walks
	scans   scans

	bookmark bookmark
	packer   *packer
	listings listings
	hasLoose *shared[bool] // whether the store has any loose blob

	client    *client.Client
	nodes     []client.Node
	namespace chain.Namespace
	log       *slog.Logger

	hasRechecked atomic.Bool // The gaps have been sought in the store once, so the progress does not merely lack them.

	followed atomic.Uint64 // the last height that has come to the worker that follows the chain
	wanted   chan uint64   // to the worker that follows the chain
	writer   chan *signs   // has its one value taken while the progress is rewritten

	mu      sync.Mutex
	cache   []cachedSegment     // the newest last
	loading map[string]*loading // by key, unless the segment has changed since the load began
	posted  [2]*posted          // of neighbouring segments
}

// New makes no request. The nodes are those of c, and are asked only how far back they reach.
func New(c *client.Client, nodes []client.Node, ns chain.Namespace, store objects.Store, log *slog.Logger) *Archive {
	g, writer := c.Genesis(), make(chan *signs, 1)
	root := path.Join(fmt.Sprintf("%s-%.16s", g.ChainID, g.Hash().String()), string(ns))
	writer <- &signs{progress: sign{key: root + progressName}, stamp: sign{key: root + "/stamp"}}
	s := &shelf{store: store, root: root}
	s.setFailure(errUntried)
	return &Archive{
		client: c, nodes: nodes, namespace: ns, shelf: s, log: log.With("namespace", ns), ledger: newLedger(), writer: writer, wanted: make(chan uint64),
		packer: newPacker(s), hasLoose: newShared[bool](), scans: scans{all: map[scanKey]*scan{}, waiting: map[scanKey]*scan{}},
		loading: map[string]*loading{}, reach: reach{root: root, turn: make(chan struct{}, 1)},
		links: links{turn: make(chan struct{}, 1), read: map[string]chain.Checkpoint{}},
	}
}

// KeepLoose gives a blob an object of its own besides its pack, by which [Archive.Blob] finds it without a height. It must come before any other call.
func (a *Archive) KeepLoose(commitment chain.Hash) { a.packer.loose[commitment] = true }

// Report says how complete an archive is.
type Report struct {
	Through   uint64  `json:"through"`           // the last height that it has stored
	Gaps      []Range `json:"gaps"`              // the heights up to that which it lacks, wholly or in part
	Damaged   int     `json:"damaged"`           // how often a stored height was found missing or damaged, since the start
	Unchecked uint64  `json:"unchecked"`         // how many heights outside the gaps have yet to be read back from the store
	Failure   string  `json:"failure,omitempty"` // why the store cannot be used
}

// standing returns the progress without the heights that an order has given up. [filler.enter] drops those too, but needs the store and the nodes.
func (a *Archive) standing() progress {
	p := a.snapshot()
	if p.Era < a.client.Era() {
		orders := a.client.Genesis().Orders()
		isGivenUp := func(i int) bool {
			era, height := p.Era, uint64(i)+1
			for _, o := range slices.Backward(orders) { // An era that has been given up altogether began with kept blocks.
				if o.Era == era && height <= o.Height {
					era = o.Branch
				}
			}
			return orders.Fate(era, height) == chain.GivenUp
		}
		p.Through = uint64(sort.Search(int(p.Through), isGivenUp))
		p.Held = p.Held.without(Range{p.Through + 1, everyHeight.To})
	}
	return p
}

// Report makes no request.
func (a *Archive) Report() Report {
	p := a.standing()
	r := a.report(p, p.Era < a.client.Era())
	if err := a.failed(); err != nil {
		r.Failure = err.Error()
	}
	return r
}

// Packed counts the packs that have been stored since the start, and their bytes.
func (a *Archive) Packed() (packs, bytes int64) { return a.packer.puts.Load(), a.packer.bytes.Load() }

// Offers reports whether a read at a height is likely to succeed.
func (a *Archive) Offers(height uint64) bool {
	return a.failed() == nil && a.snapshot().Held.has(height)
}

// Confirm is [Archive.Await] for a height of an era that a rollup is about to be told of. If the store does not get it, it is [Archive.Due].
func (a *Archive) Confirm(ctx context.Context, era chain.Era, height uint64) {
	a.Await(ctx, height)
	a.reach.extend(mark{era, height}, !filler{Archive: a}.isHeld(height))
}

// Await has a new height saved at once, and returns when the store has it, when the store fails, or when ctx ends.
func (a *Archive) Await(ctx context.Context, height uint64) {
	for wanted := a.wanted; ctx.Err() == nil; {
		changed := a.nextChange()
		if a.snapshot().Held.has(height) || a.failed() != nil && a.failed() != errUntried {
			return
		}
		select {
		case wanted <- height:
			wanted = nil
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// Blocks returns at least one block that was once committed at a height, the latest era's first. Any of them may have been given up since.
func (a *Archive) Blocks(ctx context.Context, height uint64) ([]Block, error) {
	blocks, err := a.unresolved(ctx, height)
	for i := 0; i < len(blocks) && err == nil; i++ {
		blocks[i], err = a.resolve(ctx, flow.NewWindow(reading), blocks[i])
	}
	if err != nil {
		return nil, err
	}
	return blocks, nil
}

func (a *Archive) unresolved(ctx context.Context, height uint64) ([]Block, error) {
	wasHeld := a.snapshot().Held.has(height)
	if blocks := a.partsOf(height).cached(height); len(blocks) > 0 && (!wasHeld || slices.ContainsFunc(blocks, a.mayBeHeld)) {
		return blocks, nil
	} else if len(blocks) > 0 { // The load has missed a part.
		a.uncache(a.segmentKey(height))
	}
	s, err := a.partsOf(height).loadShared(ctx, height)
	if err != nil && !errors.Is(err, errUnreadable) {
		return nil, err
	}
	blocks := s.at(height)
	if len(blocks) == 0 {
		if wasHeld {
			a.noteDamage(s.lostAround(height), a.segmentKey(height))
		}
		return nil, cmp.Or(err, ErrLacks) // Readers may take only the second for absent.
	}
	return blocks, nil
}

// mayBeHeld reports whether a block can be the one for which the progress holds its height.
func (a *Archive) mayBeHeld(b Block) bool {
	era := b.Certificate().Era
	return b.ListsAll(a.namespace) && (era >= a.snapshot().Era || a.client.Genesis().Orders().Fate(era, b.Header().Height) != chain.GivenUp)
}

// Block returns the block that the chain has at a height now. That takes a quorum's fresh word, so it waits in a stall.
func (a *Archive) Block(ctx context.Context, height uint64) (Block, error) {
	blocks, err := a.Blocks(ctx, height)
	if err != nil {
		return Block{}, err
	}
	block, err := a.keptAmong(ctx, blocks)
	if errors.Is(err, ErrLacks) {
		a.drop(Range{height, height})
	}
	return block, err
}

// Proves reports whether a block is not overruled, or the archive's own headers lead to it from one that is not. It asks no node.
func (a *Archive) Proves(ctx context.Context, block Block) bool {
	if !a.client.IsOverruled(block.Certified) && a.client.Doubt(block.Certified) == nil {
		return true
	}
	if last, err := a.unresolved(ctx, a.snapshot().Through); err == nil {
		a.client.IsOverruled(last[0].Certified) // The path can then begin there.
	}
	stored := func(want chain.Ancestor) *chain.Header {
		blocks, _ := a.unresolved(ctx, want.Height) // The nodes have it too.
		if len(blocks) == 0 && a.client.Era() == a.snapshot().Era && want.Height > a.snapshot().Through {
			blocks, _ = a.Unvouched(ctx, want.Height)
		}
		if i := slices.IndexFunc(blocks, func(b Block) bool { return b.Hash() == want.Hash }); i >= 0 {
			return blocks[i].Header()
		}
		return nil
	}
	return a.client.IsProvedBy(block.Certified, stored) || a.client.Doubt(block.Certified) == nil && a.tip.leadsTo(ctx, block, a.client.Era(), a.snapshot().Through, stored)
}

// keptAmong tries each block, since both branches of a fork have one era, and an order can go back to an earlier era's.
func (a *Archive) keptAmong(ctx context.Context, blocks []Block) (Block, error) {
	for _, block := range blocks {
		if err := a.client.CheckKept(ctx, block.Certified); err == nil {
			return block, nil
		} else if !errors.Is(err, client.ErrGivenUp) {
			return Block{}, err
		}
	}
	return Block{}, ErrLacks
}

// Doubt has a height verified soon, and reports whether its blobs can be looked for now. It is for a read that the nodes have answered in place of [Archive.Blob].
func (a *Archive) Doubt(height uint64) (isStored bool) {
	a.doubt(Range{height, height})
	return height <= a.snapshot().Through && a.failed() == nil
}
