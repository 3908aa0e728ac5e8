package proxy

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/flow"
	"github.com/barge-chain/barge/internal/monotonic"
	"github.com/barge-chain/barge/internal/node/api"
	"github.com/barge-chain/barge/internal/node/connector"
	"github.com/barge-chain/barge/internal/node/reply"
	"github.com/barge-chain/barge/internal/proxy/archive"
)

// mirror serves those of a node's routes with which package client reads an archive, so that a proxy can be one of its Config.Archives.
//
// Such a reader waits for each archive's refusal. So here, unlike on a rollup's routes, the proxy passes on that the nodes call something expired or absent.
type mirror struct{ *Proxy }

func (p *Proxy) mirrorRoutes() connector.Routes {
	m := &mirror{Proxy: p}
	routes := connector.Routes{
		"GET /v1/genesis":                         m.getGenesis,
		"GET /v1/status":                          m.getStatus,
		"GET /v1/blocks/latest":                   m.getLatest,
		"GET /v1/blocks/{height}":                 m.getBlock,
		"GET /v1/events":                          m.getEvents,
		"GET /v1/namespaces/{namespace}/sections": m.getSections,
		"GET /v1/blobs/{commitment}":              m.getBlob,
		"GET /v1/blocks/{height}/blobs/{index}":   m.getBlobsAt,
		"GET /v1/blobs/of/block/{height}":         m.getBlobsAt,
		"GET /v1/blocks/{height}/headers":         m.relay,
		"GET /v1/charter/links":                   m.relay,
		"GET /v1/testimony/{nonce}":               m.relay,
	}
	for pattern, serve := range routes {
		routes[pattern] = func(w http.ResponseWriter, r *http.Request) error {
			if r.URL.Query().Has(byProxy) {
				return reply.Refuse(client.ErrInvalid, "This is a proxy, and no node. Two that read each other would pass a request around for ever.")
			}
			w.Header().Set(client.HeaderKeeps, client.KeepsMore)
			return serve(w, r)
		}
	}
	return routes
}

// byProxy is in the query of all of a proxy's reads, where no reverse proxy drops it. Nodes ignore it.
const byProxy = "proxy"

type asProxy struct{ http.RoundTripper }

func (t asProxy) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Method == http.MethodGet {
		r = r.Clone(r.Context())
		r.URL.RawQuery = strings.TrimPrefix(r.URL.RawQuery+"&"+byProxy, "&")
	}
	return t.RoundTripper.RoundTrip(r)
}

func (m *mirror) getGenesis(w http.ResponseWriter, _ *http.Request) error {
	return reply.JSON(w, m.client.Genesis())
}

func (m *mirror) getStatus(w http.ResponseWriter, _ *http.Request) error {
	g := m.client.Genesis()
	status := client.Status{Name: "proxy", Role: "proxy", State: client.Live, GenesisHash: g.Hash(), EarliestHeight: 1}
	if status.Height, _ = m.watch.last(); !m.watch.isMoving() {
		status.State, status.CannotCommit = client.Stalled, "no node has shown it a new block lately"
	}
	status.Order, _ = g.Obeyed()
	status.EarlierOrders = slices.DeleteFunc(g.Checkpoint().Orders, func(o chain.Order) bool { return o.Era >= status.Order.Era })
	return reply.JSON(w, status)
}

// view returns the backend of the namespace that a request wants blocks of, and how to describe one.
func (m *mirror) view(r *http.Request) (b backend, describe func(archive.Block) client.Block, _ error) {
	g, ns := m.client.Genesis(), chain.Namespace(cmp.Or(r.PathValue("namespace"), r.URL.Query().Get("namespace")))
	if ns == "" && r.URL.Query().Get("blobs") == "none" {
		return m.backendOf(m.cfg.Namespaces[0]), func(b archive.Block) client.Block { return client.NewBrief(g, b.Certified.Proof()) }, nil
	} else if m.archives[ns] == nil {
		return b, nil, reply.Refuse(client.ErrInvalid, "A proxy has only its own part of each block. Give one of its namespaces, or blobs=none.")
	}
	return m.backendOf(ns), func(b archive.Block) client.Block {
		if !b.HasProof() {
			return client.NewTracedSection(g, b.Certified.Proof(), b.Traces)
		}
		return client.NewSection(g, b.Certified.Proof(), b.Proof)
	}, nil
}

func parseHeight(name, text string) (uint64, error) {
	height, err := strconv.ParseUint(text, 10, 63)
	if err != nil || height == 0 {
		return 0, reply.Refuse(client.ErrInvalid, "Give %s as a height. Heights start at 1.", name)
	}
	return height, nil
}

// provable returns a block that [archive.Block.ListsAll], which one that the archive fetched after it had expired may not.
func (b backend) provable(ctx context.Context, height uint64) (archive.Block, error) {
	if connector.TakesStale(ctx) {
		ctx = client.Unvouched(ctx)
	} else if err := b.Vouch(ctx); err != nil {
		return archive.Block{}, err
	}
	var refusals nodesRefusal
	block, err := read(ctx, b, height, chain.BlobRef{},
		func(ctx context.Context) (archive.Block, error) {
			block, err := b.archivedBlock(ctx, height)
			if err == nil && !block.ListsAll(b.namespace) {
				err = archive.ErrLacks
			}
			return block, refusals.ofArchive(err)
		},
		func(ctx context.Context) (archive.Block, error) {
			block, err := b.fromNodes(ctx, height)
			return block, refusals.ofNodes(err)
		})
	return block, refusals.instead(err)
}

// nodesRefusal notes how both sources of a read have failed.
type nodesRefusal struct {
	isLacked atomic.Bool
	final    atomic.Pointer[client.Problem]
}

func (n *nodesRefusal) ofArchive(err error) error {
	n.isLacked.Store(errors.Is(err, archive.ErrLacks))
	return err
}

func (n *nodesRefusal) ofNodes(err error) error {
	if p, ok := errors.AsType[*client.Problem](err); ok && (p.Code == client.ErrExpired || p.Code == client.ErrNotFound) {
		own := reply.Refuse(p.Code, "This proxy's archive does not have it, and its nodes say: %s.", p.Code)
		own.Height, own.EarliestHeight = p.Height, p.EarliestHeight
		n.final.Store(own)
	}
	return err
}

// instead replaces a read's failure with the nodes' refusal, if the archive works and lacks the thing.
func (n *nodesRefusal) instead(err error) error {
	if final := n.final.Load(); err != nil && final != nil && n.isLacked.Load() {
		return final
	}
	return err
}

func (m *mirror) getLatest(w http.ResponseWriter, r *http.Request) error {
	b, describe, err := m.view(r)
	if err != nil {
		return err
	}
	latest, err := m.watch.fresh(r.Context())
	if err != nil {
		return reply.Refuse(client.ErrUnavailable, "No node has shown this proxy the chain's latest block. Ask again.")
	}
	block := archive.Block{Section: client.Section{Certified: latest}}
	if r.URL.Query().Has("namespace") {
		if block, err = b.provable(r.Context(), latest.Header().Height); err != nil {
			return err
		}
	}
	return reply.JSON(w, describe(block))
}

func (m *mirror) getBlock(w http.ResponseWriter, r *http.Request) error {
	height, errHeight := parseHeight("the block", r.PathValue("height"))
	b, describe, errView := m.view(r)
	if err := cmp.Or(errHeight, errView); err != nil {
		return err
	}
	block, err := b.provable(r.Context(), height)
	if err != nil {
		return err
	}
	return reply.JSON(w, describe(block))
}

func (m *mirror) getEvents(w http.ResponseWriter, r *http.Request) error {
	from, errFrom := parseHeight("from", r.URL.Query().Get("from"))
	b, describe, errView := m.view(r)
	if err := cmp.Or(errFrom, errView); err != nil {
		return err
	} else if r.Header.Get("Last-Event-ID") != "" {
		return reply.Refuse(client.ErrInvalid, "A proxy resumes its blocks only by from. /v1/namespaces/NAMESPACE/records takes Last-Event-ID.")
	}
	hasBegun := false
	out := &reply.Long{To: w, Begin: func() { w.Header().Set("Content-Type", reply.TypeEvents); hasBegun = true }}
	for block, err := range b.follow(r.Context(), from, b.provable) {
		event := []byte(": waiting\n\n")
		if err != nil && !hasBegun && r.Context().Err() == nil {
			return err
		} else if err != nil {
			break
		} else if block != nil {
			data, _ := json.Marshal(describe(*block)) // Numbers and strings cannot fail.
			event = fmt.Appendf(nil, "id: %d-%s\ndata: %s\n\n", block.Header().Height, block.Hash(), data)
		}
		if _, err := out.Write(event); err != nil || r.Method == http.MethodHead || http.NewResponseController(w).Flush() != nil {
			break
		}
	}
	return nil
}

// getSections gives a page as a node does. It ends with the last block that has a certificate of its own.
func (m *mirror) getSections(w http.ResponseWriter, r *http.Request) error {
	from, errFrom := parseHeight("from", r.URL.Query().Get("from"))
	to, errTo := parseHeight("to", r.URL.Query().Get("to"))
	b, describe, errView := m.view(r)
	if err := cmp.Or(errFrom, errTo, errView); err != nil {
		return err
	}
	to = max(from, min(to, from+client.MaxPageBlocks-1, b.archive.Report().Through))
	var page []byte
	var last archive.Block
	var lastAt int
	var failure error = reply.Refuse(client.ErrUnavailable, "This proxy lacks the certificates of those blocks.")
	for block, err := range flow.Ahead(int(to-from+1), blocksAhead, func(i int) (archive.Block, error) { return b.provable(r.Context(), from+uint64(i)) }) {
		if err != nil || len(page) >= chain.MaxBlobSize || !block.HasProof() { // A page has no room for traces.
			failure = cmp.Or(err, failure)
			break
		} else if !block.IsIndirect() {
			last, lastAt = block, len(page)
		}
		page = appendWithLength(appendWithLength(page, block.Header().Brief().Append(nil)), block.Proof.Append(nil))
	}
	if last.IsZero() {
		return failure
	}
	encoded, _ := json.Marshal(describe(last)) // Numbers and strings cannot fail.
	return reply.Bytes(w, reply.TypeBytes, appendWithLength(page[:lastAt], encoded))
}

func appendWithLength(page, part []byte) []byte {
	return append(binary.BigEndian.AppendUint32(page, uint32(len(part))), part...)
}

// getBlob needs a height to find a blob in the archive. If the URL has none, the nodes are asked for it: they know it for good.
func (m *mirror) getBlob(w http.ResponseWriter, r *http.Request) error {
	commitment, err := chain.ParseHash(r.PathValue("commitment"))
	if err != nil {
		return reply.Refuse(client.ErrInvalid, "A commitment is the blob's SHA-256, as 64 hex digits.")
	}
	namespaces := m.cfg.Namespaces
	if ns := chain.Namespace(r.URL.Query().Get("namespace")); m.archives[ns] != nil {
		namespaces = []chain.Namespace{ns}
	}
	height, _ := parseHeight("height", r.URL.Query().Get("height"))
	var refusals nodesRefusal
	data, err := read(r.Context(), m.backendOf(namespaces[0]), height, chain.BlobRef{Commitment: commitment, Size: chain.MaxBlobSize},
		func(ctx context.Context) ([]byte, error) {
			data, err := m.archivedBlob(ctx, namespaces, height, commitment)
			return data, refusals.ofArchive(err)
		},
		func(ctx context.Context) ([]byte, error) {
			data, err := m.client.Get(ctx, commitment)
			return data, refusals.ofNodes(err)
		})
	if err != nil {
		return refusals.instead(err)
	}
	return reply.Bytes(w, reply.TypeBytes, data)
}

// archivedBlob looks in all namespaces at once, since each may wait for a frozen node's word of the height.
func (m *mirror) archivedBlob(ctx context.Context, namespaces []chain.Namespace, height uint64, commitment chain.Hash) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes := make(chan outcome[[]byte], len(namespaces))
	for _, ns := range namespaces {
		go func() {
			data, err := m.backendOf(ns).claimedBlob(ctx, height, commitment)
			outcomes <- outcome[[]byte]{data, err}
		}()
	}
	failure := archive.ErrLacks
	for range namespaces {
		if o := <-outcomes; o.err == nil {
			return o.value, nil
		} else if !errors.Is(o.err, archive.ErrLacks) {
			failure = o.err
		}
	}
	return nil, failure
}

// claimedBlob looks in the archive at a height, or if that is zero wherever a node says. Any of those heights may be made up.
func (b backend) claimedBlob(ctx context.Context, height uint64, commitment chain.Hash) ([]byte, error) {
	heights, failure := slices.Values([]uint64{height}), archive.ErrLacks
	if height == 0 {
		heights = b.client.ClaimedHeights(ctx, b.namespace, commitment)
	}
	for height := range heights {
		if b.watch.isFarBelow(height) {
			continue
		} else if data, err := b.archive.Blob(ctx, height, commitment); err == nil {
			return data, nil
		} else if !errors.Is(err, archive.ErrLacks) {
			failure = err
		}
	}
	return nil, failure
}

// getBlobsAt gives one blob by its place, or several small ones joined. They must be of one of the proxy's namespaces.
func (m *mirror) getBlobsAt(w http.ResponseWriter, r *http.Request) error {
	height, err := parseHeight("the block", r.PathValue("height"))
	if err != nil {
		return err
	}
	indexes := strings.SplitN(cmp.Or(r.PathValue("index"), r.URL.Query().Get("indexes")), ",", client.MaxSeveral)
	var failure error = reply.Refuse(client.ErrInvalid, "Name blobs of one of this proxy's namespaces, with at most %d bytes in all.", chain.MaxBlobSize)
	for _, ns := range m.cfg.Namespaces {
		b := m.backendOf(ns)
		block, err := b.provable(r.Context(), height)
		if err != nil {
			failure = err
			continue
		}
		byIndex := map[string]chain.Entry{}
		for _, e := range block.Proof.Blobs {
			byIndex[strconv.Itoa(e.Index)] = e
		}
		var named []chain.Entry
		for _, index := range indexes {
			if e, found := byIndex[index]; found {
				named = append(named, e)
			}
		}
		if len(named) < len(indexes) {
			continue
		}
		blobs := m.client.Genesis().ReceiptsOf(block.Header(), named...)
		if sizeOf(blobs) > chain.MaxBlobSize {
			break
		}
		var joined []byte
		if err := b.Read(r.Context(), blobs, func(_ int, data []byte) error { joined = append(joined, data...); return nil }); err != nil {
			return err
		}
		return reply.Bytes(w, reply.TypeBytes, joined)
	}
	return failure
}

// relay passes on a proof that nodes have for good, and which is worth nothing unless the reader checks it.
// Each request begins with a random node, so a reader that asks again gets past one that lies.
func (m *mirror) relay(w http.ResponseWriter, r *http.Request) error {
	payer, _ := api.Payer(r.Context())
	o := attempt(r.Context(), m.atNodes, payer, monotonic.Now().Add(attemptTimeout), func(ctx context.Context) ([]byte, error) {
		return m.fetchFromAny(ctx, r.URL.RequestURI())
	})
	if o.err != nil {
		return reply.Refuse(client.ErrUnavailable, "No node has given this proxy that proof. Ask again.")
	}
	return reply.Bytes(w, reply.TypeBytes, o.value)
}

// fetchFromAny asks one more node whenever one fails, or none has answered for a moment.
func (m *mirror) fetchFromAny(ctx context.Context, path string) (_ []byte, failure error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	nodes := m.cfg.Client.Nodes
	unasked, outcomes := rand.Perm(len(nodes)), make(chan outcome[[]byte], len(nodes))
	for failures := 0; failures < len(nodes); {
		var other <-chan time.Time
		if len(unasked) > 0 {
			node := client.Node{URL: nodes[unasked[0]], HTTP: m.cfg.Client.HTTP}
			go func() {
				data, err := node.Fetch(ctx, path)
				outcomes <- outcome[[]byte]{data, err}
			}()
			unasked, other = unasked[1:], time.After(2*otherAfter)
		}
		select {
		case o := <-outcomes:
			if o.err == nil {
				return o.value, nil
			}
			failures, failure = failures+1, o.err
		case <-other:
		}
	}
	return nil, failure
}
