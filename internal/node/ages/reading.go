package ages

import (
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/barge-chain/barge/internal/monotonic"
)

// Reading is this machine's clocks at one moment.
type Reading struct {
	Monotonic time.Time     `json:"-"` // compares only within a process
	Wall      time.Time     `json:"wall"`
	Boot      string        `json:"boot"`          // names this run of the kernel; empty if it is unknown
	SinceBoot time.Duration `json:"since_boot_ns"` // which no step of the wall clock changes
}

// Now reads the clocks. Only Linux names its boots.
func Now() Reading {
	r := Reading{Monotonic: monotonic.Now(), Wall: time.Now().UTC()}
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	uptime, _ := os.ReadFile("/proc/uptime")
	var seconds float64
	if _, err := fmt.Sscan(string(uptime), &seconds); err == nil {
		r.Boot, r.SinceBoot = strings.TrimSpace(string(boot)), time.Duration(seconds*float64(time.Second))
	}
	return r
}

// since returns how much time has passed at least since another process took a reading. Across a reboot no clock can say.
// The wall clock must agree, because a container may count from a boot time of its own.
func (r Reading) since(earlier Reading) time.Duration {
	if r.Boot == "" || r.Boot != earlier.Boot {
		return 0
	}
	return max(0, min(r.SinceBoot-earlier.SinceBoot, r.Wall.Sub(earlier.Wall)))
}
