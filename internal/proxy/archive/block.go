package archive

import (
	"context"
	"fmt"
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/flow"
)

// Block is a brief header with the namespace's blobs. One that was fetched after it had expired has traces in place of the proof.
// Its blobs are then found by them in the store.
type Block struct {
	client.Section
	// IsPartial says that some blobs of a block without a proof were not found by their traces, and so are not listed.
	IsPartial bool

	isTagged bool    // by this proxy, in a block that was loaded
	catalog  catalog // of its whole segment, in a block that was loaded
	tables   []table // of the packs that have its blobs, in one that is to be saved
}

// MayOmit reports whether the block may have a blob that it does not list.
func (b Block) MayOmit(ref chain.BlobRef) bool {
	return b.IsPartial && slices.Contains(b.Traces, chain.TraceOf(ref))
}

// HasProof reports whether the section bears the list of blobs out, with their marks. A block that has only traces cannot.
func (b Block) HasProof() bool { return b.Traces == nil }

// ListsAll reports whether the block proves which blobs a namespace has, with their marks. Traces prove that only if it has none.
// Any other block serves pointers and Celestia's reads, but no record and no stream. Its height is a gap.
func (b Block) ListsAll(ns chain.Namespace) bool {
	return b.HasProof() || !client.HasTraceOf(ns, b.Traces)
}

func (b Block) names(ref chain.BlobRef) bool {
	return slices.Contains(b.Traces, chain.TraceOf(ref)) || slices.ContainsFunc(b.Proof.Blobs, func(e chain.Entry) bool { return e.Commitment == ref.Commitment })
}

// resolve lists the blobs of a block that has only traces.
func (a *Archive) resolve(ctx context.Context, window *flow.Window, b Block) (Block, error) {
	if b.Traces == nil {
		return b, nil
	}
	var listed []chain.Entry
	for index, trace := range b.Traces {
		for _, marked := range []bool{false, true} {
			if ref := (chain.BlobRef{Namespace: a.namespace, Commitment: chain.Hash(trace), Manifest: marked}); chain.TraceOf(ref) == trace {
				listed = append(listed, chain.Entry{Index: index, BlobRef: ref})
			}
		}
	}
	isLost, reads := make([]bool, len(listed)), window.Group(ctx)
	for i := range listed {
		reads.Go(typicalObject, func(ctx context.Context) error {
			data, err := a.loadByTrace(ctx, b, b.Traces[listed[i].Index])
			if isLost[i] = needsRepair(err); isLost[i] {
				return nil
			}
			listed[i].Commitment, listed[i].Size = chain.Sum(data), len(data)
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return Block{}, err
	}
	b.Proof, b.IsPartial = chain.Section{}, slices.Contains(isLost, true)
	for i, entry := range listed {
		if !isLost[i] {
			b.Proof.Blobs = append(b.Proof.Blobs, entry)
		}
	}
	return b.withRebuiltProof(a.namespace), nil
}

// mayBeRebuilt reports whether a block has only traces, and all are the namespace's.
func (b Block) mayBeRebuilt(ns chain.Namespace) bool {
	return len(b.Traces) > 0 && !slices.ContainsFunc(b.Traces, func(t chain.Trace) bool { return !client.HasTraceOf(ns, []chain.Trace{t}) })
}

// withRebuiltProof takes a block whose blobs were found by their traces. If they are all that it has, and none is a record, they make its section.
func (b Block) withRebuiltProof(ns chain.Namespace) Block {
	var refs []chain.BlobRef
	for _, e := range b.Proof.Blobs {
		refs = append(refs, e.BlobRef)
	}
	if whole, ok := withSection(b.Certified, ns, chain.NewSections(refs).Of(ns)); ok {
		b.Section = whole.Section
	}
	return b
}

// ancestor returns a block that has expired at the nodes, given its brief header.
func (a *Archive) ancestor(ctx context.Context, header chain.Certified) (Block, error) {
	if b, ok := withSection(header, a.namespace, chain.Section{}); ok {
		return b, nil
	}
	ctx, cancel := context.WithTimeout(ctx, a.patience())
	defer cancel()
	traces, err := a.client.Traces(ctx, header)
	return Block{Section: client.Section{Certified: header, Traces: traces}}, err
}

// Empty returns the ancestor of a block at a height, if that has no blob of the namespace. It asks the nodes, which can prove that also once it has expired.
func (a *Archive) Empty(ctx context.Context, above chain.Certified, height uint64) (Block, error) {
	path, err := a.client.Path(ctx, above, height)
	if err != nil {
		return Block{}, err
	}
	b, err := a.ancestor(ctx, path[len(path)-1])
	if err == nil {
		b, err = a.resolve(ctx, flow.NewWindow(reading), b)
	}
	if err == nil && (b.Header().Height != height || b.IsPartial || len(b.Proof.Blobs) > 0) {
		err = fmt.Errorf("block %d has expired, and is not known to be empty", height)
	}
	return b, err
}

// withSection reports whether a header bears a section out. One of version 0 lists its blobs itself.
func withSection(header chain.Certified, ns chain.Namespace, s chain.Section) (_ Block, ok bool) {
	h := header.Header()
	if h.Version == 0 {
		s = chain.NewSections(h.Blobs).Of(ns)
	}
	return Block{Section: client.Section{Certified: header, Proof: s}}, h.Version == 0 || s.Verify(h.Sections, ns) == nil
}
