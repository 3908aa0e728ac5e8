package archive

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/proxy/objects"
)

// Nodes keep a block's header and traces for good, but not its sections. Only the section says which record a blob is, and so it is
// as irreplaceable as the blob. Each segment therefore has a second copy of its sections that list blobs, in the folder of its packs:
//
//	blobs/packs/…/HEIGHT/sections.SHA256   for each block: its hash 32 | length u32 | the encoding of package chain
//
// Whatever finishes a segment or closes a gap puts that copy, before the heights count as held.
// So packs and the nodes' headers are enough to restore a segment. A copy is checked against the header, as a part's is.

const sectionsName = "sections."

// saveSections writes no object for blocks that have no blob of the namespace, and several if the store refuses so large a one.
func (a *Archive) saveSections(ctx context.Context, height uint64, s segment) error {
	return a.saveSectionsOf(ctx, height, s, slices.SortedFunc(maps.Keys(s), func(x, y chain.Hash) int { return slices.Compare(x[:], y[:]) }))
}

func (a *Archive) saveSectionsOf(ctx context.Context, height uint64, s segment, hashes []chain.Hash) error {
	var data []byte
	for _, hash := range hashes {
		if b := s[hash]; b.HasProof() && b.Header().Version > 0 && len(b.Proof.Blobs) > 0 {
			section := b.Proof.Append(nil)
			data = append(binary.BigEndian.AppendUint32(append(data, hash[:]...), uint32(len(section))), section...)
		}
	}
	if len(data) == 0 {
		return nil
	}
	err := a.put(ctx, fmt.Sprintf("%s/%s%s", packFolder(a.root, height), sectionsName, chain.Sum(data)), data)
	if half := len(hashes) / 2; errors.Is(err, objects.ErrTooLarge) && half > 0 {
		if err = a.saveSectionsOf(ctx, height, s, hashes[:half]); err == nil {
			err = a.saveSectionsOf(ctx, height, s, hashes[half:])
		}
	}
	return err
}

// lastSectionsWithin is how long a proxy that stops waits for the store.
const lastSectionsWithin = 2 * time.Second

// saveLastSections is for the segment that a proxy leaves unfinished when it stops, since it may never run again.
func (a *Archive) saveLastSections(blocks []Block) {
	if len(blocks) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), lastSectionsWithin)
	defer cancel()
	s := segment{}
	s.add(blocks)
	var saving underWay
	saving.begin(func() error { return a.saveSections(ctx, blocks[0].Header().Height, s) })
	select {
	case <-saving: // If it has failed, the next run puts the copy.
	case <-ctx.Done(): // A disk that hangs heeds no context.
	}
}

// restoreSections replaces traces with sections from the copies, in the blocks that need one. It makes no request if none does.
func (a *Archive) restoreSections(ctx context.Context, s segment) error {
	folders := map[string]bool{}
	for _, b := range s {
		if !b.ListsAll(a.namespace) {
			folders[packFolder(a.root, b.Header().Height)] = true
		}
	}
	for folder := range folders {
		keys, err := a.list(ctx, folder)
		if err != nil {
			return err
		}
		for _, key := range keys {
			if !strings.HasPrefix(path.Base(key), sectionsName) {
				continue
			}
			data, err := a.get(ctx, key, maxSegment)
			if err != nil && !errors.Is(err, errUnreadable) {
				return err
			}
			s.takeSections(a.namespace, data)
		}
	}
	return nil
}

// takeSections looks for each block's hash, so that damage costs only the section that it is in.
func (s segment) takeSections(ns chain.Namespace, data []byte) {
	for hash, b := range s {
		_, rest, found := bytes.Cut(data, hash[:])
		if b.HasProof() || !found || len(rest) < 4 || uint64(binary.BigEndian.Uint32(rest)) > uint64(len(rest)-4) {
			continue
		}
		if section, err := chain.DecodeSection(ns, rest[4:][:binary.BigEndian.Uint32(rest)]); err == nil {
			if whole, ok := withSection(b.Certified, ns, section); ok {
				s[hash] = whole
			}
		}
	}
}
