package signer_test

import (
	"encoding/binary"
	"reflect"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
)

// olderFrame encodes a message as b930fe78 did, given its fields from the first on.
func olderFrame(kind wire.Kind, fields ...[]byte) []byte {
	var message []byte
	for i, field := range fields {
		message = protowire.AppendBytes(protowire.AppendTag(message, protowire.Number(1+i), protowire.BytesType), field)
	}
	return protowire.AppendBytes(protowire.AppendTag(nil, protowire.Number(kind), protowire.BytesType), message)
}

func TestAStreamOfAnEarlierReleaseIsNeitherSentAgainNorSignedAgain(t *testing.T) {
	h := chaintest.InVersion(0, net.Header(net.Anchor(), "a", chaintest.Blob([]byte("old"))))
	polka, post := net.Certificate(h, 0, chain.Prevote), net.Post(0, h.Blobs...).Signed()
	part, fresh := net.SignStatement(net.Keys[0], at(1, 0, chain.Part), chain.Hash{1}), net.SignStatement(net.Keys[0], at(1, 0, chain.Seal), chain.Hash{2})
	again := net.SignStatement(net.Keys[0], at(1, 1, chain.Seal), chain.SealDigest(h, polka))
	for name, c := range map[string]struct {
		frame []byte
		want  wire.Message
	}{
		"a part":              {olderFrame(wire.KindPart, part.Append(nil), h.Blobs[0].Append(nil)), &wire.Votes{Votes: []chain.Statement{part}}},
		"a seal with posts":   {olderFrame(wire.KindSeal, fresh.Append(nil), h.Append(nil), nil, post.Append(nil)), &wire.Votes{Votes: []chain.Statement{fresh}}},
		"a seal with a polka": {olderFrame(wire.KindSeal, again.Append(nil), h.Append(nil), polka.Append(nil)), &wire.Seal{Statement: again, Header: h, Polka: polka}},
	} {
		log := &memoryLog{}
		must(open(log).Vote(at(1, 0, chain.Open), chain.Hash{}))
		kind := log.frames[0][0] // that of any message
		log.frames = [][]byte{append(binary.BigEndian.AppendUint32([]byte{kind}, uint32(len(c.frame))), c.frame...)}
		if s := open(log); !reflect.DeepEqual(s.Signed(1), []wire.Message{c.want}) || s.Allows(wire.Statements(c.want)[0].Position) {
			t.Errorf("%s: it would send %+v, or sign again", name, s.Signed(1))
		}
	}
}
