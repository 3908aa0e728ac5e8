package wire

import (
	"bytes"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/barge-chain/barge/internal/net/wire/pb"
)

// plainShard decodes a shard whose fields are in the order of their numbers, as [Encode] writes them, and returns nil for any other frame.
// A validator gets one from each of the others for every row, and to decode in general copies each field by itself.
func (d *decoder) plainShard(frame []byte) *Shard {
	all := fields(frame)
	shard := fields(all.bytes(protowire.Number(KindShard)))
	m := pb.Shard{Height: shard.number(1), Round: shard.number(2), Row: shard.bytes(3), Root: shard.bytes(4), Signature: shard.bytes(5)}
	fragment := fields(shard.bytes(6))
	m.Fragment = &pb.Fragment{Index: fragment.number(1), Data: bytes.Clone(fragment.bytes(2)), Path: fragment.bytes(3)}
	if m.Urgent = shard.number(7) != 0; len(all)+len(shard)+len(fragment) > 0 {
		return nil
	}
	return d.shard(&m)
}

// fields is what is left of a message. Its methods take the next field if it is the one asked for, and whole. Otherwise they return zero.
type fields []byte

func (f *fields) number(n protowire.Number) uint64 {
	return takeField(f, n, protowire.VarintType, protowire.ConsumeVarint)
}

func (f *fields) bytes(n protowire.Number) []byte {
	return takeField(f, n, protowire.BytesType, protowire.ConsumeBytes)
}

// takeField is for numbers up to 15, whose tags are one byte.
func takeField[T any](f *fields, n protowire.Number, t protowire.Type, consume func([]byte) (T, int)) (none T) {
	if len(*f) == 0 || uint64((*f)[0]) != protowire.EncodeTag(n, t) {
		return none
	}
	value, size := consume((*f)[1:])
	if size < 0 {
		return none
	}
	*f = (*f)[1+size:]
	return value
}
