package api

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"net/http"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
)

// getSections gives a page of blocks as one namespace's reader sees them, with one certificate for all. It ends once it is as large
// as a blob, since it is charged as one read. A block that cannot be read ends it too, and is refused when the next page begins with it.
func (s *server) getSections(w http.ResponseWriter, r *http.Request) error {
	ns, errNamespace := parseNamespace(r.PathValue("namespace"))
	from, errFrom := parseNumber("from", r.URL.Query().Get("from"))
	to, errTo := parseNumber("to", r.URL.Query().Get("to"))
	if err := cmp.Or(errNamespace, errFrom, errTo); err != nil {
		return err
	} else if from = cmp.Or(from, s.start()); to != 0 && to < from {
		return refuse(client.ErrInvalid, "Give a from that is not above to.")
	}
	ctx := r.Context()
	if err := s.awaitHeight(ctx, from); err != nil {
		return err
	}
	tip := s.Store.Bounds().Tip.Height
	to = min(cmp.Or(to, tip), tip, from+client.MaxPageBlocks-1)
	var page []byte
	starts := []int{0} // where each block from the first would begin, if it were the last
	for height := from; height < to && len(page) < chain.MaxBlobSize; height++ {
		longer, err := s.appendSection(ctx, page, ns, height)
		if err != nil {
			break
		}
		page, starts = longer, append(starts, len(longer))
		if err := connectionOf(ctx).goOn(); err != nil {
			return err
		}
	}
	last, err := s.block(ctx, from+uint64(len(starts)-1), view{brief: true, namespace: ns})
	if err != nil && len(starts) > 1 {
		starts = starts[:len(starts)-1]
		last, err = s.block(ctx, from+uint64(len(starts)-1), view{brief: true, namespace: ns})
	}
	if err != nil {
		return err
	}
	encoded, err := json.Marshal(last)
	if err != nil {
		return err
	}
	return write(w, typeBytes, appendWithLength(page[:starts[len(starts)-1]], encoded))
}

// appendSection adds a block's brief header and a namespace's section. A scan through [recent] would push out the trees that new posts' receipts need.
func (s *server) appendSection(ctx context.Context, page []byte, ns chain.Namespace, height uint64) ([]byte, error) {
	header, err := load(ctx, s, height, s.Store.Header)
	if err != nil {
		return nil, err
	}
	return appendWithLength(appendWithLength(page, header.Brief().Append(nil)), chain.NewSections(header.Blobs).Of(ns).Append(nil)), nil
}

func appendWithLength(page, part []byte) []byte {
	return append(binary.BigEndian.AppendUint32(page, uint32(len(part))), part...)
}
