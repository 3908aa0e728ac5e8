package client_test

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/known"
)

// oldChain is a node with 4,000 blocks, which takes 100 ms for a page of 128 headers.
type oldChain struct {
	*chaintest.Network
	headers   []*chain.Header // by height
	firstBlob chain.Blob
	fetched   atomic.Int32
}

func newOldChain(version chain.Version, firstBlob string) *oldChain {
	c := &oldChain{Network: chaintest.New(1), firstBlob: chaintest.Blob([]byte(firstBlob))}
	c.headers = []*chain.Header{nil, chaintest.InVersion(version, c.Header(c.Anchor(), "a", c.firstBlob))}
	for len(c.headers) <= 4000 {
		c.headers = append(c.headers, chaintest.InVersion(version, c.Header(c.headers[len(c.headers)-1].Anchor(), "")))
	}
	return c
}

func (c *oldChain) RoundTrip(r *http.Request) (*http.Response, error) {
	var at uint64
	if _, err := fmt.Sscanf(r.URL.Path, "/v1/blocks/%d/headers", &at); err != nil {
		return reply(r, http.StatusOK, string(must(json.Marshal(client.NewBlock(c.Genesis, c.Commit(c.headers[1], c.firstBlob).Proof())))))
	} else if err := sleep(r.Context(), 100*time.Millisecond); err != nil {
		return nil, err
	}
	var page []byte
	from, _ := strconv.ParseUint(r.URL.Query().Get("from"), 10, 64)
	for i := 0; i < 128 && at >= max(from, 2); i++ {
		brief := c.headers[at].Brief()
		page = brief.Append(binary.BigEndian.AppendUint32(page, uint32(len(brief.Append(nil)))))
		if at--; from == 0 {
			at = brief.Toward(1).Height
		}
		c.fetched.Add(1)
	}
	return reply(r, http.StatusOK, string(page))
}

// readBlock1 has a new client do that, after an order that keeps the last block. It returns how many headers that took.
func (c *oldChain) readBlock1(t *testing.T, checkpoint string, timeout time.Duration) (fetched int32, err error) {
	synctest.Test(t, func(t *testing.T) {
		reader := must(client.New(client.Config{Genesis: c.Genesis.Copy(), Checkpoint: checkpoint, Nodes: []string{"http://a"}, AllowStale: true, HTTP: &http.Client{Transport: c}}))
		last := c.headers[len(c.headers)-1]
		reader.Genesis().Obey(chain.Order{Era: 1, Height: last.Height, Hash: last.Hash()})
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		_, err = reader.Block(ctx, 1)
	})
	return c.fetched.Swap(0), err
}

func TestAfterAnOrderAnOldBlockTakesFewHeaders(t *testing.T) {
	bug := known.Open(t, 7102, "version 0")
	for version := range chain.Version(2) {
		if fetched := must(newOldChain(version, "x").readBlock1(t, "", time.Minute)); fetched > 2*chain.NearStride {
			bug.Errorf("it takes %d headers of version %d", fetched, version)
		}
	}
}

func TestHeadersOfVersion0AreNotFetchedOnePageAtATime(t *testing.T) {
	if _, err := newOldChain(0, "x").readBlock1(t, "", 2*time.Second); err != nil {
		t.Error(err)
	}
}

func TestALaterRunDoesNotFetchTheHeadersOfVersion0Again(t *testing.T) {
	c, file := newOldChain(0, "x"), filepath.Join(t.TempDir(), "checkpoint")
	if _, err := c.readBlock1(t, file, 550*time.Millisecond); err == nil {
		t.Fatal("the first run was to end halfway")
	}
	for i, most := range []int32{2000, 1200} {
		if fetched := must(c.readBlock1(t, file, time.Minute)); fetched > most {
			t.Fatalf("run %d fetches %d", i+2, fetched)
		}
	}

	kept := must(os.ReadFile(file + ".ancestors"))
	kept[len(kept)-40]++
	must(0, os.WriteFile(file+".ancestors", kept, 0o600))
	if _, err := c.readBlock1(t, file, time.Minute); err != nil {
		t.Errorf("with a damaged file: %v", err)
	}
}

func TestNoStretchOfAnotherBranchProvesABlock(t *testing.T) {
	lost, file := newOldChain(0, "lost"), filepath.Join(t.TempDir(), "checkpoint")
	must(lost.readBlock1(t, file, time.Minute))
	for _, seam := range []int{2049, 2000} { // between two stretches, and inside one
		copy(lost.headers[seam:], newOldChain(0, "kept").headers[seam:])
		if _, err := lost.readBlock1(t, file, 3*time.Second); err == nil {
			t.Errorf("it believes a branch that is joined on at %d", seam)
		}
	}
}
