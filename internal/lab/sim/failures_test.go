package sim

import (
	"errors"
	"fmt"
	"io"
	"os"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/lab/audit"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/replica"
)

// These are the three failures that show only at scale.

// stage plays a script, which must break no promise and reach some paths.
func stage(t *testing.T, s scenario, script func(*world), reach ...string) Result {
	t.Helper()
	var trace io.Writer
	if *traced {
		trace = os.Stdout
	}
	result := play(s, trace, script)
	if result.Err != nil {
		t.Fatalf("seed %d: %v", s.seed, result.Err)
	}
	for _, kind := range reach {
		if result.Coverage[kind] == 0 {
			t.Fatalf("seed %d never reached %q", s.seed, kind)
		}
	}
	return result
}

// until runs until a condition holds, and fails if it never does.
func (w *world) until(what string, holds func() bool) {
	for deadline := w.now + 10*time.Minute; !holds(); {
		if len(w.failures) > 0 || !w.step(deadline) {
			panic("gave up waiting until " + what + "\n" + w.statuses())
		}
	}
}

// puppets stands in for validators, to feed one real follower.
type puppets struct {
	*world
	follower *process
	upstream chain.PublicKey
	peak     int // of the follower's stream buffers
}

func newPuppets(w *world) *puppets {
	for _, n := range w.validators() {
		n.process = newProcess(n, n.disk)
		n.process.dead = true
	}
	w.clients.quiet = true
	f := w.nodes[len(w.powers)]
	f.contacts = f.contacts[:1]
	w.until("the follower is up", f.up)
	p := &puppets{world: w, follower: f.process, upstream: f.contacts[0].Key}
	p.follower.replica.Connected(f.contacts[0])
	p.feed(&wire.Heartbeat{})
	p.feed(&wire.FollowReply{Accepted: true})
	return p
}

func (p *puppets) feed(m wire.Message) {
	p.follower.replica.Receive(p.upstream, m)
	p.follower.advance()
	p.peak = max(p.peak, p.follower.replica.Status().StreamBytes)
}

// supply shows the follower a row of one slice, and sends it, asked or not.
func (p *puppets) supply(row *chain.Row) {
	p.feed(&wire.Has{Rows: []wire.Held{{Row: row.Ref(), Slices: 1}}})
	p.feed(&wire.Slice{Row: row.Ref(), Table: row.Table(), Blobs: row.Blobs()})
}

// stream opens a round's stream and sends some parts, with their bytes.
func (p *puppets) stream(height uint64, round int, blobs []chain.Blob) (proposer int) {
	proposer = p.witness.order(height).Proposer(round)
	at, key := chain.Position{Height: height, Round: round, Step: chain.Open}, p.chain.Keys[proposer]
	p.feed(&wire.Open{Statement: p.chain.SignStatement(key, at, chain.Hash{})})
	for i, blob := range blobs {
		at.Step, at.Index = chain.Part, i
		row := chaintest.Row("a", blob)
		p.feed(&wire.Part{Statement: p.chain.SignStatement(key, at, row.Ref().Hash()), Row: row.Ref()})
		p.supply(row)
	}
	return proposer
}

func TestAFollowerOutlastsThousandsOfHalfFinishedStreams(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	const heights, rounds = 9, 120
	stage(t, plain(1, 120, 1), func(w *world) {
		p, junk := newPuppets(w), ballast(12)()
		// Two heights share next to no rows, so those of the next one alone overfill the cache.
		junkOf := func(height uint64, round int) []chain.Blob { return junk[(round+rounds*int(height))%(len(junk)-1):] }
		var proposers chain.Set
		for height := uint64(1); height <= heights+2; height++ {
			var blobs []chain.Blob
			for range w.maxBlobs {
				blobs = append(blobs, chaintest.Blob(w.fate.bytes(chain.MaxBlobSize)))
			}
			// Every validator fails a round, and starts one of the next height too early.
			for round := 0; round < rounds && height < heights+1; round++ {
				proposers.Add(p.stream(height, round, junkOf(height, round)[:2]))
			}
			p.stream(height, rounds, blobs)
			// Nothing may push out the stream that counts: neither the rows that those early streams name, nor those that none does.
			for round := 0; round < rounds && height < heights+1; round++ {
				p.stream(height+1, round, junkOf(height+1, round)[:1])
			}
			for _, blob := range junk {
				p.supply(chaintest.Row("a", blob))
			}
			block := w.chain.Block(p.follower.store.Bounds().Tip, "a", blobs...)
			if p.feed(&wire.Quorum{Proof: block.Proof()}); p.follower.tip() != height {
				t.Fatalf("block %d was not committed the moment that its certificate came", height)
			}
		}
		p.feed(&wire.Quorum{Proof: w.chain.Block(p.follower.store.Bounds().Tip, "").Proof()})

		s := p.follower.replica.Status()
		if p.peak > streamBudget(w.maxBlobs) {
			t.Errorf("the follower held %d bytes of streams", p.peak)
		}
		if s.Streams != 0 || s.StreamBytes != 0 {
			t.Errorf("afterwards it still holds %d streams and %d bytes", s.Streams, s.StreamBytes)
		}
		t.Logf("%d half-finished streams from %d proposers; at most %d bytes held", 2*heights*rounds, proposers.Len(), p.peak)
	})
}

// The audit sees every commit, so a gap or a replay at any of the restarts breaks a promise.
func TestAValidatorFarBehindResumesFromTheRightAnchor(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	s := plain(1, 4, 0)
	s.history, s.retention = farBehind, 432*time.Hour
	stage(t, s, func(w *world) {
		w.until("the chain is under way", func() bool { return w.witness.height > farBehind+2 && w.nodes[3].up() && w.nodes[3].tip() > farBehind })
		late := w.nodes[0]
		w.loseDisk(late.process, audit.EmptyDisk)
		from, to := w.nodes[3].process.store, must(late.openStore(late.disk)) // With an unexpired block it takes no base.
		check(errors.Join(to.Commit(must(must(w.chain.CertifyCommit(must(from.Proof(1)))).Fill(must(from.Blobs(1))))), to.Close()))
		for _, mark := range []uint64{farBehind / 4, farBehind / 2, farBehind} {
			w.until("it has synced some more", func() bool { return late.up() && late.tip() >= mark })
			late.process.fuse = w.newFuse(cutAt)
			w.until("its power is cut", func() bool { return !late.up() })
		}
		w.until("it votes", func() bool { return late.up() && w.witness.last[late.id].Height > late.tip() })

		// From here on no block commits without its vote.
		w.nodes[1].process.kill(time.Hour)
		goal := w.witness.height + 5
		w.until("the chain goes on", func() bool { return late.tip() >= goal })
		w.calm()
	}, replica.Synced.String())
}

// A follower returns just as its next block is pruned, give or take. Whether
// it syncs or fast-forwards, it must end up with every blob of the window.
func TestSyncAtThePruningEdge(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	reached := map[string]int{}
	for away := 14 * time.Second; away <= 20*time.Second; away += 500 * time.Millisecond {
		s := plain(uint64(away), 4, 1)
		s.retention, s.segmentBytes, s.latency = 3*time.Second, 512, 200*time.Millisecond
		result := stage(t, s, func(w *world) {
			w.run(3 * time.Second)
			w.nodes[4].process.cutPower(away)
			w.run(away)
			w.calm()
		})
		for kind, count := range result.Coverage {
			reached[kind] += count
		}
	}
	for _, kind := range []string{"sync at the pruning edge", "sync of a pruned block", replica.FastForwarded.String()} {
		if reached[kind] == 0 {
			t.Errorf("no run reached %q", kind)
		}
	}
}

// The power is cut at each write of a proposer's turn. It returns within its
// round, to another queue and another clock, and the audit compares what it signs.
func TestARestartedProposerStreamsTheSameProposal(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	resumed := 0
	for cut := range 40 {
		t.Run(fmt.Sprint(cut), func(t *testing.T) {
			s := plain(1, 4, 0)
			s.load, s.latency = 0.8, 2*time.Millisecond
			result := stage(t, s, func(w *world) {
				w.until("block 1 is committed", func() bool { return w.witness.height == 1 })
				proposer := w.nodes[w.witness.order(2).Proposer(0)]
				proposer.process.fuse = &fuse{writes: cut / 2, late: cut%2 == 1, effect: cutAt}
				w.until("its power is cut", func() bool { return !proposer.up() })
				// The others wait, as if it had been very quick.
				for _, n := range w.running() {
					n.process.pause(50 * time.Millisecond)
				}
				proposer.setClock()
				proposer.startAfter(time.Millisecond)
				w.run(time.Second)
				w.calm()
			})
			resumed += min(1, result.Coverage[replica.Resumed.String()])
		})
	}
	if resumed < 20 {
		t.Errorf("only %d cuts fell between the proposer's first signature and the commit", resumed)
	}
}
