package client

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
)

// A certificate is most of a block's bytes, and most of the work of checking it. So a reader that is far behind takes its blocks in pages.
// Only a page's last block has a certificate, and each header proves the one before it by its hash.

// MaxPageBlocks is how many blocks a page of sections can have.
const MaxPageBlocks = 256

// fewestPaged is the size of the first page, and how far behind a reader must be to ask for one.
const fewestPaged = 16

// paged yields a node's blocks from a height on, each once it is proved. It ends near the highest block that the client
// has seen, or at the first page that fails. It asks for the next page while the caller takes this one.
func (c *Client) paged(ctx context.Context, n Node, v view, height uint64) iter.Seq[Section] {
	return func(yield func(Section) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		pages := make(chan []Section)
		go func() {
			defer close(pages)
			for count := uint64(fewestPaged); c.calendar.hasSeen(height + fewestPaged); {
				began := time.Now()
				page, err := c.page(ctx, n, v, height, height+count-1)
				if err != nil {
					return
				}
				if height += uint64(len(page)); time.Since(began) < crawlsAfter {
					count = min(2*count, MaxPageBlocks)
				} else { // Nothing of a page counts until all has come, and a stream does not wait long.
					count = max(count/2, fewestPaged)
				}
				select {
				case pages <- page:
				case <-ctx.Done():
					return
				}
			}
		}()
		for page := range pages {
			for _, block := range page {
				if !yield(block) {
					return
				}
			}
		}
	}
}

// page proves that a block and some that follow it were once committed, as [Client.certifiedFrom] does for one.
func (c *Client) page(ctx context.Context, n Node, v view, from, to uint64) ([]Section, error) {
	data, err := readAll(n.get(ctx, fmt.Sprintf("%s?from=%d&to=%d", namespacePath(v.namespace, "sections"), from, to)))
	if err != nil {
		return nil, err
	}
	parts, err := splitByLengths(data, 2*int(to-from)+1)
	if err != nil {
		return nil, err
	} else if len(parts)%2 == 0 {
		return nil, errors.New("a page lacks its last block")
	}
	var last Block
	if err := unmarshal(parts[len(parts)-1], &last); err != nil {
		return nil, err
	}
	block, err := c.verify(ctx, n, last, v, from+uint64(len(parts)/2))
	page := []Section{block}
	for i := len(parts) - 3; i >= 0 && err == nil; i -= 2 {
		block, err = block.parent(v.namespace, parts[i], parts[i+1])
		page = append(page, block)
	}
	if err != nil {
		return nil, err
	}
	slices.Reverse(page)
	return page, nil
}

// parent checks the encoded brief header and section of the block before s.
func (s Section) parent(ns chain.Namespace, header, section []byte) (p Section, _ error) {
	b, err := chain.DecodeBrief(header)
	if err == nil {
		p.Certified, err = s.Parent(b.Header())
	}
	if err != nil {
		return p, err
	} else if b.Version == 0 { // Its hash covers the whole list.
		p.Proof = chain.NewSections(b.Blobs).Of(ns)
		return p, nil
	}
	if p.Proof, err = chain.DecodeSection(ns, section); err != nil {
		return p, err
	}
	return p, p.Proof.Verify(b.Sections, ns)
}

// splitByLengths returns the parts of an answer, each of which comes after its length as a u32. There are from one to most.
func splitByLengths(data []byte, most int) (parts [][]byte, _ error) {
	for len(parts) == 0 || len(data) > 0 {
		if len(data) < 4 || uint64(binary.BigEndian.Uint32(data)) > uint64(len(data)-4) {
			return nil, errors.New("a header is cut short")
		} else if len(parts) == most {
			return nil, errors.New("the answer has more than was asked for")
		}
		end := 4 + int(binary.BigEndian.Uint32(data))
		parts, data = append(parts, data[4:end]), data[end:]
	}
	return parts, nil
}
