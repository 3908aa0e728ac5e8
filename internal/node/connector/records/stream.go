package records

import (
	"bufio"
	"cmp"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/monotonic"
	"github.com/barge-chain/barge/internal/node/connector"
	"github.com/barge-chain/barge/internal/node/reply"
)

// A stream holds no more of a record than the host reads at once, so a slow listener costs no buffer. It ends rather than skip one.

const (
	// keepAlive is how often a quiet stream carries a comment, so that reverse proxies leave it open.
	keepAlive = 10 * time.Second
	// retryAfter is the pause before a stream goes on after a failure that will pass.
	retryAfter = time.Second
	// writeBytes is how much of a stream is sent at once.
	writeBytes = 16 << 10
	// A stream prepares so many frames at once, with manifests of so many bytes. It holds a receipt for each piece that those name.
	framesAtOnce, manifestBytesAtOnce = 64, chain.MaxPieces * len(chain.Hash{})
)

// stream is one listener.
type stream struct {
	server
	namespace chain.Namespace
	// next is the number of the record that is due. It is zero in a stream by height, which has every blob.
	next uint64
	// from is where a stream by height begins.
	from uint64
	// beginsNow says that the URL names no start.
	beginsNow bool
	asked, at place // the listener's Last-Event-ID, and how far it has come

	to       http.ResponseWriter
	answer   *reply.Long
	out      *bufio.Writer
	hasBegun bool      // The status has been sent.
	opening  place     // at which the stream stands before its first event
	sentAt   time.Time // of the last flush
	event    *event    // that is being written
}

func (s server) getRecords(w http.ResponseWriter, r *http.Request) error {
	ctx, stop := context.WithCancel(r.Context())
	defer stop()
	t, err := s.newStream(w, r)
	if err != nil {
		return err
	}
	for {
		err = s.Failure(t.follow(ctx, r.Method == http.MethodHead))
		switch isCut := t.event != nil && t.event.data != nil; {
		case isCut:
			return t.answer.End(err) // Once a part of the event has left, that hangs up, and the listener drops it.
		case err == nil, ctx.Err() != nil, errors.Is(err, errGone):
			return nil
		case t.isUnused() && !(isEventSource(r) && errors.Is(err, client.ErrUnavailable)):
			return err
		}
		fmt.Fprintf(t.out, ": %q\n\n", s.Problem(err).Detail)
		// A node ends its stream, so that the listener can turn to another. A proxy has no better place to offer.
		if t.flush() != nil || !errors.Is(err, client.ErrOverloaded) && !(s.Patient && errors.Is(err, client.ErrUnavailable)) {
			return nil
		}
		monotonic.Sleep(ctx, retryAfter)
	}
}

// isUnused reports whether nothing has been written for the listener yet.
func (t *stream) isUnused() bool { return !t.hasBegun && t.out.Buffered() == 0 }

// isEventSource reports whether a browser is resuming. It gives up for good at an error status, and tries again if a stream ends.
func isEventSource(r *http.Request) bool {
	return r.Header.Get("Accept") == reply.TypeEvents && r.Header.Get("Last-Event-ID") != ""
}

// newStream prefers the header, with which a browser resumes the URL that it first asked for.
func (s server) newStream(w http.ResponseWriter, r *http.Request) (t *stream, err error) {
	t = &stream{server: s, to: w}
	t.answer = &reply.Long{To: w, Begin: func() {
		w.Header().Set("Content-Type", reply.TypeEvents)
		w.Header().Set("X-Accel-Buffering", "no")                           // Otherwise nginx holds events back.
		if t.hasBegun = true; t.opening != t.asked && !t.opening.isZero() { // It leaves with the status, since the connection may break within the first event.
			fmt.Fprintf(w, "id: %s\n\n", t.opening)
		}
	}}
	t.out = bufio.NewWriterSize(listener{t.answer}, writeBytes)
	if t.namespace, err = namespaceOf(r); err != nil {
		return nil, err
	}
	if t.asked, err = parsePlace(r.Header.Get("Last-Event-ID")); err != nil {
		return nil, err
	}
	t.opening = t.asked
	switch query := r.URL.Query(); {
	case query.Has("from") && query.Has("from_height"):
		err = reply.Refuse(client.ErrInvalid, "Give from, which is a record's number, or from_height, and not both.")
	case query.Has("from_height"):
		t.from, err = queryNumber(r, "from_height", 0)
	case query.Has("from"):
		if t.next, err = queryNumber(r, "from", 0); t.asked.number > 0 {
			t.next = t.asked.number + 1
		}
		t.next = max(t.next, 1)
	default:
		t.beginsNow, err = true, reply.RefuseMisspeltStart(query, "from, which is a record's number, or from_height")
	}
	return t, s.Failure(err)
}

var errNewEra = errors.New("the host has learned of an order")

// follow sends events until it fails. It can be called again unless an event was cut short.
func (t *stream) follow(ctx context.Context, onlyBegins bool) error {
	for {
		if err := t.followInEra(ctx, t.log.Era(), onlyBegins); !errors.Is(err, errNewEra) {
			return err
		}
	}
}

// followInEra checks the listener's place, and goes on from there for as long as the host knows of no later era.
// So the check and all that is sent after it are of one branch.
func (t *stream) followInEra(ctx context.Context, era chain.Era, onlyBegins bool) error {
	from, err := t.resume(ctx)
	if err != nil {
		return err
	}
	for batch, err := range t.log.Receipts(ctx, t.namespace, from) {
		if err != nil {
			return err
		} else if t.log.Era() != era {
			return errNewEra
		} else if onlyBegins {
			return t.flush()
		}
		due := slices.DeleteFunc(batch.Receipts, t.passesOver)
		if t.from == 0 && t.next == 0 && t.asked.isZero() && t.at.anchor.Height == 0 { // It is new, asked for the first height, and has had no event.
			due = t.withoutExpired(ctx, due)
		}
		for run := range runsOf(due) {
			if err := t.sendUntilExpired(ctx, run); err != nil {
				return err
			}
		}
		hadNoPlace := t.at.isZero()
		if len(due) == 0 && t.next == 0 && batch.Through.Height >= max(from, 1) {
			t.at.passed = batch.Through
		}
		if len(due) == 0 && hadNoPlace && !t.at.isZero() {
			fmt.Fprintf(t.out, "id: %s\n\n", t.at)
		} else if len(due) == 0 && t.hasBegun {
			if time.Since(t.sentAt) < keepAlive {
				continue
			} else if t.at.passed.Height > 0 {
				fmt.Fprintf(t.out, "id: %s\n", t.at)
			}
			fmt.Fprint(t.out, ": waiting\n\n")
		}
		if err := t.flush(); err != nil {
			return err
		}
	}
	return nil
}

// resume returns the height to read from, and anchors a stream whose start depends on the chain.
// A stream by number goes to its next record, so it outlasts an idle spell of any length.
func (t *stream) resume(ctx context.Context) (from uint64, err error) {
	if t.isUnused() {
		t.at = t.asked
		defer func() { t.opening = t.at }()
	}
	if err := t.checkPlace(ctx); err != nil {
		return 0, err
	}
	switch {
	case t.next > 0:
		return t.locateNext(ctx)
	case t.at.firstHeight() > 0:
		return t.at.firstHeight(), nil
	case t.beginsNow:
		latest, err := t.Latest(ctx)
		if err != nil {
			return 0, err
		}
		t.at = place{anchor: blockOf(latest), index: wholeBlock}
		return t.at.firstHeight(), nil
	}
	return t.from, nil
}

// locateNext anchors a listener that waits for its first record to a block which has all earlier ones.
func (t *stream) locateNext(ctx context.Context) (uint64, error) {
	height, isSaved, err := t.log.Locate(ctx, t.namespace, t.next)
	if err != nil || isSaved || t.at.anchor.Height > 0 || t.next == 1 || height == 1 {
		return height, err
	}
	block, err := t.Outline(ctx, t.namespace, height-1)
	if err != nil {
		return 0, err
	}
	t.at = place{anchor: blockOf(block.Header()), index: wholeBlock, number: t.next - 1}
	return height, nil
}

// checkPlace refuses a listener whose anchor the operator has given up. It would miss what has been saved in its place.
func (t *stream) checkPlace(ctx context.Context) error {
	if t.at.passed.Height > 0 {
		if isKept, err := t.isKept(ctx, t.at.passed); isKept || err != nil {
			return err
		}
		t.at.passed = chain.Ancestor{}
	}
	if t.at.anchor.Height == 0 {
		return nil
	} else if isKept, err := t.isKept(ctx, t.at.anchor); isKept || err != nil {
		return err
	}
	return reply.Refuse(client.ErrStale, "The chain does not have block %d of this stream's last id, so the operator has given it up. "+
		"Undo the events whose block_hash the chain no longer has, and resume after the last that it has.", t.at.anchor.Height)
}

// isKept reports whether the chain has a block.
func (t *stream) isKept(ctx context.Context, block chain.Ancestor) (bool, error) {
	if block.Height > t.LastStored() {
		if last, err := t.Confirm(ctx); err != nil || block.Height > last.Header.Height {
			return false, err
		}
	} else if err := t.Vouch(ctx); err != nil {
		return false, err
	}
	own, err := t.Outline(ctx, t.namespace, block.Height)
	return err == nil && own.Header().Hash() == block.Hash, err
}

// passesOver reports whether a blob makes no event, or has had its own.
func (t *stream) passesOver(r chain.Receipt) bool {
	return !client.IsWhole(r.BlobRef) || r.Number < t.next || r.Height == t.at.anchor.Height && r.Index <= t.at.index
}

// runsOf cuts receipts into the runs that a stream prepares at once.
func runsOf(receipts []chain.Receipt) iter.Seq[[]chain.Receipt] {
	return func(yield func([]chain.Receipt) bool) {
		first, manifestBytes := 0, 0
		for i, r := range receipts {
			if r.Manifest {
				manifestBytes += r.Size
			}
			if end := i + 1; end == len(receipts) || end-first == framesAtOnce || manifestBytes >= manifestBytesAtOnce {
				if !yield(receipts[first:end]) {
					return
				}
				first, manifestBytes = end, 0
			}
		}
	}
}

// send writes an event for each blob or manifest, up to the first that fails.
func (t *stream) send(ctx context.Context, receipts []chain.Receipt) (failure error) {
	prepare := func(i int) (*event, error) {
		if due := t.next + uint64(i); t.next > 0 && receipts[i].Number != due {
			return nil, reply.Refuse(client.ErrUnavailable, "Record %d cannot be found now. Ask again.", due)
		}
		frame, err := t.frameOf(ctx, receipts[i])
		if err != nil {
			return nil, err
		}
		return &event{stream: t, receipt: t.receiptOf(ctx, receipts[i], frame), frame: frame, left: frame.Layout.Size}, nil
	}
	var events []*event
	var frames []connector.Frame
	for e, err := range connector.Ahead(t.Host, len(receipts), prepare) {
		if failure = err; err != nil {
			break
		}
		events, frames = append(events, e), append(frames, e.frame)
	}
	err := t.CopyEach(ctx, frames, func(i int) io.Writer {
		t.event = events[i]
		return t.event
	})
	return cmp.Or(err, failure)
}

func (t *stream) flush() error {
	t.sentAt = monotonic.Now()
	if _, err := t.answer.Write(nil); err != nil || t.out.Flush() != nil || http.NewResponseController(t.to).Flush() != nil {
		return errGone
	}
	return nil
}

var errGone = errors.New("the listener has gone, or is too slow")

// listener tells a failed write from a fault of the host.
type listener struct{ io.Writer }

func (l listener) Write(p []byte) (int, error) {
	n, err := l.Writer.Write(p)
	if err != nil {
		err = errGone
	}
	return n, err
}

// event takes a record's bytes. It begins with the first of them and ends with the last, so a read that fails sooner leaves the stream whole.
type event struct {
	stream  *stream
	receipt client.RecordReceipt
	frame   connector.Frame
	left    int            // bytes of the record
	data    io.WriteCloser // nil until the event has begun
}

func (e *event) Write(p []byte) (int, error) {
	if len(p) == 0 {
		return 0, nil
	}
	t, r := e.stream, e.receipt
	id := placeOf(chain.Receipt(r))
	if e.data == nil {
		fields, err := json.Marshal(r)
		if err != nil {
			return 0, err
		}
		fmt.Fprintf(t.out, "id: %s\ndata: %s,\"data\":\"", id, fields[:len(fields)-1])
		e.data = base64.NewEncoder(base64.StdEncoding, t.out)
	}
	n, err := e.data.Write(p)
	if e.left -= n; err != nil || e.left > 0 {
		return n, err
	}
	_ = e.data.Close() // The buffer keeps an error for the next write.
	if _, err := t.out.WriteString("\"}\n\n"); err != nil {
		return n, err
	}
	if t.at, t.event = id, nil; t.next > 0 {
		t.next++
	}
	return n, nil
}
