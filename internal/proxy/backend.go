package proxy

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/api"
	"github.com/barge-chain/barge/internal/node/api/fair"
	"github.com/barge-chain/barge/internal/node/connector"
	"github.com/barge-chain/barge/internal/node/reply"
	"github.com/barge-chain/barge/internal/proxy/archive"
)

const (
	// readTimeout bounds the read of one header or blob. It covers a move to another node, after a wait for the archive.
	readTimeout = 4 * time.Second
	// otherAfter is how long the archive or the nodes are waited for before the other is asked too.
	otherAfter = 250 * time.Millisecond
	// maxAttempts is how many reads for callers are under way at the nodes, and how many at the archives. Posts and the archives' own work need none of them.
	maxAttempts = 128
)

// backend is the [connector.Backend] of one namespace.
type backend struct {
	*Proxy
	namespace chain.Namespace
	archive   *archive.Archive
}

func (p *Proxy) backendOf(ns chain.Namespace) backend { return backend{p, ns, p.archives[ns]} }

func (b backend) host() *connector.Host {
	return &connector.Host{
		Backend: b, Genesis: b.client.Genesis(), Logger: b.cfg.Logger, Patient: true, Distant: true, Known: b.known, Once: b.once, Expired: b.outline,
		LastStored:  func() uint64 { return b.archive.Stored().Through },
		HeightHint:  b.heightHint,
		AwaitStored: b.awaitStored,
		BeginRead:   func(r *http.Request) error { api.ChargeAsRead(r); return nil },
	}
}

// heightHint waits only a moment, since the nodes may be gone.
func (b backend) heightHint(ctx context.Context, ns chain.Namespace, commitment chain.Hash) uint64 {
	ctx, cancel := context.WithTimeout(ctx, 4*otherAfter)
	defer cancel()
	for height := range b.client.ClaimedHeights(ctx, ns, commitment) {
		return height
	}
	return 0
}

// awaitStored takes a height that an order may have given up since the caller saw it.
func (b backend) awaitStored(ctx context.Context, height uint64) {
	if last, era := b.watch.last(); height <= last {
		b.archive.Confirm(ctx, era, height)
	} else {
		b.archive.Await(ctx, height)
	}
}

// known does not wait for a slow archive. The read goes on, so the next finds it cached.
func (b backend) known(ctx context.Context, height uint64) (known []connector.Block) {
	found, late := make(chan []archive.Block, 1), time.After(otherAfter)
	payer, _ := api.Payer(ctx)
	turn := b.atArchives.Take(ctx, payer, time.Now().Add(otherAfter))
	if turn == nil {
		return nil
	}
	go func() {
		defer turn.End()
		blocks, _ := b.archive.Blocks(context.WithoutCancel(ctx), height) // Block tries again, and says why it fails.
		found <- blocks
	}()
	select {
	case blocks := <-found:
		for _, block := range blocks {
			b.client.IsOverruled(block.Certified) // The client learns its era, so Block gives none of an earlier branch after it.
			known = append(known, section{block, b})
		}
	case <-late:
	}
	return known
}

func (b backend) Block(ctx context.Context, _ chain.Namespace, height uint64) (connector.Block, error) {
	block, err := b.block(ctx, height)
	return section{block, b}, err
}

func (b backend) block(ctx context.Context, height uint64) (archive.Block, error) {
	if connector.TakesStale(ctx) {
		ctx = client.Unvouched(ctx)
	}
	return read(ctx, b, height, chain.BlobRef{},
		func(ctx context.Context) (archive.Block, error) { return b.archivedBlock(ctx, height) },
		func(ctx context.Context) (archive.Block, error) {
			block, err := b.fromNodes(ctx, height)
			if errors.Is(err, client.ErrExpired) {
				return b.emptyBlock(ctx, height)
			}
			return block, err
		})
}

// emptyBlock is for the heights from before the archive's first, which a Celestia reader must pass.
func (b backend) emptyBlock(ctx context.Context, height uint64) (archive.Block, error) {
	latest, err := b.watch.fresh(ctx)
	if err != nil {
		return archive.Block{}, err
	}
	block, err := b.archive.Empty(ctx, latest, height)
	if err == nil {
		err = b.client.Doubt(latest)
	}
	return block, err
}

// once needs no quorum. If the nodes' block does not fit, it waits for the archive, which alone has those that were given up.
func (b backend) once(ctx context.Context, _ chain.Namespace, height uint64, fits func(connector.Block) bool) (connector.Block, error) {
	isSought := func(block archive.Block) bool { return fits(section{block, b}) }
	var other atomic.Pointer[archive.Block]
	block, err := read(ctx, b, height, chain.BlobRef{},
		func(ctx context.Context) (archive.Block, error) { return b.soughtBlock(ctx, height, isSought) },
		func(ctx context.Context) (archive.Block, error) {
			block, err := b.fromNodes(client.Unvouched(ctx), height)
			if err == nil && !isSought(block) && b.archive.Report().Failure == "" {
				other.Store(&block)
				err = errors.New("the nodes have another block there")
			}
			return block, err
		})
	if err != nil && other.Load() != nil {
		block, err = *other.Load(), nil
	}
	return section{block, b}, err
}

// soughtBlock looks among all that the archive has at a height. Failing that, it returns the chain's.
func (b backend) soughtBlock(ctx context.Context, height uint64, isSought func(archive.Block) bool) (archive.Block, error) {
	unvouched := func() []archive.Block {
		blocks, _ := b.archive.Unvouched(context.WithoutCancel(ctx), height) // A miss is never final. If it is too slow for this read, the next finds it cached.
		return blocks
	}
	if !b.archive.Offers(height) { // It is then as likely in one place as in the other.
		unvouched = begin(unvouched)
	}
	blocks, err := b.archive.Blocks(ctx, height)
	if i := slices.IndexFunc(blocks, isSought); i >= 0 {
		return blocks[i], nil
	}
	aside := unvouched()
	if i := slices.IndexFunc(aside, isSought); i >= 0 {
		return aside[i], nil
	} else if err != nil {
		return archive.Block{}, err
	}
	return b.archivedBlock(ctx, height)
}

func (b backend) fromNodes(ctx context.Context, height uint64) (archive.Block, error) {
	if b.watch.isFarBelow(height) {
		return archive.Block{}, errors.New("the chain is far below that height")
	}
	s, err := b.client.Section(ctx, b.namespace, height)
	return archive.Block{Section: s}, err
}

// section is a [connector.Block].
type section struct {
	archive.Block
	of backend
}

func (s section) Find(ref chain.BlobRef) (chain.Receipt, bool, error) {
	if i := slices.IndexFunc(s.Proof.Blobs, func(e chain.Entry) bool { return e.Unmarked().Repeats(ref) }); i >= 0 {
		return s.of.client.Genesis().ReceiptsOf(s.Header(), s.Proof.Blobs[i])[0], true, nil
	} else if s.MayOmit(ref) {
		return chain.Receipt{}, false, s.requireWhole()
	}
	return chain.Receipt{}, false, nil
}

func (s section) Receipts() ([]chain.Receipt, error) {
	return s.of.client.Genesis().ReceiptsOf(s.Header(), s.Proof.Blobs...), s.requireWhole()
}

func (s section) requireWhole() error {
	if s.IsPartial {
		return s.of.readFailure(s.Header().Height)
	}
	return nil
}

// Pieces gives each the manifest's height, since both the archive and the nodes find a blob by its commitment.
func (backend) Pieces(_ context.Context, m chain.Manifest, at chain.Receipt) ([]chain.Receipt, error) {
	pieces := slices.Repeat([]chain.Receipt{at}, len(m.Pieces))
	for i := range pieces {
		pieces[i].BlobRef = m.PieceRef(i)
	}
	return pieces, nil
}

// archivedBlock needs the nodes only for a block from before the last order or charter that the proxy knows of, if the archive has no path to it.
// But a node that can be reached may know of a later order, so they are asked first.
func (b backend) archivedBlock(ctx context.Context, height uint64) (archive.Block, error) {
	blocks, err := b.archive.Blocks(context.WithoutCancel(ctx), height) // If it is too slow for this read, the next finds it cached.
	if err != nil {
		return archive.Block{}, err
	}
	if err := b.watch.awaitLook(ctx); err != nil {
		return archive.Block{}, err
	}
	if i := slices.IndexFunc(blocks, func(block archive.Block) bool { return b.archive.Proves(ctx, block) }); i >= 0 && !b.client.MayLackOrder() {
		return blocks[i], nil
	}
	block, err := b.archive.Block(ctx, height)
	for i := 0; err != nil && i < len(blocks); i++ {
		if doubt := b.client.Doubt(blocks[i].Certified); doubt != nil {
			b.warn("an order holds reads back; if the operator has not given it, restart the proxy without that node", doubt)
		}
	}
	return block, err
}

// Vouch seldom waits, since the watch keeps the client's testimony fresh.
func (b backend) Vouch(ctx context.Context) error {
	if connector.TakesStale(ctx) {
		return nil
	}
	patience := readTimeout
	if b.watch.stalledFor() > 0 { // It has been asking in vain.
		patience = otherAfter
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if b.client.AwaitQuorum(ctx) != nil {
		return reply.Refuse(client.ErrUnavailable, "No node has lately shown this proxy a quorum's word of how far the chain is. "+connector.StaleAdvice)
	}
	return nil
}

func (b backend) Latest(ctx context.Context) (*chain.Header, error) {
	if err := b.Vouch(ctx); err != nil {
		return nil, err
	}
	block, err := b.watch.fresh(ctx)
	if err != nil {
		return nil, reply.Refuse(client.ErrUnavailable, "No node has shown this proxy the chain's latest block. Ask again.")
	}
	return block.Header(), nil
}

// blob has the archive look at its copy also if the nodes have answered first, so that no read passes damage over.
func (b backend) blob(ctx context.Context, blob chain.Receipt) ([]byte, error) {
	var hasLooked atomic.Bool
	look := func(ctx context.Context) ([]byte, error) {
		hasLooked.Store(true)
		return b.archive.Blob(ctx, blob.Height, blob.Commitment)
	}
	data, err := read(ctx, b, blob.Height, blob.BlobRef, look,
		func(ctx context.Context) ([]byte, error) { return b.fromNodesOnce(ctx, blob.Commitment) })
	if err == nil && !hasLooked.Load() && b.archive.Doubt(blob.Height) {
		go func() { // A payload's piece may be in an earlier block than the doubted one.
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), readTimeout)
			defer cancel()
			attemptPaced(ctx, b.Proxy, fair.Client{}, blob.BlobRef, look)
		}()
	}
	return data, err
}

// fromNodesOnce makes one request for all who want a blob at the same time, as all listeners do when its block comes.
func (p *Proxy) fromNodesOnce(ctx context.Context, commitment chain.Hash) ([]byte, error) {
	for {
		data, err, isShared := p.downloads.Do(string(commitment[:]), func() (any, error) { return p.client.Get(ctx, commitment) })
		if !isShared {
			return data.([]byte), err
		} else if !errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil { // Otherwise only the first caller's time is up.
			return slices.Clone(data.([]byte)), err
		}
	}
}

func (b backend) readFailure(height uint64) error {
	report, why := b.archive.Report(), "its archive does not have it yet"
	if i := slices.IndexFunc(report.Gaps, func(gap archive.Range) bool { return gap.From <= height && height <= gap.To }); report.Failure != "" {
		why = "its archive cannot be used"
	} else if i >= 0 {
		why = fmt.Sprintf("its archive has a gap at the heights %s", report.Gaps[i])
	} else if height <= report.Through {
		why = "neither has its archive"
	}
	return reply.Refuse(client.ErrUnavailable, "No node has given this proxy what it needs of block %d, and %s. Ask again, or ask another proxy.", height, why)
}
