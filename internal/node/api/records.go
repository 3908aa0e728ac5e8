package api

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"net/http"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/connector"
	"github.com/barge-chain/barge/internal/node/connector/records"
	"github.com/barge-chain/barge/internal/storage/store"
)

// recordBackend is the node as a [records.Backend]. This file has its reads, and append.go its posts.
// All but the stream go by the certified headers, so no use of a record's receipt waits for a follower's store.
type recordBackend struct{ s *server }

// waitingEvery is how often a stream hears that no block has come.
const waitingEvery = 5 * time.Second

// headPositions returns the last certified header, which is brief, and the positions after it. The header is nil on a chain without blocks.
func (s *server) headPositions() (chain.Proof, chain.Positions, error) {
	height := s.Store.Head().Height
	positions, err := s.Store.Positions(height)
	if errors.Is(err, store.ErrNoPositions) {
		err = refuse(client.ErrUnavailable, "This node has yet to learn the positions of the ordered namespaces. Ask again, or ask another node.")
	}
	if err != nil || height == 0 {
		return chain.Proof{}, positions, err
	}
	proof, err := s.Store.BriefProof(height)
	return proof, positions, err
}

// standing is a namespace's position as of a block.
type standing struct {
	chain.NamespacePosition
	height uint64
	era    chain.Era // in which the chain goes on from that block
}

func (s *server) standingOf(ns chain.Namespace) (standing, error) {
	proof, positions, err := s.headPositions()
	if err != nil {
		return standing{}, err
	}
	var at standing
	if proof.Header != nil {
		at = standing{positions.Of(ns), proof.Header.Height, proof.Certificate.Era}
	}
	if order, _ := s.Genesis.Obeyed(); at.height >= order.Height { // Its era begins before any block is certified in it.
		at.era = max(at.era, order.Era)
	}
	return at, nil
}

// orderedStanding is standingOf for a node that has just been shown to be current.
func (s *server) orderedStanding(ns chain.Namespace) (standing, error) {
	if !s.Backend.Registry().IsOrdered(ns) {
		return standing{}, client.NotOrdered(ns)
	}
	return s.standingOf(ns)
}

func (b recordBackend) Position(ctx context.Context, ns chain.Namespace) (client.Position, error) {
	if err := b.s.awaitCurrent(ctx, hasHeaders); err != nil {
		return client.Position{}, err
	}
	at, err := b.s.orderedStanding(ns)
	return client.NewPosition(at.NamespacePosition), err
}

// getPositions asks no quorum for the present, since a client that verifies has its own testimony.
func (s *server) getPositions(w http.ResponseWriter, r *http.Request) error {
	from, err := parseNumber("from", r.URL.Query().Get("from"))
	if err != nil {
		return err
	} else if err := s.awaitHeaderOf(r.Context(), max(from, 1)); err != nil {
		return err
	}
	proof, positions, err := s.headPositions()
	if err != nil {
		return err
	}
	return writeJSON(w, client.ProvenPositions{Block: client.NewBrief(s.Genesis, proof), Positions: append([]byte{}, positions.Blob().Bytes()...)})
}

func (b recordBackend) Locate(ctx context.Context, ns chain.Namespace, number uint64) (uint64, bool, error) {
	s := b.s
	if err := s.mayAnswer(ctx, byHeight); err != nil {
		return 0, false, err
	}
	var at standing
	err := s.await(ctx, s.Backend.Confirm, func(_ store.Bounds, current currency) (_ bool, err error) { // Its block may come before the quorum's word.
		if current >= hasHeaders {
			at, err = s.orderedStanding(ns)
			return true, err
		}
		at, err = s.standingOf(ns)
		return number <= at.Last, err
	})
	if err != nil || number > at.Last {
		return at.height + 1, false, err
	}
	receipt, err := s.savedRecord(ctx, ns, number)
	return receipt.Height, err == nil, err
}

// savedRecord returns the receipt of the blob or the manifest of a record that a position covers. The request need hold no turn.
func (s *server) savedRecord(ctx context.Context, ns chain.Namespace, number uint64) (receipt chain.Receipt, _ error) {
	place, err := s.Store.FindRecord(ns, number)
	if last, ok := errors.AsType[*store.SkippedError](err); ok && s.isGone(last.Height, s.bounds()) {
		place, err = s.Store.FindRecord(ns, number) // The record's own block may have been the last to come.
	} else if ok {
		err = store.ErrSkipped
	}
	if err == nil {
		receipt, err = s.Store.Receipt(place.Height, place.Index)
	}
	height := place.Height
	if last, ok := errors.AsType[*store.SkippedError](err); ok {
		height = last.Height
	}
	switch start := s.start(); {
	case errors.Is(err, store.ErrPruned), height > 0 && s.mayAnswer(ctx, inWindow(height)) != nil:
		p := refuse(client.ErrExpired, "Record %d has left the retention window, which here starts at height %d. Only an archive node or a proxy may still have it.", number, start)
		p.EarliestHeight = start
		return chain.Receipt{}, p
	case err != nil:
		return receipt, refuse(client.ErrUnavailable, "This node cannot read a block now that may have record %d. Ask again, or ask another node.", number)
	}
	return receipt, nil
}

func (b recordBackend) ReceiptsAt(ctx context.Context, ns chain.Namespace, height uint64) ([]chain.Receipt, error) {
	block, err := connectorBackend(b).Block(ctx, ns, height)
	if err != nil {
		return nil, err
	}
	return block.Receipts()
}

func (b recordBackend) HasExpired(ctx context.Context, f connector.Frame) bool {
	return errors.Is(b.s.checkPieces(ctx, f.LastsWith, f.Blobs), client.ErrExpired)
}

func (b recordBackend) BeginsEarlier(ctx context.Context, f connector.Frame) bool {
	return b.HasExpired(ctx, f)
}

// Era is that of the order in force, which is known before its first block.
func (b recordBackend) Era() chain.Era {
	order, _ := b.s.Genesis.Obeyed()
	return order.Era
}

// Receipts reads from the store, like a stream of blocks. The index leads it past those that have nothing of the namespace.
func (b recordBackend) Receipts(ctx context.Context, ns chain.Namespace, from uint64) iter.Seq2[records.Batch, error] {
	s, c := b.s, connectionOf(ctx)
	next := func() (page client.Page, err error) {
		if err := c.work(); err != nil {
			return page, err
		}
		first := cmp.Or(from, s.start())
		if err := s.mayAnswer(ctx, wholeBlock(first)); err != nil && (from > 0 || !errors.Is(err, client.ErrExpired)) {
			return page, err
		}
		tip := s.Store.Bounds().Tip.Height
		if first > tip {
			return client.Page{Through: first - 1}, nil
		}
		page, err = s.page(ctx, ns, from, tip)
		if gap, ok := errors.AsType[skipped](err); ok && gap.height > first { // The next page begins with it, and has it fetched.
			return s.page(ctx, ns, from, gap.height-1)
		} else if ok {
			err = s.stillSought(gap.height)
		}
		return page, err
	}
	return func(yield func(records.Batch, error) bool) {
		for tick := time.Tick(waitingEvery); ; {
			page, err := next()
			batch := records.Batch{Receipts: page.Receipts}
			if tip := s.Store.Bounds().Tip; tip.Height == page.Through {
				batch.Through = chain.Ancestor{Height: tip.Height, Hash: tip.Hash}
			}
			if c.carry(len(page.Receipts)); !yield(batch, err) || err != nil {
				return
			}
			c.finish()
			from = page.Through + 1
			for commit := s.Backend.NextCommit(); s.Store.Bounds().Tip.Height < from; commit = s.Backend.NextCommit() {
				select {
				case <-commit:
				case <-ctx.Done():
					yield(records.Batch{}, stopping())
					return
				case <-tick:
					if !yield(records.Batch{}, nil) {
						return
					}
				}
			}
		}
	}
}
