package chain_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/known"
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
	if known.Open(t, 13, "before its receipt's date") {
		return
	}
	wantNothingEarly(t, time.Hour, aheadBetween(0, 10*time.Minute, time.Hour))
	first, second := aheadBetween(0, time.Minute, 5*time.Minute), aheadBetween(30*time.Second, time.Minute, 5*time.Minute)
	wantNothingEarly(t, time.Hour, func(age time.Duration) time.Duration { return first(age) + second(age) })
	wantNothingEarly(t, 10*time.Minute, aheadBetween(0, 10*time.Second, 4*time.Minute))
}
