package mesh

import (
	"bytes"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
)

func TestAPostThatNoBlockCanTakeSpinsOutNoEmptyBlocks(t *testing.T) {
	w := newMesh(t, chaintest.New(4, func(p *chain.Params) { p.Pace = chain.Eager }))
	w.start(0, 1, 2, 3)
	w.connect(0, 1, 2, 3)
	w.await("some blocks", func() bool { return w.tip(0) >= 5 })
	manifest := chain.MaskPayload([]chain.Blob{chaintest.Blob([]byte("never posted"))}).ManifestIn("demo").Blob()
	for _, n := range w.machines {
		n.Post("demo", []chain.Blob{manifest}, func([]chain.Receipt, error) {})
		n.wake = w.now
	}
	before := w.tip(0)
	if w.run(5 * time.Second); w.tip(0) > before+15 {
		t.Errorf("%d empty blocks were made in five intervals", w.tip(0)-before)
	}
}

func TestALargeBatchIsSavedAfterSomeLateBlocks(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	w := newMesh(t, chaintest.New(1, func(p *chain.Params) { p.MaxBlobs, p.BlockBytes = 4096, 64<<20 }))
	w.start(0)
	for height := range uint64(24) {
		w.await("the next block", func() bool { return w.tip(0) > height })
		w.now = w.now.Add(2300 * time.Millisecond) // The validator is paused.
	}
	var batch []chain.Blob
	for i := range 400 {
		batch = append(batch, chaintest.Blob(bytes.Repeat([]byte{byte(i), byte(i >> 8)}, chain.MaxBlobSize/2)))
	}
	isSaved := false
	w.machines[0].Post("demo", batch, func(_ []chain.Receipt, err error) {
		w.must(err)
		isSaved = true
	})
	if !w.until(20*time.Second, func() bool { return isSaved }) {
		t.Errorf("a batch of 50 MiB is not saved on an idle chain, by height %d", w.tip(0))
	}
}
