package chain

import (
	"fmt"
	"slices"
)

// Trace is what is kept for good of a committed blob: the first 20 bytes of its commitment, and the first 12 of the
// SHA-256 of its namespace, whose last bit gives way to the mark of a manifest.
// That tells an expired blob from one that never was, with or without its namespace. From [Version3] on, a [Tail] is kept with it.
type Trace [32]byte

// TraceKeySize is how many of a trace's first bytes are the commitment's.
const TraceKeySize = 20

// TraceOf returns the trace that a blob leaves. Its size plays no part.
func TraceOf(ref BlobRef) Trace {
	t, name := Trace(ref.Commitment), Sum([]byte(ref.Namespace))
	copy(t[TraceKeySize:], name[:])
	if t[len(t)-1] &^= 1; ref.Manifest {
		t[len(t)-1] |= 1
	}
	return t
}

// BlobTraces returns the trace of each committed blob, in order.
func (h *Header) BlobTraces() []Trace {
	traces := make([]Trace, len(h.Blobs))
	for i, ref := range h.Blobs {
		traces[i] = TraceOf(ref)
	}
	return traces
}

func sumTraces(traces []Trace) Hash {
	joined := make([]byte, 0, len(traces)*len(Trace{}))
	for _, t := range traces {
		joined = append(joined, t[:]...)
	}
	return Sum(joined)
}

// CheckTraces returns an error unless some traces are those of all the block's blobs, in order.
func (b *Brief) CheckTraces(traces []Trace) error {
	if b.Version == 0 && slices.Equal(traces, (*Header)(b).BlobTraces()) || b.Version > 0 && sumTraces(traces) == b.Traces {
		return nil
	}
	return fmt.Errorf("the traces are not those of header %d", b.Height)
}

// Tail is the bytes of a commitment that its [Trace] lacks. Without it, a commitment that is mistyped there passes for an expired one.
type Tail [len(Hash{}) - TraceKeySize]byte

// TailOf returns the last bytes of a commitment.
func TailOf(commitment Hash) Tail { return Tail(commitment[TraceKeySize:]) }

// BlobTails returns the tail of each committed blob, in order, or nil before [Version3].
func (h *Header) BlobTails() []Tail {
	if h.Version < Version3 {
		return nil
	}
	tails := make([]Tail, len(h.Blobs))
	for i, ref := range h.Blobs {
		tails[i] = TailOf(ref.Commitment)
	}
	return tails
}

func appendTails(b []byte, tails []Tail) []byte {
	b = slices.Grow(b, len(tails)*len(Tail{}))
	for _, t := range tails {
		b = append(b, t[:]...)
	}
	return b
}

// sumTails returns [Header.Tails] in a version.
func sumTails(v Version, tails []Tail) Hash {
	if v < Version3 {
		return Hash{}
	}
	return Sum(appendTails(nil, tails))
}

// tailCount returns how many tails are kept of the block.
func (b *Brief) tailCount() int {
	if b.Version < Version3 {
		return 0
	}
	return b.Count()
}

func (b *Brief) checkTails(tails []Tail) error {
	if b.Version < Version3 && len(tails) == 0 || b.Version >= Version3 && sumTails(b.Version, tails) == b.Tails {
		return nil
	}
	return fmt.Errorf("the commitments' tails are not those of header %d", b.Height)
}
