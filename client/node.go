package client

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"iter"
	"maps"
	"mime/multipart"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/barge-chain/barge/chain"
)

const (
	// maxAnswer bounds what a hostile node can make a client read at once. It holds the largest block, or a list of its receipts.
	maxAnswer = 6 << 20
	// A blob of a batch takes at most partBytes more in the form, and receiptBytes in the answer.
	partBytes, receiptBytes = 200, 1500
)

// Node is one node's HTTP API. Each method makes exactly one request and
// believes the answer; [Client] is the one that checks and retries.
// A refusal is returned as a *[Problem].
type Node struct {
	URL   string       // such as "http://127.0.0.1:7001"
	Token string       // for posting, if the node asks for one
	HTTP  *http.Client // nil means http.DefaultClient with health checks for HTTP/2
	// Chain, if not zero, is the hash of the genesis that requests are meant for. A node of another chain refuses them.
	Chain chain.Hash
	// AllowStale sends stale=true, so that the node answers a read by height without a quorum's word from the last 15 s.
	// It may then give a block that the operator has given up. Without it, such a read gets [ErrUnavailable] while the node is cut off or behind.
	AllowStale bool

	keeps     *atomic.Pointer[keeping] // if not nil, is set by each answer that has [HeaderKeeps]
	footholds *footholds               // nil outside a [Client]
}

// HeaderKeeps is in a node's answers, and says for how long it keeps blobs.
const HeaderKeeps = "Barge-Keeps"

// The values of [HeaderKeeps].
const (
	KeepsWindow = "window" // for the chain's retention
	KeepsMore   = "more"   // for longer, as an archive does
)

// HeaderGenesis names the chain that a request is meant for, by the hash of its genesis in hex.
const HeaderGenesis = "Barge-Genesis"

// HeaderWaited says how many milliseconds ago a post was first made, so that it keeps its place at another node.
const HeaderWaited = "Barge-Waited"

// HeaderPieces, with the value "true", says that a batch is pieces of a payload.
const HeaderPieces = "Barge-Pieces"

// HeaderFirstBlob has the SHA-256 of a post's first blob or piece. A node that has no room reads a long post only if that is saved already.
const HeaderFirstBlob = "Barge-First-Blob"

// Post sends a blob and waits until it is committed.
func (n Node) Post(ctx context.Context, ns chain.Namespace, data []byte) (chain.Receipt, error) {
	return decode[chain.Receipt](n.do(ctx, http.MethodPost, namespacePath(ns, "blobs"), rawBytes(), bytes.Clone(data)))
}

// PostBatch sends blobs that are to share one block, in order, and waits until they are committed.
func (n Node) PostBatch(ctx context.Context, ns chain.Namespace, blobs ...[]byte) ([]chain.Receipt, error) {
	receipts, err := n.postBatch(ctx, ns, http.Header{}, blobs)
	return withoutPaths(receipts), err
}

// PostManifest sends the manifest of a payload whose pieces are posted apart, and waits until it is committed. That takes every piece.
func (n Node) PostManifest(ctx context.Context, m chain.Manifest) (chain.Receipt, error) {
	return decode[chain.Receipt](n.do(ctx, http.MethodPost, namespacePath(m.Namespace, "manifests"), rawBytes(), m.Blob().Bytes()))
}

// PostSigned is [Node.PostBatch] for the blobs of a post that a writer has signed, or for a manifest. It sends no token.
func (n Node) PostSigned(ctx context.Context, post chain.SignedPost, blobs ...[]byte) ([]chain.Receipt, error) {
	receipts, err := n.postSigned(ctx, post, blobs)
	return withoutPaths(receipts), err
}

func (n Node) postSigned(ctx context.Context, post chain.SignedPost, blobs [][]byte) ([]Proven, error) {
	n.Token = ""
	return n.postAs(ctx, post.Refs[0], SignatureHeaders(post), blobs)
}

// postAs sends blobs by the route that gives them the marks of a reference.
func (n Node) postAs(ctx context.Context, first chain.BlobRef, header http.Header, blobs [][]byte) ([]Proven, error) {
	if (first.Manifest || first.IsOrdered()) && len(blobs) == 1 {
		return n.postOne(ctx, first, header, bytes.Clone(blobs[0]))
	} else if first.Piece {
		return n.postForm(ctx, namespacePath(first.Namespace, "pieces"), header, blobs)
	}
	return n.postBatch(ctx, first.Namespace, header, blobs)
}

// postOne takes ownership of data.
func (n Node) postOne(ctx context.Context, ref chain.BlobRef, header http.Header, data []byte) ([]Proven, error) {
	route := "blobs"
	switch maps.Copy(header, rawBytes()); {
	case ref.IsOpening():
		route = fmt.Sprintf("openings?epoch=%d&replaces=%d", ref.Epoch, ref.Replaces)
	case ref.IsRecord() && ref.Manifest:
		route = "manifests" + placeQuery(ref.Epoch, ref.Number)
	case ref.IsRecord():
		route = "records" + placeQuery(ref.Epoch, ref.Number)
	case ref.Manifest:
		route = "manifests"
	}
	receipt, err := decode[Proven](n.do(ctx, http.MethodPost, namespacePath(ref.Namespace, route), header, data))
	return []Proven{receipt}, err
}

// checkWriter returns [ErrForbidden] if the node would refuse a key's signed posts, and [ErrInvalid] if their kind does not suit the namespace.
func (n Node) checkWriter(ctx context.Context, kind postKind, key chain.PublicKey) error {
	query := "?posts=blobs"
	if kind.isMarked {
		query = "?posts=records"
	}
	_, err := readAll(n.get(ctx, namespacePath(kind.namespace, "writers/"+key.String()+query)))
	return err
}

func (n Node) postBatch(ctx context.Context, ns chain.Namespace, header http.Header, blobs [][]byte) ([]Proven, error) {
	return n.postForm(ctx, namespacePath(ns, "batches"), header, blobs)
}

func (n Node) postForm(ctx context.Context, path string, header http.Header, blobs [][]byte) ([]Proven, error) {
	size := partBytes
	for _, data := range blobs {
		size += len(data) + partBytes
	}
	body := bytes.NewBuffer(make([]byte, 0, size))
	form := multipart.NewWriter(body)
	for i, data := range blobs {
		part, _ := form.CreateFormFile("blob", strconv.Itoa(i)) // Writing to memory cannot fail.
		_, _ = part.Write(data)
	}
	_ = form.Close()
	if header.Set("Content-Type", form.FormDataContentType()); len(blobs) > 1 {
		header.Set(HeaderFirstBlob, chain.Sum(blobs[0]).String())
	}
	resp, err := n.do(ctx, http.MethodPost, path, header, body.Bytes())
	if err != nil {
		return nil, err
	}
	var batch ProvenBatch
	data, err := readUpTo(resp, maxAnswer+int64(len(blobs))*receiptBytes)
	if err == nil {
		err = unmarshal(data, &batch)
	}
	return batch.Receipts, err
}

// Blob returns the bytes that have a commitment.
func (n Node) Blob(ctx context.Context, commitment chain.Hash) ([]byte, error) {
	return readAll(n.get(ctx, "/v1/blobs/"+commitment.String()))
}

// BlobAt returns the bytes at a place in the chain.
func (n Node) BlobAt(ctx context.Context, height uint64, index int) ([]byte, error) {
	return readAll(n.get(ctx, fmt.Sprintf("/v1/blocks/%d/blobs/%d", height, index)))
}

// Receipt returns the newest receipt for a commitment.
func (n Node) Receipt(ctx context.Context, commitment chain.Hash) (chain.Receipt, error) {
	receipt, err := n.provenReceipt(ctx, commitment)
	return receipt.Receipt, err
}

func (n Node) provenReceipt(ctx context.Context, commitment chain.Hash) (Proven, error) {
	return decode[Proven](n.get(ctx, "/v1/blobs/"+commitment.String()+"/receipt"))
}

// ReceiptAt returns the receipt of the blob at a place in the chain, with its path.
func (n Node) ReceiptAt(ctx context.Context, height uint64, index int) (Proven, error) {
	return decode[Proven](n.get(ctx, fmt.Sprintf("/v1/blocks/%d/blobs/%d/receipt", height, index)))
}

// ReceiptIn is [Node.Receipt] among the copies in one namespace.
func (n Node) ReceiptIn(ctx context.Context, ns chain.Namespace, commitment chain.Hash) (chain.Receipt, error) {
	return decode[chain.Receipt](n.get(ctx, "/v1/blobs/"+commitment.String()+"/receipt?namespace="+url.QueryEscape(string(ns))))
}

// PostPayload has the node cut data into blobs, and waits until all of them are committed.
func (n Node) PostPayload(ctx context.Context, ns chain.Namespace, data []byte) (chain.PayloadReceipt, error) {
	req, err := n.newRequest(ctx, http.MethodPost, namespacePath(ns, "payloads"), rawBytes(), data)
	if err == nil && len(data) > 0 {
		lent := &loan{data: data, size: len(data)}
		defer lent.end()
		req.GetBody = lent.open
		req.Body, _ = lent.open()
	}
	return decode[chain.PayloadReceipt](n.send(req, err))
}

// Payload has the node put a payload together.
func (n Node) Payload(ctx context.Context, commitment chain.Hash) ([]byte, error) {
	resp, err := n.get(ctx, "/v1/payloads/"+commitment.String())
	if err != nil {
		return nil, err
	}
	return readUpTo(resp, chain.MaxPayloadSize)
}

// PayloadReceipt returns where a payload was committed.
func (n Node) PayloadReceipt(ctx context.Context, commitment chain.Hash) (chain.PayloadReceipt, error) {
	receipt, err := n.payloadReceipt(ctx, commitment, "")
	return receipt.PayloadReceipt, err
}

func (n Node) payloadReceipt(ctx context.Context, commitment chain.Hash, query string) (ProvenPayload, error) {
	return decode[ProvenPayload](n.get(ctx, "/v1/payloads/"+commitment.String()+"/receipt"+query))
}

// Block returns the block at a height.
func (n Node) Block(ctx context.Context, height uint64) (Block, error) {
	return decode[Block](n.get(ctx, fmt.Sprintf("/v1/blocks/%d", height)))
}

// Latest returns the last committed block.
func (n Node) Latest(ctx context.Context) (Block, error) {
	return decode[Block](n.get(ctx, "/v1/blocks/latest"))
}

// headers returns at least one brief header from a height downward, and none below lowest. It checks their heights, and not their hashes.
func (n Node) headers(ctx context.Context, height, lowest uint64) ([]*chain.Header, error) {
	headers, err := n.briefs(ctx, fmt.Sprintf("/v1/blocks/%d/headers?from=%d", height, lowest))
	for i, h := range headers {
		if h.Height != height-uint64(i) || h.Height < lowest {
			return nil, fmt.Errorf("header %d was not asked for", h.Height)
		}
	}
	return headers, err
}

// briefs returns a page of at least one brief header.
func (n Node) briefs(ctx context.Context, path string) (headers []*chain.Header, _ error) {
	data, err := readAll(n.get(ctx, path))
	if err != nil {
		return nil, err
	}
	parts, err := splitByLengths(data, len(data))
	if err != nil {
		return nil, err
	}
	for _, part := range parts {
		b, err := chain.DecodeBrief(part)
		if err != nil {
			return nil, err
		}
		headers = append(headers, b.Header())
	}
	return headers, nil
}

// List returns the first page of a namespace's receipts between two heights,
// both included. Zero means the node's earliest or its latest height.
func (n Node) List(ctx context.Context, ns chain.Namespace, from, to uint64) (Page, error) {
	return decode[Page](n.get(ctx, fmt.Sprintf("%s?from=%d&to=%d", namespacePath(ns, "blobs"), from, to)))
}

// Status returns what the node says about itself.
func (n Node) Status(ctx context.Context) (Status, error) {
	return decode[Status](n.get(ctx, "/v1/status"))
}

// Genesis returns the genesis that the node claims to follow.
func (n Node) Genesis(ctx context.Context) (*chain.Genesis, error) {
	data, err := readAll(n.get(ctx, "/v1/genesis"))
	if err != nil {
		return nil, err
	}
	return chain.ParseGenesis(data)
}

// Events yields each block from a height on, or if from is zero from the next.
// With a namespace, blocks list only its blobs, and take [Block.VerifySection].
// Unless the caller stops first, the last thing yielded is an error.
func (n Node) Events(ctx context.Context, from uint64, ns chain.Namespace) iter.Seq2[Block, error] {
	path := "/v1/events?namespace=" + url.QueryEscape(string(ns))
	if from > 0 {
		path += fmt.Sprint("&from=", from)
	}
	return n.events(ctx, path)
}

func (n Node) events(ctx context.Context, path string) iter.Seq2[Block, error] {
	return eventsOf[Block](ctx, n, path, maxAnswer)
}

// eventsOf yields the data of server-sent events, each of at most so many bytes.
func eventsOf[T any](ctx context.Context, n Node, path string, limit int) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		var none T
		resp, err := n.get(ctx, path)
		if err != nil {
			yield(none, err)
			return
		}
		defer resp.Body.Close()
		lines := bufio.NewScanner(resp.Body)
		lines.Buffer(nil, limit)
		for lines.Scan() {
			if data, ok := bytes.CutPrefix(lines.Bytes(), []byte("data: ")); ok {
				var value T
				if err := unmarshal(data, &value); !yield(value, err) || err != nil {
					return
				}
			}
		}
		if err = lines.Err(); err == nil {
			err = io.ErrUnexpectedEOF
		}
		yield(none, fmt.Errorf("the stream of events ended: %w", err))
	}
}

// Fetch returns the answer to any read of up to 6 MiB, by its path and query.
func (n Node) Fetch(ctx context.Context, path string) ([]byte, error) {
	return readAll(n.get(ctx, path))
}

func rawBytes() http.Header { return http.Header{"Content-Type": {"application/octet-stream"}} }

const namespaces = "/v1/namespaces/"

func namespacePath(ns chain.Namespace, leaf string) string {
	return namespaces + url.PathEscape(string(ns)) + "/" + leaf
}

func (n Node) get(ctx context.Context, path string) (*http.Response, error) {
	return n.do(ctx, http.MethodGet, path, nil, nil)
}

// do returns a response only if its status is 200. The body may still be read after that, so it must not be the caller's memory.
func (n Node) do(ctx context.Context, method, path string, header http.Header, body []byte) (*http.Response, error) {
	return n.send(n.newRequest(ctx, method, path, header, body))
}

func (n Node) newRequest(ctx context.Context, method, path string, header http.Header, body []byte) (*http.Request, error) {
	base, err := parseURL(n.URL)
	if err != nil {
		return nil, err
	}
	user := base.User
	base.User = nil // Errors quote the URL.
	req, err := http.NewRequestWithContext(ctx, method, base.String()+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	if n.AllowStale {
		req.URL.RawQuery = strings.TrimPrefix(req.URL.RawQuery+"&stale=true", "&")
	}
	maps.Copy(req.Header, header)
	if password, _ := user.Password(); user != nil {
		req.SetBasicAuth(user.Username(), password)
	}
	if n.Token != "" && method == http.MethodPost && strings.HasPrefix(path, namespaces) { // A node that is sent no blobs must not learn it.
		req.Header.Set("Authorization", bearer(n.Token))
	}
	if n.Chain != (chain.Hash{}) {
		req.Header.Set(HeaderGenesis, n.Chain.String())
	}
	if began, ok := ctx.Value(beganKey{}).(time.Time); ok && method == http.MethodPost {
		req.Header.Set(HeaderWaited, strconv.FormatInt(time.Since(began).Milliseconds(), 10))
	}
	if ArePieces(ctx) && method == http.MethodPost {
		req.Header.Set(HeaderPieces, "true")
	}
	return req, nil
}

func (n Node) send(req *http.Request, err error) (*http.Response, error) {
	if err != nil {
		return nil, err
	}
	var sent atomic.Bool
	req = req.WithContext(httptrace.WithClientTrace(req.Context(), &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { sent.Store(true) }}))
	t, _ := req.Context().Value(transferKey{}).(*transfer)
	if t != nil && req.ContentLength > 0 {
		req.Body = t.send(req.Body, int(req.ContentLength))
	}
	httpClient := n.HTTP
	if httpClient == nil {
		httpClient = defaultHTTP()
	}
	if httpClient.CheckRedirect == nil {
		httpClient = new(*httpClient)
		httpClient.CheckRedirect = stayAtNode
	}
	resp, err := httpClient.Do(req)
	if isUnreached(err) && sent.Load() {
		return nil, fmt.Errorf("%w, and then: %w", errSent, err)
	} else if err != nil {
		return nil, err
	}
	if said := resp.Header.Get(HeaderKeeps); said != "" && n.keeps != nil {
		n.keeps.Store(&keeping{said != KeepsWindow, time.Now()})
	}
	if t != nil {
		resp.Body = t.meter(resp.Body)
	}
	if resp.Request == nil {
		resp.Request = req
	}
	if resp.Request.Method != req.Method {
		resp.Body.Close()
		return nil, fmt.Errorf("%s redirects to %s, which drops the body of a post; use that address", req.URL.Redacted(), resp.Request.URL.Redacted())
	}
	if resp.StatusCode != http.StatusOK {
		return nil, refusal(resp)
	}
	return resp, nil
}

// refusal believes a status only with its code: a proxy's 404 says nothing about the chain.
func refusal(resp *http.Response) error {
	p, err := decode[Problem](resp, nil)
	if err != nil || p.Code.Status() != resp.StatusCode {
		return fmt.Errorf("%s answered %d %s, and not as a Barge node does", resp.Request.URL.Redacted(), resp.StatusCode, http.StatusText(resp.StatusCode))
	}
	if seconds, err := strconv.ParseUint(resp.Header.Get("Retry-After"), 10, 16); err == nil {
		p.RetryAfter = time.Duration(seconds) * time.Second
	}
	return &p
}

func readAll(resp *http.Response, err error) ([]byte, error) {
	if err != nil {
		return nil, err
	}
	return readUpTo(resp, maxAnswer)
}

func readUpTo(resp *http.Response, limit int64) ([]byte, error) {
	defer resp.Body.Close()
	body := bytes.NewBuffer(make([]byte, 0, min(max(resp.ContentLength, 0), limit)+bytes.MinRead))
	if _, err := body.ReadFrom(http.MaxBytesReader(nil, resp.Body, limit)); err != nil {
		return nil, fmt.Errorf("reading the answer of %s: %w", resp.Request.URL.Host, err)
	}
	return body.Bytes(), nil
}

func decode[T any](resp *http.Response, err error) (T, error) {
	var value T
	data, err := readAll(resp, err)
	if err == nil {
		err = unmarshal(data, &value)
	}
	return value, err
}
