package wire

import (
	"reflect"
	"testing"

	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire/pb"
)

func FuzzPlainShardsDecodeAsInGeneral(f *testing.F) {
	for _, m := range samples(chaintest.New(4), 40) {
		frame := Encode(m)
		if _, is := m.(*Shard); is != (new(decoder).plainShard(frame) != nil) {
			f.Errorf("a %T takes the wrong way", m)
		}
		f.Add(frame)
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		var quick, general decoder
		got := quick.plainShard(frame)
		if got == nil || quick.fault != "" {
			return
		}
		var parsed pb.Frame
		if !unmarshal(frame, &parsed, 0) || !reflect.DeepEqual(general.message(&parsed), got) || general.fault != "" {
			t.Errorf("only the quick way makes this of the frame: %+v", got)
		}
	})
}
