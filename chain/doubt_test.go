package chain_test

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
)

// dated makes a block with a blob at a date.
func (s *schedule) dated(at chain.Time) *chain.Header {
	h := s.Extend(s.tip, chain.Header{Time: at, Blobs: []chain.BlobRef{{Namespace: "a", Size: 1}}})
	s.tip = h.Anchor()
	return h
}

func TestOutagesShortenReceiptsOnlyIfLongAndOnlyForATenthOfTheWindow(t *testing.T) {
	for _, c := range []struct {
		window, outage time.Duration
		short          int // receipts after each
	}{{time.Hour, 6 * time.Minute, 0}, {time.Hour, 7 * time.Minute, 360}, {time.Hour, 1000 * time.Hour, 360}, {time.Minute, 5 * time.Minute, 0}, {time.Minute, time.Hour, 6}} {
		s := newSchedule(chain.Steady, func(p *chain.Params) { p.Retention.Duration = c.window })
		for range 3 {
			for i, step := 0, c.outage; i < 400; i, step = i+1, time.Second {
				h, want := s.dated(s.tip.Time.Add(step)), c.window
				if i < c.short {
					want -= c.outage - time.Second
				}
				if r := s.Receipt(h, 0); r.ExpiresAt.Sub(h.Time) != want || r.WindowEnd().Sub(h.Time) != c.window {
					t.Fatalf("%+v: receipt %d after an outage promises %s, not %s", c, i, r.ExpiresAt.Sub(h.Time), want)
				}
			}
		}
	}
}

func TestTheFirstBlobOfAnIdleChainHasItsWholeWindow(t *testing.T) {
	s := newSchedule(chain.Steady, chaintest.Current)
	s.tip = s.Anchor()
	for at, i := s.tip.Time.Add(100*24*time.Hour), 0; i < 10; at, i = at.Add(time.Second), i+1 {
		if s.tip = s.Extend(s.tip, chain.Header{Time: at}).Anchor(); s.tip.Doubt == (chain.Doubt{}) {
			t.Fatalf("empty block %d ends the doubt", s.tip.Height)
		}
	}
	if h := s.dated(s.tip.Time.Add(time.Second)); s.Receipt(h, 0).ExpiresAt.Sub(h.Time) != s.Retention.Duration || s.tip.Uptime < 10*time.Second {
		t.Errorf("after %s of uptime, it has the doubt %+v", h.Uptime, h.Doubt)
	}
}

func TestSettingBlockTimeBackEndsADoubt(t *testing.T) {
	s := newSchedule(chain.Steady, func(p *chain.Params) { p.Retention.Duration = time.Hour })
	start := s.tip.Time
	for _, c := range []struct {
		at        time.Duration
		isDoubted bool
	}{{10 * time.Hour, true}, {5 * time.Hour, true}, {time.Minute, false}} {
		if h := s.dated(start.Add(c.at)); (h.ReceiptDate() != h.Time) != c.isDoubted {
			t.Errorf("a block of %s has the doubt %+v", h.Time, h.Doubt)
		}
	}
}

func TestADoubtHasOneEncodingAndIsNotTheProposersChoice(t *testing.T) {
	n := chaintest.New(1)
	h := n.Header(n.Anchor(), "demo")
	h.Doubt = chain.Doubt{Date: 7, Left: 0x0102030405060708}
	data := h.Append(nil)
	if got, err := chain.DecodeHeader(data); err != nil || got.Anchor() != h.Anchor() {
		t.Errorf("got %+v, %v", got, err)
	}
	if _, err := chain.DecodeHeader(bytes.Replace(data, []byte{1, 2, 3, 4, 5, 6, 7, 8}, make([]byte, 8), 1)); err == nil {
		t.Error("a doubt with nothing left was decoded")
	}
	if n.ValidateHeader(n.Anchor(), h) == nil {
		t.Error("a doubt without a leap is valid")
	}
}

// fault says how far a quorum's clocks are ahead at each age of the chain.
type fault func(age time.Duration) time.Duration

// wantNothingEarly runs a chain through a fault that is over within a window, until all of its blocks have expired.
func wantNothingEarly(t *testing.T, window time.Duration, ahead fault) {
	t.Helper()
	s := newSchedule(chain.Steady, func(p *chain.Params) { p.Retention.Duration = window })
	start, held := s.tip.Time, []*chain.Header{}
	for age := time.Second; age < 3*window; age += time.Second {
		now := start.Add(age)
		for held = append(held, s.dated(now.Add(ahead(age)))); len(held) > 1 && s.Expired(held[1].Anchor(), s.tip); held = held[1:] {
			if early := s.Receipt(held[0], 0).ExpiresAt.Sub(now); early >= 0 {
				t.Errorf("block %d expired %s before its receipt's date", held[0].Height, early)
				return
			}
		}
	}
}

// aheadBetween is a fault from one age to another.
func aheadBetween(from, to, by time.Duration) fault {
	return func(age time.Duration) time.Duration {
		if age <= from || age > to {
			return 0
		}
		return by
	}
}

func TestNoLeapThatIsCorrectedInATenthOfTheWindowExpiresAnythingBeforeItsDate(t *testing.T) {
	const window, tenth = time.Hour, 6 * time.Minute
	for _, by := range []time.Duration{tenth - time.Second, tenth, tenth + time.Second, tenth + time.Minute, 100 * 365 * 24 * time.Hour} {
		first := aheadBetween(0, tenth, by)
		wantNothingEarly(t, window, first)
		for _, second := range []fault{aheadBetween(time.Minute, 2*time.Minute, time.Hour), aheadBetween(tenth+time.Minute, 2*tenth, by)} {
			wantNothingEarly(t, window, func(age time.Duration) time.Duration { return first(age) + second(age) })
		}
	}
}

// A doubt ends after a tenth of the window, does not add small leaps up, and lets five minutes pass in any window.
func TestNoFaultOfTheClocksThatIsCorrectedExpiresAnythingBeforeItsDate(t *testing.T) {
	wantNothingEarly(t, time.Hour, aheadBetween(0, 10*time.Minute, time.Hour))
	first, second := aheadBetween(0, time.Minute, 5*time.Minute), aheadBetween(30*time.Second, time.Minute, 5*time.Minute)
	wantNothingEarly(t, time.Hour, func(age time.Duration) time.Duration { return first(age) + second(age) })
	wantNothingEarly(t, 10*time.Minute, aheadBetween(0, 10*time.Second, 4*time.Minute))
}

func TestAFirstBlockFromTheFutureOutlastsItsReceipt(t *testing.T) {
	const window, ahead = time.Hour, 5 * time.Hour
	s := newSchedule(chain.Steady, func(p *chain.Params) { p.Retention.Duration = window })
	s.tip = s.Anchor()
	now := s.Time.Add(time.Second)
	receipt := s.Receipt(s.dated(now.Add(ahead)), 0)
	for next := s.dated(now.Add(time.Second)).Anchor(); !s.Expired(next, s.tip); {
		s.dated(s.tip.Time.Add(time.Second))
	}
	if late := s.tip.Time.Sub(receipt.ExpiresAt); late <= 0 || late > time.Minute {
		t.Errorf("the block expired %s after its receipt's date", late)
	}
}

// Whatever the clocks do, the uptime never carries a block out of its window before the chain's date has passed its receipt's.
// And a fault that comes again and again holds expiry up by its lead, not by their sum.
func TestUptimeNeverOutrunsTheDatesOnReceipts(t *testing.T) {
	const window, most = 10 * time.Minute, 20 * time.Minute
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 13))
		s := newSchedule(chain.Steady, func(p *chain.Params) { p.Retention.Duration = window })
		now, ahead, held := s.tip.Time, time.Duration(0), []*chain.Header{}
		for range 5000 {
			if now = now.Add(time.Second); random.IntN(200) == 0 {
				ahead = time.Duration(random.IntN(2)) * time.Duration(random.Int64N(int64(most)))
			} else if random.IntN(1000) == 0 {
				now = now.Add(time.Duration(random.Int64N(int64(most)))) // an outage
			}
			h := s.dated(now.Add(ahead))
			for held = append(held, h); h.Uptime-held[0].Uptime > window; held = held[1:] {
				if date := s.Receipt(held[0], 0).ExpiresAt; h.Time <= date {
					t.Fatalf("seed %d: the window of block %d ends on %s, and its receipt says %s", seed, held[0].Height, h.Time, date)
				}
			}
			if h.Pause > most {
				t.Fatalf("seed %d: a pause of %s", seed, h.Pause)
			}
		}
	}
}

func TestOnlyABlockThatChangesTheRegistryCanEndAPause(t *testing.T) {
	n := chaintest.New(1)
	paused := child(t, n, child(t, n, n.Anchor(), 2*time.Hour), -time.Hour)
	order := n.SignRegistry(n.OperatorKey, chain.Registry{EndsPause: true})
	if got, err := chain.DecodeRegistry(order.Append(nil)); err != nil || !got.EndsPause || got.Sequence != 1 || n.VerifyRegistry(got) != nil {
		t.Fatalf("got %+v, %v", got, err)
	}
	forged := n.SignRegistry(n.OperatorKey, chain.Registry{})
	if forged.EndsPause = true; n.VerifyRegistry(forged) == nil {
		t.Error("the operator's signature does not cover the end of the pause")
	}
	for ns, valid := range map[chain.Namespace]bool{chain.RegistryNamespace: true, "a": false} {
		draft := chain.Header{Time: paused.Time.Add(time.Second), Heard: chain.Set{1}, Blobs: []chain.BlobRef{chaintest.Blob(order.Append(nil)).Ref(ns)}}
		h := n.Extend(paused, draft)
		if err := n.ValidateHeader(paused, h.WithChange(order)); h.Pause != time.Hour-time.Second || (err == nil) != valid {
			t.Errorf("ending a pause of %s with a blob in %s: %v", h.Pause, ns, err)
		}
	}
}

func TestAnOutageOfAnIdleChainShortensReceiptsOnlyByItsOwnLength(t *testing.T) {
	const day = 24 * time.Hour
	s := newSchedule(chain.Steady, chaintest.Current)
	s.tip = s.Anchor()
	for _, step := range []time.Duration{30 * day, time.Second, 2 * day, time.Second} {
		s.tip = s.Extend(s.tip, chain.Header{Time: s.tip.Time.Add(step)}).Anchor()
	}
	h := s.dated(s.tip.Time.Add(time.Second))
	if got, want := s.Receipt(h, 0).ExpiresAt.Sub(h.Time), s.Retention.Duration-2*day+time.Second; got != want {
		t.Errorf("the first receipt promises %s, not %s", got, want)
	}
}
