package api_test

import (
	"context"
	"crypto/rand"
	"io"
	"log/slog"
	mathrand "math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/node/api"
	"github.com/barge-chain/barge/internal/storage/store"
)

// BenchmarkReads compares reads of full blobs by hash with http.FileServer on
// the same bytes, over loopback, with the client in the same process.
func BenchmarkReads(b *testing.B) {
	n := chaintest.New(4, func(p *chain.Params) { p.Time = chain.TimeOf(time.Now()) })
	files := b.TempDir()
	s := must(store.Open(vfs.Default, b.TempDir(), n.Genesis, store.Options{}))
	defer s.Close()
	var names []string
	for range 100 {
		blobs := make([]chain.Blob, n.MaxBlobs)
		for i := range blobs {
			data := full(0)
			rand.Read(data)
			blobs[i] = chaintest.Blob(data)
			names = append(names, blobs[i].Commitment().String())
			must(0, os.WriteFile(filepath.Join(files, blobs[i].Commitment().String()), data, 0o600))
		}
		must(0, s.Commit(n.Block(s.Bounds().Tip, "a", blobs...)))
	}

	ctx, stop := context.WithCancel(b.Context())
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	var serving sync.WaitGroup
	serving.Go(func() { // A read of what the store holds never needs the backend.
		must(0, api.Serve(ctx, listener, api.Config{Genesis: n.Genesis, Store: s, Backend: onlyAClock{}, Logger: slog.Default()}))
	})
	defer serving.Wait()
	defer stop()
	fileServer := httptest.NewServer(http.FileServer(http.Dir(files)))
	defer fileServer.Close()

	b.Run("barge", func(b *testing.B) { readAtRandom(b, "http://"+listener.Addr().String()+"/v1/blobs/", names) })
	b.Run("FileServer", func(b *testing.B) { readAtRandom(b, fileServer.URL+"/", names) })
}

func readAtRandom(b *testing.B, prefix string, names []string) {
	client := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 1000}}
	defer client.CloseIdleConnections()
	b.SetBytes(chain.MaxBlobSize)
	b.SetParallelism(4)
	b.RunParallel(func(pb *testing.PB) {
		for buf := full(0); pb.Next(); {
			resp := must(client.Get(prefix + names[mathrand.N(len(names))]))
			must(io.ReadFull(resp.Body, buf))
			resp.Body.Close()
		}
	})
}
