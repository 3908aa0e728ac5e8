package sim

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/known"
	"github.com/barge-chain/barge/internal/protocol/replica"
	"github.com/barge-chain/barge/internal/storage/store"
)

// spoil flips a bit in each copy that some nodes have of some bytes.
func (w *world) spoil(data []byte, nodes ...*node) {
	for _, n := range nodes {
		n.rotted, n.suspectBelow = true, math.MaxUint64
		isFound := false
		walk(n.disk, segmentDir, func(_ string, files []string) {
			for _, name := range files {
				if file := readFile(n.disk, name); bytes.Contains(file, data) {
					spoilt := slices.Clone(data)
					spoilt[0] ^= 1
					writeFile(n.disk, name, bytes.ReplaceAll(file, data, spoilt))
					isFound = true
				}
			}
		})
		if !isFound {
			w.fail("no segment of %s has the blob", n)
		}
	}
}

// staysFilling runs for a while, and fails if a node is live at any time.
func (w *world) staysFilling(d time.Duration, nodes ...*node) {
	for end := w.now + d; w.now < end && !w.isOver(); w.run(100 * time.Millisecond) {
		for _, n := range nodes {
			if n.isIn(replica.Live) {
				w.fail("%s is live, with %+v", n, n.process.replica.Wholeness())
			}
		}
	}
	w.awaitState(10*time.Second, replica.Filling, nodes...)
}

func (w *world) awaitWhole(limit time.Duration, lost uint64, nodes ...*node) {
	w.await(limit, func() error {
		return unless(!slices.ContainsFunc(nodes, func(n *node) bool {
			return !n.isIn(replica.Live) || n.process.replica.Wholeness().Lost != lost
		}), "some node is not live, or counts other blocks as lost")
	})
}

// blockOf returns blobs that make a block of one row, or one that is fetched by rows.
func (w *world) blockOf(isLarge bool) (blobs []chain.Blob) {
	count, size := 2, 64
	if isLarge {
		count, size = 18, chain.MaxBlobSize
	}
	for range count {
		blobs = append(blobs, chaintest.Blob(w.fate.bytes(size)))
	}
	return blobs
}

func forBlocksOfBothSizes(t *testing.T, script func(w *world, blobs []chain.Blob, height uint64)) {
	for name, isLarge := range map[string]bool{"small": false, "large": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := plain(1, 4, 1)
			s.version, s.maxBlobs, s.codec, s.retention = chain.CurrentVersion, 18, false, time.Hour
			stage(t, s, func(w *world) {
				w.clients.quiet = true
				w.awaitState(20*time.Second, replica.Live, w.nodes...)
				blobs := w.blockOf(isLarge)
				height := w.save(w.nodes[0], blobs...)[0].Height
				w.await(10*time.Minute, func() error { return unless(w.witness.height > height+140, "the chain stands still") })
				script(w, blobs, height)
			}, "base taken")
		})
	}
}

func TestANewNodeIsNotLiveWhileTheOnlySoundCopyOfABlobIsAway(t *testing.T) {
	forBlocksOfBothSizes(t, func(w *world, blobs []chain.Blob, height uint64) {
		keeper, joiner := w.nodes[3], w.nodes[4]
		w.spoil(blobs[1].Bytes(), w.nodes[:3]...)
		keeper.process.kill(3 * time.Minute)
		joiner.rotted = true // It gets the damage with the block.
		w.loseStores(joiner)
		w.run(time.Second)
		w.staysFilling(time.Minute, joiner)
		if _, err := joiner.process.store.Blob(height, 0); err != nil {
			w.fail("it has not got the sound part of the block: %v", err)
		}
		joiner.process.kill(time.Second)
		w.staysFilling(time.Minute, w.nodes[0], joiner)
		w.awaitWhole(3*time.Minute, 0, w.nodes...)
		if _, err := joiner.process.store.Blobs(height); err != nil {
			w.fail("it is live without the block: %v", err)
		}
	})
}

func TestABlockThatEveryNodeLacksIsLostAndKeepsNoneOutOfService(t *testing.T) {
	forBlocksOfBothSizes(t, func(w *world, blobs []chain.Blob, height uint64) {
		for _, b := range blobs {
			w.spoil(b.Bytes(), w.nodes...)
		}
		w.loseStores(w.nodes[3:]...) // Each of the two owes the block, and neither ever gets any of it.
		w.awaitWhole(2*time.Minute, 1, w.nodes...)
		w.nodes[1].process.kill(time.Hour)
		w.nodes[4].process.kill(time.Second)
		w.run(2 * time.Second)
		w.awaitWhole(20*time.Second, 1, w.nodes[4])

		if _, err := w.nodes[0].process.store.PutSome(height, nil, blobs); err != nil { // as when they are posted again
			w.fail("the blobs cannot be put back: %v", err)
		}
		w.awaitWhole(2*time.Minute, 0, w.nodes[0], w.nodes[2], w.nodes[3], w.nodes[4])
	})
}

func TestALongRunOfLostBlocksIsSoonKnownToBeLost(t *testing.T) {
	t.Parallel()
	s := plain(1, 4, 0)
	s.retention = time.Hour
	stage(t, s, func(w *world) {
		w.clients.quiet = true
		w.awaitState(20*time.Second, replica.Live, w.nodes...)
		var blobs []chain.Blob
		for range 200 {
			blobs = append(blobs, chaintest.Blob(w.fate.bytes(32)))
			w.save(w.nodes[0], blobs[len(blobs)-1])
		}
		w.run(5 * time.Second)
		for _, b := range blobs {
			w.spoil(b.Bytes(), w.nodes...)
		}
		w.loseStores(w.nodes[3])
		w.awaitWhole(2*time.Minute, 200, w.nodes[3])
	}, "base taken")
}

func TestACharterCountsNoNewcomerThatAwaitsARepair(t *testing.T) {
	t.Parallel()
	s := plain(1, 4, 1)
	s.version, s.retention, s.reforms = chain.CurrentVersion, time.Hour, []string{"one replaced"}
	stage(t, s, func(w *world) {
		keeper, newcomer, blobs := w.nodes[3], w.nodes[4], w.blockOf(false)
		w.clients.quiet = true
		w.awaitState(20*time.Second, replica.Live, w.nodes...)
		height := w.save(w.nodes[0], blobs...)[0].Height
		w.run(5 * time.Second)
		w.assembly.convene(s.reforms[0])
		w.spoil(blobs[0].Bytes(), w.nodes[0], w.nodes[1], w.nodes[2], newcomer)
		keeper.process.kill(2 * time.Minute)
		w.clients.read(newcomer.process, height)
		if w.run(100 * time.Second); w.chain.NewestCharter().Number > 0 {
			w.fail("the charter is announced, and the newcomer has %+v", newcomer.process.replica.Wholeness())
		}
		w.await(3*time.Minute, func() error { return unless(w.chain.NewestCharter().Number > 0, "no charter is announced") })
	})
}

// checkWhole reads every unexpired block of a node that says that it is whole. Only what it reports as lost may fail, and what no probe or read can have shown it yet.
func (w *world) checkWhole(p *process) {
	p.store.HeedColdLosses() // So does the API, before it answers.
	if p.replica.Status().State != replica.Live {
		return
	}
	w.coverage["whole, and read"]++
	bounds := p.store.Bounds()
	for height := bounds.Earliest; height <= bounds.Tip.Height; height++ {
		_, err := asClient(p, func() ([]chain.Blob, error) { return p.store.Blobs(height) })
		recorded := p.store.Damage().Within(store.Span{Low: height, High: height})
		switch {
		case err == nil, len(recorded) > 0 && recorded[0].IsLost:
		case errors.Is(err, store.ErrDamaged) && p.isSpoilt && len(recorded) == 0:
		case errors.Is(err, store.ErrOffline) && p.cold.troubled:
			return // The failed read may have changed its state.
		default:
			w.fail("%s is live with %+v, but %v", p.node, p.replica.Wholeness(), err)
		}
	}
}

func TestSeedsInWhichEveryLiveNodeIsRead(t *testing.T) {
	count := *seedCount / 10
	ranges := []uint64{joinSeeds, joinSeeds + coldSeeds, coldSeeds, joinSeeds + currentSeeds, currentSeeds}
	s := playRuns(t, count, func(i uint64) (string, Result) {
		seed := ranges[i%uint64(len(ranges))] + *firstSeed + i
		s := draw(seed)
		s.drawRecords()
		s.drawColdFolders()
		return fmt.Sprint("seed ", seed), play(s, nil, func(w *world) {
			wasLive := map[*process]bool{}
			w.every(newDice(seed, 76), w.interval/4, func() bool { // A node is read each time that it has become live.
				for _, n := range w.running() {
					if p := n.process; n.liar == nil && p.replica != nil {
						if !wasLive[p] {
							w.checkWhole(p)
						}
						wasLive[p] = n.isIn(replica.Live)
					}
				}
				return true
			})
			w.stormAndCalm()
		})
	})
	mustReach(t, s, "whole, and read")
}

func TestALoneArchiveWaitsForAStoppedValidatorOnlyUntilItsBlockHasExpired(t *testing.T) {
	t.Parallel()
	s := plain(1, 4, 1)
	s.archives, s.retention = 1, time.Minute
	stage(t, s, func(w *world) {
		archive, blobs := w.nodes[4], w.blockOf(false)
		w.clients.quiet = true
		w.awaitState(20*time.Second, replica.Live, w.nodes...)
		height := w.save(archive, blobs...)[0].Height
		w.run(2 * time.Second)
		w.nodes[3].process.kill(time.Hour)
		w.spoil(blobs[0].Bytes(), w.nodes[0], w.nodes[1], w.nodes[2], archive)
		w.clients.read(archive.process, height)
		w.run(time.Second)
		w.staysFilling(45*time.Second, archive)
		w.awaitWhole(2*time.Minute, 1, archive)
	})
}

func TestANodeWithAnOldStorePassesABlockThatHasALostBlob(t *testing.T) {
	t.Parallel()
	bug, s := known.Open(t, 13251, "it stands still"), plain(1, 4, 1)
	stage(t, s, func(w *world) {
		late, blobs := w.nodes[4], w.blockOf(false)
		w.clients.quiet = true
		w.awaitState(20*time.Second, replica.Live, w.nodes...)
		late.process.kill(150 * time.Second)
		height := w.save(w.nodes[0], blobs...)[0].Height
		w.run(2 * time.Second)
		w.spoil(blobs[0].Bytes(), w.nodes[:4]...)
		if w.run(4 * time.Minute); late.tip() <= height {
			bug.Errorf("it stands still at block %d of %d", late.tip(), w.witness.height)
		}
	})
}
