package replica_test

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/known"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/blobs/shard"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

func TestOnlySixBlobsArePulledAtATimeAndOnlyADeliveryMakesRoom(t *testing.T) {
	g, blobs := chaintest.New(4, func(p *chain.Params) { p.MaxBlobs = 24 }), fullBlobs(20, "named")
	for namedBy, step := range map[string]chain.Step{"a stream": chain.Seal, "a polka": chain.Prevote, "a commit": chain.Precommit} {
		t.Run(namedBy, func(t *testing.T) {
			s := newSeatedOn(t, vfs.NewMem(), g, 3)
			h, messages := s.firstBlock(blobs...)
			if step != chain.Seal {
				messages = []wire.Message{s.proofBy(s.others, h, step)}
			}
			expect := func(want int, when string) {
				t.Helper()
				if s.wait(5 * time.Second); len(s.wanted) != want {
					t.Fatalf("%s, %d blobs have been pulled, not %d", when, len(s.wanted), want)
				}
			}
			for _, m := range messages {
				s.hear(s.others[0], m)
			}
			expect(6, "after a long silence")
			s.hear(s.others[0], &wire.Blob{Blob: junk})
			expect(6, "after another blob")
			s.hear(s.others[0], &wire.Blob{Blob: blobs[0]})
			expect(7, "after one answer")
		})
	}
}

// amongHolders is one of 120 validators, all far from it. It lacks the blobs of the first block, which is full.
type amongHolders struct {
	*seated
	block  *chain.Header
	stream []wire.Message
	blobs  []chain.Blob

	truePieces bool // the liars withhold only the whole blobs
}

func newAmongHolders(t *testing.T, seat int) *amongHolders {
	s := &amongHolders{seated: newSeatedOn(t, vfs.NewMem(), chaintest.New(120), seat), blobs: fullBlobs(6, "withheld")}
	for _, other := range s.others {
		s.Connected(wire.Contact{Key: s.g.Validators[other].Key, Region: "far"})
	}
	s.block, s.stream = s.firstBlock(s.blobs...)
	s.after(due)
	return s
}

// serveUntil has some holders answer each request after a round trip, and some liars answer only with
// false pieces, until the validator has reported an event. It returns how long that took, or a minute.
func (s *amongHolders) serveUntil(event host.EventKind, honest, liars []int) time.Duration {
	layout, began, mail := shard.ForRepair(s.g.Charter), s.at, map[chain.Time][]letter{}
	pieces := map[chain.Hash][]wire.Piece{}
	for _, blob := range s.blobs {
		root, fragments := layout.Split(blob)
		for _, f := range fragments {
			pieces[blob.Commitment()] = append(pieces[blob.Commitment()], wire.Piece{Commitment: blob.Commitment(), Form: wire.Coded, Root: root, Fragment: f})
		}
	}
	for ; s.at.Sub(began) < time.Minute; s.wait(10 * time.Millisecond) {
		for _, l := range mail[s.at] {
			s.hear(l.from, l.m)
		}
		if len(s.reported(event)) > 0 {
			break
		}
		answerAt := s.at.Add(2 * timing.Delay(s.Status().Round))
		for _, holder := range slices.Concat(liars, honest) {
			for _, want := range take[*wire.Want](s.scene, s.g.Validators[holder].Key) {
				piece, lies := pieces[want.Commitment][holder], slices.Contains(liars, holder)
				if lies && !s.truePieces {
					piece.Data = make([]byte, len(piece.Data))
				}
				if want.Form == wire.Coded {
					mail[answerAt] = append(mail[answerAt], letter{from: holder, m: &piece})
				} else if !lies {
					blob := s.blobs[slices.IndexFunc(s.blobs, func(b chain.Blob) bool { return b.Commitment() == want.Commitment })]
					mail[answerAt] = append(mail[answerAt], letter{from: holder, m: &wire.Blob{Blob: blob}})
				}
			}
		}
	}
	return s.at.Sub(began)
}

// Forty far validators have prevoted, and none answers. Any of them may be the only one that has the blobs.
func TestEveryHolderIsAskedSoonAndOnlyOnceForItsPiece(t *testing.T) {
	s := newAmongHolders(t, 3)
	holders := s.others[:40]
	for _, holder := range holders {
		s.hear(holder, votesOf(s.statement(holder, 0, chain.Prevote, s.block.Hash())))
	}
	for _, m := range s.stream {
		s.hear(s.block.Proposer, m)
	}
	const seconds = 10
	wholes := 0
	for _, c := range []struct {
		after  time.Duration
		pieces int
	}{{2*timing.Delay(0) + 2*timing.Spreading(s.g.Charter, s.g.MaxBlockBytes()) + time.Millisecond, len(s.blobs)}, {seconds * time.Second, 0}} {
		s.wait(c.after)
		for _, holder := range holders {
			wants := take[*wire.Want](s.scene, s.g.Validators[holder].Key)
			all, pieces := len(wants), len(slices.DeleteFunc(wants, func(w *wire.Want) bool { return w.Form != wire.Coded }))
			if wholes += all - pieces; pieces != c.pieces {
				t.Fatalf("in %s validator %d was asked for %d pieces, not %d", c.after, holder, pieces, c.pieces)
			}
		}
	}
	if wholes == 0 || wholes > (seconds+1)*s.g.MaxBlobs {
		t.Errorf("in %d s it asked for %d whole blobs", seconds, wholes)
	}
}

// The second proposer is told of a lock on blobs that it lacks. The polka has 39 liars among its signers.
func TestAProposerRepairsAReportedLockInItsRoundAndSpreadsItAgain(t *testing.T) {
	for name, c := range map[string]struct{ holders, forgers int }{
		"the liars are silent":        {42, 0},
		"the liars send false pieces": {42, 39},
		"one honest holder is left":   {1, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newAmongHolders(t, 1)
			liars, honest := s.others[:39], s.others[39:81]
			polka := s.proofBy(s.others[:81], s.block, chain.Prevote)
			s.everybody(1, chain.Open)
			for _, reporter := range append(liars[:39:39], honest[0]) {
				s.hear(reporter, polka)
			}
			took := s.serveUntil(host.Reproposed, honest[:c.holders], liars[:c.forgers])
			if t.Log("it took", took); took > timing.ReportsTimeout(1)+timing.FetchTimeout(1) || s.sealed().Hash() != s.block.Hash() {
				t.Fatal("it gave up on the lock")
			}
			s.mustHaveSpread(1, "as it proposed the block again", s.blobs)
		})
	}
}

// The lock's polka has 39 liars, and only one of its honest signers still has the blobs.
func TestFalsePiecesCostNoProposerItsRoundWhileOneHolderIsLeft(t *testing.T) {
	newAmongHolders(t, 1).expectTheLockFromOneHolder()
}

// A proposer needs the piece of nearly every honest signer of a polka, and liars can hide that polka from all of them.
func TestWhoeverHasPrevotedForABlockServesItsPiecesAfterFailedRoundsAndPowerCuts(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for name, c := range map[string]struct{ rounds, cutEvery int }{
		"a power cut":         {0, 1},
		"41 rounds":           {41, 100},
		"both, several times": {41, 8},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			disk, g, blobs := vfs.NewCrashableMem(), chaintest.New(4), fullBlobs(6, "prevoted")
			s := newSeatedOn(t, disk, g, 3).after(tick)
			h, stream := s.firstBlock(blobs...)
			for _, m := range stream {
				s.hear(h.Proposer, m)
			}
			for _, blob := range blobs {
				s.Receive(s.key(0), &wire.Blob{Blob: blob})
			}
			if _, err := s.Advance(); err != nil || len(s.reported(host.Prevoted)) != 1 { // Nothing has run in the background yet.
				t.Fatal("it has not prevoted:", err)
			}
			for round := range c.rounds + 1 {
				if proposer := s.order().Proposer(round); round > 0 && proposer != s.self {
					s.everybody(round, chain.Open)
					named := fullBlobs(6, fmt.Sprint("round", round))
					for _, m := range s.partsOf(round, named) {
						s.hear(proposer, m)
					}
					for _, blob := range named {
						s.hear(proposer, &wire.Blob{Blob: blob})
					}
				}
				if (round+1)%c.cutEvery == 0 {
					disk = disk.CrashClone(vfs.CrashCloneCfg{})
					s = newSeatedOn(t, disk, g, 3).after(tick)
				}
			}
			for _, blob := range blobs {
				s.hear(s.seat[1], &wire.Want{Commitment: blob.Commitment(), Form: wire.Coded})
			}
			if served := takeAll[*wire.Piece](s.scene, s.seat[1]); served != len(blobs) {
				t.Errorf("it has pieces of %d of the block's %d blobs", served, len(blobs))
			}
		})
	}
}

// A liar's blobs are staged as they arrive, so after a restart the store alone cannot tell them from those of a vote.
func TestNoLiarsBlobsPushOutThoseOfAPrevoteAfterAPowerCut(t *testing.T) {
	disk, voted := vfs.NewCrashableMem(), chaintest.Blob([]byte("prevoted"))
	s := newSeatedOn(t, disk, wideNetwork, 3).after(tick)
	h, stream := s.firstBlock(voted)
	for _, m := range append(stream, &wire.Blob{Blob: voted}) {
		s.hear(h.Proposer, m)
	}
	if len(s.reported(host.Prevoted)) != 1 {
		t.Fatal("it has not prevoted")
	}
	for round := 1; round <= 12; round++ {
		s.everybody(round, chain.Open)
		if proposer := s.order().Proposer(round); proposer != s.self {
			var junk []chain.Blob
			for i := range wideNetwork.MaxBlobs {
				junk = append(junk, chaintest.Blob(fmt.Append(nil, "junk", round, i)))
			}
			for _, m := range s.partsOf(round, junk) {
				s.Receive(s.key(proposer), m)
			}
			s.wait(0)
			for _, blob := range junk {
				s.Receive(s.key(proposer), &wire.Blob{Blob: blob})
			}
			s.wait(0)
		}
		if round%4 == 0 {
			disk = disk.CrashClone(vfs.CrashCloneCfg{})
			s = newSeatedOn(t, disk, wideNetwork, 3).after(tick)
		}
	}
	s.hear(s.seat[1], &wire.Want{Commitment: voted.Commitment(), Form: wire.Coded})
	if takeAll[*wire.Piece](s.scene, s.seat[1]) != 1 {
		t.Error("it has no piece of the blob that it prevoted for")
	}
}

// The liars have the blobs, and send their true pieces. With the holder's those are one too few.
func TestTruePiecesOfLiarsCostNoProposerItsRoundWhileOneHolderIsLeft(t *testing.T) {
	if known.Open(t, 160, "it gave up on the lock") {
		return
	}
	s := newAmongHolders(t, 1)
	s.truePieces = true
	s.expectTheLockFromOneHolder()
}

func (s *amongHolders) expectTheLockFromOneHolder() {
	liars, holder := s.others[:39], s.others[39:40]
	polka := s.proofBy(s.others[:81], s.block, chain.Prevote)
	s.everybody(1, chain.Open)
	for _, reporter := range slices.Concat(liars, holder) {
		s.hear(reporter, polka)
	}
	if took := s.serveUntil(host.Reproposed, holder, liars); took > timing.ReportsTimeout(1)+timing.FetchTimeout(1) {
		s.t.Errorf("it gave up on the lock, and had not proposed it again after %s", took)
	}
}

// Forty far validators have prevoted, and all but one are silent.
func TestTheOnlyHolderAmongFortyIsSoonAskedForTheWholeBlob(t *testing.T) {
	const askedWithin = 750 * time.Millisecond
	for _, only := range []int{0, 13, 26, 39} {
		s := newAmongHolders(t, 3)
		s.blobs = []chain.Blob{chaintest.Blob([]byte("withheld"))}
		s.block, s.stream = s.firstBlock(s.blobs...)
		for _, holder := range s.others[:40] {
			s.hear(holder, votesOf(s.statement(holder, 0, chain.Prevote, s.block.Hash())))
		}
		for _, m := range s.stream {
			s.hear(s.block.Proposer, m)
		}
		if took := s.serveUntil(host.Received, s.others[only:only+1], nil); took > askedWithin+2*timing.Delay(0) {
			t.Errorf("with the holder %d it took %s", only, took)
		}
	}
}

// The liars look like holders, and each may be tried before the honest one.
func TestACommittedBlockCanBeHadFromOneHonestHolderAmidLiars(t *testing.T) {
	for _, only := range []int{0, 13, 26, 39} {
		s := newAmongHolders(t, 3)
		s.hear(s.others[0], s.proofBy(s.others[:81], s.block, chain.Precommit))
		liars := slices.Delete(slices.Clone(s.others[:40]), only, only+1)
		// It tries six holders in an interval, so each of the forty has had its turn after seven.
		if took := s.serveUntil(host.Committed, s.others[only:only+1], liars); took > 8*time.Second {
			t.Errorf("with the holder %d it took %s", only, took)
		}
	}
}

// A validator that has prevoted for a block may be among its few honest holders, whether or not it has seen the polka.
func TestBlobsThatNobodyAskedForCannotEvictABlockThatOthersHaveLocked(t *testing.T) {
	for _, locks := range []bool{false, true} {
		s, blobs := newSeatedOn(t, vfs.NewMem(), chaintest.New(4), 3).after(tick), fullBlobs(6, "locked")
		h, stream := s.firstBlock(blobs...)
		for _, m := range stream {
			s.hear(h.Proposer, m)
		}
		for _, blob := range blobs {
			s.hear(h.Proposer, &wire.Blob{Blob: blob})
		}
		rounds := 2
		if locks { // A lock also outlasts all that later proposers may send, which is more than the cache holds.
			rounds = 40
			s.hear(h.Proposer, s.proofBy(s.others, h, chain.Prevote))
		}
		for round := 1; round <= rounds; round++ {
			s.everybody(round, chain.Open)
			if proposer := s.order().Proposer(round); proposer != s.self {
				named := fullBlobs(6, fmt.Sprint("round", round))
				for _, m := range s.partsOf(round, named) {
					s.hear(proposer, m)
				}
				for _, blob := range named {
					s.hear(proposer, &wire.Blob{Blob: blob})
				}
			}
		}
		held := s.Status().StreamBytes
		for i := range uint32(7000) { // The cache has room for about 6,000 of these.
			s.Receive(s.key(int(i%3)), &wire.Blob{Blob: chaintest.Blob(binary.BigEndian.AppendUint32(nil, i))})
		}
		for _, blob := range fullBlobs(100, "unasked") {
			s.hear(s.seat[0], &wire.Blob{Blob: blob})
		}
		if s.Status().StreamBytes != held {
			t.Errorf("locked: %t; its cache went from %d bytes to %d", locks, held, s.Status().StreamBytes)
		}
		clear(s.sent)
		for _, blob := range blobs {
			s.hear(s.seat[1], &wire.Want{Commitment: blob.Commitment()})
		}
		if served := takeAll[*wire.Blob](s.scene, s.seat[1]); served != len(blobs) {
			t.Errorf("locked: %t; it has %d of the block's %d blobs", locks, served, len(blobs))
		}
	}
}
