package api

import (
	"cmp"
	"context"
	"net/http"
	"strings"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/storage/store"
)

// getSeveral gives some small blobs of one block. Together they are no larger than a blob, since they are charged as one read.
func (s *server) getSeveral(w http.ResponseWriter, r *http.Request) error {
	indexes := strings.SplitN(r.URL.Query().Get("indexes"), ",", client.MaxSeveral+1)
	tooMany := refuse(client.ErrInvalid, "Name at most %d blobs, with at most %d bytes in all.", client.MaxSeveral, chain.MaxBlobSize)
	if len(indexes) > client.MaxSeveral {
		return tooMany
	}
	places, err := locateIndexes(r.Context(), s, r.PathValue("height"), indexes)
	if err != nil {
		return err
	}
	s.prefetch(places)
	var joined []byte
	for _, place := range places {
		err := s.withBlob(r.Context(), place, func(data []byte, _ chain.Hash, _ chain.Time) error {
			joined = append(joined, data...)
			return nil
		})
		if err != nil {
			return err
		} else if len(joined) > chain.MaxBlobSize {
			return tooMany
		}
	}
	return write(w, typeBytes, joined)
}

// locateIndexes finds the blobs at some places in a block, as a request names them.
func locateIndexes(ctx context.Context, s *server, block string, named []string) (places []store.Placement, _ error) {
	height, err := parseHeight(block)
	var indexes []uint64
	for _, text := range named {
		index, malformed := parseNumber("the index", text)
		indexes, err = append(indexes, index), cmp.Or(err, malformed)
	}
	if err != nil {
		return nil, err
	}
	if err := s.awaitHeaderOf(ctx, height); err != nil {
		return nil, err
	}
	brief, err := load(ctx, s, height, s.Store.Brief)
	if err != nil {
		return nil, err
	}
	for _, index := range indexes {
		if index >= uint64(brief.Count()) {
			return nil, refuse(client.ErrNotFound, "Block %d has %d blobs, counted from 0.", height, brief.Count())
		}
		places = append(places, store.PlacementIn((*chain.Header)(brief), int(index)))
	}
	return places, nil
}
