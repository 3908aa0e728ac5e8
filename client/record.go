package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/barge-chain/barge/chain"
)

// RecordReceipt says where a record was committed. It is the receipt of its blob, or of its manifest.
// In the second case Manifest is set, Size is that of the whole record, and ExpiresAt that of its oldest piece.
type RecordReceipt chain.Receipt

// NewRecordReceipt combines the receipts of a manifest and of its payload.
func NewRecordReceipt(manifest chain.Receipt, payload chain.PayloadReceipt) RecordReceipt {
	manifest.Size, manifest.ExpiresAt = payload.Size, payload.ExpiresAt
	return RecordReceipt(manifest)
}

// ProvenRecord is a record's receipt as a post's answer has it. A proxy, which has verified it, sends no proof.
type ProvenRecord struct {
	RecordReceipt
	Path *chain.Path `json:"path,omitempty" doc:"From a node, for a record of one blob: as in a blob's receipt"`
	Own  *Proven     `json:"manifest_receipt,omitempty" doc:"From a node, for a larger record: the manifest's own receipt"`
}

// Record is a record's bytes, and where they are. Outside an ordered namespace it is a blob or a whole payload, and has no number.
type Record struct {
	RecordReceipt
	Data []byte `json:"data"`
}

// IsWhole reports whether a blob stands for something that was posted: it is neither a marked piece nor an opening.
func IsWhole(ref chain.BlobRef) bool { return !ref.Piece && !ref.IsOpening() }

// piecesWithin is how many blocks before a manifest [FindPieces] looks through. After piecesNear of them it follows its hints.
const piecesWithin, piecesNear = 256, 32

// FindPieces returns the receipts of a marked manifest's pieces, for a reader that has no index. receiptsAt gives the namespace's in a block.
// If some are not found, it adds one that expires as early as any of them can.
func FindPieces(g *chain.Genesis, m chain.Manifest, own chain.Receipt, receiptsAt func(height uint64) ([]chain.Receipt, error)) []chain.Receipt {
	return FindPiecesWithHints(g, m, own, receiptsAt, func(chain.Hash) uint64 { return 0 })
}

// FindPiecesWithHints is [FindPieces], but looks for a piece that is not near the manifest at the height that hint gives. That may be false, or zero.
func FindPiecesWithHints(g *chain.Genesis, m chain.Manifest, own chain.Receipt, receiptsAt func(height uint64) ([]chain.Receipt, error), hint func(piece chain.Hash) uint64) (pieces []chain.Receipt) {
	sought := map[chain.Hash]bool{}
	for _, piece := range m.Pieces {
		sought[piece.Commitment] = true
	}
	lookAt := func(height uint64) error {
		receipts, err := receiptsAt(height)
		for _, r := range receipts {
			if sought[r.Commitment] && !r.Manifest {
				delete(sought, r.Commitment)
				pieces = append(pieces, r)
			}
		}
		return err
	}
	followHints := func() {
		for _, piece := range m.Pieces {
			if !sought[piece.Commitment] {
				continue
			} else if height := hint(piece.Commitment); height == 0 || height > own.Height || lookAt(height) != nil || sought[piece.Commitment] {
				return
			}
		}
	}
	for height := own.Height; len(sought) > 0 && height > 0 && own.Height-height < piecesWithin && lookAt(height) == nil; height-- {
		if own.Height-height == piecesNear {
			followHints()
		}
	}
	if len(sought) > 0 {
		pieces = append(pieces, chain.Receipt{ExpiresAt: own.ExpiresAt.Add(-g.CharterAt(own.Height).LongestRetryWindow() - g.PostLifetime())})
	}
	return pieces
}

// Records yields an ordered namespace's records from a number on, each once and in order, and waits for those that are still to come.
// It checks every header on the way, so no node can hide or change one. It reads up to about 48 MiB ahead.
// It ends with an error when ctx does, when the next record has expired at the nodes and the archives, or with [ErrGivenUp].
func (c *Client) Records(ctx context.Context, ns chain.Namespace, from uint64) iter.Seq2[Record, error] {
	return func(yield func(Record, error) bool) {
		r := &recordReader{Client: c, namespace: ns, next: max(from, 1)}
		ctx := context.WithValue(ctx, streamKey{}, true)
		start, err := c.findRecord(ctx, ns, r.next)
		for err == nil {
			if err = r.readFrom(ctx, start, yield); err == nil {
				return
			} else if errors.Is(err, ErrExpired) {
				start, err = r.findAgain(ctx, start, err)
			}
		}
		yield(Record{}, err)
	}
}

// recordReader is one call of [Client.Records].
type recordReader struct {
	*Client
	namespace chain.Namespace
	next      uint64
	reached   atomic.Pointer[chain.Certified] // the last block that has been read, whose ancestors have all records so far
}

// readFrom yields records until its caller stops, or it fails. Every block that it reads descends from the one that it was given.
func (r *recordReader) readFrom(ctx context.Context, start foundRecord, yield func(Record, error) bool) error {
	v, first := pagedViewOf(r.namespace), r.next
	r.reached.Store(&start.block.Certified)
	firstBlock := func(ctx context.Context) (Section, error) {
		if start.isSaved {
			return start.block, nil
		}
		return r.blockAfter(ctx, v, start.block.Certified)
	}
	blocks := func(ctx context.Context) iter.Seq2[Section, error] {
		return func(yield func(Section, error) bool) {
			for block, err := range r.blocksFrom(ctx, v, firstBlock) {
				if err == nil && ctx.Err() == nil {
					r.reached.Store(&block.Certified)
				}
				if !yield(block, err) {
					return
				}
			}
		}
	}
	for record, err := range asRecords(r.follow(ctx, blocks, func(e chain.Entry) bool { return e.Number >= first })) {
		if err != nil {
			return err
		} else if r.next++; !yield(record, nil) {
			break
		}
	}
	return nil
}

// findAgain is for a reader whose next block has expired. Its next record may be much later, and the blocks between need not be read.
func (r *recordReader) findAgain(ctx context.Context, before foundRecord, expiry error) (foundRecord, error) {
	found, err := r.findRecord(ctx, r.namespace, r.next)
	if err == nil {
		err = r.CheckKept(ctx, *r.reached.Load())
	}
	if err == nil && found.block.Header().Height <= before.block.Header().Height {
		err = expiry
	}
	return found, err
}

// RecordsFromHeight is [Client.Records] for any namespace, and starts as [Client.Blocks] does. It yields each blob and each whole payload.
// A piece that was posted without its mark counts as a blob too.
func (c *Client) RecordsFromHeight(ctx context.Context, ns chain.Namespace, height uint64) iter.Seq2[Record, error] {
	return asRecords(c.follow(ctx, c.pagedSections(ns, height), func(e chain.Entry) bool { return IsWhole(e.BlobRef) }))
}

func asRecords(blobs iter.Seq2[Blob, error]) iter.Seq2[Record, error] {
	return func(yield func(Record, error) bool) {
		for blob, err := range blobs {
			if !yield(Record{RecordReceipt(blob.Receipt), blob.Data}, err) {
				return
			}
		}
	}
}

// GetRecord returns the record with a number, or [ErrNotFound] if a quorum shows that there is none yet.
func (c *Client) GetRecord(ctx context.Context, ns chain.Namespace, number uint64) (Record, error) {
	found, err := c.findRecord(ctx, ns, number)
	if err != nil {
		return Record{}, err
	} else if !found.isSaved {
		return Record{}, fmt.Errorf("%w: the namespace %s has no record %d as of height %d", ErrNotFound, ns, number, found.block.Header().Height)
	} else if found.own.Manifest {
		return c.payloadOf(ctx, found.block.Certified, found.own, []Section{found.block})
	}
	blob, err := c.blob(ctx, found.block.Certified, found.own)
	return Record{RecordReceipt(blob.Receipt), blob.Data}, err
}

// LocateRecord returns the height of a record's block. If a quorum shows that there is none yet, it returns the first height that can have it.
func (c *Client) LocateRecord(ctx context.Context, ns chain.Namespace, number uint64) (height uint64, isSaved bool, _ error) {
	found, err := c.findRecord(ctx, ns, number)
	if err != nil || found.isSaved {
		return found.own.Height, found.isSaved, err
	}
	return found.block.Header().Height + 1, false, nil
}

// foundRecord is a record's block with the receipt of its blob or manifest, or else a block as of which it is not saved.
type foundRecord struct {
	block   Section
	own     chain.Receipt
	isSaved bool
}

func (c *Client) findRecord(ctx context.Context, ns chain.Namespace, number uint64) (foundRecord, error) {
	if _, err := describe(ns, nil); err != nil {
		return foundRecord{}, err
	} else if number == 0 {
		return foundRecord{}, fmt.Errorf("%w: the first record's number is 1", ErrInvalid)
	}
	ctx, stop := c.hearNodes(ctx)
	defer stop()
	return ask(ctx, c, c.readTimeout(), func(ctx context.Context, n Node) (foundRecord, error) {
		found, err := c.recordFrom(ctx, n, ns, number)
		if !errors.Is(err, ErrNotFound) {
			return found, err
		}
		at, err := c.currentPosition(ctx, ns)
		if err == nil && number <= at.Last {
			err = errors.New("it denies a record that the chain has")
		}
		return foundRecord{block: Section{Certified: at.block}}, err
	})
}

// recordFrom has a node say where a record is, and prove it.
func (c *Client) recordFrom(ctx context.Context, n Node, ns chain.Namespace, number uint64) (none foundRecord, _ error) {
	claimed, err := n.RecordReceipt(ctx, ns, number)
	if err != nil {
		return none, err
	}
	block, err := c.blockFrom(ctx, n, sectionOf(ns), claimed.Height)
	if err != nil { // Having named the block, it cannot refuse.
		return none, fmt.Errorf("cannot prove its block %d: %v", claimed.Height, err)
	}
	i := slices.IndexFunc(block.Proof.Blobs, func(e chain.Entry) bool { return e.Number == number })
	if i < 0 {
		return none, fmt.Errorf("it names block %d, which has no record %d", claimed.Height, number)
	}
	return foundRecord{block, c.genesis.ReceiptsOf(block.Header(), block.Proof.Blobs[i])[0], true}, nil
}

const (
	// recentBlocks is how many a stream keeps, to date the pieces of a payload.
	recentBlocks = 32
	// manifestBytesPerRead makes four pieces weigh as one read.
	manifestBytesPerRead = 4 * len(chain.Hash{})
)

func (f *following) readPayload(ctx context.Context, r *run, manifest chain.Entry, recent []Section) {
	began := time.Now()
	defer func() { r.took = time.Since(began); close(r.done) }()
	var record Record
	if record, r.err = f.payloadOf(ctx, r.block, f.genesis.ReceiptsOf(r.block.Header(), manifest)[0], recent); r.err == nil {
		r.blobs = []Blob{{chain.Receipt(record.RecordReceipt), record.Data}}
	} else if errors.Is(r.err, ErrExpired) && manifest.IsRecord() { // Its pieces may have expired before the records around it.
		r.err = fmt.Errorf("record %d is gone, and the next number is %d: %w", manifest.Number, manifest.Number+1, r.err)
	}
}

// payloadOf reads the payload of a marked manifest in a block. Some blocks may be at hand.
func (c *Client) payloadOf(ctx context.Context, block chain.Certified, own chain.Receipt, atHand []Section) (Record, error) {
	m, receipt, err := c.manifestOf(ctx, block, own, atHand)
	if err != nil {
		return Record{}, err
	}
	read := func(ctx context.Context, i int) ([]byte, error) {
		return askUnlessGivenUp(ctx, c, block, func(ctx context.Context, n Node) ([]byte, error) { return n.piece(ctx, m.PieceRef(i), own.Height) })
	}
	data, i := make([]byte, 0, m.Size), 0
	for piece, err := range inOrder(ctx, new(window(2*firstPieces)), len(m.Pieces), read) {
		if err != nil {
			return Record{}, err
		}
		head, rest := m.Unmask(i, piece)
		data, i = append(append(data, head...), rest...), i+1
	}
	return Record{receipt, data}, nil
}

// manifestOf reads a marked manifest, and makes the receipt of its record.
func (c *Client) manifestOf(ctx context.Context, block chain.Certified, own chain.Receipt, atHand []Section) (m chain.Manifest, _ RecordReceipt, _ error) {
	blob, err := c.blob(ctx, block, own)
	if err == nil {
		m, err = chain.ManifestAt(own.BlobRef, blob.Data)
	}
	if err != nil {
		return m, RecordReceipt{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, lookTimeout) // The date is not worth a long wait.
	defer cancel()
	pieces := FindPiecesWithHints(c.genesis, m, own, func(height uint64) (_ []chain.Receipt, err error) {
		var s Section
		if i := slices.IndexFunc(atHand, func(s Section) bool { return s.Header().Height == height }); i >= 0 {
			s = atHand[i]
		} else if s, err = c.block(ctx, sectionOf(own.Namespace), height); err != nil {
			return nil, err
		}
		return c.genesis.ReceiptsOf(s.Header(), s.Proof.Blobs...), nil
	}, func(piece chain.Hash) uint64 {
		height, _ := c.ClaimedHeight(ctx, own.Namespace, piece) // It is zero after an error.
		return height
	})
	return m, NewRecordReceipt(own, m.Receipt(own, pieces)), nil
}

// piece returns a blob that the manifest at a height lists, checked. Only a proxy needs the height, to find it in its archive.
func (n Node) piece(ctx context.Context, ref chain.BlobRef, height uint64) ([]byte, error) {
	data, err := readAll(n.get(ctx, fmt.Sprintf("/v1/blobs/%s?namespace=%s&height=%d", ref.Commitment, ref.Namespace, height)))
	if errors.Is(err, ErrNotFound) || err == nil && (len(data) != ref.Size || chain.Sum(data) != ref.Commitment) {
		err = fmt.Errorf("the answer contradicts the manifest in block %d", height)
	}
	return data, err
}

func placeQuery(epoch chain.Epoch, number uint64) string {
	return fmt.Sprintf("?epoch=%d&number=%d", epoch, number)
}

// PostRecord has the node or proxy cut a record, and waits until it is committed.
func (n Node) PostRecord(ctx context.Context, ns chain.Namespace, epoch chain.Epoch, number uint64, data []byte) (RecordReceipt, error) {
	return decode[RecordReceipt](n.do(ctx, http.MethodPost, namespacePath(ns, "records"+placeQuery(epoch, number)), rawBytes(), bytes.Clone(data)))
}

// Record returns the bytes of the record with a number.
func (n Node) Record(ctx context.Context, ns chain.Namespace, number uint64) ([]byte, error) {
	resp, err := n.get(ctx, namespacePath(ns, fmt.Sprint("records/", number)))
	if err != nil {
		return nil, err
	}
	return readUpTo(resp, chain.MaxPayloadSize)
}

// RecordReceipt returns where the record with a number was committed.
func (n Node) RecordReceipt(ctx context.Context, ns chain.Namespace, number uint64) (RecordReceipt, error) {
	return decode[RecordReceipt](n.get(ctx, namespacePath(ns, fmt.Sprintf("records/%d/receipt", number))))
}

// Records yields each record from a number on. Unless the caller stops first, the last thing yielded is an error.
func (n Node) Records(ctx context.Context, ns chain.Namespace, from uint64) iter.Seq2[Record, error] {
	return eventsOf[Record](ctx, n, namespacePath(ns, fmt.Sprint("records?from=", from)), 2*chain.MaxPayloadSize)
}
