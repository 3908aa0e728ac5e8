package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/barge-chain/barge/chain"
)

// Proven is a receipt as a node sends it, with the Merkle path by which a brief header bears it out.
type Proven struct {
	chain.Receipt
	Path *chain.Path `json:"path,omitempty" doc:"From the blob's reference to the root of its row. Absent only if the block has just expired or is damaged"`
}

// Verify checks a receipt against a header that has been verified, or its brief. A blob that the header skips fails.
// It proves nothing about a [chain.Mark], which takes the namespace's [Section].
func (p Proven) Verify(g *chain.Genesis, h *chain.Header) error {
	if p.Path == nil {
		return errors.New("the receipt has no path")
	}
	index, err := (*chain.Brief)(h).VerifyPath(p.BlobRef, *p.Path)
	if err != nil {
		return fmt.Errorf("block %d does not bear out the receipt: %w", p.Height, err)
	}
	if g.ReceiptsOf(h, chain.Entry{Index: index, BlobRef: p.BlobRef})[0] != p.Receipt {
		return fmt.Errorf("block %d does not bear out the receipt", p.Height)
	}
	return nil
}

// ProvenBatch is a [Batch] as a node sends it.
type ProvenBatch struct {
	Receipts []Proven `json:"receipts"`
}

// ProvenPayload is a payload's receipt as a node sends it.
type ProvenPayload struct {
	chain.PayloadReceipt
	Manifest Proven   `json:"manifest_receipt" doc:"The manifest's own receipt. If it has the mark, it proves the whole payload"`
	Pieces   []Proven `json:"pieces,omitempty" doc:"Only with pieces=true: the receipt of each piece, in order"`
}

func withoutPaths(proven []Proven) (receipts []chain.Receipt) {
	for _, p := range proven {
		receipts = append(receipts, p.Receipt)
	}
	return receipts
}

// confirm is [Client.confirmAll] for a receipt whose path is still to be asked for.
func (c *Client) confirm(ctx context.Context, n Node, r chain.Receipt) error {
	_, err := c.confirmAll(ctx, n, Proven{Receipt: r})
	return err
}

// confirmAll has a node prove the receipts that it gave, and returns their blocks by height.
// Having given them, it cannot then refuse, so the error never counts as a refusal.
func (c *Client) confirmAll(ctx context.Context, n Node, receipts ...Proven) (map[uint64]chain.Certified, error) {
	byHeight := map[uint64][]Proven{}
	for _, r := range receipts {
		byHeight[r.Height] = append(byHeight[r.Height], r)
	}
	var mu sync.Mutex
	blocks := map[uint64]chain.Certified{}
	checks, ctx := errgroup.WithContext(ctx)
	checks.SetLimit(firstPieces)
	for height, receipts := range byHeight {
		checks.Go(func() error {
			block, err := c.confirmIn(ctx, n, receipts)
			mu.Lock()
			defer mu.Unlock()
			blocks[height] = block
			return err
		})
	}
	if err := checks.Wait(); err != nil {
		return nil, fmt.Errorf("cannot confirm the receipt: %v", err)
	}
	return blocks, nil
}

// confirmIn takes receipts of one height.
func (c *Client) confirmIn(ctx context.Context, n Node, receipts []Proven) (none chain.Certified, _ error) {
	height := receipts[0].Height
	blockAs := func(v view) (Section, error) {
		return c.whileKept(ctx, n, func(ctx context.Context) (Section, error) {
			return c.briefs.get(ctx, n, receipts[0].BlockHash, v, func() (Section, error) { return c.certifiedFrom(ctx, n, v, height) })
		})
	}
	v := brief
	if i := slices.IndexFunc(receipts, func(r Proven) bool { return r.IsMarked() }); i >= 0 { // No path proves a mark, or that there is none.
		v = sectionOf(receipts[i].Namespace)
	}
	block, err := blockAs(v)
	if err != nil {
		return none, err
	}
	c.time.learn(block.Certified)
	for _, r := range receipts {
		if r.IsMarked() || r.Namespace.Validate() == nil && c.mayHaveMarks(ctx, n, block.Header(), r.Namespace) {
			if own := sectionOf(r.Namespace); v != own {
				hash := block.Hash()
				if block, err = blockAs(own); err != nil || block.Hash() != hash {
					return none, cmp.Or(err, fmt.Errorf("it gives two blocks for height %d", height))
				}
				v = own
			}
			if !block.bearsOut(c.genesis, r.Receipt) {
				return none, fmt.Errorf("block %d does not bear out the receipt", height)
			}
			continue
		} else if r.Path == nil {
			again, err := n.ReceiptAt(ctx, height, r.Index)
			if r.Path = again.Path; err != nil {
				return none, err
			}
		}
		if err := r.Verify(c.genesis, block.Header()); err != nil {
			return none, err
		}
	}
	return block.Certified, nil
}

func (s Section) bearsOut(g *chain.Genesis, r chain.Receipt) bool {
	entry := chain.Entry{Index: r.Index, BlobRef: r.BlobRef}
	return slices.Contains(s.Proof.Blobs, entry) && g.ReceiptsOf(s.Header(), entry)[0] == r
}

// briefsKept covers the blocks of the largest payload.
const briefsKept = 32

// briefs are the blocks that have lately borne out receipts, so that the posts in one share a request and the check of its certificate.
type briefs struct {
	mu       sync.Mutex
	recent   []viewed
	fetching map[briefKey]chan struct{}
}

type viewed struct {
	Section
	view view
}

type briefKey struct {
	node string // A request to one node waits for none to another.
	hash chain.Hash
	view view
}

// get returns the block with a hash if that is known, and otherwise what fetch returns.
func (b *briefs) get(ctx context.Context, n Node, hash chain.Hash, v view, fetch func() (Section, error)) (Section, error) {
	key := briefKey{n.URL, hash, v}
	block, other, done := b.claim(key)
	if other != nil {
		select {
		case <-other:
		case <-ctx.Done():
			return Section{}, ctx.Err()
		}
		block, _, done = b.claim(key) // If that one has failed, each tries for itself.
	}
	defer done()
	if !block.IsZero() {
		return block, nil
	}
	block, err := fetch()
	if err == nil && !block.IsIndirect() {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.recent = append(b.recent[max(0, len(b.recent)+1-briefsKept):], viewed{block, v})
	}
	return block, err
}

// claim returns the block, or else a channel that another call closes when it has fetched it. With neither, the caller is to fetch it.
func (b *briefs) claim(key briefKey) (_ Section, other <-chan struct{}, done func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if i := slices.IndexFunc(b.recent, func(s viewed) bool { return s.Hash() == key.hash && (key.view == brief || key.view == s.view) }); i >= 0 {
		return b.recent[i].Section, nil, func() {}
	}
	if other := b.fetching[key]; other != nil {
		return Section{}, other, func() {}
	}
	if b.fetching == nil {
		b.fetching = map[briefKey]chan struct{}{}
	}
	own := make(chan struct{})
	b.fetching[key] = own
	return Section{}, nil, func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		delete(b.fetching, key)
		close(own)
	}
}
