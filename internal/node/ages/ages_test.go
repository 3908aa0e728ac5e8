package ages

import (
	"errors"
	"regexp"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
)

const window = time.Hour

// lateness is the most by which a node that knows the real time refuses late: the margin's fixed part, the block after, and a review.
const lateness = 6 * time.Second

// machine is one node, its clocks and its chain, which makes a block a second.
type machine struct {
	*chaintest.Network
	*Watch
	t       *testing.T
	headers []*chain.Header
	real    []time.Time // when each was made
	now     Reading
	disk    []byte
	failure error // of the disk
}

func newMachine(t *testing.T) *machine {
	m := &machine{t: t, Network: chaintest.New(1, func(p *chain.Params) { p.Retention.Duration = window })}
	m.now = Reading{Monotonic: time.Unix(0, 0), Wall: m.Time.Std(), Boot: "first"}
	m.restart()
	m.run(time.Minute)
	return m
}

func (m *machine) restart() {
	header := func(height uint64) (*chain.Header, error) {
		if height > uint64(len(m.headers)) {
			return nil, errors.New("not here")
		}
		return m.headers[height-1], nil
	}
	m.Watch = New(m.Genesis, header, m.tip(), m.disk, func(data []byte) error {
		if m.failure == nil {
			m.disk = data
		}
		return m.failure
	}, m.now)
}

func (m *machine) reboot() {
	m.now.Boot, m.now.SinceBoot = m.now.Boot+"'", 0
	m.restart()
}

func (m *machine) pass(d time.Duration) {
	m.now.Monotonic, m.now.Wall, m.now.SinceBoot = m.now.Monotonic.Add(d), m.now.Wall.Add(d), m.now.SinceBoot+d
}

func (m *machine) stepClocks(d time.Duration) { m.now.Wall = m.now.Wall.Add(d) }

func (m *machine) tip() chain.Anchor {
	if len(m.headers) == 0 {
		return m.Anchor()
	}
	return m.headers[len(m.headers)-1].Anchor()
}

func (m *machine) seal() {
	m.pass(time.Second)
	m.headers = append(m.headers, m.Extend(m.tip(), chain.Header{Time: chain.TimeOf(m.now.Wall), Blobs: []chain.BlobRef{{Namespace: "a", Size: 1}}}))
	m.real = append(m.real, m.now.Monotonic)
}

func (m *machine) run(d time.Duration) {
	for range d / time.Second {
		m.seal()
		if err := m.Tend(m.tip(), 1, m.now); !errors.Is(err, m.failure) {
			m.t.Fatal(err)
		}
	}
}

// heldFor runs until a block is refused or has expired, and returns its real age.
func (m *machine) heldFor(height uint64) time.Duration {
	for m.Earliest() <= height && !m.Expired(m.headers[height].Anchor(), m.tip()) {
		m.run(time.Second)
	}
	return m.now.Monotonic.Sub(m.real[height-1])
}

func TestWithRightClocksABlockIsRefusedOnTime(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*machine){
		"nothing":                        func(*machine) {},
		"the chain stalls":               func(m *machine) { m.pass(30 * time.Second) },
		"every process is down":          func(m *machine) { m.pass(30 * time.Second); m.restart() },
		"the machine reboots in no time": (*machine).reboot,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newMachine(t)
			for range 11 {
				fault(m)
				m.run(time.Minute)
			}
			if held := m.heldFor(10); held <= window || held > window+lateness {
				t.Errorf("the block was held for %s", held)
			}
		})
	}
}

func TestNoFaultOfTheClocksHasABlockRefusedEarly(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*machine){
		"a step":                func(m *machine) { m.stepClocks(time.Minute) },
		"a step and a restart":  func(m *machine) { m.stepClocks(time.Minute); m.restart() },
		"a step and a reboot":   func(m *machine) { m.stepClocks(time.Minute); m.reboot() },
		"another count of boot": func(m *machine) { m.now.SinceBoot += time.Hour; m.pass(time.Second); m.restart() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newMachine(t)
			for range 11 {
				fault(m)
				m.run(time.Minute)
			}
			if held := m.heldFor(10); held <= window {
				t.Errorf("the block was held for %s", held)
			}
		})
	}
}

func TestABlockFromTheFutureIsNotRefusedBeforeItsDate(t *testing.T) {
	t.Parallel()
	m := newMachine(t)
	m.stepClocks(4 * time.Minute)
	m.run(time.Minute)
	misdated := m.tip().Height
	m.stepClocks(-4 * time.Minute)
	m.run(window)
	m.stepClocks(4 * time.Minute) // Its date now seems to have passed, and so has a window of real time.
	m.run(time.Minute)
	m.stepClocks(-4 * time.Minute)
	if held := m.heldFor(misdated); held <= window+4*time.Minute {
		t.Errorf("the block was held for %s", held)
	}
}

// The pause begins just before the block's window ends, and lasts far longer.
func TestAPauseKeepsNoBlockWhoseOwnDateIsRight(t *testing.T) {
	t.Parallel()
	m := newMachine(t)
	m.run(window - 3*time.Minute)
	m.stepClocks(4 * time.Minute)
	m.run(time.Minute)
	m.stepClocks(-4 * time.Minute)
	m.restart()
	if held := m.heldFor(10); held <= window || held > window+lateness {
		t.Errorf("the block was held for %s", held)
	}
}

func TestProposersThatDateBlocksBackDelayNoRefusal(t *testing.T) {
	t.Parallel()
	m := newMachine(t)
	for range 58 {
		m.stepClocks(-1500 * time.Millisecond)
		m.run(time.Second)
		m.stepClocks(1500 * time.Millisecond)
		m.run(time.Minute)
	}
	if held := m.heldFor(10); held <= window || held > window+lateness {
		t.Errorf("the block was held for %s", held)
	}
}

func TestALongPauseDoesNotGrowTheRecord(t *testing.T) {
	t.Parallel()
	m := newMachine(t)
	m.stepClocks(-10 * window)
	m.run(time.Minute)
	before := len(m.sightings)
	if m.run(window); len(m.sightings) > before || m.tip().Pause == 0 {
		t.Errorf("%d sightings have become %d, in a pause of %v", before, len(m.sightings), m.tip().Pause)
	}
}

// It is cut off, and then syncs past the pause. So it keeps its note of the block.
func TestANodeThatMissesThePauseRefusesNoBlockBeforeItsDate(t *testing.T) {
	t.Parallel()
	m := newMachine(t)
	m.stepClocks(4 * time.Minute)
	m.run(time.Minute)
	misdated := m.tip().Height - 30
	m.stepClocks(-4 * time.Minute)
	for m.seal(); m.tip().Pause > 0; {
		m.seal()
	}
	if held := m.heldFor(misdated); held <= window+4*time.Minute {
		t.Errorf("the block was held for %s", held)
	}
}

// The limit in the fault model. In one run every machine is off for five minutes, and in the other it is back at once with a clock that is
// five minutes ahead. Headers, disks and clocks are then the same, so any rule answers alike. To be on time in the first is to be early in the second.
func TestNoRuleIsOnTimeAfterABlackoutAndNeverEarlyAfterAJump(t *testing.T) {
	t.Parallel()
	const gap = 5 * time.Minute
	blackout, jump := newMachine(t), newMachine(t)
	blackout.pass(gap)
	blackout.reboot()
	jump.stepClocks(gap)
	jump.reboot()
	if string(blackout.disk) != string(jump.disk) || blackout.now.Wall != jump.now.Wall || blackout.now.SinceBoot != jump.now.SinceBoot {
		t.Fatal("the machines can tell the runs apart")
	}
	late, onTime := blackout.heldFor(10), jump.heldFor(10)
	if blackout.tip() != jump.tip() || late != onTime+gap || onTime <= window || onTime > window+lateness {
		t.Errorf("the block was held for %s after the blackout, and for %s after the jump", late, onTime)
	}
}

func TestTheStartOfTheWindowIsDurableAndStandsStillInAStall(t *testing.T) {
	t.Parallel()
	m := newMachine(t)
	m.heldFor(10)
	earliest := m.Earliest()
	m.reboot()
	for range 60 {
		m.pass(time.Second)
		if err := m.Tend(m.tip(), 1, m.now); err != nil || m.Earliest() != earliest || earliest <= 10 {
			t.Fatalf("the window started at %d, and now at %d: %v", earliest, m.Earliest(), err)
		}
	}
	m.failure = errors.New("the disk is full")
	if m.run(5 * time.Second); m.Earliest() != earliest {
		t.Errorf("the window has moved to %d, which a restart would take back", m.Earliest())
	}
}

func TestWhatWasKeptCountsOnlyForTheSameBlocks(t *testing.T) {
	t.Parallel()
	m := newMachine(t)
	m.heldFor(10)
	all, kept := m.headers, m.disk
	m.headers = nil // The store is lost, and then fetched again.
	if m.restart(); m.Earliest() != 0 {
		t.Errorf("an empty store starts at %d", m.Earliest())
	}
	if m.headers = all; m.Earliest() <= 10 {
		t.Errorf("the same blocks start at %d", m.Earliest())
	}
	m.disk = kept[:len(kept)/2]
	if m.restart(); m.Earliest() != 0 {
		t.Errorf("by a damaged record they start at %d", m.Earliest())
	}

	m.headers, m.real, m.disk = nil, nil, kept // The blocks are given up, and others take their heights.
	m.restart()
	m.run(time.Minute)
	m.stepClocks(5 * time.Minute)
	m.run(time.Minute)
	if held := m.heldFor(10); held <= window {
		t.Errorf("a new block was held for %s", held)
	}
}

func TestGivingBlocksUpTakesBackWhatOnlyTheyHadEnded(t *testing.T) {
	t.Parallel()
	m := newMachine(t)
	m.heldFor(10)
	earliest, backup := m.Earliest(), m.headers
	m.run(10 * time.Second)
	m.headers = backup
	if m.restart(); m.Earliest() < earliest {
		t.Errorf("a store that started at %d starts at %d once it is put back", earliest, m.Earliest())
	}
	m.headers = m.headers[:len(m.headers)/2]
	if m.restart(); m.Earliest() > 1 {
		t.Errorf("a chain of half a window starts at %d", m.Earliest())
	}
}

// The store is an older copy, so the start judges its blocks anew.
func TestAStartWithoutTheChartersRefusesNoBlock(t *testing.T) {
	t.Parallel()
	m := newMachine(t)
	m.run(window + time.Minute)
	blocks, next := m.Amend(m.tip(), func(motion *chain.Motion) { motion.Retention.Duration = 100 * window })
	for _, b := range blocks {
		m.pass(time.Second)
		m.headers = append(m.headers, b.Header())
	}
	m.Network = next
	m.run(2 * window)
	m.disk = regexp.MustCompile(`"as_of":{"height":\d+`).ReplaceAll(m.disk, []byte(`"as_of":{"height":999999`))
	for _, knowing := range []*chaintest.Network{{Charter: next.Copy().CharterAt(1)}, next} {
		m.Network = knowing
		if m.restart(); m.Earliest() > next.From {
			t.Errorf("with charter %d, it refuses the blocks below %d", knowing.Number, m.Earliest())
		}
	}
}

func TestAnEdgeThatTheHeadersDoNotBearOutIsJudgedAnew(t *testing.T) {
	t.Parallel()
	m := newMachine(t)
	m.run(window + time.Minute)
	right, sound := m.Earliest(), m.disk
	for _, wrong := range []string{"3000", "900000"} {
		m.disk = regexp.MustCompile(`"earliest":{"height":\d+`).ReplaceAll(sound, []byte(`"earliest":{"height":`+wrong))
		if m.restart(); m.Earliest() != right {
			t.Errorf("the window starts at %d, and not at %d", m.Earliest(), right)
		}
	}
}
