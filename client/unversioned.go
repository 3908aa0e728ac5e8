package client

import (
	"bytes"
	"context"
	"encoding/binary"
	"os"
	"slices"

	"github.com/barge-chain/barge/chain"
)

// A header of version 0 names only its parent, so a line through those needs them all. The client fetches many stretches
// of them at once, and keeps the hashes between the stretches in a file beside its checkpoint, which is trusted like that.

const (
	stretchBlocks = 4 * chain.NearStride // A stretch ends at a multiple of this.
	saveEvery     = 64                   // stretches
)

// stretch says that one block descends from another.
type stretch struct{ top, bottom chain.Ancestor }

// crossUnversioned leads a line from a block of version 0 to the end of the last stretch above a height, which is over a stretch below.
func (c *Client) crossUnversioned(ctx context.Context, n Node, l *line, at chain.Ancestor, height uint64, w window) error {
	top, firstEnd := at.Height, (at.Height-1)/stretchBlocks*stretchBlocks
	read := func(ctx context.Context, i int) (stretch, error) {
		end := firstEnd - uint64(i)*stretchBlocks
		return n.stretch(ctx, min(top, end+stretchBlocks), end)
	}
	saved, count := c.checkpoint.ancestors(), int((firstEnd-height)/stretchBlocks)+1
	if len(saved) > 0 && len(c.calendar.stretchEnds(l)) == 0 {
		count = 1 // That may lead to them, and make the rest needless.
	}
	save := func() { c.checkpoint.keepAncestors(c.calendar.stretchEnds(l)) }
	defer save()
	for s, err := range inOrder(ctx, &w, count, read) {
		if err != nil {
			return err
		} else if s.top != at {
			return errAstray
		}
		at = s.bottom
		if i := slices.Index(saved, at); i >= 0 {
			c.calendar.cross(l, saved[i:]...)
			return nil
		}
		if c.calendar.cross(l, at); at.Height%(saveEvery*stretchBlocks) == 0 {
			save()
		}
	}
	return nil
}

func (n Node) stretch(ctx context.Context, top, bottom uint64) (s stretch, _ error) {
	for s.bottom.Height = top; s.bottom.Height > bottom; {
		headers, err := n.headers(ctx, s.bottom.Height, bottom+1)
		if err != nil {
			return s, err
		}
		for _, h := range headers {
			if h.Height == top {
				s.top = chain.Ancestor{Height: top, Hash: h.Hash()}
			} else if h.Hash() != s.bottom.Hash {
				return s, errAstray
			}
			s.bottom = chain.Ancestor{Height: h.Height - 1, Hash: h.Parent}
		}
	}
	return s, nil
}

// cross takes the ends of some stretches of a line, in falling order.
func (c *calendar) cross(l *line, ends ...chain.Ancestor) {
	c.mu.Lock()
	defer c.mu.Unlock()
	l.crossedFrom = max(l.crossedFrom, ends[0].Height)
	for _, end := range ends {
		l.insert(end)
	}
}

func (c *calendar) stretchEnds(l *line) []chain.Ancestor {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(l.known), func(a chain.Ancestor) bool {
		return a.Height == 0 || a.Height > l.crossedFrom || a.Height%stretchBlocks != 0
	})
}

// ancestorsSuffix names the file. Each block in it descends from all that follow:
//
//	(height u64 | hash 32)... | SHA-256 of those
const ancestorsSuffix = ".ancestors"

// ancestors returns nothing if the file is missing or damaged, since the nodes can prove it all again.
func (c *checkpoint) ancestors() (saved []chain.Ancestor) {
	if len(c.paths) == 0 {
		return nil
	}
	const entrySize = 8 + len(chain.Hash{})
	data, _ := os.ReadFile(c.paths[0] + ancestorsSuffix)
	body := data[:len(data)/entrySize*entrySize]
	if sum := chain.Sum(body); !bytes.Equal(sum[:], data[len(body):]) {
		return nil
	}
	for entry := range slices.Chunk(body, entrySize) {
		saved = append(saved, chain.Ancestor{Height: binary.BigEndian.Uint64(entry), Hash: chain.Hash(entry[8:])})
	}
	return saved
}

// keepAncestors replaces those in the file, unless they lead as far.
func (c *checkpoint) keepAncestors(proved []chain.Ancestor) {
	if len(c.paths) == 0 || len(proved) == 0 || slices.Contains(c.ancestors(), proved[len(proved)-1]) {
		return
	}
	var body []byte
	for _, a := range proved {
		body = append(binary.BigEndian.AppendUint64(body, a.Height), a.Hash[:]...)
	}
	sum := chain.Sum(body)
	_ = replaceFile(c.paths[0]+ancestorsSuffix, append(body, sum[:]...)) // A failure only costs the next run time.
}
