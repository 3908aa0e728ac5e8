package chain_test

import (
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
)

// child returns a valid block that is dated so long after its parent.
func child(t *testing.T, net *chaintest.Network, parent chain.Anchor, after time.Duration) chain.Anchor {
	t.Helper()
	h := net.Extend(parent, chain.Header{Time: parent.Time.Add(after), Heard: chain.Set{1}})
	if err := net.ValidateHeader(parent, h); err != nil {
		t.Fatal(err)
	}
	return h.Anchor()
}

func TestHowManyBlocksAWindowLasts(t *testing.T) {
	const year = 365 * 24 * time.Hour
	net := chaintest.New(1, func(p *chain.Params) { p.BlockInterval.Duration, p.Retention.Duration = time.Minute, 1000*time.Minute })
	for name, c := range map[string]struct {
		jumps  []time.Duration // of the first blocks; the rest are an interval apart
		blocks int
	}{
		"right clocks":                     {nil, 1013},
		"one jump takes nothing":           {[]time.Duration{year}, 1013},
		"nor does setting it back add any": {[]time.Duration{year, -year}, 1013 + 2},
		"nor do many jumps":                {[]time.Duration{year, year, year, year}, 1013},
		"a small one takes an interval":    {[]time.Duration{10 * time.Minute}, 1012},
		"a block from the future goes too": {[]time.Duration{-500 * time.Minute}, 1013 + 1 + 500},
	} {
		next := child(t, net, net.Anchor(), 2*year)
		blocks := 0
		for tip := next; !net.Expired(next, tip) && blocks < 2000; blocks++ {
			after := time.Minute
			if blocks < len(c.jumps) {
				after = c.jumps[blocks]
			}
			tip = child(t, net, tip, after)
		}
		if blocks != c.blocks {
			t.Errorf("%s: the window lasted %d blocks, not %d", name, blocks, c.blocks)
		}
	}
}

func TestBlockTimeGoesBackOnlyFarAndWithoutCredit(t *testing.T) {
	net := chaintest.New(1)
	parent := child(t, net, net.Anchor(), time.Hour)
	for back, valid := range map[time.Duration]bool{0: false, 11 * time.Second: false, 12 * time.Second: true, time.Hour: false} {
		h := net.Extend(parent, chain.Header{Time: parent.Time.Add(-back), Heard: chain.Set{1}})
		if err := net.ValidateHeader(parent, h); (err == nil) != valid {
			t.Errorf("a block dated %s before its parent: %v", back, err)
		}
		if next := net.Earliest(h.Anchor(), 0).Sub(h.Time); valid && next != time.Second {
			t.Errorf("the block after one that set the time back may follow in %s", next)
		}
	}
}

func TestTheCreditIsAtMostATenthOfTheWindow(t *testing.T) {
	net := chaintest.New(1, func(p *chain.Params) { p.Retention.Duration = 30 * time.Second })
	if tip := child(t, net, child(t, net, net.Anchor(), time.Second), time.Hour); tip.Time.Sub(tip.Slot) != 3*time.Second {
		t.Errorf("the schedule trails by %s", tip.Time.Sub(tip.Slot))
	}
}

// The clocks of a quorum jump ahead as soon as the credit of the last jump is spent, which an empty eager block
// never does. Proposers seal as early as they can. Only the time between the jumps is real.
func TestAJumpForEveryHundredIntervalsLeavesEightTenthsOfTheWindow(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	const window, quickest = 10 * time.Hour, 20 * time.Millisecond
	for _, pace := range []chain.Pace{chain.Steady, chain.Eager} {
		for _, blobs := range []int{0, 1, 6} {
			for _, jump := range []time.Duration{10 * time.Second, 5 * time.Minute, 24 * time.Hour} {
				s := newSchedule(pace, func(p *chain.Params) { p.Retention.Duration = window })
				next, jumps, passed := s.tip, window/(100*time.Second), time.Duration(0)
				for !s.Expired(next, s.tip) {
					at := max(s.Earliest(s.tip, blobs*chain.MaxBlobSize), s.tip.Time.Add(quickest))
					if wait := at.Sub(s.tip.Time); jumps > 0 && (wait > quickest || blobs == 0 && pace == chain.Eager) {
						at, jumps = s.tip.Time.Add(jump), jumps-1
					} else {
						passed += wait
					}
					s.seal(at, blobs)
				}
				if passed < window/10*8 {
					t.Errorf("%s, %d blobs a block, jumps of %s: a block expired after %s", pace, blobs, jump, passed)
				}
			}
		}
	}
}

// No header can tell an outage from a jump of the clocks, so outages prolong the window. They do so by no more than their own length.
func TestOutagesProlongTheWindowByTheirLength(t *testing.T) {
	const window, margin, outages = 10 * time.Hour, 367 * time.Second, 11 * (5*time.Minute - time.Second)
	for _, pace := range []chain.Pace{chain.Steady, chain.Eager} {
		s := newSchedule(pace, func(p *chain.Params) { p.Retention.Duration = window })
		next := s.tip
		for range 11 {
			s.rush(s.tip.Time.Add(5*time.Minute), time.Minute, s.MaxBlobs)
		}
		for !s.Expired(next, s.tip) {
			s.seal(s.Due(s.tip, s.MaxBlobs*chain.MaxBlobSize), s.MaxBlobs)
		}
		if age, blocks := s.tip.Time.Sub(next.Time), s.tip.Height-next.Height; age != window+margin+outages+time.Second || blocks != uint64(age/time.Second) {
			t.Errorf("%s: a block expired after %s and %d blocks", pace, age, blocks)
		}
	}
}

// heldFor returns for how long, in real time, a steady chain holds a block if its validators' clocks jump ahead after each of the first blocks.
func heldFor(window, jump time.Duration, jumps int) (passed time.Duration) {
	s := newSchedule(chain.Steady, func(p *chain.Params) { p.Retention.Duration = window })
	for next := s.tip; !s.Expired(next, s.tip); jumps-- {
		at := s.Due(s.tip, s.MaxBlobs*chain.MaxBlobSize)
		if jumps > 0 {
			passed, at = passed+time.Second, s.tip.Time.Add(time.Second+jump)
		} else {
			passed += at.Sub(s.tip.Time)
		}
		s.seal(at, s.MaxBlobs)
	}
	return passed
}

func TestJumpsOfTheClocksExpireNothingBeforeItsDate(t *testing.T) {
	for _, c := range []struct {
		window, jump time.Duration
		jumps        int
	}{{100 * time.Second, time.Hour, 1}, {100 * time.Second, 10 * time.Second, 50}, {10 * time.Hour, 24 * time.Hour, 1000}, {10 * time.Hour, 9 * time.Second, 50}} {
		if held := heldFor(c.window, c.jump, c.jumps); held < c.window {
			t.Errorf("%+v: a block expired after %v", c, held)
		}
	}
}

func TestSmallJumpsBeyondTheMarginExpireNothingBeforeItsDate(t *testing.T) {
	if held := heldFor(10*time.Hour, 9*time.Second, 100); held < 10*time.Hour {
		t.Errorf("a block expired after %v", held)
	}
}

// A quorum's clocks are ahead for a minute, and then right for ten, three times over. No block's date is then earlier than the real time.
func TestBlocksFromTheFutureOutlastTheirDatesOnceTheClocksAreRight(t *testing.T) {
	const window = time.Hour
	for _, pace := range []chain.Pace{chain.Steady, chain.Eager} {
		for _, ahead := range []time.Duration{15 * time.Second, time.Minute, window / 10} {
			s := newSchedule(pace, func(p *chain.Params) { p.Retention.Duration = window })
			start, held := s.tip.Time, []chain.Anchor{s.tip}
			for age := time.Second; age < 3*window; age += time.Second {
				now := start.Add(age)
				date := now
				if age < 33*time.Minute && age%(11*time.Minute) < time.Minute {
					date = now.Add(ahead)
				}
				s.tip = child(t, s.Network, s.tip, date.Sub(s.tip.Time))
				for held = append(held, s.tip); s.Expired(held[1], s.tip); held = held[1:] {
					if early := held[0].Time.Add(window).Sub(now); early >= 0 {
						t.Fatalf("%s, %s ahead: block %d expired %s before its date", pace, ahead, held[0].Height, early)
					}
				}
			}
			if age := s.tip.Time.Sub(held[0].Time); age > window+time.Minute {
				t.Errorf("%s, %s ahead: long after the last correction a block is still held at %s", pace, ahead, age)
			}
		}
	}
}

// The limit in the fault model. A chain whose clocks are an hour ahead for good has the same headers as one that is launched an hour
// later, so it ends a window as soon. That is after a whole window of real time, and an hour before the receipt's date.
func TestClocksThatStayAheadMisdateAReceiptAndTakeNothingFromItsWindow(t *testing.T) {
	const window, ahead = 100 * time.Second, time.Hour
	s := newSchedule(chain.Steady, func(p *chain.Params) { p.Retention.Duration = window })
	s.tip = s.Anchor()
	saved := s.Time.Add(time.Second)
	receipt, now := s.Receipt(s.dated(saved.Add(ahead)), 0), saved.Add(time.Second)
	for next := s.dated(now.Add(ahead)).Anchor(); !s.Expired(next, s.tip); s.dated(now.Add(ahead)) {
		now = now.Add(time.Second)
	}
	if now.Sub(saved) < window || now >= receipt.ExpiresAt || s.tip.Time <= receipt.ExpiresAt {
		t.Errorf("the block is held until %s, which is %s by the chain's clocks, and its receipt says %s", now, s.tip.Time, receipt.ExpiresAt)
	}
}

// A quorum's clocks are ahead for a minute, once. Its blocks must outlast their dates, and the disk must level off at what the runbook asks for.
func TestOneShortFaultOfTheClocksExpiresNothingBeforeItsDate(t *testing.T) {
	const window = time.Hour
	for _, ahead := range []time.Duration{window / 5, 5 * window} {
		s := newSchedule(chain.Steady, func(p *chain.Params) { p.Retention.Duration = window })
		start, held, most := s.tip.Time, []*chain.Header{}, 0
		for age := time.Second; age < ahead+2*window; age += time.Second {
			now := start.Add(age)
			date := now
			if age <= time.Minute {
				date = now.Add(ahead)
			}
			h := s.Extend(s.tip, chain.Header{Time: date, Blobs: []chain.BlobRef{{Namespace: "a", Size: 1}}})
			s.tip, held = h.Anchor(), append(held, h)
			for ; len(held) > 1 && s.Expired(held[1].Anchor(), s.tip); held = held[1:] {
				if early := s.Receipt(held[0], 0).ExpiresAt.Sub(now); early >= 0 {
					t.Fatalf("%s ahead: block %d expired %s before its receipt's date", ahead, held[0].Height, early)
				}
			}
			most = max(most, len(held))
		}
		if most > int(window/time.Second)*115/100 {
			t.Errorf("%s ahead: a disk holds %d blocks", ahead, most)
		}
	}
}
