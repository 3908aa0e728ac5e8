package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/barge-chain/barge/chain"
)

const (
	// An [Appender] holds at most so many records and bytes that have no receipt yet.
	appenderRecords, appenderBytes = 1024, 64 << 20
	// Of those it sends the first: at most sentRecords, and as many as fill sentBlocks. More would only wait at the nodes, and take the room of earlier ones.
	sentRecords, sentBlocks = 256, 3
)

// ErrClosed is the error of a record that is appended after [Appender.Close].
var ErrClosed = errors.New("the appender is closed")

// Appender adds records to an ordered namespace, many at a time. They are committed once each and in the order of
// the calls to [Appender.Append], whichever nodes fail. It is safe for concurrent use.
//
// It keeps posting a record until that is saved or can never be. After that second outcome it has failed for good,
// and so have all later records. To go on, open another and resume at its [Appender.Next].
type Appender struct {
	client    *Client
	namespace chain.Namespace
	epoch     chain.Epoch
	posting   context.Context // ends with Close
	stop      context.CancelFunc

	turn chan struct{} // has a value while a call to Append waits for room, so that calls keep their order

	mu      sync.Mutex
	next    uint64
	flight  []*Ack // from the first without an outcome on, by number
	sent    int    // how many of those have begun
	bytes   int    // of all of them
	failure error
	changed chan struct{} // is closed and replaced when there may be more room
}

// Ack is the outcome of one record, once that is known.
type Ack struct {
	number uint64
	size   int
	pieces [][]byte           // until it is sent
	cancel context.CancelFunc // from then on

	isSaved bool // It has its receipt, which counts once all earlier records have theirs.

	done    chan struct{}
	receipt RecordReceipt
	err     error
}

// OpenAppender is [Client.OpenEpoch], and returns an appender in that epoch. ctx bounds only the opening.
func (c *Client) OpenAppender(ctx context.Context, ns chain.Namespace) (*Appender, error) {
	at, err := c.OpenEpoch(ctx, ns)
	if err != nil {
		return nil, err
	}
	return c.AppenderAt(ctx, ns, at), nil
}

// AppenderAt returns an appender in an epoch that the caller has opened, and in which it has saved all numbers before the next. It makes no request.
// Only the values of ctx count.
func (c *Client) AppenderAt(ctx context.Context, ns chain.Namespace, at Position) *Appender {
	a := &Appender{client: c, namespace: ns, epoch: at.Epoch, next: at.Next, turn: make(chan struct{}, 1), changed: make(chan struct{})}
	a.posting, a.stop = context.WithCancel(context.WithValue(context.WithoutCancel(ctx), fillsGapsKey{}, true))
	return a
}

// Epoch returns the one that it has opened.
func (a *Appender) Epoch() chain.Epoch { return a.epoch }

// Next returns the number that the next record gets. Before the first [Appender.Append], all lower ones are saved, and nobody else can save this one.
func (a *Appender) Next() uint64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.next
}

// Append copies 1 byte to 16 MiB, gives it the next number, and posts it in the background. It returns at once,
// unless 1,024 records or 64 MiB are in flight. ctx bounds only that wait: a record that has its number is seen through.
//
// If ctx ends first, or the size is wrong, the record gets no number, and leaves no gap. [Ack.Number] is then zero, and [Ack.Wait] has the error.
func (a *Appender) Append(ctx context.Context, data []byte) *Ack {
	ack := &Ack{size: len(data), done: make(chan struct{})}
	var err error
	if ack.pieces, err = cutBytes(data); err == nil {
		err = a.enter(ctx, ack)
	}
	if err != nil {
		ack.finish(RecordReceipt{}, err)
	}
	return ack
}

// enter waits for room, and numbers a record.
func (a *Appender) enter(ctx context.Context, ack *Ack) error {
	select {
	case a.turn <- struct{}{}:
		defer func() { <-a.turn }()
	case <-ctx.Done():
	}
	for ctx.Err() == nil {
		changed, err := a.tryEnter(ack)
		if changed == nil {
			return err
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	return fmt.Errorf("the record was not appended: %w", ctx.Err())
}

// tryEnter returns a channel if the caller is to wait for it and try again.
func (a *Appender) tryEnter(ack *Ack) (<-chan struct{}, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.failure != nil {
		return nil, a.failure
	} else if len(a.flight) >= appenderRecords || a.bytes+ack.size > appenderBytes {
		return a.changed, nil
	}
	ack.number, a.next = a.next, a.next+1
	a.flight, a.bytes = append(a.flight, ack), a.bytes+ack.size
	a.sendMore()
	return nil, nil
}

// sendMore begins the records that are due. Two may always be under way, so that the chain is not idle between large ones. It needs the mutex.
func (a *Appender) sendMore() {
	ch := a.client.genesis.CharterInForce()
	room := sentBlocks * ch.MaxBlockBytes()
	for i, ack := range a.flight[:min(len(a.flight), sentRecords)] {
		if room -= max(ack.size, ch.MaxBlockBytes()/ch.MaxBlobs); i < a.sent {
			continue
		} else if room < 0 && i >= 2 {
			return
		}
		var ctx context.Context
		ctx, ack.cancel = context.WithCancel(a.posting)
		if i > 0 {
			ctx = context.WithValue(ctx, earlierKey{}, a.flight[i-1].Done())
		}
		go a.send(ctx, ack, ack.pieces)
		ack.pieces, a.sent = nil, i+1
	}
}

func (a *Appender) send(ctx context.Context, ack *Ack, pieces [][]byte) {
	record := NewCutRecord(a.namespace, a.epoch, ack.number, pieces)
	for pause := minPause; ; pause = min(2*pause, maxPause) {
		receipt, err := a.client.PostCutRecord(ctx, a.namespace, record)
		if err == nil || ctx.Err() != nil || isLasting(err) {
			a.end(ack, receipt, err)
			return
		}
		if sleep(ctx, pause); record.IsPayload() && errors.Is(err, ErrOverloaded) {
			awaitEarlier(ctx)
		}
	}
}

// earlierKey has a channel that is closed once the records before one have their outcomes.
type earlierKey struct{}

func hasEarlier(ctx context.Context) bool {
	earlier, ok := ctx.Value(earlierKey{}).(<-chan struct{})
	select {
	case <-earlier:
		return false
	default:
		return ok
	}
}

// awaitEarlier is for a record whose pieces have found no room. A node cannot tell whose they are, so they must leave it to the due record's.
func awaitEarlier(ctx context.Context) {
	if earlier, ok := ctx.Value(earlierKey{}).(<-chan struct{}); ok {
		select {
		case <-earlier:
		case <-ctx.Done():
		}
	}
}

// isLasting reports whether posting a record again would be refused again.
func isLasting(err error) bool {
	if _, isOutvoted := errors.AsType[*outvoted](err); isOutvoted {
		return !errors.Is(refusalIn(err), ErrUnavailable)
	}
	return !errors.Is(err, ErrPending) && !errors.Is(err, ErrUnavailable) && !errors.Is(err, ErrOverloaded)
}

// end notes a record's outcome. A receipt waits for those before it: it may be that of equal bytes which a successor has saved,
// after other bytes than this appender's.
func (a *Appender) end(ack *Ack, receipt RecordReceipt, err error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if ack.isDone() {
		return
	}
	if err == nil {
		ack.receipt, ack.isSaved = receipt, true
	} else {
		ack.finish(RecordReceipt{}, err)
		a.failFrom(slices.Index(a.flight, ack)+1, fmt.Errorf("record %d has failed: %w", ack.number, err))
	}
	for ; len(a.flight) > 0 && (a.flight[0].isSaved || a.flight[0].isDone()); a.flight = a.flight[1:] {
		if first := a.flight[0]; !first.isDone() {
			first.finish(first.receipt, nil)
		}
		a.bytes, a.sent, a.flight[0] = a.bytes-a.flight[0].size, max(a.sent-1, 0), nil
	}
	if a.failure == nil {
		a.sendMore()
	}
	a.announce()
}

// failFrom ends the records in flight from some on. One that has left may still be committed, unless its epoch is over. It needs the mutex.
func (a *Appender) failFrom(first int, failure error) {
	if a.failure == nil {
		a.failure = failure
	}
	for i := first; i < len(a.flight); i++ {
		switch ack := a.flight[i]; {
		case ack.isDone():
		case i >= a.sent, errors.Is(failure, ErrFenced):
			ack.finish(RecordReceipt{}, failure)
		default:
			ack.finish(RecordReceipt{}, fmt.Errorf("%w: record %d may still be committed: %v", ErrPending, ack.number, failure))
		}
	}
}

// announce needs the mutex.
func (a *Appender) announce() {
	close(a.changed)
	a.changed = make(chan struct{})
}

// Close stops posting. Wait for the last record first, or those in flight end with [ErrPending] or [ErrClosed]. The next opening then shows which were saved.
func (a *Appender) Close() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.failFrom(0, ErrClosed)
	a.announce()
	a.stop()
}

// Number returns the record's, or zero if it got none.
func (k *Ack) Number() uint64 { return k.number }

// Done returns a channel that is closed once [Ack.Wait] returns at once.
func (k *Ack) Done() <-chan struct{} { return k.done }

// Wait returns the record's receipt. All earlier records are then saved too. [ErrFenced] means that another appender has taken
// over, or the operator has given blocks up, and that this appender has not saved the record and never will. If ctx ends first, the record stays in flight.
func (k *Ack) Wait(ctx context.Context) (RecordReceipt, error) {
	select {
	case <-k.done:
	case <-ctx.Done():
		if !k.isDone() {
			return RecordReceipt{}, fmt.Errorf("%w: record %d is still being posted: %w", ErrPending, k.number, ctx.Err())
		}
	}
	return k.receipt, k.err
}

func (k *Ack) isDone() bool {
	select {
	case <-k.done:
		return true
	default:
		return false
	}
}

func (k *Ack) finish(receipt RecordReceipt, err error) {
	if k.receipt, k.err, k.pieces = receipt, err, nil; k.cancel != nil {
		k.cancel()
	}
	close(k.done)
}
