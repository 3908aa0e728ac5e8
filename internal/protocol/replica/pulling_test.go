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
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/blobs/shard"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

func rowOfBlock(blobs ...chain.Blob) *chain.Row { return chaintest.Row("demo", blobs...) }

// firstBlockInFullRows is [scene.firstBlock] with as few rows as can be, and a stream without parts.
func (s *scene) firstBlockInFullRows(blobs ...chain.Blob) (*chain.Header, []wire.Message) {
	draft := *s.g.Header(s.g.Anchor(), "demo", blobs...)
	draft.Proposer = s.order().Proposer(0)
	h := s.g.Extend(s.g.Anchor(), draft)
	return h, append(s.partsOf(0, nil), &wire.Seal{Statement: s.statement(h.Proposer, 0, chain.Seal, h.Hash()), Header: h})
}

func TestOnlyAQuarterOfABlockIsPulledAtATimeAndOnlyADeliveryMakesRoom(t *testing.T) {
	g, blobs := chaintest.New(4, func(p *chain.Params) { p.MaxBlobs = 48 }), fullBlobs(40, "named")
	for namedBy, step := range map[string]chain.Step{"a stream": chain.Seal, "a polka": chain.Prevote, "a commit": chain.Precommit} {
		t.Run(namedBy, func(t *testing.T) {
			s := newSeatedOn(t, vfs.NewMem(), g, 3)
			h, messages := s.firstBlockInFullRows(blobs...)
			if step != chain.Seal {
				messages = []wire.Message{s.proofBy(s.others, h, step)}
			}
			pulled := map[chain.RowRef]bool{}
			expect := func(want int, when string) {
				t.Helper()
				s.wait(5 * time.Second)
				for _, v := range s.g.Validators {
					for _, m := range take[*wire.WantRow](s.scene, v.Key) {
						pulled[m.Row] = true
					}
				}
				if len(pulled) != want {
					t.Fatalf("%s, %d rows have been pulled, not %d", when, len(pulled), want)
				}
			}
			for _, m := range messages {
				s.hear(s.others[0], m)
			}
			expect(2, "after a long silence")
			s.hear(s.others[0], &wire.Row{Row: rowOfBlock(junk)})
			expect(2, "after another row")
			s.hear(s.others[0], &wire.Row{Row: rowOfBlock(blobs[:6]...)})
			expect(3, "after one answer")
		})
	}
}

// amongHolders is one of 120 validators, all far from it. It lacks the blobs of the first block, which is full.
type amongHolders struct {
	*seated
	block  *chain.Header
	stream []wire.Message
	blobs  []chain.Blob

	// lie makes a liar's first piece of its true one. It sends nothing more.
	lie func(liar int, piece *wire.Piece)
}

func newAmongHolders(t *testing.T, seat int) *amongHolders {
	s := &amongHolders{seated: newSeatedOn(t, vfs.NewMem(), chaintest.New(120), seat), blobs: fullBlobs(6, "withheld")}
	s.lie = func(_ int, piece *wire.Piece) { piece.Data = make([]byte, len(piece.Data)) }
	for _, other := range s.others {
		s.Connected(wire.Contact{Key: s.g.Validators[other].Key, Region: "far"})
	}
	s.block, s.stream = s.firstBlockInFullRows(s.blobs...)
	s.after(due)
	return s
}

// serveUntil has some holders answer each request after a round trip, and some liars answer only with
// false pieces, until the validator has reported an event. It returns how long that took, or a minute.
func (s *amongHolders) serveUntil(event host.EventKind, honest, liars []int) time.Duration {
	layout, began, mail := shard.ForRepair(s.g.Charter), s.at, map[chain.Time][]letter{}
	row, answered := rowOfBlock(s.blobs...), chain.Set{}
	root, fragments := layout.SplitRow(row)
	for ; s.at.Sub(began) < time.Minute; s.wait(10 * time.Millisecond) {
		for _, l := range mail[s.at] {
			s.hear(l.from, l.m)
		}
		if len(s.reported(event)) > 0 {
			break
		}
		answerAt := s.at.Add(2 * timing.Delay(s.Status().Round))
		for _, holder := range slices.Concat(liars, honest) {
			for _, want := range take[*wire.WantRow](s.scene, s.g.Validators[holder].Key) {
				lies := slices.Contains(liars, holder)
				if want.Pieces == nil && !lies {
					mail[answerAt] = append(mail[answerAt], letter{from: holder, m: &wire.Row{Row: row}})
				}
				for index := range want.Pieces.All() {
					piece := &wire.Piece{Commitment: row.Ref().Hash(), Form: wire.Coded, Root: root, Fragment: fragments[index]}
					if lies && answered.Has(holder) {
						break
					} else if lies {
						s.lie(holder, piece)
					}
					answered.Add(holder)
					mail[answerAt] = append(mail[answerAt], letter{from: holder, m: piece})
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
	}{{2*timing.Delay(0) + 2*timing.Spreading(s.g.Charter, s.g.MaxBlockBytes()) + time.Millisecond, 1}, {seconds * time.Second, 0}} {
		s.wait(c.after)
		for _, holder := range holders {
			wants := take[*wire.WantRow](s.scene, s.g.Validators[holder].Key)
			all, pieces := len(wants), len(slices.DeleteFunc(wants, func(w *wire.WantRow) bool { return w.Pieces == nil }))
			if wholes += all - pieces; pieces != c.pieces {
				t.Fatalf("in %s validator %d was asked for %d pieces, not %d", c.after, holder, pieces, c.pieces)
			}
		}
	}
	if wholes == 0 || wholes > seconds+1 {
		t.Errorf("in %d s it asked for %d whole rows", seconds, wholes)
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
				s.Receive(s.key(0), rowOf(blob))
			}
			if _, err := s.Advance(); err != nil || len(s.reported(host.Prevoted)) > 0 { // Nothing has run in the background yet.
				t.Fatal("it has prevoted before the rows were durable:", err)
			}
			if s.wait(0); len(s.reported(host.Prevoted)) != 1 {
				t.Fatal("it has not prevoted")
			}
			for round := range c.rounds + 1 {
				if proposer := s.order().Proposer(round); round > 0 && proposer != s.self {
					s.everybody(round, chain.Open)
					named := fullBlobs(6, fmt.Sprint("round", round))
					for _, m := range s.partsOf(round, named) {
						s.hear(proposer, m)
					}
					for _, blob := range named {
						s.hear(proposer, rowOf(blob))
					}
				}
				if (round+1)%c.cutEvery == 0 {
					disk = disk.CrashClone(vfs.CrashCloneCfg{})
					s = newSeatedOn(t, disk, g, 3).after(tick)
				}
			}
			for i, row := range rowsOf(blobs...) {
				if !s.servesItsPiece(row) {
					t.Errorf("it has no piece of row %d", i)
				}
			}
		})
	}
}

func (s *seated) servesItsPiece(row *chain.Row) bool {
	s.hear(s.seat[1], &wire.WantRow{Row: row.Ref(), Pieces: shard.ForRepair(s.g.Charter).Places(s.self)})
	return takeAll[*wire.Piece](s.scene, s.seat[1]) == 1
}

// A liar's blobs are staged as they arrive, so after a restart the store alone cannot tell them from those of a vote.
func TestNoLiarsBlobsPushOutThoseOfAPrevoteAfterAPowerCut(t *testing.T) {
	disk, voted := vfs.NewCrashableMem(), chaintest.Blob([]byte("prevoted"))
	s := newSeatedOn(t, disk, wideNetwork, 3).after(tick)
	h, stream := s.firstBlock(voted)
	for _, m := range append(stream, &wire.Row{Row: rowOfBlock(voted)}) {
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
				s.Receive(s.key(proposer), rowOf(blob))
			}
			s.wait(0)
		}
		if round%4 == 0 {
			disk = disk.CrashClone(vfs.CrashCloneCfg{})
			s = newSeatedOn(t, disk, wideNetwork, 3).after(tick)
		}
	}
	if !s.servesItsPiece(rowOfBlock(voted)) {
		t.Error("it has no piece of the blob that it prevoted for")
	}
}

// The liars have the blobs, and send their true pieces. With the holder's those are one too few.
func TestTruePiecesOfLiarsCostNoProposerItsRoundWhileOneHolderIsLeft(t *testing.T) {
	s := newAmongHolders(t, 1)
	s.lie = func(int, *wire.Piece) {}
	s.expectTheLockFromOneHolder()
}

// Each piece fits the root that it names, and only the holder's is the row's.
func TestPiecesUnderRootsOfTheirOwnCostNoProposerItsRoundWhileOneHolderIsLeft(t *testing.T) {
	for _, truthful := range []int{0, 19} {
		s := newAmongHolders(t, 1)
		s.lie = func(liar int, piece *wire.Piece) {
			if slices.Index(s.others, liar) >= truthful {
				root, fragments := shard.ForRepair(s.g.Charter).SplitRow(rowOfBlock(fullBlobs(6, fmt.Sprint("lie", liar))...))
				piece.Root, piece.Fragment = root, fragments[piece.Index]
			}
		}
		s.expectTheLockFromOneHolder()
	}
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
		s.block, s.stream = s.firstBlockInFullRows(s.blobs...)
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
			s.hear(h.Proposer, rowOf(blob))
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
					s.hear(proposer, rowOf(blob))
				}
			}
		}
		held := s.Status().StreamBytes
		for i := range uint32(7000) { // The cache has room for about 6,000 of these.
			s.Receive(s.key(int(i%3)), &wire.Row{Row: rowOfBlock(chaintest.Blob(binary.BigEndian.AppendUint32(nil, i)))})
		}
		for _, blob := range fullBlobs(100, "unasked") {
			s.hear(s.seat[0], &wire.Row{Row: rowOfBlock(blob)})
		}
		if s.Status().StreamBytes != held {
			t.Errorf("locked: %t; its cache went from %d bytes to %d", locks, held, s.Status().StreamBytes)
		}
		clear(s.sent)
		for _, row := range h.Rows {
			s.hear(s.seat[1], &wire.WantRow{Row: row})
		}
		if served := takeAll[*wire.Row](s.scene, s.seat[1]); served != len(h.Rows) {
			t.Errorf("locked: %t; it has %d of the block's %d rows", locks, served, len(h.Rows))
		}
	}
}
