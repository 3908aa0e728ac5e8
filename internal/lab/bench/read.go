package bench

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/lab/traffic"
)

// maxReadsInFlight bounds a host's memory when its nodes cannot keep up.
const maxReadsInFlight = 1024

// readAll makes this host's share of the reads, of blobs posted anywhere.
func (r *run) readAll(ctx context.Context) {
	rate := r.plan.Reads * r.readShare
	if rate == 0 {
		return
	}
	host := chain.Sum([]byte(r.Host))
	reader := traffic.NewReader(r.plan.Seed ^ binary.BigEndian.Uint64(host[:]))
	for at := Seconds(0); at < r.length && r.sleepUntil(ctx, at); at += secondsOf(reader.Pause(rate)) {
		if blob, ok := r.ledger.pick(reader); ok {
			r.startRead(ctx, r.entries[rand.IntN(len(r.entries))], blob)
		}
	}
}

func (r *run) startRead(ctx context.Context, node *local, blob stored) {
	select {
	case r.reading <- struct{}{}:
		r.load.Go(func() {
			r.read(ctx, node, blob, patience)
			<-r.reading
		})
	default:
		r.noteUnanswered("not_sent")
	}
}

// read asks for a blob or a payload that is known to be committed, and reports whether it got the
// right bytes. A node may say that it cannot answer, but not that there is no such thing.
func (r *run) read(ctx context.Context, node *local, blob stored, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	began := time.Now()
	data, err := blob.get(ctx, node.Node)
	took := time.Since(began)
	mayHaveExpired := chain.TimeOf(time.Now().Add(r.Genesis.ClockBound.Duration)) >= blob.expires
	switch {
	case errors.Is(err, client.ErrNotFound), errors.Is(err, client.ErrExpired) && !mayHaveExpired:
		r.failf("%s denied the saved blob %s: %v", node.log.Name, blob.commitment, err)
	case err != nil:
		r.noteUnanswered(reason(err))
	case !blob.is(data, node.hashes):
		r.failf("%s returned wrong bytes for %s", node.log.Name, blob.commitment)
	default:
		r.mu.Lock()
		r.record.Reads.Micros[twoDigits(took.Microseconds())]++
		r.mu.Unlock()
		return true
	}
	return false
}

func (s stored) get(ctx context.Context, node client.Node) ([]byte, error) {
	switch {
	case s.number > 0:
		return node.Record(ctx, s.namespace, s.number)
	case s.isPayload:
		return node.Payload(ctx, s.commitment)
	case s.byPlace:
		return node.BlobAt(ctx, s.height, s.index)
	}
	return node.Blob(ctx, s.commitment)
}

func (s stored) is(data []byte, isHash bool) bool {
	switch {
	case isHash:
		sum := sha256.Sum256(s.data)
		return bytes.Equal(data, sum[:])
	case s.data != nil:
		return bytes.Equal(data, s.data)
	}
	return chain.Sum(data) == s.commitment
}

func (r *run) noteUnanswered(why string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.record.Reads.Unanswered[why]++
}

// twoDigits rounds n up to two significant digits.
func twoDigits(n int64) int64 {
	if n < 100 {
		return n
	}
	return 10 * twoDigits((n+9)/10)
}
