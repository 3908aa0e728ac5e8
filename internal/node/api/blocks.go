package api

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/storage/ahead"
	"github.com/barge-chain/barge/internal/storage/store"
)

// A block can hold thousands of blobs, so only a request for all of them gets all. Receipts and paths come from one row.

// view is how a reader wants a block.
type view struct {
	link      bool            // It can prove a block by the ones after it, and so takes one whose certificate is lost.
	brief     bool            // It wants no list of blobs, or
	namespace chain.Namespace // only this one's.
}

func parseView(r *http.Request) (v view, err error) {
	query := r.URL.Query()
	lost, blobs := query.Get("lost"), query.Get("blobs")
	switch v.namespace, err = parseNamespaceQuery(r); {
	case err != nil:
		return v, err
	case lost != "" && lost != "link":
		return v, refuse(client.ErrInvalid, "Give lost=link, or leave it out.")
	case blobs != "" && (blobs != "none" || v.namespace != ""):
		return v, refuse(client.ErrInvalid, "Give blobs=none or a namespace, or neither for all of a block's blobs.")
	}
	v.link, v.brief = lost != "", blobs != "" || v.namespace != ""
	return v, nil
}

func (s *server) block(ctx context.Context, height uint64, v view) (client.Block, error) {
	if err := s.awaitHeaderOf(ctx, height); err != nil {
		return client.Block{}, err
	}
	return s.loadBlock(ctx, height, v)
}

func (s *server) loadBlock(ctx context.Context, height uint64, v view) (client.Block, error) {
	return load(ctx, s, height, func(height uint64) (client.Block, error) {
		proof, err := s.Store.BriefProof(height)
		if v.link && errors.Is(err, store.ErrDamaged) {
			proof.Header, err = s.brief(height)
		}
		if err != nil {
			return client.Block{}, err
		}
		return s.describeBlock(proof, v)
	})
}

// describeBlock takes a brief header.
func (s *server) describeBlock(proof chain.Proof, v view) (client.Block, error) {
	if v.brief && v.namespace == "" {
		return client.NewBrief(s.Genesis, proof), nil
	}
	listed, err := s.recent.get(s.Store, proof.Header)
	if err != nil {
		return client.Block{}, err
	} else if v.brief {
		return client.NewSection(s.Genesis, proof, listed.sections().Of(v.namespace)), nil
	}
	proof.Header = listed.header
	return client.NewBlock(s.Genesis, proof), nil
}

// brief returns a header without its lists, also of a block that has expired.
func (s *server) brief(height uint64) (*chain.Header, error) {
	b, err := s.Store.Brief(height)
	return (*chain.Header)(b), err
}

// prove adds paths to receipts. It leaves out one that cannot be read: the receipt is true all the same.
func (s *server) prove(receipts ...chain.Receipt) []client.Proven {
	proven := make([]client.Proven, len(receipts))
	var paths *chain.Paths
	for i, r := range receipts {
		if i == 0 || r.Height != receipts[i-1].Height {
			paths = s.sharedPaths(r, receipts[i:])
		}
		if proven[i].Receipt = r; paths != nil {
			proven[i].Path = new(paths.Of(r.Index))
		} else if path, err := s.Store.Path(r.Height, r.Index); err == nil {
			proven[i].Path = &path
		}
	}
	return proven
}

// sharedPaths returns the trees of the first receipt's block if they will be used often: it is new, so its other posts are being answered too, or many receipts are in it.
func (s *server) sharedPaths(first chain.Receipt, all []chain.Receipt) *chain.Paths {
	const many = 16
	if first.Height+recentBlocks/2 < s.Store.Bounds().Tip.Height && (len(all) < many || all[many-1].Height != first.Height) {
		return nil
	}
	brief, err := s.brief(first.Height)
	if err != nil {
		return nil
	}
	listed, err := s.recent.get(s.Store, brief)
	if err != nil || listed.hash != first.BlockHash {
		return nil
	}
	return listed.paths()
}

// recentBlocks is how many blocks' trees are kept.
const recentBlocks = 8

// recent has the blocks that were last asked for, so that all readers of one share the work on it.
type recent struct {
	mu     sync.Mutex
	blocks []*listed // the last used last
}

type listed struct {
	hash     chain.Hash
	header   *chain.Header
	paths    func() *chain.Paths
	sections func() chain.Sections
}

// get returns the whole of a brief header.
func (r *recent) get(from *ahead.Store, brief *chain.Header) (*listed, error) {
	hash := brief.Hash()
	if l := r.use(hash, nil); l != nil {
		return l, nil
	}
	h, err := from.Header(brief.Height)
	if err != nil {
		return nil, err
	}
	return r.use(hash, &listed{hash, h, sync.OnceValue(h.Paths), sync.OnceValue(func() chain.Sections { return chain.NewSections(h.Blobs) })}), nil
}

// use returns the block with a hash, or else keeps and returns another, which may be nil.
func (r *recent) use(hash chain.Hash, l *listed) *listed {
	r.mu.Lock()
	defer r.mu.Unlock()
	if i := slices.IndexFunc(r.blocks, func(l *listed) bool { return l.hash == hash }); i >= 0 {
		l = r.blocks[i]
		r.blocks = slices.Delete(r.blocks, i, i+1)
	}
	if l != nil {
		r.blocks = append(r.blocks[max(0, len(r.blocks)+1-recentBlocks):], l)
	}
	return l
}
