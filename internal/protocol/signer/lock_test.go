package signer

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
)

// rivals returns two headers of the first height.
func (b *booth) rivals() (locked, other *chain.Header) {
	return b.Header(b.Anchor(), ""), b.Header(b.Anchor(), "a", chaintest.Blob([]byte("x")))
}

func voteFor(h *chain.Header, round int, step chain.Step) entry {
	return bare(chain.Statement{Position: chain.Position{Height: h.Height, Round: round, Step: step}, Digest: h.Hash()})
}

func bareLock(round int, digest chain.Hash) entry {
	return entry{lock: &Lock{At: chain.Position{Height: 1, Round: round, Step: chain.Precommit}, Digest: digest}}
}

func TestASignerLeavesItsLockOnlyForALaterPolka(t *testing.T) {
	b := newBooth(t)
	locked, other := b.rivals()
	polka := func(h *chain.Header, round int) entry { return entry{polka: b.Certificate(h, round, chain.Prevote)} }
	lockBy := func(e entry) entry { return entry{lock: lockOn(chain.Proof{Header: other, Certificate: e.polka})} }
	forged, prevote := polka(other, 3), voteFor(other, 4, chain.Prevote)
	forged.polka.Signatures[1][0]++
	b.Era = 1
	ofAnotherEra := polka(other, 3)
	b.Era = 0
	for name, c := range map[string]struct {
		entries []entry
		signs   bool
	}{
		"a prevote for its block": {[]entry{voteFor(locked, 4, chain.Prevote)}, true},
		"a prevote for nil":       {[]entry{unsigned(1, 4, chain.Prevote, 0)}, true},
		"a later polka":           {[]entry{polka(other, 3), prevote}, true},
		"a later lock":            {[]entry{lockBy(polka(other, 4)), voteFor(other, 4, chain.Precommit)}, true},

		"a prevote":                   {entries: []entry{prevote}},
		"a precommit":                 {entries: []entry{voteFor(other, 4, chain.Precommit)}},
		"an earlier polka":            {entries: []entry{polka(other, 1), prevote}},
		"a polka of the lock's round": {entries: []entry{polka(other, 2), prevote}},
		"a polka of a round to come":  {entries: []entry{polka(other, 5), prevote}},
		"a polka for its own block":   {entries: []entry{polka(locked, 3), prevote}},
		"a polka of another era":      {entries: []entry{ofAnotherEra, prevote}},
		"a forged polka":              {entries: []entry{forged, prevote}},
		"a forged lock":               {entries: []entry{lockBy(forged), prevote}},
		"a bare lock":                 {entries: []entry{bareLock(3, other.Hash()), prevote}},
		"a release":                   {entries: []entry{bareLock(2, chain.Hash{}), prevote}},
		"a lock that is dated back":   {entries: []entry{bareLock(0, locked.Hash()), polka(other, 1), prevote}},
	} {
		b := newBooth(t)
		b.ask(frameOf(voteFor(locked, 2, chain.Precommit)))
		b.restart()
		if reply := b.ask(frameOf(c.entries...)); (reply.Signatures != nil) != c.signs || !c.signs && !strings.Contains(reply.Refusal, "it is locked") {
			t.Errorf("%s gets %d signatures, and the refusal %q", name, len(reply.Signatures), reply.Refusal)
		}
	}
}

func TestOnlyItsOwnOperatorReleasesASignersLock(t *testing.T) {
	b, orders := newBooth(t), 0
	locked, other := b.rivals()
	b.server.config.TakeRecovery = func() (was bool) { was, orders = orders > 0, 0; return was }
	b.ask(frameOf(voteFor(locked, 0, chain.Precommit)))
	release := frameOf(bareLock(0, chain.Hash{}), voteFor(other, 1, chain.Prevote))
	if reply := b.ask(release); !strings.Contains(reply.Refusal, "'barge recover' on the signer's home") {
		t.Errorf("without the order the refusal is %q", reply.Refusal)
	}
	if orders++; b.ask(release).Signatures == nil {
		t.Error("with the order it signs nothing")
	}
	b.ask(frameOf(unsigned(2, 0, chain.Precommit, 1)))
	if b.ask(frameOf(entry{lock: &Lock{At: chain.Position{Height: 2, Step: chain.Precommit}}})).Refusal == "" {
		t.Error("the order releases the next height's lock too")
	}
}

// There is no polka at all, so whatever the node sends, one precommit for a block must rule out every later vote for another.
func TestNoRequestsMakeASignerVoteAgainstItsLock(t *testing.T) {
	for seed := range uint64(100) {
		b, dice := newBooth(t), rand.New(rand.NewPCG(seed, 1))
		precommitted := map[uint64]chain.Hash{}
		for i := range 100 {
			var entries []entry
			for range 1 + dice.IntN(3) {
				height, round, digest := uint64(1+dice.IntN(2+i/50)), i/4+dice.IntN(3), byte(dice.IntN(3))
				switch dice.IntN(5) {
				case 0:
					entries = append(entries, entry{lock: &Lock{At: chain.Position{Height: height, Round: dice.IntN(round + 1), Step: chain.Precommit}, Digest: chain.Hash{digest}}})
				case 1:
					entries = append(entries, entry{floor: new(uint64)}, entry{loss: &Loss{Recovered: height}})
				default:
					entries = append(entries, unsigned(height, round, chain.Prevote+chain.Step(dice.IntN(2)), digest))
				}
			}
			if b.ask(frameOf(entries...)).Refusal != "" {
				continue
			}
			for _, e := range entries {
				if s := statementIn(e.message); s != nil && !s.Digest.IsZero() {
					if digest, is := precommitted[s.Height]; is && digest != s.Digest {
						t.Fatalf("seed %d: %s is signed against the lock", seed, s.Position)
					} else if isLock(*s) {
						precommitted[s.Height] = s.Digest
					}
				}
			}
			if dice.IntN(8) == 0 {
				b.restart()
			}
		}
		if len(precommitted) == 0 {
			t.Errorf("seed %d has taken no lock", seed)
		}
	}
}
