package signer

import (
	"bytes"
	"compress/flate"
	"io"

	"google.golang.org/protobuf/proto"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire/pb"
)

// olderStream reads a part or a fresh seal that a release through b930fe78 has recorded. Those named single blobs and
// carried posts, so they cannot be sent again. Their statements still say how far the validator has signed.
func olderStream(frame []byte) (s chain.Statement, ok bool) {
	var f pb.Frame
	if proto.Unmarshal(frame, &f) != nil {
		return s, false
	}
	var statement []byte
	if part := f.GetPart(); part != nil && part.Row == nil {
		statement = part.Statement
	} else if h, err := chain.DecodeBrief(f.GetSeal().GetHeader()); err == nil && h.Version == 0 {
		if c, err := chain.DecodeCertificate(f.GetSeal().Certificate); err != nil || c.Step != chain.Prevote {
			statement = f.GetSeal().Statement
		}
	}
	s, err := chain.DecodeStatement(statement)
	return s, err == nil
}

// inflate undoes DEFLATE for a frame that begins with its mark, and returns any other as it is. Only earlier builds wrote those.
func inflate(frame []byte) ([]byte, error) {
	const mark, largestFactor = 0x80, 8
	deflated, ok := bytes.CutPrefix(frame, []byte{mark})
	if !ok {
		return frame, nil
	}
	most := largestFactor * len(frame)
	frame, err := io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(deflated)), int64(most+1)))
	if err != nil || len(frame) > most {
		return nil, errEntry
	}
	return frame, nil
}
