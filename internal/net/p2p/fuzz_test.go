package p2p

import (
	"bytes"
	"net"
	"slices"
	"testing"

	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
)

// replay is a connection that delivers some bytes, and ends.
type replay struct {
	net.Conn
	rest *bytes.Reader
}

func replaying(stream []byte) link {
	return link{Conn: replay{rest: bytes.NewReader(stream)}, socket: &socket{}}
}

func (r replay) Read(p []byte) (int, error) { return r.rest.Read(p) }

func FuzzChunks(f *testing.F) {
	recall, blob := wire.Encode(&wire.RecoveryRequest{}), wire.Encode(&wire.Blob{Blob: chaintest.Blob([]byte("more than the start of a frame"))})
	f.Add(slices.Concat(chunk(bulk, blob[:frameStart]), chunk(urgent, recall), chunk(urgent, nil), chunk(bulk, blob[frameStart:])))
	f.Add(chunk(bulk, wire.Encode(fullPost)[:100]))
	n := start(f, validator(0))
	free := n.largeFrames.free
	f.Fuzz(func(t *testing.T, stream []byte) {
		stream = stream[:min(len(stream), 2<<10)] // More could fill the inbox, and the reader would wait.
		// A frame that is only announced takes its memory, but each lane has one at most.
		chaintest.CapAllocation(t, 3<<20, func() {
			_, _ = readGreeting(replaying(stream))
			s := n.newSession(replaying(stream), wire.Greeting{}, true)
			defer s.close()
			_ = newReader(s).run()
			for _, more := n.Next(); more; _, more = n.Next() {
			}
		})
		if n.largeFrames.free != free {
			t.Fatal("memory for large frames was not given back")
		}
	})
}
