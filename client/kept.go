package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
)

// An overruled block is on the chain exactly if it is an ancestor of one that is not overruled. The proof is a path of headers
// between the two, each of which names the next as its parent or as one of its [chain.Landmarks]. A client remembers their hashes.

// pruneEvery is after how many headers a line forgets the hashes between landmarks. One request brings any of those back.
const pruneEvery = 1 << 14

// fate is what a client knows of whether a block is on the chain.
type fate int

const (
	unproved fate = iota
	kept
	givenUp // or it never was, and retired keys have signed it
)

// line is the known ancestors of the blocks of one era and one charter.
type line struct {
	root    chain.Certified  // the lowest of those blocks that has been seen; zero if the line begins at an order
	known   []chain.Ancestor // in falling order
	headers int              // added since it was last pruned

	crossedFrom uint64 // the end of its highest stretch of version 0, if any
}

func lineBelow(root chain.Certified) *line {
	l := &line{}
	l.moveTo(root)
	return l
}

// moveTo takes a new root. An indirect one may be of an earlier era or charter than its certificate, so the line begins at that.
func (l *line) moveTo(root chain.Certified) {
	l.root = root
	l.add(root.Header())
	l.insert(chain.Ancestor{Height: l.top(), Hash: root.Certificate().Digest})
}

// top returns a height that the line's own era and charter have decided.
func (l *line) top() uint64 {
	if l.root.IsZero() {
		return l.known[0].Height
	}
	return l.root.Certificate().Height
}

func (l *line) insert(a chain.Ancestor) {
	if i, found := l.search(a.Height); !found {
		l.known = slices.Insert(l.known, i, a)
	}
}

func (l *line) search(height uint64) (index int, found bool) {
	return slices.BinarySearchFunc(l.known, height, func(a chain.Ancestor, height uint64) int { return cmp.Compare(height, a.Height) })
}

// nearest returns the lowest ancestor that is not below a height, which must be below the top.
func (l *line) nearest(height uint64) chain.Ancestor {
	i, found := l.search(height)
	if !found {
		i--
	}
	return l.known[i]
}

// add takes headers that are on the line.
func (l *line) add(headers ...*chain.Header) {
	if l.headers += len(headers); l.headers > pruneEvery {
		top := l.top()
		l.known = slices.DeleteFunc(l.known, func(a chain.Ancestor) bool {
			return a.Height%chain.NearStride != 0 && a.Height != top && (l.root.IsZero() || a.Height+1 != l.root.Header().Height)
		})
		l.headers = 0
	}
	for _, h := range headers {
		for a := range (*chain.Brief)(h).Ancestors() {
			l.insert(a)
		}
	}
}

// moveLine takes a block that is not of a retired charter. It needs the mutex.
func (c *calendar) moveLine(b chain.Certified) {
	switch l := c.line; {
	case l == nil, eraOf(b) > eraOf(l.root), eraOf(b) == eraOf(l.root) && c.isRetired(l.root):
		c.line = lineBelow(b)
	case eraOf(b) == eraOf(l.root) && b.Header().Height < l.root.Header().Height:
		l.moveTo(b)
	}
}

// currentLine returns nil if the line is of an era or a charter that has ended. It needs the mutex.
func (c *calendar) currentLine() *line {
	if c.line == nil || c.overrules(c.line.root) {
		return nil
	}
	return c.line
}

// orderedLine returns the ancestors of the block that the last order keeps, for as long as no block has been seen since.
// It is nil for a height above that block, and if a later era or charter is known to have begun. It needs the mutex.
func (c *calendar) orderedLine(height uint64) *line {
	o, _ := c.genesis.Obeyed()
	if height > o.Height || o.Era < max(1, c.told) || !c.highest.IsZero() && o.Era < eraOf(c.highest) || c.genesis.IsRetired(o.Height+1) {
		return nil
	}
	if top := (chain.Ancestor{Height: o.Height, Hash: o.Hash}); c.belowOrder == nil || c.belowOrder.known[0] != top {
		c.belowOrder = &line{known: []chain.Ancestor{top}}
	}
	return c.belowOrder
}

func (c *calendar) fateOf(b chain.Certified) fate {
	f, _, _ := c.locate(b)
	return f
}

// locate also says on which line the proof of an unproved block must begin, and where. Without a line it takes a later block first.
func (c *calendar) locate(b chain.Certified) (_ fate, l *line, from chain.Ancestor) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if by, l, from := c.doubts(b); by != nil {
		return unproved, l, from
	} else if !c.overrules(b) {
		return kept, nil, from
	}
	height := b.Header().Height
	if l = c.currentLine(); l != nil && height >= l.top() {
		return givenUp, l, from
	}
	ordered := c.orderedLine(height)
	if l = cmp.Or(l, ordered); l == nil {
		return unproved, nil, from
	} else if ordered != nil && ordered.top() < l.top() { // The headers between the two may not be at hand.
		l.insert(ordered.known[0])
	}
	if from = l.nearest(height); from.Height > height {
		return unproved, l, from
	} else if from.Hash == b.Hash() {
		return kept, l, from
	}
	return givenUp, l, from
}

// checkKept has a node prove that a block which it has given is on the chain. Having given the block, it cannot refuse.
// Among headers of version 0 that can take millions, and more than one attempt. What one has proved serves the next, at any node.
func (c *Client) checkKept(ctx context.Context, n Node, block chain.Certified) (err error) {
	height := block.Header().Height
	for err == nil {
		switch f, l, from := c.calendar.locate(block); {
		case f == kept:
			return nil
		case f == givenUp:
			return fmt.Errorf("its block %d has been given up, or never was the chain's", height)
		case l == nil:
			if err = c.Doubt(block); err == nil {
				err = c.requireCurrentTip(ctx, n)
			}
		default:
			err = c.extendLine(ctx, n, l, from, height)
		}
	}
	return fmt.Errorf("cannot prove that its block %d has been kept: %v", height, err)
}

// requireCurrentTip fails unless a node shows a block that is not overruled.
func (c *Client) requireCurrentTip(ctx context.Context, n Node) error {
	last, _, err := c.lastFrom(ctx, n)
	if err == nil && (c.calendar.isOverruled(last) || last.IsIndirect()) {
		return errOverruled
	}
	return err
}

// extendLine leads a line from one of its blocks toward a height, by one answer of a node's headers.
func (c *Client) extendLine(ctx context.Context, n Node, l *line, from chain.Ancestor, height uint64) error {
	began := time.Now()
	headers, next, err := n.descend(ctx, from, height)
	if err != nil {
		return err
	}
	c.calendar.extend(l, headers...)
	if headers[len(headers)-1].Version == 0 && next.Height > height+stretchBlocks {
		pagesInASecond := int(time.Second / max(time.Since(began), 1)) // On a slow link, none of many stretches would arrive in time.
		return c.crossUnversioned(ctx, n, l, next, height, window(min(firstPieces, 1+pagesInASecond)))
	}
	return nil
}

var errAstray = errors.New("its headers do not lead to the latest era and charter")

// descend returns one answer of headers that lead from a block toward a height, and where they end.
func (n Node) descend(ctx context.Context, from chain.Ancestor, height uint64) ([]*chain.Header, chain.Ancestor, error) {
	headers, err := n.briefs(ctx, fmt.Sprintf("/v1/blocks/%d/headers?toward=%d", from.Height, height))
	for _, h := range headers {
		if from.Height <= height || h.Hash() != from.Hash {
			return nil, from, errAstray
		}
		from = (*chain.Brief)(h).Toward(height)
	}
	return headers, from, err
}

func (c *calendar) extend(l *line, headers ...*chain.Header) {
	c.mu.Lock()
	defer c.mu.Unlock()
	l.add(headers...)
}
