// Package records serves the routes of ordered namespaces, and the stream of any namespace's blobs and whole payloads.
// A node and a proxy each give it a [Backend], so both answer alike. stream.go has the stream, and place.go its ids.
package records

import (
	"cmp"
	"context"
	"io"
	"iter"
	"net/http"
	"slices"
	"strconv"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/connector"
	"github.com/barge-chain/barge/internal/node/reply"
)

// Backend is what these routes need besides a [connector.Backend], and keeps to the same rules.
type Backend interface {
	// Open checks who is asking, and posts openings until one is committed and has not been replaced.
	Open(w http.ResponseWriter, r *http.Request, ns chain.Namespace) (client.Position, error)

	// Append checks who is asking, reads all of the body, and commits it as a record. The upload says how.
	Append(w http.ResponseWriter, r *http.Request, u connector.Upload, mark chain.Mark) (client.ProvenRecord, error)

	// Position returns an ordered namespace's, on a quorum's word from after the call.
	Position(ctx context.Context, ns chain.Namespace) (client.Position, error)

	// Locate returns the height of a record's block. If a quorum shows that there is none yet, it returns the first height that can have it.
	Locate(ctx context.Context, ns chain.Namespace, number uint64) (height uint64, isSaved bool, _ error)

	// ReceiptsAt returns a namespace's receipts in one block, with their marks.
	ReceiptsAt(ctx context.Context, ns chain.Namespace, height uint64) ([]chain.Receipt, error)

	// Receipts yields a namespace's receipts from a height on, of whole blocks at a time, and ends with an error. Zero is the first height
	// that the host has. It yields none before it first waits, and again every few seconds while it waits.
	Receipts(ctx context.Context, ns chain.Namespace, from uint64) iter.Seq2[Batch, error]

	// HasExpired reports whether a piece of a payload is known to be gone for good.
	HasExpired(ctx context.Context, f connector.Frame) bool

	// BeginsEarlier reports whether a piece of a payload is from before the host's first height. Unlike HasExpired, it does not wait for the word of a silent archive.
	BeginsEarlier(ctx context.Context, f connector.Frame) bool

	// Era returns the latest that the host knows of. It makes no request.
	Era() chain.Era
}

// Batch is a namespace's receipts in some whole blocks.
type Batch struct {
	Receipts []chain.Receipt
	// Through is the last of those blocks. It may be zero.
	Through chain.Ancestor
}

type server struct {
	*connector.Host
	log Backend
}

// Routes returns those that a host serves.
func Routes(h *connector.Host, b Backend) connector.Routes {
	s := server{h, b}
	return connector.Routes{
		"POST /v1/namespaces/{namespace}/epochs":                  s.postEpoch,
		"POST /v1/namespaces/{namespace}/records":                 s.postRecord,
		"GET /v1/namespaces/{namespace}/position":                 s.getPosition,
		"GET /v1/namespaces/{namespace}/records":                  s.getRecords,
		"GET /v1/namespaces/{namespace}/records/{number}":         s.getRecord,
		"GET /v1/namespaces/{namespace}/records/{number}/receipt": s.getReceipt,
	}
}

func namespaceOf(r *http.Request) (chain.Namespace, error) {
	return reply.ParseNamespace(r.PathValue("namespace"))
}

// parseNumber refuses one so large that adding to it could wrap.
func parseNumber(name, text string, least uint64) (uint64, error) {
	n, err := strconv.ParseUint(text, 10, 63)
	if err != nil || n < least {
		return 0, reply.Refuse(client.ErrInvalid, "Give %s as a whole number, of at least %d and below 2^63.", name, least)
	}
	return n, nil
}

// queryNumber needs the parameter exactly once.
func queryNumber(r *http.Request, name string, least uint64) (uint64, error) {
	values := r.URL.Query()[name]
	if len(values) != 1 {
		return 0, reply.Refuse(client.ErrInvalid, "Give %s once in the URL's query.", name)
	}
	return parseNumber(name, values[0], least)
}

// ParsePlace reads the epoch and the number in the URL of a record's post.
func ParsePlace(r *http.Request) (chain.Mark, error) {
	epoch, errEpoch := queryNumber(r, "epoch", 1)
	number, errNumber := queryNumber(r, "number", 1)
	return chain.Mark{Epoch: chain.Epoch(epoch), Number: number}, cmp.Or(errEpoch, errNumber)
}

// ParseOpening reads the epochs in the URL of an opening that a client has made.
func ParseOpening(r *http.Request) (chain.Mark, error) {
	epoch, errEpoch := queryNumber(r, "epoch", 1)
	replaces, errReplaces := queryNumber(r, "replaces", 0)
	if err := cmp.Or(errEpoch, errReplaces); err != nil {
		return chain.Mark{}, err
	} else if epoch <= replaces {
		return chain.Mark{}, reply.Refuse(client.ErrInvalid, "Give an epoch above the one that it replaces.")
	}
	return chain.Mark{Epoch: chain.Epoch(epoch), Replaces: chain.Epoch(replaces)}, nil
}

func (s server) postEpoch(w http.ResponseWriter, r *http.Request) error {
	ns, err := namespaceOf(r)
	if err != nil {
		return err
	}
	opened, err := s.log.Open(w, r, ns)
	if err != nil {
		return s.Failure(err)
	}
	return reply.JSON(w, opened)
}

// DropBody reads the body of an opening, which means nothing. Until that has ended, the server does not notice that the caller has hung up,
// and the opening would go on and fence the caller's next.
func DropBody(body io.Reader) error {
	if size, err := io.CopyN(io.Discard, body, chain.MaxBlobSize+1); size > chain.MaxBlobSize {
		return reply.Refuse(client.ErrTooLarge, "An opening needs no body.")
	} else if err != io.EOF {
		return reply.Refuse(client.ErrInvalid, "The body was cut short, so no epoch was opened.")
	}
	return nil
}

var wholeBody = connector.Upload{Limit: chain.MaxPayloadSize, Decode: func(body io.Reader, atMost int) (io.Reader, int) { return body, atMost }}

func (s server) postRecord(w http.ResponseWriter, r *http.Request) error {
	_, errNamespace := namespaceOf(r)
	mark, errPlace := ParsePlace(r)
	if err := cmp.Or(errNamespace, errPlace); err != nil {
		return err
	}
	receipt, err := s.log.Append(w, r, wholeBody, mark)
	if err != nil {
		return s.Failure(err)
	}
	return reply.JSON(w, receipt)
}

func (s server) getPosition(w http.ResponseWriter, r *http.Request) error {
	ns, err := namespaceOf(r)
	if err != nil {
		return err
	}
	position, err := s.log.Position(r.Context(), ns)
	if err != nil {
		return s.Failure(err)
	}
	return reply.JSON(w, position)
}

func (s server) getRecord(w http.ResponseWriter, r *http.Request) error {
	own, frame, err := s.find(r)
	if err != nil {
		return err
	}
	uncached := *s.Host // After a rollback the number means other bytes.
	uncached.AllowCaching = nil
	if err = uncached.Send(w, r, frame); mayHaveExpired(err) && own.Manifest && s.log.HasExpired(r.Context(), frame) {
		return refuseExpired(own, err)
	}
	return err
}

func (s server) getReceipt(w http.ResponseWriter, r *http.Request) error {
	own, frame, err := s.find(r)
	if err != nil {
		return err
	}
	return reply.JSON(w, s.receiptOf(r.Context(), own, frame))
}

// find returns the receipt of the blob or the manifest that a request's path names, and where the record's bytes are.
func (s server) find(r *http.Request) (own chain.Receipt, _ connector.Frame, _ error) {
	ns, errNamespace := namespaceOf(r)
	number, errNumber := parseNumber("the record's number", r.PathValue("number"), 1)
	if err := cmp.Or(errNamespace, errNumber); err != nil {
		return own, connector.Frame{}, err
	}
	ctx := r.Context()
	height, isSaved, err := s.log.Locate(ctx, ns, number)
	if err != nil {
		return own, connector.Frame{}, s.Failure(err)
	} else if !isSaved {
		return own, connector.Frame{}, reply.Refuse(client.ErrNotFound, "The namespace %s has no record %d as of height %d. A post that is still pending may yet add it.", ns, number, height-1)
	}
	receipts, err := s.log.ReceiptsAt(ctx, ns, height)
	if err != nil {
		return own, connector.Frame{}, s.Failure(err)
	}
	i := slices.IndexFunc(receipts, func(r chain.Receipt) bool { return r.Number == number })
	if i < 0 {
		return own, connector.Frame{}, reply.Refuse(client.ErrUnavailable, "The record cannot be found in block %d now. Ask again.", height)
	}
	frame, err := s.frameOf(ctx, receipts[i])
	return receipts[i], frame, err
}

// frameOf reads a payload in the window of its manifest, so that a log expires from its start while the host holds the pieces.
func (s server) frameOf(ctx context.Context, own chain.Receipt) (connector.Frame, error) {
	if !own.Manifest {
		return connector.BlobFrame(own), nil
	}
	frame, err := s.Payload(ctx, own)
	frame.LastsWith = own.Height
	return frame, err
}

// receiptOf looks through the blocks before a manifest at a distant host, whose frames do not say where the pieces are.
func (s server) receiptOf(ctx context.Context, own chain.Receipt, f connector.Frame) client.RecordReceipt {
	pieces := f.Blobs
	if !own.Manifest {
		return client.RecordReceipt(own)
	} else if s.Distant {
		receiptsAt := func(height uint64) ([]chain.Receipt, error) { return s.log.ReceiptsAt(ctx, own.Namespace, height) }
		pieces = client.FindPiecesWithHints(s.Genesis, f.Layout, own, receiptsAt, func(piece chain.Hash) uint64 { return s.HeightHint(ctx, own.Namespace, piece) })
	}
	return client.NewRecordReceipt(own, f.Layout.Receipt(own, pieces))
}
