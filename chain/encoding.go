package chain

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"
)

// ErrMalformed is wrapped by every error of a decoder.
var ErrMalformed = errors.New("malformed")

// reader consumes big-endian fields. After the first fault it returns zeros,
// so decoders read as a list of fields with one check at the end.
type reader struct {
	rest   []byte
	failed bool
}

func decode[T any](data []byte, what string, read func(*reader) T) (T, error) {
	r := reader{rest: data}
	value := read(&r)
	if r.failed || len(r.rest) > 0 {
		var zero T
		return zero, fmt.Errorf("%w %s", ErrMalformed, what)
	}
	return value, nil
}

func (r *reader) require(ok bool) {
	if !ok {
		r.failed, r.rest = true, nil
	}
}

func (r *reader) bytes(n int) []byte {
	if r.require(n <= len(r.rest)); r.failed {
		return make([]byte, n)
	}
	field := r.rest[:n]
	r.rest = r.rest[n:]
	return field
}

func (r *reader) uint8() uint8         { return r.bytes(1)[0] }
func (r *reader) uint16() uint16       { return binary.BigEndian.Uint16(r.bytes(2)) }
func (r *reader) uint32() uint32       { return binary.BigEndian.Uint32(r.bytes(4)) }
func (r *reader) uint64() uint64       { return binary.BigEndian.Uint64(r.bytes(8)) }
func (r *reader) hash() Hash           { return Hash(r.bytes(len(Hash{}))) }
func (r *reader) signature() Signature { return Signature(r.bytes(len(Signature{}))) }

func (r *reader) name() string {
	s := string(r.bytes(int(r.uint8())))
	r.require(isName(s))
	return s
}

// namespace reads a name, or that of the reserved namespace.
func (r *reader) namespace() Namespace {
	ns := Namespace(r.bytes(int(r.uint8())))
	r.require(ns.CanHoldBlobs())
	return ns
}

func (r *reader) duration() time.Duration {
	d := time.Duration(r.uint64())
	r.require(d >= 0)
	return d
}

func (r *reader) round() int {
	round := r.uint32()
	r.require(round <= MaxRound)
	return int(round)
}

func (r *reader) validator() int {
	index := r.uint16()
	r.require(index < MaxValidators)
	return int(index)
}

// readList grows its result only as items arrive, so a false count costs nothing.
func readList[T any](r *reader, count int, read func(*reader) T) []T {
	var items []T
	for range count {
		item := read(r)
		if r.failed {
			return nil
		}
		items = append(items, item)
	}
	return items
}

func appendInt64s(b []byte, numbers ...int64) []byte {
	for _, n := range numbers {
		b = binary.BigEndian.AppendUint64(b, uint64(n))
	}
	return b
}

func appendName(b []byte, name string) []byte {
	return append(append(b, byte(len(name))), name...)
}

// appendParts adds each part to b after its length, as a u32.
func appendParts(b []byte, parts ...[]byte) []byte {
	for _, part := range parts {
		b = append(binary.BigEndian.AppendUint32(b, uint32(len(part))), part...)
	}
	return b
}

// decodeParts is the inverse of [appendParts]. The result refers to data.
func decodeParts(data []byte, what string, count int) ([][]byte, error) {
	return decode(data, what, func(r *reader) [][]byte { return readList(r, count, (*reader).part) })
}

func (r *reader) part() []byte { return r.bytes(int(min(r.uint32(), uint32(len(r.rest)+1)))) }

func readParts[T any](r *reader, count int, decode func([]byte) (T, error)) []T {
	return readList(r, count, func(r *reader) T {
		value, err := decode(r.part())
		r.require(err == nil)
		return value
	})
}
