package api

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/storage/store"
)

// These routes serve readers that show the chain, such as the explorer. Their answers stay small however large the blocks are.

// The descriptions of the types in package client state these numbers.
const (
	summariesPerPage = 60
	largestPerBlock  = 6
	totalsPerPage    = 1000
	namesPerPage     = 16_000 // end a page with totals, which are exact only while every name is kept
	receiptsPerPage  = 100
)

// listBlocks goes down from the last height. A block that cannot be read ends the page, and is refused when the next page begins with it.
func (s *server) listBlocks(w http.ResponseWriter, r *http.Request) error {
	query := r.URL.Query()
	wantsTotals := query.Get("totals") == "true"
	if !wantsTotals && query.Get("totals") != "" {
		return refuse(client.ErrInvalid, "Give totals=true, or leave it out.")
	}
	from, to, err := s.parseRange(r.Context(), query)
	if err != nil {
		return err
	}
	from = cmp.Or(from, min(s.start(), to))
	var page client.Summaries
	c, totals := connectionOf(r.Context()), volumes{}
	for height := to; height >= from && len(page.Blocks) < summariesPerPage && len(totals) < namesPerPage; height-- {
		summary, own, err := s.summarize(r.Context(), height)
		if err != nil && height == to {
			return err
		} else if err != nil {
			break
		}
		page.Blocks = append(page.Blocks, summary)
		if wantsTotals {
			before := len(totals)
			for _, v := range own {
				totals.add(v)
			}
			c.carry(len(totals) - before)
		}
		if err := c.work(); err != nil { // Each block is charged like a read of it.
			return err
		}
	}
	slices.Reverse(page.Blocks)
	if first := page.Blocks[0].Height; first > from {
		page.Older = first - 1
	}
	page.Namespaces = totals.largest(totalsPerPage)
	return writeJSON(w, page)
}

func (s *server) summarize(ctx context.Context, height uint64) (client.Summary, volumes, error) {
	b, err := s.block(ctx, height, view{link: true, brief: true})
	if err != nil {
		return client.Summary{}, nil, err
	}
	// A scan through [recent] would push out the trees that new posts' receipts need.
	header, err := load(ctx, s, height, s.Store.Header)
	if err != nil {
		return client.Summary{}, nil, err
	}
	own, bytes := volumes{}, int64(0)
	for _, ref := range header.Blobs {
		own.add(client.Volume{Namespace: ref.Namespace, Blobs: 1, Bytes: int64(ref.Size)})
		bytes += int64(ref.Size)
	}
	return client.Summary{
		Height: height, Hash: b.Hash, ParentHash: b.ParentHash, Time: b.Time, Charter: s.Genesis.CharterAt(height).Number,
		Proposer: b.Proposer, Round: b.Round, CommitRound: max(b.Round, b.Certificate.Round),
		Signers: append([]int{}, b.Certificate.Signers...), Heard: b.Heard, Missed: b.Missed,
		Blobs: len(header.Blobs), Bytes: bytes, Namespaces: len(own), Largest: own.largest(largestPerBlock),
	}, own, nil
}

type volumes map[chain.Namespace]client.Volume

func (all volumes) add(v client.Volume) {
	v.Blobs += all[v.Namespace].Blobs
	v.Bytes += all[v.Namespace].Bytes
	all[v.Namespace] = v
}

func (all volumes) largest(most int) []client.Volume {
	sorted := slices.SortedFunc(maps.Values(all), func(a, b client.Volume) int {
		return cmp.Or(cmp.Compare(b.Bytes, a.Bytes), cmp.Compare(a.Namespace, b.Namespace))
	})
	return append([]client.Volume{}, sorted[:min(most, len(sorted))]...)
}

func (s *server) listBlobsOfBlock(w http.ResponseWriter, r *http.Request) error {
	height, errHeight := parseHeight(r.PathValue("height"))
	start, errStart := parseNumber("start", r.URL.Query().Get("start"))
	if err := cmp.Or(errHeight, errStart); err != nil {
		return err
	}
	if err := s.awaitHeight(r.Context(), height); err != nil {
		return err
	}
	header, err := load(r.Context(), s, height, s.Store.Header)
	if err != nil {
		return err
	}
	var entries []chain.Entry
	for i := start; i < min(start+receiptsPerPage, uint64(len(header.Blobs))); i++ {
		entries = append(entries, chain.Entry{Index: int(i), BlobRef: header.Blobs[i]})
	}
	return writeJSON(w, client.BlockPage{Receipts: append([]chain.Receipt{}, s.Genesis.ReceiptsOf(header, entries...)...), Blobs: len(header.Blobs)})
}

func (s *server) listLatest(w http.ResponseWriter, r *http.Request) error {
	query := r.URL.Query()
	ns, errNamespace := parseNamespace(r.PathValue("namespace"))
	before, errBefore := parseNumber("before", cmp.Or(query.Get("before"), strconv.Itoa(chain.MaxBlobsPerBlock)))
	_, to, errRange := s.parseRange(r.Context(), url.Values{"to": query["to"]})
	if err := cmp.Or(errNamespace, errBefore, errRange); err != nil {
		return err
	}
	if err := cmp.Or(s.awaitHeight(r.Context(), to), s.mayAnswer(r.Context(), inWindow(to))); err != nil {
		return err
	}
	latest := client.Latest{Receipts: []chain.Receipt{}}
	for place, err := range s.lastPlaces(r.Context(), ns, min(s.start(), to), to, before) {
		if err != nil {
			return err
		}
		receipt, err := s.receiptAt(r.Context(), place)
		if errors.Is(err, client.ErrExpired) { // The window has moved meanwhile.
			break
		} else if err != nil {
			return err
		} else if receipt.IsOpening() { // It is no part of the log.
			continue
		} else if latest.Receipts = append(latest.Receipts, receipt); len(latest.Receipts) == receiptsPerPage {
			break
		}
	}
	return writeJSON(w, latest)
}

// lastPlaces yields a namespace's blobs, newest first, from below an index in the block at to.
// The store lists only forwards. So the stride grows over sparse stretches, and shrinks when one holds more than a block can.
func (s *server) lastPlaces(ctx context.Context, ns chain.Namespace, from, to, before uint64) iter.Seq2[store.Placement, error] {
	return func(yield func(store.Placement, error) bool) {
		for end, stride := to, uint64(1); end >= from; {
			stride = min(stride, end+1-from)
			var places []store.Placement
			err := connectionOf(ctx).work()
			if err == nil {
				places, err = s.Store.List(ns, end+1-stride, 0, end, chain.MaxBlobsPerBlock+1)
			}
			if err != nil {
				yield(store.Placement{}, err)
				return
			} else if len(places) > chain.MaxBlobsPerBlock {
				stride = (stride + 7) / 8
				continue
			}
			for _, place := range slices.Backward(places) {
				if (place.Height < to || uint64(place.Index) < before) && !yield(place, nil) {
					return
				}
			}
			end, stride = end-stride, 2*stride
		}
	}
}
