package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"net/url"
	"slices"

	"github.com/barge-chain/barge/chain"
)

// view says which of a block's blobs a node is asked to list. A block can hold thousands, so only a caller that wants all gets all.
type view struct {
	brief     bool            // none, or
	namespace chain.Namespace // those of one namespace
	paged     bool            // Its reader needs no block's own certificate, and so can catch up by pages.
}

var whole, brief = view{}, view{brief: true}

func sectionOf(ns chain.Namespace) view { return view{brief: true, namespace: ns} }

// query returns what to add to a URL's query.
func (v view) query() string {
	switch {
	case v.namespace != "":
		return "&namespace=" + url.QueryEscape(string(v.namespace))
	case v.brief:
		return "&blobs=none"
	}
	return ""
}

// Section is a committed block as one namespace's reader sees it. Its header is a [chain.Brief], which lists no blobs.
type Section struct {
	chain.Certified
	// Proof has all of the namespace's blobs in the block. It has been verified.
	Proof chain.Section
	// Traces, if not nil, are those of all the block's blobs, and show in place of the proof that the namespace has none.
	// A proxy gives them for a block that it has fetched after it had expired.
	Traces []chain.Trace
}

// HasTraceOf reports whether any of some traces is that of a namespace's blob.
func HasTraceOf(ns chain.Namespace, traces []chain.Trace) bool {
	plain, manifest := chain.TraceOf(chain.BlobRef{Namespace: ns}), chain.TraceOf(chain.BlobRef{Namespace: ns, Manifest: true})
	return slices.ContainsFunc(traces, func(t chain.Trace) bool {
		clear(t[:chain.TraceKeySize])
		return t == plain || t == manifest
	})
}

// Section is [Client.Block] for the blobs of one namespace. It reads no other namespace's references, and no node can leave a blob out.
func (c *Client) Section(ctx context.Context, ns chain.Namespace, height uint64) (Section, error) {
	if _, err := describe(ns, nil); err != nil {
		return Section{}, err
	}
	return c.block(ctx, sectionOf(ns), height)
}

// Sections is [Client.Blocks] for what [Client.Section] returns.
func (c *Client) Sections(ctx context.Context, ns chain.Namespace, from uint64) iter.Seq2[Section, error] {
	return c.sections(ctx, sectionOf(ns), from)
}

func (c *Client) sections(ctx context.Context, v view, from uint64) iter.Seq2[Section, error] {
	if _, err := describe(v.namespace, nil); err != nil {
		return func(yield func(Section, error) bool) { yield(Section{}, err) }
	}
	return c.blocksFrom(ctx, v, func(ctx context.Context) (Section, error) { return c.blockOrLatest(ctx, v, from) })
}

// NewBrief is [NewBlock] without the list of blobs. p's header may be a [chain.Brief].
func NewBrief(g *chain.Genesis, p chain.Proof) Block {
	p.Header = (*chain.Header)(p.Header.Brief())
	b := NewBlock(g, p)
	b.Brief, b.Skips, b.Blobs, b.Others = true, members(p.Header.Skips), []Entry{}, b.Blobs
	return b
}

// NewSection is [NewBrief] with the blobs of one namespace, and the proof that there are no more.
func NewSection(g *chain.Genesis, p chain.Proof, s chain.Section) Block {
	b := NewBrief(g, p)
	b.Blobs = append(b.Blobs, s.Blobs...)
	if s.Blobs = nil; b.Version > 0 {
		b.Section = &s
	}
	b.Others = slices.DeleteFunc(b.Others, func(e Entry) bool { return slices.Contains(b.Blobs, e) })
	return b
}

// NewTracedSection is [NewSection] for a block in which the namespace has no blob, by the traces of all that it has.
func NewTracedSection(g *chain.Genesis, p chain.Proof, traces []chain.Trace) Block {
	b := NewBrief(g, p)
	for _, trace := range traces {
		b.BlobTraces = append(b.BlobTraces, chain.Hash(trace))
	}
	return b
}

// VerifySection is [Block.Verify] for a block that lists only the blobs of one namespace. It also checks that those are all.
func (b Block) VerifySection(g *chain.Genesis, ns chain.Namespace) (Section, error) {
	return b.verifyAs(g, sectionOf(ns))
}

func (b Block) verifyAs(g *chain.Genesis, v view) (Section, error) {
	proof, section, err := b.open(g, v)
	if err != nil {
		return Section{}, err
	}
	section.Certified, err = g.CertifyCommit(proof)
	return section, err
}

// open checks that the blobs which b lists are those that its header has for a view. It leaves the certificate to its caller.
func (b Block) open(g *chain.Genesis, v view) (proof chain.Proof, _ Section, err error) {
	var s chain.Section
	var traces []chain.Trace
	listed, isPart := b.Blobs, b.Brief
	if b.Brief && b.Version == 0 { // Its hash covers the whole list.
		b.Blobs, b.Brief = slices.Concat(b.Blobs, b.Others), false
		slices.SortFunc(b.Blobs, func(x, y Entry) int { return x.Index - y.Index })
	}
	if b.Section != nil {
		s = *b.Section
	}
	s.Blobs = listed
	switch proof, err = b.proof(g); {
	case err != nil:
	case isPart && v.namespace == "" && (v == whole || len(listed) > 0):
		err = errors.New("it lists only some of its blobs")
	case v.namespace == "":
		s = chain.Section{}
	case b.Brief && len(b.BlobTraces) > 0:
		s = chain.Section{}
		traces, err = b.tracesWithout(proof.Header, v.namespace)
	case b.Brief:
		err = s.Verify(proof.Header.Sections, v.namespace)
	default:
		s = chain.NewSections(proof.Header.Blobs).Of(v.namespace)
	}
	if err != nil {
		return chain.Proof{}, Section{}, fmt.Errorf("block %d: %w", b.Height, err)
	}
	if v.brief {
		proof.Header = (*chain.Header)(proof.Header.Brief())
	}
	return proof, Section{Proof: s, Traces: traces}, nil
}

// tracesWithout returns the traces that b gives, if they are its header's and show that a namespace has no blob.
func (b Block) tracesWithout(h *chain.Header, ns chain.Namespace) (traces []chain.Trace, _ error) {
	for _, trace := range b.BlobTraces {
		traces = append(traces, chain.Trace(trace))
	}
	if len(b.Blobs) > 0 || HasTraceOf(ns, traces) {
		return nil, errors.New("it gives only traces of the namespace's blobs")
	}
	return traces, (*chain.Brief)(h).CheckTraces(traces)
}
