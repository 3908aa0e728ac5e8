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
	"net/http"
	"slices"
	"strconv"
	"strings"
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
	// framesAtOnce bounds the manifests that a stream holds.
	framesAtOnce = 64
)

// eventID is the place of an event's blob or manifest. As text it is HEIGHT-HASH-INDEX-NUMBER.
type eventID struct {
	height uint64
	block  chain.Hash
	index  int
	number uint64 // zero unless it is a record
}

func (id eventID) String() string {
	return fmt.Sprintf("%d-%s-%d-%d", id.height, id.block, id.index, id.number)
}

func parseEventID(text string) (id eventID, _ error) {
	if text == "" {
		return id, nil
	}
	if parts := strings.Split(text, "-"); len(parts) == 4 {
		height, errHeight := strconv.ParseUint(parts[0], 10, 63)
		block, errBlock := chain.ParseHash(parts[1])
		index, errIndex := strconv.ParseUint(parts[2], 10, 16)
		number, errNumber := strconv.ParseUint(parts[3], 10, 63)
		if errors.Join(errHeight, errBlock, errIndex, errNumber) == nil && height > 0 {
			return eventID{height, block, int(index), number}, nil
		}
	}
	return id, reply.Refuse(client.ErrInvalid, "Give Last-Event-ID as the id of an event of this stream.")
}

// stream is one listener.
type stream struct {
	server
	namespace chain.Namespace
	// next is the number of the record that is due. It is zero in a stream by height, which has every blob.
	next uint64
	// from is where a stream by height begins.
	from uint64
	last eventID // that the listener has had; zero before the first

	to       http.ResponseWriter
	answer   *reply.Long
	out      *bufio.Writer
	hasBegun bool      // The status has been sent.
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
		case !t.hasBegun && t.out.Buffered() == 0 && !(isEventSource(r) && errors.Is(err, client.ErrUnavailable)):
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

// isEventSource reports whether a browser is resuming. It gives up for good at an error status, and tries again if a stream ends.
func isEventSource(r *http.Request) bool {
	return r.Header.Get("Accept") == reply.TypeEvents && r.Header.Get("Last-Event-ID") != ""
}

// newStream prefers the header, with which a browser resumes the URL that it first asked for.
func (s server) newStream(w http.ResponseWriter, r *http.Request) (t *stream, err error) {
	t = &stream{server: s, to: w}
	t.answer = &reply.Long{To: w, Begin: func() {
		w.Header().Set("Content-Type", reply.TypeEvents)
		w.Header().Set("X-Accel-Buffering", "no") // Otherwise nginx holds events back.
		t.hasBegun = true
	}}
	t.out = bufio.NewWriterSize(listener{t.answer}, writeBytes)
	if t.namespace, err = namespaceOf(r); err != nil {
		return nil, err
	}
	if t.last, err = parseEventID(r.Header.Get("Last-Event-ID")); err != nil {
		return nil, err
	}
	switch query := r.URL.Query(); {
	case query.Has("from") && query.Has("from_height"):
		err = reply.Refuse(client.ErrInvalid, "Give from, which is a record's number, or from_height, and not both.")
	case query.Has("from_height"):
		t.from, err = queryNumber(r, "from_height", 0)
	case query.Has("from"):
		if t.next, err = queryNumber(r, "from", 0); t.last.height > 0 {
			t.next = t.last.number + 1
		}
		t.next = max(t.next, 1)
	case t.last.height == 0:
		var latest *chain.Header
		if latest, err = s.Latest(r.Context()); err == nil {
			t.from = latest.Height + 1
		}
	}
	return t, s.Failure(err)
}

// follow sends events until it fails. It can be called again unless an event was cut short.
func (t *stream) follow(ctx context.Context, onlyBegins bool) error {
	from, err := t.resume(ctx)
	if err != nil {
		return err
	}
	for receipts, err := range t.log.Receipts(ctx, t.namespace, from) {
		if err != nil {
			return err
		} else if onlyBegins {
			return t.flush()
		}
		due := slices.DeleteFunc(receipts, t.passesOver)
		for run := range slices.Chunk(due, framesAtOnce) {
			if err := t.send(ctx, run); err != nil {
				return err
			}
		}
		if len(due) == 0 && t.hasBegun {
			if time.Since(t.sentAt) < keepAlive {
				continue
			}
			fmt.Fprint(t.out, ": waiting\n\n")
		}
		if err := t.flush(); err != nil {
			return err
		}
	}
	return nil
}

// resume returns the height to read from. A stream by number goes to its next record, so it outlasts an idle spell of any length.
func (t *stream) resume(ctx context.Context) (uint64, error) {
	if t.last.height > 0 {
		if err := t.checkLast(ctx); err != nil {
			return 0, err
		}
	}
	if t.next > 0 {
		height, _, err := t.log.Locate(ctx, t.namespace, t.next)
		return height, err
	} else if t.last.height > 0 {
		return t.last.height, nil
	}
	return t.from, nil
}

// checkLast refuses a listener whose last event is in a block that the operator has given up. It would miss what has been saved in its place.
func (t *stream) checkLast(ctx context.Context) error {
	isKept := true
	if t.last.height > t.LastStored() {
		last, err := t.Confirm(ctx)
		if err != nil {
			return err
		}
		isKept = t.last.height <= last.Header.Height
	} else if err := t.Vouch(ctx); err != nil {
		return err
	}
	if isKept {
		block, err := t.Outline(ctx, t.namespace, t.last.height)
		if err != nil {
			return err
		}
		isKept = block.Header().Hash() == t.last.block
	}
	if !isKept {
		return reply.Refuse(client.ErrStale, "The chain does not have block %d of Last-Event-ID, so the operator has given it up. "+
			"Undo the events whose block_hash the chain no longer has, and resume after the last that it has.", t.last.height)
	}
	return nil
}

// passesOver reports whether a blob makes no event, or has had its own.
func (t *stream) passesOver(r chain.Receipt) bool {
	return !client.IsWhole(r.BlobRef) || r.Number < t.next || r.Height == t.last.height && r.Index <= t.last.index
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
	id := eventID{r.Height, r.BlockHash, r.Index, r.Number}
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
	if t.last, t.event = id, nil; t.next > 0 {
		t.next++
	}
	return n, nil
}
