package clock_test

import (
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/protocol/clock"
)

var genesis = chaintest.New(1).Genesis

// machine has a wall clock that is off by skew from the real time, which starts at the genesis.
type machine struct {
	clock  *clock.Clock
	uptime time.Duration
	skew   time.Duration
	// date gives the date of the block that is committed each second. It is nil in a stall.
	date func() chain.Time
}

func boot() *machine {
	m := &machine{}
	m.clock, m.date = clock.New(genesis, m.now(), m.real()), m.real
	return m
}

func (m *machine) now() time.Time      { return time.Unix(1, 0).Add(m.uptime) }
func (m *machine) real() chain.Time    { return genesis.Time.Add(m.uptime) }
func (m *machine) read() clock.Reading { return m.clock.Read(m.now(), m.real().Add(m.skew)) }

// offset returns how far the node's time is ahead of the real time.
func (m *machine) offset() time.Duration { return m.read().Time.Sub(m.real()) }

func (m *machine) run(d time.Duration) {
	for end := m.uptime + d; m.uptime < end; m.uptime += time.Second {
		if m.read(); m.date != nil {
			m.clock.Committed(m.now(), m.date())
		}
	}
}

func TestAStepIsFollowedOnlyOnceItHasLasted(t *testing.T) {
	for name, c := range map[string]struct {
		uptime, wait time.Duration
		chain        func(m *machine) func() chain.Time
	}{
		"just started":     {2 * time.Second, 10 * time.Second, func(m *machine) func() chain.Time { return m.real }},
		"up for minutes":   {5 * time.Minute, 5 * time.Minute, func(m *machine) func() chain.Time { return m.real }},
		"up for a day":     {24 * time.Hour, time.Hour, func(m *machine) func() chain.Time { return m.real }},
		"the chain stalls": {24 * time.Hour, 11 * time.Second, func(*machine) func() chain.Time { return nil }},
		"the chain agrees with the wall clock": {24 * time.Hour, 11 * time.Second, func(m *machine) func() chain.Time {
			return func() chain.Time { return m.real().Add(m.skew) }
		}},
	} {
		for _, step := range []time.Duration{-time.Hour, 2 * time.Second, 100 * 365 * 24 * time.Hour} {
			m := boot()
			m.run(c.uptime)
			m.skew, m.date = step, c.chain(m)
			if m.run(c.wait - time.Second); m.offset() != 0 || m.read().Step != step {
				t.Errorf("%s: just before a step of %s is due, the reading is %+v", name, step, m.read())
			}
			if m.run(time.Second); m.offset() != step || m.read().Step != 0 {
				t.Errorf("%s: once a step of %s is due, the reading is %+v", name, step, m.read())
			}
		}
	}
}

func TestStepsThatAreTakenBackDoNotAddUp(t *testing.T) {
	m := boot()
	m.date = nil
	for range 100 {
		m.skew = time.Hour
		m.run(9 * time.Second)
		m.skew = 0
		if m.run(time.Second); m.read() != (clock.Reading{Time: m.real(), SinceCommit: m.uptime, Adrift: true}) {
			t.Fatalf("after %s the reading is %+v", m.uptime, m.read())
		}
	}
}

func TestDriftIsFollowedUpToOnePercent(t *testing.T) {
	for perSecond, followed := range map[time.Duration]bool{time.Millisecond: true, -9 * time.Millisecond: true, 30 * time.Millisecond: false, time.Hour: false} {
		m := boot()
		m.date = func() chain.Time { return m.read().Time }
		for range 10_000 {
			m.run(time.Second)
			m.skew += perSecond
		}
		if offset := m.offset(); followed && offset != m.skew || offset.Abs() > m.uptime/100 {
			t.Errorf("a wall clock that gains %s a second is %s ahead, and the node's time %s", perSecond, m.skew, offset)
		}
	}
}

func TestTheFaultNamesTheClock(t *testing.T) {
	now := genesis.Time
	for want, got := range map[string]string{
		"clock has stepped 1h0m0s ahead":   clock.Reading{Time: now, Step: time.Hour}.Fault(genesis, genesis.Anchor()),
		"clock has stepped 2s back":        clock.Reading{Time: now, Step: -2 * time.Second}.Fault(genesis, genesis.Anchor()),
		"starts in 1m0s":                   clock.Reading{Time: now.Add(-time.Minute)}.Fault(genesis, genesis.Anchor()),
		"5s ahead of this machine's clock": clock.Reading{Time: now}.Fault(genesis, chain.Anchor{Height: 1, Time: now.Add(5 * time.Second)}),
	} {
		if !strings.Contains(got, want) {
			t.Errorf("%q does not say %q", got, want)
		}
	}
	if got := (clock.Reading{Time: now}).Fault(genesis, chain.Anchor{Height: 1, Time: now.Add(time.Second)}); got != "" {
		t.Errorf("clocks within the bound are called %q", got)
	}
}

func TestAReadingTellsAStepFromADriftAndCountsFromTheLastCommit(t *testing.T) {
	for skew, want := range map[time.Duration]clock.Reading{time.Hour: {Step: time.Hour}, 100 * time.Millisecond: {Drift: 100 * time.Millisecond}} {
		m := boot()
		m.run(time.Minute)
		m.read()
		m.skew, want.Time, want.SinceCommit = skew, m.real(), time.Second
		if got := m.read(); got != want {
			t.Errorf("got %+v, want %+v", got, want)
		}
	}
}

func TestADriftIsFollowedHoweverOftenTheClockIsRead(t *testing.T) {
	m := boot()
	for m.skew = 10 * time.Millisecond; m.uptime < time.Second; m.uptime += time.Millisecond {
		m.read()
	}
	if m.offset() != m.skew {
		t.Errorf("the node has moved by %s", m.offset())
	}
}

func TestABlockAgreesWithTheNodeIfAValidatorWouldVoteForIt(t *testing.T) {
	const ms = time.Millisecond
	for age, agrees := range map[time.Duration]bool{-501 * ms: false, -500 * ms: true, 1500 * ms: true, 1501 * ms: false} {
		m := boot()
		m.date = func() chain.Time { return m.real().Add(-age) }
		m.run(time.Minute)
		m.skew = time.Hour
		if m.run(20 * time.Second); (m.offset() == 0) != agrees {
			t.Errorf("with blocks that are %s old, it has moved by %s", age, m.offset())
		}
	}
}

func TestABlockThatHasWaitedThroughAPauseDoesNotHideIt(t *testing.T) {
	for _, skew := range []time.Duration{0, time.Hour, -time.Hour} { // of the chain's dates
		m := boot()
		m.date = func() chain.Time { return m.real().Add(skew) }
		m.run(time.Minute)
		waited := m.date()
		m.uptime += time.Minute
		if m.clock.Committed(m.now(), waited); m.read().SinceCommit != time.Minute {
			t.Errorf("with a skew of %v, a block that is a minute old leaves %v", skew, m.read().SinceCommit)
		}
		if m.clock.Committed(m.now(), m.date()); m.read().SinceCommit != 0 {
			t.Errorf("with a skew of %v, a new block leaves %v", skew, m.read().SinceCommit)
		}
	}
}

// The wall clocks of all validators are always ahead of their time, by an amount that a header would show as a slow round.
func TestNoWallClockTakesMoreThanTheMarginFromARunningChain(t *testing.T) {
	const window = 12 * time.Hour
	net := chaintest.New(1, func(p *chain.Params) { p.Retention.Duration = window })
	for _, ahead := range []time.Duration{400 * time.Millisecond, time.Second, 9 * time.Second} {
		start := time.Unix(1, 0)
		c, next := clock.New(net.Genesis, start, net.Time), net.Anchor()
		var passed time.Duration
		for tip := next; !net.Expired(next, tip); {
			passed += time.Second
			date := c.Read(start.Add(passed), tip.Time.Add(time.Second+ahead)).Time
			c.Committed(start.Add(passed), date)
			tip = net.Extend(tip, chain.Header{Time: date}).Anchor()
		}
		if t.Logf("%s ahead: %s", ahead, passed); passed < window {
			t.Errorf("with clocks that are %s ahead, a block expired after %s", ahead, passed)
		}
	}
}
