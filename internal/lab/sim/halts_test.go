package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
)

func TestFullBlocksPassWhileTheValidatorsHalveOrDouble(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	for reform, validators := range map[string]int{"halved": 8, "doubled": 4} {
		t.Run(reform, func(t *testing.T) {
			s := plain(1, validators, 8-validators)
			s.codec, s.reforms = true, []string{reform}
			stage(t, s, func(w *world) {
				c := w.clients
				c.quiet = true
				fillABlock := func() {
					p := &post{namespace: "full"}
					for range w.maxBlobs {
						p.blobs = append(p.blobs, chaintest.Blob(c.bytes(chain.MaxBlobSize)))
					}
					c.sendTo(w.nodes[0], p)
					w.until("the batch is saved", func() bool { return p.saved })
				}
				w.run(3 * time.Second)
				old := w.charter()
				w.assembly.convene(reform)
				w.until("a charter is announced", func() bool { return old.Successor() != nil })
				fillABlock()
				w.awaitHeight(old.Successor().From + 1)
				fillABlock()
			})
		})
	}
}

// The manifests come before their pieces, so that the proposers have their offers when they can first tell that those are false.
func TestManifestsWithAWrongSizeTakeNoSlot(t *testing.T) {
	t.Parallel()
	stage(t, plain(1, 4, 1), func(w *world) {
		c, entry, refused := w.clients, w.nodes[4], 0
		c.quiet = true
		w.run(3 * time.Second)
		pieces := &post{namespace: "clumsy"}
		for range w.maxBlobs {
			payload := chain.MaskPayload([]chain.Blob{chaintest.Blob(c.bytes(100))})
			m := payload.ManifestIn(pieces.namespace)
			m.Size++
			pieces.blobs = append(pieces.blobs, payload.Pieces...)
			entry.process.do(func() {
				entry.process.replica.Post(pieces.namespace, []chain.Blob{m.Blob()}, func(_ []chain.Receipt, err error) {
					if errors.Is(err, chain.ErrFalseManifest) {
						refused++
					}
				})
			})
		}
		w.run(5 * time.Second)
		c.sendTo(entry, pieces)
		w.until("the pieces are saved", func() bool { return pieces.saved })
		other := &post{namespace: "other", blobs: c.randomBlobs(1, 100)}
		c.sendTo(w.nodes[1], other)
		if w.run(3 * w.interval); !other.saved || refused != w.maxBlobs {
			t.Errorf("another's post is saved: %t; %d manifests are refused", other.saved, refused)
		}
		for height := uint64(1); height <= w.witness.height; height++ {
			h := w.witness.headers[height]
			if _, named := chain.SizeOfRows(h.Rows); named > len(h.Blobs) {
				t.Errorf("block %d skips %d blobs", height, named-len(h.Blobs))
			}
		}
	})
}
