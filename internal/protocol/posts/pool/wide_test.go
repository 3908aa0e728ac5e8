package pool_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
	"github.com/barge-chain/barge/internal/protocol/posts/poststest"
)

// newHarbor returns a pool on a chain of 4,096 blobs and 64 MiB, on which some names have 100 full blobs a second each.
func newHarbor(registered ...chain.Namespace) (*pool.Pool, *poststest.World) {
	n := chaintest.New(4, func(p *chain.Params) {
		p.Pace, p.MaxBlobs, p.BlockBytes = chain.Eager, 4096, 64<<20
		for _, name := range registered {
			p.FirstRegistry = p.FirstRegistry.With(chain.Registration{Name: name, Share: 100 * chain.BlobPerSecond, Writers: []chain.PublicKey{p.Validators[0].Key}})
		}
	})
	w := poststest.New(n)
	return pool.New(n.Charter, w.Key.Public()), w
}

func TestAPoolsMemoryIsLimitedInBytesAndAFloodLeavesOthersTheirPart(t *testing.T) {
	p, w := newHarbor("flood", "other-flood", "rollup")
	w.Wait(4 * time.Minute) // The ledgers have tokens for gigabytes.
	var blobs []chain.Blob
	for i := range 64 {
		blobs = append(blobs, chaintest.Blob(fmt.Appendf(make([]byte, chain.MaxBlobSize-2), "%02d", i)))
	}
	client := pool.Client(0)
	fill := func(ns chain.Namespace) (mib int) {
		for ; ; mib += 8 {
			client++
			if p.Submit(w, client, ns, append(blobs[:64:64], w.NewBlobs(1)...)); p.Answers() != nil {
				return mib
			}
		}
	}
	flood, other, rollup, newcomer := fill("flood"), fill("other-flood"), fill("rollup"), fill("newcomer")
	if flood < 200 || rollup < 25 || flood+other+rollup+newcomer > 448 {
		t.Errorf("they have %d, %d, %d and %d MiB", flood, other, rollup, newcomer)
	}
}

func TestWaitingManifestsTakeNeitherRoomNorPlacesFromPieces(t *testing.T) {
	n := newNode(t)
	var err error
	for client := pool.Client(1000); err == nil; client++ {
		n.Submit(n, client, "a", []chain.Blob{chain.MaskPayload(n.NewBlobs(1)).ManifestIn("a").Blob()})
		for _, answer := range n.Answers() {
			err = answer.Err
		}
	}
	n.Wait(time.Second)
	n.post("a", blobs...)
	if foremost := n.Foremost(n, 1); !errors.Is(err, pool.ErrOverloaded) || len(foremost) != 1+net.MaxBlobs || foremost[0].Refs[0].Manifest {
		t.Errorf("the manifests ended with %v, and %d posts are foremost", err, len(foremost))
	}
}

// BenchmarkABacklog takes on 300 small posts beside a backlog, ranks them all, and commits those 300.
func BenchmarkABacklog(b *testing.B) {
	for _, backlog := range []int{0, 1000, 10000} {
		b.Run(fmt.Sprint(backlog), func(b *testing.B) {
			p, w := newHarbor()
			client := pool.Client(0)
			post := func(count int) (refs []chain.BlobRef) {
				b.StopTimer()
				blobs, signed := w.NewBlobs(count), make([]chain.VerifiedPost, count)
				for i, blob := range blobs {
					refs = append(refs, blob.Ref(chain.Namespace(fmt.Sprint("app-", i%200))))
					signed[i] = w.Signed(w.Key, 0, refs[i:i+1])
				}
				b.StartTimer()
				for i := range blobs {
					client++
					p.SubmitSigned(w, client, signed[i], blobs[i:i+1])
				}
				return refs
			}
			post(backlog)
			for b.Loop() {
				refs := post(300)
				p.Foremost(w, 2)
				p.Commit(w, w.Header(refs...))
				p.Answers()
			}
		})
	}
}
