package sim

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
)

var clutterSeeds = flag.Uint64("clutter", 24, "how many seeds TestPostsThatNoBlockCanTakeHarmNoOthers runs, beginning with -from")

// Clients post manifests that are false or lack a piece, and more than the chain carries. A liar may hurry every height, and the validators may halve or double.
// There are no other faults, so every payload within its share is owed a prompt receipt.
func TestPostsThatNoBlockCanTakeHarmNoOthers(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	for i := range *clutterSeeds {
		seed := *firstSeed + i
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			stage(t, drawClutter(seed), playClutter, "payload within its share")
		})
	}
}

func drawClutter(seed uint64) scenario {
	d, s := newDice(seed, 53), plain(seed, 4, 2)
	switch seed % 6 {
	case 0:
		s = plain(seed, 8, 1)
		s.reforms = []string{"halved"}
	case 3:
		s = plain(seed, 4, 5)
		s.reforms = []string{"doubled"}
	}
	s.pace, s.maxBlobs, s.shares = oneOf(d, chain.Eager, chain.Eager, chain.Eager, chain.Steady), oneOf(d, 2, 3, 6, 6), true
	s.latency = oneOf[time.Duration](d, 2, 2, 20, 60) * time.Millisecond
	if d.chance(0.4) {
		s.liars[0] = []string{}
	}
	return s
}

// clutter is a crowd that posts manifests too.
type clutter struct{ *crowd }

func playClutter(w *world) {
	w.clients.quiet = true
	w.run(3 * time.Second)
	c, old := clutter{newCrowd(w, time.Hour)}, w.charter()
	if len(w.reforms) > 0 {
		w.assembly.convene(w.reforms[0])
		w.until("a charter is announced", func() bool { return old.Successor() != nil })
		c.fillABlock()
		w.awaitHeight(old.Successor().From - 10)
	}
	first := w.witness.height
	c.until = w.now + 30*w.interval
	c.start()
	w.run(c.until - w.now)
	w.await(recovery, func() error { return unless(c.waiting == 0, "a payload within its share has no receipt") })
	c.judgeBlocks(first)
	if len(w.reforms) > 0 && !w.isOver() {
		w.awaitHeight(old.Successor().From + 1)
		c.fillABlock()
	}
}

// fillABlock makes the largest frames. The run fails if one exceeds the limits of the wire.
func (c clutter) fillABlock() {
	w := c.world
	p := &post{namespace: "full", blobs: w.clients.randomBlobs(w.maxBlobs, chain.MaxBlobSize)}
	w.clients.send(p)
	w.until("a full block is saved", func() bool { return p.saved })
}

func (c clutter) start() {
	w := c.world
	if c.chance(0.6) {
		c.repeat(1.5, func() { c.postInNewName(c.entry()) })
	}
	if c.chance(0.3) {
		c.repeat(1, func() { c.postGreedily(c.entry()) })
	}
	if c.chance(0.8) {
		c.repeat(1.5, c.postIncomplete)
	}
	if c.chance(0.6) {
		c.repeat(0.25, c.postFalse)
	}
	for _, l := range w.plot.liars {
		w.every(c.dice, 20*time.Millisecond, func() bool {
			if height := w.witness.height + 1; l.node.up() {
				l.broadcast(&wire.Hurry{Height: height})
			}
			return w.now < c.until
		})
	}
	for at := 5 * w.interval; w.now+at < c.until; at += 8 * w.interval / time.Duration(w.maxBlobs) { // That is three quarters of its share.
		w.after(at, c.postWithinShare)
	}
}

func (c clutter) payload() chain.Payload {
	return chain.MaskPayload(c.world.clients.randomBlobs(1, 100))
}

func (c clutter) postIncomplete() {
	payload := c.payload()
	c.world.clients.sendOnce(c.entry(), c.newName(), payload.ManifestIn(c.newName()).Blob(), func(err error) {
		if err == nil {
			c.world.fail("a manifest without its piece has a receipt")
		}
	})
}

// postFalse posts a piece, and a manifest that is wrong about its size. A node that has saved the first must refuse the second.
func (c clutter) postFalse() {
	w, payload, entry, isAnswered := c.world, c.payload(), c.entry(), false
	m := payload.ManifestIn(greedyNamespace)
	m.Size++
	c.postAs(greedyWriter, entry, greedyNamespace, m.Blob(), func(err error) {
		if isAnswered = true; err == nil {
			w.fail("a manifest with a wrong size has a receipt")
		}
	})
	c.postAs(greedyWriter, entry, greedyNamespace, payload.Pieces[0], func(err error) {
		w.after(w.interval, func() {
			if err == nil && !isAnswered {
				w.fail("%s has saved a piece, and keeps a false manifest of it waiting", entry)
			}
		})
	})
}

// postWithinShare posts a piece and its manifest, perhaps at two nodes. Each may be passed over by three blocks, from 2 s after it could first be taken.
func (c clutter) postWithinShare() {
	w, payload, entry, began := c.world, c.payload(), c.entry(), c.world.now
	for _, blob := range []chain.Blob{payload.Pieces[0], payload.ManifestIn(modestNamespace).Blob()} {
		c.waiting++
		c.postAs(modestWriter, entry, modestNamespace, blob, func(err error) {
			c.waiting--
			if took := w.now - began; err != nil || took > 2*(2*time.Second+3*w.interval) {
				w.fail("a payload within its share was answered by %s after %s, with the error %v", entry, took, err)
			}
			w.coverage["payload within its share"]++
		})
		entry = oneOf(c.dice, entry, entry, c.entry())
	}
}

func (c clutter) postAs(writer chain.PrivateKey, n *node, ns chain.Namespace, blob chain.Blob, done func(error)) {
	w, p, blobs := c.world, n.process, []chain.Blob{blob}
	tip, _ := w.witness.anchor(w.witness.height)
	signed := must(w.chain.VerifyPost(w.chain.SignPost(writer, nil, pool.Refs(ns, blobs), tip.Elapsed)))
	p.do(func() {
		p.replica.Submit(pool.SignedRequest(signed, blobs), func(_ []chain.Receipt, err error) { done(err) })
	})
}

// judgeBlocks looks at those above a height. Two empty ones may follow each that has a post, and each half of an interval may have three more.
func (c clutter) judgeBlocks(after uint64) {
	type pick struct {
		proposer *node
		ref      chain.BlobRef
	}
	w, skipped, empty, used := c.world, map[pick]bool{}, 0, 0
	for height := after + 1; height <= w.witness.height; height++ {
		h := w.witness.headers[height]
		for _, ref := range h.Skipped {
			p := pick{w.member(height, h.Proposer), ref}
			if skipped[p] {
				w.fail("%s has had blob %s skipped again, in block %d", p.proposer, short(ref.Commitment), height)
				return
			}
			skipped[p] = true
		}
		if len(h.Blobs) == 0 {
			empty++
		} else {
			used++
		}
		if took := h.Time.Sub(w.witness.headers[after].Time); empty > 2*used+3*int(1+2*took/w.interval) {
			w.fail("%s brought %d empty blocks, and %d with posts", took, empty, used)
			return
		}
	}
}
