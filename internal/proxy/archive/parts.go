package archive

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/flow"
	"github.com/barge-chain/barge/internal/proxy/objects"
)

// A segment is stored in parts, each of which proves its own blocks. A read joins them all.
//
//	headers/…/HEIGHT.parts/RANDOM  a part
//	headers/…/HEIGHT               the only part that an earlier release had, which is never written
//
// What is put never depends on what the store has answered, so no false answer and no late put can take a record away.
// A part is written once, unless it is a [draft].

const partsSuffix = ".parts"

func (a *Archive) segmentKey(height uint64) string { return a.root + "/headers/" + segmentName(height) }

func segmentName(height uint64) string {
	from := segmentOf(height).From
	return fmt.Sprintf("%07d/%012d", from/100_000, from)
}

// heightOf returns the first height of the segment that an object belongs to.
func heightOf(key string) (_ uint64, ok bool) {
	if i := strings.LastIndex(key, partsSuffix+"/"); i > strings.LastIndex(key, "/headers/") {
		key = key[:i]
	}
	height, err := strconv.ParseUint(key[strings.LastIndex(key, "/")+1:], 10, 64)
	return height, err == nil
}

// parts are the objects of one segment.
type parts struct {
	*Archive
	key    string
	height uint64 // any of the segment's
}

func (a *Archive) partsOf(height uint64) parts { return parts{a, a.segmentKey(height), height} }

// load leaves out a part that cannot be read. Its heights are then fetched again, into another.
func (p parts) load(ctx context.Context) (segment, error) {
	s, _, err := p.loadNoting(ctx)
	return s, err
}

// loadNoting also returns the failure at a part that it has left out.
func (p parts) loadNoting(ctx context.Context) (_ segment, unreadable, _ error) {
	keys, err := hedged(ctx, p.shelf, func(ctx context.Context) ([]string, error) { return p.list(ctx, p.key+partsSuffix) })
	if err != nil {
		return nil, nil, err
	}
	contents, leftOut := make([][]byte, len(keys)+1), make([]error, len(keys)+1)
	reads := flow.NewWindow(reading).Group(ctx)
	for i, key := range append(keys, p.key) {
		reads.Go(typicalObject, func(ctx context.Context) (err error) {
			contents[i], err = hedged(ctx, p.shelf, func(ctx context.Context) ([]byte, error) { return p.get(ctx, key, maxSegment) })
			if errors.Is(err, errUnreadable) {
				leftOut[i], err = err, nil
			}
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, nil, err
	} else if err := p.loadCharters(ctx, false); err != nil {
		return nil, nil, err
	}
	lacksCharter := false
	certify := func(proof chain.Proof) (chain.Certified, error) {
		block, err := p.client.CertifyStored(proof)
		lacksCharter = lacksCharter || errors.Is(err, chain.ErrUnknownCharter)
		return block, err
	}
	data := slices.Concat(contents...)
	s, places := decodeSegment(certify, p.namespace, data), catalog{}
	if lacksCharter {
		err = p.loadCharters(ctx, true) // Another proxy's objects may have been copied here.
		s = decodeSegment(certify, p.namespace, data)
	}
	err = cmp.Or(err, p.restoreSections(ctx, s))
	for key, t := range tablesIn(p.root, data) {
		places.add(key, t.rows())
	}
	for hash, block := range s {
		block.catalog, block.isTagged = places, p.tip.isTaggedIn(data, block)
		s[hash] = block
	}
	return s, cmp.Or(leftOut...), err
}

// write puts a part under a key, or under a new one if that is empty or fails. It returns the key that has it.
func (p parts) write(ctx context.Context, key string, data []byte) (string, error) {
	if err := p.saveCharters(ctx); err != nil {
		return "", err
	}
	err := p.twice(ctx, func(ctx context.Context) error {
		if key == "" {
			key = p.key + partsSuffix + "/" + rand.Text()
		}
		err := p.store.Put(ctx, key, data)
		if err != nil {
			key = "" // The put may yet land, on top of any later one.
		}
		return err
	})
	p.uncache(p.key)
	return key, err
}

// add writes a part unless the store has all of its blocks and their tables. The path proves the last of them, if that has no certificate of its own.
// If the store refuses so large a part, it writes two.
func (p parts) add(ctx context.Context, blocks []Block, path []*chain.Header) error {
	s, err := p.load(ctx)
	if err != nil {
		return err
	} else if repeats := s.repeats(p.root, blocks); !s.add(blocks) && repeats {
		return p.saveSections(ctx, p.height, s) // An earlier try may have put only the part.
	}
	err = p.finish(ctx, encodePart(blocks, path), s)
	if half := len(blocks) / 2; errors.Is(err, objects.ErrTooLarge) && half > 0 && !blocks[half-1].IsIndirect() {
		if err = p.add(ctx, blocks[:half], nil); err == nil {
			err = p.add(ctx, blocks[half:], path)
		}
	}
	return err
}

// finish writes a part that will not be replaced, and beside it a copy of the sections that the segment then has.
func (p parts) finish(ctx context.Context, part []byte, whole segment) error {
	var copying underWay
	copying.begin(func() error { return p.saveSections(ctx, p.height, whole) })
	_, err := p.write(ctx, "", part)
	return cmp.Or(err, copying.wait())
}

// draft is what the worker that follows the chain has saved of the newest segment. Its object is replaced as it grows, but only after
// a put that is known to have ended, and by more blocks. The full segment gets a new key. No other worker or process has the draft's.
type draft struct {
	key    string
	blocks []Block
}

// extend takes the blocks that follow the draft's.
func (d *draft) extend(ctx context.Context, p parts, blocks []Block) (err error) {
	d.blocks = append(d.blocks, blocks...)
	data := p.tip.appendTags(encodePart(d.blocks, nil), d.blocks)
	if blocks[len(blocks)-1].Header().Height < segmentOf(blocks[0].Header().Height).To {
		d.key, err = p.write(ctx, d.key, data)
		return err
	}
	whole := segment{}
	if d.blocks[0].Header().Height > segmentOf(p.height).From { // The earlier heights may be in a draft that was never finished.
		if whole, err = p.load(ctx); err != nil {
			return err
		}
	}
	whole.add(d.blocks)
	*d = draft{}
	return p.finish(ctx, data, whole)
}

// saveBlocks stores consecutive blocks, of which the last has its own certificate.
func (a *Archive) saveBlocks(ctx context.Context, blocks []Block, from source) error {
	saves := flow.NewWindow(segments).Group(ctx)
	for len(blocks) > 0 {
		first := blocks[0].Header().Height
		inside := min(len(blocks), int(segmentOf(first).To-first+1))
		// A segment whose last block has lost its certificate also takes the later blocks that prove it.
		proved := blocks[:inside+slices.IndexFunc(blocks[inside-1:], func(b Block) bool { return !b.IsIndirect() })]
		parts := a.partsOf(first)
		if from.aside != nil {
			parts = a.unvouchedOf(first)
		}
		if from.open == nil {
			saves.Go(typicalObject, func(ctx context.Context) error { return parts.add(ctx, proved, nil) })
		} else if err := from.open.extend(ctx, parts, proved); err != nil {
			return err
		}
		blocks = blocks[inside:]
	}
	return saves.Wait()
}
