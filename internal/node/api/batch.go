package api

import (
	"bufio"
	"context"
	"errors"
	"io"
	"math"
	"net/http"
	"strings"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
)

// What fits a block changes with the charters. So only a current node refuses a batch for its size, and never one that is saved.

// batchSize is the most that a batch may hold.
type batchSize struct{ blobs, bytes int }

func largestBatch(charters ...*chain.Charter) (most batchSize) {
	for _, ch := range charters {
		most = batchSize{max(most.blobs, ch.MaxBlobs), max(most.bytes, ch.BlockBytes)}
	}
	return most
}

func (b batchSize) body() int { return b.bytes + b.blobs*partOverhead }

// errBeyondABlock gets the limits added by [server.unlessBehind].
var errBeyondABlock = refuse(client.ErrTooLarge, "A batch must fit in one block.")

// takesForm reports whether a request's route is for a batch.
func takesForm(r *http.Request) bool {
	return strings.HasSuffix(r.URL.Path, "/batches") || strings.HasSuffix(r.URL.Path, "/pieces")
}

// postBatch also takes pieces, which it marks.
func (s *server) postBatch(w http.ResponseWriter, r *http.Request) error {
	most := largestBatch(s.recentCharters()...)
	mark, _ := markOf(r) // Neither route has a query.
	receipts, err := s.post(w, r, most.body(), func(r *http.Request) ([]chain.Blob, error) {
		blobs, err := readBatch(r, most)
		for i := range blobs {
			blobs[i] = blobs[i].As(chain.BlobRef{Mark: mark})
		}
		return blobs, err
	})
	if err != nil {
		return err
	}
	return writeJSON(w, client.ProvenBatch{Receipts: s.prove(receipts...)})
}

// recentCharters returns the one in force, and then each that may have a block in the retry window.
func (s *server) recentCharters() []*chain.Charter {
	recent := []*chain.Charter{s.Genesis.CharterInForce()}
	for ch := recent[0]; ch.From > 1; recent = append(recent, ch) {
		last, err := s.Store.Brief(ch.From - 1)
		if ch = s.Genesis.CharterAt(ch.From - 1); err == nil && s.Store.Bounds().Tip.Elapsed-last.Elapsed >= ch.LongestRetryWindow() {
			break
		}
	}
	return recent
}

// unlessBehind lets a batch be too large only once the charter that has judged it is shown to be in force.
func (s *server) unlessBehind(r *http.Request, judge *chain.Charter, err error) error {
	if !errors.Is(err, client.ErrTooLarge) || err == errBeyondABlob || !takesForm(r) {
		return err
	}
	connectionOf(r.Context()).rest()
	if err := s.mayAnswer(r.Context(), asOfNow); err != nil {
		return err
	} else if s.Genesis.CharterInForce() != judge {
		return refuse(client.ErrUnavailable, "The chain's limits have just changed. Post the same bytes again.")
	}
	if err == errBeyondABlock {
		return refuse(client.ErrTooLarge, "A batch must fit in one block: send at most %d blobs, and at most %d bytes.", judge.MaxBlobs, judge.BlockBytes)
	}
	return err
}

// unlessSaved is receiptsOrElse for a node that is not yet known to be current.
func (s *server) unlessSaved(ctx context.Context, ns chain.Namespace, blobs []chain.Blob, refusal error) ([]chain.Receipt, error) {
	if err := s.mayAnswer(ctx, asOfNow); err != nil {
		return nil, err
	}
	return s.receiptsOrElse(ns, blobs, refusal)
}

// receiptsOrElse returns those of blobs that are all saved within the retry window, and otherwise a refusal.
func (s *server) receiptsOrElse(ns chain.Namespace, blobs []chain.Blob, refusal error) ([]chain.Receipt, error) {
	var receipts []chain.Receipt
	for _, blob := range blobs {
		place, isRepeat, err := repeated(s.Genesis, s.Store, blob.Ref(ns))
		if err != nil {
			return nil, err
		} else if !isRepeat {
			return nil, refusal
		}
		receipt, err := s.Store.Receipt(place.Height, place.Index)
		if err != nil {
			return nil, err
		} else if receipt.Mark != blob.Ref(ns).Mark { // A record has the same bytes.
			return nil, refusal
		}
		receipts = append(receipts, receipt)
	}
	return receipts, s.restoreRepeats(math.MaxUint64, receipts, blobs)
}

// readBatch takes every part as a blob, whatever its name.
func readBatch(r *http.Request, most batchSize) ([]chain.Blob, error) {
	expected := chain.MaxBlobSize // of each part
	if r.ContentLength >= 0 {
		expected = min(expected, int(r.ContentLength))
	}
	// mime/multipart takes the end of the body inside a part's header for the end
	// of the form. With this tail, only the closing boundary can end it.
	form := &io.LimitedReader{R: io.MultiReader(bufio.NewReaderSize(r.Body, expected/2), strings.NewReader("\r\n"), cutShort{})}
	r.Body = io.NopCloser(endsShort{form})
	parts, err := r.MultipartReader()
	if err != nil {
		return nil, refuse(client.ErrInvalid, "Send a batch as multipart/form-data, with one part for each blob.")
	}
	var blobs []chain.Blob
	for indexes, size := (map[chain.Hash]int{}), 0; ; {
		// A header's fields take twenty times their size once they are parsed, so little may be read for one.
		form.N = partOverhead
		part, err := parts.NextRawPart()
		form.N = math.MaxInt64
		switch {
		case err == io.EOF && len(blobs) > 0:
			return blobs, nil
		case err == io.EOF:
			return nil, refuse(client.ErrInvalid, "A batch needs at least one blob.")
		case err != nil:
			return nil, unreadable(err)
		case len(blobs) == most.blobs:
			return nil, errBeyondABlock
		}
		if err := refuseEncoded(part.Header); err != nil {
			return nil, err
		}
		part.Header = nil
		blob, err := readBlob(part, expected)
		if err != nil {
			return nil, err
		}
		if i, seen := indexes[blob.Commitment()]; seen {
			return nil, refuse(client.ErrInvalid, "Blobs %d and %d of the batch are the same. Send each once.", i, len(blobs))
		}
		if size += blob.Size(); size > most.bytes {
			return nil, errBeyondABlock
		}
		indexes[blob.Commitment()], blobs, expected = len(blobs), append(blobs, blob), blob.Size()
	}
}

// endsShort takes the end of its allowance for an error, and not for the end of the form.
// It reads little at a time, so that little of the next header is read ahead.
type endsShort struct{ form *io.LimitedReader }

func (r endsShort) Read(p []byte) (int, error) {
	if r.form.N <= 0 {
		return 0, io.ErrUnexpectedEOF
	}
	return r.form.Read(p[:min(len(p), partOverhead)])
}

type cutShort struct{}

func (cutShort) Read([]byte) (int, error) { return 0, io.ErrUnexpectedEOF }
