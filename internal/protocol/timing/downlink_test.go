package timing

import (
	"testing"
	"time"
)

func TestALinkIsTightOnlyAfterALateReplyAndUntilAQuickOne(t *testing.T) {
	const full = 1 << 20
	var d Downlink
	now, downloaded := time.Unix(1e9, 0), uint64(0)
	carry := func(rate uint64, seconds int) {
		for range 4 * seconds {
			now, downloaded = now.Add(time.Second/4), downloaded+rate/4
			d.Sample(now, downloaded)
		}
	}
	want := func(when string, fit int, transit time.Duration) {
		t.Helper()
		if d.Fit(full) != fit || d.Transit(100_000) != transit {
			t.Errorf("%s, %d bytes fit, and 100 kB take %v", when, d.Fit(full), d.Transit(100_000))
		}
	}
	carry(1000, 2)
	d.NoteLate()
	want("after silence", full, 0)
	carry(200_000, 2)
	want("while nothing is late", full, 0)
	d.NoteLate()
	want("after a late reply", 100_000, time.Second/2)
	d.Came(100_000, 10*time.Millisecond)
	d.NoteLate()
	want("after a quick one", full, 0)
	carry(20_000, 25)
	d.NoteLate()
	want("once that is long ago", 10_000, 2*SyncTimeout)
	carry(0, 25)
	want("when idle", full, 0)
}
