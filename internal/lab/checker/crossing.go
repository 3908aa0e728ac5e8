package checker

import (
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/signer"
	"github.com/barge-chain/barge/internal/protocol/voter"
	"github.com/barge-chain/barge/internal/storage/wal"
)

// stride is one thing that can happen to a validator on its way across a boundary.
type stride string

const (
	advances stride = "commits a block"
	hears    stride = "hears all the members of its charter"
	restarts stride = "restarts"
)

// help is what a wait under the old charter gets besides the answers of that charter's members.
type help string

const (
	noHelp          help = "the newcomers are silent"
	newcomersAnswer help = "the newcomers answer, and show nothing"
	roundsPass      help = "the newcomers are silent, and the old members finish rounds"
)

// crossing is the facts of a search. One validator stays, and the other three are replaced. Its whole machine has been put back to
// below the boundary. Each charter's members know as little as they can: the old ones never learn of their own last commit.
type crossing struct {
	old, next *chaintest.Network
	commits   map[uint64]*chain.Proof
	signed    uint64 // the height of its last forgotten statement
	isBlank   bool   // the backup has no record
	recalled  bool   // the others remember a forgotten statement
	help      help

	// Without runs that do both under the old charter, the search would say nothing of the boundary.
	endedWait, fixedFloor bool
}

// CheckCrossing tries every order of a restored validator's commits, of up to three handshakes and of one restart, with the real record and Voter.
//
// A validator that knows of its loss may sign at no height at which it has signed before. Its mark may be written only
// once the members have answered under whose charter it last signed. And when the chain has gone on, it must vote again.
func CheckCrossing() (runs int, failure string) {
	c := crossing{old: chaintest.New(validators), commits: map[uint64]*chain.Proof{}}
	_, c.next = c.old.Amend(c.old.Anchor(), func(m *chain.Motion) {
		m.Validators = []chain.Member{chaintest.Newcomer("a"), chaintest.Newcomer("b"), m.Validators[0], chaintest.Newcomer("c")}
	})
	for height := c.first() - 1; height < c.next.From+10; height++ {
		c.commits[height] = c.networkAt(height).CommitAt(height)
	}
	var explore func([]stride)
	explore = func(path []stride) {
		if runs++; failure == "" {
			failure = c.play(path)
		}
		count := func(s stride) uint64 { return uint64(strings.Count(fmt.Sprint(path), string(s))) }
		most := map[stride]uint64{advances: c.signed - c.first(), hears: 3, restarts: 1}
		for _, next := range []stride{advances, hears, restarts} {
			if failure == "" && count(next) < most[next] && (next == advances || len(path) == 0 || path[len(path)-1] != next) {
				explore(append(slices.Clip(path), next))
			}
		}
	}
	for _, c.help = range []help{roundsPass, newcomersAnswer, noHelp} {
		c.endedWait, c.fixedFloor = false, false
		for c.signed = c.next.From - 1; c.signed <= c.next.From+3; c.signed += 2 {
			for variant := range 4 {
				c.isBlank, c.recalled = variant&1 != 0, variant&2 != 0
				explore(nil)
			}
		}
		if failure == "" && c.help != noHelp && !(c.endedWait && c.fixedFloor) {
			failure = fmt.Sprintf("the search proves nothing if %s (a wait ended at the last height: %t, a floor was fixed beyond it: %t)", c.help, c.endedWait, c.fixedFloor)
		}
	}
	return runs, failure
}

// first is the height that the backup's store lacks.
func (c *crossing) first() uint64 { return c.next.From - 2 }

func (c *crossing) networkAt(height uint64) *chaintest.Network {
	if height < c.next.From {
		return c.old
	}
	return c.next
}

// traveller is the validator, and its Voter's World.
type traveller struct {
	*crossing
	disk, memory vfs.FS
	log          *wal.Mirror
	keeper       *signer.Keeper
	record       *signer.Signer
	voter        *voter.Voter

	height    uint64 // that it is deciding
	shown     uint64 // the highest commit that it has been shown
	round     int    // that the old members have reached
	starts    uint64
	heardNext bool
	knowsLoss bool
	fault     string
}

func (c *crossing) play(path []stride) (failure string) {
	t := &traveller{crossing: c, disk: vfs.NewMem(), memory: vfs.NewMem(), height: c.first()}
	if t.restart(); !c.isBlank {
		must(t.record.Vote(chain.Position{Height: t.height - 1, Step: chain.Prevote}, chain.Hash{}))
		t.restart()
	}
	for _, s := range path {
		switch s {
		case advances:
			t.commit()
		case hears:
			t.hear(t.leastKnown())
		case restarts:
			t.restart()
		}
	}
	if t.height == c.signed { // The chain goes on.
		for t.height < c.next.From+9 {
			t.hear(t.height - 1)
			t.commit()
		}
		if !t.voter.Current().Voting() || !t.log.Proved() {
			t.fail("progress is broken: it does not vote again")
		}
	}
	if t.fault == "" {
		return ""
	}
	return fmt.Sprintf("%s\nThe next charter begins at %d. It has signed at %d, and is put back to %d (blank: %t, recalled: %t; %s). Then it %q",
		t.fault, c.next.From, c.signed, c.first(), c.isBlank, c.recalled, c.help, path)
}

func (t *traveller) fail(format string, args ...any) {
	if t.fault == "" {
		t.fault = fmt.Sprintf(format, args...)
	}
}

func (t *traveller) restart() {
	log, frames, err := wal.OpenMirror(wal.MirrorConfig{
		FS: t.disk, Paths: [2]string{"a", "b"}, Choose: signer.Newer(t.old.Genesis, t.old.Validators[0].Name), Mark: wal.Mark{FS: t.memory, Path: "mark"}, Serial: true,
	})
	t.log, t.keeper, t.shown = must(log, err), signer.Keep(log, frames, t.old.Keys[0]), 0
	t.open()
}

// open begins a replica.
func (t *traveller) open() {
	charter := t.networkAt(t.height).Charter
	record, start, err := t.keeper.Open(charter, charter.IndexOf(t.old.Keys[0].Public()), chain.Order{})
	t.starts += 1 << 32
	t.record, t.voter = must(record, err), voter.New(charter, record, t.height, voter.Start{
		Nonce: t.starts, Proved: start.Proved, PutBack: start.PutBack, Marked: start.Marked, Locked: start.Locked, LaterEra: start.LaterEra,
	})
	t.run()
}

func (t *traveller) commit() {
	if t.height++; t.height == t.next.From {
		t.open()
		return
	}
	t.voter.MoveTo(t.height)
	t.run()
}

// leastKnown returns the lowest tip that the members of its charter can have, given where it has signed.
func (t *traveller) leastKnown() uint64 {
	if t.height < t.next.From {
		return min(t.signed, t.next.From) - 2
	}
	return max(t.signed-2, t.next.From-1)
}

// hear has the other members, who are all proved, answer until it asks no more.
func (t *traveller) hear(tip uint64) {
	n := t.networkAt(t.height)
	t.shown, t.heardNext = max(t.shown, tip), t.heardNext || n == t.next
	for range 3 {
		for peer := range validators {
			question := t.voter.Handshake().Question(peer)
			if question == nil || peer == t.record.Self() {
				continue
			}
			answer := &wire.RecoveryResponse{Nonce: question.Nonce, Sweep: question.Sweep, Tip: t.commits[tip], Proved: &wire.Reach{Height: tip + 1}}
			if n == t.old {
				answer.Proved.Round = t.round
			}
			if forgotten := max(t.first(), n.From); t.recalled && forgotten <= t.signed {
				answer.Own = []chain.Statement{n.SignStatement(t.old.Keys[0], chain.Position{Height: forgotten, Step: chain.Precommit}, chain.Hash{1})}
			}
			must(t.voter.Handshake().TakeResponse(peer, answer))
		}
		switch t.help {
		case newcomersAnswer:
			t.hearNewcomers(n.Charter)
		case roundsPass:
			t.round++
		}
		t.run()
	}
}

func (t *traveller) hearNewcomers(charter *chain.Charter) {
	for peer := validators; peer < len(charter.Lineup()); peer++ {
		if question := t.voter.Handshake().Question(peer); question != nil {
			must(t.voter.Handshake().TakeResponse(peer, &wire.RecoveryResponse{Nonce: question.Nonce, Sweep: question.Sweep}))
		}
	}
}

func (t *traveller) run() {
	for effect := must(t.voter.Next(t)); effect != nil; effect = must(t.voter.Next(t)) {
		switch effect.(type) {
		case voter.Proved:
			if t.keeper.Prove(t.height) != nil || t.signed >= t.next.From && !t.heardNext {
				t.fail("the wait is broken: its mark is written on the old members' word")
			}
		case voter.FloorRaised:
			t.knowsLoss = true
		}
	}
	if t.height == t.next.From-1 {
		t.endedWait = t.endedWait || t.voter.Handshake().IsProved()
		t.fixedFloor = t.fixedFloor || t.record.Floor() >= t.next.From && !t.record.Loss().Unbounded
	}
	if t.knowsLoss && t.height <= t.signed && t.record.Covers(t.height) {
		t.fail("the floor is broken: it may sign at height %d again", t.height)
	}
}

func (t *traveller) IsCurrent() bool               { return t.height > t.shown }
func (*traveller) Proposer(int) int                { return 3 }
func (*traveller) Holds(*chain.Header) bool        { return true }
func (*traveller) IsTipNew() bool                  { return true }
func (*traveller) MayTrustPeers(bool) bool         { return true }
func (*traveller) Spans(uint64) int                { return 1 }
func (*traveller) Spent() int                      { return 0 }
func (*traveller) MakeDurable(*chain.Header) error { return nil }
